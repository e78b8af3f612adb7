//! How many more witnesses of each follower may fail, each a 2^-64 chance at a forgery.
//!
//! Preparers take a try at the moment that a witness fails, since thousands are under way at once.
//! Honest ones fail when their bucket is written on the way, so four that pass earn one.

use std::sync::Arc;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};
use std::time::Duration;

use forewarn_state::Want;
use forewarn_types::NodeId;

const TRY: i32 = Want::TRY;
const MOST: i32 = 256 * TRY;
const PER_SECOND: f32 = 16.0;

#[derive(Clone)]
pub struct Tries(Arc<[AtomicI32]>);

impl Default for Tries {
    fn default() -> Self {
        Self((0..=NodeId::MAX).map(|_| AtomicI32::new(MOST)).collect())
    }
}

impl Tries {
    pub fn of(&self, node: NodeId) -> &AtomicI32 {
        &self.0[usize::from(node)]
    }

    pub fn has_one(&self, node: NodeId) -> bool {
        self.of(node).load(Relaxed) >= TRY
    }

    pub fn earn(&self, node: NodeId, passed: u32, elapsed: Duration) {
        let more = (passed as f32 / 4.0 + PER_SECOND * elapsed.as_secs_f32()) * TRY as f32;
        // Most have all of theirs, and a write would take the line from every preparer.
        let add = |left: i32| (left < MOST).then(|| left.saturating_add(more as i32).min(MOST));
        let _ = self.of(node).try_update(Relaxed, Relaxed, add);
    }
}
