//! A thread that checks the pieces of one lane.

use std::sync::Arc;
use std::time::{Duration, Instant};

use forewarn_check::{Finding, Lineage, Subject, check_header};
use forewarn_disk::Priority;
use forewarn_evm::{Machine, Programs};
use forewarn_ledger::Error::Unconfirmed;
use forewarn_ledger::Ledger;
use forewarn_state::Reader;
use forewarn_types::Key;
use metrics::{Counter, counter};

use super::desk::{Desk, Job, Piece};
use super::lane::Lane;
use super::last_words;
use super::pieces::{Wanted, Work};
use super::warming::Warming;
use crate::Error;
use crate::live::before::{Before, Noting};
use crate::live::ordered::check_ordered;
use crate::live::whole::{StateRoots, count};

/// After so many rounds of reads a transaction is still run to find its cold keys. Then it waits for each in turn.
const GUESSING_ROUNDS: usize = 4;
/// Before a vote against a transaction, the log has so long to confirm the values that have no other record.
const ASKING_TIME: Duration = Duration::from_secs(3);

pub(super) enum Outcome {
    Passed,
    Declined,
    Differed(Box<Finding>),
}

impl Outcome {
    /// A task's is the gravest of its pieces'.
    pub fn join(&mut self, other: Self) {
        let gravity = |outcome: &Self| match outcome {
            Self::Passed => 0,
            Self::Declined => 1,
            Self::Differed(_) => 2,
        };
        if gravity(&other) > gravity(self) {
            *self = other;
        }
    }

    pub fn failed(block: u64, error: Error) -> Self {
        match error {
            Error::Difference(difference) => Self::Differed(Box::new(difference.into())),
            error => {
                tracing::warn!("could not audit block {block}: {error}");
                count("failed");
                Self::Declined
            }
        }
    }
}

pub struct Worker {
    desk: Arc<Desk>,
    lane: Lane,
    programs: Programs,
    /// Plain revm, which alone gives verdicts.
    machine: Option<Machine>,
    /// Made for the first transaction that needs it.
    warming: Option<Warming>,
    reader: Reader,
    roots: StateRoots,
    /// Transactions without their hint's values, and with them.
    checked: [Counter; 2],
}

impl Worker {
    /// Returns when the desk is closed.
    pub fn run(desk: Arc<Desk>, programs: Programs, lane: Lane) {
        lane.niceness().set();
        let checked = ["read", "hint"]
            .map(|it| counter!("forewarn_audit_transactions_total", "values" => it));
        let (reader, roots) = (desk.ledger.state().reader(), StateRoots::default());
        let mut worker =
            Self { desk, lane, programs, machine: None, warming: None, reader, roots, checked };
        while let Some(Piece { job, work }) = worker.desk.queues[lane as usize].pop() {
            last_words::begin(&job);
            let (kind, taken) = (work.kind(), Instant::now());
            let outcome = worker.check(&job, work);
            let outcome = outcome.unwrap_or_else(|it| Outcome::failed(job.task.block.number, it));
            job.end_piece(outcome, kind, taken);
            // A machine keeps the memory of its largest transaction.
            worker.machine.take_if(|_| lane == Lane::Costly);
        }
    }

    fn check(&mut self, job: &Job, work: Work) -> Result<Outcome, Error> {
        let (ledger, block) = (&self.desk.ledger, job.lineage.block());
        match work {
            _ if self.desk.is_moot(job) => {
                return Ok(Outcome::Declined);
            }
            Work::Transactions(_, wanted) => return self.check_transactions(job, wanted),
            Work::Header => {
                check_header(block)?;
                check_ordered(ledger, &job.lineage)?;
            }
            Work::Writes(part) => _ = job.lineage.claims().change(part),
            Work::StateRoot => self.roots.check(ledger, &job.lineage)?,
        }
        Ok(Outcome::Passed)
    }

