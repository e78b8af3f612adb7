//! A Bloom filter of one table's hashes, in memory only. Clients poll for payments in flight, and
//! without it each poll would read every run. It lets about one unknown hash in 800 through.

use crate::buffer::spread;
use crate::posting::VALUE_BITS;

const HASHES_PER_LINE: u64 = 16;

type Line = [u64; 4];

pub struct Filter(Box<[Line]>);

impl Filter {
    pub fn bytes(hashes: u64) -> u64 {
        (hashes / HASHES_PER_LINE + 1) * size_of::<Line>() as u64
    }

    pub fn new(hashes: u64) -> Self {
        Self(vec![Line::default(); Self::bytes(hashes) as usize / size_of::<Line>()].into())
    }

    /// Lines are in the order of tags, so a sorted table fills them in one pass.
    #[inline]
    fn place(&self, tag: u64) -> (usize, Line) {
        let line = (u128::from(tag) * self.0.len() as u128) >> VALUE_BITS;
        let bits = |shift: u32| 1 << (spread(tag) >> shift & 63);
        (line as usize, [16, 28, 40, 52].map(|shift| bits(shift) | bits(shift + 6)))
    }

    #[inline]
    pub fn insert(&mut self, tag: u64) {
        let (line, bits) = self.place(tag);
        self.0[line].iter_mut().zip(bits).for_each(|(word, bits)| *word |= bits);
    }

    pub fn may_hold(&self, tag: u64) -> bool {
        let (line, bits) = self.place(tag);
        self.0[line].iter().zip(bits).all(|(word, bits)| word & bits == bits)
    }
}
