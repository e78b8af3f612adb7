//! A checkpoint: the whole state after one block, with all else that a node would need to go on from there.
//!
//! ```text
//! checkpoint   "FWCHKPT" and the version (1), `Checkpoint` with tagged fields, CRC-32 of both
//! part         "FWSTATE" and the version (2), then a zstd frame of keys and values in turn, as the lattice hashes them
//! ```
//!
//! One node makes it, so a second cannot compare bytes. It adds the entries up to the state root instead.

use std::cell::RefCell;

use bytes::Bytes;
use forewarn_block::Lattice;
use forewarn_cluster::ClusterState;
use forewarn_cluster::archives::{CheckpointId, Checkpoints, Finding, Holding};
use forewarn_types::tagged::{self, Raw};
use forewarn_types::wire::{DecodeError, Reader, Wire};
use forewarn_types::{Key, Position, Value};

use crate::archive::{Kind, Name, OBJECT_BYTES_MAX};
use crate::part::OBJECT_BYTES;
use crate::seal::Object;
use crate::tail::{self, Piece};
use crate::{Archive, Error, Result, Seal, Visit, head};

const MAGIC: &[u8; 8] = b"FWCHKPT\x01";
const PART_MAGIC: &[u8; 8] = b"FWSTATE\x02";
/// Keys are hashes, so a higher one gains little.
const ZSTD_LEVEL: i32 = 1;
/// Two of the largest periods. An archive that lacks more is given no tail, if periods are waiting for it.
pub(crate) const TAIL_BYTES_MAX: u64 = 8 << 30;

#[derive(Clone, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Checkpoint {
    #[n(0)]
    pub stored: Stored,
    #[n(1)]
    pub logged: Logged,
    #[n(2)]
    pub(crate) parts: Vec<Object>,
    /// The entries from the archive's last period to here, so that it is of use at once.
    #[cbor(n(3), default)]
    pub(crate) tail: Vec<Piece>,
}

/// What the maker's store had beside the entries. No state root covers it.
#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Stored {
    #[n(0)]
    pub position: Position,
    /// The encoded [`ClusterState`], or nothing before any order.
    #[cbor(n(1), with = "tagged::bytes")]
    pub cluster: Bytes,
    /// The last block that corrected the state root, or 0.
    #[n(2)]
    pub corrected: u64,
}

/// What any node can say of a position from its own log.
#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Logged {
    #[cbor(n(0), with = "tagged::bytes")]
    pub state_root: [u8; 32],
    /// Of up to 256 blocks before, and last of the block itself.
    #[n(1)]
    pub hashes: Vec<Raw<[u8; 32]>>,
    /// The log's shape up to there, with tagged fields.
    #[cbor(n(2), with = "tagged::bytes")]
    pub shape: Bytes,
    /// The encoded genesis, which has no state.
    #[cbor(n(3), with = "tagged::bytes")]
    pub genesis: Bytes,
    /// The index is of no use without it.
    #[cbor(n(4), with = "tagged::bytes")]
    pub salt: [u8; 16],
}

/// What gives a state's entries to its argument, as [`Source::scan`](crate::Source::scan) does.
pub type Scan<'a> = &'a dyn Fn(&mut dyn FnMut(&Key, &Value) -> Result<()>) -> Result<Stored>;

impl From<CheckpointId> for Name {
    fn from(CheckpointId { step, digest, .. }: CheckpointId) -> Self {
        Self { number: step, kind: Kind::Checkpoint, digest }
    }
}

impl Checkpoint {
    /// A restore reads so many blocks before its checkpoint, at least.
    pub const BLOCKS_BEFORE: u64 = Checkpoints::BLOCKS_BEFORE;

    /// Reads no entry.
    pub fn open(archive: &Archive, id: CheckpointId) -> Result<Self> {
        Ok(tagged::unseal(MAGIC, &archive.read(&id.into())?)?)
    }

    /// Gives `take` every entry, and `pace` each part's length. No entry may be believed unless it succeeds.
    pub fn read(
        archive: &Archive,
        id: CheckpointId,
        pace: &dyn Fn(u64) -> Result<()>,
        mut take: impl FnMut(Key, Value),
    ) -> Result<Self> {
        let (checkpoint, mut lattice) = (Self::open(archive, id)?, Lattice::default());
        for (nth, part) in checkpoint.parts.iter().enumerate() {
            pace(part.bytes.into())?;
            checkpoint.read_part(archive, id, nth, |key, value| {
                lattice.add(&key, &value);
                take(key, value);
            })?;
        }
        checkpoint.check_root(&lattice).map(|()| checkpoint)
    }

    pub fn part_count(&self) -> usize {
        self.parts.len()
    }

    /// For reading on many threads. The caller must add the entries up to the state root.
    pub fn read_part(
        &self,
        archive: &Archive,
        id: CheckpointId,
        nth: usize,
        take: impl FnMut(Key, Value),
    ) -> Result<()> {
        Ok(entries(&archive.read(&self.parts[nth].name(id.step, Kind::State))?, take)?)
    }

