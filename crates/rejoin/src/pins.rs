//! Keeps the log that follows what a peer is copying from being trimmed before that peer has caught up.

use std::sync::Arc;
use std::time::{Duration, Instant};

use forewarn_types::Position;
use parking_lot::Mutex;

/// After its call, the peer checks its copy, opens it and comes back for more of the log. It gets this
/// long, and twice what the call took.
const GRACE: Duration = Duration::from_secs(5);

/// `None` while the call lasts.
type Expiry = Arc<Mutex<Option<Instant>>>;

#[derive(Default)]
pub struct Pins(Mutex<Vec<(Position, Expiry)>>);

/// Lasts as long as its call.
pub struct Pin(Instant, Expiry);

impl Pins {
    pub fn add(&self, store: Position) -> Pin {
        let expiry = Expiry::default();
        self.0.lock().push((store, expiry.clone()));
        Pin(Instant::now(), expiry)
    }

    pub fn oldest(&self) -> Option<Position> {
        let mut all = self.0.lock();
        all.retain(|(_, expiry)| expiry.lock().is_none_or(|at| Instant::now() < at));
        all.iter().map(|(store, _)| *store).min()
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        *self.1.lock() = Some(Instant::now() + GRACE + 2 * self.0.elapsed());
    }
}
