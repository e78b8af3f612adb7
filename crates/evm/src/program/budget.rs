//! When a call may be traced.
//!
//! Tracing is paid for in steps. Each transaction that no program covers earns a few, so once the
//! savings that a node starts with are spent, tracing adds a bounded share to what revm costs
//! anyway. Each function of each contract has savings too, which grow more slowly, so that one
//! with endless paths, or none, cannot use up the node's.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use alloy_primitives::Address;

use super::call::Shape;
use super::path::secret_hash;

const NODE: Terms = Terms { earned: 32, saved_max: 32_000_000 };
const FUNCTION: Terms = Terms { earned: 16, saved_max: 12_000_000 };
/// What a trace costs besides its steps: compiling, checking and a new shelf.
const OVERHEAD: i64 = 3_000;
/// Functions share these by a hash.
const FUNCTIONS: usize = 4096;

struct Terms {
    earned: i64,
    saved_max: i64,
}

impl Terms {
    /// Whether the savings were above zero.
    fn earn(&self, savings: &AtomicI64) -> bool {
        let more = |saved| (saved < self.saved_max).then_some(saved + self.earned);
        let (Ok(saved) | Err(saved)) = savings.try_update(Relaxed, Relaxed, more);
        saved > 0
    }
}

pub struct Budget {
    node: AtomicI64,
    functions: Box<[AtomicI64]>,
}

impl Budget {
    pub fn new() -> Self {
        let functions = (0..FUNCTIONS).map(|_| AtomicI64::new(FUNCTION.saved_max)).collect();
        Self { node: AtomicI64::new(NODE.saved_max), functions }
    }

    /// Notes a call that no program covered, and says whether it may be traced.
    pub fn allows(&self, shape: Shape, to: Address) -> bool {
        NODE.earn(&self.node) & FUNCTION.earn(self.function(shape, to))
    }

    pub fn charge(&self, shape: Shape, to: Address, steps: usize) {
        for savings in [&self.node, self.function(shape, to)] {
            savings.fetch_sub(steps as i64 + OVERHEAD, Relaxed);
        }
    }

    fn function(&self, shape: Shape, to: Address) -> &AtomicI64 {
        &self.functions[secret_hash((shape.selector, to)) as usize % FUNCTIONS]
    }
}
