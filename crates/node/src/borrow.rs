//! Takes entries from other nodes' logs: the end of the newest one, when that is on a node that cannot
//! lead and the cluster waits to start, and those that a leader cannot read for a follower.

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use forewarn_log::LogReader;
use forewarn_rejoin::{Lender, Site};
use forewarn_replication::{Replication, Status, Wait};

const INTERVAL: Duration = Duration::from_millis(250);
/// A follower that still waits is read for again with each heartbeat, so after this none does.
const IDLE: Duration = Duration::from_secs(2);

/// For the life of the process.
pub(crate) fn start(site: Arc<Site>, replication: Replication, log: LogReader) -> io::Result<()> {
    let (mut lender, leader) = (Lender::new(site.clone(), log), replication.clone());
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
    let borrow = move || {
        loop {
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
