//! One thread of load: each millisecond it sends what has fallen due, and between it takes answers.

use std::collections::VecDeque;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{B256, U64, hex};
use anyhow::Result;
use foldhash::HashMap;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};

use super::book::{Book, Fate};
use super::pool::{Answer, Pool};
use super::{Confirm, Phase, SECOND_US, Shared};
use crate::client::{LIMIT_EXCEEDED, Receipt, Response, RpcError, replies};

/// The wait for the next tick counts as latency, like any other.
const TICK_US: u64 = 1_000;
/// Past this, look-ups are dropped and counted as errors.
const LOOKUPS_QUEUED_MAX: usize = 1 << 18;

enum Request {
    /// Records of one stream.
    Payments(Vec<usize>),
    Lookups(Vec<usize>),
    /// The block after the last one seen.
    Block,
}

pub(super) struct Generator {
    shared: Arc<Shared>,
    random: SmallRng,
    pool: Pool<Request>,
    pub book: Book,
    work: Work,
    raw: Vec<u8>,
    body: Vec<u8>,
}

/// What is waiting to be sent or seen.
struct Work {
    /// By stream. The timeout bounds them.
    payments: Vec<VecDeque<usize>>,
    lookups: VecDeque<usize>,
    /// For [`Confirm::Poll`]: the payments not yet seen in a block, and where to look next.
    awaited: HashMap<B256, usize>,
    next_block: u64,
    polling: bool,
}

impl Generator {
    pub fn new(shared: Arc<Shared>, thread: u32) -> Result<Self> {
        let settings = &shared.settings;
        let book = Book::new(shared.clone(), thread);
        let lane = u64::from(settings.shard.index) << 48 | u64::from(thread) << 32;
        let work = Work {
            payments: vec![VecDeque::new(); settings.streams.len()],
            lookups: VecDeque::new(),
            awaited: HashMap::default(),
            next_block: 0,
            polling: false,
        };
        let pool =
            Pool::new(&settings.endpoints, settings.connections_max / settings.threads as usize)?;
        let random = SmallRng::seed_from_u64(settings.seed ^ lane);
        Ok(Self { shared, random, pool, book, work, raw: Vec::new(), body: Vec::new() })
    }

    pub fn run(&mut self, start_us: u64, phases: &[Phase]) -> Result<()> {
        let shared = self.shared.clone();
        let mut phase_start_us = start_us;
        for phase in phases {
            let end_us = phase_start_us + phase.seconds * SECOND_US;
            let mean_gaps_us: Vec<f64> = (shared.settings.streams.iter())
                .map(|stream| {
                    let turns = stream.rate.unwrap_or(phase.rate) / f64::from(stream.turn);
                    SECOND_US as f64 * f64::from(shared.settings.threads) / turns
                })
                .collect();
            let mut due_us: Vec<f64> =
                mean_gaps_us.iter().map(|&mean| phase_start_us as f64 + self.gap(mean)).collect();
            let mut now_us = 0;
            while now_us < end_us {
                now_us = shared.now_us().min(end_us);
                while let Some(stream) = earliest(&due_us).filter(|&at| due_us[at] < now_us as f64)
                {
                    self.open_turn(stream, due_us[stream] as u64);
                    due_us[stream] += self.gap(mean_gaps_us[stream]);
                }
                self.tick()?;
            }
            phase_start_us = end_us;
        }
        while self.tick()? {}
        Ok(())
    }

    pub fn poll_after(&mut self, block: u64) {
        self.work.next_block = block + 1;
    }

    fn gap(&mut self, mean: f64) -> f64 {
        -mean * self.random.random_range(f64::MIN_POSITIVE..1.0).ln()
    }

    fn open_turn(&mut self, stream: usize, due_us: u64) {
        let ids = self.book.open_turn(stream, due_us, &mut self.random);
        if ids.len() == 1 {
            return self.work.payments[stream].push_back(ids.start);
        }
        let mut ids: Vec<_> = ids.collect();
        ids.shuffle(&mut self.random);
        self.work.payments[stream].extend(ids);
    }

