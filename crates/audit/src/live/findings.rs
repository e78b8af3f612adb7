//! Keeps each of the audit's findings in a file's name, so that no damage to a file loses one.
//!
//! ```text
//! halted-N     two followers found block N wrong
//! accepted-N   an operator has accepted the chain up to block N
//! damaged-N    two other nodes contradicted this replica about block N
//! ```
//!
//! A file holds only words for the alarm: the magic "FWFINDNG", version 1, the text, and the BLAKE3
//! digest of those. A name goes only once those that replace it are durable, and names merge as halts
//! do, so a crash leaves the old record or a newer one.

use std::io;
use std::path::Path;

use forewarn_disk::Disk;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};

use super::alarm::Record;
use super::file::{self, Magic};
use crate::{Difference, Error, Result};

const MAGIC: Magic = *b"FWFINDNG\x01";
const HALTED: &str = "halted";
const ACCEPTED: &str = "accepted";
const DAMAGED: &str = "damaged";

/// A kind of finding, and its block.
type Name = (&'static str, u64);

fn file_name((kind, block): Name) -> String {
    format!("{kind}-{block}")
}

fn list(disk: &Disk, dir: &Path) -> io::Result<Vec<Name>> {
    let parse = |text: &str| {
        let block = text.split_once('-')?.1.parse().ok()?;
        let names = [HALTED, ACCEPTED, DAMAGED].map(|kind| (kind, block));
        names.into_iter().find(|name| file_name(*name) == text)
    };
    Ok(disk.volume().list(dir)?.iter().filter_map(|it| parse(it.to_str()?)).collect())
}

/// Each with its words.
fn names(Record { halt, damage }: &Record) -> Vec<(Name, &str)> {
    let halts = halt.confirmed().iter().map(|it| ((HALTED, it.block), &*it.what));
    let damage = damage.iter().map(|it| ((DAMAGED, it.block), &*it.what));
    let accepted = Some(halt.accepted_through()).filter(|block| *block > 0);
    damage.chain(halts).chain(accepted.map(|block| ((ACCEPTED, block), ""))).collect()
}

/// Words that cannot be read are left empty.
fn read(disk: &Disk, dir: &Path) -> io::Result<Record> {
    let mut record = Record::default();
    for name @ (kind, block) in list(disk, dir)? {
        let words =
            || file::decode(MAGIC, &disk.volume().read(&dir.join(file_name(name))).ok()?).ok();
        let difference = || Difference { block, what: words().unwrap_or_default() };
        match kind {
            HALTED => record.halt.confirm(difference()),
            DAMAGED => record.damage = Some(difference()),
            _ => record.halt.accept(block),
        }
    }
    Ok(record)
}

/// `saved` is what `dir` is known to hold durably.
pub(super) fn write(disk: &Disk, dir: &Path, saved: &Record, record: &Record) -> io::Result<()> {
    let (saved, wanted) = (names(saved), names(record));
    for &(name, words) in wanted.iter().filter(|it| !saved.contains(it)) {
        // The name alone first, for which even a full volume usually has room.
        let path = dir.join(file_name(name));
        disk.overwrite(&path, forewarn_disk::Priority::Log)?;
        disk.sync_dir(dir)?;
        if !words.is_empty()
            && let Err(error) = disk.replace(&path, &file::encode(MAGIC, &words.to_owned()))
        {
            tracing::warn!("could not describe the finding in {}: {error}", path.display());
        }
    }
    let mut stale = list(disk, dir)?;
    stale.retain(|name| wanted.iter().all(|(it, _)| it != name));
    stale.iter().try_for_each(|name| disk.volume().remove_file(&dir.join(file_name(*name))))
}

/// A node's record. One that a release up to 0.4.0 left is converted first.
pub(super) fn open(disk: &Disk, dir: &Path) -> Result<Record> {
    let mut record = read(disk, dir).map_err(Error::io(dir))?;
    for path in OLD_FILES.map(|name| dir.join(name)) {
        let bytes = match disk.volume().read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            bytes => bytes,
        };
        let old = bytes.and_then(|it| file::decode(OLD_MAGIC, &it).map_err(io::Error::other));
        let Old { accepted_through, confirmed, damage } =
            old.map_err(|cause| Error::OldAlarm { path: path.clone(), cause })?;
        record.halt.accept(accepted_through);
        confirmed.into_iter().for_each(|it| record.halt.confirm(it));
        record.damage = record.damage.or(damage);
        write(disk, dir, &Record::default(), &record)
            .and_then(|()| disk.volume().remove_file(&path))
            .map_err(Error::io(dir))?;
    }
    Ok(record)
}

