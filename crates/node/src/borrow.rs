//! Lets a cluster start when its newest log is on a node that cannot lead, by taking that log's end.

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use forewarn_rejoin::Site;
use forewarn_replication::{Replication, Status, Wait};

const INTERVAL: Duration = Duration::from_millis(250);

/// For the life of the process.
pub(crate) fn start(site: Arc<Site>, replication: Replication) -> io::Result<()> {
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
