//! A period's seal, which names its objects and leads to every earlier period.
//!
//! ```text
//! "FWSEAL\0" and the version (1), `Seal` with tagged fields, CRC-32 of both
//! ```
//!
//! Periods are in groups of 256, those in groups of 256, and so on. A seal names the earlier periods of
//! its own group, and the last period of each earlier group at every level. So among 16 million periods
//! any seal is three steps from the newest.

use bytes::Bytes;
use forewarn_cluster::archives::{Digest, SealId};
use forewarn_types::{LogId, Position, tagged};

use crate::archive::{Kind, Name, digest};
use crate::{Archive, Error, Result};

const MAGIC: &[u8; 8] = b"FWSEAL\0\x01";
#[cfg(feature = "next-version")]
const NEXT_MAGIC: &[u8; 8] = b"FWSEAL\0\x02";
const GROUP_BITS: u32 = 8;

#[derive(Clone, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Seal {
    #[n(0)]
    pub period: u64,
    /// That of the last block.
    #[n(1)]
    pub last_entry: LogId,
    #[n(2)]
    pub last_block: u64,
    #[cbor(n(3), with = "tagged::bytes")]
    pub last_hash: [u8; 32],
    #[n(4)]
    pub(crate) parts: Vec<Part>,
    /// The index's piece, cut into objects.
    #[n(5)]
    pub(crate) index: Vec<Object>,
    /// Oldest first.
    #[n(6)]
    pub(crate) earlier: Vec<SealId>,
    /// The piece's first page, less the zeros at its end. It seeds the other pages' checksums.
    #[cbor(n(7), with = "minicbor::bytes")]
    pub index_header: Vec<u8>,
    #[cfg(feature = "next-version")]
    #[n(15)]
    pub(crate) first_block: Option<u64>,
    /// The digest of the lost seal that it [stands in for](Self::standing_in). Such a one is never stored.
    #[cbor(skip)]
    pub(crate) stands_for: Option<Digest>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub(crate) struct Object {
    #[cbor(n(0), with = "tagged::bytes")]
    pub digest: Digest,
    #[n(1)]
    pub bytes: u32,
}

/// An object of [entries](crate::part).
#[derive(Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub(crate) struct Part {
    #[n(0)]
    pub object: Object,
    /// The start of the object.
    #[n(1)]
    pub table: Object,
    /// The chain's last block as of its last entry.
    #[n(2)]
    pub last_block: u64,
}

impl Object {
    pub fn of(bytes: &[u8]) -> Self {
        Self { digest: digest(bytes), bytes: bytes.len() as u32 }
    }

    pub fn name(&self, number: u64, kind: Kind) -> Name {
        Name { number, kind, digest: self.digest }
    }
}

impl From<SealId> for Name {
    fn from(SealId { period, digest, .. }: SealId) -> Self {
        Self { number: period, kind: Kind::Seal, digest }
    }
}

impl Seal {
    pub(crate) fn decode(bytes: &[u8]) -> Result<Self> {
        #[cfg(feature = "next-version")]
        if bytes.starts_with(NEXT_MAGIC) {
            return Ok(tagged::unseal(NEXT_MAGIC, bytes)?);
        }
        Ok(tagged::unseal(MAGIC, bytes)?)
    }

    pub(crate) fn encode(&self) -> Bytes {
        #[cfg(feature = "next-version")]
        if self.first_block.is_some() {
            return tagged::seal(NEXT_MAGIC, self).into();
        }
        tagged::seal(MAGIC, self).into()
    }

    pub fn id(&self) -> SealId {
        let digest = self.stands_for.unwrap_or_else(|| digest(&self.encode()));
        SealId { period: self.period, last_block: self.last_block, digest }
    }

