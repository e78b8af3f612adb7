//! Who is calling: the cluster's [`Access`], as this node's server uses it.
//!
//! Each request looks at the applied state, so an order holds from the moment that this node applies it. A
//! node that is not serving goes by what it last knew, and shows nothing of the chain.

mod client;
pub(crate) mod pace;
mod quota;
pub(crate) mod usage;

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::Duration;

use alloy_primitives::map::{HashMap, HashSet};
use forewarn_cluster::{Access, ClientRole, ClusterState, KeyHash, Terms};
use ipnet::IpNet;
use parking_lot::RwLock;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

pub(crate) use self::client::{Client, ClientId};
pub(crate) use self::quota::{Kind, Verdict};
use crate::api::Api;
use crate::budget::Budget;

/// How soon a node that gets no request ends a removed client's sockets and filters.
const LOOK_PERIOD: Duration = Duration::from_millis(100);

pub(crate) struct Clients {
    roll: RwLock<Arc<Roll>>,
    /// Other nodes' calls run as this one.
    pub peer: Arc<Client>,
    /// See [`pace`].
    pub level: AtomicU32,
}

/// One version of the access.
pub(crate) struct Roll {
    source: Option<Arc<ClusterState>>,
    by_key: HashMap<KeyHash, Arc<Client>>,
    /// On an open cluster.
    pub anonymous: Option<Arc<Client>>,
    origins: Vec<String>,
    /// Cancelled once a later roll may refuse an origin that this one allows.
    origins_end: CancellationToken,
    balancers: Vec<IpNet>,
}

impl Clients {
    pub fn new(remembered: &Access, budget: &Budget) -> Self {
        let roll = RwLock::new(Roll::new(remembered, None, budget).into());
        Self { roll, peer: unlimited(budget), level: AtomicU32::new(0) }
    }
}

fn unlimited(budget: &Budget) -> Arc<Client> {
    let terms = Terms { roles: ClientRole::ALL.into(), ..Terms::default() };
    Client::new(Access::ANONYMOUS, ClientId::default(), &terms, budget)
}

impl Api {
    /// The roll, and whether it is that of a node which is serving.
    pub fn roll(&self) -> (Arc<Roll>, bool) {
        let known = self.clients.roll.read().clone();
        let Some(ledger) = self.backend.ledger() else { return (known, false) };
        if known.is_from(&ledger.cluster()) {
            return (known, true);
        }
        let mut roll = self.clients.roll.write();
        // Read under the lock, or an older state could replace a newer one.
        let state = ledger.cluster();
        if !roll.is_from(&state) {
            *roll =
                Roll { source: Some(state.clone()), ..self.succeed(&roll, state.access()) }.into();
        }
        (roll.clone(), true)
    }

    /// Ends what the `roll` allowed, and the `access` does not.
    fn succeed(&self, roll: &Roll, access: &Access) -> Roll {
        let next = Roll::new(access, Some(roll), &self.budget);
        let ids = HashSet::<_>::from_iter(next.clients().map(|it| it.id));
        let kept = HashSet::<_>::from_iter(next.clients().map(Arc::as_ptr));
        roll.clients().filter(|it| !kept.contains(&Arc::as_ptr(it))).for_each(|it| it.end());
        let removed = roll.by_key.values().filter(|it| !ids.contains(&it.id));
        removed.for_each(|it| crate::prometheus::forget_client(&it.name));
        self.filters.keep_only(|owner| ids.contains(&owner));
        if next.origins_end != roll.origins_end {
            roll.origins_end.cancel();
        }
        next
    }

    /// Returns once pages of that origin may no longer call. For no origin, never.
    pub async fn until_refused(&self, origin: Option<&str>) {
        let Some(origin) = origin else { return std::future::pending().await };
        loop {
            let (roll, _) = self.roll();
            if !roll.allows_any_origin() && !roll.lists_origin(origin) {
                return;
            }
            let ends = roll.origins_end.child_token();
            drop(roll);
            ends.cancelled().await;
        }
    }

    /// Never returns.
    pub async fn watch_clients(&self) {
        let (mut saved, mut saving) = (Arc::default(), None::<JoinHandle<()>>);
        let mut heeded = None;
        loop {
            sleep(LOOK_PERIOD).await;
            let (roll, _) = self.roll();
            if let Some(heard) = self.backend.heard_access().filter(|_| roll.source.is_none())
                && heeded.as_ref().is_none_or(|it| !Arc::ptr_eq(it, &heard))
                && let mut roll = self.clients.roll.write()
                && roll.source.is_none()
            {
                *roll = self.succeed(&roll, &heard).into();
                heeded = Some(heard);
            }
            if let Some(state) = roll.source.clone().filter(|_| !roll.is_from(&saved))
                && saving.as_ref().is_none_or(JoinHandle::is_finished)
            {
                let backend = self.backend.clone();
                saved = state.clone();
                saving = Some(spawn_blocking(move || backend.remember_access(state.access())));
            }
        }
    }
}

impl Roll {
    /// A client of the `earlier` one goes on, with its sockets, unless its roles have changed.
    fn new(access: &Access, earlier: Option<&Self>, budget: &Budget) -> Self {
        let client = |(name, (key, terms)): (&String, &(KeyHash, Terms))| {
            let known = earlier.and_then(|it| it.find(key)).filter(|it| it.take_terms(terms));
            (*key, known.cloned().unwrap_or_else(|| Client::new(name, key.into(), terms, budget)))
        };
        let anonymous =
            || earlier.and_then(|it| it.anonymous.clone()).unwrap_or_else(|| unlimited(budget));
        let has_origins =
            |it: &&Self| it.origins == access.origins && it.anonymous.is_none() == access.is_closed;
        Self {
            source: None,
            by_key: access.clients.iter().map(client).collect(),
            anonymous: (!access.is_closed).then(anonymous),
            origins: access.origins.clone(),
            origins_end: earlier
                .filter(has_origins)
                .map(|it| it.origins_end.clone())
                .unwrap_or_default(),
            balancers: access.balancers.iter().filter_map(|it| it.parse().ok()).collect(),
        }
    }

    fn is_from(&self, state: &Arc<ClusterState>) -> bool {
        self.source.as_ref().is_some_and(|source| Arc::ptr_eq(source, state))
    }

    pub fn clients(&self) -> impl Iterator<Item = &Arc<Client>> {
        self.by_key.values().chain(&self.anonymous)
    }

    pub fn find(&self, key: &KeyHash) -> Option<&Arc<Client>> {
        self.by_key.get(key)
    }

    pub fn allows_any_origin(&self) -> bool {
        self.origins.is_empty() && self.anonymous.is_some() || self.lists_origin("*")
    }

    pub fn lists_origin(&self, origin: &str) -> bool {
        self.origins.iter().any(|it| it.eq_ignore_ascii_case(origin))
    }

    pub fn is_balancer(&self, address: Option<IpAddr>) -> bool {
        let address = address.map(|it| it.to_canonical());
        match &self.balancers[..] {
            [] => self.anonymous.is_some() || address.is_some_and(|it| it.is_loopback()),
            named => address.is_some_and(|address| named.iter().any(|it| it.contains(&address))),
        }
    }
}
