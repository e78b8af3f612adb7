//! Words and addresses that sit on the edges where arithmetic and the EVM's rules change.

use std::ops::{Deref, DerefMut};

use alloy_primitives::{Address, U256, keccak256, uint};

use crate::random::Dice;

/// secp256k1's order, and its generator's x.
pub const ORDER: U256 =
    uint!(0xfffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141_U256);
pub const GENERATOR_X: U256 =
    uint!(0x79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798_U256);

const WIDTHS: [usize; 27] = [
    0, 1, 2, 7, 8, 15, 16, 31, 32, 63, 64, 65, 96, 112, 127, 128, 129, 159, 160, 161, 192, 224,
    247, 248, 254, 255, 256,
];

/// Dice that know a world's addresses.
pub struct Choices {
    dice: Dice<'static>,
    pub addresses: Vec<Address>,
}

impl Choices {
    pub fn new(seed: u64, addresses: Vec<Address>) -> Self {
        Self { dice: Dice::new(seed, &[]), addresses }
    }

    pub fn address(&mut self) -> Address {
        self.dice.pick(&self.addresses)
    }

    pub fn address_at(&mut self, indexes: &[usize]) -> Address {
        self.addresses[self.dice.pick(indexes)]
    }

    /// A number of bits, up to 257.
    pub fn width(&mut self) -> usize {
        if self.one_in(3) { self.below(258) } else { self.pick(&WIDTHS) }
    }

    /// Some low bits.
    pub fn mask(&mut self) -> U256 {
        !(U256::MAX << self.width())
    }

    pub fn word(&mut self) -> U256 {
        match self.below(16) {
            0 | 1 => U256::ZERO,
            2..=4 => U256::from(self.below(5)),
            5 => U256::from(self.below(300)),
            6 => U256::ONE << self.width(),
            7 => self.mask(),
            8 => !self.mask(),
            9 => self.mask() << self.width(),
            10 | 11 => {
                let dirt = U256::from(self.one_in(6)) << 200;
                U256::from_be_bytes(self.address().into_word().0) | dirt
            }
            12 => U256::from(self.below(4)).wrapping_neg(),
            13 if self.one_in(2) => {
                let edge = self.pick(&[ORDER, ORDER >> 1, GENERATOR_X, U256::ONE << 255]);
                edge + U256::from(self.below(3)) - U256::ONE
            }
            _ => {
                let noise =
                    U256::from_be_bytes::<32>(std::array::from_fn(|_| self.below(256) as u8));
                noise >> self.pick(&[0, 0, 1, 96, 128, 192, 240])
            }
        }
    }

    /// One of those that contracts often use.
    pub fn slot(&mut self) -> U256 {
        let small = U256::from(self.below(4));
        if self.one_in(5) { keccak256(small.to_be_bytes::<32>()).into() } else { small }
    }
}

impl Deref for Choices {
    type Target = Dice<'static>;

    fn deref(&self) -> &Self::Target {
        &self.dice
    }
}

impl DerefMut for Choices {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.dice
    }
}
