//! The cluster's state as of the last applied entry. It is saved as the store's annex.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use forewarn_cluster::{ClusterState, Nodes, Order};
use forewarn_log::LogReader;
use forewarn_store::Store;
use forewarn_types::wire::{DecodeError, Wire};
use forewarn_types::{Entry, Payload, Versions};
use tokio::sync::watch;

use crate::{Error, Ledger, Result};

impl Ledger {
    pub fn cluster(&self) -> Arc<ClusterState> {
        self.0.cluster.borrow().clone()
    }

    /// The same, as it changes. A change comes before any later block does.
    pub fn cluster_changes(&self) -> watch::Receiver<Arc<ClusterState>> {
        self.0.cluster.subscribe()
    }

    /// The same as [`Nodes::founded_at`] once the whole log is applied.
    pub fn logged_founding(&self) -> u64 {
        self.0.log.shape().founding().index
    }

    /// For an entry that is no block. `advance` moves the store past it.
    pub(crate) fn apply_to_cluster(
        &self,
        entry: &Entry,
        advance: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let (index, before) = (entry.id.index, self.cluster());
        let mut state = before.clone();
        match &entry.payload {
            Payload::Command(bytes) => {
                let order = Order::from_bytes(bytes).map_err(unreadable(index))?;
                // The state has the record of a refusal.
                let _ = Arc::make_mut(&mut state).apply(index, &order);
                Arc::make_mut(&mut state).date(self.head_number() + 1);
            }
            // A withdrawal may step over such a list, which still holds.
            Payload::Members(_) | Payload::Withdraw { .. } => {
                Arc::make_mut(&mut state).set_nodes(nodes_at(&self.0.log, index));
            }
            _ => return advance(),
        }
        assert!(
            checksum(&before) == self.0.cluster_checksum.load(SeqCst),
            "the cluster's state has changed in this node's memory: test the machine's memory"
        );
        check_version(&state)?;
        let encoded = state.to_bytes();
        self.store().set_annex(encoded.clone());
        advance()?;
        self.0.cluster_checksum.store(crc32fast::hash(&encoded), SeqCst);
        self.0.thinned.store(thinned(&state), SeqCst);
        self.0.cluster.send_replace(state);
        Ok(())
    }
}

pub(crate) fn load(store: &Store, log: &LogReader) -> Result<watch::Sender<Arc<ClusterState>>> {
    let (index, saved) = (store.position().index, store.annex());
    let mut state = match saved.is_empty() {
        true => ClusterState::default(),
        false => ClusterState::from_bytes(&saved).map_err(unreadable(index))?,
    };
    state.set_nodes(nodes_at(log, index));
    check_version(&state).map(|()| watch::Sender::new(state.into()))
}

pub(crate) fn checksum(state: &ClusterState) -> u32 {
    crc32fast::hash(&state.to_bytes())
}

pub(crate) fn thinned(state: &ClusterState) -> u64 {
    state.archives().thinned().map_or(0, |it| it.last_block)
}

fn nodes_at(log: &LogReader, index: u64) -> Nodes {
    let mut shape = log.shape();
    shape.truncate_after(index);
    Nodes { founded_at: shape.founding().index, voters: shape.voters().clone() }
}

fn check_version(state: &ClusterState) -> Result<()> {
    let version = state.version();
    if version <= Versions::SUPPORTED.newest { Ok(()) } else { Err(Error::Version(version)) }
}

/// The bytes have passed a checksum. A node that skipped them would differ from the others for ever.
fn unreadable(index: u64) -> impl FnOnce(DecodeError) -> Error {
    move |cause| Error::TooNew { index, cause }
}

#[test]
#[should_panic(expected = "the cluster's state has changed in this node's memory")]
fn no_order_is_applied_to_a_state_that_has_changed_in_memory() {
    use forewarn_cluster::{Command, Orderer};

    let mut chain = crate::testing::TestChain::default();
    chain.ledger.0.cluster.send_modify(|state| {
        let unordered =
            Order { by: Orderer::Operator, at_ms: 0, command: Command::DropWriteSets(2) };
        Arc::make_mut(state).apply(1, &unordered).unwrap();
    });
    let id = forewarn_types::LogId { term: 1, index: chain.ledger.position().index + 1 };
    let command = Command::Announce(Versions::SUPPORTED);
    let order = Order { by: Orderer::Node(0), at_ms: 0, command };
    chain.commit_entries(&[Entry { id, payload: Payload::Command(order.to_bytes()) }]);
}