/// The wrong block that a name in a backup's folder gives.
pub fn read_wrong_block(disk: &Disk, dir: &Path) -> io::Result<Option<u64>> {
    Ok(read(disk, dir)?.halt.cause().map(|it| it.block))
}

/// Sets what [`read_wrong_block`] gives.
pub fn write_wrong_block(disk: &Disk, dir: &Path, block: Option<u64>) -> io::Result<()> {
    let mut record = Record::default();
    if let Some(block) = block {
        record.halt.confirm(Difference { block, what: String::new() });
    }
    write(disk, dir, &Record::default(), &record)
}

/// Has a node's next start halt for that block, unless its folder shows that the halt was cleared.
pub fn add_wrong_block(disk: &Disk, dir: &Path, block: u64) -> io::Result<()> {
    let saved = read(disk, dir)?;
    let mut record = saved.clone();
    record.halt.confirm(Difference { block, what: String::new() });
    write(disk, dir, &saved, &record)
}

/// The second is one that 0.4.0 could not read when it tried.
const OLD_FILES: [&str; 2] = ["alarm", "alarm.lost"];
const OLD_MAGIC: Magic = *b"FWALARMS\x01";

/// What those hold. Each finding is a list of at most one.
struct Old {
    accepted_through: u64,
    confirmed: Option<Difference>,
    damage: Option<Difference>,
}

impl Wire for Old {
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.accepted_through);
        for finding in [&self.confirmed, &self.damage] {
            Vec::from_iter(finding.clone()).encode(out);
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            accepted_through: reader.varint()?,
            confirmed: reader.list(1)?.pop(),
            damage: reader.list(1)?.pop(),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::Alarm;

    fn files(dir: &Path) -> Vec<std::ffi::OsString> {
        Disk::cached().unwrap().volume().list(dir).unwrap()
    }

    #[test]
    fn an_older_releases_file_is_converted_once_and_a_damaged_one_is_left() {
        let body = b"FWALARMS\x01\x05\x01\x09\x02no\x01\x07\x04mine";
        let bytes = [&body[..], blake3::hash(body).as_bytes()].concat();
        for name in OLD_FILES {
            let (dir, disk) = (tempfile::tempdir().unwrap(), Disk::cached().unwrap());
            fs::write(dir.path().join(name), &bytes[..bytes.len() - 1]).unwrap();
            assert!(matches!(open(&disk, dir.path()), Err(Error::OldAlarm { .. })));
            assert_eq!(files(dir.path()), [name]);

            fs::write(dir.path().join(name), &bytes).unwrap();
            for _ in 0..2 {
                let Record { halt, damage } = open(&disk, dir.path()).unwrap();
                assert_eq!(halt.accepted_through(), 5);
                assert_eq!(halt.confirmed(), [Difference { block: 9, what: "no".into() }]);
                assert_eq!(damage, Some(Difference { block: 7, what: "mine".into() }));
                assert_eq!(files(dir.path()), ["accepted-5", "damaged-7", "halted-9"]);
            }
        }
    }

    #[test]
    fn names_that_a_crash_left_merge_whatever_the_files_hold() {
        let (dir, disk) = (tempfile::tempdir().unwrap(), Disk::cached().unwrap());
        for name in ["accepted-3", "accepted-10", "halted-8", "halted-12", "halted-11.tmp"] {
            fs::write(dir.path().join(name), "noise").unwrap();
        }
        let saved = open(&disk, dir.path()).unwrap();
        assert!(matches!(saved.alarm(), Some(Alarm::Halted(it)) if it.block == 12));
        let mut record = saved.clone();
        record.halt.accept(20);
        write(&disk, dir.path(), &saved, &record).unwrap();
        assert_eq!(files(dir.path()), ["accepted-20", "halted-11.tmp"]);
    }
}
