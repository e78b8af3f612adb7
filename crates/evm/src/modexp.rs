//! How long MODEXP takes before Osaka raised its price. That is from 4 to 260 ns a gas, so it is
//! worked out from the input. The figures are in journal/bugs/H-modexp-refused-under-traffic.md.

use std::time::Duration;

use alloy_primitives::Address;
use revm::precompile::{modexp, u64_to_address};
use revm::primitives::hardfork::SpecId;

/// For each pair of words: a bit of the exponent, and what comes first for an odd and an even modulus.
const BIT_NANOS: f64 = 5.0;
const ODD_NANOS: f64 = 30.0;
const EVEN_NANOS: f64 = 90.0;
/// Stand for what a product costs however short it is.
const EXTRA_WORDS: f64 = 2.5;
const HEADER_BYTES: u64 = 96;

pub(crate) fn is_old(precompile: &Address, spec: SpecId) -> bool {
    *precompile == u64_to_address(5) && spec < SpecId::OSAKA
}

/// Whether a call may take longer than `time`.
pub(crate) fn outlasts(input: &[u8], gas_limit: u64, time: Duration) -> bool {
    let mut nanos = 0.0;
    // A price over the limit ends it before any work.
    let _ = modexp::run_inner::<_, false>(input, 0, 0, |base, exponent, modulus, top| {
        let words = base.max(modulus).div_ceil(8);
        if words > 0 && modexp::berlin_gas_calc(base, exponent, modulus, top) <= gas_limit {
            let end = [base, exponent, modulus].into_iter().fold(HEADER_BYTES, u64::saturating_add);
            let is_odd = input.get(end as usize - 1).is_some_and(|last| last % 2 == 1);
            let bits = modexp::calculate_iteration_count::<8>(exponent, top) as f64;
            let first = if is_odd { ODD_NANOS } else { EVEN_NANOS };
            nanos = (words as f64 + EXTRA_WORDS).powi(2) * (first + bits * BIT_NANOS);
        }
        u64::MAX
    });
    nanos > time.as_nanos() as f64
}
