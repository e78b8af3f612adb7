//! Deciding how to make a damaged log whole again, from the pieces that any nodes can still read.
//!
//! A vote says "my log is no better than yours". A log that was cut at its damage would say so
//! falsely. So a node whose disk shows an entry past its log's end starts no [`Core`](crate::Core)
//! until the log is [as good again](Claim::is_met). Until then it is absent, and a muster waits.
//!
//! A term's entries all come from one leader's log. So two pieces that share a term agree on all
//! before it, and that is how pieces from different disks are known to fit. Where the damage hides
//! the end of a term, that is not enough, and the bytes must show which [`Joint`] is the true one.

use std::collections::{BTreeMap, BTreeSet};

use forewarn_types::LogId;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};

use crate::LogShape;

/// Consecutive entries of one term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Run {
    pub term: u64,
    pub first: u64,
    pub last: u64,
}

/// What can be read of one log, ascending. There may be gaps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Piece(pub Vec<Run>);

/// What a disk shows that its log once held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Claim {
    /// The best entry found past any damage.
    pub last: LogId,
    /// The commit mark.
    pub committed: LogId,
}

/// How to get from a damaged log to a better one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route {
    /// The log's entries up to here stay.
    pub kept: u64,
    /// These follow. Some piece holds each entry.
    pub runs: Vec<Run>,
}

/// Two entries of different terms that may have been neighbours in a damaged log. It is known to have
/// held `next`, and some piece holds `last`. One that is shown to be true is a piece too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Joint {
    pub last: LogId,
    pub next: LogId,
}

/// The log that ends with some entry, as far as is known: the last index of each of its terms.
struct Lineage(BTreeMap<u64, u64>);

impl Run {
    pub fn holds(&self, id: LogId) -> bool {
        id.term == self.term && (self.first..=self.last).contains(&id.index)
    }
}

impl Piece {
    pub fn of(log: &LogShape) -> Self {
        let ends = log.term_starts.iter().skip(1).map(|next| next.index - 1);
        let run = |(start, last): (&LogId, u64)| Run { term: start.term, first: start.index, last };
        Self(log.term_starts.iter().zip(ends.chain([log.last_index])).map(run).collect())
    }

    pub fn push(&mut self, LogId { term, index }: LogId) {
        match self.0.last_mut() {
            Some(run) if run.term == term && run.last + 1 == index => run.last = index,
            _ => self.0.push(Run { term, first: index, last: index }),
        }
    }

    pub fn holds(&self, id: LogId) -> bool {
        self.0.iter().any(|run| run.holds(id))
    }

    pub fn last(&self) -> LogId {
        self.0.last().map_or_else(LogId::default, |run| LogId { term: run.term, index: run.last })
    }
}

impl FromIterator<LogId> for Piece {
    fn from_iter<I: IntoIterator<Item = LogId>>(ids: I) -> Self {
        let mut piece = Self::default();
        ids.into_iter().for_each(|id| piece.push(id));
        piece
    }
}

impl From<Joint> for Piece {
    fn from(Joint { last, next }: Joint) -> Self {
        [last, next].into_iter().collect()
    }
}

impl Route {
    /// All the way to the log that ended with `end`, if that has the `committed` entries.
    fn to(end: LogId, log: &LogShape, committed: &[LogId], pieces: &[Piece]) -> Option<Self> {
        let lineage = Lineage::of(end, pieces);
        let route = lineage.route(log, pieces);
        let reached = route.runs.last().is_some_and(|run| run.holds(end));
        (reached && committed.iter().all(|id| lineage.holds(*id))).then_some(route)
    }

    /// As much as can be had of the log that ended with `end`. It replaces nothing.
    pub fn towards(end: LogId, log: &LogShape, pieces: &[Piece]) -> Self {
        let Self { kept, runs } = Lineage::of(end, pieces).route(log, pieces);
        Self { kept: log.last_index, runs: if kept == log.last_index { runs } else { vec![] } }
    }
}

impl Claim {
    pub fn best(&self) -> LogId {
        self.last.max(self.committed)
    }

    /// A log whose last entry is at least as good holds whatever this node helped to commit.
    pub fn is_met(&self, log: &LogShape) -> bool {
        log.last() >= self.best()
    }

