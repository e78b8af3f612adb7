//! How far the followers, between them, have audited the chain.
//!
//! ```text
//! varint       the last block before the audit began
//! 64 varints   for each stripe, the block up to which none of its turns is left
//! ```

use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};

/// Block `n` is in stripe `n % STRIPES`. One follower at a time has a stripe's turns.
pub const STRIPES: usize = 64;

pub fn stripe_of(block: u64) -> usize {
    (block % STRIPES as u64) as usize
}

/// It only grows, so nodes merge their copies in any order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage {
    since: u64,
    through: [u64; STRIPES],
}

impl Coverage {
    pub fn after(since: u64) -> Self {
        Self { since, through: [since; STRIPES] }
    }

    /// The stripe's first block that is left.
    pub fn next_in(&self, stripe: usize) -> u64 {
        let first = self.through[stripe] + 1;
        first + ((stripe + STRIPES - stripe_of(first)) % STRIPES) as u64
    }

    pub fn covers(&self, block: u64) -> bool {
        block <= self.through[stripe_of(block)]
    }

    /// No turn up to this block is left.
    pub fn checked(&self) -> u64 {
        (0..STRIPES).map(|stripe| self.next_in(stripe) - 1).min().expect("there are stripes")
    }

    /// Moves past the stripe's next blocks while they are done.
    pub fn advance(&mut self, stripe: usize, mut is_done: impl FnMut(u64) -> bool) {
        while is_done(self.next_in(stripe)) {
            self.through[stripe] = self.next_in(stripe);
        }
    }

    /// What it says of the blocks up to `head`, if anything.
    pub fn up_to(&self, head: u64) -> Option<Self> {
        let through = self.through.map(|through| through.min(head));
        (self.since <= head).then_some(Self { since: self.since, through })
    }

    /// The earlier beginning stands, so a node that has lost its copy hides no turn that is left.
    pub fn merge(&mut self, mut other: Self) {
        if other.since < self.since {
            std::mem::swap(self, &mut other);
        }
        for stripe in 0..STRIPES {
            if self.next_in(stripe) > other.since {
                self.through[stripe] = self.through[stripe].max(other.through[stripe]);
            }
        }
    }
}

impl Wire for Coverage {
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.since);
        self.through.iter().for_each(|through| put_varint(out, *through));
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let mut coverage = Self::after(reader.varint()?);
        for through in &mut coverage.through {
            *through = reader.varint()?.max(coverage.since);
        }
        Ok(coverage)
    }
}

#[test]
fn a_copy_that_began_later_hides_no_turn_that_is_left() {
    let (mut early, mut late) = (Coverage::after(0), Coverage::after(100));
    for stripe in 0..STRIPES {
        early.advance(stripe, |block| block <= 100 && block != 70);
        late.advance(stripe, |block| block <= 300);
    }
    let mut merged = late.clone();
    merged.merge(early.clone());
    early.merge(late);
    assert_eq!(merged, early);
    assert_eq!((merged.checked(), merged.covers(134), merged.covers(135)), (69, false, true));
    assert_eq!(merged.up_to(50).map(|it| it.checked()), Some(50));
}
