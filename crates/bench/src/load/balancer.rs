//! Which nodes a load balancer would send to, by their health checks.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use crate::client::{Client, Endpoint};

/// As in the shipped HAProxy file.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// By endpoint: whether it failed its last check. The checks end when the last copy is dropped.
#[derive(Clone)]
pub(super) struct Balancer(Arc<[AtomicBool]>);

impl Balancer {
    pub fn start(endpoints: &[Endpoint]) -> Self {
        let failed: Arc<[_]> = endpoints.iter().map(|_| AtomicBool::new(false)).collect();
        for (at, endpoint) in endpoints.iter().enumerate() {
            let (failed, mut client) = (Arc::downgrade(&failed), Client::new(endpoint));
            std::thread::spawn(move || {
                loop {
                    let has_failed = client.get("/health?followers").is_err();
                    let Some(()) = failed.upgrade().map(|it| it[at].store(has_failed, Relaxed))
                    else {
                        return;
                    };
                    std::thread::sleep(CHECK_INTERVAL);
                }
            });
        }
        Self(failed)
    }

    /// The endpoints to pass over. That is none if all have failed.
    pub fn out(&self) -> Vec<usize> {
        let out = Vec::from_iter((0..self.0.len()).filter(|at| self.0[*at].load(Relaxed)));
        if out.len() < self.0.len() { out } else { Vec::new() }
    }
}
