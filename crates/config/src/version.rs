//! The cluster's version, as a node's folder or a backup last saw it raised.
//!
//! ```text
//! version   "FWVERS\0" and 1, the number in CBOR, CRC-32 of both; absent at the first version
//! ```
//!
//! It is read before anything else, so an executable that is too old changes nothing. It is only a copy: if it
//! is lost or damaged, the store and the log each stop that executable a little later.

use std::fs;

use forewarn_types::{Version, Versions, tagged};

use crate::{ConfigError, NodeFolder, replace_file};

const FILE: &str = "version";
const MAGIC: &[u8; 8] = b"FWVERS\0\x01";

impl NodeFolder {
    /// Fails if the folder may hold anything that this executable is too old to read.
    pub fn check_version(&self) -> Result<(), ConfigError> {
        match self.version() {
            version if version <= Versions::SUPPORTED.newest => Ok(()),
            version => Err(ConfigError::Version { dir: self.dir().into(), version }),
        }
    }

    /// Durably keeps out the executables that do not reach `version`.
    pub fn raise_version(&self, version: Version) -> Result<(), ConfigError> {
        if version <= self.version() {
            return Ok(());
        }
        replace_file(&self.dir().join(FILE), &tagged::seal(MAGIC, &version))
    }

    pub fn version(&self) -> Version {
        let file = fs::read(self.dir().join(FILE)).unwrap_or_default();
        tagged::unseal(MAGIC, &file).unwrap_or(Versions::FIRST)
    }
}
