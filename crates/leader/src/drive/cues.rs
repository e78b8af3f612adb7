//! Has a slow transaction's checker rehearse it while the leader does, and names the keys of a wide one.
//! The gateway's understudy is the other side, and says why.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::{Sender, bounded};
use forewarn_protocol::{Cue, HINT_KEYS_MAX, Message};
use forewarn_types::{Key, Value};
use parking_lot::Mutex;

use super::Cluster;
use crate::Job;

/// After its own rehearsal the leader waits for so many times as long, and this much more. A checker
/// that is slower still is probably gone.
const WAIT_FACTOR: u32 = 2;
const WAIT_MIN: Duration = Duration::from_millis(250);

/// Those that wait for their checker's answer.
#[derive(Default)]
pub(super) struct Cues(Mutex<BTreeMap<u64, Sender<()>>>);

impl Cues {
    /// Runs `rehearse`, which says whether it gave a result, beside the job's checker.
    pub fn beside_checker(
        &self,
        cluster: &dyn Cluster,
        (job, timestamp): (&mut Job, u64),
        rehearse: impl FnOnce(&mut Job) -> bool,
    ) {
        let begun = Instant::now();
        let mut wait = None;
        self.cue(cluster, (job, timestamp), |job| {
            wait = rehearse(job).then(|| WAIT_FACTOR * begun.elapsed() + WAIT_MIN);
            wait
        });
        if wait.is_some() {
            self.cue(cluster, (job, timestamp), |_| wait);
        }
    }

    /// Sends a cue. `meanwhile` says how long to wait for its answer.
    fn cue(
        &self,
        cluster: &dyn Cluster,
        (job, timestamp): (&mut Job, u64),
        meanwhile: impl FnOnce(&mut Job) -> Option<Duration>,
    ) {
        let (id, (sender, done)) = (rand::random(), bounded(1));
        if let Some((checker, cue)) = job.cue(id, timestamp, &cluster.checkers()) {
            self.0.lock().insert(id, sender);
            cluster.send(checker, Message::Cue(cue));
        } else {
            drop(sender);
        }
        if let Some(wait) = meanwhile(job) {
            let _ = done.recv_timeout(wait);
        }
        self.rehearsed(id);
    }

    pub fn rehearsed(&self, id: u64) {
        self.0.lock().remove(&id);
    }
}

/// See [`crate::ExecutorHost::foretell`].
pub(super) fn foretell(cluster: &dyn Cluster, job: &mut Job, keys: &[Key]) {
    let Some(checker) = job.pick_checker(rand::random(), &cluster.checkers()) else { return };
    for keys in keys.chunks(HINT_KEYS_MAX) {
        let values = keys.iter().map(|key| (*key, Value::Absent)).collect();
        cluster.send(checker, Message::Cue(Cue { id: 0, raw: Bytes::new(), timestamp: 0, values }));
    }
}

#[cfg(test)]
mod tests;
