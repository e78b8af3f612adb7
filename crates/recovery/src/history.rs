//! Moving a log's base with a peer's help, while the log may be in use.

use std::ops::RangeInclusive;

use bytes::Bytes;
use forewarn_block::Block;
use forewarn_log::LogReader;
use forewarn_types::{Entry, NodeId, Payload, Position};

use crate::{DonorName, Peer, Result, Standing, ensure, holds};

/// Gives the log one more segment before its first, from a `donor` whose log begins earlier.
pub async fn copy_back(donor: &mut impl Peer, log: &LogReader) -> Result<()> {
    let after = donor.segment_start(log.base()).await?;
    write_back(donor.id(), log, after, async |lacking| donor.stretch(lacking, false).await).await
}

/// The writing half of [`copy_back`], for the segment that follows `after`. `next` gives the first of the
/// entries that it lacks. The shape shows them to be committed, which a donor that waits for its cluster may
/// not know.
pub async fn write_back(
    donor: NodeId,
    log: &LogReader,
    after: Position,
    mut next: impl AsyncFnMut(RangeInclusive<u64>) -> Result<Vec<Entry>>,
) -> Result<()> {
    let (name, shape) = (DonorName(donor), log.shape());
    let mut segment = log.begin_earlier(after)?;
    // Terms tell entries apart only within one cluster, so the blocks must lead up to this log's.
    let mut parent: Option<(u64, Bytes)> = None;
    let check = |parent: &Option<(u64, Bytes)>, child: &[u8]| {
        let follows = parent.as_ref().is_none_or(|it| Block::follows(child, &it.1) != Ok(false));
        ensure!(follows, "{name} has blocks of another chain");
        Ok(())
    };
    while !segment.lacking().is_empty() {
        let entries = next(segment.lacking()).await?;
        ensure!(!entries.is_empty(), "{name} sent no entries");
        for entry in entries.iter().filter(|it| !shape.has_withdrawn(it)) {
            if let Payload::Block { number, bytes } = &entry.payload {
                check(&parent, bytes)?;
                parent = Some((*number, bytes.clone()));
            }
        }
        segment.append(&entries)?;
    }
    if let Some(child) = parent.as_ref().map(|it| it.0 + 1).filter(|it| *it <= log.end().block) {
        check(&parent, &log.block(child)?)?;
    }
    Ok(segment.finish()?)
}

/// For a sealed segment, which holds `index`, that could not be repaired. If the `peers` have all left its
/// start to the archives, this log begins after it from now on. Returns whether it does.
///
/// No file is removed. The rest of the segment is copied again like any history, and a store that the log
/// no longer [supports](crate::supports) is replaced at the next start.
pub async fn skip_damage(peers: &mut [impl Peer], log: &LogReader, index: u64) -> Result<bool> {
    let starts = log.starts();
    let Some(&[after, end]) = starts.windows(2).find(|it| index <= it[1].index) else {
        return Ok(false);
    };
    if index <= after.index || peers.iter().any(|it| it.description().base.index <= after.index) {
        return Ok(false);
    }
    let shape = log.shape();
    ensure!(end.index <= shape.last_index, "the log has just been cut");
    for peer in peers {
        let it = peer.description();
        if it.standing <= Standing::Recovering
            && holds(it.base, it.safe_block)
            && end.index <= it.position.index
            && peer.pieces().await?.first().is_some_and(|it| it.holds(shape.id_at(end.index)))
        {
            log.raise_base(end)?;
            tracing::warn!(block = end.block, "the log now begins after damage that is archived");
            return Ok(true);
        }
    }
    Ok(false)
}
