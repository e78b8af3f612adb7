//! Files that stay with the machine, and not with the node's volumes, in folders that the supervisor names.

use std::env;
use std::path::PathBuf;

use forewarn_types::{NodeId, certificate_stamp};

/// Lasts until a reboot.
pub(crate) const MEMORY: &str = "RUNTIME_DIRECTORY";
pub(crate) const DISK: &str = "CACHE_DIRECTORY";

/// Nodes and clusters may share the folder.
pub(crate) fn file(variable: &str, name: &str, authority: &str, id: NodeId) -> Option<PathBuf> {
    let dir = env::split_paths(&env::var_os(variable)?).next().filter(|it| it.is_absolute())?;
    Some(dir.join(format!("{name}-{}-{id}", certificate_stamp(authority.as_bytes()))))
}