    /// The way back to the log as it was. If a part of that is on no piece, the way to the nearest
    /// better log, which replaces only entries that never committed. Failing both, as much of the
    /// first as can be had. `pieces` includes this node's own, its `log` among them. Its store has
    /// applied the entries up to `applied`, so those are committed too.
    pub fn route(&self, log: &LogShape, applied: u64, pieces: &[Piece]) -> Route {
        let firsts = pieces.iter().flat_map(|piece| &piece.0);
        let mut better: Vec<_> = firsts
            .map(|run| LogId { term: run.term, index: run.first })
            .filter(|id| id.term > self.best().term)
            .collect();
        better.sort_unstable();
        better.dedup();
        let own = Lineage::of(self.best(), pieces);
        let committed = [
            self.committed,
            log.id_at(applied.min(log.last_index)),
            own.first_reaching(applied).unwrap_or_default(),
        ];
        [self.best()]
            .into_iter()
            .chain(better)
            .find_map(|end| Route::to(end, log, &committed, pieces))
            .unwrap_or_else(|| Route::towards(self.best(), log, pieces))
    }

    /// The last resort, where no [route](Self::route) meets the claim: back to the log as it was, whatever the store
    /// has applied. A store knows only an index, so it also vouches for an old file that was copied over the true one.
    pub fn way_back(&self, log: &LogShape, base: u64, pieces: &[Piece]) -> Option<Route> {
        Route::to(self.best(), log, &[self.committed, log.id_at(base)], pieces)
    }

    /// How much of `log` the commit mark shows to be committed, though it may not reach the mark.
    pub fn committed_within(&self, log: &LogShape, pieces: &[Piece]) -> u64 {
        Lineage::of(self.committed, pieces).route(log, pieces).kept
    }

    /// The joints that could close the first gap on the way back to the log as it was.
    pub fn joints(&self, log: &LogShape, pieces: &[Piece]) -> BTreeSet<Joint> {
        let own = Lineage::of(self.best(), pieces);
        let Route { kept, runs } = own.route(log, pieces);
        let last = |run: &Run| LogId { term: run.term, index: run.last };
        let reached = runs.last().map_or_else(|| log.id_at(kept), last);
        let all = || pieces.iter().flat_map(|piece| &piece.0);
        let firsts = all().map(|run| LogId { term: run.term, index: run.first });
        let Some(next) = firsts.filter(|id| *id > reached && own.holds(*id)).min() else {
            return BTreeSet::new();
        };
        let joint = |run: &Run| {
            let last = LogId { term: run.term, index: next.index - 1 };
            let is_news =
                run.holds(last) && last > reached && last.term < next.term && !own.holds(last);
            (is_news && !forewarn_types::planted("forced-start-drops-a-term"))
                .then_some(Joint { last, next })
        };
        all().filter_map(joint).collect()
    }
}

impl Lineage {
    fn of(end: LogId, pieces: &[Piece]) -> Self {
        let terms = |piece: &Piece| BTreeSet::from_iter(piece.0.iter().map(|run| run.term));
        let mut unused = Vec::from_iter(pieces.iter().map(|piece| (terms(piece), piece)));
        let mut lasts = BTreeMap::from([(end.term, end.index)]);
        let mut next = Some(end.term);
        while let Some(term) = next {
            // A piece gives all that it can at the latest term that it shares.
            let related = unused.extract_if(.., |(terms, _)| terms.contains(&term));
            for run in related.flat_map(|(_, piece)| &piece.0).filter(|run| run.term < term) {
                let last = lasts.entry(run.term).or_default();
                *last = run.last.max(*last);
            }
            next = lasts.range(..term).next_back().map(|(term, _)| *term);
        }
        Self(lasts)
    }

    /// Any log that holds this also has this log's entry at `index`.
    fn first_reaching(&self, index: u64) -> Option<LogId> {
        self.0.iter().find(|(_, last)| **last >= index).map(|(&term, _)| LogId { term, index })
    }

    fn holds(&self, id: LogId) -> bool {
        id.index == 0 || self.0.get(&id.term).is_some_and(|last| id.index <= *last)
    }

    /// As far as the pieces go without a gap.
    fn route(&self, log: &LogShape, pieces: &[Piece]) -> Route {
        let within = |run: &Run| {
            let last = run.last.min(*self.0.get(&run.term)?);
            (run.first <= last).then_some(Run { last, ..*run })
        };
        let kept = Piece::of(log).0.iter().rev().find_map(within).map_or(0, |run| run.last);
        let mut usable: Vec<_> =
            pieces.iter().flat_map(|piece| &piece.0).filter_map(within).collect();
        usable.sort_unstable_by_key(|run| run.first);
        let (mut runs, mut reached) = (Vec::new(), kept);
        for run in usable {
            if run.first <= reached + 1 && run.last > reached {
                runs.push(Run { first: reached + 1, ..run });
                reached = run.last;
            }
        }
        Route { kept, runs }
    }
}

impl Wire for Run {
    fn encode(&self, out: &mut Vec<u8>) {
        [self.term, self.first, self.last].into_iter().for_each(|it| put_varint(out, it));
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { term: reader.varint()?, first: reader.varint()?, last: reader.varint()? })
    }
}

impl Wire for Piece {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.encode(out);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.read().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use forewarn_types::{Entry, Payload};

