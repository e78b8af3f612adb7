//! A forced start that keeps a wrong block takes the halt that an archive's head notes. Every node that knew of that
//! may be lost, and the block would then be served. A halt is in no entry, so no log shows that its node heard of it.

use std::fmt::Display;
use std::time::{Duration, Instant};

use forewarn_admin::{Archived, Declined};
use forewarn_archive::{Notes, Saved};
use forewarn_log::LogReader;
use forewarn_recovery::archive_id;
use forewarn_replication::Force;
use forewarn_types::{LogId, NodeId, Versions};

use crate::Node;
use crate::forced::kept_by;
use crate::replica::Replica;

/// The order is repeated ten times a second, and the heads are not read for each.
const READING_LASTS: Duration = Duration::from_millis(Force::LAPSE_MS);

#[derive(Clone)]
pub(crate) struct Reading {
    end: Archived,
    at: Instant,
    halts: Vec<Halt>,
}

#[derive(Clone, Copy)]
struct Halt {
    block: u64,
    /// Without it there is only the number, which another block may have in any log that lacks this one.
    entry: Option<LogId>,
    /// The latest that the head shows.
    term: u64,
    /// From version 6 an order follows each forced start, so the head shows all that came before the halt.
    shows_starts: bool,
}

impl Halt {
    fn noted(notes: &Notes, end: Archived) -> Option<Self> {
        let ordered = notes.decrees.as_ref().map(|it| it.last.term);
        Some(Self {
            block: notes.wrong_block?,
            entry: notes.wrong_entry,
            term: end.term.max(ordered.unwrap_or(0)),
            shows_starts: ordered.is_some() && notes.version >= Versions::SIXTH,
        })
    }

    /// Whether a log that ends with the block `logged` has the wrong one, or may.
    fn is_in(&self, logged: u64, contains: impl FnOnce(LogId) -> bool) -> bool {
        self.entry.map_or(self.block <= logged, contains)
    }

    /// The first of a log's forced `starts` that is known to have come after the halt. If there is a leader, the
    /// order has had its effect, so the last is its own.
    fn next_start(&self, starts: impl Iterator<Item = LogId>, has_leader: bool) -> Option<LogId> {
        let mut later = starts.filter(|it| it.term > self.term);
        if self.shows_starts { later.next() } else { later.last().filter(|_| has_leader) }
    }

    /// Not if that is unknown.
    fn is_given_up(&self, Replica { log, replication, .. }: &Replica) -> bool {
        let has_leader = replication.status().leader.is_some();
        let start = self.next_start(log.shape().forced(), has_leader);
        matches!(kept_by(start, log), Ok(Some((_, kept))) if kept < self.block)
    }
}

impl Node {
    /// If that `end` or this node's log has the block. It tells the others.
    pub(crate) fn take_archived_halt(
        &self,
        end: Archived,
        lost: &[NodeId],
    ) -> Result<(), Declined> {
        let replica = self.replica.get();
        if end.index == 0 && replica.is_none() {
            return Ok(());
        }
        let known = self.archived_halt.lock().clone();
        let known = known.filter(|it| it.end == end && it.at.elapsed() < READING_LASTS);
        let is_fresh = known.is_none();
        let reading = known.map_or_else(|| self.read_halts(end, lost), Ok)?;
        // First, so that a new block is never counted without the forced start that came before it.
        let logged = replica.map_or(0, |it| it.log.end().block);
        let kept =
            reading.halts.iter().filter(|halt| !replica.is_some_and(|it| halt.is_given_up(it)));
        if let Some(halt @ &Halt { block, .. }) =
            kept.min_by_key(|it| (it.block, it.entry.is_none()))
        {
            if let Some(replica) =
                replica.filter(|it| halt.is_in(logged, |id| it.log.shape().contains(id)))
            {
                replica.auditor.halt_for(block);
            } else if block <= end.block && is_fresh {
                // It has yet to open its data, or restarts to copy that block.
                forewarn_audit::add_wrong_block(&self.disk, &self.folder.data(), block)
                    .map_err(failed)?;
            }
        }
        *self.archived_halt.lock() = Some(reading);
        Ok(())
    }

    /// A halt ends the chain, so only the heads with that `end` count.
    fn read_halts(&self, end: Archived, lost: &[NodeId]) -> Result<Reading, Declined> {
        let (places, mut halts) = (self.places(), Vec::new());
        for place in places.all.iter().filter(|it| !lost.contains(&archive_id(it.number))) {
            let objects = place.opened.as_ref().map_err(failed)?;
            for saved in Saved::find_in(objects, [&*places.cluster]).map_err(failed)? {
                let saved = saved.map_err(failed)?;
                let halt = Halt::noted(saved.notes(), end);
                halts.extend(halt.filter(|_| saved.end().index == end.index));
            }
        }
        Ok(Reading { end, at: Instant::now(), halts })
    }
}

/// `None` if the log cannot say.
pub(crate) fn entry_of(block: u64, log: &LogReader) -> Option<LogId> {
    let (index, shape) = (log.index_of_block(block).ok()?, log.shape());
    (index <= shape.last_index).then(|| shape.id_at(index))
}

fn failed(error: impl Display) -> Declined {
    Declined::ForNow(format!("cannot learn whether the archived chain was halted: {error}"))
}

#[test]
fn only_a_start_after_the_halt_can_have_given_up_its_block() {
    let next = |version, ordered, has_leader| {
        let mut decrees = forewarn_cluster::Decrees::default();
        decrees.last.term = ordered;
        let notes =
            Notes { wrong_block: Some(9), version, decrees: Some(decrees), ..Notes::default() };
        let halt = Halt::noted(&notes, Archived { term: 10, index: 1, block: 1 }).unwrap();
        let starts = [10, 20, 30].map(|term| LogId { term, index: term });
        halt.next_start(starts.into_iter(), has_leader).map(|it| it.term)
    };
    for has_leader in [false, true] {
        let found = [1, 20, 30].map(|ordered| next(Versions::SIXTH, ordered, has_leader));
        assert_eq!(found, [Some(20), Some(30), None]);
    }
    assert_eq!(next(5, 1, false), None);
    assert_eq!(next(5, 1, true), Some(30));
}

#[test]
fn a_log_that_ends_with_another_block_of_that_number_takes_no_halt() {
    let at = |term, index| LogId { term, index };
    let notes = Notes { wrong_block: Some(9), wrong_entry: Some(at(3, 12)), ..Notes::default() };
    let halt = Halt::noted(&notes, Archived::default()).unwrap();
    assert!(halt.is_in(9, |last| last == at(3, 12)));
    assert!(!halt.is_in(9, |last| last == at(2, 12)));
}
