//! The manifest names the store's parts and the position that they hold. Replacing it is the only
//! way that the store on disk ever changes; a part that it does not name is garbage.
//!
//! ```text
//! manifest   "FWSTOR" | version u16 | salt, 16 bytes | log index | block | list of runs | annex |
//!            the block's hash | last correction | CRC-32 of all before, u32
//! run        id | first block | last block | list of parts
//! part       id | first prefix | last prefix | filtered keys | data bytes | index offset | bytes
//! ```
//!
//! Numbers without a width are varints. That is version 3. A store with no tie, such as a genesis, is
//! still written as version 2, or as version 1 if it has no annex either. After the block, those have:
//!
//! ```text
//! keys kept from | list of runs | list of postings runs | annex, in version 2 | CRC-32
//! ```

use std::collections::HashSet;
use std::ffi::OsString;
use std::path::Path;
use std::{fs, io};

use bytes::Bytes;
use forewarn_disk::Disk;
use forewarn_types::Position;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_bytes, put_varint};

use crate::legacy::{self, Legacy};
use crate::run::{EXTENSION, Run, Summary};
use crate::{Error, Result, Salt, Tie};

pub const FILE_NAME: &str = "manifest";
pub const MAGIC: &[u8] = b"FWSTOR";
/// The position of a store whose parts have been dropped.
pub const HOLLOW: Position = Position { index: u64::MAX, block: u64::MAX };

#[derive(Default)]
pub struct Manifest {
    pub salt: Salt,
    pub position: Position,
    /// Newest first.
    pub runs: Vec<Run<Summary>>,
    pub annex: Bytes,
    pub tie: Option<Tie>,
    /// Empty if there is a tie.
    pub legacy: Legacy,
}

impl Manifest {
    pub fn read(dir: &Path) -> Result<Self> {
        let path = dir.join(FILE_NAME);
        let bytes = fs::read(&path).map_err(Error::io(&path))?;
        match Self::decode(&bytes) {
            Err(DecodeError::TOO_NEW) => Err(Error::TooNew(path)),
            decoded => decoded.map_err(Error::damaged(&path, 0)),
        }
    }

    /// For reading its entries. A hollow store must not pass for an empty one.
    pub fn read_unless_hollow(dir: &Path) -> Result<Self> {
        let manifest = Self::read(dir)?;
        if manifest.position == HOLLOW { Err(Error::Hollow(dir.into())) } else { Ok(manifest) }
    }

    /// Makes the folder for a new store.
    pub fn prepare(dir: &Path) -> Result<()> {
        if dir.join(FILE_NAME).exists() {
            let cause = io::Error::new(io::ErrorKind::AlreadyExists, "a store is already here");
            return Err(Error::io(dir)(cause));
        }
        fs::create_dir_all(dir).map_err(Error::io(dir))
    }

    /// Writes the manifest of a new store, and makes its folder's name durable too.
    pub fn write_first(&self, disk: &Disk, dir: &Path) -> Result<()> {
        self.write(disk, dir)?;
        Ok(disk.sync_dir(dir.join(".."))?)
    }

    pub fn write(&self, disk: &Disk, dir: &Path) -> Result<()> {
        // Otherwise a crash could keep the manifest's new name and lose a part's.
        disk.sync_dir(dir)?;
        Ok(disk.replace(dir.join(FILE_NAME), &self.encode())?)
    }

    /// The parts' names and sizes.
    pub fn files(&self) -> impl Iterator<Item = (String, u64)> {
        let entries = self.runs.iter().flat_map(|run| &run.parts).map(|part| (part, EXTENSION));
        let postings = self.legacy.parts().map(|part| (part, legacy::EXTENSION));
        entries.chain(postings).map(|(part, extension)| (part.file_name(extension), part.bytes))
    }

    pub fn data_bytes(&self) -> u64 {
        self.runs.iter().flat_map(|run| &run.parts).map(|part| part.data_bytes).sum()
    }

    pub fn part_ids(&self) -> HashSet<u64> {
        self.runs.iter().flat_map(|run| &run.parts).map(|part| part.id).collect()
    }

