//! The arithmetic of concentrated liquidity, with Uniswap V3's rounding. A "price" is the square
//! root of one, with 96 binary places.

use std::sync::LazyLock;

use alloy_primitives::{U256, U512};

const MILLION: u64 = 1_000_000;

/// 1.0001 to the power of -1/2, -1, -2, -4 and so on, to the nearest of 128 binary places.
static FACTORS: LazyLock<[U256; 20]> = LazyLock::new(|| {
    const PLACES: usize = 240;
    let mut exact = ((U512::from(10_000) << (2 * PLACES)) / U512::from(10_001)).root(2);
    std::array::from_fn(|_| {
        let rounded = ((exact >> (PLACES - 129)) + U512::ONE) >> 1_usize;
        exact = (exact * exact) >> PLACES;
        U256::from(rounded)
    })
});

pub(super) fn price_at(tick: i32) -> U256 {
    let factors = FACTORS.iter().enumerate().filter(|(bit, _)| tick.unsigned_abs() >> bit & 1 == 1);
    let below =
        factors.fold(U256::ONE << 128_usize, |ratio, (_, factor)| (ratio * factor) >> 128_usize);
    (if tick > 0 { U256::MAX / below } else { below }).div_ceil(U256::ONE << 32)
}

/// The highest tick whose price is at most this. It is found by walking from one that is `near`.
pub(super) fn tick_at(price: U256, mut near: i32) -> i32 {
    while price_at(near) > price {
        near -= 1;
    }
    while price_at(near + 1) <= price {
        near += 1;
    }
    near
}

fn scaled(value: U256, times: U256, over: U256, round_up: bool) -> U256 {
    let (product, over): (U512, _) = (value.widening_mul(times), U512::from(over));
    U256::from(if round_up { product.div_ceil(over) } else { product / over })
}

/// How much of a token lies between two prices.
fn between(one: U256, other: U256, liquidity: U256, of_first: bool, round_up: bool) -> u64 {
    let (low, high) = (one.min(other), one.max(other));
    let amount = match of_first {
        true => {
            scaled(scaled(liquidity << 96, high - low, high, round_up), U256::ONE, low, round_up)
        }
        false => scaled(liquidity, high - low, U256::ONE << 96, round_up),
    };
    amount.saturating_to()
}

/// A stretch of a swap in which the liquidity stays the same.
pub(super) struct Stretch {
    pub price: U256,
    /// With the fee.
    pub taken: u64,
    pub fee: u64,
    pub given: u64,
}

/// Sells up to `offered` of the first token, or of the second, but not past the price `bound`.
/// `fee` is in millionths.
pub(super) fn stretch(
    from: U256,
    bound: U256,
    liquidity: u64,
    offered: u64,
    fee: u64,
    sells_first: bool,
) -> Stretch {
    let liquidity = U256::from(liquidity);
    let net = offered * (MILLION - fee) / MILLION;
    let price = if net >= between(from, bound, liquidity, sells_first, true) {
        bound
    } else if sells_first {
        scaled(liquidity << 96, from, (liquidity << 96) + U256::from(net) * from, true)
    } else {
        from + (U256::from(net) << 96) / liquidity
    };
    let used = between(from, price, liquidity, sells_first, true);
    let fee = if price == bound { (used * fee).div_ceil(MILLION - fee) } else { offered - used };
    Stretch {
        price,
        taken: used + fee,
        fee,
        given: between(from, price, liquidity, !sells_first, false),
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::uint;

    use super::*;

    #[test]
    fn the_extreme_ticks_have_the_prices_that_uniswap_gives() {
        assert_eq!(price_at(-887_272), U256::from(4_295_128_739_u64));
        assert_eq!(
            price_at(887_272),
            uint!(1461446703485210103287273052203988822378723970342_U256)
        );
        assert_eq!([price_at(7), price_at(7) - U256::ONE].map(|it| tick_at(it, 0)), [7, 6]);
    }
}
