//! Keeps the log that follows a state from being trimmed while that state is being copied.

use std::sync::Arc;
use std::time::{Duration, Instant};

use forewarn_types::Position;
use parking_lot::Mutex;

/// After its call, a peer checks its copy, opens it and comes back for more of the log. It gets this
/// long, and twice what the call took.
const GRACE: Duration = Duration::from_secs(5);

/// `None` until the pin is dropped.
type Expiry = Arc<Mutex<Option<Instant>>>;

#[derive(Default)]
pub struct Pins(Mutex<Vec<(Position, Expiry)>>);

pub struct Pin {
    /// When a peer's call began.
    since: Option<Instant>,
    expiry: Expiry,
}

impl Pins {
    /// Keeps what a store at that position would need, until the result is dropped.
    pub fn add(&self, store: Position) -> Pin {
        let expiry = Expiry::default();
        self.0.lock().push((store, expiry.clone()));
        Pin { since: None, expiry }
    }

    /// The same, and for the [`GRACE`] after that.
    pub(crate) fn add_for_peer(&self, store: Position) -> Pin {
        // A node that has not caught up never asks for it.
        self.oldest();
        let mut pin = self.add(store);
        pin.since = Some(Instant::now());
        pin
    }

    pub(crate) fn oldest(&self) -> Option<Position> {
        let mut all = self.0.lock();
        all.retain(|(_, expiry)| expiry.lock().is_none_or(|at| Instant::now() < at));
        all.iter().map(|(store, _)| *store).min()
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        let grace = self.since.map_or(Duration::ZERO, |it| GRACE + 2 * it.elapsed());
        *self.expiry.lock() = Some(Instant::now() + grace);
    }
}
