//! One Uniswap V3 pool: its storage as rows of a table, and what a swap does to them.

use std::ops::Range;

use alloy_primitives::{Address, B256, I256, U256};

use super::curve::{price_at, stretch, tick_at};
use crate::model::Effects;
use crate::workload::solidity::{entry, word};
use crate::workload::{Noise, Table};

/// The price, the tick and the newest observation's place.
const SLOT_0: u64 = 0;
/// One for each token.
const FEE_GROWTH: u64 = 1;
pub(super) const LIQUIDITY: u64 = 3;
const OBSERVATIONS: u64 = 4;
const OBSERVATION_COUNT: u64 = 64;
const BITMAP: u64 = OBSERVATIONS + OBSERVATION_COUNT;
const BITMAP_WORDS: u64 = 3;
/// Four for each: its liquidity, the fees outside it in each token, and the time outside it.
const TICKS: u64 = BITMAP + BITMAP_WORDS;
/// Positions nest around the first price, each one spacing wider on both sides than the last.
const POSITIONS: i32 = 200;
/// What spans every price. The positions add about as much again.
pub(super) const BASE_LIQUIDITY: u64 = 1 << 41;
const PAST: u64 = 1_700_000_000;

#[derive(Clone, Copy)]
pub(super) struct Pool {
    pub address: Address,
    /// Its number among the workload's tables.
    pub table: usize,
    /// In millionths.
    pub fee: u64,
    pub spacing: i32,
    /// A multiple of the spacing, just above the first price.
    pub centre: i32,
    pub noise: Noise,
}

/// How a swap left the pool.
pub(super) struct Swapped {
    pub given: u64,
    pub price: U256,
    pub liquidity: u64,
    pub tick: i32,
}

pub(super) fn signed(number: i64) -> U256 {
    I256::unchecked_from(number).into_raw()
}

/// Packs fields of these widths, lowest first. Each wraps around.
fn pack<const N: usize>(widths: [usize; N], values: [U256; N]) -> U256 {
    let fields = widths.into_iter().zip(values).rev();
    fields.fold(U256::ZERO, |word, (bits, value)| word << bits | value & !(U256::MAX << bits))
}

fn unpack<const N: usize>(widths: [usize; N], mut word: U256) -> [U256; N] {
    widths.map(|bits| {
        let value = word & !(U256::MAX << bits);
        word >>= bits;
        value
    })
}

/// The price, the tick, the newest observation, their count twice, the protocol's fee, and the lock.
const SLOT_0_FIELDS: [usize; 7] = [160, 24, 16, 16, 16, 8, 8];
/// The time, the ticks and the seconds for each unit of liquidity summed until then, and a mark.
const OBSERVATION_FIELDS: [usize; 4] = [32, 56, 160, 8];
/// The same, with the time third.
const OUTSIDE_FIELDS: [usize; 4] = [56, 160, 32, 8];

fn slot_0(price: U256, tick: i32, newest: u64) -> U256 {
    let [newest, count] = [newest, OBSERVATION_COUNT].map(U256::from);
    pack(SLOT_0_FIELDS, [price, signed(tick.into()), newest, count, count, U256::ZERO, U256::ONE])
}

impl Pool {
    /// The ticks at which a position ends, over the spacing.
    fn ends(&self) -> Range<i32> {
        self.centre / self.spacing - POSITIONS..self.centre / self.spacing + POSITIONS
    }

    /// What crossing that end upwards adds to the liquidity.
    fn net(&self, end: i32) -> i64 {
        let offset = end - self.centre / self.spacing;
        let position = if offset < 0 { -1 - offset } else { offset };
        let size = 1 + self.noise.at(position as u64) % (2 * BASE_LIQUIDITY / POSITIONS as u64);
        if offset < 0 { size as i64 } else { -(size as i64) }
    }

