//! When a call may be traced.
//!
//! Tracing is paid for in steps, from the node's account and from that of the contract's function.
//! The calls with one length of data have a third, which pays for traces that add no path. So a kind
//! of call with endless paths, or none, cannot use up what others need. A call that no program covers earns a few steps. One that
//! is covered earns a share of its path's trace, so a function gets as many paths as prove useful.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use alloy_primitives::Address;

use super::call::Shape;
use super::path::secret_hash;

const NODE: Terms = Terms { earned: 32, saved_at_first: 32_000_000, saved_max: 64_000_000 };
const FUNCTION: Terms = Terms { earned: 24, saved_at_first: 16_000_000, saved_max: 32_000_000 };
const SHAPE: Terms = Terms { earned: 16, saved_at_first: 2_000_000, saved_max: 2_000_000 };
/// What a trace costs besides its steps: compiling, checking and a new shelf.
const OVERHEAD: i64 = 10_000;
/// The uses of a path that pay for another like it. Tracing takes about so many times as long as revm.
const USES_PER_TRACE: i64 = 16;
/// A trace that adds no path costs its shape so many times its steps.
const FRUITLESS: i64 = 64;
/// Functions share so many accounts by a hash, and so do shapes.
const ACCOUNTS: usize = 4096;

struct Terms {
    earned: i64,
    saved_at_first: i64,
    saved_max: i64,
}

impl Terms {
    fn open(&self, accounts: usize) -> Box<[AtomicI64]> {
        (0..accounts).map(|_| AtomicI64::new(self.saved_at_first)).collect()
    }

    /// Whether the savings were above zero.
    fn earn(&self, savings: &AtomicI64, steps: i64) -> bool {
        let more = |saved| (saved < self.saved_max).then_some(saved + steps);
        let (Ok(saved) | Err(saved)) = savings.try_update(Relaxed, Relaxed, more);
        saved > 0
    }
}

pub struct Budget {
    node: AtomicI64,
    functions: Box<[AtomicI64]>,
    shapes: Box<[AtomicI64]>,
}

impl Budget {
    pub fn new() -> Self {
        let (functions, shapes) = (FUNCTION.open(ACCOUNTS), SHAPE.open(ACCOUNTS));
        Self { node: AtomicI64::new(NODE.saved_at_first), functions, shapes }
    }

    /// Notes a call that no program covered, and says whether it may be traced.
    pub fn allows(&self, shape: Shape, to: Address) -> bool {
        let accounts = self.accounts(shape, to);
        accounts.map(|(terms, savings)| terms.earn(savings, terms.earned)) == [true; 3]
    }

    /// Notes `uses` of a path whose trace took `steps`.
    pub fn reward(&self, shape: Shape, to: Address, steps: usize, uses: u64) {
        for (terms, savings) in self.accounts(shape, to) {
            terms.earn(savings, steps as i64 * uses as i64 / USES_PER_TRACE);
        }
    }

    pub fn charge(&self, shape: Shape, to: Address, steps: usize, is_fruitful: bool) {
        let factors = [1, 1, if is_fruitful { 0 } else { FRUITLESS }];
        for ((_, savings), factor) in self.accounts(shape, to).into_iter().zip(factors) {
            savings.fetch_sub(factor * steps as i64 + OVERHEAD, Relaxed);
        }
    }

    fn accounts(&self, shape: Shape, to: Address) -> [(Terms, &AtomicI64); 3] {
        let function = &self.functions[secret_hash((shape.selector, to)) as usize % ACCOUNTS];
        let shape = &self.shapes[secret_hash((shape, to)) as usize % ACCOUNTS];
        [(NODE, &self.node), (FUNCTION, function), (SHAPE, shape)]
    }
}

#[test]
#[should_panic(expected = "known bug X9-lessons-have-no-limit")]
fn one_contracts_endless_new_functions_leave_another_its_first_trace() {
    let (budget, shape) =
        (Budget::new(), |it: u32| Shape { selector: it.to_be_bytes(), data_bytes: 4 });
    let [flooded, other] = [1, 2].map(Address::repeat_byte);
    // None of their paths is ever used.
    for shape in (0..).map(shape).take(10_000).take_while(|it| budget.allows(*it, flooded)) {
        budget.charge(shape, flooded, 100_000, true);
    }
    assert!(budget.allows(shape(0), other), "known bug X9-lessons-have-no-limit");
}
