//! This node's own history and state, as an archive's objects are made from them.

use std::io::{self, Error};
use std::ops::Range;

use bytes::Bytes;
use forewarn_archive::{Bounds, Logged, Result, Source, Stored};
use forewarn_disk::Disk;
use forewarn_ledger::{Ledger, Period};
use forewarn_log::LogReader;
use forewarn_store::Snapshot;
use forewarn_types::tagged::{self, Raw};
use forewarn_types::wire::Wire;
use forewarn_types::{Entry, Key, Position, Value, Version};

/// So that no read holds the disk for long.
const READ_BYTES: usize = 1 << 20;
/// As far back as `BLOCKHASH` sees.
const HASHES_BEFORE: u64 = 256;

pub struct Own {
    pub ledger: Ledger,
    pub log: LogReader,
    pub disk: Disk,
}

impl Own {
    pub fn period(&self, number: u64) -> io::Result<Period> {
        let period = self.ledger.index().period(number).map_err(Error::other)?;
        period.ok_or_else(|| Error::other(format!("this node does not hold period {number}")))
    }

    fn entry_of(&self, block: u64) -> io::Result<u64> {
        // A log may begin just after the last block that was given up.
        match self.ledger.cluster().archives().beginning().unwrap_or_default().after {
            given_up if block == given_up.block => Ok(given_up.index),
            _ if block == 0 => Ok(0),
            _ => self.log.index_of_block(block).map_err(Error::other),
        }
    }

    fn hash(&self, block: u64) -> io::Result<[u8; 32]> {
        Ok(self.ledger.committed_block(block).map_err(Error::other)?.hash.0)
    }
}

pub fn scan(
    snapshot: &Snapshot,
    take: &mut dyn FnMut(&Key, &Value) -> Result<()>,
) -> Result<Stored> {
    snapshot.try_for_each(take).map_err(Error::other)??;
    let corrected = snapshot.tie.map_or(0, |tie| tie.corrected);
    Ok(Stored { position: snapshot.position(), cluster: snapshot.annex(), corrected })
}

impl Source for Own {
    fn summariser(&self) -> Option<&dyn forewarn_archive::Summariser> {
        Some(self)
    }

    fn bounds(&self, period: u64) -> io::Result<Bounds> {
        let Period { blocks, bytes: index_bytes, .. } = self.period(period)?;
        Ok(Bounds {
            entries: self.entry_of(blocks.start() - 1)? + 1..=self.entry_of(*blocks.end())?,
            last_hash: self.hash(*blocks.end())?,
            index_bytes,
            blocks,
        })
    }

    fn hash_of(&self, block: &[u8]) -> Option<[u8; 32]> {
        Some(forewarn_block::Block::decode(&self.ledger.genesis().spec, block).ok()?.hash.0)
    }

    fn version_at(&self, block: u64) -> Version {
        self.ledger.cluster().version_at(block)
    }

    fn entries(&self, first: u64) -> io::Result<Vec<Entry>> {
        self.log.entries(first, READ_BYTES).map_err(Error::other)
    }

    fn is_withdrawn(&self, index: u64, number: u64) -> bool {
        !self.log.span_of_block(number).contains(&index)
    }

    fn index(&self, period: u64, range: Range<u64>) -> io::Result<Bytes> {
        Ok(self.ledger.index().piece_bytes(period, range).map_err(Error::other)?.into())
    }

    fn scan(&self, take: &mut dyn FnMut(&Key, &Value) -> Result<()>) -> Result<Stored> {
        scan(&self.ledger.store().snapshot().map_err(Error::other)?, take)
    }

    fn logged(&self, Position { index, block }: Position) -> io::Result<Logged> {
        let (ledger, mut shape, mut encoded) = (&self.ledger, self.log.shape(), Vec::new());
        if ledger.position().index < index {
            return Err(Error::other(format!("this node has not applied entry {index}")));
        }
        shape.truncate_after(index);
        tagged::put(&mut encoded, &shape);
        let hashes = (block.saturating_sub(HASHES_BEFORE)..=block).map(|it| self.hash(it).map(Raw));
        Ok(Logged {
            state_root: ledger.committed_block(block).map_err(Error::other)?.header.state_root.0,
            hashes: hashes.collect::<io::Result<_>>()?,
            shape: encoded.into(),
            genesis: ledger.genesis().to_bytes(),
            salt: ledger.store().salt().0,
        })
    }
}
