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

use std::path::{Path, PathBuf};

use forewarn_disk::Disk;
use forewarn_ledger::Ledger;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};
use metrics::gauge;
use tokio::sync::watch;

use super::file::{self, Magic};
use crate::{Difference, Error, Result};

const FILE_NAME: &str = "alarm";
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

    /// The last block that may hold a wrong old value.
    fn doubted_through(&self) -> u64 {
        if self.cause().is_some() { u64::MAX } else { self.accepted_through }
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
}

impl Record {
    pub fn alarm(&self) -> Option<Alarm> {
        let halted = || self.halt.cause().cloned().map(Alarm::Halted);
        self.damage.clone().map(Alarm::Damaged).or_else(halted)
    }
}

impl Wire for Record {
    fn encode(&self, out: &mut Vec<u8>) {
        self.halt.encode(out);
        put_finding(out, self.damage.as_ref());
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { halt: reader.read()?, damage: read_finding(reader)? })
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

/// The alarm file of `data_dir`, if it is damaged. Its halt would come again from peers, but it may
/// have been all that said that this replica's state is wrong.
pub fn damaged_alarm_file(data_dir: &Path) -> Option<PathBuf> {
    let path = data_dir.join(FILE_NAME);
    file::decode::<Record>(MAGIC, &std::fs::read(&path).ok()?).is_err().then_some(path)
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
        let record: Record =
            file::read(MAGIC, &path).map_err(Error::io(&path))?.unwrap_or_default();
        let (saved, alarm) = (record.clone(), watch::Sender::new(None));
        let file = Self { path, disk, ledger, saved, alarm };
        file.raise(&record);
        Ok((file, record))
    }

    pub fn subscribe(&self) -> watch::Receiver<Option<Alarm>> {
        self.alarm.subscribe()
    }

    /// The alarm takes effect even if the disk fails. The next call then tries the disk again.
    pub fn save(&mut self, record: &Record) {
        if self.saved != *record {
            match self.disk.replace(&self.path, &file::encode(MAGIC, record)) {
                Ok(()) => self.saved = record.clone(),
                Err(error) => tracing::error!("could not save the audit's alarm: {error}"),
            }
        }
        self.raise(record);
    }

    fn raise(&self, record: &Record) {
        self.ledger.doubt_through(record.halt.doubted_through());
        let alarm = record.alarm();
        gauge!("forewarn_audit_alarm").set(u8::from(alarm.is_some()));
        if *self.alarm.borrow() != alarm {
            match &alarm {
                Some(alarm) => tracing::error!("{alarm}"),
                None => tracing::warn!("an operator has lifted the halt"),
            }
            self.alarm.send_replace(alarm);
        }
    }
}
