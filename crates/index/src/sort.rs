//! Sorts postings that fit the processor's cache. Fingerprints are uniform, so dealing them into more piles than
//! there are postings leaves few to compare, and a comparison is a branch that cannot be foreseen.

use crate::Posting;

/// About how many to give it at once.
pub const BATCH: usize = 2048;
/// Tags that are not uniform may crowd a pile. It is sorted by insertion only while that takes so few moves.
const MOVES_PER_POSTING_MAX: usize = 8;

#[derive(Default)]
pub struct Sorter {
    next: Vec<u32>,
    sorted: Vec<Posting>,
}

impl Sorter {
    /// Those with equal tags keep their order.
    pub fn by_tag(&mut self, postings: &[Posting]) -> &[Posting] {
        let Self { next, sorted } = self;
        let widen = |(low, high): (u64, u64), it: &Posting| (low.min(it.tag), high.max(it.tag));
        let (low, high) = postings.iter().fold((u64::MAX, 0), widen);
        let Some(range) = high.checked_sub(low) else { return &[] };
        let shift = (range | 1).ilog2().saturating_sub(postings.len().min(BATCH).ilog2() + 1);
        let (piles, pile) = ((range >> shift) as usize + 1, |tag| ((tag - low) >> shift) as usize);
        deal(postings.iter().copied(), (piles, pile), next, sorted);

        let mut moves = 0;
        for at in 1..sorted.len() {
            let (posting, mut to) = (sorted[at], at);
            while to > 0 && sorted[to - 1].tag > posting.tag {
                sorted[to] = sorted[to - 1];
                to -= 1;
            }
            if to < at {
                (sorted[to], moves) = (posting, moves + at - to);
                if moves > MOVES_PER_POSTING_MAX * sorted.len() {
                    for_each_pile(next, sorted, |pile| pile.sort_by_key(|it| it.tag));
                    break;
                }
            }
        }
        sorted
    }
}

/// Fills `dealt` with one pile after another, each in the order given, and `ends` with where each ends.
#[inline]
pub fn deal(
    postings: impl ExactSizeIterator<Item = Posting> + Clone,
    (piles, pile): (usize, impl Fn(u64) -> usize),
    ends: &mut Vec<u32>,
    dealt: &mut Vec<Posting>,
) {
    ends.clear();
    ends.resize(piles, 0);
    dealt.resize(postings.len(), Posting::default());
    postings.clone().for_each(|it| ends[pile(it.tag)] += 1);
    ends.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    for posting in postings {
        let next = &mut ends[pile(posting.tag)];
        dealt[*next as usize] = posting;
        *next += 1;
    }
}

pub fn for_each_pile(ends: &[u32], dealt: &mut [Posting], mut visit: impl FnMut(&mut [Posting])) {
    ends.iter().fold(0, |start, &end| {
        visit(&mut dealt[start..end as usize]);
        end as usize
    });
}

#[test]
fn it_agrees_with_a_stable_sort_however_tags_are_spread() {
    let mut sorter = Sorter::default();
    let spreads: [fn(u64) -> u64; 5] = [
        |it| it >> 10,
        |_| 7,
        |it| it >> 62,
        |it| if it >> 58 == 0 { 1 << 53 } else { it >> 55 },
        |it| it >> (10 + (it >> 20) % 54),
    ];
    for (spread, count) in spreads.into_iter().flat_map(|it| (0..70).map(move |n| (it, n * n))) {
        let posting = |at| Posting { tag: spread(crate::buffer::spread(at + count)), at };
        let mut postings = Vec::from_iter((0..count).map(posting));
        let ours = sorter.by_tag(&postings);
        postings.sort();
        assert_eq!(ours, postings);
    }
}
