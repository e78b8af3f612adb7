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
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::balancer::Balancer;
use super::book::{Book, Fate, Record};
use super::calls::{each_receipt, each_result, put_calls, put_hex};
use super::lookups::{Lookup, Lookups};
use super::pool::{Answer, Connections, Pool};
use super::sockets::Sockets;
use super::traffic::Traffic;
use super::{Confirm, Phase, SECOND_US, Settings, Shared};
use crate::client::{Endpoint, RpcError};

/// The wait for the next tick counts as latency, like any other.
const TICK_US: u64 = 1_000;
/// Blocks asked for at once, so that polling keeps up with a ledger that makes one each millisecond.
const POLLS: u64 = 4;

enum Request {
    /// Records of one stream.
    Payments(Vec<usize>),
    Lookups(Vec<Lookup>),
    /// The receipts of payments that were answered as duplicates.
    Fetches(Vec<usize>),
    Block(u64),
}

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

/// What is waiting to be sent or seen.
struct Work {
    /// In the order of sending: by stream those that fill a gap, which others wait for; by stream
    /// the rest; and those that get a request each. The timeout bounds them.
    payments: Vec<VecDeque<usize>>,
    /// The first nonces of turns, each after its time to be sent.
    withheld: VecDeque<(u64, usize)>,
    fetches: VecDeque<usize>,
    lookups: Lookups,
    /// Their requests that await an answer.
    lookups_out: usize,
    /// For [`Confirm::Poll`]: the payments not yet seen in a block, the blocks to ask for, and
    /// the first that is neither among those nor asked for.
    awaited: HashMap<B256, usize>,
    blocks: VecDeque<u64>,
    next_block: u64,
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
        while self.tick()? || self.work.has_lookups() && self.shared.now_us() < resends_end_us {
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
        for queue in 0..self.work.payments.len() {
            while self.send_payments(queue).is_some() {}
        }
        while self.send_lookups().is_some() {}

        let Self { shared, pool, book, work, .. } = self;
        let mut take = |request, answer: Answer<'_>| work.take(shared, book, request, answer);
        if self.random.random_ratio(1, 256) {
            pool.expire(shared.settings.timeout, &mut take);
        }
        loop {
            let left_us = (start_us + TICK_US).saturating_sub(shared.now_us());
            pool.wait(Duration::from_micros(left_us), &mut take)?;
            // The kernel rounds a wait up to a millisecond, so a short one would overshoot.
            if shared.now_us() >= start_us + TICK_US / 2 {
                return Ok(book.expire(shared.now_us()));
            }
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

#[derive(Deserialize)]
struct Block {
    transactions: Vec<B256>,
}

impl Work {
    fn has_lookups(&self) -> bool {
        self.lookups_out + self.lookups.queue.len() > 0
    }

    fn queue_of(&mut self, shared: &Shared, record: &Record) -> &mut VecDeque<usize> {
        let (streams, stream) = (shared.settings.streams.len(), usize::from(record.stream));
        let batched = if record.fills_gap { stream } else { streams + stream };
        &mut self.payments[if shared.settings.is_alone(record) { 2 * streams } else { batched }]
    }

    /// A duplicate is committed, so it is not sent again. Its time ends with its receipt.
    fn fail(&mut self, shared: &Shared, book: &mut Book, id: usize, error: &RpcError, now_us: u64) {
        if shared.settings.is_balanced && error.is_turned_away() {
            book.count_error("turned away, and sent to another node");
            return self.queue_of(shared, &book.records[id]).push_front(id);
        }
        self.awaited.remove(&book.records[id].hash);
        if error.is_duplicate() {
            book.count_error(&error.message);
            book.records[id].succeeded = true;
            self.fetch(book, id);
        } else {
            book.fail(id, error, now_us);
        }
    }

    /// The timeout ends the asking.
    fn fetch(&mut self, book: &Book, id: usize) {
        self.fetches.extend((book.records[id].fate == Fate::Pending).then_some(id));
    }

    fn receipted(&mut self, book: &mut Book, id: usize, now_us: u64) {
        book.decide(id, Fate::Receipted, now_us);
        self.lookups.after_receipt(book, id, now_us);
    }

    fn take(&mut self, shared: &Shared, book: &mut Book, request: Request, answer: Answer) {
        let now_us = shared.now_us();
        self.lookups_out -= usize::from(matches!(request, Request::Lookups(_)));
        match (request, answer) {
            (Request::Payments(ids), Answer::Broken { sent }) => {
                for id in ids.into_iter().rev() {
                    let record = &mut book.records[id];
                    record.resubmitted |= sent && record.fate == Fate::Pending;
                    self.queue_of(shared, record).push_front(id);
                }
            }
            (Request::Payments(ids), Answer::Response(response)) => match shared.settings.confirm {
                Confirm::Sync => each_receipt(&response, &ids, |id, result| match result {
                    Ok(Some(receipt)) if book.include(id, receipt) => {
                        self.receipted(book, id, now_us)
                    }
                    Ok(_) => book.decide(id, Fate::Lost, now_us),
                    Err(error) => self.fail(shared, book, id, error, now_us),
                }),
                Confirm::Poll => {
                    each_result::<IgnoredAny, _>(&response, &ids, |id, result| match result {
                        Ok(_) => book.records[id].succeeded = true,
                        Err(_) if book.records[id].resent => {}
                        Err(error) => self.fail(shared, book, id, error, now_us),
                    })
                }
            },
            (Request::Fetches(ids), Answer::Broken { .. }) => {
                ids.into_iter().for_each(|id| self.fetch(book, id))
            }
            (Request::Fetches(ids), Answer::Response(response)) => {
                each_receipt(&response, &ids, |id, result| match result {
                    Ok(Some(receipt)) if book.include(id, receipt) => {
                        self.receipted(book, id, now_us)
                    }
                    Ok(Some(_)) => book.decide(id, Fate::Lost, now_us),
                    Ok(None) | Err(_) => self.fetch(book, id),
                })
            }
            (Request::Lookups(_), Answer::Broken { .. }) => {
                book.count_error("look-up not answered")
            }
            (Request::Lookups(lookups), Answer::Response(response)) => {
                each_receipt(&response, &lookups, |lookup, result| match result {
                    Ok(answer) => self.lookups.take(book, lookup, answer, now_us),
                    Err(error) => book.count_error(&format!("look-up failed, {}", error.message)),
                })
            }
            (Request::Block(number), Answer::Broken { .. }) => self.blocks.push_back(number),
            (Request::Block(number), Answer::Response(response)) => {
                let mut next = number;
                each_result::<Block, _>(&response, &[0], |_, result| {
                    let Ok(Some(block)) = result else { return };
                    (next, self.next_block) = (self.next_block, self.next_block + 1);
                    for hash in &block.transactions {
                        if let Some(id) = self.awaited.remove(hash) {
                            self.receipted(book, id, now_us);
                        }
                    }
                });
                self.blocks.push_back(next);
            }
        }
    }
}
