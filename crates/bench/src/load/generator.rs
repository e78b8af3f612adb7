//! One thread of load: each millisecond it sends what has fallen due, and between it takes answers.

use std::collections::VecDeque;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use anyhow::Result;
use foldhash::HashMap;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::balancer::Balancer;
use super::book::{Book, Fate};
use super::calls::{put_calls, put_hex, put_mixed_calls};
use super::library::{self, Ask, Method, Sessions};
use super::lookups::{Lookup, Lookups};
use super::pool::{Answer, Connections, Pool};
use super::sockets::Sockets;
use super::traffic::Traffic;
use super::work::{Request, Work};
use super::{Confirm, Phase, SECOND_US, Settings, Shared};
use crate::client::Endpoint;

/// The wait for the next tick counts as latency, like any other.
const TICK_US: u64 = 1_000;
/// Blocks asked for at once, so that polling keeps up with a ledger that makes one each millisecond.
const POLLS: u64 = 4;

pub(super) struct Generator {
    shared: Arc<Shared>,
    random: SmallRng,
    traffic: Traffic,
    pool: Box<dyn Connections<Request> + Send>,
    balancer: Option<Balancer>,
    pub book: Book,
    work: Work,
    raw: Vec<u8>,
    body: Vec<u8>,
}

fn connections(
    settings: &Settings,
    thread: u32,
    endpoints: &[Endpoint],
) -> Result<Box<dyn Connections<Request> + Send>> {
    let connections_max = settings.connections_max / settings.threads as usize;
    Ok(match settings.websocket || settings.is_streamed(thread) {
        true => Box::new(Sockets::new(endpoints)?),
        false => Box::new(Pool::new(endpoints, connections_max)?),
    })
}

impl Generator {
    pub fn new(shared: Arc<Shared>, thread: u32, balancer: Option<Balancer>) -> Result<Self> {
        let settings = &shared.settings;
        let lane = settings.shard.index + settings.shard.count * thread;
        let book = Book::new(shared.clone(), lane);
        let seed = settings.seed ^ u64::from(lane) << 32;
        let work = Work {
            payments: vec![VecDeque::new(); 2 * settings.streams.len() + 1],
            withheld: VecDeque::new(),
            fetches: VecDeque::new(),
            sessions: Sessions::default(),
            lookups: Lookups::new(settings.lookups, SmallRng::seed_from_u64(!seed)),
            lookups_out: 0,
            awaited: HashMap::default(),
            next_block: 0,
            blocks: VecDeque::new(),
        };
        let pool = connections(settings, thread, &settings.endpoints)?;
        let mut random = SmallRng::seed_from_u64(seed);
        let traffic = Traffic::new(shared.clone(), lane, SmallRng::from_rng(&mut random));
        Ok(Self {
            shared,
            random,
            traffic,
            pool,
            balancer,
            book,
            work,
            raw: Vec::new(),
            body: Vec::new(),
        })
    }

    pub fn run(&mut self, start_us: u64, phases: &[Phase]) -> Result<()> {
        let mut end_us = start_us;
        for phase in phases {
            self.traffic.begin(phase, end_us);
            end_us += phase.seconds * SECOND_US;
            let mut now_us = 0;
            while now_us < end_us {
                now_us = self.shared.now_us().min(end_us);
                self.queue_due(now_us);
                self.tick()?;
            }
        }
        self.traffic.stop();
        let resends_end_us = end_us + self.shared.settings.timeout.as_micros() as u64;
        while self.tick()? || self.work.has_calls() && self.shared.now_us() < resends_end_us {
            match self.shared.now_us() {
                now_us if now_us < resends_end_us => self.queue_due(now_us),
                _ => self.book.drop_resends(),
            }
        }
        self.book.roster.retire_stranded();
        Ok(())
    }

    pub fn redirect(
        &mut self,
        thread: u32,
        endpoints: &[Endpoint],
        balancer: Option<Balancer>,
    ) -> Result<()> {
        (self.balancer, self.work.lookups_out) = (balancer, 0);
        self.pool = connections(&self.shared.settings, thread, endpoints)?;
        Ok(())
    }

