//! Which functions are worth running ahead of their turn under revm.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use forewarn_protocol::cost::Function;

const FUNCTIONS: usize = 4096;
const FALLS_MAX: u8 = 16;

/// By a hash of the function: how many more of its last rehearsals fell than stood.
#[derive(Clone)]
pub struct Falls(Arc<[AtomicU8]>);

impl Default for Falls {
    fn default() -> Self {
        Self((0..FUNCTIONS).map(|_| AtomicU8::new(0)).collect())
    }
}

impl Falls {
    /// Has every function rehearsed again, or given up.
    #[cfg(feature = "testing")]
    pub fn reset(&self, is_likely: bool) {
        self.0.iter().for_each(|falls| falls.store(if is_likely { 0 } else { FALLS_MAX }, Relaxed));
    }

    fn of(&self, function: Function) -> &AtomicU8 {
        &self.0[function.0 as usize % FUNCTIONS]
    }

    /// Whether a rehearsal of that function will probably stand.
    pub fn is_likely(&self, function: Function) -> bool {
        self.of(function).load(Relaxed) < FALLS_MAX / 2
    }

    pub fn note(&self, function: Function, has_stood: bool) {
        let falls = self.of(function).load(Relaxed);
        let next = if has_stood { falls.saturating_sub(1) } else { FALLS_MAX.min(falls + 1) };
        if next != falls {
            self.of(function).store(next, Relaxed);
        }
    }
}
