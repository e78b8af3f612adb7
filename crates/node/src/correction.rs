//! This node's part in correcting a state root that no longer matches the state, which
//! `forewarn clear-halt` directs.

use anyhow::{Result, ensure};
use bytes::Bytes;
use forewarn_admin::Scan;
use forewarn_audit::{Progress, scan_state};
use forewarn_block::{Lattice, seal_correction};
use forewarn_types::wire::Wire;

use crate::replica::Replica;

impl Replica {
    pub fn scan(&self, threads: usize) -> Result<Scan> {
        let snapshot = self.ledger.store().snapshot()?;
        let (lattice, _) = scan_state(&snapshot, threads, &Progress::default())?;
        let block = snapshot.position().block;
        let matches_root =
            self.ledger.committed_block(block)?.header.state_root == lattice.digest();
        Ok(Scan { block, lattice: lattice.to_bytes().into(), matches_root })
    }

    /// Whether the root has been corrected to `scan`. If not, this node will correct it when it
    /// next takes office.
    pub fn expect_correction(&self, scan: &Scan) -> Result<bool> {
        let lattice = Lattice::from_bytes(&scan.lattice.clone().into())?;
        let Some(next) = self.ledger.block(scan.block + 1)? else {
            *self.correction.lock() = Some((scan.block, lattice));
            return Ok(false);
        };
        ensure!(next.correction() == Some(&lattice), "a block came after the scan; try again");
        Ok(true)
    }

    /// The number and bytes of the block that must open this node's term, if one must.
    pub fn due_correction(&self) -> Option<(u64, Bytes)> {
        let head = self.ledger.head();
        let (_, lattice) = self.correction.lock().take().filter(|(at, _)| *at == head.number())?;
        Some((head.number() + 1, seal_correction(self.ledger.spec(), &head, lattice)))
    }
}
