//! The audit's findings on one node, and `data/alarm`, which keeps them across a restart.
//!
//! ```text
//! magic "FWALARMS", version 1
//! varint     the block up to which an operator has accepted the chain
//! finding    the confirmed difference in the highest block
//! finding    this replica's own damage
//! 32         the BLAKE3 digest of all the above
//!
//! finding    flag present, then varint block and text
//! ```
//!
//! A file that is damaged, or cannot be read, becomes `data/alarm.lost`. While that is there and
//! gives no record, the node is unsure whether there is a halt (`certainty`).

use std::path::{Path, PathBuf};
use std::{fs, io};

use forewarn_disk::Disk;
use forewarn_ledger::Ledger;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};
use metrics::gauge;
use rustix::io::Errno;
use tokio::sync::watch;

use super::file::{self, Magic};
use crate::{Difference, Error, Result};

const FILE_NAME: &str = "alarm";
const LOST_NAME: &str = "alarm.lost";
const MAGIC: Magic = *b"FWALARMS\x01";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Alarm {
    #[error("commits are halted until `forewarn clear-halt`, because two followers found that {0}")]
    Halted(Difference),
    #[error(
        "this replica is damaged: it found that {0}, and a second follower did not; stop it, empty \
         its data folder, and start it to rejoin"
    )]
    Damaged(Difference),
    #[error(
        "commits may have been halted for a wrong block: the record of that was damaged, here or on \
         too many members. This ends once a majority with sound records have answered. If there \
         are not so many, run `forewarn replay`, and then `forewarn clear-halt` to accept the chain"
    )]
    Unsure,
}

/// What the whole cluster must come to agree on. Both parts only rise, so nodes merge their copies
/// in any order, and one that was down during a clearing cannot halt the others again.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Halt {
    pub accepted_through: u64,
    pub confirmed: Option<Difference>,
}

impl Halt {
    pub fn cause(&self) -> Option<&Difference> {
        self.confirmed.as_ref().filter(|difference| difference.block > self.accepted_through)
    }

    /// The highest block that it speaks of.
    pub fn reach(&self) -> u64 {
        self.confirmed.as_ref().map_or(0, |found| found.block).max(self.accepted_through)
    }

    pub fn merge(&mut self, other: &Self) {
        fn rank(halt: &Halt) -> Option<(u64, &str)> {
            halt.confirmed.as_ref().map(|found| (found.block, found.what.as_str()))
        }
        self.accepted_through = self.accepted_through.max(other.accepted_through);
        if rank(other) > rank(self) {
            self.confirmed = other.confirmed.clone();
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Record {
    pub halt: Halt,
    pub damage: Option<Difference>,
    /// `halt` may lack something that this node once knew.
    pub is_unsure: bool,
    /// A peer is unsure, and no majority has said that it is sure. It is not saved.
    pub is_outnumbered: bool,
}

impl Record {
    pub fn alarm(&self) -> Option<Alarm> {
        let halted = || self.halt.cause().cloned().map(Alarm::Halted);
        let known = self.damage.clone().map(Alarm::Damaged).or_else(halted);
        known.or((self.is_unsure || self.is_outnumbered).then_some(Alarm::Unsure))
    }

    /// The last block that may hold a wrong old value.
    pub fn doubted_through(&self) -> u64 {
        let may_be_halted = self.is_unsure || self.is_outnumbered || self.halt.cause().is_some();
        if may_be_halted { u64::MAX } else { self.halt.accepted_through }
    }
}

impl Wire for Record {
    fn encode(&self, out: &mut Vec<u8>) {
        self.halt.encode(out);
        put_finding(out, self.damage.as_ref());
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { halt: reader.read()?, damage: read_finding(reader)?, ..Self::default() })
    }
}

impl Wire for Halt {
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.accepted_through);
        put_finding(out, self.confirmed.as_ref());
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { accepted_through: reader.varint()?, confirmed: read_finding(reader)? })
    }
}

fn put_finding(out: &mut Vec<u8>, finding: Option<&Difference>) {
    out.push(finding.is_some().into());
    if let Some(Difference { block, what }) = finding {
        put_varint(out, *block);
        what.encode(out);
    }
}

