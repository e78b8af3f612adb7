//! Brings the state into the page cache before nodes with a modelled disk start.
//!
//! The model stands on the page cache. What is missing there, after a reboot or because the kernel
//! dropped it while idle, comes from the real device, which may be far slower than the model.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, BufReader};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result};
use forewarn_config::{OperatorFolder, Roster};
use forewarn_disk::DiskModel;
use forewarn_ledger::Folders;
use rayon::prelude::*;

use crate::process::{StopSignals, say};
use crate::progress::ProgressLine;

const READ_BYTES: usize = 256 << 10;

/// False if a stop signal came first.
pub fn preload(cluster: &OperatorFolder, roster: &Roster, signals: &StopSignals) -> Result<bool> {
    // By inode, because the nodes share most files.
    let (mut files, mut bytes) = (HashMap::new(), 0);
    for folder in roster.nodes.iter().map(|host| cluster.node(host.id)) {
        let store = Folders::new(&folder.data()).store;
        if folder.load_config()?.disk == DiskModel::None || !store.exists() {
            continue;
        }
        for entry in fs::read_dir(store)? {
            let entry = entry?;
            let metadata = entry.metadata()?;
            if metadata.is_file() && files.insert(metadata.ino(), entry.path()).is_none() {
                bytes += metadata.len();
            }
        }
    }
    if bytes > forewarn_node::machine_memory() {
        say("the state is larger than memory, so the disk will be slower than its model");
        return Ok(true);
    }
    let read_all = move || {
        files.par_iter().try_for_each(|(_, path)| {
            read(path).with_context(|| format!("cannot read {}", path.display()))
        })
    };
    let describe = || "reading the state into the page cache".into();
    Ok(ProgressLine::unless_stopped(signals, describe, read_all).transpose()?.is_some())
}

fn read(path: &Path) -> io::Result<()> {
    let mut file = BufReader::with_capacity(READ_BYTES, File::open(path)?);
    io::copy(&mut file, &mut io::sink()).map(drop)
}
