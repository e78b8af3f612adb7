//! Awkward clients. They judge nothing: they send, and put what happens in the record.

mod aimed;
mod frugal;
mod hurried;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use alloy_primitives::{B256, Bytes, U64, keccak256};
use foldhash::HashMap;
use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde::Deserialize;
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until};

pub(super) use self::aimed::Aim;
use super::corner::{CLIENTS, Corner, FRUGAL, HURRIED, LOCKERS, OUTSIDER, SEND_SYNC};
use super::guests::{self, Guest};
use super::ports::{Ports, RETRY};
use super::record::{
    Action, Answer, Asked, Event, Failed, Item, LookedUp, Sent, Signed, TransactionId,
};
use super::{feeds, queries, walks};
use crate::client::{self, Reply};

const READERS: usize = 24;
const FEEDS: usize = 12;
const QUERIERS: usize = 6;
const WALKERS: usize = 4;
const READ_GAP: Duration = Duration::from_millis(40);
/// Committed transactions that a client keeps, to send again and to look up.
const KEPT: usize = 32;

pub(super) struct Clients {
    pub ports: Ports,
    pub corner: Corner,
    /// None unless the cluster is closed.
    pub guests: Vec<Guest>,
    pub stop: AtomicBool,
    /// For each node, when the last send that it answered with a receipt had left.
    pub paid: Mutex<HashMap<usize, u64>>,
    /// Every transaction signed, and whether a client has seen a receipt for it.
    pub signed: Mutex<HashMap<B256, (TransactionId, bool)>>,
    /// The newest block in any answer.
    newest: AtomicU64,
}

#[derive(Clone)]
struct Transaction {
    id: TransactionId,
    hash: B256,
    nonce: u64,
    raw: Bytes,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Accepted {
    Receipt(client::Receipt),
    Hash(B256),
}

impl Clients {
    pub fn new(ports: Ports, corner: Corner, guests: Vec<Guest>) -> Self {
        let newest = corner.opening.block.into();
        let (paid, signed) = Default::default();
        Self { ports, corner, guests, stop: false.into(), paid, signed, newest }
    }

    /// Offers up to `rate` transactions a second until `stop`, and then waits for every answer.
    pub async fn run(self: Arc<Self>, rate: u32, aim: Option<Aim>) {
        let mut seeds = SmallRng::seed_from_u64(self.corner.opening.seed);
        let mut tasks = tokio::task::JoinSet::new();
        for wallet in 0..CLIENTS {
            let payer = self.payer(wallet, &mut seeds);
            tasks.spawn(payer.run(Duration::from_secs(CLIENTS as u64) / rate, aim));
        }
        for _ in 0..READERS {
            tasks.spawn(self.clone().keep_reading(SmallRng::from_rng(&mut seeds)));
        }
        for turn in 0..FEEDS {
            tasks.spawn(feeds::keep_following(self.clone(), turn, SmallRng::from_rng(&mut seeds)));
        }
        for _ in 0..QUERIERS {
            tasks.spawn(queries::keep_asking(self.clone(), SmallRng::from_rng(&mut seeds)));
        }
        for wallet in HURRIED.filter(|_| aim.is_none()) {
            tasks.spawn(self.payer(wallet, &mut seeds).hurry());
        }
        if aim.is_none() {
            tasks.spawn(self.payer(OUTSIDER, &mut seeds).keep_trying());
        }
        for turn in 0..WALKERS {
            tasks.spawn(walks::keep_walking(self.clone(), turn, SmallRng::from_rng(&mut seeds)));
        }
        for turn in 0..self.guests.len() {
            tasks.spawn(guests::keep_knocking(self.clone(), turn, SmallRng::from_rng(&mut seeds)));
        }
        for wallet in FRUGAL.filter(|_| aim.is_none()) {
            tasks.spawn(self.payer(wallet, &mut seeds).pay_by_estimates());
        }
        tasks.join_all().await;
    }

