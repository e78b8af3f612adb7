//! A path's gas: fixed amounts, as revm charged them in the trace, between the charges that depend
//! on values, on the access list or on the gas that is left.

use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{B256, U256};

use super::path::Register;
use super::word::{is_equal, to_address};

/// What any access to an account or a slot costs, by EIP-2929.
pub const WARM: u32 = 100;
/// What a cold access adds.
pub const COLD_ACCOUNT: u32 = 2_500;
pub const COLD_LOAD: u32 = 2_000;
pub const COLD_STORE: u32 = 2_100;
pub const NEW_ACCOUNT: u32 = 25_000;
pub const STIPEND: u32 = 2_300;
pub const HASHED_WORD: u32 = 6;
pub const EXPONENT_BYTE: u32 = 50;
const STORE_NEW: i64 = 19_900;
const STORE_OVER: i64 = 2_800;
const CLEARING_REFUND: i64 = 4_800;

/// `W` names a word: a node of the trace, or a register of the path.
#[derive(Clone, Copy, Debug)]
pub struct Event<W> {
    /// The fixed gas that was spent since the event before.
    pub fixed: u32,
    pub charge: Charge<W>,
}

#[derive(Clone, Copy, Debug)]
pub enum Charge<W> {
    /// A first access, which is free if the access list names the account or the slot.
    Cold { address: W, slot: Option<W>, gas: u16 },
    /// An `SSTORE`'s original, current and new word. Its refund is lost if its frame reverts.
    Store { words: [W; 3], refunded: bool },
    /// A payment to an account, which costs more if `empty` is not zero.
    Payee { empty: W },
    /// What the arms that were taken of a joined branch cost, beyond the cheapest.
    Arms { gas: W },
    /// A frame begins. `None` asks for all the gas that there is.
    Call { asked: Option<W>, stipend: bool },
    /// A frame returns or reverts, and gives back what it has left.
    Return,
    /// In a slice, a place for a [toll](Prices::tolls) that no other event follows in time.
    Nothing,
}

impl Charge<Register> {
    /// What it costs if it [is a toll](Self::is_toll), and otherwise zero.
    #[inline(always)]
    pub fn toll(self, list: &[AccessListItem], words: &[U256]) -> u32 {
        let word = |register| &words[usize::from(register)];
        match self {
            Self::Cold { address, slot, gas } => {
                let is_free = !list.is_empty() && is_listed(list, word(address), slot.map(word));
                if is_free { 0 } else { gas.into() }
            }
            Self::Payee { empty } if word(empty).is_zero() => 0,
            Self::Payee { .. } => NEW_ACCOUNT,
            Self::Arms { gas } => word(gas).as_limbs()[0] as u32,
            Self::Nothing | Self::Store { .. } | Self::Call { .. } | Self::Return => 0,
        }
    }
}

impl<W> Charge<W> {
    /// Whether it only takes an amount that does not depend on the gas that is left.
    pub fn is_toll(&self) -> bool {
        !matches!(self, Self::Store { .. } | Self::Call { .. } | Self::Return)
    }
}

impl<W: Copy> Event<W> {
    pub fn map<V>(&self, mut name: impl FnMut(W) -> V) -> Event<V> {
        let charge = match self.charge {
            Charge::Cold { address, slot, gas } => {
                Charge::Cold { address: name(address), slot: slot.map(name), gas }
            }
            Charge::Store { words, refunded } => Charge::Store { words: words.map(name), refunded },
            Charge::Payee { empty } => Charge::Payee { empty: name(empty) },
            Charge::Arms { gas } => Charge::Arms { gas: name(gas) },
            Charge::Call { asked, stipend } => Charge::Call { asked: asked.map(name), stipend },
            Charge::Return => Charge::Return,
            Charge::Nothing => Charge::Nothing,
        };
        Event { fixed: self.fixed, charge }
    }
}