    /// All its objects, itself among them.
    pub(crate) fn names(&self, id: CheckpointId) -> Vec<Name> {
        let parts = self.parts.iter().map(|it| it.name(id.step, Kind::State));
        parts.chain(self.tail.iter().map(Piece::name)).chain([id.into()]).collect()
    }

    /// After all that it names.
    pub(crate) fn write(
        &self,
        archive: &Archive,
        step: u64,
        needs_block: u64,
    ) -> Result<CheckpointId> {
        let encoded = tagged::seal(MAGIC, self);
        let (block, digest) = (self.stored.position.block, Object::of(&encoded).digest);
        let bytes = self.parts.iter().map(|it| u64::from(it.bytes)).sum();
        let id = CheckpointId { step, block, bytes, digest, needs_block };
        archive.write(&id.into(), encoded.into()).map(|()| id)
    }

    fn check_root(&self, lattice: &Lattice) -> Result<()> {
        let is_right = lattice.digest() == self.logged.state_root;
        is_right.then_some(()).ok_or(Error::WrongState(self.stored.position.block))
    }
}

pub(crate) fn entries(part: &[u8], mut take: impl FnMut(Key, Value)) -> Result<(), DecodeError> {
    let frame = part.strip_prefix(PART_MAGIC).ok_or(DecodeError::TOO_NEW)?;
    // A part ends with a whole entry, and a genesis may have code of any size.
    let length = zstd::zstd_safe::get_frame_content_size(frame).ok().flatten().unwrap_or(0);
    let plain = zstd::bulk::decompress(frame, length.min(OBJECT_BYTES_MAX) as usize)
        .map_err(|_| DecodeError("its compressed entries are malformed"))?;
    let mut reader = Reader::new(&plain);
    while reader.remaining() > 0 {
        take(reader.read()?, reader.read()?);
    }
    Ok(())
}

pub(crate) fn compressed(plain: &[u8]) -> Result<Bytes> {
    Ok([&PART_MAGIC[..], &zstd::bulk::compress(plain, ZSTD_LEVEL)?].concat().into())
}

/// Gives `take` the state as parts.
pub(crate) fn cut(scan: Scan, mut take: impl FnMut(Bytes) -> Result<()>) -> Result<Stored> {
    let mut plain = Vec::new();
    let stored = scan(&mut |key, value| {
        if plain.len() >= OBJECT_BYTES {
            take(compressed(&plain)?)?;
            plain.clear();
        }
        key.encode(&mut plain);
        value.encode(&mut plain);
        Ok(())
    })?;
    take(compressed(&plain)?).map(|()| stored)
}

/// First deletes what earlier jobs made and nothing names. The log takes no report of an earlier step, so
/// that is safe however late it happens.
pub(crate) fn make(
    visit: &Visit,
    archive: &Archive,
    holding: &Holding,
    tail_bytes_max: u64,
) -> Result<CheckpointId> {
    let Visit { job, source, pace, .. } = *visit;
    // An archive has a head from its first period or checkpoint on.
    let is_new = holding.tip.is_none() && holding.checkpoints.newest.is_none();
    head::collect(archive, job.step, holding.checkpoints.kept(), |heads| {
        is_new || heads.values().any(|it| it.id == archive.id())
    })?;
    let write = |kind, bytes: Bytes| {
        let object = Object::of(&bytes);
        pace(object.bytes.into())?;
        archive.write(&object.name(job.step, kind), bytes).map(|()| object)
    };
    let (mut parts, lattice) = (Vec::new(), RefCell::new(Lattice::default()));
    let summed: Scan = &|take| {
        let mut lattice = lattice.borrow_mut();
        source.scan(&mut |key, value| {
            lattice.add(key, value);
            take(key, value)
        })
    };
    let stored = cut(summed, |bytes| write(Kind::State, bytes).map(|it| parts.push(it)))?;
    let (at, tail) = (stored.position, Vec::new());
    let mut checkpoint = Checkpoint { logged: source.logged(at)?, stored, parts, tail };
    checkpoint.check_root(&lattice.borrow())?;

    let tip = holding.tip.map(|it| archive.seal(it)).transpose()?;
    let (after, mut bytes) = (tip.as_ref().map(Seal::end).unwrap_or_default(), 0);
    // The node may have dropped what another archive holds.
    let is_behind = visit.state.iter().any(|it| it.1.periods() > holding.periods());
    // Otherwise only a tail can make it count, and another would be due at once.
    let will_grow = is_behind || source.bounds(holding.periods()).is_ok();
    for piece in tail::cut(source, after, at.index, job.step) {
        if bytes > tail_bytes_max && will_grow || piece.is_err() && is_behind {
            checkpoint.tail.clear();
            return checkpoint.write(archive, job.step, at.block + 1);
        }
        let (piece, object) = piece?;
        bytes += u64::from(write(Kind::Tail, object)?.bytes);
        checkpoint.tail.push(piece);
    }
    checkpoint.write(archive, job.step, after.block)
}

