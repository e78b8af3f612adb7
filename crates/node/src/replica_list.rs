//! The replicas that a node knows of, even while it has no data open.
//!
//! ```text
//! replicas   "FWREPL\0" and 1, the replicas in CBOR, CRC-32 of both; absent while there never were any
//! ```
//!
//! That file is needed since a node applies nothing until it has a leader, and its store may be long behind.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use forewarn_cluster::{Command, Order};
use forewarn_config::{NodeFolder, read_sealed, replace_file};
use forewarn_recovery::CHUNK_BYTES;
use forewarn_types::wire::Wire;
use forewarn_types::{Entry, Member, Members, Payload, tagged};
use parking_lot::Mutex;

use crate::Node;
use crate::replica::Replica;

const MAGIC: &[u8; 8] = b"FWREPL\0\x01";

pub(crate) struct ReplicaList {
    file: PathBuf,
    saved: Mutex<Option<Members>>,
}

impl ReplicaList {
    pub fn load(folder: &NodeFolder) -> Self {
        let file = folder.dir().join("replicas");
        let read = read_sealed(&file, MAGIC).inspect_err(|error| tracing::warn!("{error}"));
        Self { file, saved: read.map(Option::unwrap_or_default).ok().into() }
    }

    /// `None` if the file is damaged, or could not be read.
    pub fn saved(&self) -> Option<Members> {
        self.saved.lock().clone()
    }
}

/// Keeps the file in step with the cluster's state.
pub(crate) fn follow(node: &Arc<Node>) {
    let (own, mut has_warned) = (node.clone(), false);
    node.replica.wait().orders.pursue(move |state| {
        let (list, replicas) = (&own.replica_list, state.replicas());
        if own.replica.wait().caught_up.load(Relaxed)
            && list.saved.lock().as_ref() != Some(replicas)
        {
            match replace_file(&list.file, &tagged::seal(MAGIC, replicas)) {
                Ok(()) => (*list.saved.lock(), has_warned) = (Some(replicas.clone()), false),
                Err(_) if std::mem::replace(&mut has_warned, true) => {}
                Err(error) => tracing::warn!(%error, "cannot keep the list of replicas"),
            }
        }
        None
    });
}

impl Node {
    /// By the cluster's state, and by the file too while that state may be old.
    pub(crate) fn listed_replicas(&self) -> Members {
        let replica = self.replica.get();
        let applied = replica.map(|it| it.ledger.cluster().replicas().clone());
        let is_current = replica.is_some_and(|it| it.caught_up.load(Relaxed));
        union(self.replica_list.saved().filter(|_| !is_current).into_iter().chain(applied))
    }

    /// The list that this run begins with. A folder that has lost its record, as when a machine is rebuilt around
    /// `data/`, has lost the file too.
    pub(crate) fn first_list(&self) -> Option<Members> {
        let saved = self.replica_list.saved()?;
        if self.remembered.past.remembered.index > 0 {
            return Some(saved);
        }
        let logged = self.logged_replicas().inspect_err(|error| tracing::warn!("{error}"));
        Some(union([saved, logged.ok()?]))
    }

    /// Those of the store, and those that later entries add, since the cluster was made or restored.
    fn logged_replicas(&self) -> forewarn_log::Result<Members> {
        let Replica { log, ledger, .. } = &**self.replica.wait();
        let (applied, founding) = (ledger.position().index, log.shape().founding().index);
        let stored = (applied >= founding).then(|| ledger.cluster().replicas().clone());
        let (mut all, mut last) = (stored.unwrap_or_default(), applied.max(founding));
        while let entries @ [.., end] = &log.entries(last + 1, CHUNK_BYTES)?[..] {
            all.0.extend(entries.iter().filter_map(added_replica));
            last = end.id.index;
        }
        Ok(all)
    }

    /// With no leader, those that have called count too. They may have been added while this node was away.
    pub(crate) fn known_replicas(&self) -> Members {
        let is_led = self.serving().is_some_and(|it| it.replication.status().leader.is_some());
        let callers = (!is_led).then(|| self.peers.calling_replicas());
        union([self.listed_replicas()].into_iter().chain(callers))
    }
}

fn added_replica(entry: &Entry) -> Option<Member> {
    let Payload::Command(bytes) = &entry.payload else { return None };
    let Command::AddReplica(replica) = Order::from_bytes(bytes).ok()?.command else { return None };
    Some(replica)
}

/// Each id as the first of the `lists` that has it.
pub(crate) fn union(lists: impl IntoIterator<Item = Members>) -> Members {
    let mut all = Vec::from_iter(lists.into_iter().flat_map(|it| it.0));
    all.sort_by_key(|it| it.id);
    all.dedup_by_key(|it| it.id);
    Members(all)
}
