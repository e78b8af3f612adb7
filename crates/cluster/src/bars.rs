//! The rights that operators have lately taken from accounts. The allowlist is part of the chain's state, and goes
//! back with it. So a cluster that has gone back takes them again, before it serves anybody.

use std::collections::{BTreeMap, BTreeSet};

use forewarn_types::tagged::Raw;
use forewarn_types::{Address, Right, SystemCall};

/// Every save of the store, and every head of an archive, carries these.
const BARS_MAX: usize = 4096;
/// In place of a call's number: the right has yet to be taken again.
const OWED: u64 = u64::MAX;

#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Bars {
    /// By a right's bit and an account: the number of the call that took it.
    #[n(0)]
    taken: BTreeMap<(u8, Raw<Address>), u64>,
    /// The calls up to this one may have taken others.
    #[n(1)]
    pub(crate) forgotten: u64,
    /// The last call took rights that were owed.
    #[n(2)]
    is_repaying: bool,
    /// Likewise for the entries up to this one.
    #[cbor(n(3), default)]
    pub(crate) forgotten_at: u64,
    /// The entry of each call in `taken`.
    #[cbor(n(4), default)]
    entries: BTreeMap<u64, u64>,
    /// Every account that can have been given the right to send, while that is known and they are few.
    #[n(5)]
    senders: Option<BTreeSet<Raw<Address>>>,
    /// From version 7 on: when each call in `taken` was ordered. Two histories may give a call the same number.
    #[n(6)]
    ordered_ms: Option<BTreeMap<u64, u64>>,
}

impl Bars {
    /// All that a state knows which has only its last call, from the entry `index`.
    pub(crate) fn of_last(call: Option<&SystemCall>, index: u64) -> Self {
        let forgotten = call.map_or(0, |it| it.number - 1);
        let senders = call.is_none().then(BTreeSet::new);
        let mut bars = Self { forgotten, forgotten_at: index, senders, ..Self::default() };
        call.into_iter().for_each(|it| bars.note(it, index));
        bars
    }

    pub(crate) fn note(&mut self, call: &SystemCall, index: u64) {
        self.is_repaying = self.next_call().is_some();
        self.set(call, call.number);
        self.entries.insert(call.number, index);
        self.note_senders(call);
        while self.taken.values().filter(|it| **it != OWED).count() > BARS_MAX {
            let oldest = *self.taken.values().min().expect("there are many");
            self.taken.retain(|_, number| *number != oldest);
            self.forgotten = self.forgotten.max(oldest);
            self.forgotten_at = self.forgotten_at.max(*self.entries.get(&oldest).unwrap_or(&index));
        }
        let numbers = BTreeSet::from_iter(self.taken.values());
        self.entries.retain(|number, _| numbers.contains(number));
        self.ordered_ms.iter_mut().for_each(|it| it.retain(|number, _| numbers.contains(number)));
    }

    /// For the call that was noted last.
    pub(crate) fn date(&mut self, number: u64, at_ms: u64) {
        if self.entries.contains_key(&number) {
            self.ordered_ms.get_or_insert_default().insert(number, at_ms);
        }
    }

    /// Tells the call of that number from those of other histories, if it is dated.
    fn name(&self, number: u64) -> (u64, Option<(u64, u64)>) {
        let dated =
            || Some((*self.entries.get(&number)?, *self.ordered_ms.as_ref()?.get(&number)?));
        (number, dated())
    }

    fn note_senders(&mut self, call: &SystemCall) {
        let Some(senders) = &mut self.senders else { return };
        let has = |bits: u8, right: Right| bits & right as u8 != 0;
        if has(call.revoked, Right::Send) {
            senders.retain(|it| !call.accounts.contains(it));
        } else if has(call.granted, Right::Send) {
            senders.extend(&call.accounts);
        }
        // An enroller lists others with no order.
        if has(call.granted, Right::Enrol) || senders.len() > SystemCall::ACCOUNTS_MAX {
            self.senders = None;
        }
    }

    /// Whether the calls are known to have left nobody with the right to send.
    pub fn has_no_sender(&self) -> bool {
        self.senders.as_ref().is_some_and(BTreeSet::is_empty)
    }

    /// For a call that the chain has lost.
    pub(crate) fn owe(&mut self, call: &SystemCall) {
        self.set(call, OWED);
    }

    /// Owes each right that `later` has as taken, unless the same call took it here. A number alone would not show
    /// that a call was made, since those repeat after a forced start.
    pub(crate) fn owe_missed(&mut self, later: &Self) {
        for (key, number) in &later.taken {
            if self.taken.get(key).map(|it| self.name(*it)) != Some(later.name(*number)) {
                self.taken.insert(*key, OWED);
            }
        }
    }

    fn set(&mut self, call: &SystemCall, number: u64) {
        for bit in Right::ALL.map(|it| it as u8) {
            for key in call.accounts.iter().map(|it| (bit, *it)) {
                if call.revoked & bit != 0 {
                    self.taken.insert(key, number);
                } else if call.granted & bit != 0 {
                    self.taken.remove(&key);
                }
            }
        }
    }

    /// It takes some of the rights that are owed, if any are.
    pub fn next_call(&self) -> Option<SystemCall> {
        let mut owed = self.taken.iter().filter(|it| *it.1 == OWED).map(|it| *it.0).peekable();
        let revoked = owed.peek()?.0;
        let alike = owed.take_while(|it| it.0 == revoked).take(SystemCall::ACCOUNTS_MAX);
        Some(SystemCall { accounts: alike.map(|it| it.1).collect(), revoked, ..Default::default() })
    }

    /// Whether the last call was such a one.
    pub fn is_repaying(&self) -> bool {
        self.is_repaying
    }
}
