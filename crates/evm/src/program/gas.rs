//! A path's gas: fixed amounts, as revm charged them in the trace, between the charges that depend
//! on values, on the access list or on the gas that is left.

use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{B256, U256};

use super::limits::DEPTH_MAX;
use super::word::{Halves, halves, to_address};

/// What any access to an account or a slot costs, by EIP-2929.
pub const WARM: u32 = 100;
/// What a cold access adds.
pub const COLD_ACCOUNT: u32 = 2_500;
pub const COLD_LOAD: u32 = 2_000;
pub const COLD_STORE: u32 = 2_100;
pub const NEW_ACCOUNT: u32 = 25_000;
pub const STIPEND: u32 = 2_300;
const STORE_NEW: i64 = 19_900;
const STORE_OVER: i64 = 2_800;
const CLEARING_REFUND: i64 = 4_800;

/// `W` names a word: a node of the trace, or an operand of the path.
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
    /// An `SSTORE`, priced by [`store_price`]. Its refund is lost if its frame reverts.
    Store { price: W, refunded: bool },
    /// A payment to an account, which costs more if `empty` is not zero.
    Payee { empty: W },
    /// A frame begins. `None` asks for all the gas that there is.
    Call { asked: Option<W>, stipend: bool },
    /// A frame returns or reverts, and gives back what it has left.
    Return,
}

impl<W: Copy> Event<W> {
    pub fn map<V>(&self, mut name: impl FnMut(W) -> V) -> Event<V> {
        let charge = match self.charge {
            Charge::Cold { address, slot, gas } => {
                Charge::Cold { address: name(address), slot: slot.map(name), gas }
            }
            Charge::Store { price, refunded } => Charge::Store { price: name(price), refunded },
            Charge::Payee { empty } => Charge::Payee { empty: name(empty) },
            Charge::Call { asked, stipend } => Charge::Call { asked: asked.map(name), stipend },
            Charge::Return => Charge::Return,
        };
        Event { fixed: self.fixed, charge }
    }
}

/// What an `SSTORE` costs beyond [`WARM`], and what it refunds (EIP-2200 and EIP-3529), in the two
/// low limbs of a word.
#[inline(always)]
pub fn store_price(original: &U256, current: &U256, new: &U256) -> Halves {
    let [original, current, new] = [halves(original), halves(current), halves(new)];
    let first = if original == (0, 0) { STORE_NEW } else { STORE_OVER };
    let cleared = |word| i64::from(original != (0, 0) && word == (0, 0));
    let (cost, refund) = if new == current {
        (0, 0)
    } else if original == current {
        (first, CLEARING_REFUND * cleared(new))
    } else {
        let restored = if original == new { first } else { 0 };
        (0, CLEARING_REFUND * (cleared(new) - cleared(current)) + restored)
    };
    (0, u128::from(refund as u64) << 64 | u128::from(cost as u64))
}

pub fn is_listed(list: &[AccessListItem], address: &U256, slot: Option<&U256>) -> bool {
    let address = to_address(address);
    list.iter()
        .filter(|item| item.address == address)
        .any(|item| slot.is_none_or(|slot| item.storage_keys.contains(&B256::from(*slot))))
}

/// The gas of the running frame at some point of a path.
#[derive(Clone, Copy, Debug)]
pub struct Meter {
    pub left: u64,
    /// Has a meaning only at the end of the path.
    pub refund: u64,
}

impl Meter {
    /// After `events` and `fixed` more gas. `None` if any frame runs out on the way.
    #[inline]
    pub fn after<'a, W: Copy>(
        gas_at_start: u64,
        events: &[Event<W>],
        fixed: u32,
        list: &[AccessListItem],
        word: impl Fn(W) -> &'a U256,
    ) -> Option<Self> {
        let (mut left, mut refund) = (gas_at_start, 0u64);
        let (mut callers, mut depth) = ([0; DEPTH_MAX], 0);
        for event in events {
            left = left.checked_sub(event.fixed.into())?;
            match event.charge {
                Charge::Cold { address, slot, gas } => {
                    if list.is_empty() || !is_listed(list, word(address), slot.map(&word)) {
                        left = left.checked_sub(gas.into())?;
                    }
                }
                Charge::Store { price, refunded } => {
                    let [cost, back, ..] = *word(price).as_limbs();
                    if left <= STIPEND.into() {
                        return None;
                    }
                    left = left.checked_sub(cost)?;
                    refund = refund.wrapping_add(if refunded { back } else { 0 });
                }
                Charge::Payee { empty } => {
                    if !word(empty).is_zero() {
                        left = left.checked_sub(NEW_ACCOUNT.into())?;
                    }
                }
                Charge::Call { asked, stipend } => {
                    let asked = asked.map_or(u64::MAX, |asked| word(asked).saturating_to());
                    let given = asked.min(left - left / 64);
                    callers[depth] = left - given;
                    depth += 1;
                    left = given + if stipend { STIPEND.into() } else { 0 };
                }
                Charge::Return => {
                    depth -= 1;
                    left += callers[depth];
                }
            }
        }
        Some(Self { left: left.checked_sub(fixed.into())?, refund })
    }

    pub fn pack(meter: Option<Self>) -> U256 {
        meter.map_or(U256::ZERO, |meter| U256::from_limbs([meter.left, meter.refund, 1, 0]))
    }

    pub fn unpack(word: &U256) -> Option<Self> {
        let [left, refund, enough, _] = *word.as_limbs();
        (enough == 1).then_some(Self { left, refund })
    }
}