    /// For a period that ends there. It names objects that no archive has, so it is read like any lost period's.
    pub(crate) fn empty(period: u64, end: Position) -> Self {
        let object = Object { digest: [0; 32], bytes: 1 };
        Self {
            period,
            last_entry: LogId { term: 0, index: end.index },
            last_block: end.block,
            last_hash: [0; 32],
            parts: vec![Part { object, table: object, last_block: end.block }],
            index: vec![object],
            earlier: Vec::new(),
            index_header: Vec::new(),
            #[cfg(feature = "next-version")]
            first_block: None,
            stands_for: None,
        }
    }

    /// For a lost period's seal that is lost too, but that later ones name. It does not know its last entry. None can
    /// stand in for the last of a group, which alone leads to the others.
    pub(crate) fn standing_in(id: SealId) -> Option<Self> {
        let empty = Self::empty(id.period, Position { index: 0, block: id.last_block });
        (id.period.trailing_ones() < GROUP_BITS)
            .then_some(Self { stands_for: Some(id.digest), ..empty })
    }

    /// Puts it in its place in the chain of seals.
    pub(crate) fn after(self, previous: Option<&Self>) -> Self {
        let earlier = previous.map(|it| links(&it.earlier, it.id())).unwrap_or_default();
        Self { earlier, ..self }
    }

    pub(crate) fn objects(&self) -> impl Iterator<Item = Name> {
        let parts = self.parts.iter().map(|it| it.object.name(self.period, Kind::Blocks));
        let index = self.index.iter().map(|it| it.name(self.period, Kind::Index));
        parts.chain(index)
    }

    /// Its period's objects, and last itself.
    pub(crate) fn names(&self) -> impl Iterator<Item = Name> {
        self.objects().chain(copies(self.id()))
    }
}

/// In the order in which they are written.
pub(crate) fn copies(id: SealId) -> [Name; 2] {
    [Name { kind: Kind::SpareSeal, ..id.into() }, id.into()]
}

impl Archive {
    /// From either copy.
    pub(crate) fn seal(&self, id: SealId) -> Result<Seal> {
        let [spare, first] = copies(id);
        Seal::decode(&match self.read(&first) {
            Err(Error::Damaged(_)) => self.read(&spare)?,
            Err(unknown @ Error::Unreadable(..)) => self.read(&spare).or(Err(unknown))?,
            read => read?,
        })
    }
}

/// Those of the seal after `previous`, whose own are `earlier`.
fn links(earlier: &[SealId], previous: SealId) -> Vec<SealId> {
    let period = previous.period + 1;
    let stays = |link: &SealId| {
        let levels = link.period.trailing_ones() / GROUP_BITS + 1;
        (link.period ^ period).unbounded_shr(levels * GROUP_BITS) == 0
    };
    earlier.iter().copied().chain([previous]).filter(stays).collect()
}

/// Goes back from `tip` to the first seal that `is_late_enough`, as `tip` must be.
pub(crate) fn walk<S: std::borrow::Borrow<Seal>>(
    tip: SealId,
    is_late_enough: impl Fn(&SealId) -> bool,
    mut read: impl FnMut(SealId) -> Result<S>,
) -> Result<S> {
    let mut seal = read(tip)?;
    while let Some(&link) = seal.borrow().earlier.iter().find(|it| is_late_enough(it)) {
        seal = read(link)?;
    }
    Ok(seal)
}

#[test]
fn any_period_is_three_steps_from_the_newest() {
    let id = |period| SealId { period, last_block: period, digest: [0; 32] };
    let (mut earlier, mut all) = (Vec::new(), Vec::<Vec<u32>>::new());
    for period in 0..132_000 {
        all.push(earlier.iter().map(|it: &SealId| it.period as u32).collect());
        earlier = links(&earlier, id(period));
        assert!(earlier.len() <= 3 * 255);
    }
    for tip in [0, 1, 255, 256, 257, 65_535, 65_536, 131_999] {
        for wanted in 0..=tip {
            let back = |at: &u32| all[*at as usize].iter().copied().find(|&it| it >= wanted);
            let path = Vec::from_iter(std::iter::successors(Some(tip), back));
            assert!(path.len() <= 4 && path.last() == Some(&wanted), "{path:?} to {wanted}");
        }
    }
}
