//! A learner: a node that is given committed entries, and takes no other part. A replica runs one.
//!
//! It has no timer and sends nothing, so it cannot stand, vote or acknowledge. Its entries come from a
//! *source*, which may be any node that has them, and which also passes on what it knows of the leader.

use forewarn_types::{Entry, LogId, NodeId};

use crate::Alarm;
use crate::core::{Core, Seat, Standing};
use crate::message::check_sequence;

impl Core {
    /// The last entry that is known to be committed. A source goes on from there.
    pub fn last_committed(&self) -> LogId {
        self.log.id_at(self.known_commit().max(self.decided))
    }

    /// The entry at `index`, or the last if that is earlier, of those that are committed and durable here.
    pub fn committed_at(&self, index: u64) -> LogId {
        self.log.id_at(index.min(self.commit).min(self.writes.durable.index))
    }

    /// What the source knows. `leader` is `None` too while there is no source.
    pub fn hear_source(&mut self, now_ms: u64, term: u64, leader: Option<NodeId>, commit: u64) {
        if self.learns(now_ms, term) {
            self.following.leader = leader;
            self.following.leader_commit = self.following.leader_commit.max(commit);
        }
    }

    /// Takes entries that `source` has committed after `previous`, which this log must reach. The node
    /// stops if it has committed others.
    pub fn learn(&mut self, now_ms: u64, source: NodeId, previous: LogId, entries: Vec<Entry>) {
        let last = entries.last().map_or(previous, |it| it.id);
        if check_sequence(previous, &entries, last.term).is_err() || !self.learns(now_ms, last.term)
        {
            return;
        }
        if self.log.contains(previous) {
            self.following.leader_commit = self.following.leader_commit.max(last.index);
            self.take_entries(source, previous, entries);
        } else if previous.index <= self.last_committed().index {
            self.diverge(Alarm { index: previous.index, leader: source, term: previous.term });
        }
    }

    /// The log has all that was committed before this boot. [`Event::CaughtUp`](crate::Event::CaughtUp)
    /// follows once that is durable.
    pub fn admit_learner(&mut self) {
        if self.config.is_learner && !self.is_trusted() {
            self.standing = Standing::Trusted { admitted_at: self.last_committed() };
        }
    }

    fn learns(&mut self, now_ms: u64, term: u64) -> bool {
        assert!(self.config.is_learner, "a member takes entries only from its leader");
        self.now_ms = now_ms;
        if matches!(self.seat, Seat::Stopped) {
            return false;
        }
        if term > self.term {
            // All that it has matched is committed, and so holds under any leader.
            let following = self.following.clone();
            self.raise_term(term);
            self.following = following;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use forewarn_types::{Member, Members, Payload};

    use super::*;
    use crate::{Boot, Config, Event, LogShape, Output, Past, Voter};

    fn no_op(term: u64, index: u64) -> Entry {
        Entry { id: LogId { term, index }, payload: Payload::NoOp }
    }

    /// Its log has the founding, and an entry of term 2 that may never have committed.
    fn learner() -> Core {
        let members = Members(Vec::from_iter((0..5).map(|id| Member::new(id, "h:1".into()))));
        let mut log = LogShape::default();
        log.push(&Entry { payload: Payload::Members(members), ..no_op(1, 1) });
        log.push(&no_op(2, 2));
        let boot = Boot { nonce: 1, term: 2, log, applied: 1, commit_mark: None, copied: false };
        let config = Config { is_learner: true, ..Config::default() };
        Core::new(config, Voter::new(9, 2, Past::default()), boot, 0)
    }

    /// Lets a minute pass, in which every write is flushed and nothing may be sent.
    fn events(core: &mut Core) -> Vec<Event> {
        let mut events = Vec::new();
        core.tick(core.now_ms + 60_000);
        while let Some(output) = core.output() {
            match output {
                Output::Write { ticket, .. } => core.flushed(core.now_ms, ticket),
                Output::Event(event) => events.push(event),
                Output::Peers(_) => {}
                output => panic!("{output:?}"),
            }
        }
        events
    }

    #[test]
    fn a_learner_replaces_an_uncommitted_end_and_catches_up_without_a_word() {
        let mut core = learner();
        assert_eq!(events(&mut core), []);
        core.learn(0, 3, core.last_committed(), vec![no_op(3, 2), no_op(3, 3)]);
        core.hear_source(0, 4, Some(1), 7);
        assert_eq!(events(&mut core).last(), Some(&Event::Committed(3)));
        core.admit_learner();
        assert_eq!(events(&mut core), [Event::CaughtUp]);
        let status = core.status();
        assert_eq!((status.leader, status.last.term, status.heard_committed), (Some(1), 3, 7));
    }

    #[test]
    fn a_learner_stops_at_a_source_of_another_history() {
        let mut core = learner();
        core.learn(0, 3, core.last_committed(), vec![no_op(2, 2), no_op(2, 3)]);
        events(&mut core);
        core.learn(0, 4, LogId { term: 9, index: 2 }, Vec::new());
        assert!(matches!(events(&mut core)[..], [Event::Diverged(Alarm { index: 2, .. })]));
        assert_eq!(core.status().last, no_op(2, 3).id);
    }
}
