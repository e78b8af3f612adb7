//! Reads a configuration, and finds the line of any value that has the right type but cannot work.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytesize::ByteSize;
use forewarn_types::Members;
use toml::de::DeTable;

use crate::{Faults, Mistake, NodeConfig, added};

/// Below this, the write buffer and the entries of a few transactions would not fit.
const CACHE_MIN: ByteSize = ByteSize::kib(64);
/// With less, a read of a state of fifty times the cache would take over 64 KB from the disk.
const WITNESS_SHARE_MIN: f64 = 0.01;
const WORKER_THREADS_MAX: usize = 1024;
const SEGMENT_SIZES: std::ops::RangeInclusive<ByteSize> = ByteSize::kib(4)..=ByteSize::gib(1);
const LOG_LEVELS: [&str; 5] = ["error", "warn", "info", "debug", "trace"];

impl NodeConfig {
    pub fn parse(source: &str, faults_allowed: bool) -> Result<Self, Mistake> {
        Self::parse_later(source, faults_allowed, |_| false)
    }

    /// The same, for what may have a later release's settings. It leaves out those that it `may_ignore`.
    pub fn parse_later(
        source: &str,
        faults_allowed: bool,
        may_ignore: impl Fn(&str) -> bool,
    ) -> Result<Self, Mistake> {
        let source = source.trim_start_matches('\u{feff}');
        let mut config = added::read(source, &may_ignore)?;
        // A backup's settings must always load.
        if may_ignore("witness_share")
            && check_room_for_sums(config.witness_share, faults_allowed).is_err()
        {
            config.witness_share = crate::settings::default_witness_share();
        }
        for (key, verdict) in config.verdicts(faults_allowed) {
            if let Err(message) = verdict {
                let offset = offset_of(source, key).unwrap_or(0);
                return Err(Mistake::at(source, offset, format!("{key}: {message}")));
            }
        }
        Ok(config)
    }

    fn verdicts(&self, faults_allowed: bool) -> Vec<(&'static str, Result<(), String>)> {
        let require =
            |holds: bool, message: &str| if holds { Ok(()) } else { Err(message.to_owned()) };
        let Self { listen, cluster, limits, .. } = self;
        let within = |value: usize, range: RangeInclusive<usize>| {
            require(
                range.contains(&value),
                &format!("must be from {} to {}", range.start(), range.end()),
            )
        };
        let taken = "another listener has this address";
        vec![
            ("cache", check_cache(self.cache)),
            ("witness_share", check_witness_share(self.witness_share)),
            ("witness_share", check_room_for_sums(self.witness_share, faults_allowed)),
            ("min_block_interval", check_block_interval(self.min_block_interval)),
            (
                "worker_threads",
                require(
                    self.worker_threads
                        .is_none_or(|count| (1..=WORKER_THREADS_MAX).contains(&count)),
                    &format!("must be from 1 to {WORKER_THREADS_MAX}"),
                ),
            ),
            ("limits.connections_max", within(limits.connections_max, 1..=1 << 20)),
            ("limits.request_bytes_max", within(limits.request_bytes_max, 1 << 10..=128 << 20)),
            ("limits.batch_calls_max", within(limits.batch_calls_max, 1..=1 << 20)),
            ("limits.call_gas_max", within(limits.call_gas_max as usize, 21_000..=1 << 32)),
            ("limits.logs_max", within(limits.logs_max, 1..=1 << 24)),
            ("limits.log_blocks_max", within(limits.log_blocks_max, 1..=1 << 24)),
            ("listen.rpc", check_address(&listen.rpc)),
            ("listen.peers", check_address(&listen.peers)),
            ("listen.admin", check_address(&listen.admin)),
            ("listen.peers", require(listen.peers != listen.rpc, taken)),
            (
                "listen.admin",
                require(listen.admin != listen.rpc && listen.admin != listen.peers, taken),
            ),
            ("upkeep.copy_rate", require(self.upkeep.copy_rate.as_u64() > 0, "must be above zero")),
            (
                "upkeep.segment",
                require(SEGMENT_SIZES.contains(&self.upkeep.segment), "must be from 4KiB to 1GiB"),
            ),
            ("cluster.members", check_members(&cluster.members)),
            ("id", require(cluster.members.contains(self.id), "is not in cluster.members")),
            (
                "logging.level",
                require(
                    LOG_LEVELS.contains(&self.logging.level.as_str()),
                    &format!("must be one of {}", LOG_LEVELS.join(", ")),
                ),
            ),
            (
                "faults",
                require(
                    faults_allowed || self.faults == Faults::default(),
                    "this cluster was not made for testing, so it refuses fault switches; remove the section",
                ),
            ),
        ]
    }
}

