//! A worker's passes, on committed values.

use std::sync::atomic::Ordering::Relaxed;

use alloy_consensus::Transaction as _;
use alloy_primitives::U256;
use forewarn_types::{Transaction, Value, prefetch};

use super::conclude::RESTLESS;
use super::keys::{Keys, Name};
use super::pass::{Bench, Pass, Source};
use super::{Foreseen, Run, Stage};
use crate::program::digest::Batch;
use crate::program::path::{CODE_DECIDED, Digesting, Path, Read, code_trail};
use crate::program::shelf::Shelf;

/// How many runs ahead the processor is asked for memory.
const AHEAD: usize = 2;

struct Supplied<'a> {
    batch: &'a mut Batch,
    /// Its place among the passes.
    pass: usize,
    /// No later read is wanted.
    last_read: usize,
    ticket: Option<u64>,
}

impl Source for Supplied<'_> {
    const EXACT: bool = false;

    #[inline]
    fn meet(&mut self, at: usize, read: &Read, name: Name, foreseen: &mut Foreseen) -> bool {
        foreseen[at] = name.print();
        at <= self.last_read && read.restless.load(Relaxed) < RESTLESS
    }

    #[inline]
    fn ticket(&self) -> Option<u64> {
        self.ticket
    }

    #[inline]
    fn value<'a>(&'a mut self, keys: &'a Keys, index: usize) -> Option<&'a Value> {
        keys.marks[index].supplied.then(|| &keys.entries[index].1)
    }

    #[inline]
    fn put_off(&mut self, index: usize, step: &Digesting, words: &[U256]) -> bool {
        self.batch.push(step, words, (self.pass, index));
        true
    }
}

/// Takes each run as far as its supplied values allow. There must be a bench for each.
/// `first_ticket` and the next few must never have been used. If it `packs`, each that is then
/// ready gets a kit.
pub fn advance_together(
    runs: &mut [&mut (&mut Run, &Transaction)],
    shelf: &Shelf,
    benches: &mut [Bench],
    batch: &mut Batch,
    first_ticket: u64,
    packs: bool,
) {
    runs.iter().for_each(|(_, transaction)| prefetch(&transaction.envelope));
    let mut passes = Vec::with_capacity(runs.len());
    let benches = seat(runs.iter().map(|(run, _)| run.ticket), benches);
    for (&mut &mut (ref mut run, transaction), bench) in runs.iter_mut().zip(benches) {
        match run.path_to_try(shelf) {
            Some(path) => {
                let env = run.env;
                run.keys.forget_turn();
                passes.push((Pass::new(run, path, bench, transaction, shelf, env), true));
            }
            None => run.stage = Stage::Left,
        }
    }
    let fetch = |(pass, _): &(Pass, bool)| {
        pass.run.prefetch();
        prefetch(&pass.transaction.envelope.input()[..]);
    };
    passes.iter().take(AHEAD).for_each(fetch);
    let mut ahead = AHEAD..;
    while passes.iter().any(|(_, moving)| *moving) {
        for at in 0..passes.len() {
            ahead.next().and_then(|at| passes.get(at)).into_iter().for_each(fetch);
            let (pass, moving @ true) = &mut passes[at] else { continue };
            // Until a wary run knows the callee's code, it wants only what every path does.
            let is_guess = pass.run.wary && pass.run.supplied() == 0;
            let last_read = if is_guess {
                pass.path.ending.sender.max(pass.path.ending.coinbase)
            } else {
                u16::MAX
            };
            let ticket = (!is_guess).then_some(first_ticket + at as u64);
            *moving =
                pass.go(&mut Supplied { batch, pass: at, last_read: last_read.into(), ticket });
            if !*moving {
                pass.run.stage = pass.stage();
                *moving = pass.tries_next_nonce();
                if packs && !*moving && pass.run.stage == Stage::Ready {
                    pass.run.kit = pass.pack();
                }
            }
        }
        batch.finish(|(pass, digest), output| passes[pass].0.deliver(digest, output));
    }
}

/// A bench for each run: the one where its pass waits, or else a free one, or the one that has waited longest.
fn seat(tickets: impl Iterator<Item = Option<u64>>, benches: &mut [Bench]) -> Vec<&mut Bench> {
    let mut left = Vec::from_iter(benches);
    let own = tickets.map(|ticket| {
        let at = ticket.and_then(|_| left.iter().position(|bench| bench.waiting() == ticket));
        at.map(|at| left.remove(at))
    });
    let own: Vec<_> = own.collect();
    left.sort_by_key(|bench| bench.waiting());
    let mut left = left.into_iter();
    own.into_iter().filter_map(|own| own.or_else(|| left.next())).collect()
}

impl Run {
    fn path_to_try<'s>(&mut self, shelf: &'s Shelf) -> Option<&'s Path> {
        let path = shelf.path(self.path)?;
        if !self.wary || self.supplied() == 0 {
            return Some(path);
        }
        let trail = code_trail(self.keys.entries[0].1.account().code_hash);
        if trail == path.code_trail() {
            return Some(path);
        }
        shelf.likeliest(path.shape, CODE_DECIDED, trail).inspect(|path| self.take_path(path))
    }
}

impl Pass<'_> {
    fn stage(&mut self) -> Stage {
        let keys = &mut self.run.keys;
        keys.wanted = keys.entries.len();
        if self.bench.is_abandoned() {
            Stage::Left
        } else if keys.supplied < keys.wanted {
            Stage::Reading
        } else if self.departure.is_some()
            || (self.unknown.is_empty() && self.gas_at_end().is_none())
        {
            Stage::Left
        } else {
            self.order_writes();
            Stage::Ready
        }
    }
}
