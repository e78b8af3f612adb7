//! How far the cluster's checks have come, as far as this node knows, and `data/checked`, which keeps
//! that. Any node's copy serves the whole cluster, so losing one costs nothing.
//!
//! ```text
//! magic "FWCHECKS", version 1
//! checked   as in `forewarn_check`
//! 32        the BLAKE3 digest of all the above
//! ```

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use forewarn_check::{Checked, Mark};
use forewarn_disk::Disk;
use forewarn_ledger::Ledger;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};

use crate::live::file::{self, Magic};

const FILE_NAME: &str = "checked";
const MAGIC: Magic = *b"FWCHECKS\x01";
const OLD_FILE_NAME: &str = "audited";
const OLD_MAGIC: Magic = *b"FWAUDITS\x02";

pub(super) struct Position {
    ledger: Ledger,
    data_dir: PathBuf,
    disk: Disk,
    /// It names a block of this node's ledger.
    known: Option<Checked>,
    saved: Option<Checked>,
    /// What the files held, and what was last heard, until the ledger has come that far. A forced start
    /// may have given their blocks' numbers to others.
    read: Option<Checked>,
    read_old: Option<Turns>,
    heard: Option<Checked>,
    /// One whose block could not be read. The log may have been trimmed since it was saved.
    unread: Option<Checked>,
}

impl Position {
    pub fn open(data_dir: &Path, disk: Disk, ledger: Ledger) -> Self {
        fn read<T: Wire>(disk: &Disk, path: PathBuf, magic: Magic) -> Option<T> {
            let error = match disk.volume().read(&path).map(|bytes| file::decode(magic, &bytes)) {
                Ok(Ok(value)) => return Some(value),
                Err(error) if error.kind() == ErrorKind::NotFound => return None,
                Ok(Err(error)) => error.to_string(),
                Err(error) => error.to_string(),
            };
            tracing::warn!("{}: {error}; peers will say how far the audit is", path.display());
            None
        }
        let read_old = read(&disk, data_dir.join(OLD_FILE_NAME), OLD_MAGIC);
        let read = read(&disk, data_dir.join(FILE_NAME), MAGIC);
        let (data_dir, (known, saved, heard, unread)) = (data_dir.into(), <_>::default());
        Self { ledger, data_dir, disk, known, saved, read, read_old, heard, unread }
    }

    /// This node's committed block of that number, if it can be read.
    pub fn mark(&self, number: u64) -> Option<Mark> {
        let logged = || Some(self.ledger.block(number).ok()??.hash);
        Some(Mark { number, hash: self.ledger.block_hash(number).or_else(logged)? })
    }

    /// Also takes in whatever the ledger has reached by now.
    pub fn known(&mut self) -> Option<Checked> {
        let head = self.ledger.head_number();
        let old = self.read_old.take_if(|old| old.head.number <= head).and_then(|old| {
            let through = self
                .mark(old.checked())
                .filter(|_| self.mark(old.head.number) == Some(old.head))?;
            Some(Checked { through, sound_after: old.sound_after().min(through.number) })
        });
        let reached =
            [&mut self.read, &mut self.heard].map(|it| it.take_if(|it| it.through.number <= head));
        reached.into_iter().chain([old]).flatten().for_each(|checked| self.learn(checked));
        self.known = self.known.or(self.unread).and_then(|it| self.by_archives(it)).or(self.known);
        self.known
    }

    /// For a position from which the log cannot go on. They are given only blocks that have been checked.
    fn by_archives(&self, old: Checked) -> Option<Checked> {
        let last = self.ledger.cluster().archives().iter().map(|it| it.1.last_block()).max();
        let last = last.filter(|it| *it > old.through.number)?;
        // The genesis can be read though the blocks after it have been dropped.
        if self.known.is_some() && self.mark(old.through.number + 1).is_some() {
            return None;
        }
        Some(Checked { through: self.mark(last)?, ..old })
    }

    pub fn learn(&mut self, checked: Checked) {
        let number = checked.through.number;
        if number > self.ledger.head_number() {
            // The nearer stays, or a node that always lags would reach none.
            self.heard = self.heard.filter(|it| it.through.number < number).or(Some(checked));
        } else if self.known.is_none_or(|known| known.through.number < number) {
            match self.mark(number) {
                Some(own) if own == checked.through => self.known = Some(checked),
                Some(_) => {}
                None => self.unread = Some(checked),
            }
        }
    }

    pub fn has_saved(&self) -> bool {
        self.saved.is_some()
    }

    /// If the disk fails, the next call tries again.
    pub fn save(&mut self) {
        let Some(known) = self.known.filter(|_| self.known != self.saved) else { return };
        match self.disk.replace(self.data_dir.join(FILE_NAME), &file::encode(MAGIC, &known)) {
            Ok(()) if self.saved.replace(known).is_none() => {
                let _ = self.disk.volume().remove_file(&self.data_dir.join(OLD_FILE_NAME));
            }
            Ok(()) => {}
            Err(error) => tracing::warn!("could not save how far the audit is: {error}"),
        }
    }
}

const STRIPES: u64 = 64;

/// What 0.4.0 kept in `data/audited`. Block `n` was in stripe `n % 64`.
struct Turns {
    /// When it was saved.
    head: Mark,
    /// The last block before the audit began, and the last that it let by. Then, for each stripe, the
    /// block up to which none of it was left.
    numbers: Vec<u64>,
}

impl Turns {
    fn sound_after(&self) -> u64 {
        self.numbers[0].max(self.numbers[1])
    }

    fn checked(&self) -> u64 {
        let before_next = |(stripe, through): (u64, &u64)| {
            through.saturating_add((stripe + STRIPES - 1 - through % STRIPES) % STRIPES)
        };
        (0..).zip(&self.numbers[2..]).map(before_next).fold(self.head.number, u64::min)
    }
}

impl Wire for Turns {
    fn encode(&self, out: &mut Vec<u8>) {
        self.head.encode(out);
        self.numbers.iter().for_each(|number| put_varint(out, *number));
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let head = reader.read()?;
        Ok(Self {
            head,
            numbers: (0..2 + STRIPES).map(|_| reader.varint()).collect::<Result<_, _>>()?,
        })
    }
}