    /// Polls that are still out from earlier phases go on from here too.
    pub fn poll_after(&mut self, block: u64) {
        let idle = if self.work.next_block == 0 { POLLS } else { self.work.blocks.len() as u64 };
        if block >= self.work.next_block {
            self.work.next_block = block + 1 + idle;
            self.work.blocks = (block + 1..self.work.next_block).collect();
        }
    }

    fn queue_due(&mut self, now_us: u64) {
        while let Some((_, id)) = self.work.withheld.pop_front_if(|(at_us, _)| *at_us <= now_us) {
            self.work.queue_of(&self.shared, &self.book.records[id]).push_back(id);
        }
        let mut queued: usize = self.work.payments.iter().map(VecDeque::len).sum();
        loop {
            self.book.is_full = queued >= self.shared.settings.queued_max;
            let Some(mut ids) = self.traffic.next(&mut self.book, now_us) else { return };
            let records = &self.book.records[ids.clone()];
            let Some(first) = records.first().filter(|it| it.fate == Fate::Pending) else {
                continue;
            };
            queued += ids.len();
            if ids.len() == 1 {
                let queue = self.work.queue_of(&self.shared, &self.book.records[ids.start]);
                queue.push_back(ids.start);
                continue;
            }
            let quirks = self.shared.settings.streams[usize::from(first.stream)].quirks;
            if quirks.withheld_us > 0 {
                self.work.withheld.extend(ids.next().map(|id| (now_us + quirks.withheld_us, id)));
            }
            let mut ids: Vec<_> = ids.collect();
            ids.shuffle(&mut self.random);
            for id in ids {
                self.work.queue_of(&self.shared, &self.book.records[id]).push_back(id);
            }
        }
    }

    /// Sends what is waiting, and takes answers until the next tick. Returns whether any payment is
    /// still pending.
    fn tick(&mut self) -> Result<bool> {
        let start_us = self.shared.now_us();
        self.balancer.iter().flat_map(Balancer::out).for_each(|at| self.pool.rest(at));
        // First, or under overload payments would take its connection and receipts go unseen.
        while self.poll_block().is_some() {}
        while self.send_fetches().is_some() {}
        while self.send_ask().is_some() {}
        for queue in 0..self.work.payments.len() {
            while self.send_payments(queue).is_some() {}
        }
        while self.send_lookups().is_some() {}

        let mut expires = self.random.random_ratio(1, 256);
        loop {
            let Self { shared, pool, book, work, .. } = self;
            let mut take = |request, answer: Answer<'_>| work.take(shared, book, request, answer);
            if std::mem::take(&mut expires) {
                pool.expire(shared.settings.timeout, &mut take);
            }
            let left_us = (start_us + TICK_US).saturating_sub(shared.now_us());
            pool.wait(Duration::from_micros(left_us), &mut take)?;
            // The kernel rounds a wait up to a millisecond, so a short one would overshoot.
            if shared.now_us() >= start_us + TICK_US / 2 {
                return Ok(book.expire(shared.now_us()));
            }
            // A library makes its next call as soon as it has an answer.
            while self.send_ask().is_some() {}
        }
    }

    /// Sends one request, if there is something to send and a connection for it.
    fn send_payments(&mut self, queue: usize) -> Option<()> {
        let settings = &self.shared.settings;
        let is_alone = queue + 1 == self.work.payments.len();
        let calls_max = if is_alone { 1 } else { settings.batch_calls_max };
        let (queue, records) = (&mut self.work.payments[queue], &self.book.records);
        while records[*queue.front()?].fate != Fate::Pending {
            queue.pop_front();
        }
        let connection = self.pool.next_free()?;
        if let Some(library) = settings.streams[usize::from(records[queue[0]].stream)].library {
            self.work.sessions.begin(library, &self.book, queue.pop_front()?, self.shared.now_us());
            while self.send_ask().is_some() {}
            return Some(());
        }
        let batch = queue.drain(..queue.len().min(calls_max));
        let ids: Vec<_> = batch.filter(|&id| records[id].fate == Fate::Pending).collect();
        let method = match settings.confirm {
            Confirm::Sync => "eth_sendRawTransactionSync",
            Confirm::Poll => "eth_sendRawTransaction",
        };
        let sent = (self.shared.now_us(), self.pool.endpoint_of(connection) as u16);
        put_calls(&mut self.body, method, self.pool.first_id(), &ids, |body, id| {
            self.book.records[id].sent.get_or_insert(sent);
            let hash = self.book.sign(id, &mut self.raw);
            put_hex(body, &self.raw);
            if settings.confirm == Confirm::Poll {
                self.work.awaited.insert(hash, id);
            }
            self.work.lookups.after_sending(&mut self.book, id, sent.0);
        });
        self.pool.send(connection, &self.body, Request::Payments(ids));
        Some(())
    }

