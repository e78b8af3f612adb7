//! One of a gateway's threads: it decodes clients' transactions, recovers their senders, and has
//! them forwarded. It never waits for the disk or runs a contract.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forewarn_evm::precheck_for_any_rules;
use forewarn_types::{Refusal, Transaction};

use super::Shared;
use crate::{Checked, SubmitError, Turn, Verdict};

/// In one turn.
pub(super) const CHECKS_MAX: usize = 128;

/// The ordinary hinters' queue.
#[derive(Default)]
pub(super) struct Unbegun {
    count: usize,
    /// When it was last empty.
    since: Duration,
}

impl Unbegun {
    pub fn add(&mut self, count: usize, now: Duration) {
        if self.count == 0 {
            self.since = now;
        }
        self.count += count;
    }

    pub fn remove(&mut self, count: usize) {
        self.count -= count;
    }

    fn wait(&self, now: Duration) -> Duration {
        if self.count == 0 { Duration::ZERO } else { now.saturating_sub(self.since) }
    }
}

/// Returns whether it needs another turn soon.
pub(super) fn turn(shared: &Shared) -> bool {
    let now = shared.now();
    let hints_wait = shared.unbegun.lock().wait(now);
    let Turn { to_check, late } = shared.door.lock().turn(CHECKS_MAX, hints_wait, now);
    if !late.is_empty() {
        shared.with_gateway(|gateway, _, out| {
            late.into_iter().for_each(|(_, call)| gateway.turn_away(call, out));
        });
    }
    let (raws, calls): (Vec<_>, Vec<_>) = to_check.into_iter().unzip();
    if !raws.is_empty() {
        let begun = shared.now();
        shared.unchecked.add(calls.iter().map(|call| begun.saturating_sub(call.at)).sum(), 1);
        let checked = check(shared, &raws);
        shared.with_gateway(|gateway, now, out| {
            shared.checking.add(now - begun, calls.len());
            for (checked, call) in checked.into_iter().zip(calls) {
                match checked {
                    Ok((checked, Ok(()))) => gateway.submit(checked, call, out),
                    Ok((checked, Err(refusal))) => gateway.refuse(&checked, call, refusal, out),
                    Err(refusal) => {
                        let answer = Err(SubmitError::Refused(refusal));
                        out.verdicts.push((call.client, Verdict::Answer(answer)));
                    }
                }
            }
        });
    }
    shared.flush() | shared.watch_waits() || !shared.door.lock().is_empty()
}

/// Each transaction with its sender, if it has one, and whether any state would make it valid.
type Outcome = Result<(Checked, Result<(), Refusal>), Refusal>;

fn check(shared: &Shared, raws: &[Bytes]) -> Vec<Outcome> {
    let spec = shared.ledger.spec();
    let decoded = Transaction::decode_all_submitted(raws, spec.chain_id);
    let decoded: Vec<_> = decoded.map(|decoded| decoded.map(Arc::new)).collect();
    let door = shared.door.lock();
    let known = Vec::from_iter(decoded.iter().flatten().map(|it| door.sender_of(&it.hash)));
    drop(door);
    let unknown = decoded.iter().flatten().zip(&known).filter(|(_, known)| known.is_none());
    let unknown = Vec::from_iter(unknown.map(|(transaction, _)| &**transaction));
    shared.recoveries.increment(unknown.len() as u64);
    let mut proven = Transaction::prove_senders(&unknown).into_iter();
    let (mut known, fault) = (known.into_iter(), shared.spoiler.fault(std::time::Instant::now()));
    let mut with_sender = |transaction: Arc<Transaction>| {
        let validity = precheck_for_any_rules(spec, &transaction);
        if let Some((sender, proof)) = known.next().flatten() {
            return Ok((Checked { transaction, sender, proof }, validity));
        }
        let proven = proven.next().expect("one for each unknown sender");
        let (sender, proof) =
            proven.map_err(|unsigned| validity.clone().err().unwrap_or(unsigned))?;
        let proof = super::faults::spoil_proof(fault, proof);
        Ok((Checked { transaction, sender, proof }, validity))
    };
    decoded.into_iter().map(|decoded| decoded.and_then(&mut with_sender)).collect()
}
