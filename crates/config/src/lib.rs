//! A node's folder, the one file that configures the node, and the operator's folder.

#![forbid(unsafe_code)]

mod added;
mod archive;
mod check;
mod environment;
mod folder;
mod limits;
mod lock;
mod operator;
mod packing;
mod render;
mod retired;
mod settings;
mod size;
mod version;
mod volumes;

use std::io;
use std::path::PathBuf;

pub use archive::Location;
pub use bytesize::ByteSize;
use check::{check_address, check_members};
pub use check::{check_room_for_sums, parse_block_interval, parse_cache, parse_witness_share};
pub use folder::{NodeFolder, is_unwritable, make_folder, read_sealed, replace_file};
use forewarn_types::{Version, Versions};
pub use limits::Limits;
pub use lock::FolderLock;
pub use operator::{Host, OperatorFolder, Roster};
pub use packing::KeysNote;
pub use retired::{ignoring, is_retired, parse_audit_share};
pub use settings::{Cluster, Faults, Listen, LogFormat, Logging, NodeConfig, Upkeep};
pub use size::parse_size;
pub use volumes::{is_mount_point, is_unmounted};

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("{} is not a node's folder: it has no forewarn.toml", .0.display())]
    NotANodeFolder(PathBuf),
    #[error("{} holds no cluster: it has no operator/cluster.toml", .0.display())]
    NotAClusterFolder(PathBuf),
    #[error("{} is in use by another process{holder}; stop it first", .dir.display())]
    InUse { dir: PathBuf, holder: String },
    #[error(
        "{} is a new node's folder, and was copied over an older node's, which left \
         {leftovers}. Move the whole folder aside, and copy the new one again",
        .dir.display()
    )]
    Leftovers { dir: PathBuf, leftovers: String },
    #[error(
        "{} is of a cluster at version {version}, and this executable supports {}. Nothing was \
         changed: use a release of Forewarn that supports version {version}",
        .dir.display(),
        Versions::SUPPORTED
    )]
    Version { dir: PathBuf, version: Version },
    #[error(
        "{} has been a volume of its own, and that is not mounted. Mount it, or a new one. If it is a \
         plain folder from now on, remove {}",
        .dir.display(), .mark.display()
    )]
    NotMounted { dir: PathBuf, mark: PathBuf },
    #[error("{}: {error}", .path.display())]
    Io { path: PathBuf, error: io::Error },
    #[error("{}, {mistake}", .path.display())]
    Mistake { path: PathBuf, mistake: Mistake },
    #[error("the environment variable {name}: {message}")]
    Variable { name: String, message: String },
}

/// Something wrong in a configuration file.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {message}\n    {text}")]
pub struct Mistake {
    /// Counted from 1.
    pub line: usize,
    pub message: String,
    /// The line itself.
    pub text: String,
}

/// Reads TOML into `T`.
fn from_toml<T: serde::de::DeserializeOwned>(source: &str) -> Result<T, Mistake> {
    toml::from_str(source).map_err(|error| Mistake::of(source, &error))
}

impl Mistake {
    fn of(source: &str, error: &toml::de::Error) -> Self {
        Self::at(source, error.span().map_or(0, |span| span.start), error.message())
    }

    fn at(source: &str, offset: usize, message: impl Into<String>) -> Self {
        let index = source.bytes().take(offset).filter(|byte| *byte == b'\n').count();
        let text = source.lines().nth(index).unwrap_or_default().trim().chars().take(200).collect();
        Self { line: index + 1, message: message.into(), text }
    }
}
