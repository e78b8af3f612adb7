//! A copy of the cluster's [`Access`], by which a node guards its status and metrics until it has caught up.
//!
//! ```text
//! access   "FWACCS\0" and 1, the access in CBOR, CRC-32 of both; absent while it has never been changed
//! ```
//!
//! It is outside `data/`, which may be empty or hung just when a monitor is needed. It admits nobody to the chain.

use std::{fs, io};

use forewarn_cluster::Access;
use forewarn_config::{ConfigError, NodeFolder, replace_file};
use forewarn_types::tagged;

const FILE: &str = "access";
const MAGIC: &[u8; 8] = b"FWACCS\0\x01";

pub fn save(folder: &NodeFolder, access: &Access) -> Result<(), ConfigError> {
    if load(folder) == *access {
        return Ok(());
    }
    replace_file(&folder.dir().join(FILE), &tagged::seal(MAGIC, access))
}

/// A copy that cannot be read admits nobody.
pub(crate) fn load(folder: &NodeFolder) -> Access {
    let closed = || Access { is_closed: true, ..Access::default() };
    match fs::read(folder.dir().join(FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Access::default(),
        file => file.ok().and_then(|it| tagged::unseal(MAGIC, &it).ok()).unwrap_or_else(closed),
    }
}
