//! What a cluster that is restored to an earlier block keeps of the later orders. Going back a day must
//! not bring back what an operator has ended since.

use anyhow::{Context, Result};
use forewarn_block::Escrow;
use forewarn_cluster::{Command, Order, Orderer};
use forewarn_log::LogReader;
use forewarn_types::wire::Wire;
use forewarn_types::{Entry, LogId, Moment, Payload};

const READ_BYTES: usize = 16 << 20;

/// The entries of `term` that follow `index` in place of those of `source`. They include its lists of
/// nodes, so that each order meets the state that it met then. The operator's `added` commands come last.
pub fn carried_over(
    source: &LogReader,
    index: u64,
    term: u64,
    added: &[Command],
) -> Result<Vec<Entry>> {
    // A list that opened the term would pass for a founding.
    let (mut kept, mut next) = (vec![Payload::Blank], index + 1);
    // Each block that has yet to pass, with how many entries were kept before it.
    let mut held = Vec::<(u64, usize)>::new();
    while next <= source.end().index {
        let entries = match source.entries(next, READ_BYTES).or_else(|_| source.entries(next, 1)) {
            Err(error) if error.needs_repair() => {
                tracing::warn!("{error}. Any orders from there on are lost: see `forewarn orders`");
                break;
            }
            entries => entries?,
        };
        next += entries.len() as u64;
        for entry in entries {
            let passed = Escrow::passed_by(&entry);
            held.retain(|(number, _)| Some(*number) > passed);
            let Entry { id, payload } = entry;
            match payload {
                Payload::Block { number, .. } => held.push((number, kept.len())),
                Payload::Withdraw { .. } => {
                    let first = held.drain(..).next().map_or(kept.len(), |(_, at)| at);
                    kept.extract_if(first.., |it| matches!(it, Payload::Command(_))).for_each(drop);
                }
                Payload::Command(bytes) => {
                    let order = Order::from_bytes(&bytes)
                        .with_context(|| format!("cannot read the backup's entry {}", id.index))?;
                    // A copy, since the entry shares its memory with all that was read.
                    let copy = || Payload::Command(bytes.to_vec().into());
                    kept.extend(order.command.outlives_its_blocks().then(copy));
                }
                Payload::Members(_) | Payload::Replicas(_) => kept.push(payload),
                _ => {}
            }
        }
    }
    let order = |command| Order { by: Orderer::Operator, at_ms: Moment::now().wall_ms, command };
    kept.extend(added.iter().cloned().map(|it| Payload::Command(order(it).to_bytes())));
    let last = kept.iter().rposition(|it| matches!(it, Payload::Command(_)));
    kept.truncate(last.map_or(0, |last| last + 1));
    let entry = |(index, payload)| Entry { id: LogId { term, index }, payload };
    Ok((index + 1..).zip(kept).map(entry).collect())
}
