//! One checker for each promise about the log. They judge what nodes write, flush and announce,
//! and never look inside a core.

use std::collections::BTreeMap;

use forewarn_types::{Entry, LogId, Members, NodeId, Payload};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Promise {
    /// A commit is announced only once the leader and a majority have flushed it.
    Durable,
    /// Every later leader holds it, and no node announces anything else in its place.
    NeverLost,
    /// One run of one node writes a term's entries.
    OneLeader,
    /// A node that reports itself recovered has all that was committed before it started.
    CaughtUpFirst,
    /// Plain execution of the committed blocks gives the results that they record.
    Replayable,
    AtMostOnce,
    /// A node serves only committed blocks, and their exact state.
    ExactReads,
    /// A read on a node covers every receipt that the node has given.
    ReadsCoverAnswers,
    /// A refusal rests on committed state that is no older than the submission.
    TrueRefusals,
    /// Nothing is applied that was refused every time it was sent.
    RefusedIsNotApplied,
    /// A call succeeds, or is called a duplicate, only once its transaction is committed.
    SuccessIsCommitted,
    /// Of equal calls that come before their node has known of the commit for long, at most one
    /// succeeds. Later ones all do, unless a restart has left their node unsure. None is then a duplicate.
    OneSuccess,
    /// An early nonce is refused only once its sender has stood still for long.
    GapsAreWaitedFor,
    /// Once the clients stop, every call is answered, and the leader has all its room back.
    Drains,
    /// A leader that gets nothing done says so to each call, before that would time out.
    CallsEnd,
    /// A leader that is confirmed has all that any node had committed when it was questioned.
    CurrentHead,
    /// A node is told that it has been removed only once that has committed.
    TrueRemoval,
    /// A disk that lacks a commit that it acknowledged counts as emptied, unless nothing on it could show that.
    HonestDisk,
    /// Only a fault or a forced start destroys the last sound copy of a committed entry.
    LastCopy,
    /// A forced start makes no node give up an entry that the members' sound copies lead up to.
    Salvaged,
    /// No crash makes a log whose base was moving look damaged, and no move of a base leaves it so.
    SoundBase,
    /// Damage to a log is repaired, if any member has a sound copy.
    Repaired,
    /// The cluster commits again once a majority is well.
    Live,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{promise:?} is broken: {detail}")]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

pub type Checked = Result<(), Violation>;

pub fn require(holds: bool, promise: Promise, detail: impl FnOnce() -> String) -> Checked {
    if holds { Ok(()) } else { Err(Violation { promise, detail: detail() }) }
}

/// The one true log, as far as any node has announced it.
pub struct History {
    /// Each committed entry, with the term of the node that first announced it.
    committed: Vec<(Entry, u64)>,
    pub members: Members,
    /// The first list that named each node. No forced start takes that out of its settings.
    joined: BTreeMap<NodeId, Members>,
    /// Each term's leader and its nonce.
    leaders: BTreeMap<u64, (NodeId, u64)>,
    /// Every entry ever written, with a bit for each node that has flushed it.
    flushed_by: BTreeMap<LogId, (Entry, u64)>,
}

impl History {
    pub fn new(first: Entry, members: Members) -> Self {
        let flushed_by = BTreeMap::from([(first.id, (first.clone(), u64::MAX))]);
        let joined = members.ids().map(|id| (id, members.clone())).collect();
        Self { committed: vec![(first, 0)], members, joined, leaders: BTreeMap::new(), flushed_by }
    }

    pub fn last_index(&self) -> u64 {
        self.committed.len() as u64
    }

    pub fn terms_led(&self) -> usize {
        self.leaders.len()
    }

    pub fn entries(&self) -> impl DoubleEndedIterator<Item = &Entry> + ExactSizeIterator {
        self.committed.iter().map(|(entry, _)| entry)
    }

    pub fn entry_of_block(&self, number: u64) -> LogId {
        self.entries()
            .rfind(|it| it.block_number() == Some(number))
            .map(|it| it.id)
            .unwrap_or_default()
    }

    /// For an operator's forced start, which gives up what only the lost members hold.
    pub fn forget_after(&mut self, index: u64) {
        self.committed.truncate(index as usize);
        self.members = self.rosters().last().expect("the first entry is one").clone();
    }

    /// The members in a node's settings, which are from when it joined.
    pub fn settings_of(&self, id: NodeId) -> &Members {
        self.joined.get(&id).unwrap_or(&self.members)
    }

    /// Every list of members that has committed.
    pub fn rosters(&self) -> impl Iterator<Item = &Members> {
        self.entries().filter_map(|entry| match &entry.payload {
            Payload::Members(members) => Some(members),
            _ => None,
        })
    }

    /// A node made `entry` itself, on top of `log`.
    pub fn authored(&mut self, author: (NodeId, u64), entry: &Entry, log: &[Entry]) -> Checked {
        let term = entry.id.term;
        match self.leaders.insert(term, author) {
            Some(earlier) => require(earlier == author, Promise::OneLeader, || {
                format!("nodes {} and {} both lead term {term}", earlier.0, author.0)
            }),
            None => {
                let earlier = self.committed.iter().enumerate().filter(|(_, (_, at))| *at < term);
                let lost = earlier.clone().find(|(i, (entry, _))| log.get(*i) != Some(entry));
                require(lost.is_none(), Promise::NeverLost, || {
                    let index = lost.map_or(0, |(i, _)| i + 1);
                    format!("node {} leads term {term} without committed entry {index}", author.0)
                })
            }
        }
    }

    pub fn flushed(&mut self, node: NodeId, entries: &[Entry]) {
        for entry in entries {
            self.flushed_by.entry(entry.id).or_insert_with(|| (entry.clone(), 0)).1 |= 1 << node;
        }
    }

    /// The best committed entry up to `bound` that `node` has flushed. Others may rightly give way.
    pub fn committed_through(&self, node: NodeId, bound: LogId) -> LogId {
        let is_its = |id: &LogId| *id <= bound && self.flushed_by[id].1 >> node & 1 == 1;
        self.committed.iter().map(|it| it.0.id).rfind(is_its).unwrap_or_default()
    }

    pub fn flushed_entry(&self, id: LogId) -> Entry {
        self.flushed_by[&id].0.clone()
    }

    /// `node`, in `term`, announced `entry` as committed. `stored` is its durable log.
    pub fn announced(
        &mut self,
        node: NodeId,
        term: u64,
        entry: &Entry,
        stored: &[Entry],
    ) -> Checked {
        let (id, slot) = (entry.id, entry.id.index as usize - 1);
        require(stored.get(slot) == Some(entry), Promise::Durable, || {
            format!("node {node} announced {id:?} before flushing it")
        })?;
        if let Some((known, _)) = self.committed.get(slot) {
            return require(known == entry, Promise::NeverLost, || {
                format!("node {node} announced {id:?} in place of {:?}", known.id)
            });
        }
        // While members change, either majority may have committed it.
        let needed = match &entry.payload {
            Payload::Members(members) => members.majority(),
            _ => self.members.0.len().saturating_sub(1).max(Members::VOTERS_MIN) / 2 + 1,
        };
        let copies = self.flushed_by.get(&id).map_or(0, |it| it.1);
        let on_leader =
            self.leaders.range(id.term..=term).any(|(_, (it, _))| copies >> it & 1 == 1);
        require(on_leader && copies.count_ones() as usize >= needed, Promise::Durable, || {
            format!("node {node} announced {id:?}, which only nodes {copies:#b} had flushed")
        })?;
        if let Payload::Members(members) = &entry.payload {
            self.members = members.clone();
            for id in members.ids() {
                self.joined.entry(id).or_insert_with(|| members.clone());
            }
        }
        self.committed.push((entry.clone(), term));
        Ok(())
    }
}
