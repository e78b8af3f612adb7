//! The audit's findings on one node, and the alarm that they raise. `findings` keeps them on disk.

use std::path::{Path, PathBuf};

use forewarn_disk::Disk;
use forewarn_ledger::Ledger;
use forewarn_types::alarm;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};
use metrics::gauge;
use tokio::sync::watch;

use super::findings;
use crate::{Difference, Result};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Alarm {
    #[error("commits are halted until `forewarn clear-halt`, because two followers found that {0}")]
    Halted(Difference),
    #[error(
        "this node's state is damaged: two other nodes contradict it ({0}); stop it, empty \
         its data folder, and start it to rejoin"
    )]
    Damaged(Difference),
}

/// It speaks only of the chain.
impl alarm::Public for Alarm {}

/// So do the words about retired programs.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct OfPrograms(String);

impl alarm::Public for OfPrograms {}

pub(super) fn conditions(
    finding: Option<Alarm>,
    programs: Option<String>,
) -> impl Iterator<Item = alarm::Alarm> {
    let finding = finding.map(|it| match it {
        Alarm::Halted(_) => alarm!(Halted, "{}", it),
        Alarm::Damaged(_) => alarm!(StateDamaged, "{}", it),
    });
    finding.into_iter().chain(programs.map(|it| alarm!(ProgramRetired, "{}", OfPrograms(it))))
}

/// What the whole cluster must come to agree on. Nodes merge their copies in any order, and one that
/// was down during a clearing cannot halt the others again.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Halt {
    accepted_through: u64,
    /// The first confirmed difference after that, from which nothing may be served, and the last, which
    /// a clearing must cover.
    confirmed: Vec<Difference>,
}

impl Halt {
    pub fn accepted_through(&self) -> u64 {
        self.accepted_through
    }

    pub fn confirmed(&self) -> &[Difference] {
        &self.confirmed
    }

    pub fn cause(&self) -> Option<&Difference> {
        self.confirmed.first()
    }

    /// The highest block that it speaks of.
    pub fn reach(&self) -> u64 {
        self.confirmed.last().map_or(self.accepted_through, |found| found.block)
    }

    pub fn accept(&mut self, through: u64) {
        self.accepted_through = self.accepted_through.max(through);
        self.confirmed.retain(|found| found.block > through);
    }

    /// Of two descriptions of one block the greater stays, so any replaces one that is lost.
    pub fn confirm(&mut self, difference: Difference) {
        if difference.block > self.accepted_through {
            self.confirmed.push(difference);
            self.confirmed.sort_by(|a, b| a.block.cmp(&b.block).then(b.what.cmp(&a.what)));
            self.confirmed.dedup_by_key(|found| found.block);
            if self.confirmed.len() > 2 {
                self.confirmed.remove(1);
            }
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.accept(other.accepted_through);
        other.confirmed.iter().for_each(|found| self.confirm(found.clone()));
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Record {
    pub halt: Halt,
    pub damage: Option<Difference>,
}

impl Record {
    pub fn alarm(&self) -> Option<Alarm> {
        let described = |found: &Difference| match &*found.what {
            "" => Difference { block: found.block, what: "`forewarn replay` shows how".into() },
            _ => found.clone(),
        };
        let halted = || self.halt.cause().map(described).map(Alarm::Halted);
        self.damage.as_ref().map(described).map(Alarm::Damaged).or_else(halted)
    }

    /// The last block that may hold a wrong old value.
    pub fn doubted_through(&self) -> u64 {
        if self.halt.cause().is_some() { u64::MAX } else { self.halt.accepted_through }
    }
}

impl Wire for Halt {
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.accepted_through);
        self.confirmed.encode(out);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let sent = Self { accepted_through: reader.varint()?, confirmed: reader.list(2)? };
        let mut halt = Self::default();
        halt.merge(&sent);
        (halt == sent).then_some(halt).ok_or(DecodeError("a halt's blocks are out of order"))
    }
}

/// Keeps the record on disk, and its alarm in the ledger, the logs, the metrics and a watch.
pub(super) struct AlarmFile {
    dir: PathBuf,
    disk: Disk,
    ledger: Ledger,
    saved: Record,
    alarm: watch::Sender<Option<Alarm>>,
    pub halt: watch::Sender<Halt>,
}

impl AlarmFile {
    pub fn open(data_dir: &Path, disk: Disk, ledger: Ledger) -> Result<(Self, Record)> {
        let record = findings::open(&disk, data_dir)?;
        let (saved, alarm) = (record.clone(), watch::Sender::new(None));
        let file =
            Self { dir: data_dir.into(), disk, ledger, saved, alarm, halt: Default::default() };
        file.raise(&record);
        Ok((file, record))
    }

    pub fn subscribe(&self) -> watch::Receiver<Option<Alarm>> {
        self.alarm.subscribe()
    }

    /// The alarm takes effect even if the disk fails. The next call then tries the disk again.
    pub fn save(&mut self, record: &Record) {
        if self.saved != *record {
            match findings::write(&self.disk, &self.dir, &self.saved, record) {
                Ok(()) => self.saved = record.clone(),
                Err(error) => tracing::error!("could not save the audit's alarm: {error}"),
            }
        }
        self.raise(record);
    }

    fn raise(&self, record: &Record) {
        self.ledger.doubt_through(record.doubted_through());
        self.halt.send_replace(record.halt.clone());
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
