//! Decides which of several plain sends of the same bytes counts as having made the payment.
//!
//! A library that caches nonces signs two equal payments into the same bytes, and would take the
//! hash as proof of each. Behind a load balancer the two reach different nodes, neither of which can
//! tell that it is second. So a call first claims the hash with the leader's [`Register`], and
//! submits only after the answer: what the leader has committed by then is not this call's.
//!
//! A claim decides only what a call is told, never what is applied. Claims travel in batches, one
//! in flight from each node, and a batch is repeated until some leader answers it.

mod register;

use std::sync::Weak;
use std::time::Duration;

use alloy_primitives::B256;
use forewarn_block::Block;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

pub(crate) use self::register::Standing;
use self::register::{Ask, REPEAT_WINDOW, Register, Step};
use crate::Role;
use crate::api::Api;
use crate::error::{Error, Result};

/// The method that carries a batch. Only a node may call it.
pub(crate) const METHOD: &str = "forewarn_claim";
const QUEUED_MAX: usize = 1 << 17;
const BATCH_MAX: usize = 2_048;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// How often a batch that has no answer looks for a new leader.
const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// The least time between batches, since a message costs the leader more than dozens of claims do.
const BATCH_PAUSE: Duration = Duration::from_millis(2);

/// The leader as it answered a batch.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Moment {
    term: u64,
    head: u64,
    /// Its head at its first batch. It made every later block itself.
    first_head: u64,
    clock_ms: u64,
}

impl Moment {
    /// `None` if it was not committed, or if block time is ahead and says nothing.
    fn age(self, block: &Block) -> Option<Duration> {
        let ms = self.clock_ms.checked_sub(block.timestamp_ms)?;
        (block.number() <= self.head).then(|| Duration::from_millis(ms))
    }

    /// Whether a leader between the two may have committed the block, and credited another call.
    fn may_have_missed(self, earlier: Self, block: &Block) -> bool {
        self.term > earlier.term + 1 && block.number() <= self.first_head
    }
}

type Answer = (Standing, Moment);
type Queued = (Ask, Option<oneshot::Sender<Answer>>);

pub(crate) struct Claims {
    queue: mpsc::Sender<Queued>,
    /// Used while this node leads.
    register: Mutex<Register>,
}

impl Claims {
    pub fn start(api: Weak<Api>) -> Self {
        let (queue, queued) = mpsc::channel(QUEUED_MAX);
        tokio::spawn(carry(api, queued));
        Self { queue, register: Mutex::default() }
    }
}

/// One call's claim. Dropping it before [`Self::keep`] leaves the payment to another call.
pub(crate) struct Claim<'a> {
    api: &'a Api,
    hash: B256,
    ticket: u64,
    answer: Option<Answer>,
    kept: bool,
}

impl<'a> Claim<'a> {
    pub fn new(api: &'a Api, hash: B256) -> Self {
        Self { api, hash, ticket: rand::random(), answer: None, kept: false }
    }

    /// Before submitting. Waits for as long as there is no leader.
    pub async fn open(&mut self) -> Standing {
        self.ask(Step::Open).await.0
    }

    /// Once the transaction has been accepted: whether this call may be given its hash.
    pub async fn keep(&mut self, applied_in: Option<&Block>) -> Standing {
        let standing = match self.answer {
            // A late retry, of which there may be any number.
            Some((_, opened))
                if applied_in.and_then(|it| opened.age(it)) >= Some(REPEAT_WINDOW) =>
            {
                return Standing::First;
            }
            Some((Standing::First, opened)) if opened.term == self.api.backend.status().term => {
                Standing::First
            }
            // The new leader has no record of it, and may have let another call be first.
            Some((Standing::First, opened)) => {
                let (standing, now) = self.ask(Step::Renew).await;
                let is_in_doubt = applied_in.is_some_and(|it| now.may_have_missed(opened, it));
                if is_in_doubt { Standing::Applied } else { standing }
            }
            _ => self.ask(Step::Inherit).await.0,
        };
        self.kept = standing == Standing::First;
        standing
    }

    async fn ask(&mut self, step: Step) -> Answer {
        let (waiter, answer) = oneshot::channel();
        self.answer = None;
        self.send(step, Some(waiter));
        let answer = answer.await.unwrap_or((Standing::Full, Moment::default()));
        *self.answer.insert(answer)
    }

    fn send(&self, step: Step, waiter: Option<oneshot::Sender<Answer>>) {
        let _ = self.api.claims.queue.try_send((Ask(step, self.hash, self.ticket), waiter));
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        if matches!(self.answer, None | Some((Standing::First, _))) {
            self.send(if self.kept { Step::Keep } else { Step::Release }, None);
        }
    }
}

/// The leader's side of [`METHOD`]: a standing for each ask.
pub(crate) fn decide(api: &Api, asks: &[Ask]) -> Result<(Moment, Vec<Standing>)> {
    let status = api.backend.status();
    // A node has this role only once it has applied all that earlier leaders committed.
    let ledger = api.backend.ledger().filter(|_| status.role == Role::Leader);
    let ledger = ledger.ok_or_else(|| Error::unavailable("this node does not lead"))?;
    let head = ledger.head();
    let clock_ms = api.backend.time_ms().unwrap_or(head.timestamp_ms);
    let (mut register, now) = (api.claims.register.lock(), Instant::now());
    let first_head = register.first_head(status.term, head.number());
    let moment = Moment { term: status.term, head: head.number(), first_head, clock_ms };
    let just_applied = |hash| {
        let age = ledger.recent_transaction(hash).and_then(|(block, _)| moment.age(&block));
        age.is_some_and(|age| age < REPEAT_WINDOW)
    };
    register.expire(now);
    Ok((moment, asks.iter().map(|ask| register.decide(ask, now, just_applied)).collect()))
}

async fn carry(api: Weak<Api>, mut queue: mpsc::Receiver<Queued>) {
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, BATCH_MAX).await > 0 {
        while !batch.is_empty() {
            let Some(api) = api.upgrade() else { return };
            let asks: Vec<_> = batch.iter().map(|(ask, _)| *ask).collect();
            let Some((moment, standings)) = ask_leader(&api, &asks).await else {
                batch.retain(|(_, waiter)| waiter.as_ref().is_none_or(|it| !it.is_closed()));
                sleep(RETRY_PAUSE).await;
                continue;
            };
            for ((_, waiter), standing) in batch.drain(..).zip(standings) {
                let _ = waiter.map(|waiter| waiter.send((standing, moment)));
            }
        }
        sleep(BATCH_PAUSE).await;
    }
}

async fn ask_leader(api: &Api, asks: &[Ask]) -> Option<(Moment, Vec<Standing>)> {
    let leader = api.backend.status().leader?;
    if leader == api.id {
        return decide(api, asks).ok();
    }
    let replaced = async {
        while api.backend.status().leader == Some(leader) {
            sleep(RETRY_PAUSE).await;
        }
    };
    tokio::select! {
        answer = api.relay.call(leader, METHOD, [asks], ANSWER_TIMEOUT) => {
            serde_json::from_slice(&answer?.ok()?.0).ok()
        }
        () = replaced => None,
    }
}