    use super::*;

    /// A digit is an entry of that term, and a dot one that is damaged.
    fn ids(terms: &str) -> impl Iterator<Item = LogId> {
        let id =
            |(index, term): (u64, char)| Some(LogId { term: term.to_digit(10)?.into(), index });
        (1..).zip(terms.chars()).filter_map(id)
    }

    /// The terms of `own` after repairing it from `peers`.
    fn repaired(own: &str, committed: LogId, peers: &[&str]) -> String {
        let sound = own.split('.').next().unwrap();
        let mut log = LogShape::default();
        ids(sound).for_each(|id| log.push(&Entry { id, payload: Payload::NoOp }));
        let pieces: Vec<Piece> = [own].iter().chain(peers).map(|it| ids(it).collect()).collect();
        let Route { kept, runs } =
            Claim { last: pieces[0].last(), committed }.route(&log, 0, &pieces);
        let terms = |run: &Run| run.term.to_string().repeat((run.first..=run.last).count());
        sound[..kept as usize].to_owned() + &runs.iter().map(terms).collect::<String>()
    }

    #[test]
    fn logs_damaged_in_different_places_make_a_whole_one() {
        assert_eq!(repaired("1..122.3", LogId::default(), &["11.1.223", "1.1..2"]), "11112223");
    }

    #[test]
    fn an_entry_of_another_branch_does_not_fill_a_gap() {
        assert_eq!(repaired("11.33", LogId::default(), &["111", "112"]), "11");
        assert_eq!(repaired("11.33", LogId::default(), &["111", "1123"]), "11233");
    }

    #[test]
    fn a_true_joint_closes_a_gap_at_the_end_of_a_term() {
        let id = |term, index| LogId { term, index };
        let mut pieces = ["1..33", "1111", "112", "11"].map(|it| ids(it).collect()).to_vec();
        let (claim, log) = (Claim { last: id(3, 5), ..Claim::default() }, LogShape::default());
        let joints = [1, 2].map(|term| Joint { last: id(term, 3), next: id(3, 4) });
        assert_eq!(claim.joints(&log, &pieces), joints.into());
        pieces.push(joints[1].into());
        let terms = claim.route(&log, 0, &pieces).runs.into_iter().map(|it| (it.term, it.last));
        assert_eq!(BTreeMap::from_iter(terms), [(1, 2), (2, 3), (3, 5)].into());
        assert!(claim.joints(&log, &pieces).is_empty());
    }

    #[test]
    fn a_gap_with_no_copy_gives_way_only_to_a_better_log() {
        assert_eq!(repaired("122.2", LogId::default(), &["122"]), "122");
        assert_eq!(repaired("122.2", LogId::default(), &["1233"]), "123");
    }

    /// This takes a fraction of a second. Work for each pair of terms would take many minutes.
    #[test]
    fn a_log_of_many_terms_is_repaired_in_good_time() {
        const TERMS: u64 = 50_000;
        let id = |term| LogId { term, index: term };
        let mut log = LogShape::default();
        (1..TERMS - 5).for_each(|term| log.push(&Entry { id: id(term), payload: Payload::NoOp }));
        let pieces = vec![Piece::from_iter((1..=TERMS).map(id)); 9];
        let (claim, (sender, routes)) =
            (Claim { last: id(TERMS), committed: id(TERMS) }, std::sync::mpsc::channel());
        std::thread::spawn(move || sender.send(claim.route(&log, 0, &pieces)));
        let route = routes.recv_timeout(std::time::Duration::from_secs(30)).unwrap();
        assert_eq!((route.kept, route.runs.len()), (TERMS - 6, 6));
    }

    #[test]
    fn an_old_file_gives_way_to_the_log_as_it_was_unless_its_end_is_marked_or_archived() {
        let (id, mut log) = (|term, index| LogId { term, index }, LogShape::default());
        ids("111").for_each(|id| log.push(&Entry { id, payload: Payload::NoOp }));
        let pieces = ["111", "....33", "112233"].map(|it| ids(it).collect::<Piece>());
        let claim = Claim { last: id(3, 6), committed: id(1, 2) };
        assert!(claim.route(&log, 4, &pieces).runs.is_empty());
        assert_eq!(claim.way_back(&log, 0, &pieces).map(|it| it.kept), Some(2));
        assert_eq!(claim.way_back(&log, 3, &pieces), None);
        assert_eq!(Claim { committed: id(1, 3), ..claim }.way_back(&log, 0, &pieces), None);
    }

    #[test]
    fn a_committed_entry_never_gives_way() {
        assert_eq!(repaired("122.2", LogId { term: 2, index: 4 }, &["1233"]), "122");
        assert_eq!(repaired("12", LogId { term: 2, index: 4 }, &["12222"]), "1222");
    }
}