    fn payer(self: &Arc<Self>, wallet: usize, seeds: &mut SmallRng) -> Payer {
        let (all, random) = (self.clone(), SmallRng::from_rng(seeds));
        Payer {
            all,
            random,
            wallet,
            nonce: 0,
            signed: 0,
            kept: Vec::new(),
            deadline_ms: None,
            estimate: None,
        }
    }

    async fn keep_reading(self: Arc<Self>, mut random: SmallRng) {
        while !self.stop.load(Relaxed) {
            let block = match random.random_range(0..8) {
                0..4 => json!("latest"),
                4 => json!("pending"),
                5 => json!(U64::from(self.old_block(&mut random))),
                _ => json!(U64::from(self.block_near_head(&mut random))),
            };
            let items = [(); 8].map(|()| item(&mut random));
            let node = self.ports.pick(&mut random);
            if let Some(read) = self.corner.read(&self.ports, node, block, &items).await {
                self.ports.recorder.put(Event::Read(read));
            }
            sleep(READ_GAP).await;
        }
    }

    pub fn old_block(&self, random: &mut SmallRng) -> u64 {
        random.random_range(self.corner.opening.block..=self.newest.load(Relaxed))
    }

    /// Often one that is about to commit, or that a deposed leader thinks will.
    pub fn block_near_head(&self, random: &mut SmallRng) -> u64 {
        self.corner.opening.block.max(self.newest.load(Relaxed) + 3 - random.random_range(0..=4))
    }

    /// Sends one batch to one node.
    async fn send(&self, node: usize, method: &'static str, batch: &[Transaction]) -> Vec<Answer> {
        let calls: Vec<_> = batch.iter().map(|it| (method, json!([it.raw]))).collect();
        let (span, replies) = self.ports.ask::<Accepted>(node, &calls).await;
        let mut replies = replies.into_iter().flatten();
        let record = |transaction: &Transaction| {
            let answer = match replies.next() {
                Some(Reply { result: Some(Accepted::Receipt(receipt)), .. }) => {
                    self.newest.fetch_max(receipt.block_number.to(), Relaxed);
                    self.paid.lock().expect("no panics").insert(node, span.start);
                    let mut signed = self.signed.lock().expect("no panics");
                    signed.insert(transaction.hash, (transaction.id, true));
                    Answer::Receipt(receipt.into())
                }
                Some(Reply { result: Some(Accepted::Hash(hash)), .. }) => Answer::Hash(hash),
                Some(Reply { error: Some(error), .. }) if error.is_duplicate() => {
                    Answer::Duplicate(B256::deserialize(error.data).ok())
                }
                Some(Reply { error: Some(error), .. }) => {
                    Answer::Error { code: error.code, message: error.message }
                }
                _ => Answer::Silence,
            };
            let sent = Sent { id: transaction.id, span, answer: answer.clone() };
            self.ports.recorder.put(Event::Sent(sent));
            answer
        };
        batch.iter().map(record).collect()
    }

