//! What consensus knows of a log: where each term starts, where the members change, and where blocks
//! were withdrawn. It covers the whole history, even of a log that holds only what follows a base.

use std::ops::Range;

use forewarn_types::{Entry, LogId, Members, NodeId, Payload};

use crate::Force;

static NO_MEMBERS: Members = Members(Vec::new());

/// Grows with elections and membership changes, not with entries. The default is an empty log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, minicbor::Encode, minicbor::Decode)]
pub struct LogShape {
    #[n(0)]
    pub last_index: u64,
    /// The first entry of each term, ascending.
    #[n(1)]
    pub term_starts: Vec<LogId>,
    /// Every `Members` entry with its index, ascending.
    #[n(2)]
    pub members: Vec<(u64, Members)>,
    /// Every `Bar` entry with its index, ascending.
    #[n(3)]
    pub bars: Vec<(u64, NodeId)>,
    /// The index of every `Withdraw` entry, ascending, and the last block that it kept.
    #[n(5)]
    pub withdrawals: Vec<(u64, u64)>,
}

impl LogShape {
    pub fn push(&mut self, entry: &Entry) {
        let last = self.last();
        assert!(entry.id.index == last.index + 1 && entry.id.term >= last.term, "a gap in the log");
        if last.index == 0 || entry.id.term > last.term {
            self.term_starts.push(entry.id);
        }
        match &entry.payload {
            Payload::Members(members) => self.members.push((entry.id.index, members.clone())),
            Payload::Bar(id) => self.bars.push((entry.id.index, *id)),
            Payload::Withdraw { kept } => self.withdrawals.push((entry.id.index, *kept)),
            Payload::NoOp | Payload::Block { .. } | Payload::Pass { .. } | Payload::Command(_) => {}
        }
        self.last_index = entry.id.index;
    }

    pub fn truncate_after(&mut self, index: u64) {
        self.term_starts.retain(|start| start.index <= index);
        self.members.retain(|(at, _)| *at <= index);
        self.bars.retain(|(at, _)| *at <= index);
        self.withdrawals.retain(|(at, _)| *at <= index);
        self.last_index = self.last_index.min(index);
    }

    /// Whether node `id` has ever been among the members.
    pub fn has_listed(&self, id: NodeId) -> bool {
        self.rosters().iter().any(|(_, members)| members.contains(id))
    }

    pub fn last(&self) -> LogId {
        self.id_at(self.last_index)
    }

    /// The newest members, committed or not, as Raft requires.
    pub fn voters(&self) -> &Members {
        self.members.last().map_or(&NO_MEMBERS, |(_, members)| members)
    }

    /// The indexes between two withdrawals, at which the chain's block `number` is if the log has it.
    /// Blocks are consecutive there. An entry elsewhere with that number was withdrawn.
    pub fn span_of_block(&self, number: u64) -> Range<u64> {
        let cut = self.withdrawals.iter().rposition(|(_, kept)| *kept < number);
        let (before, after) = self.withdrawals.split_at(cut.map_or(0, |nth| nth + 1));
        before.last().map_or(0, |(at, _)| *at)..after.first().map_or(u64::MAX, |(at, _)| *at)
    }

    /// Whether `entry` is a block that this log later takes out of the chain.
    pub fn has_withdrawn(&self, entry: &Entry) -> bool {
        entry.block_number().is_some_and(|number| entry.id.index < self.span_of_block(number).start)
    }

    /// The lists of members since the cluster was made, each with the index of its entry.
    pub(crate) fn rosters(&self) -> &[(u64, Members)] {
        // A leader opens its term with a no-op, so only `init` and `restore` open one with members.
        let founds = |(at, _): &(u64, Members)| {
            self.term_starts.binary_search_by_key(at, |start| start.index).is_ok()
        };
        &self.members[self.members.iter().rposition(founds).unwrap_or(0)..]
    }

    /// The entry with which `init` or `restore` ended the log.
    pub fn founding(&self) -> LogId {
        self.id_at(self.rosters().first().map_or(0, |(at, _)| *at))
    }

