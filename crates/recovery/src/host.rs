//! What a start needs besides its disk. The node's futures block, and the simulation's wait their turn.

#![expect(async_fn_in_trait, reason = "a start never leaves its thread")]

use std::cmp::Reverse;
use std::ops::RangeInclusive;
use std::path::Path;

use forewarn_consensus::Piece;
use forewarn_log::{Base, LogReader};
use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};
use forewarn_types::{Entry, LogId, Members, NodeId, Position};

use crate::{Failure, Order, Result, Source, Survey};

/// Most methods carry out the [`Action`](crate::Action) of the same name. Those with a body are for
/// files that a host need not have: the store's parts.
pub trait Host {
    type Peer: Peer;
    type Store;

    fn now_ms(&self) -> u64;
    async fn sleep(&self, ms: u64);
    /// The [voter's](forewarn_consensus::Voter::order). It lets the start give up damaged entries of which
    /// none but the lost could have a copy, or the unreadable sectors of those that are named but run.
    fn order(&self) -> Option<Order>;

    /// The peers that answer, and stand no worse than `worst`. Any order of equals is kept.
    async fn search(&self, applied: u64, worst: Standing, reach: Reach) -> Vec<Self::Peer>;
    /// Each shared archive, with its last entry. One whose chain `log` shows to be another is a failure.
    async fn archives(&self, log: &LogReader) -> Vec<Result<(Self::Peer, LogId)>>;
    /// Whom to call from now on, besides those in the settings and any node that has dialled this one.
    fn set_members(&self, members: Members);
    /// Answer peers' calls from `source`, as [`Standing::Opening`].
    fn serve_log(&self, source: Source);

    fn survey(&self) -> Result<Survey>;
    /// Returns the candidate's position, if it made one.
    async fn fetch_state(
        &self,
        donor: &mut Self::Peer,
        keeps_store: bool,
    ) -> Result<Option<Position>>;
    fn install(&self, log: &LogReader) -> Result<()>;
    fn open_store(&self, log: &LogReader) -> Result<Self::Store>;
    async fn repair_entry(&self, log: &LogReader, index: u64) -> Result<()>;

    /// Fails with [`Cause::Seam`](crate::Cause::Seam), if that applies.
    fn check_seam(&self, _log: &LogReader) -> Result<()> {
        Ok(())
    }

    fn tidy(&self) -> Result<()> {
        Ok(())
    }

    fn check_parts(&self) -> Vec<String> {
        Vec::new()
    }

    fn discard(&self, _file: &Path, _damage: &Failure) -> Result<()> {
        Ok(())
    }

    fn make_room(&self) {}

    /// Returns the candidate's position, if it made one.
    fn link_genesis(&self) -> Result<Option<Position>> {
        Ok(None)
    }

    fn take_back_parts(&self) -> Result<()> {
        Ok(())
    }

    /// Removes what the open store no longer needs.
    fn finish(&self) -> Result<()> {
        Ok(())
    }

    /// Long `work` has reached entry `done` of `total`.
    fn progress(&self, _work: &'static str, _done: u64, _total: u64) {}
}

/// An open call. The other end answers from its [`Source`].
pub trait Peer {
    fn id(&self) -> NodeId;
    fn description(&self) -> Description;
    /// Brings [`Self::description`] up to date.
    async fn describe(&mut self, applied: u64) -> Result<()>;
    async fn entries(&mut self, first: u64, committed: bool) -> Result<Vec<Entry>>;
    async fn pieces(&mut self) -> Result<Vec<Piece>>;
    async fn run(&mut self, first: LogId) -> Result<Vec<Entry>>;
    async fn rosters(&mut self) -> Result<Vec<Members>>;
    async fn has_unread(&mut self) -> Result<bool>;
    async fn base_before(&mut self, block: u64) -> Result<Base>;
    /// Of the segment that has the entry at `end`.
    async fn segment_start(&mut self, end: Position) -> Result<Position>;

    /// Of any entry that it has.
    async fn newest_term(&mut self) -> Result<u64> {
        Ok(self.pieces().await?.iter().map(|piece| piece.last().term).max().unwrap_or(0))
    }

    /// The first few of these entries. The rest will be asked for next, so a call may read ahead.
    async fn stretch(
        &mut self,
        wanted: RangeInclusive<u64>,
        committed: bool,
    ) -> Result<Vec<Entry>> {
        let mut entries = self.entries(*wanted.start(), committed).await?;
        entries.retain(|it| wanted.contains(&it.id.index));
        Ok(entries)
    }
}

/// Whom a search waits for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reach {
    /// Enough for a first attempt.
    Near,
    /// Every peer that answers at all, however distant.
    All,
}

/// In the order of preference for a donor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Follower,
    Leader,
    /// What it has applied is committed, but may be old.
    Recovering,
    /// Its data is not whole yet. It gives only log entries, and calls none committed.
    #[default]
    Opening,
}

/// From the asker, by their sites. The donor says it, since an asker with no data knows no sites.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Distance {
    Near,
    /// No member is known to be nearer.
    #[default]
    Any,
    Far,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Description {
    pub standing: Standing,
    pub position: Position,
    /// The log that the asker has yet to apply.
    pub unapplied_bytes: u64,
    /// Where its log begins.
    pub base: Position,
    /// About how much follows that.
    pub log_bytes: u64,
    /// See [`Needs::safe_block`](crate::Needs::safe_block).
    pub safe_block: u64,
    pub distance: Distance,
}

impl Description {
    /// Less is better.
    pub fn rank(&self) -> impl Ord + use<> {
        let position = (self.standing == Standing::Recovering).then_some(self.position);
        (self.standing, Reverse(position), self.distance)
    }
}

impl Standing {
    /// It has caught up, and so holds all that it ever helped to commit.
    pub fn is_running(self) -> bool {
        self < Self::Recovering
    }
}

impl Wire for Description {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend([self.standing as u8, self.distance as u8]);
        let Self { position, unapplied_bytes, base, log_bytes, safe_block, .. } = *self;
        let (applied, log) = ([position.index, position.block], [base.index, base.block]);
        for number in
            [applied, log, [unapplied_bytes, log_bytes]].into_iter().flatten().chain([safe_block])
        {
            put_varint(out, number);
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let standings =
            [Standing::Follower, Standing::Leader, Standing::Recovering, Standing::Opening];
        let standing = standings.get(usize::from(reader.byte()?));
        let distance =
            [Distance::Near, Distance::Any, Distance::Far].get(usize::from(reader.byte()?));
        Ok(Self {
            standing: *standing.ok_or(DecodeError("unknown standing"))?,
            distance: *distance.ok_or(DecodeError("unknown distance"))?,
            position: Position { index: reader.varint()?, block: reader.varint()? },
            base: Position { index: reader.varint()?, block: reader.varint()? },
            unapplied_bytes: reader.varint()?,
            log_bytes: reader.varint()?,
            safe_block: reader.varint()?,
        })
    }
}
