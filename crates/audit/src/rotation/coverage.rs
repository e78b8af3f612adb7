//! How far the followers, between them, have audited the chain.
//!
//! ```text
//! varint       the last block before the audit began
//! varint       the last block whose turn ended without an audit, or 0
//! 64 varints   for each stripe, the block up to which none of its turns is left
//! ```

use std::ops::RangeInclusive;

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
    passed_over: u64,
    through: [u64; STRIPES],
}

impl Coverage {
    pub fn after(since: u64) -> Self {
        Self { since, passed_over: 0, through: [since; STRIPES] }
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

    /// Each of these blocks was executed again, and found sound.
    pub fn sound(&self) -> RangeInclusive<u64> {
        self.since.max(self.passed_over) + 1..=self.checked()
    }

    /// Comes before that block's turn ends.
    pub fn pass_over(&mut self, block: u64) {
        self.passed_over = self.passed_over.max(block);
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
        let passed_over = self.passed_over.min(head);
        (self.since <= head).then_some(Self { since: self.since, passed_over, through })
    }

    /// The earlier beginning stands, so a node that has lost its copy hides no turn that is left.
    pub fn merge(&mut self, mut other: Self) {
        if other.since < self.since {
            std::mem::swap(self, &mut other);
        }
        self.pass_over(other.passed_over);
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
        put_varint(out, self.passed_over);
        self.through.iter().for_each(|through| put_varint(out, *through));
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let mut coverage = Self::after(reader.varint()?);
        coverage.pass_over(reader.varint()?);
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

#[test]
fn a_block_that_any_node_passed_over_is_not_known_to_be_sound() {
    let (mut ours, mut theirs) = (Coverage::after(10), Coverage::after(10));
    (0..STRIPES).for_each(|stripe| ours.advance(stripe, |block| block <= 100));
    assert_eq!(ours.sound(), 11..=100);
    theirs.pass_over(50);
    ours.merge(Coverage::from_bytes(&theirs.to_bytes()).unwrap());
    assert_eq!(ours.sound(), 51..=100);
}
