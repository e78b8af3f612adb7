//! One client at one node: its rights, its quotas, and its share of what clients compete for.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use forewarn_cluster::{ClientRole, KeyHash, Terms};
use metrics::{Counter, counter};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Semaphore};
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

use super::pace::Pace;
use super::quota::{Kind, Quota};
use crate::budget::Budget;
use crate::error::{Error, Result};
use crate::methods::table::{METHODS, Method};
use crate::room::Lanes;
use crate::warming::Shares;

/// At 1 ms each, 128,000 a second.
const COLD_READS_MAX: usize = 128;

/// The same on every node, and new with each key. The default is the anonymous client's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ClientId(pub u64);

impl From<&KeyHash> for ClientId {
    fn from(KeyHash(hash): &KeyHash) -> Self {
        Self(u64::from_le_bytes(*hash.first_chunk().expect("a hash is longer")))
    }
}

pub(crate) struct Client {
    pub name: String,
    pub id: ClientId,
    roles: BTreeSet<ClientRole>,
    quotas: [Quota; 2],
    pub pace: Pace,
    pub budget: Budget,
    pub lanes: Arc<Lanes>,
    /// Held by the one of its feeds that renders: how long they have done so since others had a turn.
    pub rendering: Mutex<Duration>,
    /// Held by the one of its polls that is next for a replica's [mail](crate::postage).
    pub mailing: Mutex<()>,
    /// Room among the reads that are made together. Any more wait in its own queue of a pool.
    pub cold_reads: Arc<Semaphore>,
    /// Room among the calls that are warmed together.
    pub shares: Shares,
    /// By the method's row, and last for any other name. A series begins with its first call.
    calls: [OnceLock<Counter>; METHODS.len() + 1],
    /// For each kind of quota, and last for a role.
    refusals: [OnceLock<Counter>; 3],
    /// Beside the token, which takes a lock to read.
    has_ended: AtomicBool,
    ending: CancellationToken,
}

impl Client {
    pub const ENDED: &str = "this client's access has been ended or changed";

    pub(super) fn new(name: &str, id: ClientId, terms: &Terms, budget: &Budget) -> Arc<Self> {
        let client = Self {
            name: name.into(),
            id,
            roles: terms.roles.clone(),
            quotas: Default::default(),
            pace: Pace::default(),
            budget: if id == ClientId::default() { budget.clone() } else { budget.share() },
            lanes: Arc::default(),
            shares: Shares::default(),
            rendering: Mutex::default(),
            mailing: Mutex::default(),
            cold_reads: Arc::new(Semaphore::new(COLD_READS_MAX)),
            calls: [const { OnceLock::new() }; _],
            refusals: Default::default(),
            has_ended: AtomicBool::new(false),
            ending: CancellationToken::new(),
        };
        client.take_terms(terms);
        client.into()
    }

    /// Takes their quotas. False if their roles are not this client's.
    pub(super) fn take_terms(&self, terms: &Terms) -> bool {
        self.quota(Kind::Payments).set(terms.payments_per_second);
        self.quota(Kind::Reads).set(terms.reads_per_second);
        self.roles == terms.roles
    }

    pub(super) fn end(&self) {
        self.has_ended.store(true, Relaxed);
        self.ending.cancel();
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended.load(Relaxed)
    }

    pub fn ended(&self) -> WaitForCancellationFutureOwned {
        self.ending.child_token().cancelled_owned()
    }

    pub fn quota(&self, kind: Kind) -> &Quota {
        &self.quotas[kind as usize]
    }

    pub fn has(&self, role: ClientRole) -> bool {
        self.roles.contains(&role)
    }

    /// Fails unless it has one of the `roles`, which `what` needs.
    pub fn require(&self, roles: &[ClientRole], what: impl Display) -> Result<()> {
        if self.has_ended() {
            return Err(Error::unauthorized(Self::ENDED));
        } else if roles.iter().any(|&role| self.has(role)) {
            return Ok(());
        }
        self.count_refusal(None);
        let (name, roles) = (&self.name, ClientRole::join(roles, " or "));
        Err(Error::unauthorized(format_args!(
            "{what} needs the role {roles}, which the client {name} lacks"
        )))
    }

    pub fn count_call(&self, method: Option<&'static Method>) {
        let (row, name) = method.map_or((METHODS.len(), "other"), |it| (it.row(), it.name));
        let series = || counter!("forewarn_client_calls_total", "client" => self.name.clone(), "method" => name);
        self.calls[row].get_or_init(series).increment(1);
    }

    /// For a quota, or else for a role.
    pub fn count_refusal(&self, quota: Option<Kind>) {
        let (at, reason) = quota.map_or((2, "role"), |kind| (kind as usize, kind.name()));
        let series = || counter!("forewarn_client_refusals_total", "client" => self.name.clone(), "reason" => reason);
        self.refusals[at].get_or_init(series).increment(1);
    }
}