    /// Whether a log that ends with `last` has more than `init` or `restore` wrote. They may put orders after
    /// the founding, in its term, which no leader has.
    pub(crate) fn is_past_set_up(&self, last: LogId) -> bool {
        last.term > self.founding().term
    }

    /// Whether a disk with this log, that has stored `term`, is still as `init` or `restore` made it.
    pub fn is_unused(&self, term: u64) -> bool {
        !self.is_past_set_up(self.last()) && term <= self.last().term
    }

    /// The bars since the cluster was made.
    pub(crate) fn barred(&self) -> impl Iterator<Item = (u64, NodeId)> {
        let made_at = self.founding().index;
        self.bars.iter().copied().filter(move |(at, _)| *at > made_at)
    }

    /// The ids that this cluster has given to a node or has barred, some more than once.
    pub fn used_ids(&self) -> impl Iterator<Item = NodeId> {
        let named = self.rosters().iter().flat_map(|(_, members)| members.ids());
        named.chain(self.barred().map(|(_, id)| id))
    }

    /// The index of the entry that names the [`Self::voters`].
    pub(crate) fn changed_at(&self) -> u64 {
        self.members.last().map_or(0, |(at, _)| *at)
    }

    pub(crate) fn ends_in_removal(&self) -> bool {
        matches!(self.rosters(), [.., (_, former), (_, last)] if former.ids().any(|id| !last.contains(id)))
    }

    /// The members before the last change, if that comes after `committed`.
    pub(crate) fn members_before_unsettled(&self, committed: u64) -> Option<&Members> {
        self.members.last().filter(|(at, _)| *at > committed)?;
        self.rosters().iter().nth_back(1).map(|(_, members)| members)
    }

    /// The newest members, after those that a change which never committed would leave in force.
    pub fn last_rosters(&self) -> Vec<Members> {
        let newest = self.members.last().map(|(_, members)| members);
        self.members_before_unsettled(0).into_iter().chain(newest).cloned().collect()
    }

    /// The first entry that the latest forced start made.
    pub fn last_forced(&self) -> Option<LogId> {
        self.forced().next_back()
    }

    /// The same of each, oldest first.
    pub fn forced(&self) -> impl DoubleEndedIterator<Item = LogId> {
        let pairs = self.term_starts.windows(2);
        pairs.filter(|it| Force::came_between(it[0].term, it[1].term)).map(|it| it[1])
    }

    /// Entries that once followed those before this index may have been given up, by a forced start or a
    /// restore.
    pub fn last_break(&self) -> u64 {
        self.last_forced().unwrap_or_default().index.max(self.founding().index)
    }

    /// Index 0 names the empty prefix that all logs share.
    pub fn id_at(&self, index: u64) -> LogId {
        assert!(index <= self.last_index, "entry {index} is past the log's end");
        let runs = self.term_starts.partition_point(|start| start.index <= index);
        LogId { term: self.term_starts[..runs].last().map_or(0, |start| start.term), index }
    }

    pub fn contains(&self, id: LogId) -> bool {
        id.index <= self.last_index && self.id_at(id.index) == id
    }

    /// Whether the log has that committed entry, or goes on from a forced start that gave it up.
    pub fn covers(&self, id: LogId) -> bool {
        self.contains(id)
            || Force::came_between(id.term, self.last().term)
            || forewarn_types::planted("forced-start-ignores-the-archive")
    }

    /// The index of the last entry that both have.
    pub fn shared_with(&self, other: &Self) -> u64 {
        let same = self.term_starts.iter().zip(&other.term_starts).take_while(|(a, b)| a == b);
        let terms = same.count();
        let end = |it: &Self| it.term_starts.get(terms).map_or(it.last_index, |it| it.index - 1);
        end(self).min(end(other))
    }

    /// The last entry that could also be in a log that ends with `other`.
    pub(crate) fn last_possibly_shared(&self, other: LogId) -> LogId {
        let later = self.term_starts.iter().find(|start| start.term > other.term);
        self.id_at(later.map_or(self.last_index, |start| start.index - 1).min(other.index))
    }
}
