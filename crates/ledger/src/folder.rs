//! A node's `data/` folder.

use std::fs::{self, File};
use std::io::{self, Write as _};
use std::path::{Path, PathBuf};

use forewarn_block::Genesis;
use forewarn_log::Log;
use forewarn_store::Checkpoint;
use forewarn_types::Members;
use forewarn_types::wire::Wire;

use crate::{Error, Result};

#[derive(Clone, Debug)]
pub struct Folders {
    /// A store at block 0, and the genesis record. Never changes; kept for replay and rejoin.
    pub genesis: PathBuf,
    pub store: PathBuf,
    pub log: PathBuf,
    /// Made from the log, and so never copied.
    pub index: PathBuf,
    /// The file of sums that check witnesses. It and a folder beside it hold a secret, so they are never copied.
    pub sums: PathBuf,
}

impl Folders {
    pub const RECORD: &str = "chain";

    pub fn new(data_dir: &Path) -> Self {
        Self {
            genesis: data_dir.join("genesis"),
            store: data_dir.join("store"),
            log: data_dir.join("log"),
            index: data_dir.join("index"),
            sums: data_dir.join("sums"),
        }
    }

    /// The file that holds the encoded [`Genesis`].
    pub fn genesis_record(&self) -> PathBuf {
        self.genesis.join(Self::RECORD)
    }
}

/// Completes a `data/` whose `genesis/` holds the store that `genesis.lattice` was made from.
pub fn create(data_dir: &Path, genesis: &Genesis, members: &Members) -> Result<()> {
    let folders = Folders::new(data_dir);
    let path = folders.genesis_record();
    let write = || {
        let mut file = File::create(&path)?;
        file.write_all(&genesis.to_bytes())?;
        file.sync_all()?;
        File::open(&folders.genesis)?.sync_all()
    };
    write().map_err(|cause| Error::Genesis { path: path.clone(), cause })?;
    Checkpoint::link(&folders.genesis, &folders.store)?;
    Log::create(&folders.log, members)?;
    Ok(())
}

pub fn read_genesis(data_dir: &Path) -> Result<Genesis> {
    let path = Folders::new(data_dir).genesis_record();
    let decode = |bytes: Vec<u8>| Genesis::from_bytes(&bytes.into()).map_err(io::Error::other);
    fs::read(&path).and_then(decode).map_err(|cause| Error::Genesis { path, cause })
}