    /// Asks one node for receipts, and says whether it gave them all.
    pub async fn look_up(&self, node: usize, wanted: &[(TransactionId, B256)]) -> bool {
        let call = |(_, hash): &(_, B256)| ("eth_getTransactionReceipt", json!([hash]));
        let calls: Vec<_> = wanted.iter().map(call).collect();
        let (span, Some(replies)) = self.ports.ask::<client::Receipt>(node, &calls).await else {
            return false;
        };
        let all = replies.iter().all(|reply| reply.result.is_some());
        for (&(id, _), reply) in wanted.iter().zip(replies) {
            let (method, receipt) = (calls[0].0.into(), reply.result.map(Into::into));
            self.ports.recorder.put(match reply.error.map(Into::into) {
                Some(lack) => Event::Failed(Failed { span, method, asked: Asked::Past, lack }),
                None => Event::LookedUp(LookedUp { id, span, receipt }),
            });
        }
        all
    }
}

pub(super) fn item(random: &mut SmallRng) -> Item {
    match random.random_range(0..16) {
        0..4 => Item::Balance(random.random_range(0..2 * CLIENTS)),
        4..8 => Item::Nonce(random.random_range(0..CLIENTS)),
        8 => Item::Deposits,
        _ => Item::Locker(locker(random)),
    }
}

/// Uneven, so that whatever the cache's size, some lockers are written just as they are read back.
pub(super) fn locker(random: &mut SmallRng) -> u64 {
    let among = LOCKERS >> random.random_range(0..4);
    random.random_range(0..among)
}

struct Payer {
    all: Arc<Clients>,
    random: SmallRng,
    wallet: usize,
    /// The rich wallet's next.
    nonce: u64,
    signed: u32,
    kept: Vec<Transaction>,
    /// For what it signs next.
    deadline_ms: Option<u64>,
    estimate: Option<u64>,
}

impl Payer {
    async fn run(mut self, gap: Duration, aim: Option<Aim>) {
        sleep(gap.mul_f64(self.random.random_range(0.0..3.0))).await;
        while !self.all.stop.load(Relaxed) {
            let (began, signed) = (Instant::now(), self.signed);
            let knows_nonce = match aim {
                None => self.act().await,
                Some(Aim::Fills) => self.overtake_a_read().await,
                Some(Aim::Refusals) => self.appeal_a_refusal().await,
            };
            if !knows_nonce {
                self.ask_nonce().await;
            }
            sleep_until(began + gap * (self.signed - signed)).await;
        }
    }

    /// Pays now and then, whether or not the rules let it.
    async fn keep_trying(mut self) {
        while !self.all.stop.load(Relaxed) {
            let payment = self.payment(self.nonce);
            self.offer(vec![vec![payment]]).await;
            self.ask_nonce().await;
            sleep(READ_GAP).await;
        }
    }

    /// Does one thing, and says whether the rich wallet's next nonce is still certain.
    async fn act(&mut self) -> bool {
        let (next, count) = (self.nonce, self.random.random_range(2..=5));
        let mut end = next + 1;
        let mut batches: Vec<Vec<Transaction>> = match self.random.random_range(0..16) {
            // Duplicates through several nodes.
            0..2 => vec![vec![self.payment(next)]; 3],
            // Rivals for one nonce.
            2..4 => (0..count).map(|_| vec![self.payment(next)]).collect(),
            // Shuffled nonces through several nodes.
            4..6 => {
                end = next + count;
                (next..end).map(|nonce| vec![self.payment(nonce)]).collect()
            }
            6..8 => match self.spend_what_is_in_flight().await {
                Some(pair) => pair.map(|it| vec![it]).into(),
                None => return true,
            },
            8..10 => return self.revisit().await,
            _ => {
                end = next + count;
                vec![(next..end).map(|nonce| self.payment(nonce)).collect()]
            }
        };
        batches.shuffle(&mut self.random);
        // What has no outcome is sent once more, elsewhere, as a careful client would. What is
        // refused is abandoned, so that the record shows if it is applied all the same.
        let undecided = self.offer(batches).await;
        if !undecided.is_empty() {
            self.offer(vec![undecided]).await;
        }
        self.nonce >= end
    }

    /// Sends each batch to some node, all at once. Returns the transactions with no outcome.
    async fn offer(&mut self, batches: Vec<Vec<Transaction>>) -> Vec<Transaction> {
        let sends = batches.iter().map(|batch| {
            let sync = self.random.random_ratio(7, 8);
            let method = if sync { SEND_SYNC } else { "eth_sendRawTransaction" };
            self.all.send(self.all.ports.pick(&mut self.random), method, batch)
        });
        let answers = join_all(sends).await;
        let mut undecided = Vec::new();
        for (transaction, answer) in batches.into_iter().flatten().zip(answers.concat()) {
            match answer {
                Answer::Receipt(_) | Answer::Hash(_) => self.keep(transaction),
                Answer::Duplicate(_) => {
                    let node = self.all.ports.pick(&mut self.random);
                    self.all.look_up(node, &[(transaction.id, transaction.hash)]).await;
                    self.keep(transaction);
                }
                Answer::Error { code, .. } if super::judge::is_refusal(code) => {}
                _ => undecided.push(transaction),
            }
        }
        undecided
    }

