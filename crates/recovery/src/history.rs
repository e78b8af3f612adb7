//! Moving a log's base with a peer's help, while the log may be in use.

use bytes::Bytes;
use forewarn_block::Block;
use forewarn_consensus::LogShape;
use forewarn_log::{Earlier, LogReader};
use forewarn_types::{Entry, NodeId, Payload, Position};

use crate::{CHUNK_BYTES, DonorName, Peer, Result, Standing, ensure, holds, supports};

/// Gives the log one more segment before its first, from a `donor` whose log begins earlier.
pub async fn copy_back(donor: &mut impl Peer, log: &LogReader) -> Result<()> {
    let mut writer = BackWriter::new(donor.id(), log);
    fetch_back(donor, log.base(), |fetched| writer.write(fetched)).await.map(drop)
}

/// Some entries of the segment that follows `after`.
pub struct Fetched {
    after: Position,
    entries: Vec<Entry>,
}

/// The fetching half of [`copy_back`], for the donor's segment up to `end`. Returns where that begins.
pub async fn fetch_back(
    donor: &mut impl Peer,
    end: Position,
    mut take: impl FnMut(Fetched) -> Result<()>,
) -> Result<Position> {
    let (name, after) = (DonorName(donor.id()), donor.segment_start(end).await?);
    ensure!(after.index < end.index, "{name} has no earlier segment");
    let mut next = after.index + 1;
    while next <= end.index {
        let entries = donor.stretch(next..=end.index, false).await?;
        ensure!(!entries.is_empty(), "{name} sent no entries");
        next += entries.len() as u64;
        take(Fetched { after, entries })?;
    }
    Ok(after)
}

/// The writing half, which may have a thread of its own. The log's shape shows the entries to be committed,
/// which a donor that waits for its cluster may not know.
pub struct BackWriter<'a> {
    donor: NodeId,
    log: &'a LogReader,
    shape: LogShape,
    /// The unfinished one, with its last block.
    segment: Option<(Earlier, Option<(u64, Bytes)>)>,
}

impl<'a> BackWriter<'a> {
    pub fn new(donor: NodeId, log: &'a LogReader) -> Self {
        Self { donor, log, shape: log.shape(), segment: None }
    }

    /// The base moves with a segment's last entries.
    pub fn write(&mut self, Fetched { after, entries }: Fetched) -> Result<()> {
        let (name, log) = (DonorName(self.donor), self.log);
        let begin = || log.begin_earlier(after).map(|it| (it, None));
        let (mut segment, mut parent) = self.segment.take().map_or_else(begin, Ok)?;
        // Terms tell entries apart only within one cluster, so the blocks must lead up to this log's.
        let check = |parent: &Option<(u64, Bytes)>, child: &[u8]| {
            let follows =
                parent.as_ref().is_none_or(|it| Block::follows(child, &it.1) != Ok(false));
            ensure!(follows, "{name} has blocks of another chain");
            Ok(())
        };
        for entry in entries.iter().filter(|it| !self.shape.has_withdrawn(it)) {
            if let Payload::Block { number, bytes } = &entry.payload {
                check(&parent, bytes)?;
                parent = Some((*number, bytes.clone()));
            }
        }
        segment.append(&entries)?;
        if !segment.lacking().is_empty() {
            self.segment = Some((segment, parent));
            return Ok(());
        }
        if let Some(child) = parent.as_ref().map(|it| it.0 + 1).filter(|it| *it <= log.end().block)
        {
            check(&parent, &log.block(child)?)?;
        }
        Ok(segment.finish()?)
    }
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

/// What a forced start has done about damage that could not be repaired.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Hole {
    Stays,
    /// The log begins after it, so the peers copy the store instead. As above, no file is removed.
    Passed,
    /// The store can never get past it. The node must start again, and the log then ends there, as if its last
    /// segment were damaged. That start decides what is given up.
    Noted,
}

/// In a start that is forced without the `lost`. A hole that the saved `store` has passed is left behind only if so
/// many `peers` need it that no majority can commit.
pub async fn leave_hole(
    (peers, lost): (&mut [impl Peer], &[NodeId]),
    log: &LogReader,
    store: Position,
    blocks_before: u64,
) -> Result<Hole> {
    let (starts, damage, shape) = (log.starts(), log.all_damage(), log.shape());
    let has_answered = |id| peers.iter().any(|it| it.id() == id);
    // This node is one. Any other may have a sound copy.
    if shape.voters().ids().filter(|id| !lost.contains(id) && !has_answered(*id)).count() > 1 {
        return Ok(Hole::Stays);
    }
    let damaged = || starts.windows(2).filter(|it| damage.contains(&(it[0].index + 1)));
    let is_ahead = |it: &&[Position]| !is_sound(log, it[0].index.max(store.index) + 1, it[1].index);
    // Members may have elected a leader, though none can apply the entry.
    let running = peers.iter().map(|it| it.description()).filter(|it| it.standing.is_running());
    let applied = running.map(|it| it.position.index).max();
    if let Some(span) = damaged().filter(|it| applied < Some(it[1].index)).find(is_ahead) {
        log.note_hole(span[0].index + 1)?;
        tracing::warn!(
            "the store cannot get past damage that no member repairs; the node restarts"
        );
        return Ok(Hole::Noted);
    }
    let mut ends = Vec::new();
    for peer in peers.iter_mut().filter(|it| shape.voters().contains(it.id())) {
        if peer.description().standing.is_running() {
            return Ok(Hole::Stays);
        }
        ends.push(peer.pieces().await?.first().map_or(0, |it| it.last().index));
    }
    for span in damaged().rev() {
        let Some(base) = last_base_in(log, span, store, blocks_before) else { continue };
        // An empty log may yet begin after the hole.
        let is_blocked =
            |last: &&u64| **last > 1 && !is_sound(log, span[0].index.max(**last) + 1, base.index);
        let blocked = ends.iter().filter(is_blocked).count();
        if blocked > 0 && 1 + ends.len() - blocked < shape.voters().majority() {
            match base == span[1] {
                true => log.raise_base(base)?,
                false => log.raise_base_into(base, span[1])?,
            }
            tracing::warn!(
                block = base.block,
                "the log now begins after damage that no member can repair"
            );
            return Ok(Hole::Passed);
        }
    }
    Ok(Hole::Stays)
}

/// The last place in a segment's `span` from which the log still opens the `store`.
fn last_base_in(
    log: &LogReader,
    span: &[Position],
    store: Position,
    blocks_before: u64,
) -> Option<Position> {
    if supports(span[1], store, blocks_before) {
        return Some(span[1]);
    }
    let block = store.block.checked_sub(blocks_before)?.checked_sub(1)?;
    let index = log.index_of_block(block + 1).ok()? - 1;
    (span[0].index < index && index < span[1].index).then_some(Position { index, block })
}

fn is_sound(log: &LogReader, mut first: u64, last: u64) -> bool {
    while first <= last {
        match log.entries(first, CHUNK_BYTES) {
            Ok(entries) => first += entries.len().max(1) as u64,
            Err(error) => return !error.needs_repair(),
        }
    }
    true
}
