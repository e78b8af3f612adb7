//! Which node made a block, as far as the audit must know. A former leader would execute its own block
//! on the state that made it wrong, and agree. So it passes none, and its turns at them go to others.
//!
//! ```text
//! data/led   magic "FWLEADER", version 1
//!            list of the last terms that this node led, each a varint
//!            32   the BLAKE3 digest of all the above
//! ```

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use forewarn_disk::Disk;
use forewarn_ledger::Ledger;
use forewarn_types::NodeId;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};
use parking_lot::Mutex;

use super::file::{self, Magic};
use crate::Result;

const FILE_NAME: &str = "led";
const MAGIC: Magic = *b"FWLEADER\x01";
pub(super) const TERMS_MAX: usize = 1024;

/// Blocks of one term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub first: u64,
    pub last: u64,
}

impl Wire for Span {
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.first);
        put_varint(out, self.last);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { first: reader.varint()?, last: reader.varint()? })
    }
}

#[derive(Clone, Copy, PartialEq)]
struct Term(u64);

impl Wire for Term {
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.0);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.varint().map(Self)
    }
}

pub(super) struct Makers {
    id: NodeId,
    path: PathBuf,
    disk: Disk,
    /// Never held during I/O.
    known: Mutex<Known>,
}

struct Known {
    led: Vec<Term>,
    is_saved: bool,
    /// This block and all later ones are from after the terms in `led`.
    others_from: u64,
    /// This node's blocks at which it has had a turn, by term.
    own: BTreeMap<u64, Span>,
    /// What each peer has said of its own.
    heard: BTreeMap<NodeId, Vec<Span>>,
}

impl Makers {
    pub fn open(id: NodeId, data_dir: &Path, disk: Disk) -> Self {
        let path = data_dir.join(FILE_NAME);
        let led = file::read(MAGIC, &path).unwrap_or_else(|error| {
            tracing::warn!("{}: {error}; this node may audit blocks that it made", path.display());
            None
        });
        let others_from = if led.is_some() { u64::MAX } else { 0 };
        let (led, own, heard) = (led.unwrap_or_default(), BTreeMap::new(), BTreeMap::new());
        let known = Mutex::new(Known { led, is_saved: true, others_from, own, heard });
        Self { id, path, disk, known }
    }

    pub fn note_leading(&self, term: u64) {
        let known = &mut *self.known.lock();
        known.led.push(Term(term));
        known.led.drain(..known.led.len().saturating_sub(TERMS_MAX));
        (known.is_saved, known.others_from) = (false, u64::MAX);
    }

    /// If the disk fails, the next call tries again.
    pub fn save(&self) {
        let unsaved = Some(self.known.lock()).filter(|it| !it.is_saved).map(|it| it.led.clone());
        let Some(led) = unsaved else { return };
        match self.disk.replace(&self.path, &file::encode(MAGIC, &led)) {
            Ok(()) => {
                let known = &mut *self.known.lock();
                known.is_saved = known.led == led;
            }
            Err(error) => tracing::warn!("could not save which terms this node led: {error}"),
        }
    }

    /// The term in which this node made `block`, if it did.
    pub fn own_term(&self, ledger: &Ledger, block: u64) -> Result<Option<u64>> {
        if block >= self.known.lock().others_from {
            return Ok(None);
        }
        let term = ledger.term_of(block)?;
        let known = &mut *self.known.lock();
        if known.led.iter().all(|led| led.0 < term) {
            known.others_from = known.others_from.min(block);
        }
        Ok(known.led.contains(&Term(term)).then_some(term))
    }

    /// Whether this node made `block`. It then gives up its turns from there to the end of that term.
    pub fn disown(&self, ledger: &Ledger, block: u64) -> Result<bool> {
        let Some(term) = self.own_term(ledger, block)? else { return Ok(false) };
        let (mut last, mut beyond) = (block, ledger.head_number() + 1);
        while beyond > last + 1 {
            let middle = last.midpoint(beyond);
            *(if ledger.term_of(middle)? == term { &mut last } else { &mut beyond }) = middle;
        }
        let own = &mut self.known.lock().own;
        let span = own.entry(term).or_insert(Span { first: block, last });
        *span = Span { first: span.first.min(block), last: span.last.max(last) };
        Ok(true)
    }

    /// Forgets the blocks up to `checked`, and returns what peers must hear of the rest.
    pub fn tick(&self, checked: u64) -> Vec<Span> {
        let Known { own, heard, .. } = &mut *self.known.lock();
        own.retain(|_, span| span.last > checked);
        heard.values_mut().for_each(|spans| spans.retain(|span| span.last > checked));
        own.values().copied().take(TERMS_MAX).collect()
    }

    pub fn hear(&self, peer: NodeId, spans: &[Span]) {
        self.known.lock().heard.insert(peer, spans.into());
    }

    /// The node that has given up its turn at `block`.
    pub fn of(&self, block: u64) -> Option<NodeId> {
        let Known { own, heard, .. } = &*self.known.lock();
        let holds = |span: &Span| (span.first..=span.last).contains(&block);
        let peer = || Some(*heard.iter().find(|(_, spans)| spans.iter().any(holds))?.0);
        own.values().any(holds).then_some(self.id).or_else(peer)
    }
}
