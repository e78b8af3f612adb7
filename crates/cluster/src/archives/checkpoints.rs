//! The checkpoints of the state that an archive holds. One counts once a node other than its maker has
//! read it back, and has found the state root of a checked block.

use forewarn_types::{NodeId, tagged};

use super::{Digest, Finding, Reporter, SealId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct CheckpointId {
    /// That of the job which made it.
    #[n(0)]
    pub step: u64,
    #[n(1)]
    pub block: u64,
    /// Of all its objects.
    #[n(2)]
    pub bytes: u64,
    #[cbor(n(3), with = "tagged::bytes")]
    pub digest: Digest,
    /// With periods that reach this block, the archive has every entry up to the checkpoint.
    #[cbor(n(4), default)]
    pub needs_block: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Checkpoints {
    #[n(0)]
    pub newest: Option<CheckpointId>,
    /// It gives way only to one that the archive's periods reach.
    #[n(1)]
    pub older: Option<CheckpointId>,
    /// One that has yet to be read back, and its maker.
    #[n(2)]
    pub offer: Option<(CheckpointId, NodeId)>,
    /// How many periods the archive held when the newest was recorded.
    #[n(3)]
    pub periods: u64,
    /// When that was. Unix time, by the leader's clock.
    #[n(4)]
    pub at_ms: u64,
    /// When they were last read, by the same clock.
    #[cbor(n(5), default)]
    pub read_ms: u64,
}

impl Checkpoints {
    /// A restore reads so many blocks before its checkpoint, at least.
    pub const BLOCKS_BEFORE: u64 = 512;

    /// Those that count, the newest first.
    pub fn kept(&self) -> impl Iterator<Item = CheckpointId> + use<> {
        self.newest.into_iter().chain(self.older)
    }

    pub(super) fn note(&mut self, by: Reporter, finding: Finding, tip: Option<SealId>, at_ms: u64) {
        let (periods, last_block) = tip.map_or((0, 0), |it| (it.period + 1, it.last_block));
        match (finding, self.offer) {
            (Finding::Made(id), None) => self.offer = Some((id, by.id)),
            (Finding::Sound, None) => self.read_ms = at_ms,
            (Finding::Lost(id), None) => {
                let mut sound = self.kept().filter(|it| *it != id);
                (self.newest, self.older) = (sound.next(), sound.next());
                // So that another is due at once, and then a review of the one that is left.
                (self.periods, self.at_ms, self.read_ms) = (0, 0, 0);
            }
            (Finding::Sound, Some((_, maker))) if !by.may_confirm(maker) => {}
            (Finding::Sound, Some((id, _))) => {
                let stays = |it: &CheckpointId| self.older.is_none() || it.block <= last_block;
                let older = self.newest.filter(stays).or(self.older);
                let read_ms = if older.is_some() && self.read_ms == 0 { 0 } else { at_ms };
                *self = Self { newest: Some(id), older, offer: None, periods, at_ms, read_ms };
            }
            _ => self.offer = None,
        }
    }
}

#[test]
fn no_maker_confirms_its_own_and_one_that_the_periods_reach_is_kept() {
    let (mut all, digest) = (Checkpoints::default(), [0; 32]);
    for (block, last_block, older) in
        [(5, 9, None), (15, 9, Some(5)), (25, 9, Some(5)), (35, 29, Some(25))]
    {
        let (id, tip) = (
            CheckpointId { step: block, block, bytes: 1, digest, needs_block: 0 },
            Some(SealId { period: 0, last_block, digest }),
        );
        all.note(1.into(), Finding::Made(id), tip, 0);
        all.note(1.into(), Finding::Sound, tip, 0);
        assert_ne!(all.newest, Some(id));
        all.note(2.into(), Finding::Sound, tip, 0);
        assert_eq!((all.newest, all.older.map(|it| it.block)), (Some(id), older));
    }
}