    fn check_transactions(&mut self, job: &Job, wanted: Vec<Wanted>) -> Result<Outcome, Error> {
        let ledger = &self.desk.ledger;
        let (lineage, is_moot) = (&job.lineage, || self.desk.is_moot(job));
        let hinted = wanted.iter().filter_map(|it| it.1.as_ref()?.reads.as_ref()).count();
        self.checked[0].increment((wanted.len() - hinted) as u64);
        self.checked[1].increment(hinted as u64);
        let mut subjects = Subject::identify(ledger.spec().chain_id, lineage, wanted)?;
        let mut before = Before::new(ledger, lineage, Priority::Needed);
        before.gives_up = &is_moot;
        // Every read from here on is of this block's state, or a later one's.
        let applied = ledger.head_number();
        let mut unready = Vec::new();
        for subject in &subjects {
            if before.want(subject.likely_reads(lineage))? {
                unready.push(subject.index());
            }
        }
        let machine = self.machine.get_or_insert_with(|| Machine::for_checks(ledger.spec()));
        let mut warm = |subjects: &[&Subject], scouts, before: &mut Before| -> Result<(), Error> {
            if subjects.is_empty() {
                return Ok(before.read_misses(&mut self.reader)?);
            }
            let new = || Warming::new(ledger, &self.programs, self.lane);
            let warming = self.warming.get_or_insert_with(new);
            warming.warm((subjects, scouts), lineage, (applied, before), &mut self.reader).map(drop)
        };
        let cold = Vec::from_iter(subjects.iter().filter(|subject| subject.is_cold()));
        if !cold.is_empty() {
            warm(&cold, false, &mut before)?;
        }
        // The others run first, so that whatever they miss is read in the same wait.
        let mut waiting =
            Vec::from_iter(subjects.extract_if(.., |it| unready.contains(&it.index())));
        for round in 0.. {
            before.may_guess = round <= GUESSING_ROUNDS;
            let unrun = waiting.len();
            for subject in subjects {
                if before.has_given_up || is_moot() {
                    return Ok(Outcome::Declined);
                }
                last_words::reach(subject.index());
                match (subject.check(lineage, machine, (applied, &mut before)), before.was_exact()?)
                {
                    (_, false) => waiting.push(subject),
                    (Ok(()), true) => {}
                    (Err(finding), true)
                        if is_own_fault(ledger, lineage, machine, subject.index(), &finding) =>
                    {
                        return Ok(Outcome::Declined);
                    }
                    (Err(finding), true) => {
                        job.blame(subject.index(), false);
                        return Ok(Outcome::Differed(finding.into()));
                    }
                }
            }
            if waiting.is_empty() {
                break;
            }
            warm(&Vec::from_iter(&waiting[unrun..]), true, &mut before)?;
            subjects = std::mem::take(&mut waiting);
        }
        Ok(Outcome::Passed)
    }
}

/// Whether a value that this node has for the transaction is disputed, or unconfirmed. It then repairs or scans itself, and
/// its word must not count: two followers that are wrong alike would have a right block withdrawn.
fn is_own_fault(
    ledger: &Ledger,
    lineage: &Lineage,
    machine: &mut Machine,
    index: usize,
    finding: &Finding,
) -> bool {
    if !ledger.confirms_reads() {
        return false;
    }
    let (applied, before) = (ledger.head_number(), Before::new(ledger, lineage, Priority::Needed));
    let mut state = Noting { before, read: Default::default() };
    // With no hint's values, so that each key is asked for.
    for subject in
        Subject::identify(ledger.spec().chain_id, lineage, [(index, None)]).iter().flatten()
    {
        let _ = subject.check(lineage, machine, (applied, &mut state));
    }
    if ledger.finds_own_fault(state.read.iter().copied()) {
        return true;
    }
    // In a dispute, or with no second record, it takes the log's word. A wrong block waits meanwhile.
    let start =
        |key: &Key| (ledger.state().has_second_record(key), ledger.confirm_at(applied, *key));
    let reads = Vec::from_iter(finding.doubted.iter().chain(&state.read).map(start));
    let began = Instant::now();
    let is_disputed =
        reads.into_iter().any(|(is_covered, read)| match began.elapsed() < ASKING_TIME {
            // That has asked for a scan, which decides.
            true => matches!(read(), Err(Unconfirmed { .. })),
            false => !is_covered,
        });
    is_disputed || ledger.is_unsound()
}

#[cfg(test)]
mod tests;
