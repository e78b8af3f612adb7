//! Judges a record against each promise. It does no I/O, and knows of the ledger only what its
//! manual says.
//!
//! The chain that the nodes serve at the end gives the order of transactions, and the gas in their
//! receipts is taken on trust. Everything else is worked out here, and compared.

mod answers;
mod estimates;
mod failures;
mod feeds;
mod finals;
mod history;
mod orders;
mod queries;
mod restores;
mod successes;
#[cfg(test)]
mod tests;
mod time;
mod troubles;
mod walks;

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Result, bail};
use clap::ValueEnum;
use foldhash::HashMap;
use serde::Serialize;

use self::history::History;
use self::orders::Orders;
use super::record::{Answer, Event};
use crate::world::name_of;

const EXAMPLES_MAX: usize = 3;
/// In the record's microseconds.
const SECOND: u64 = 1_000_000;

/// docs/promises.md says what each one means.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Promise {
    Durable,
    Replayable,
    AtMostOnce,
    ExactReads,
    AdvisoryHints,
    CaughtUpFirst,
    SuccessMeansCommitted,
    TrueTime,
    FinalAnswers,
    MoneyConserved,
    RefusalsRestOnCommits,
    RefusedIsNotApplied,
    ResubmissionIsSafe,
    PendingCoversReceipts,
    SubscriptionsSkipNothing,
    FiltersMissNothing,
    LogsAreExact,
    CallsSeeTheirBlock,
    EstimatesAreEnough,
    BatchReadsOneBlock,
    StatementsAreExact,
    CursorsResume,
    NoFalseNone,
    RulesHold,
    EndedKeysStayEnded,
    ArchivesRestore,
    ServesWhenWell,
    ComesBack,
}

/// These need a closed cluster, an archive, or a calm time on a machine that is not too busy. A verdict names
/// each only if it was checked.
const OCCASIONAL: [Promise; 3] =
    [Promise::EndedKeysStayEnded, Promise::ArchivesRestore, Promise::ServesWhenWell];

/// Whether a submission's error code is a verdict: geth's for an invalid transaction, or
/// EIP-7966's for a nonce gap.
pub(super) fn is_refusal(code: i64) -> bool {
    matches!(code, -32_000 | 6)
}

#[derive(Default, Serialize)]
pub(super) struct Verdict {
    pub seed: u64,
    faults: BTreeMap<String, u64>,
    /// How submissions were answered.
    answers: BTreeMap<String, u64>,
    applied: usize,
    seconds: f64,
    /// The longest time without a receipt from a newer block.
    pause_max_seconds: f64,
    /// Nodes on which `verify` found bits that we had flipped, and that they had not yet repaired.
    unrepaired: Vec<usize>,
    promises: BTreeMap<Promise, Finding>,
}

#[derive(Default, Serialize)]
struct Finding {
    checks: u64,
    broken: u64,
    examples: Vec<String>,
}