/// Where the dotted `key` is written.
fn offset_of(source: &str, key: &str) -> Option<usize> {
    let root = DeTable::parse(source).ok()?;
    let (mut table, mut offset) = (Some(root.get_ref()), None);
    for name in key.split('.') {
        let (found, value) = table?.iter().find(|(found, _)| found.get_ref() == name)?;
        (table, offset) = (value.get_ref().as_table(), Some(found.span().start));
    }
    offset
}

/// With a longer one, a final status could come over 2 s after its deadline.
fn check_block_interval(interval: Duration) -> Result<(), String> {
    if interval <= Duration::from_millis(500) {
        Ok(())
    } else {
        Err("must be at most 500ms".into())
    }
}

/// Accepts `host:port`, where the host is a name, an IPv4 address or an IPv6 address in brackets.
pub fn check_address(address: &str) -> Result<(), String> {
    let is_name = |host: &str| {
        !host.is_empty()
            && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
    };
    let port = match (address.parse::<SocketAddr>(), address.rsplit_once(':')) {
        (Ok(socket), _) => Some(socket.port()),
        (_, Some((host, port))) if is_name(host) => port.parse().ok(),
        _ => None,
    };
    match port {
        Some(1..) => Ok(()),
        _ => Err(format!("{address:?} is not host:port, with a port from 1 to 65535")),
    }
}

pub fn check_members(members: &Members) -> Result<(), String> {
    let (count, min, max) = (members.0.len(), Members::VOTERS_MIN, Members::VOTERS_MAX);
    if !(min..=max).contains(&count) {
        return Err(format!(
            "a cluster has from {min} to {max} nodes, not {count}: a receipt needs a majority of at least three"
        ));
    }
    let (mut ids, mut addresses) = (HashSet::new(), HashSet::new());
    for member in &members.0 {
        check_address(&member.address)?;
        if !ids.insert(member.id) {
            return Err(format!("two nodes have the id {}", member.id));
        }
        if !addresses.insert(&member.address) {
            return Err(format!("two nodes have the address {}", member.address));
        }
    }
    Ok(())
}

fn check_cache(cache: ByteSize) -> Result<(), String> {
    if cache < CACHE_MIN {
        return Err(format!("must be at least {CACHE_MIN}"));
    }
    Ok(())
}

/// The store and the cache's entries need the rest.
fn check_witness_share(share: f64) -> Result<(), String> {
    if (0.0..=0.5).contains(&share) { Ok(()) } else { Err("must be from 0 to 0.5".into()) }
}

/// Only a cluster for testing may go without sums.
pub fn check_room_for_sums(witness_share: f64, for_testing: bool) -> Result<(), String> {
    match for_testing || witness_share >= WITNESS_SHARE_MIN {
        true => Ok(()),
        false => Err(format!(
            "must be at least {WITNESS_SHARE_MIN}, since its sums also confirm clients' reads. Remove this \
             setting. A node that has run with 0 then scans its state once, before it serves"
        )),
    }
}

/// Parses a command line's `witness_share` by the file's rules.
pub fn parse_witness_share(text: &str) -> Result<f64, String> {
    let share = text.parse().map_err(|_| "must be a number from 0 to 0.5")?;
    check_witness_share(share).map(|()| share)
}

/// Parses a command line's least time between blocks by the file's rules.
pub fn parse_block_interval(text: &str) -> Result<Duration, String> {
    let interval =
        humantime_serde::re::humantime::parse_duration(text).map_err(|it| it.to_string())?;
    check_block_interval(interval).map(|()| interval)
}

/// Parses a command line's cache size by the file's rules.
pub fn parse_cache(text: &str) -> Result<ByteSize, String> {
    let cache = crate::parse_size(text)?;
    check_cache(cache).map(|()| cache)
}
