//! Which transactions have been filled in lately, so that the cluster gives none twice.
//!
//! The leader picks one of the calls that want the same transaction. The others must then note that claim, a
//! majority of them with no objection, so that it outlasts the leader and the restart of any minority.
//! Each node also [keeps](kept) its claims until its machine reboots. A claim may be noted twice.
//!
//! A node that may have forgotten a live claim notes none, until that one would have ended.

mod kept;

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::path::Path;
use std::time::Duration;

use forewarn_types::{Moment, NodeId};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use self::kept::Kept;
#[cfg(feature = "fuzzing")]
pub use self::kept::live_claims;
use crate::api::Api;
use crate::args::Plain;
use crate::attempt::Attempt;
use crate::error::{Error, Result};
use crate::json::Json;
use crate::limits::PENDING_WAIT;
use crate::protocol::Params;
use crate::relay;

/// Only a node may call it.
pub(super) const NOTE: &str = "forewarn_noteFill";
pub(super) const LIFETIME: Duration = Duration::from_secs(10);
/// 45,000 a second, in about 40 MiB. Past it, claims are refused.
const CLAIMS_MAX: usize = 450_000;
/// How long one leader is asked, before the node looks for another.
const LEADER_WAIT: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(50);

/// One call that wants a transaction.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Claimant {
    pub ticket: u64,
    pub attempt: Attempt,
}

pub(crate) struct Claims {
    noted: Mutex<Noted>,
    /// It has all that this node has noted since then, by the steady clock.
    since_ms: u64,
    /// Questions in flight. Half of the relay is left to the filters.
    asking: Semaphore,
}

#[derive(Default)]
struct Noted {
    /// By a digest of the sender and the transaction.
    holders: HashMap<u64, Claimant>,
    oldest_first: VecDeque<(Instant, u64)>,
    kept: Option<Kept>,
}

impl Noted {
    fn read(path: &Path) -> Self {
        let (mut noted, now) = (Self::default(), Instant::now());
        let kept = Kept::open(path, |age, digest, ticket| {
            if let Entry::Vacant(holder) = noted.holders.entry(digest) {
                holder.insert(Claimant { ticket, attempt: Attempt::default() });
                noted.oldest_first.push_front((now - age, digest));
            }
        });
        let warn = |error: &_| tracing::warn!("cannot keep fills in {}: {error}", path.display());
        Self { kept: kept.inspect_err(warn).ok(), ..noted }
    }
}

impl Claims {
    pub fn new(file: Option<&Path>) -> Self {
        let noted = file.map(Noted::read).unwrap_or_default();
        let since_ms = noted.kept.as_ref().map_or(Moment::now().steady_ms, |it| it.since_ms);
        Self { noted: noted.into(), since_ms, asking: Semaphore::new(relay::CALLS_MAX / 2) }
    }

    /// False if another call has the transaction.
    pub(super) fn note(&self, digest: u64, claimant: Claimant) -> Result<bool> {
        let Noted { holders, oldest_first, kept } = &mut *self.noted.lock();
        let now = Instant::now();
        while let Some((_, ended)) = oldest_first.pop_front_if(|it| now - it.0 >= LIFETIME) {
            holders.remove(&ended);
        }
        match holders.entry(digest) {
            Entry::Occupied(mut holder) => {
                // The client has had nothing from a balancer's first try.
                let Claimant { attempt, .. } = claimant;
                let is_second = attempt.is_second && attempt.request.is_some();
                if is_second && holder.get().attempt.is_first_of(attempt) {
                    holder.insert(claimant);
                }
                Ok(*holder.get() == claimant)
            }
            Entry::Vacant(_) if oldest_first.len() >= CLAIMS_MAX => {
                Err(Error::limit("server busy: too many transactions are being filled in; retry"))
            }
            Entry::Vacant(holder) => {
                holder.insert(claimant);
                oldest_first.push_back((now, digest));
                if let Some(Err(error)) = kept.as_mut().map(|it| it.push(digest, claimant.ticket)) {
                    tracing::warn!("cannot keep fills for this node's next run: {error}");
                    *kept = None;
                }
                Ok(true)
            }
        }
    }
}

/// Whether this node has every live fill that any run of it has noted.
pub(super) fn are_complete(api: &Api) -> bool {
    let known = Duration::from_millis(Moment::now().steady_ms - api.claims.since_ms);
    known > LIFETIME || api.backend.chain_age().is_some_and(|age| age <= known)
}

/// Whether the cluster gives the transaction to this call. It gives it to no other for [`LIFETIME`].
pub(super) async fn claim(api: &Api, digest: u64, claimant: Claimant) -> Result<bool> {
    let ask = async |node: NodeId, wait| {
        if node == api.id {
            while !are_complete(api) {
                sleep(PAUSE).await;
            }
            return Some(api.claims.note(digest, claimant));
        }
        let answer = api.relay.insist(node, NOTE, (digest, claimant), wait).await?;
        Some(answer.map(|answer| answer.0 == b"true"))
    };
    let unanswered = || Error::unavailable("the node reaches no majority; try another");
    let claim = async {
        let members = api.backend.members();
        let _room = api.claims.asking.acquire_many(members.len() as u32).await;
        let leader = loop {
            match api.backend.status().leader {
                Some(leader) => match ask(leader, LEADER_WAIT).await.transpose()? {
                    Some(true) => break leader,
                    Some(false) => return Ok(false),
                    None => {}
                },
                None => sleep(PAUSE).await,
            }
        };
        let mut answers = FuturesUnordered::new();
        for &member in &members {
            answers.extend((member != leader).then(|| ask(member, PENDING_WAIT)));
        }
        let mut noted = members.len() - answers.len();
        while 2 * noted <= members.len() {
            match answers.next().await.ok_or_else(unanswered)? {
                Some(Ok(true)) => noted += 1,
                Some(Ok(false)) => return Ok(false),
                _ => {}
            }
        }
        Ok(true)
    };
    timeout(PENDING_WAIT, claim).await.map_err(|_| unanswered())?
}

pub(super) fn note(api: &Api, params: &Params) -> Result<Json> {
    let (Plain(digest), Plain(claimant)) = (params.required(0)?, params.required(1)?);
    if !are_complete(api) {
        return Err(Error::unavailable("the node has lost its recent fills"));
    }
    api.claims.note(digest, claimant).map(Json::of)
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_claim_lasts_its_lifetime_and_no_flood_pushes_it_out() {
    let claims = Claims::new(None);
    let note =
        |digest, ticket| claims.note(digest, Claimant { ticket, attempt: Attempt::default() });
    assert!((0..CLAIMS_MAX as u64).all(|digest| note(digest, 1) == Ok(true)));
    assert!(note(u64::MAX, 1).is_err());
    sleep(LIFETIME - Duration::from_millis(2)).await;
    assert_eq!([note(0, 1), note(0, 2)], [Ok(true), Ok(false)]);
    sleep(Duration::from_millis(2)).await;
    assert_eq!([note(0, 2), note(0, 1), note(u64::MAX, 1)], [Ok(true), Ok(false), Ok(true)]);
}
