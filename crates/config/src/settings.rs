//! What `forewarn.toml` can say. An unknown key is a mistake, so a typo never passes for a default.

use std::time::Duration;

use alloy_primitives::B256;
use bytesize::ByteSize;
use forewarn_disk::DiskModel;
use forewarn_types::{HintFault, Members, NodeId, Warming};
use serde::{Deserialize, Serialize};

use crate::{Limits, Location};

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub id: NodeId,
    /// Covers everything that holds state: entries, write buffers, indexes and filters.
    #[serde(default = "default_cache", deserialize_with = "crate::size::read")]
    pub cache: ByteSize,
    #[serde(default)]
    pub disk: DiskModel,
    #[serde(default)]
    pub warming: Warming,
    /// The most of the cache that goes to checking witnessed hints. Zero leaves plain key hints.
    #[serde(default = "default_witness_share")]
    pub witness_share: f64,
    /// Whether common calls run as programs. Without them revm runs everything, at two to three times
    /// the cost: for an operator who has cause to distrust them.
    #[serde(default = "default_programs")]
    pub programs: bool,
    /// Whether other calls run on a quick machine. Plain revm takes the executor three to seven times
    /// as long (journal/stretches.md): for an operator who has cause to distrust that.
    #[serde(default = "default_stretches")]
    pub stretches: bool,
    /// The least time between blocks while this node leads. It lets an indexer that fetches every block keep
    /// up. It is off because a receipt then waits for up to this long: turn it on for such an indexer
    /// (journal/block-interval.md).
    #[serde(default, with = "humantime_serde")]
    pub min_block_interval: Duration,
    /// Threads for requests, signatures and warming. `None` lets the node choose.
    pub worker_threads: Option<usize>,
    pub listen: Listen,
    pub cluster: Cluster,
    #[serde(default)]
    pub limits: Limits,
    #[serde(default)]
    pub upkeep: Upkeep,
    #[serde(default)]
    pub logging: Logging,
    /// Always the default, except in a cluster that was made for testing.
    #[serde(default)]
    pub faults: Faults,
    /// The names of other releases' settings that the file has.
    #[serde(skip)]
    pub ignored: Vec<String>,
    #[cfg(feature = "next-version")]
    pub label: Option<u32>,
}

/// `host:port` of each listener.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listen {
    pub rpc: String,
    pub peers: String,
    pub admin: String,
}

/// All that a node with an emptied data folder knows about its cluster.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    /// The digest of the genesis: its rules, header and state.
    pub genesis: B256,
    /// Where to look for peers. The log, once the node has it, says who the members are.
    pub members: Members,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Logging {
    pub format: LogFormat,
    pub level: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

/// Background work on the data folder.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Upkeep {
    /// Bytes a second, from each peer or to the archive.
    #[serde(deserialize_with = "crate::size::read")]
    pub copy_rate: ByteSize,
    /// Bytes a second read only to find damage. Zero turns that off.
    #[serde(deserialize_with = "crate::size::read")]
    pub scrub_rate: ByteSize,
    /// The size at which a segment of the log is sealed.
    #[serde(deserialize_with = "crate::size::read")]
    pub segment: ByteSize,
    /// See [`Self::own_archive`] and [`Self::shared_archives`].
    #[serde(deserialize_with = "crate::archive::one_or_more")]
    pub archive: Vec<Location>,
    /// The operator's word that any one of them may be the only copy of history.
    pub archive_is_durable: bool,
    /// A single folder is shared, though it is not as safe as two.
    pub archive_is_shared: bool,
    /// The key that encrypts archives. A relative path starts at the node's folder.
    pub archive_key_file: Option<std::path::PathBuf>,
    /// A segment that is archived stays until this much of the log follows it.
    #[serde(deserialize_with = "crate::size::read")]
    pub archive_after: ByteSize,
    /// How far back a bare hash is searched for, once the log is shorter than that.
    #[serde(with = "humantime_serde")]
    pub hash_span: Duration,
}