pub(crate) fn review(visit: &Visit, archive: &Archive, holding: &Holding) -> Result<Finding> {
    for id in holding.checkpoints.kept() {
        let read = |name: Name| match archive.read(&name) {
            Err(Error::Damaged(_)) if !archive.is_lost(&name)? => Ok(()),
            read => (visit.pace)(read?.len() as u64),
        };
        let outcome = match read(id.into()) {
            Ok(()) => Checkpoint::open(archive, id)?.names(id).into_iter().try_for_each(read),
            failure => failure,
        };
        match outcome {
            Err(damage @ Error::Damaged(_)) => {
                tracing::warn!("{damage}; its checkpoint will be replaced");
                metrics::counter!("forewarn_archive_damaged_objects_total").increment(1);
                return Ok(Finding::Lost(id));
            }
            read => read?,
        }
    }
    Ok(Finding::Sound)
}

pub(crate) fn check(visit: &Visit, archive: &Archive, id: CheckpointId) -> Result<()> {
    let Checkpoint { stored, logged, tail, .. } =
        Checkpoint::read(archive, id, visit.pace, |_, _| ())?;
    for piece in tail {
        (visit.pace)(archive.read(&piece.name())?.len() as u64)?;
        // What this node has dropped is in a period by now.
        let own = tail::cut(visit.source, piece.after, piece.last_index, piece.step).next();
        if own.is_some_and(|it| it.is_ok_and(|it| it.0 != piece)) {
            return Err(Error::WrongState(id.block));
        }
    }
    if !stored.cluster.is_empty() {
        ClusterState::from_bytes(&stored.cluster)?;
    }
    let is_ours =
        stored.position.block == id.block && logged == visit.source.logged(stored.position)?;
    is_ours.then_some(()).ok_or(Error::WrongState(id.block))
}

#[test]
fn sound_objects_that_do_not_add_up_to_the_root_are_refused() {
    let objects = std::sync::Arc::<crate::testing::Memory>::default();
    let archive = Archive::reach(objects, "cluster", Raw([1; 16])).unwrap();
    let read = |state_root| {
        let logged = Logged { state_root, ..Logged::default() };
        let empty = Checkpoint { stored: Stored::default(), logged, parts: vec![], tail: vec![] };
        let id = empty.write(&archive, 0, 0).unwrap();
        Checkpoint::read(&archive, id, &|_| Ok(()), |_, _| ())
    };
    assert!(read(Lattice::default().digest().0).is_ok());
    assert!(matches!(read([7; 32]), Err(Error::WrongState(0))));
}

#[test]
fn one_has_a_tail_of_any_length_unless_periods_are_waiting_to_reach_it() {
    use forewarn_cluster::archives::{Job, Task};

    let chain = crate::testing::Chain::new(1, 5000, 10);
    let counts = |source: &crate::testing::Chain| {
        let objects = std::sync::Arc::<crate::testing::Memory>::default();
        let archive = Archive::reach(objects, "cluster", Raw([1; 16])).unwrap();
        let job = Job { archive: archive.id(), task: Task::Make, period: 0, step: 0 };
        let (state, pace) = (&Default::default(), &|_| Ok(()));
        let visit = Visit { job, state, archives: &[], source, pace };
        make(&visit, &archive, &Holding::default(), 1).unwrap().needs_block == 0
    };
    assert!(!counts(&chain) && counts(&chain.without_periods()));
}

#[test]
#[should_panic(expected = "known bug cluster-state-has-no-second-record")]
fn one_whose_maker_had_a_wrong_state_of_the_cluster_is_not_confirmed() {
    use forewarn_cluster::archives::{Job, Task};
    use forewarn_cluster::{Command, Order, Orderer};

    let objects = std::sync::Arc::<crate::testing::Memory>::default();
    let archive = Archive::reach(objects, "cluster", Raw([1; 16])).unwrap();
    let job = Job { archive: archive.id(), task: Task::Make, period: 0, step: 0 };
    let (state, source) = (&Default::default(), &crate::testing::Chain::new(1, 3, 10));
    let visit = Visit { job, state, archives: &[], source, pace: &|_| Ok(()) };
    let made = make(&visit, &archive, &Holding::default(), TAIL_BYTES_MAX).unwrap();
    check(&visit, &archive, made).unwrap();

    // No entry of the chain has this order.
    let (mut wrong, mut checkpoint) =
        (ClusterState::default(), Checkpoint::open(&archive, made).unwrap());
    wrong
        .apply(1, &Order { by: Orderer::Operator, at_ms: 0, command: Command::DropWriteSets(2) })
        .unwrap();
    checkpoint.stored.cluster = wrong.to_bytes();
    let id = checkpoint.write(&archive, 0, 0).unwrap();
    assert!(check(&visit, &archive, id).is_err(), "known bug cluster-state-has-no-second-record");
}