fn read_finding(reader: &mut Reader) -> Result<Option<Difference>, DecodeError> {
    let present = reader.flag()?;
    present.then(|| Ok(Difference { block: reader.varint()?, what: reader.read()? })).transpose()
}

/// An alarm file that gives no record. Peers can say whether there is a halt, but it may have been
/// all that said that this replica's state is wrong.
pub struct LostAlarm(pub PathBuf);

impl LostAlarm {
    pub fn find(data_dir: &Path) -> Option<Self> {
        let path = data_dir.join(FILE_NAME);
        let is_lost = match fs::read(&path) {
            Ok(bytes) => file::decode::<Record>(MAGIC, &bytes).is_err(),
            Err(error) => Errno::from_io_error(&error) == Some(Errno::IO),
        };
        is_lost.then_some(Self(path))
    }

    /// Lets the audit start without it.
    pub fn set_aside(&self, disk: &Disk) -> io::Result<()> {
        let lost = self.0.with_file_name(LOST_NAME);
        if lost.try_exists()? {
            // Neither file has the whole record, so neither may end the doubt.
            disk.replace(&lost, &[])?;
            fs::remove_file(&self.0)?;
        } else {
            fs::rename(&self.0, &lost)?;
        }
        sync_folder(disk, &lost)
    }
}

fn sync_folder(disk: &Disk, file: &Path) -> io::Result<()> {
    disk.sync_dir(file.parent().expect("it is in the data folder"))
}

/// Keeps the record on disk, and its alarm in the ledger, the logs, the metrics and a watch.
pub(super) struct AlarmFile {
    path: PathBuf,
    disk: Disk,
    ledger: Ledger,
    saved: Record,
    alarm: watch::Sender<Option<Alarm>>,
}

impl AlarmFile {
    pub fn open(data_dir: &Path, disk: Disk, ledger: Ledger) -> Result<(Self, Record)> {
        let path = data_dir.join(FILE_NAME);
        let mut record: Record =
            file::read(MAGIC, &path).map_err(Error::io(&path))?.unwrap_or_default();
        let lost = data_dir.join(LOST_NAME);
        record.is_unsure = lost.try_exists().map_err(Error::io(&lost))?;
        let (saved, alarm) = (record.clone(), watch::Sender::new(None));
        if let Ok(Some(Record { halt, damage, .. })) = file::read(MAGIC, &lost) {
            record.halt.merge(&halt);
            (record.damage, record.is_unsure) = (record.damage.or(damage), false);
        }
        let mut file = Self { path, disk, ledger, saved, alarm };
        file.save(&record);
        Ok((file, record))
    }

    pub fn subscribe(&self) -> watch::Receiver<Option<Alarm>> {
        self.alarm.subscribe()
    }

    /// The alarm takes effect even if the disk fails. The next call then tries the disk again.
    pub fn save(&mut self, record: &Record) {
        let lasting = Record { is_outnumbered: false, ..record.clone() };
        if self.saved != lasting {
            match self.write(&lasting) {
                Ok(()) => self.saved = lasting,
                Err(error) => tracing::error!("could not save the audit's alarm: {error}"),
            }
        }
        self.raise(record);
    }

    /// The mark of doubt goes only once the record that ends it is durable.
    fn write(&self, record: &Record) -> io::Result<()> {
        let lost = self.path.with_file_name(LOST_NAME);
        self.disk.replace(&self.path, &file::encode(MAGIC, record))?;
        if !record.is_unsure && lost.try_exists()? {
            fs::remove_file(&lost)?;
            sync_folder(&self.disk, &lost)?;
        }
        Ok(())
    }

    fn raise(&self, record: &Record) {
        self.ledger.doubt_through(record.doubted_through());
        let alarm = record.alarm();
        gauge!("forewarn_audit_alarm").set(u8::from(alarm.is_some()));
        if *self.alarm.borrow() != alarm {
            match &alarm {
                Some(alarm) => tracing::error!("{alarm}"),
                None if *self.alarm.borrow() == Some(Alarm::Unsure) => {
                    tracing::warn!("commits are not halted, by the word of peers or an operator");
                }
                None => tracing::warn!("an operator has lifted the halt"),
            }
            self.alarm.send_replace(alarm);
        }
    }
}
