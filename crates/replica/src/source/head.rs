//! Finds how far the chain has got, for replicas. A follower polls the other followers, so that replicas'
//! reads cost the leader nothing. Only if that is slow or impossible does the question go up.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use forewarn_replication::Replication;
use metrics::counter;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use crate::Host;

/// A round trip between sites and a commit, and well within a read's default `latest_wait`.
const PATIENCE: Duration = Duration::from_millis(100);

pub(super) struct Head {
    host: Arc<dyn Host>,
    replication: Replication,
    /// Questions go up at once, until a poll is prompt again.
    is_poll_late: Arc<AtomicBool>,
}

impl Head {
    pub fn new(host: Arc<dyn Host>, replication: Replication) -> Self {
        ["poll", "upstream"].into_iter().for_each(|by| count(by, 0));
        Self { host, replication, is_poll_late: Arc::default() }
    }

    /// A block number that covers everything receipted anywhere before this call.
    pub fn find(&self) -> impl Future<Output = Option<u64>> + use<> {
        let ((tell, polled), due) = (oneshot::channel(), Instant::now() + PATIENCE);
        let (host, is_late) = (self.host.clone(), self.is_poll_late.clone());
        if let Some(ledger) = host.ledger() {
            let is_late = is_late.clone();
            self.replication.when_polled(Box::new(move || {
                is_late.store(Instant::now() > due, Relaxed);
                let _ = tell.send(ledger.head_number());
            }));
        }
        async move {
            if !is_late.load(Relaxed) {
                match timeout_at(due, polled).await {
                    Ok(Ok(number)) => {
                        count("poll", 1);
                        return Some(number);
                    }
                    // This node is no follower, or its leader has changed.
                    Ok(Err(_)) => {}
                    Err(_) => is_late.store(true, Relaxed),
                }
            }
            host.leader_head().await.inspect(|_| count("upstream", 1))
        }
    }
}

fn count(by: &'static str, heads: u64) {
    counter!("forewarn_replica_heads_total", "by" => by).increment(heads);
}