pub(super) fn judge(events: &[Event]) -> Result<Verdict> {
    let opening = events.iter().find_map(|event| match event {
        Event::Opening(opening) => Some(opening),
        _ => None,
    });
    let Some(opening) = opening else { bail!("the record has no opening") };
    let promises = Promise::value_variants().iter().filter(|it| !OCCASIONAL.contains(it));
    let promises = promises.map(|&it| (it, Finding::default())).collect();
    let mut verdict = Verdict { seed: opening.seed, promises, ..Verdict::default() };
    let history = History::new(opening, events, &mut verdict)?;
    time::blocks(&history, &mut verdict);
    finals::all(&history, events, &mut verdict);
    failures::all(&history, events, &mut verdict);
    let orders = Orders::new(&history, events);
    orders.rules(&history, &mut verdict);

    // A start is written before its process exists, so before any answer from that process.
    let mut starts = HashMap::<usize, Vec<u64>>::default();
    for event in events {
        match event {
            Event::Signed(signed) => {
                answers::transaction(&history, &history.transactions[&signed.id], &mut verdict);
            }
            Event::Sent(sent) => *verdict.answers.entry(kind_of(&sent.answer)).or_default() += 1,
            Event::LookedUp(looked) => answers::lookup(&history, looked, &mut verdict),
            Event::Read(read) => answers::read(&history, read, &starts, &mut verdict),
            Event::Feed(feed) => feeds::feed(&history, feed, &mut verdict),
            Event::Logs(logs) => queries::logs(&history, logs, &mut verdict),
            Event::Called(called) => queries::call(&history, called, &mut verdict),
            Event::Estimated(estimated) => estimates::estimate(&history, estimated, &mut verdict),
            Event::Traced(traced) => queries::trace(&history, traced, &mut verdict),
            Event::Batch(batch) => queries::batch(&history, batch, &mut verdict),
            Event::Walk(walk) => walks::walk(&history, walk, &mut verdict),
            Event::Knocked(knocked) => orders.knock(&history, knocked, &mut verdict),
            Event::Restored(restored) => {
                restores::restore(&history, &orders, restored, &mut verdict)
            }
            Event::Restarted { at, node, cause } => {
                verdict.check(Promise::ComesBack, cause.is_some(), || {
                    format!("by {at}, node {node} had restarted itself for no known cause")
                });
            }
            Event::Closing(read) => {
                verdict.check(Promise::ComesBack, true, String::new);
                answers::read(&history, read, &starts, &mut verdict);
                answers::totals(&history, read, &mut verdict);
            }
            Event::Fault { kind, .. } => *verdict.faults.entry(kind.clone()).or_default() += 1,
            Event::Started { at, node } => starts.entry(*node).or_default().push(*at),
            Event::Outage { at, what } => {
                verdict.check(Promise::ComesBack, false, || format!("at {at}, {what}"));
            }
            Event::Audited { node, flipped: true, complaint: Some(_) } => {
                verdict.unrepaired.push(*node);
            }
            Event::Audited { complaint, .. } => {
                let what = || complaint.clone().unwrap_or_default();
                verdict.check(Promise::Replayable, complaint.is_none(), what);
            }
            Event::Opening(_) | Event::Status(_) | Event::Block(_) | Event::Failed(_) => {}
            Event::CaughtUp { .. }
            | Event::Whole { .. }
            | Event::Shaken { .. }
            | Event::Unwatched => {}
            Event::Paused { .. }
            | Event::Killed { .. }
            | Event::Declined { .. }
            | Event::Ruled { .. }
            | Event::Dismissed { .. } => {}
        }
    }
    for transaction in history.transactions.values() {
        successes::transaction(&history, transaction, &mut verdict);
    }
    verdict.applied = history.transactions.values().filter(|it| it.place.is_some()).count();
    // A ledger that does nothing breaks no other promise.
    verdict.check(Promise::ComesBack, verdict.applied > 0, || "nothing was applied".into());
    let gaps = history.receipted.0.windows(2).map(|pair| (pair[1].0 - pair[0].0) as f64 / 1e6);
    (verdict.seconds, verdict.pause_max_seconds) = (gaps.clone().sum(), gaps.fold(0.0, f64::max));
    Ok(verdict)
}

fn kind_of(answer: &Answer) -> String {
    match answer {
        Answer::Receipt(_) => "receipt",
        Answer::Hash(_) => "hash",
        Answer::Duplicate(_) => "duplicate",
        Answer::Error { message, .. } => message.split([':', ';']).next().unwrap_or_default(),
        Answer::Silence => "no answer",
    }
    .to_owned()
}

impl Verdict {
    fn check(&mut self, promise: Promise, held: bool, what: impl FnOnce() -> String) {
        let finding = self.promises.entry(promise).or_default();
        finding.checks += 1;
        finding.broken += u64::from(!held);
        if !held && finding.examples.len() < EXAMPLES_MAX {
            finding.examples.push(what());
        }
    }

    pub fn broken(&self) -> Vec<Promise> {
        self.promises.iter().filter(|(_, it)| it.broken > 0).map(|(&promise, _)| promise).collect()
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { seed, applied, seconds, pause_max_seconds, .. } = self;
        let faults: u64 = self.faults.values().sum();
        writeln!(
            out,
            "Seed {seed}: {faults} faults, and {applied} transactions applied in {seconds:.0} s. \
             The longest pause was {pause_max_seconds:.1} s."
        )?;
        self.answers.iter().try_for_each(|(kind, count)| writeln!(out, "{count:>10}  {kind}"))?;
        for (promise, Finding { checks, broken, examples }) in &self.promises {
            let name = name_of(promise);
            match (checks, broken) {
                (0, _) => writeln!(out, "{name:<27} not checked")?,
                (_, 0) => writeln!(out, "{name:<27} held in {checks} checks")?,
                _ => writeln!(out, "{name:<27} BROKEN in {broken} of {checks} checks")?,
            }
            examples.iter().try_for_each(|example| writeln!(out, "    {example}"))?;
        }
        Ok(())
    }
}