    pub fn table(self) -> Table {
        let first = self.ends().start;
        let word_of = move |row| (first >> 8) + (row - BITMAP) as i32;
        let end_of = move |row| first + ((row - TICKS) / 4) as i32;
        let slot = move |row| match row {
            LIQUIDITY => word(4),
            SLOT_0..LIQUIDITY => word(row),
            OBSERVATIONS..BITMAP => word(8 + row - OBSERVATIONS),
            BITMAP..TICKS => entry(word(6), signed(word_of(row).into()).into()),
            _ => {
                let record = entry(word(5), signed((end_of(row) * self.spacing).into()).into());
                B256::from(U256::from_be_bytes(record.0) + U256::from((row - TICKS) % 4))
            }
        };
        let initial = move |row| match row {
            SLOT_0 => slot_0(price_at(self.centre - 1), self.centre - 1, OBSERVATION_COUNT - 1),
            FEE_GROWTH..LIQUIDITY => U256::from(self.noise.at(row)) << 40,
            LIQUIDITY => {
                let positions: i64 = (first..first + POSITIONS).map(|end| self.net(end)).sum();
                U256::from(BASE_LIQUIDITY + positions as u64)
            }
            OBSERVATIONS..BITMAP => pack(OBSERVATION_FIELDS, [PAST + row, 0, 0, 1].map(U256::from)),
            BITMAP..TICKS => {
                let bits = (0..256).filter(|bit| self.ends().contains(&(256 * word_of(row) + bit)));
                bits.fold(U256::ZERO, |word, bit| word | U256::ONE << bit)
            }
            _ => match ((row - TICKS) % 4, self.net(end_of(row))) {
                (0, net) => pack([128, 128], [net.abs(), net].map(signed)),
                (3, _) => pack(OUTSIDE_FIELDS, [0, 0, 0, 1].map(U256::from)),
                _ => U256::from(self.noise.at(row)),
            },
        };
        let rows = TICKS + 8 * POSITIONS as u64;
        Table::new(self.address, rows, slot, move |row| initial(row).into_limbs())
    }

    /// Where the next stretch must stop, over the spacing: at a position's end, or else at the edge
    /// of a word of the bitmap.
    fn next_stop(&self, tick: i32, downwards: bool) -> i32 {
        let (ends, here) = (self.ends(), tick.div_euclid(self.spacing));
        match downwards {
            true if here < ends.start => here & !255,
            true => here.min(ends.end - 1).max(here & !255),
            false if here + 1 >= ends.end => (here + 1) | 255,
            false => (here + 1).max(ends.start).min((here + 1) | 255),
        }
    }

    /// Sells all of `amount`.
    pub fn swap(&self, sells_first: bool, amount: u64, effects: &mut Effects) -> Swapped {
        let [mut price, tick, newest, ..] =
            unpack(SLOT_0_FIELDS, effects.get_whole(self.table, SLOT_0));
        let (first_tick, mut newest) = ((tick.to::<u32>() << 8) as i32 >> 8, newest.to::<u64>());
        let (mut tick, mut liquidity) = (first_tick, effects.get(self.table, LIQUIDITY)[0]);

        let now = U256::from(effects.block().time);
        let last = effects.get_whole(self.table, OBSERVATIONS + newest);
        let [then, ticks, seconds, _] = unpack(OBSERVATION_FIELDS, last);
        let ticks = ticks + signed(tick.into()) * (now - then);
        let seconds = seconds + ((now - then) << 128) / U256::from(liquidity);

        let (mut left, mut given, growth) = (amount, 0, FEE_GROWTH + u64::from(!sells_first));
        while left > 0 {
            let stop = self.next_stop(tick, sells_first);
            let bound = price_at(stop * self.spacing);
            let done = stretch(price, bound, liquidity, left, self.fee, sells_first);
            (left, given) = (left - done.taken, given + done.given);
            let grown = (U256::from(done.fee) << 128) / U256::from(liquidity);
            effects.set_whole(self.table, growth, effects.get_whole(self.table, growth) + grown);
            if done.price == bound {
                if self.ends().contains(&stop) {
                    self.cross(stop, [ticks, seconds, now], effects);
                    let net = if sells_first { -self.net(stop) } else { self.net(stop) };
                    liquidity = liquidity.strict_add_signed(net);
                }
                tick = stop * self.spacing - i32::from(sells_first);
            } else if done.price != price {
                tick = tick_at(done.price, tick);
            }
            price = done.price;
        }

        if tick != first_tick && now != then {
            newest = (newest + 1) % OBSERVATION_COUNT;
            let observation = pack(OBSERVATION_FIELDS, [now, ticks, seconds, U256::ONE]);
            effects.set_whole(self.table, OBSERVATIONS + newest, observation);
        }
        effects.set_whole(self.table, SLOT_0, slot_0(price, tick, newest));
        effects.set_whole(self.table, LIQUIDITY, U256::from(liquidity));
        Swapped { given, price, liquidity, tick }
    }

    /// What was outside the tick is now inside it. `totals` are as in [`OUTSIDE_FIELDS`].
    fn cross(&self, end: i32, totals: [U256; 3], effects: &mut Effects) {
        let record = TICKS + 4 * (end - self.ends().start) as u64;
        for token in 0..2 {
            let [total, outside] = [FEE_GROWTH + token, record + 1 + token]
                .map(|row| effects.get_whole(self.table, row));
            effects.set_whole(self.table, record + 1 + token, total - outside);
        }
        let mut outside = unpack(OUTSIDE_FIELDS, effects.get_whole(self.table, record + 3));
        outside.iter_mut().zip(totals).for_each(|(outside, total)| *outside = total - *outside);
        effects.set_whole(self.table, record + 3, pack(OUTSIDE_FIELDS, outside));
    }
}