    /// Sends what is waiting, and takes answers until the next tick. Returns whether any payment is
    /// still pending.
    fn tick(&mut self) -> Result<bool> {
        let start_us = self.shared.now_us();
        // First, or under overload payments would take its connection and receipts go unseen.
        self.poll_block();
        for stream in 0..self.work.payments.len() {
            while self.send_payments(stream).is_some() {}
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
    fn send_payments(&mut self, stream: usize) -> Option<()> {
        let settings = &self.shared.settings;
        let (queue, records) = (&mut self.work.payments[stream], &self.book.records);
        while records[*queue.front()?].fate != Fate::Pending {
            queue.pop_front();
        }
        let connection = self.pool.next_free()?;
        let batch = queue.drain(..queue.len().min(settings.batch_calls_max));
        let ids: Vec<_> = batch.filter(|&id| records[id].fate == Fate::Pending).collect();
        let method = match settings.confirm {
            Confirm::Sync => "eth_sendRawTransactionSync",
            Confirm::Poll => "eth_sendRawTransaction",
        };
        put_calls(&mut self.body, method, &ids, |body, id| {
            let hash = self.book.sign(id, &mut self.raw);
            put_hex(body, &self.raw);
            if settings.confirm == Confirm::Poll {
                self.work.awaited.insert(hash, id);
            }
            self.work.look_up(&mut self.book, id, settings.lookups.min(1));
        });
        self.pool.send(connection, &self.body, Request::Payments(ids));
        Some(())
    }

    fn send_lookups(&mut self) -> Option<()> {
        let queue = &mut self.work.lookups;
        queue.front()?;
        let connection = self.pool.next_free()?;
        let count = queue.len().min(self.shared.settings.batch_calls_max);
        let ids: Vec<_> = queue.drain(..count).collect();
        put_calls(&mut self.body, "eth_getTransactionReceipt", &ids, |body, id| {
            put_hex(body, self.book.records[id].hash.as_slice());
        });
        self.pool.send(connection, &self.body, Request::Lookups(ids));
        Some(())
    }

    fn poll_block(&mut self) {
        let wanted = self.shared.settings.confirm == Confirm::Poll && !self.work.polling;
        if wanted && let Some(connection) = self.pool.next_free() {
            put_calls(&mut self.body, "eth_getBlockByNumber", &[0], |body, _| {
                write!(body, r#""{:#x}",false"#, self.work.next_block).expect("writing to memory");
            });
            self.pool.send(connection, &self.body, Request::Block);
            self.work.polling = true;
        }
    }
}

#[derive(Deserialize)]
struct Block {
    number: U64,
    transactions: Vec<B256>,
}

impl Work {
    fn look_up(&mut self, book: &mut Book, id: usize, times: u8) {
        for _ in 0..times {
            match self.lookups.len() < LOOKUPS_QUEUED_MAX {
                true => self.lookups.push_back(id),
                false => book.count_error("look-up not sent"),
            }
        }
    }

    fn receipted(&mut self, shared: &Shared, book: &mut Book, id: usize, now_us: u64) {
        book.decide(id, Fate::Receipted, now_us);
        self.look_up(book, id, shared.settings.lookups.saturating_sub(1));
    }

    fn take(&mut self, shared: &Shared, book: &mut Book, request: Request, answer: Answer) {
        let now_us = shared.now_us();
        match (request, answer) {
            (Request::Payments(ids), Answer::Broken { sent }) => {
                for id in ids.into_iter().rev() {
                    let record = &mut book.records[id];
                    record.resubmitted |= sent && record.fate == Fate::Pending;
                    self.payments[usize::from(record.stream)].push_front(id);
                }
            }
            (Request::Payments(ids), Answer::Response(response)) => match shared.settings.confirm {
                Confirm::Sync => each_result(&response, &ids, |id, result| match result {
                    Ok(Some(receipt)) if book.include(id, receipt) => {
                        self.receipted(shared, book, id, now_us)
                    }
                    Ok(_) => book.decide(id, Fate::Lost, now_us),
                    Err(error) => book.fail(id, error, now_us),
                }),
                Confirm::Poll => each_result::<IgnoredAny>(&response, &ids, |id, result| {
                    if let Err(error) = result {
                        self.awaited.remove(&book.records[id].hash);
                        book.fail(id, error, now_us);
                    }
                }),
            },
            (Request::Lookups(_), Answer::Broken { .. }) => {
                book.count_error("look-up not answered")
            }
            (Request::Lookups(ids), Answer::Response(response)) => {
                each_result::<Receipt>(&response, &ids, |id, result| match result {
                    Ok(Some(receipt)) => drop(book.include(id, receipt)),
                    Ok(None) => {}
                    Err(error) => book.count_error(&format!("look-up failed, {}", error.message)),
                })
            }
            (Request::Block, Answer::Broken { .. }) => self.polling = false,
            (Request::Block, Answer::Response(response)) => {
                self.polling = false;
                each_result::<Block>(&response, &[0], |_, result| {
                    let Ok(Some(block)) = result else { return };
                    self.next_block =
                        self.next_block.max(block.number.to::<u64>().saturating_add(1));
                    for hash in &block.transactions {
                        if let Some(id) = self.awaited.remove(hash) {
                            self.receipted(shared, book, id, now_us);
                        }
                    }
                })
            }
        }
    }
}

/// Hands over the result of each call that [`put_calls`] made for `ids`.
fn each_result<T: DeserializeOwned>(
    response: &Response,
    ids: &[usize],
    mut take: impl FnMut(usize, Result<Option<&T>, &RpcError>),
) {
    let mut fail_all = |error: &RpcError| ids.iter().for_each(|&id| take(id, Err(error)));
    match replies::<T>(&response.body) {
        Ok(replies) if replies.iter().all(|reply| reply.id.is_some_and(|at| at < ids.len())) => {
            for reply in &replies {
                let id = ids[reply.id.unwrap_or_default()];
                take(id, reply.error.as_ref().map_or(Ok(reply.result.as_ref()), Err));
            }
        }
        Ok(ref replies) if let Some(error) = &replies[0].error => fail_all(error),
        _ => {
            let message = format!("unreadable reply with HTTP status {}", response.status);
            let turned_away = matches!(response.status, 429 | 503);
            fail_all(&RpcError { code: if turned_away { LIMIT_EXCEEDED } else { -32603 }, message })
        }
    }
}

/// Replaces `body` with one call for each of `ids`, as a batch unless there is only one.
fn put_calls(
    body: &mut Vec<u8>,
    method: &str,
    ids: &[usize],
    mut put_params: impl FnMut(&mut Vec<u8>, usize),
) {
    body.clear();
    for (at, &id) in ids.iter().enumerate() {
        if ids.len() > 1 {
            body.push(if at == 0 { b'[' } else { b',' });
        }
        write!(body, r#"{{"jsonrpc":"2.0","id":{at},"method":"{method}","params":["#)
            .expect("writing to memory");
        put_params(body, id);
        body.extend_from_slice(b"]}");
    }
    if ids.len() > 1 {
        body.push(b']');
    }
}

fn put_hex(body: &mut Vec<u8>, bytes: &[u8]) {
    body.extend_from_slice(b"\"0x");
    let start = body.len();
    body.resize(start + 2 * bytes.len(), 0);
    hex::encode_to_slice(bytes, &mut body[start..]).expect("sized to fit");
    body.push(b'"');
}

fn earliest(times: &[f64]) -> Option<usize> {
    (0..times.len()).min_by(|&a, &b| times[a].total_cmp(&times[b]))
}
