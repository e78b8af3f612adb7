//! What a cluster that is restored to an earlier block keeps of the later orders. Going back a day must
//! not bring back what an operator has ended since.

use anyhow::{Context, Result};
use forewarn_audit::Record;
use forewarn_block::Escrow;
use forewarn_cluster::{Command, Order, Orderer};
use forewarn_types::wire::Wire;
use forewarn_types::{Entry, Moment, Payload, Position};

/// What follows `end` in place of the record's entries, and the last of their terms. It includes their lists
/// of nodes, so that each order meets the state that it met then. The operator's `added` commands come last.
pub fn carried_over(
    record: &dyn Record,
    end: Position,
    added: &[Command],
) -> Result<(Vec<Payload>, u64)> {
    // A list that opened the term would pass for a founding.
    let (mut kept, mut last_term) = (vec![Payload::NoOp], 0);
    // Each block that has yet to pass, with how many entries were kept before it.
    let mut held = Vec::<(u64, usize)>::new();
    let warn = |error: &_| {
        tracing::warn!("{error}. Any orders from there on are lost: see `forewarn orders`")
    };
    for entries in record.entries_after(end.block).map_while(|it| it.inspect_err(warn).ok()) {
        for entry in entries.into_iter().map(|it| it.entry).filter(|it| it.id.index > end.index) {
            last_term = entry.id.term;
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
                Payload::Members(_) => kept.push(payload),
                _ => {}
            }
        }
    }
    kept.extend(added.iter().cloned().map(ordered));
    let last = kept.iter().rposition(|it| matches!(it, Payload::Command(_)));
    kept.truncate(last.map_or(0, |last| last + 1));
    Ok((kept, last_term))
}

pub fn ordered(command: Command) -> Payload {
    Payload::Command(
        Order { by: Orderer::Operator, at_ms: Moment::now().wall_ms, command }.to_bytes(),
    )
}