    /// The first half of `kept` is seldom replaced, so it reaches back past many faults.
    fn keep(&mut self, transaction: Transaction) {
        self.nonce = self.nonce.max(transaction.nonce + 1);
        let from = if self.random.random_ratio(1, 64) { 0 } else { KEPT / 2 };
        match self.kept.len() {
            KEPT => self.kept[self.random.random_range(from..KEPT)] = transaction,
            _ => self.kept.push(transaction),
        }
    }

    /// Sends a committed transaction again, or asks for its receipt and perhaps its trace.
    async fn revisit(&mut self) -> bool {
        if !self.kept.is_empty() {
            let old = self.kept[self.random.random_range(0..self.kept.len())].clone();
            if self.random.random() {
                self.offer(vec![vec![old]]).await;
            } else {
                let node = self.all.ports.pick(&mut self.random);
                self.all.look_up(node, &[(old.id, old.hash)]).await;
                if self.random.random_ratio(1, 4) {
                    queries::trace(&self.all, node, old.id, old.hash).await;
                }
            }
        }
        true
    }

    /// A payment to the poor wallet, and one from it that is valid only after the first.
    async fn spend_what_is_in_flight(&mut self) -> Option<[Transaction; 2]> {
        let poor = CLIENTS + self.wallet;
        let [balance, nonce] = self.pending([Item::Balance(poor), Item::Nonce(poor)]).await?;
        let (pay, pay_back) = (Action::Pay { to: poor }, Action::Pay { to: self.wallet });
        let fee = self.all.corner.opening.gas_price * u128::from(pay_back.gas_limit(None));
        let amount = self.amount();
        let spend = self.sign(poor, nonce as u64, balance.saturating_add(amount), pay_back);
        // The poor wallet's nonces say nothing of the rich one's.
        let spend = Transaction { nonce: 0, ..spend };
        Some([self.sign(self.wallet, self.nonce, amount + fee, pay), spend])
    }

    async fn ask_nonce(&mut self) {
        if let Some([nonce]) = self.pending([Item::Nonce(self.wallet)]).await {
            self.nonce = nonce as u64;
        }
    }

    async fn pending<const N: usize>(&mut self, items: [Item; N]) -> Option<[u128; N]> {
        let Clients { ports, corner, stop, .. } = &*self.all;
        while !stop.load(Relaxed) {
            let node = ports.pick(&mut self.random);
            if let Some(read) = corner.read(ports, node, json!("pending"), &items).await {
                let values = std::array::from_fn(|at| read.values[at].1);
                ports.recorder.put(Event::Read(read));
                return Some(values);
            }
            sleep(RETRY).await;
        }
        None
    }

    fn amount(&mut self) -> u128 {
        self.random.random_range(1..1_000_000_000)
    }

    fn payment(&mut self, nonce: u64) -> Transaction {
        let action = match self.random.random_ratio(1, 3) {
            true => Action::Pay { to: self.random.random_range(0..CLIENTS) },
            false => Action::Sweep { from: locker(&mut self.random), to: locker(&mut self.random) },
        };
        let value = self.amount();
        self.sign(self.wallet, nonce, value, action)
    }

    fn sign(&mut self, wallet: usize, nonce: u64, value: u128, action: Action) -> Transaction {
        let raw =
            self.all.corner.sign(wallet, nonce, value, action, self.deadline_ms, self.estimate);
        let hash = keccak256(&raw);
        let mut signed = self.all.signed.lock().expect("no panics");
        let next = signed.len() as TransactionId;
        let (id, _) = *signed.entry(hash).or_insert((next, false));
        drop(signed);
        self.signed += 1;
        self.all.ports.recorder.put(Event::Signed(Signed {
            id,
            hash,
            wallet,
            nonce,
            value,
            action,
            deadline_ms: self.deadline_ms,
            estimate: self.estimate,
        }));
        Transaction { id, hash, nonce, raw }
    }
}
