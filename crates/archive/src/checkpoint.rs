//! A checkpoint: the whole state after one block, with all else that a node would need to go on from there.
//!
//! ```text
//! checkpoint   "FWCHKPT" and the version (1), `Checkpoint` with tagged fields, CRC-32 of both
//! part         "FWSTATE" and the version (1), then keys and values in turn, as the lattice hashes them
//! ```
//!
//! One node makes it, so a second cannot compare bytes. It adds the entries up to the state root instead.

use bytes::Bytes;
use forewarn_block::Lattice;
use forewarn_cluster::ClusterState;
use forewarn_cluster::archives::{CheckpointId, Checkpoints};
use forewarn_types::tagged::{self, Raw};
use forewarn_types::wire::{DecodeError, Reader, Wire};
use forewarn_types::{Key, Position, Value};

use crate::archive::{Kind, Name};
use crate::part::OBJECT_BYTES;
use crate::seal::Object;
use crate::{Archive, Error, Result, Visit};

const MAGIC: &[u8; 8] = b"FWCHKPT\x01";
const PART_MAGIC: &[u8; 8] = b"FWSTATE\x01";

#[derive(Clone, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Checkpoint {
    #[n(0)]
    pub stored: Stored,
    #[n(1)]
    pub logged: Logged,
    #[n(2)]
    parts: Vec<Object>,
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

impl Checkpoint {
    /// Gives `take` every entry, and `pace` each part's length. No entry may be believed unless it succeeds.
    pub fn read(
        archive: &Archive,
        id: CheckpointId,
        pace: &dyn Fn(u64) -> Result<()>,
        mut take: impl FnMut(Key, Value),
    ) -> Result<Self> {
        let name = Name { number: id.step, kind: Kind::Checkpoint, digest: id.digest };
        let checkpoint: Self = tagged::unseal(MAGIC, &archive.read(&name)?)?;
        let mut lattice = Lattice::default();
        for part in &checkpoint.parts {
            pace(part.bytes.into())?;
            entries(&archive.read(&part.name(id.step, Kind::State))?, |key, value| {
                lattice.add(&key, &value);
                take(key, value);
            })?;
        }
        checkpoint.check_root(&lattice).map(|()| checkpoint)
    }

    fn check_root(&self, lattice: &Lattice) -> Result<()> {
        let is_right = lattice.digest() == self.logged.state_root;
        is_right.then_some(()).ok_or(Error::WrongState(self.stored.position.block))
    }
}

pub(crate) fn entries(part: &[u8], mut take: impl FnMut(Key, Value)) -> Result<(), DecodeError> {
    let mut reader = Reader::new(part.strip_prefix(PART_MAGIC).ok_or(DecodeError::TOO_NEW)?);
    while reader.remaining() > 0 {
        take(reader.read()?, reader.read()?);
    }
    Ok(())
}

/// First deletes what earlier jobs made, but for `kept`. The log takes no report of an earlier step, so
/// that is safe however late it happens.
pub(crate) fn make(visit: &Visit, archive: &Archive, kept: &Checkpoints) -> Result<CheckpointId> {
    let Visit { job, source, pace, .. } = *visit;
    let is_kept = |step| kept.newest.iter().chain(&kept.older).any(|it| it.step == step);
    archive.delete_checkpoints(|step| step < job.step && !is_kept(step))?;
    let write = |kind, bytes: Vec<u8>| {
        let object = Object::of(&bytes);
        pace(object.bytes.into())?;
        archive.write(&object.name(job.step, kind), bytes.into()).map(|()| object)
    };
    let (mut parts, mut part, mut lattice) = (Vec::new(), PART_MAGIC.to_vec(), Lattice::default());
    let stored = source.scan(&mut |key, value| {
        if part.len() >= OBJECT_BYTES {
            parts.push(write(Kind::State, std::mem::replace(&mut part, PART_MAGIC.to_vec()))?);
        }
        lattice.add(key, value);
        key.encode(&mut part);
        value.encode(&mut part);
        Ok(())
    })?;
    parts.push(write(Kind::State, part)?);
    let (block, bytes) = (stored.position.block, parts.iter().map(|it| u64::from(it.bytes)).sum());
    let checkpoint = Checkpoint { logged: source.logged(stored.position)?, stored, parts };
    checkpoint.check_root(&lattice)?;
    let digest = write(Kind::Checkpoint, tagged::seal(MAGIC, &checkpoint))?.digest;
    Ok(CheckpointId { step: job.step, block, bytes, digest })
}

pub(crate) fn check(visit: &Visit, archive: &Archive, id: CheckpointId) -> Result<()> {
    let Checkpoint { stored, logged, .. } = Checkpoint::read(archive, id, visit.pace, |_, _| ())?;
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
        let bytes =
            tagged::seal(MAGIC, &Checkpoint { stored: Stored::default(), logged, parts: vec![] });
        let name = Object::of(&bytes).name(0, Kind::Checkpoint);
        archive.write(&name, bytes.into()).unwrap();
        let id = CheckpointId { step: 0, block: 0, bytes: 0, digest: name.digest };
        Checkpoint::read(&archive, id, &|_| Ok(()), |_, _| ())
    };
    assert!(read(Lattice::default().digest().0).is_ok());
    assert!(matches!(read([7; 32]), Err(Error::WrongState(0))));
}
