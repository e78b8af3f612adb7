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

use crate::stretch::stretch;

const LANES: usize = 1024;
const ELEMENT_DOMAIN: &[u8; 32] = b"forewarn lattice element, v1    ";
const DIGEST_DOMAIN: &[u8; 32] = b"forewarn lattice digest, v1     ";

#[derive(Clone, PartialEq, Eq)]
pub struct Lattice([u16; LANES]);

impl Default for Lattice {
    /// The lattice of the empty state.
    fn default() -> Self {
        Self([0; LANES])
    }
}

impl Lattice {
    /// The size of its encoding.
    pub const BYTES: usize = 2 * LANES;

    pub fn add(&mut self, key: &Key, value: &Value) {
        self.combine(key, value, u16::wrapping_add);
    }

    pub fn remove(&mut self, key: &Key, value: &Value) {
        self.combine(key, value, u16::wrapping_sub);
    }

    pub fn apply(&mut self, writes: &[Write]) {
        for write in writes {
            self.remove(&write.key, &write.old);
            self.add(&write.key, &write.new);
        }
    }

    /// Adds everything that was added to `other`, and removes what was removed from it.
    pub fn merge(&mut self, other: &Self) {
        for (lane, other) in self.0.iter_mut().zip(&other.0) {
            *lane = lane.wrapping_add(*other);
        }
    }

    pub fn digest(&self) -> B256 {
        B256::new(blake3::keyed_hash(DIGEST_DOMAIN, &self.lane_bytes()).into())
    }

    #[inline]
    fn combine(&mut self, key: &Key, value: &Value, operation: impl Fn(u16, u16) -> u16) {
        thread_local!(static ELEMENT: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
        if value.is_absent() {
            return;
        }
        let mut stretched = [0; Self::BYTES];
        ELEMENT.with_borrow_mut(|element| {
            element.clear();
            key.encode(element);
            value.encode(element);
            stretch(ELEMENT_DOMAIN, element, &mut stretched);
        });
        for (lane, bytes) in self.0.iter_mut().zip(stretched.as_chunks().0) {
            *lane = operation(*lane, u16::from_le_bytes(*bytes));
        }
    }

    fn lane_bytes(&self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        for (bytes, lane) in bytes.as_chunks_mut().0.iter_mut().zip(&self.0) {
            *bytes = lane.to_le_bytes();
        }
        bytes
    }
}

impl Wire for Lattice {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.lane_bytes());
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let lanes = reader.take(Self::BYTES)?.as_chunks().0;
        Ok(Self(std::array::from_fn(|lane| u16::from_le_bytes(lanes[lane]))))
    }
}

impl fmt::Debug for Lattice {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Lattice({})", self.digest())
    }
}
