//! A set of small numbers, such as some of a path's reads.

use std::ops::BitOr;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Set(u128);

impl Set {
    pub const SIZE: usize = 128;

    #[inline]
    pub fn has(self, number: usize) -> bool {
        self.0 >> number & 1 == 1
    }

    #[inline]
    pub fn put(&mut self, number: usize) {
        self.0 |= 1 << number;
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    #[inline]
    pub fn meets(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }
}

impl BitOr for Set {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}
