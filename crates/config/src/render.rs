//! Writes a configuration as a file that explains itself.

use std::fmt::{self, Display, Formatter};

use bytesize::ByteSize;
use humantime_serde::re::humantime::format_duration;
use serde::Serialize;

use crate::{Faults, NodeConfig, Upkeep};

impl Display for NodeConfig {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        let Self { id, witness_share, listen, cluster, logging, faults, .. } = self;
        let (cache, disk, warming) = (exact(self.cache), value(self.disk), value(self.warming));
        let worker_threads = optional("worker_threads", self.worker_threads, "4");
        let (rpc, peers, admin) = (value(&listen.rpc), value(&listen.peers), value(&listen.admin));
        let (format, level) = (value(logging.format), value(&logging.level));
        let (upkeep, programs, stretches) = (&self.upkeep, self.programs, self.stretches);
        let min_block_interval = format_duration(self.min_block_interval);
        let genesis = cluster.genesis;
        let members = cluster.members.0.iter();
        let members: Vec<_> = members
            .map(|member| {
                format!("    {{ id = {}, address = {} }},", member.id, value(&member.address))
            })
            .collect();
        let members = members.join("\n");
        #[cfg(feature = "next-version")]
        self.label.iter().try_for_each(|label| writeln!(out, "label = {label}"))?;
        write!(
            out,
            r#"# One Forewarn node. Changes take effect when it restarts.

# This node's number in the cluster. Its certificate in keys/ names the same number.
id = {id}

# Memory for state: cached entries, write buffers, indexes and filters together.
cache = "{cache}"

# "none" is the real device. "io2" and "gp3" slow it down to a modelled volume, for benchmarks.
disk = {disk}

# How this node warms its cache when it leads: "hints" from followers, "self" by running ahead on its
# own threads, or "off", which waits for each cold read.
warming = {warming}

# The most of the cache, from 0.01 to 0.5, that goes to the sums. They confirm clients' reads, and when
# this node leads they check the values that followers send it.
witness_share = {witness_share:?}

# Whether common calls run as programs, which this node derives and checks against revm. With false,
# the EVM runs every transaction, at up to twice the cost. Give every node the same value.
programs = {programs}

# Whether the EVM runs hot code in a translated form, and takes hashes and signature checks from this
# node's other threads. With false it is plain revm, at three to seven times the cost.
stretches = {stretches}

# The least time between blocks, up to "500ms", for indexers that fetch every block. A receipt waits
# for up to this much longer. Give every node the same value.
min_block_interval = "{min_block_interval}"

# Threads for requests, signatures and warming. Left out, the node counts its cores.
{worker_threads}

[listen]
# JSON-RPC, metrics, health and the status page. The only port that clients need.
rpc = {rpc}
# Other nodes, over mutual TLS.
peers = {peers}
# Operators' commands, authenticated.
admin = {admin}

[cluster]
# The digest of the genesis. A peer with another is refused.
genesis = "{genesis}"
# Where a node with an empty data folder looks for its peers. Editing this list does not change
# who the members are: the log records that.
members = [
{members}
]

{upkeep}
[logging]
# "text", or "json" for one object a line. Logs go to standard error.
format = {format}
# "error", "warn", "info", "debug" or "trace".
level = {level}
"#
        )?;
        self.limits.fmt(out)?;
        if *faults == Faults::default() { Ok(()) } else { faults.fmt(out) }
    }
}

impl Display for Upkeep {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        let [copy_rate, scrub_rate, segment, archive_after] =
            [self.copy_rate, self.scrub_rate, self.segment, self.archive_after].map(exact);
        let archive = match &self.archive[..] {
            [] => None,
            [one] => Some(value(one.to_string())),
            all => Some(value(Vec::from_iter(all.iter().map(ToString::to_string)))),
        };
        let archive = optional("archive", archive, "\"/mnt/archive/forewarn\"");
        let hash_span = format_duration(self.hash_span);
        let archive_is_durable =
            optional("archive_is_durable", self.archive_is_durable.then_some(true), "true");
        let archive_is_shared =
            optional("archive_is_shared", self.archive_is_shared.then_some(true), "true");
        let key = self.archive_key_file.as_ref().map(|it| value(it.display().to_string()));
        let archive_key_file = optional("archive_key_file", key, "\"/etc/forewarn/archive.key\"");
        write!(
            out,
            r#"[upkeep]
# The most copied in a second, from each peer in a rejoin or a repair, or to the archive.
copy_rate = "{copy_rate}"
# Read each second only to find damage, which is then repaired from peers. "0B" turns it off.
scrub_rate = "{scrub_rate}"
# The size of one file of the log.
segment = "{segment}"
# A folder on a second volume. Old blocks move there, and are still served.
# Or shared archives, which each get one copy of the cluster's history: "s3://bucket/prefix", or a list.
{archive}
# Says that one archive is as safe as two. A single folder is then shared too.
{archive_is_durable}
# Says only that a single folder is shared. Nodes drop nothing until there is a second archive.
{archive_is_shared}
# Encrypts archives. The file has 64 hex digits, the same on every node.
{archive_key_file}
# How much of the newest log a node keeps, although an archive holds it.
archive_after = "{archive_after}"
# How far back a hash alone finds a transaction or block that has left the node.
# It takes about 5 bytes of disk for each transaction.
hash_span = "{hash_span}"
"#
        )
    }
}

impl Display for Faults {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        let duration = |duration| value(format_duration(duration).to_string());
        let hint = optional("hint", self.hint.map(value), "\"wrong\"");
        let hint_period = optional("hint_period", self.hint_period.map(duration), "\"2s\"");
        let Self { hint_lag_blocks, no_programs, .. } = self;
        let fill_delay = optional("fill_delay", self.fill_delay.map(duration), "\"5ms\"");
        write!(
            out,
            r#"
# Refused unless the cluster was made for testing.
[faults]
# Spoils the hints that this node sends.
{hint}
# Turns that fault on for this long, then off for as long, and so on.
{hint_period}
# The age of the state behind "lagging" hints.
hint_lag_blocks = {hint_lag_blocks}
# Holds each value between its disk read and its cache fill.
{fill_delay}
# Uses no programs.
no_programs = {no_programs}
"#
        )
    }
}

/// Quotes a string or a variant's name. Not for a number: the file can hold larger ones than this can.
fn value(value: impl Serialize) -> toml::Value {
    toml::Value::try_from(value).expect("it is a string")
}

/// The setting, or a commented example if it is not set.
fn optional(key: &str, setting: Option<impl Display>, example: &str) -> String {
    match setting {
        Some(setting) => format!("{key} = {setting}"),
        None => format!("# {key} = {example}"),
    }
}

/// `ByteSize`'s own display rounds.
fn exact(size: ByteSize) -> String {
    let bytes = size.as_u64();
    let units = [
        (1 << 30, "GiB"),
        (1_000_000_000, "GB"),
        (1 << 20, "MiB"),
        (1_000_000, "MB"),
        (1 << 10, "KiB"),
    ];
    let (unit, name) = units
        .into_iter()
        .find(|(unit, _)| bytes > 0 && bytes.is_multiple_of(*unit))
        .unwrap_or((1, "B"));
    format!("{}{name}", bytes / unit)
}
