//! `notes.json`: what a backup of 0.4.0 or earlier keeps besides the chain. A halt is also in a file's name, `halted-N`,
//! which outlasts the notes.

use std::fs;
use std::path::Path;

use alloy_primitives::{B256, keccak256};
use anyhow::{Context, Result, ensure};
use forewarn_audit::read_wrong_block;
use forewarn_disk::Disk;
use serde::{Deserialize, Serialize};

pub const NOTES_FILE: &str = "notes.json";

/// Versions before 0.4.0 wrote only the first three.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Notes {
    pub settings: String,
    pub retirements: Vec<u8>,
    pub wrong_block: Option<u64>,
    /// The last block of the last run that finished.
    head: Option<Head>,
    /// The hash of the cluster's certificate.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    cluster: Option<B256>,
    /// Of this JSON, with `null` here.
    digest: Option<B256>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Head {
    index: u64,
    block: u64,
    hash: B256,
}

impl Notes {
    /// Whether these are of the cluster with that certificate, if they say.
    pub fn is_of(&self, certificate: &[u8]) -> Option<bool> {
        self.cluster.map(|noted| noted == keccak256(certificate))
    }

    pub fn tip(&self) -> Option<(u64, B256)> {
        self.head.map(|it| (it.block, it.hash))
    }

    /// `None` for a backup that 0.1.0 made, or a new one.
    pub fn read(backup: &Path) -> Result<Option<Self>> {
        let path = backup.join(NOTES_FILE);
        let read = || {
            let notes: Self = serde_json::from_slice(&fs::read(&path)?)?;
            let is_old = notes.head.is_none() && notes.digest.is_none();
            ensure!(is_old || notes.digest == Some(notes.digest()), "its digest is wrong");
            Ok(notes)
        };
        let notes = path.exists().then(read).transpose();
        notes.with_context(|| format!("{} is unreadable or damaged", path.display()))
    }

    /// Releases up to 0.4.0 have it only in their `notes`.
    pub fn wrong_block(backup: &Path, notes: Option<&Self>) -> Result<Option<u64>> {
        let named = read_wrong_block(&Disk::cached()?, backup)
            .with_context(|| format!("cannot list {}", backup.display()))?;
        Ok(named.into_iter().chain(notes.and_then(|it| it.wrong_block)).min())
    }

    fn digest(&self) -> B256 {
        let bare = serde_json::to_vec(&Self { digest: None, ..self.clone() });
        keccak256(bare.expect("notes are strings and numbers"))
    }
}
