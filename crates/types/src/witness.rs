//! A follower's claim about the entries of one bucket of the state, or about one lately written value.
//!
//! An *entry* is an account or a slot that has a value. A *family* is the keys that share a place
//! in the store: 32 neighbouring slots, and for the first 32 their account too. A witness *opens*
//! the entries of one family, and gives only a [`Token`] for each other entry of its bucket.
//! A *bare* witness is only a value, for a key whose last write the leader remembers.
//!
//! ```text
//! body     bucket bits u8 | bytes: opened entries, by ascending member | tokens, ascending
//! opened   member u8 | bytes: the value's `Wire` encoding
//! bare     255 u8 | the value's `Wire` encoding
//! ```

use alloy_primitives::{Address, B256, U256};

use crate::wire::{DecodeError, Reader, Wire};
use crate::{Key, Value};

/// About 160 entries. A bucket that holds more is read from the leader's disk.
pub const WITNESS_BYTES_MAX: usize = 4 << 10;

/// Stands for one entry: its [`Family::mark`], then 192 bits of a hash. A forger can look for
/// collisions offline, and with so many, even 2^64 hashes find one with a chance under 2^-64.
pub type Token = [u8; 26];

/// In the place of a bucket's bits.
const BARE: u8 = u8::MAX;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bucket {
    /// How many of a place's top bits choose the bucket: at most 32.
    pub bits: u8,
    pub number: u32,
}

