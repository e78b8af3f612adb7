//! LtHash: a hash of a set that can be updated one element at a time, in any order.
//!
//! An element is a key and its value, in their wire encodings. Keyed BLAKE3 stretches it to 1,024
//! little-endian 16-bit lanes, and the set's lattice is the lane-wise wrapping sum of its elements.
//! An absent value is no element. A header's `stateRoot` is the lattice's [`Lattice::digest`].

use std::cell::RefCell;
use std::fmt;

use alloy_primitives::B256;
use forewarn_types::wire::{DecodeError, Reader, Wire};
use forewarn_types::{Key, Value, Write};

use crate::stretch::{Group, Sign, Sum};

const LANES: usize = 1024;
const ELEMENT_DOMAIN: &[u8; 32] = b"forewarn lattice element, v1    ";
const DIGEST_DOMAIN: &[u8; 32] = b"forewarn lattice digest, v1     ";

#[derive(Clone, PartialEq, Eq)]
pub struct Lattice(Sum);

impl Default for Lattice {
    /// The lattice of the empty state.
    fn default() -> Self {
        Self(Sum::ZERO)
    }
}

impl Lattice {
    /// The size of its encoding.
    pub const BYTES: usize = 2 * LANES;

    pub fn add(&mut self, key: &Key, value: &Value) {
        self.combine([(Sign::Plus, key, value)].into_iter());
    }

    pub fn remove(&mut self, key: &Key, value: &Value) {
        self.combine([(Sign::Minus, key, value)].into_iter());
    }

    pub fn apply(&mut self, writes: &[Write]) {
        self.combine(
            writes.iter().flat_map(|Write { key, old, new }| {
                [(Sign::Minus, key, old), (Sign::Plus, key, new)]
            }),
        );
    }

    /// Adds everything that was added to `other`, and removes what was removed from it.
    pub fn merge(&mut self, other: &Self) {
        self.0.merge(Sign::Plus, &other.0);
    }

    pub fn digest(&self) -> B256 {
        B256::new(blake3::keyed_hash(DIGEST_DOMAIN, &self.0.to_bytes()).into())
    }

    fn combine<'a>(&mut self, elements: impl Iterator<Item = (Sign, &'a Key, &'a Value)>) {
        thread_local!(static GROUP: RefCell<Group> = const { RefCell::new(Group::new()) });
        GROUP.with_borrow_mut(|group| {
            elements.filter(|(.., value)| !value.is_absent()).for_each(|(sign, key, value)| {
                group.push(ELEMENT_DOMAIN, &mut self.0, sign, |element| {
                    key.encode(element);
                    value.encode(element);
                });
            });
            group.finish(ELEMENT_DOMAIN, &mut self.0);
        });
    }
}

impl Wire for Lattice {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.0.to_bytes());
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self(Sum::from_bytes(&reader.array()?)))
    }
}

impl fmt::Debug for Lattice {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Lattice({})", self.digest())
    }
}
