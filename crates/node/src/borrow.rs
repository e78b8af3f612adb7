//! Takes entries from other nodes' logs: the end of the newest one, when that is on a node that cannot
//! lead and the cluster waits to start, and those that a leader cannot read for a follower. A node that
//! needs entries which its peers have trimmed starts again, and so copies a checkpoint.

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use forewarn_log::LogReader;
use forewarn_recovery::Headway;
use forewarn_rejoin::{Lender, Site};
use forewarn_replication::{Replication, Status, Wait};
use forewarn_types::Moment;

const INTERVAL: Duration = Duration::from_millis(250);
/// A follower that still waits is read for again with each heartbeat, so after this none does.
const IDLE: Duration = Duration::from_secs(2);

/// For the life of the process.
pub(crate) fn start(
    site: Arc<Site>,
    replication: Replication,
    log: LogReader,
    restart: impl Fn() + Send + 'static,
) -> io::Result<()> {
    let (mut lender, leader) = (Lender::new(site.clone(), log.clone()), replication.clone());
    let unread = replication.unread();
    thread::Builder::new().name("log-lender".into()).spawn(move || {
        loop {
            let Ok(unread) = unread.recv_timeout(IDLE) else {
                lender.rest();
                continue;
            };
            let entries = lender.entries(unread.first, &unread.cause);
            if entries.is_empty() {
                thread::sleep(INTERVAL);
            }
            leader.supply(unread, entries);
        }
    })?;
    let mut headway = Headway::default();
    let borrow = move || {
        loop {
            let Status { committed, heard_committed, .. } = replication.status();
            if headway.is_stuck(Moment::now().steady_ms, committed, heard_committed)
                && !replication.is_stalled()
                && site.is_dropped_by_a_peer(
                    committed.max(log.commit_mark().unwrap_or_default().index),
                )
            {
                tracing::warn!(
                    "peers have dropped entries that this node lacks; it restarts to copy from them"
                );
                restart();
            }
            if let Status { waiting: Some(Wait::NewestUnable(id)), last, .. } = replication.status()
            {
                match site.entries_after(id, last) {
                    Ok(entries) => replication.extend_log(last, entries),
                    Err(error) => tracing::debug!("cannot take node {id}'s entries: {error:#}"),
                }
            }
            thread::sleep(INTERVAL);
        }
    };
    thread::Builder::new().name("borrow".into()).spawn(borrow).map(drop)
}