    fn send_ask(&mut self) -> Option<()> {
        let Self { shared, pool, book, work, raw, body, .. } = self;
        let connection = work.sessions.has_next(book).then(|| pool.next_free())??;
        let ask @ Ask { record: id, methods, .. } = work.sessions.next()?;
        let (now_us, endpoint) = (shared.now_us(), pool.endpoint_of(connection) as u16);
        let (first_us, _) = *book.records[id].sent.get_or_insert((now_us, endpoint));
        put_mixed_calls(body, Method::name, pool.first_id(), methods, |body, method| {
            if !method.is_send() {
                return library::put_params(body, book, id, method);
            }
            let record = &mut book.records[id];
            if record.hash.is_zero() {
                record.sent = Some((first_us, endpoint));
                record.preparing_us = (now_us - first_us).try_into().unwrap_or(u32::MAX);
            }
            book.sign(id, raw);
            put_hex(body, raw);
            work.lookups.after_sending(book, id, now_us);
        });
        pool.send(connection, body, Request::Library(ask));
        Some(())
    }

    fn send_fetches(&mut self) -> Option<()> {
        let hash = |id: usize, book: &Book| book.records[id].hash;
        self.ask_receipts(|work| &mut work.fetches, hash, Request::Fetches)
    }

    fn send_lookups(&mut self) -> Option<()> {
        let Settings { connections_max, threads, websocket, .. } = self.shared.settings;
        // Slow ones must leave connections for the payments.
        if !websocket && self.work.lookups_out > connections_max / threads as usize / 2 {
            return None;
        }
        self.ask_receipts(|work| &mut work.lookups.queue, Lookup::hash, Request::Lookups)?;
        self.work.lookups_out += 1;
        Some(())
    }

    fn ask_receipts<T: Copy>(
        &mut self,
        queue: impl FnOnce(&mut Work) -> &mut VecDeque<T>,
        hash: impl Fn(T, &Book) -> B256,
        request: impl FnOnce(Vec<T>) -> Request,
    ) -> Option<()> {
        let queue = queue(&mut self.work);
        queue.front()?;
        let (connection, first_id) = (self.pool.next_free()?, self.pool.first_id());
        let count = queue.len().min(self.shared.settings.batch_calls_max);
        let calls: Vec<_> = queue.drain(..count).collect();
        put_calls(&mut self.body, "eth_getTransactionReceipt", first_id, &calls, |body, call| {
            put_hex(body, hash(call, &self.book).as_slice());
        });
        self.pool.send(connection, &self.body, request(calls));
        Some(())
    }

    pub fn lookups(&self) -> &Lookups {
        &self.work.lookups
    }

    pub fn sessions(&self) -> &Sessions {
        &self.work.sessions
    }

    fn poll_block(&mut self) -> Option<()> {
        let block = *self.work.blocks.front()?;
        let connection = self.pool.next_free()?;
        self.work.blocks.pop_front();
        put_calls(&mut self.body, "eth_getBlockByNumber", self.pool.first_id(), &[0], |body, _| {
            write!(body, r#""{block:#x}",false"#).expect("writing to memory");
        });
        self.pool.send(connection, &self.body, Request::Block(block));
        Some(())
    }
}
