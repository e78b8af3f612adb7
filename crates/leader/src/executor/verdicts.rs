//! Refusals that rest on state. They are in no block, so no follower checks them. Each waits for two things:
//!
//! 1. **A commit** of an entry appended after it. A deposed leader's state is committed but old, and it would
//!    tell a client "insufficient funds" for a payment that its successor has receipted.
//! 2. **A second record** of each value that it read, in case the leader's cache or store is wrong. Without one
//!    the job is dropped instead, and its client tries again.

use std::mem::take;

use forewarn_protocol::Reply;
use forewarn_types::{Key, Refusal, Value};

use super::Executor;
use crate::ExecutorHost;
use crate::exchange::{Report, Source};

/// A value that the executor took for a key's committed one after that block.
#[derive(Clone, Debug)]
pub struct Premise {
    pub block: u64,
    pub key: Key,
    pub value: Value,
}

pub(crate) struct Verdict {
    source: Source,
    reply: Reply,
    premises: Vec<Premise>,
}

/// Verdicts that have had their commit.
#[derive(Default)]
pub(crate) struct Unvouched {
    /// The host has these premises in hand.
    asked: Vec<Verdict>,
    waiting: Vec<Verdict>,
}

impl Unvouched {
    pub fn len(&self) -> usize {
        self.asked.len() + self.waiting.len()
    }
}

impl Executor {
    /// `reads` are what the refusal rests on, if not on the transaction's own bytes.
    pub(super) fn judge(&mut self, source: Source, refusal: Refusal, reads: Vec<(Key, Value)>) {
        let (reply, block) =
            (Reply::Judged(refusal, self.pending.basis()), self.pending.last_cut());
        // What this term wrote is checked with its block.
        let reads = reads.into_iter().filter(|(key, _)| !self.pending.has_written(key));
        let premises = reads.map(|(key, value)| Premise { block, key, value }).collect();
        self.verdicts.push(Verdict { source, reply, premises });
    }

    /// They have had their commit.
    pub(crate) fn release(&mut self, verdicts: Vec<Verdict>) {
        for verdict in verdicts {
            match verdict.premises.is_empty() {
                false => self.unvouched.waiting.push(verdict),
                true => self.reports.push(Report::Reply(verdict.source, verdict.reply)),
            }
        }
    }

    pub(crate) fn ask_to_vouch(&mut self, host: &mut impl ExecutorHost) {
        let Unvouched { asked, waiting } = &mut self.unvouched;
        if asked.is_empty() && !waiting.is_empty() {
            *asked = take(waiting);
            let premises = asked.iter().flat_map(|it| it.premises.iter().cloned()).collect();
            host.vouch(premises).inspect(|are_true| self.vouched(are_true));
        }
    }

    /// Answers [`ExecutorHost::vouch`].
    pub fn vouched(&mut self, mut are_true: &[bool]) {
        for verdict in take(&mut self.unvouched.asked) {
            let own = are_true.split_off(..verdict.premises.len());
            let is_true = own.is_some_and(|own| !own.contains(&false));
            let reply = if is_true { verdict.reply } else { Reply::Dropped(Refusal::Overloaded) };
            self.reports.push(Report::Reply(verdict.source, reply));
        }
    }
}
