//! Finds the node's [record](NodeRecord), and keeps it up to date.

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use forewarn_config::NodeFolder;
use forewarn_disk::Disk;
use forewarn_ledger::Ledger;
use forewarn_log::LogReader;
use forewarn_peers::Credentials;
use forewarn_recovery::{NodeRecord, Place, Result};
use forewarn_types::{Moment, Niceness, NodeId};

use crate::machine;

pub(crate) fn read(
    folder: &NodeFolder,
    id: NodeId,
    credentials: &Credentials,
) -> Result<NodeRecord> {
    let cluster = credentials.authority().to_owned();
    let [runtime_path, system_path] =
        [machine::MEMORY, machine::DISK].map(|it| machine::file(it, "remembered", &cluster, id));
    let path = folder.remembered_file();
    NodeRecord::read(Disk::plain(), Place { id, path, runtime_path, system_path, cluster })
}

/// For a node that has just caught up.
pub(crate) fn keep(record: Arc<NodeRecord>, log: LogReader, ledger: Ledger) -> io::Result<()> {
    let copied = record.clone();
    let write = move || {
        let (applied, shape) = (ledger.position().index, log.shape());
        record.write(Moment::now().steady_ms, shape.id_at(applied), shape.voters())
    };
    // The second syncs, after which no cold start counts this node as away. A failure is met again, and reported, below.
    let _ = write().and_then(|()| write());
    repeat("remembered", write)?;
    repeat("remembered-copy", move || copied.copy())
}

fn repeat(name: &str, write: impl Fn() -> Result<()> + Send + 'static) -> io::Result<()> {
    let keep = move || {
        Niceness::Upkeep.set();
        let mut has_warned = false;
        loop {
            if let Err(error) = write()
                && !std::mem::replace(&mut has_warned, true)
            {
                tracing::warn!("cannot write what this node remembers: {error}");
            }
            thread::sleep(Duration::from_millis(NodeRecord::INTERVAL_MS));
        }
    };
    thread::Builder::new().name(name.into()).spawn(keep).map(drop)
}