/// Switches that make a node worse on purpose.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Faults {
    /// Spoils the hints that this node sends while it follows.
    pub hint: Option<HintFault>,
    /// The hint fault is on for this long, off for as long, and so on. `None` is always on.
    #[serde(with = "humantime_serde")]
    pub hint_period: Option<Duration>,
    /// The age of the state that [`HintFault::Lagging`] hints from.
    pub hint_lag_blocks: u64,
    /// Holds each value between its disk read and its cache fill, to widen the stale-fill race.
    #[serde(with = "humantime_serde")]
    pub fill_delay: Option<Duration>,
    /// Does what `programs = false` does, for one run of a devnet.
    pub no_programs: bool,
}

impl NodeConfig {
    /// A node with every default.
    pub fn new(id: NodeId, listen: Listen, cluster: Cluster) -> Self {
        Self {
            id,
            cache: default_cache(),
            disk: DiskModel::default(),
            warming: Warming::default(),
            witness_share: default_witness_share(),
            programs: default_programs(),
            stretches: default_stretches(),
            min_block_interval: Duration::ZERO,
            worker_threads: None,
            listen,
            cluster,
            limits: Limits::default(),
            upkeep: Upkeep::default(),
            logging: Logging::default(),
            faults: Faults::default(),
            ignored: Vec::new(),
            #[cfg(feature = "next-version")]
            label: None,
        }
    }

    /// This node, with the settings of `other`.
    pub fn with_settings_of(self, other: Self) -> Self {
        Self { id: self.id, listen: self.listen, cluster: self.cluster, ..other }
    }

    /// The fault switches, where `programs = false` counts as `no_programs`.
    pub fn gateway_faults(&self) -> Faults {
        Faults { no_programs: self.faults.no_programs || !self.programs, ..self.faults.clone() }
    }

    pub fn cache_bytes(&self) -> usize {
        usize::try_from(self.cache.as_u64()).unwrap_or(usize::MAX)
    }

    /// The most of the cache that may go to the sums. They confirm reads, so every way of warming has them.
    pub fn sums_bytes_max(&self) -> usize {
        (self.cache_bytes() as f64 * self.witness_share) as usize
    }
}

impl Faults {
    /// The hint fault in force once the node has run for `uptime`.
    pub fn hint_at(&self, uptime: Duration) -> Option<HintFault> {
        let phase =
            self.hint_period.and_then(|period| uptime.as_nanos().checked_div(period.as_nanos()));
        self.hint.filter(|_| phase.unwrap_or(0).is_multiple_of(2))
    }
}

impl Default for Faults {
    fn default() -> Self {
        Self {
            hint: None,
            hint_period: None,
            hint_lag_blocks: 100,
            fill_delay: None,
            no_programs: false,
        }
    }
}

impl Default for Upkeep {
    fn default() -> Self {
        Self {
            copy_rate: ByteSize::mib(200),
            scrub_rate: ByteSize::mib(2),
            // Small enough to walk in a fraction of a second at each start, and large enough that
            // a terabyte is only four thousand files.
            segment: ByteSize::mib(256),
            archive: Vec::new(),
            archive_is_durable: false,
            archive_is_shared: false,
            archive_key_file: None,
            archive_after: ByteSize::gib(16),
            hash_span: Duration::from_hours(30 * 24),
        }
    }
}

impl Default for Logging {
    fn default() -> Self {
        Self { format: LogFormat::default(), level: "info".into() }
    }
}

fn default_cache() -> ByteSize {
    ByteSize::gib(1)
}

/// Leaves room for 128 MiB of sums in a cache of 1 GB, as well as in one of 1 GiB.
pub(crate) fn default_witness_share() -> f64 {
    0.36
}

fn default_stretches() -> bool {
    true
}

fn default_programs() -> bool {
    true
}
