//! What consensus knows of a log: where each term starts, and where the members change.

use forewarn_types::{Entry, LogId, Members, NodeId, Payload};

use crate::Force;

static NO_MEMBERS: Members = Members(Vec::new());

/// Grows with elections and membership changes, not with entries. The default is an empty log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct LogShape {
    /// The first entry of each term, ascending.
    pub term_starts: Vec<LogId>,
    /// Every `Members` entry with its index, ascending.
    pub members: Vec<(u64, Members)>,
    /// Every `Bar` entry with its index, ascending.
    pub bars: Vec<(u64, NodeId)>,
    pub last_index: u64,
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
            Payload::Blank | Payload::Block { .. } => {}
        }
        self.last_index = entry.id.index;
    }

    pub fn truncate_after(&mut self, index: u64) {
        self.term_starts.retain(|start| start.index <= index);
        self.members.retain(|(at, _)| *at <= index);
        self.bars.retain(|(at, _)| *at <= index);
        self.last_index = self.last_index.min(index);
    }

    pub fn last(&self) -> LogId {
        self.id_at(self.last_index)
    }

    /// The newest members, committed or not, as Raft requires.
    pub fn voters(&self) -> &Members {
        self.members.last().map_or(&NO_MEMBERS, |(_, members)| members)
    }

    /// The lists of members since the cluster was made, each with the index of its entry.
    pub(crate) fn rosters(&self) -> &[(u64, Members)] {
        // A leader opens its term with a blank, so only `init` and `restore` open one with members.
        let founds = |(at, _): &(u64, Members)| {
            self.term_starts.binary_search_by_key(at, |start| start.index).is_ok()
        };
        &self.members[self.members.iter().rposition(founds).unwrap_or(0)..]
    }

    /// The entry with which `init` or `restore` ended the log.
    pub(crate) fn founding(&self) -> LogId {
        self.id_at(self.rosters().first().map_or(0, |(at, _)| *at))
    }

    /// Whether a disk with this log, that has stored `term`, is still as `init` or `restore` made it.
    pub fn is_unused(&self, term: u64) -> bool {
        self.last() == self.founding() && term <= self.last().term
    }

    /// The bars since the cluster was made.
    pub(crate) fn barred(&self) -> impl Iterator<Item = (u64, NodeId)> {
        let made_at = self.founding().index;
        self.bars.iter().copied().filter(move |(at, _)| *at > made_at)
    }

    /// The ids that this cluster has given to a member or has barred, some more than once.
    pub(crate) fn used_ids(&self) -> impl Iterator<Item = NodeId> {
        let named = self.rosters().iter().flat_map(|(_, members)| members.ids());
        named.chain(self.barred().map(|(_, id)| id))
    }

    /// The index of the entry that names the [`Self::voters`].
    pub(crate) fn changed_at(&self) -> u64 {
        self.members.last().map_or(0, |(at, _)| *at)
    }

    pub(crate) fn ends_in_removal(&self) -> bool {
        matches!(self.rosters(), [.., (_, former), (_, last)] if last.0.len() < former.0.len())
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
        let mut pairs = self.term_starts.windows(2);
        pairs.rfind(|it| Force::came_between(it[0].term, it[1].term)).map(|it| it[1])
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

    /// The last entry that could also be in a log that ends with `other`.
    pub(crate) fn last_possibly_shared(&self, other: LogId) -> LogId {
        let later = self.term_starts.iter().find(|start| start.term > other.term);
        self.id_at(later.map_or(self.last_index, |start| start.index - 1).min(other.index))
    }
}
