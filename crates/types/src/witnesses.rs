//! The witnesses that come with one transaction.
//!
//! ```text
//! witnesses   count varint | for each: label u32, length u16, little-endian | their bodies
//! ```

use std::ops::Range;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};

use crate::wire::{DecodeError, Reader, Wire, put_varint};
use crate::witness::{bare_label, label};
use crate::{Family, Key, Witness};

const HEADING_BYTES: usize = 6;
/// Fewer are searched one by one.
const INDEXED_MIN: usize = 32;

/// A label, and where its body is.
type Heading = (u32, Range<u32>);

/// Cheap to clone. Decoded by a shared [`Reader`], they are a slice of their message, and keep it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Witnesses(Option<Parts>);

#[derive(Clone, Debug, Default, Eq)]
struct Parts {
    headings: Bytes,
    bodies: Bytes,
    /// The headings by label, if they are many and were decoded.
    index: Option<Arc<[Heading]>>,
}

impl PartialEq for Parts {
    fn eq(&self, other: &Self) -> bool {
        (&self.headings, &self.bodies) == (&other.headings, &other.bodies)
    }
}

#[inline]
fn headings(bytes: &[u8]) -> impl Iterator<Item = Heading> {
    let mut end = 0;
    bytes.as_chunks::<HEADING_BYTES>().0.iter().map(move |&[label @ .., low, high]| {
        let start = end;
        end += u32::from(u16::from_le_bytes([low, high]));
        (u32::from_le_bytes(label), start..end)
    })
}

/// In place, unless the bytes are shared.
fn append(bytes: &mut Bytes, more: &[u8], room: usize) {
    let mut grown = BytesMut::from(std::mem::take(bytes));
    grown.reserve(more.len().max(room.saturating_sub(grown.len())));
    grown.extend_from_slice(more);
    *bytes = grown.freeze();
}

impl Witnesses {
    /// A transaction may bring this many. More are left out.
    pub const COUNT_MAX: usize = 4096;
    pub const NONE: &Self = &Self(None);

    /// Leaves out a second witness of one family.
    pub fn push(&mut self, witness: Witness) {
        /// About what a payment brings.
        const ROOM: usize = 8;
        if self.len() < Self::COUNT_MAX && self.labelled(witness.label).is_none() {
            let Parts { headings, bodies, index } = self.0.get_or_insert_default();
            *index = None;
            append(headings, &witness.heading(), ROOM * HEADING_BYTES);
            append(bodies, &witness.body, ROOM * 256);
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.0.as_ref().map_or(0, |parts| parts.headings.len() / HEADING_BYTES)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// The size of their encoding, but for the count.
    pub fn bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |parts| parts.headings.len() + parts.bodies.len())
    }

    /// Starts loading what [`Self::find`] reads first.
    #[inline]
    pub fn prefetch(&self) {
        self.0.iter().flat_map(|parts| parts.headings.first()).for_each(crate::prefetch);
    }

    /// The body of the first that claims to be of the family at `place`.
    #[inline]
    pub fn find(&self, place: u64) -> Option<&[u8]> {
        self.labelled(label(place))
    }

    /// The body of the key's bare witness, or else of its family's.
    #[inline]
    pub fn of(&self, key: &Key, place: u64) -> Option<&[u8]> {
        let bare = Family::of(key).and_then(|(_, member)| self.labelled(bare_label(place, member)));
        bare.or_else(|| self.find(place))
    }

    #[inline]
    fn labelled(&self, wanted: u32) -> Option<&[u8]> {
        let parts = self.0.as_ref()?;
        let (label, body) = match &parts.index {
            Some(index) => index.get(index.partition_point(|it| it.0 < wanted))?.clone(),
            None => headings(&parts.headings).find(|it| it.0 == wanted)?,
        };
        (label == wanted).then(|| &parts.bodies[body.start as usize..body.end as usize])
    }
}

/// As by [`Witnesses::push`], but with one allocation.
impl From<&[Witness]> for Witnesses {
    fn from(all: &[Witness]) -> Self {
        let mut kept = Vec::from_iter(all.iter().take(Self::COUNT_MAX));
        kept.sort_by_key(|it| it.label);
        kept.dedup_by_key(|it| it.label);
        // The leader reads them in the order in which they were made.
        kept.sort_unstable_by_key(|it| std::ptr::from_ref(*it));
        let mut bytes = Vec::with_capacity(kept.iter().map(|it| it.bytes()).sum());
        kept.iter().for_each(|it| bytes.extend_from_slice(&it.heading()));
        kept.iter().for_each(|it| bytes.extend_from_slice(&it.body));
        let mut bodies = Bytes::from(bytes);
        let headings = bodies.split_to(kept.len() * HEADING_BYTES);
        Self((!kept.is_empty()).then_some(Parts { headings, bodies, index: None }))
    }
}

impl Witness {
    /// What it adds to a message.
    pub fn bytes(&self) -> usize {
        HEADING_BYTES + self.body.len()
    }

    fn heading(&self) -> [u8; HEADING_BYTES] {
        let [heading @ .., _, _] =
            (u64::from(self.label) | (self.body.len() as u64) << 32).to_le_bytes();
        heading
    }
}

impl Wire for Witnesses {
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.len() as u64);
        if let Some(Parts { headings, bodies, .. }) = &self.0 {
            out.extend_from_slice(headings);
            out.extend_from_slice(bodies);
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        match reader.count()? {
            0 => Ok(Self(None)),
            count @ ..=Self::COUNT_MAX => {
                let listed = reader.take_shared(count * HEADING_BYTES)?;
                let bodies =
                    reader.take_shared(headings(&listed).map(|(_, body)| body.len()).sum())?;
                // Empty bodies must not make an index that is larger than their message.
                let is_worth_it =
                    count >= INDEXED_MIN && bodies.len() >= count * size_of::<Heading>();
                let index = is_worth_it.then(|| {
                    let mut index = Vec::from_iter(headings(&listed));
                    index.sort_by_key(|(label, _)| *label);
                    index.into()
                });
                Ok(Self(Some(Parts { headings: listed, bodies, index })))
            }
            _ => Err(DecodeError("too many witnesses")),
        }
    }
}

#[test]
fn each_is_found_by_its_place_in_a_slice_of_the_message() {
    let witness =
        |number: u32| Witness { label: number % 700, body: vec![number as u8; number as usize] };
    let mut all = Witnesses::default();
    (0..10).for_each(|number| all.push(witness(number)));
    let earlier = all.clone();
    (10..800).for_each(|number| all.push(witness(number)));
    assert_eq!((earlier.len(), all.len()), (10, 700));
    assert_eq!(all, Witnesses::from(&Vec::from_iter((0..800).map(witness))[..]));
    assert!(Witnesses::from(&[][..]).is_empty());
    let message = all.to_bytes();
    let decoded = Witnesses::from_bytes(&message).unwrap();
    assert_eq!(decoded.bytes() + 2, message.len());
    for number in 1..700 {
        let body = decoded.find(u64::from(number) << 32 | 5).unwrap();
        assert!(body == witness(number).body && message.as_ptr_range().contains(&body.as_ptr()));
    }
    assert_eq!(decoded.find(700 << 32), None);
    assert!((0..5000).all(|length| Witnesses::from_bytes(&message.slice(..length)).is_err()));
}
