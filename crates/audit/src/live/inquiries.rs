//! Gives the second record of a value to a peer of 0.6.0 that has no sums. It can go with cluster version 6.
//!
//! A question names a key and a block, and its answer is a digest of the value after that block. Either may be
//! lost. An answer is *bare* if only this node's store gave it.

use std::time::{Duration, Instant};

use alloy_primitives::{B256, keccak256};
use crossbeam_channel::{Receiver, after, never, select};
use forewarn_ledger::{Ledger, Testimony};
use forewarn_types::wire::Wire;
use forewarn_types::{NodeId, Value};

use super::Cluster;
use super::message::{Inquiry, Message};

/// The asker waits no longer.
const PATIENCE: Duration = Duration::from_secs(1);
/// They take a fraction of the link's queue, which votes share.
pub(super) const OPEN_MAX: usize = 4096;
const LOOK_FOR_BLOCK_EVERY: Duration = Duration::from_millis(1);

fn digest(value: &Value) -> B256 {
    keccak256(value.to_bytes())
}

/// Answers peers until it is `stopped`. A question about a block that is not yet applied waits for it.
pub(super) fn answer(
    ledger: &Ledger,
    cluster: &dyn Cluster,
    asked: &Receiver<(NodeId, Inquiry, Instant)>,
    stopped: &Receiver<()>,
) {
    let mut waiting = Vec::new();
    loop {
        let look = if waiting.is_empty() { never() } else { after(LOOK_FOR_BLOCK_EVERY) };
        select! {
            recv(asked) -> first => waiting.extend(first),
            recv(look) -> _ => {}
            recv(stopped) -> _ => return,
        }
        waiting.extend(asked.try_iter().take(OPEN_MAX));
        waiting.retain(|(.., came)| came.elapsed() < PATIENCE);
        let head = ledger.head_number();
        let due = waiting.extract_if(.., |(_, it, _)| it.block <= head);
        let reads = due.map(|(to, it, _)| (to, it.ticket, ledger.testify(it.block, it.key)));
        let (reads, began) = (Vec::from_iter(reads), Instant::now());
        for (to, ticket, read) in reads.into_iter().take_while(|_| began.elapsed() < PATIENCE) {
            if let Ok(Testimony { value, is_bare }) = read() {
                cluster.send(
                    to,
                    Message::Value { ticket, digest: digest(&value), is_bare }.to_bytes(),
                );
            }
        }
        waiting.truncate(OPEN_MAX);
    }
}