/// What an `SSTORE` costs beyond [`WARM`], and what it refunds (EIP-2200 and EIP-3529).
#[inline(never)]
pub fn store_price(original: &U256, current: &U256, new: &U256) -> (i64, i64) {
    if is_equal(new, current) {
        return (0, 0);
    }
    // The low limb nearly always shows that a word is not zero.
    let is_zero = |word: &U256| word.as_limbs()[0] == 0 && word.is_zero();
    let (first, clearing) =
        if is_zero(original) { (STORE_NEW, 0) } else { (STORE_OVER, CLEARING_REFUND) };
    let cleared = |word| if is_zero(word) { clearing } else { 0 };
    if std::ptr::eq(original, current) || is_equal(original, current) {
        (first, cleared(new))
    } else {
        (0, cleared(new) - cleared(current) + if is_equal(original, new) { first } else { 0 })
    }
}

pub fn memory_price(words: usize) -> u32 {
    (3 * words + words * words / 512) as u32
}

#[inline]
pub fn is_listed(list: &[AccessListItem], address: &U256, slot: Option<&U256>) -> bool {
    // Most lists are only a deadline, which one limb rules out.
    let end = address.as_limbs()[0].to_be_bytes();
    list.iter()
        .filter(|item| {
            item.address.last_chunk() == Some(&end) && item.address == to_address(address)
        })
        .any(|item| slot.is_none_or(|slot| item.storage_keys.contains(&B256::from(*slot))))
}

/// What a call's gas depends on, besides words.
#[derive(Clone, Copy)]
pub struct Prices<'a> {
    pub events: &'a [Event<Register>],
    /// In a slice, for each event: the charges just before it that a worker has priced. A path has none.
    pub tolls: &'a [u32],
    pub list: &'a [AccessListItem],
}

/// Follows a path's events.
#[derive(Clone, Debug, Default)]
pub struct Meter {
    /// The events that it has passed.
    passed: usize,
    /// The running frame's gas, which is negative from when any frame has run out.
    left: i64,
    /// What each calling frame has kept.
    kept: Vec<i64>,
    /// Has a meaning only at the end of the path.
    pub refund: i64,
}

/// Nothing is given back to a frame that has run out, so any negative number would do.
const RUN_OUT: i64 = -1;

impl Meter {
    pub fn reset(&mut self, gas: u64) {
        self.kept.clear();
        (self.passed, self.left, self.refund) = (0, gas as i64, 0);
    }

    /// The gas that is left after so many events and `fixed` more, or `None` if any frame has run
    /// out. `count` may not fall from one call to the next.
    pub fn left_after(
        &mut self,
        &Prices { events, tolls, list }: &Prices,
        count: usize,
        fixed: u32,
        words: &[U256],
    ) -> Option<u64> {
        let word = |register| &words[usize::from(register)];
        let mut left = self.left;
        for (at, event) in (self.passed..).zip(&events[self.passed..count]) {
            left -= i64::from(event.fixed) + i64::from(tolls.get(at).copied().unwrap_or(0));
            match event.charge {
                Charge::Cold { .. }
                | Charge::Payee { .. }
                | Charge::Arms { .. }
                | Charge::Nothing => {
                    left -= i64::from(event.charge.toll(list, words));
                }
                Charge::Store { words: [original, current, new], refunded } => {
                    let (cost, refund) = store_price(word(original), word(current), word(new));
                    left = if left > STIPEND.into() { left - cost } else { RUN_OUT };
                    self.refund += if refunded { refund } else { 0 };
                }
                // Gas only falls between these two, so it is enough to look at it here.
                Charge::Call { .. } | Charge::Return if left < 0 => left = RUN_OUT,
                Charge::Call { asked, stipend } => {
                    let asked = asked.map_or(i64::MAX, |asked| word(asked).saturating_to());
                    let given = asked.min(left - left / 64);
                    self.kept.push(left - given);
                    left = given + if stipend { STIPEND.into() } else { 0 };
                }
                Charge::Return => left += self.kept.pop().expect("a return follows its call"),
            }
        }
        (self.passed, self.left) = (count, left);
        u64::try_from(left - i64::from(fixed)).ok()
    }
}
