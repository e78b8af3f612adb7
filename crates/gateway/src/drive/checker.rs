//! One of a gateway's threads: it decodes clients' transactions, recovers their senders, and has
//! them forwarded. It never waits for the disk or runs a contract.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use forewarn_evm::precheck_for_any_rules;
use forewarn_types::{Refusal, Transaction};

use super::Shared;
use super::waiting::Waiting;
use crate::{Call, Checked, SubmitError, Verdict};

/// A call's memory while it waits to be checked, besides its transaction.
pub(super) const OVERHEAD_BYTES: usize = 256;

pub(super) enum Work {
    Check(Bytes, Call<Waiting>),
    /// The gateway has something to send.
    Flush,
}

/// Returns whether it needs another turn soon.
pub(super) fn turn(shared: &Shared, batch: Vec<Work>) -> bool {
    let calls = batch.into_iter().filter_map(|work| match work {
        Work::Check(raw, call) => Some((raw, call)),
        Work::Flush => None,
    });
    let (raws, calls): (Vec<_>, Vec<_>) = calls.unzip();
    if !raws.is_empty() {
        let bytes = raws.iter().map(|raw| raw.len() + OVERHEAD_BYTES);
        shared.unchecked_bytes.fetch_sub(bytes.sum(), Relaxed);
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
    shared.flush() | shared.watch_waits()
}

/// Each transaction with its sender, if it has one, and whether any state would make it valid.
type Outcome = Result<(Checked, Result<(), Refusal>), Refusal>;

fn check(shared: &Shared, raws: &[Bytes]) -> Vec<Outcome> {
    let spec = shared.ledger.spec();
    let decoded = Transaction::decode_all_submitted(raws, spec.chain_id);
    let decoded: Vec<_> = decoded.map(|decoded| decoded.map(Arc::new)).collect();
    let signed: Vec<_> = decoded.iter().flatten().map(|transaction| &**transaction).collect();
    let mut senders = Transaction::prove_senders(&signed).into_iter();
    let fault = shared.spoiler.fault(std::time::Instant::now());
    let mut with_sender = |transaction: Arc<Transaction>| {
        let validity = precheck_for_any_rules(spec, &transaction);
        let proven = senders.next().expect("one for each decoded transaction");
        let (sender, proof) =
            proven.map_err(|unsigned| validity.clone().err().unwrap_or(unsigned))?;
        let proof = super::faults::spoil_proof(fault, proof);
        Ok((Checked { transaction, sender, proof }, validity))
    };
    decoded.into_iter().map(|decoded| decoded.and_then(&mut with_sender)).collect()
}
