//! Reads round damage, and writes nothing. A period's objects are named by their digests, so any other place's
//! copy will do. So will a seal that is made again from its period's objects, if it has the digest.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use forewarn_types::Payload;
use parking_lot::Mutex;

use super::salvage::{Loose, named};
use crate::archive::{Kind, Name, OBJECT_BYTES_MAX};
use crate::part::OBJECT_BYTES;
use crate::seal::Object;
use crate::{Archive, Objects, Result, Saved, Seal};

/// Nothing in an index's objects gives their order, so each order is tried, for at most this many.
const INDEX_OBJECTS_MAX: usize = 10;
const INDEX_PAGE_BYTES: usize = 4096;
/// Seals that were made again, and are kept.
const MADE_MAX: usize = 256;

/// Gives an encoded block's hash.
type Hasher = dyn Fn(&[u8]) -> Option<[u8; 32]> + Send + Sync;

struct Mended {
    archive: Archive,
    spares: Vec<Arc<dyn Objects>>,
    hash: Box<Hasher>,
    made: Mutex<BTreeMap<[u8; 32], Bytes>>,
}

impl Saved {
    pub fn mended(self, spares: Vec<Arc<dyn Objects>>, hash: Box<Hasher>) -> Self {
        let mended = Mended { archive: self.archive.clone(), spares, hash, made: Mutex::default() };
        Self { archive: self.archive.through(Arc::new(mended)), ..self }
    }
}

/// That of a path in a period's folder.
fn name_of(path: &str) -> Option<Name> {
    let (thousands, rest) = path.split_once("/periods/")?.1.split_once('/')?;
    let (units, file) = rest.split_once('/')?;
    let period = thousands.parse::<u64>().ok()? * 1000 + units.parse::<u64>().ok()?;
    let kinds = [Kind::Blocks, Kind::Index, Kind::Seal, Kind::Thin];
    kinds.into_iter().find_map(|kind| named(period, kind, file))
}

impl Mended {
    fn seal_again(&self, name: Name) -> Result<Option<Bytes>> {
        if let Some(made) = self.made.lock().get(&name.digest) {
            return Ok(Some(made.clone()));
        } else if let Some(spare) =
            self.archive.read_if_sound(&Name { kind: Kind::SpareSeal, ..name })?
        {
            return Ok(Some(spare));
        }
        let made = self.archive.seal_from_objects(name, &self.hash)?;
        let Some(made) = made.map(|it| it.encode()) else { return Ok(None) };
        let mut kept = self.made.lock();
        if kept.len() == MADE_MAX {
            kept.clear();
        }
        kept.insert(name.digest, made.clone());
        Ok(Some(made))
    }
}

impl Archive {
    /// `None` unless its period's objects are whole, and the seal before is there. `hash` gives a block's.
    pub(crate) fn seal_from_objects(
        &self,
        name: Name,
        hash: &dyn Fn(&[u8]) -> Option<[u8; 32]>,
    ) -> Result<Option<Seal>> {
        let (archive, period) = (self, name.number);
        let (mut parts, mut index) = (Vec::new(), Vec::new());
        for file in archive.objects.list(&archive.folder_of(period))? {
            let read =
                |kind| named(period, kind, &file).map_or(Ok(None), |it| archive.read_if_sound(&it));
            if let Some(bytes) = read(Kind::Blocks)? {
                let Loose { part, after, last, .. } = Loose::of(&bytes)?;
                let hash = match &last.payload {
                    Payload::Block { bytes, .. } => hash(bytes),
                    _ => None,
                };
                parts.push((after, part, last.id, hash));
            } else if let Some(bytes) = read(Kind::Index)? {
                let page = &bytes[..bytes.len().min(INDEX_PAGE_BYTES)];
                let end = page.iter().rposition(|&it| it != 0).map_or(0, |it| it + 1);
                index.push((Object::of(&bytes), page[..end].to_vec()));
            }
        }
        parts.sort_by_key(|it| it.0);
        index.sort_by_key(|it| std::cmp::Reverse(it.0.bytes));
        let Some(&(_, last, last_entry, Some(last_hash))) =
            parts.last().filter(|_| (1..=INDEX_OBJECTS_MAX).contains(&index.len()))
        else {
            return Ok(None);
        };
        let before = period.checked_sub(1).map_or(Ok(Vec::new()), |it| archive.sound_seals(it))?;
        let made = before.iter().map(Some).chain([None]).find_map(|previous| {
            let mut block = previous.map_or(0, |it| it.last_block);
            let parts = Vec::from_iter(parts.iter().map(|(_, part, ..)| {
                block = block.max(part.last_block);
                crate::seal::Part { last_block: block, ..*part }
            }));
            let full = index.iter().filter(|it| it.0.bytes as usize == OBJECT_BYTES).count();
            in_any_order(&mut index, full, &|index| {
                let seal = Seal {
                    period,
                    last_entry,
                    last_block: last.last_block,
                    last_hash,
                    parts: parts.clone(),
                    index: index.iter().map(|it| it.0).collect(),
                    earlier: Vec::new(),
                    index_header: index[0].1.clone(),
                    #[cfg(feature = "next-version")]
                    first_block: None,
                    stands_for: None,
                };
                Some(seal.after(previous)).filter(|it| it.id().digest == name.digest)
            })
        });
        Ok(made)
    }
}

/// Tries each order of the first `count`.
fn in_any_order<T, U>(all: &mut [T], count: usize, fits: &impl Fn(&[T]) -> Option<U>) -> Option<U> {
    let Some(last) = count.checked_sub(1) else { return fits(all) };
    (0..count).find_map(|nth| {
        all.swap(nth, last);
        let found = in_any_order(all, last, fits);
        all.swap(nth, last);
        found
    })
}

impl Objects for Mended {
    fn get(&self, path: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        let mut own = self.archive.objects.get(path, range.clone());
        let Some(name) = name_of(path).filter(|_| range == (0..OBJECT_BYTES_MAX)) else {
            return own;
        };
        let is_sound = |read: &io::Result<Option<Bytes>>| matches!(read, Ok(Some(it)) if Name::of(name.number, name.kind, it) == name);
        if self.spares.is_empty() && name.kind != Kind::Seal || is_sound(&own) {
            return own;
        }
        for spare in &self.spares {
            match spare.get(path, range.clone()) {
                read if is_sound(&read) => return read,
                Err(error) => own = own.and(Err(error)),
                Ok(_) => {}
            }
        }
        match name.kind {
            Kind::Seal => {
                self.seal_again(name).map_err(io::Error::other)?.map_or(own, |it| Ok(Some(it)))
            }
            _ => own,
        }
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.archive.objects.list(folder)
    }

    fn folders(&self, folder: &str) -> io::Result<Vec<String>> {
        self.archive.objects.folders(folder)
    }

    fn put_if_absent(&self, _: &str, _: Bytes) -> io::Result<bool> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn replace(&self, _: &str, _: Bytes) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn delete(&self, _: &str) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

impl Display for Mended {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.archive.objects.fmt(out)
    }
}

#[test]
fn every_order_is_tried() {
    let tried = std::cell::RefCell::new(std::collections::BTreeSet::new());
    let note = |all: &[u8]| (!tried.borrow_mut().insert(all.to_vec())).then_some(());
    assert_eq!(in_any_order(&mut [1, 2, 3, 4, 5], 4, &note), None);
    assert!(tried.borrow().len() == 24 && tried.borrow().iter().all(|it| it[4] == 5));
}