    /// Removes the parts that a crash left behind. Other files are not the store's.
    pub fn remove_garbage(&self, dir: &Path) -> Result<()> {
        let named: HashSet<OsString> = self.files().map(|(name, _)| name.into()).collect();
        for file in fs::read_dir(dir).map_err(Error::io(dir))? {
            let file = file.map_err(Error::io(dir))?;
            let path = file.path();
            let is_part =
                path.extension().is_some_and(|it| it == EXTENSION || it == legacy::EXTENSION);
            if is_part && !named.contains(&file.file_name()) {
                fs::remove_file(&path).map_err(Error::io(&path))?;
            }
        }
        Ok(())
    }

    pub fn encode(&self) -> Vec<u8> {
        let version = if self.tie.is_some() { 3 } else { 1 + u8::from(!self.annex.is_empty()) };
        let mut out = [MAGIC, &[version, 0], &self.salt.0].concat();
        put_varints(&mut out, [self.position.index, self.position.block]);
        if version < 3 {
            put_varint(&mut out, self.legacy.keys_kept_from);
        }
        self.runs.encode(&mut out);
        if version < 3 {
            self.legacy.runs.encode(&mut out);
        }
        if version > 1 {
            put_bytes(&mut out, &self.annex);
        }
        if let Some(Tie { hash, corrected }) = self.tie {
            out.extend(hash);
            put_varint(&mut out, corrected);
        }
        out.extend(crc32fast::hash(&out).to_le_bytes());
        out
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (body, stored) = bytes.split_last_chunk().ok_or(DecodeError("cut short"))?;
        if crc32fast::hash(body) != u32::from_le_bytes(*stored) {
            return Err(DecodeError("the manifest's checksum is wrong"));
        }
        let mut reader =
            Reader::new(body.strip_prefix(MAGIC).ok_or(DecodeError("unknown format"))?);
        let version @ 1..=3 = u16::from_le_bytes(reader.array()?) else {
            return Err(DecodeError::TOO_NEW);
        };
        let mut manifest = Self {
            salt: Salt(reader.array()?),
            position: Position { index: reader.varint()?, block: reader.varint()? },
            ..Self::default()
        };
        if version < 3 {
            manifest.legacy.keys_kept_from = reader.varint()?;
        }
        manifest.runs = reader.read()?;
        if version < 3 {
            manifest.legacy.runs = reader.read()?;
        }
        if version > 1 {
            manifest.annex = reader.shared_bytes()?;
        }
        if version == 3 {
            manifest.tie = Some(Tie { hash: reader.array()?.into(), corrected: reader.varint()? });
        }
        reader.finish().map(|()| manifest)
    }
}

fn put_varints<const N: usize>(out: &mut Vec<u8>, numbers: [u64; N]) {
    numbers.into_iter().for_each(|number| put_varint(out, number));
}

impl Wire for Run<Summary> {
    fn encode(&self, out: &mut Vec<u8>) {
        put_varints(out, [self.id, *self.blocks.start(), *self.blocks.end()]);
        self.parts.encode(out);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (id, blocks) = (reader.varint()?, reader.varint()?..=reader.varint()?);
        Ok(Self { id, blocks, parts: reader.read()? })
    }
}

impl Wire for Summary {
    fn encode(&self, out: &mut Vec<u8>) {
        put_varints(out, [self.id, self.first.into(), self.last.into(), self.filtered_keys]);
        put_varints(out, [self.data_bytes, self.index_offset, self.bytes]);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let prefix = |number| u32::try_from(number).map_err(|_| DecodeError("a prefix is too big"));
        let part = Self {
            id: reader.varint()?,
            first: prefix(reader.varint()?)?,
            last: prefix(reader.varint()?)?,
            filtered_keys: reader.varint()?,
            data_bytes: reader.varint()?,
            index_offset: reader.varint()?,
            bytes: reader.varint()?,
        };
        let ordered =
            [part.filtered_keys, part.data_bytes, part.index_offset, part.bytes].is_sorted();
        ordered.then_some(part).ok_or(DecodeError("a part's sizes disagree"))
    }
}