impl Bucket {
    #[inline]
    pub fn of(place: u64, bits: u8) -> Self {
        Self { bits, number: (place >> 32 >> (32 - bits)) as u32 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Family {
    address: Address,
    first_slot: B256,
}

impl Family {
    /// The member that is the account. Those before it are the slots.
    const ACCOUNT: u8 = 32;

    /// The key's family, and which member it is. `None` for code, which is in no bucket.
    #[inline]
    pub fn of(key: &Key) -> Option<(Self, u8)> {
        match *key {
            Key::Account(address) => {
                Some((Self { address, first_slot: B256::ZERO }, Self::ACCOUNT))
            }
            Key::Slot(address, mut first_slot) => {
                let member = first_slot[31] % Self::ACCOUNT;
                first_slot[31] -= member;
                Some((Self { address, first_slot }, member))
            }
            Key::Code(_) => None,
        }
    }

    /// `None` if it has no such member.
    #[inline]
    pub fn key(&self, member: u8) -> Option<Key> {
        let mut slot = self.first_slot;
        slot[31] |= member;
        match member {
            ..Self::ACCOUNT => Some(Key::Slot(self.address, slot)),
            Self::ACCOUNT if self.first_slot.is_zero() => Some(Key::Account(self.address)),
            _ => None,
        }
    }

    /// A token with another mark is of another key, which is what proves a key absent. Keys that
    /// share a mark only go without witnesses, so the hash need not be strong.
    #[inline]
    pub fn mark(&self, member: u8) -> u16 {
        Self::mix(&self.address, &self.first_slot, member)
    }

    /// The same for a key. `None` for code.
    #[inline]
    pub fn mark_of(key: &Key) -> Option<u16> {
        match key {
            Key::Account(address) => Some(Self::mix(address, &B256::ZERO, Self::ACCOUNT)),
            Key::Slot(address, slot) => Some(Self::mix(address, slot, slot[31] % Self::ACCOUNT)),
            Key::Code(_) => None,
        }
    }

    /// Which member `key` is, if it is one.
    #[inline]
    pub fn member(&self, key: &Key) -> Option<u8> {
        if matches!(key, Key::Slot(_, slot) if slot[16..24] != self.first_slot[16..24]) {
            return None;
        }
        Self::of(key).filter(|(family, _)| family == self).map(|(_, member)| member)
    }

    #[inline]
    fn mix(address: &Address, slot: &B256, member: u8) -> u16 {
        let [a, b, c, last] = slot.as_chunks().0 else { unreachable!("it has 32 bytes") };
        let last = (u64::from_be_bytes(*last) & !u64::from(Self::ACCOUNT - 1)).to_be_bytes();
        let words = address[4..].as_chunks().0.iter().chain([a, b, c, &last]);
        let mix = |hash: u64, word: &[u8; 8]| {
            (hash.rotate_left(29) ^ u64::from_be_bytes(*word)).wrapping_mul(0x9e37_79b9_7f4a_7c15)
        };
        // The members' marks are far apart, so that a few of the top bits tell them apart too.
        ((words.fold(0, mix) >> 48) as u16).wrapping_add(u16::from(member).wrapping_mul(0x9e37))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Witness {
    /// The top of the family's place. It only helps to find the witness.
    pub(crate) label: u32,
    pub(crate) body: Vec<u8>,
}

/// What a witness says. It is well formed, and nothing more is known.
#[derive(Clone, Copy, Debug)]
pub struct Testimony<'a> {
    pub bits: u8,
    opened: &'a [u8],
    /// No two are equal.
    pub closed: &'a [Token],
}

pub(crate) fn label(place: u64) -> u32 {
    (place >> 32) as u32
}

pub(crate) fn bare_label(place: u64, member: u8) -> u32 {
    !label(place) ^ u32::from(member)
}

/// What tokens are sorted by.
#[inline]
fn rank(token: &Token) -> u64 {
    u64::from_be_bytes(*token.first_chunk().expect("a token is longer"))
}

impl Witness {
    /// For the family at `place`. Its present members come in any order, as do the tokens of the
    /// bucket's other entries. `None` if they are too many.
    pub fn new(
        place: u64,
        bits: u8,
        opened: &mut [(u8, &Value)],
        closed: &mut [Token],
    ) -> Option<Self> {
        opened.sort_unstable_by_key(|(member, _)| *member);
        closed.sort_unstable_by_key(rank);
        // Room for the longest values, and for a length of two bytes.
        let mut body = Vec::with_capacity(3 + 96 * opened.len() + size_of_val(closed));
        body.extend([bits, 0]);
        for (member, value) in opened {
            body.extend([*member, 0]);
            let start = body.len();
            value.encode(&mut body);
            body[start - 1] = (body.len() - start) as u8;
        }
        match body.len() - 2 {
            length @ ..0x80 => body[1] = length as u8,
            length => drop(body.splice(1..2, [length as u8 | 0x80, (length >> 7) as u8])),
        }
        body.extend_from_slice(closed.as_flattened());
        (body.len() <= WITNESS_BYTES_MAX).then_some(Self { label: label(place), body })
    }

    /// For one present `member` of the family at `place`.
    pub fn bare(place: u64, member: u8, value: &Value) -> Self {
        let mut body = Vec::with_capacity(96);
        body.push(BARE);
        value.encode(&mut body);
        Self { label: bare_label(place, member), body }
    }

    /// The bytes of the value, if `body` is a bare witness's.
    #[inline]
    pub fn bare_value(body: &[u8]) -> Option<&[u8]> {
        body.strip_prefix(&[BARE]).filter(|value| value.len() < WITNESS_BYTES_MAX)
    }

    /// For tests of the leader: a well-formed witness that would change a result if it were
    /// believed. `choice` picks the lie.
    pub fn falsified(&self, choice: u64) -> Self {
        let falsify = |value: &mut Value| match value {
            Value::Account(account) => account.balance = !account.balance,
            slot => *slot = Value::Slot(slot.word().wrapping_add(U256::ONE)),
        };
        if let Some(bytes) = Self::bare_value(&self.body) {
            let mut value = Reader::new(bytes).read().expect("as `bare` wrote it");
            falsify(&mut value);
            return Self { label: self.label, ..Self::bare(0, 0, &value) };
        }
        let truth = Testimony::parse(&self.body).expect("only `new` makes one");
        let decode =
            |(member, bytes)| (member, Reader::new(bytes).read().expect("as `new` wrote it"));
        let mut opened: Vec<(u8, Value)> = truth.opened().map(decode).collect();
        if opened.is_empty() {
            opened.extend((0..Family::ACCOUNT).map(|member| (member, Value::slot(U256::ONE))));
        } else if choice.is_multiple_of(3) {
            opened.clear();
        } else {
            opened.iter_mut().for_each(|(_, value)| falsify(value));
        }
        let mut opened: Vec<_> = opened.iter().map(|(member, value)| (*member, value)).collect();
        let place = u64::from(self.label) << 32;
        let lie = Self::new(place, truth.bits, &mut opened, &mut truth.closed.to_vec());
        lie.unwrap_or_else(|| Self { label: self.label, body: vec![truth.bits, 0] })
    }
}

impl<'a> Testimony<'a> {
    #[inline]
    pub fn parse(body: &'a [u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(body);
        let (bits, opened) = (reader.byte()?, reader.bytes()?);
        let (closed, []) = reader.take(reader.remaining())?.as_chunks() else {
            return Err(DecodeError("a witness is cut short"));
        };
        let (mut reader, mut previous) = (Reader::new(opened), None);
        while reader.remaining() > 0 {
            let (member, _) = (Some(reader.byte()?), reader.bytes()?);
            if member <= std::mem::replace(&mut previous, member) {
                return Err(DecodeError("a witness's members do not ascend"));
            }
        }
        if body.len() > WITNESS_BYTES_MAX || !closed.is_sorted_by(|a, b| rank(a) < rank(b)) {
            return Err(DecodeError("a witness is too long, or its tokens do not ascend"));
        }
        Ok(Self { bits, opened, closed })
    }

    /// Each member, once, with its value's bytes.
    #[inline]
    pub fn opened(&self) -> impl Iterator<Item = (u8, &'a [u8])> + use<'a> {
        let mut reader = Reader::new(self.opened);
        std::iter::from_fn(move || Some((reader.byte().ok()?, reader.bytes().ok()?)))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_witness_gives_back_what_it_was_made_of_and_its_lies_do_not(
            words in prop::collection::btree_map(0..32u8, (1..u64::MAX, 0..190usize), 0..32),
            mut closed in prop::collection::vec(any::<Token>(), 0..100),
            choice: u64,
        ) {
            let value = |(word, shift): (u64, usize)| Value::slot(U256::from(word) << shift);
            let values: Vec<_> = words.into_iter().map(|(member, it)| (member, value(it))).collect();
            let mut opened: Vec<_> = values.iter().rev().map(|(member, it)| (*member, it)).collect();
            let witness = Witness::new(0, 24, &mut opened, &mut closed).unwrap();
            let heard = Testimony::parse(&witness.body).unwrap();
            prop_assert_eq!((heard.bits, heard.closed), (24, &closed[..]));
            let expected = values.iter().map(|(member, value)| (*member, value.to_bytes().to_vec()));
            prop_assert!(heard.opened().map(|(member, it)| (member, it.to_vec())).eq(expected));
            let lie = witness.falsified(choice);
            prop_assert!(Testimony::parse(&lie.body).unwrap().opened().ne(heard.opened()));
        }

        #[test]
        fn any_bytes_give_distinct_members_and_tokens_or_an_error(
            bytes in prop::collection::vec(prop_oneof![30 => Just(0), 5 => 0..5u8, 1 => any::<u8>()], 0..70),
        ) {
            if let Ok(heard) = Testimony::parse(&bytes) {
                prop_assert!(heard.closed.is_sorted_by(|a, b| a < b));
                prop_assert!(heard.opened().is_sorted_by(|a, b| a.0 < b.0));
            }
        }

        #[test]
        fn a_key_is_one_member_of_one_family(address: [u8; 20], slot: u16, member: u8) {
            let slot = Key::Slot(address.into(), U256::from(slot % 100).into());
            for key in [Key::Account(address.into()), slot] {
                let (family, own) = Family::of(&key).unwrap();
                prop_assert_eq!(family.key(own), Some(key));
                let other = family.key(member % 40).and_then(|key| Family::of(&key));
                prop_assert!(other.is_none_or(|other| other == (family, member % 40)));
            }
        }
    }
}
