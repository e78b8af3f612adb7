//! The command line.

mod manner;
mod presets;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::{Parser, value_parser};
use serde::Serialize;

use self::manner::Manner;
pub use self::presets::Args;
pub(crate) use self::presets::Variant;
use crate::client::{Endpoint, EndpointParser};
use crate::hardship::Half;
use crate::load::{AfterRefusal, Confirm, Library, Shard, Tries};
use crate::network::SITES;
use crate::outage::Fault;
use crate::pauses::Pauses;
use crate::reads::{Read, Target};
use crate::scenario::Scenario;
use crate::workload::Kind;
use crate::world::{Recipe, name_of};

/// About what a slot takes on disk.
const SLOT_BYTES: u64 = 55;
/// The generator is sized for a search to end at up to this many times its first rate.
const SEARCH_REACH: u32 = 4;
const CACHE_MIN: ByteSize = ByteSize::mib(16);

/// Load a ledger with signed payments, time the receipts, and check every answer.
#[derive(Clone, Debug, Parser)]
#[command(name = "forewarn bench", no_binary_name = true, args_override_self = true)]
pub(crate) struct Options {
    /// The full test: 20 GB of state, 1.5 million wallets, a full 1 GiB cache, io2, 20,000 a second.
    #[arg(long)]
    pub quillmark: bool,
    /// Run a named set of runs, and say whether its conditions hold. Other flags override its own.
    #[arg(long)]
    pub scenario: Option<Scenario>,
    /// Of a scenario's runs, make only those whose name contains one of these.
    #[arg(long, value_delimiter = ',', action = clap::ArgAction::Set, value_name = "TEXTS")]
    pub only: Vec<String>,

    /// The main traffic.
    #[arg(long, default_value = "pay", help_heading = "State")]
    pub workload: Kind,
    /// Funded senders.
    #[arg(long, default_value_t = 50_000, value_parser = value_parser!(u32).range(100..=100_000_000), help_heading = "State")]
    pub wallets: u32,
    /// Storage slots for each workload, at about 55 bytes each.
    #[arg(long, default_value_t = 4_000_000, value_parser = value_parser!(u64).range(1..=u32::MAX.into()), help_heading = "State")]
    pub slots: u64,
    /// Instead of --slots: about this much state on disk, shared equally by its workloads.
    #[arg(long, overrides_with = "slots", value_name = "SIZE", help_heading = "State")]
    pub size: Option<ByteSize>,
    /// More workloads for the state to hold, so that one chain serves a series of runs.
    #[arg(long, value_delimiter = ',', action = clap::ArgAction::Set, value_name = "WORKLOADS", help_heading = "State")]
    pub holding: Vec<Kind>,
    /// The state is a function of this, the workloads and the two sizes.
    #[arg(long, default_value_t = 1, help_heading = "State")]
    pub state_seed: u64,
    /// Keep imported states in this folder, and reuse them. Runs then live there too.
    #[arg(long, value_name = "DIR", help_heading = "State")]
    pub states: Option<PathBuf>,
    /// Only write genesis.json and state.jsonl into this folder, for a ledger that you start.
    #[arg(long, value_name = "DIR", help_heading = "State")]
    pub write_genesis: Option<PathBuf>,
    /// With --write-genesis, put the state in genesis.json, as geth and reth want it.
    #[arg(long, help_heading = "State")]
    pub inline_state: bool,
    /// Only print one of those two files, so that a large state needs no room as text.
    #[arg(long, conflicts_with = "write_genesis", value_name = "FILE", help_heading = "State")]
    pub print: Option<Printed>,

    /// Payments offered a second.
    #[arg(long, default_value_t = 2_000, value_parser = rate(), help_heading = "Load")]
    pub rate: u32,
    /// The length of the steady phase, or of each step of a search or sweep.
    #[arg(long, default_value_t = 10, value_parser = seconds(1), help_heading = "Load")]
    pub seconds: u64,
    /// Seconds at --rate before the steady phase.
    #[arg(long, default_value_t = 2, value_parser = seconds(0), value_name = "SECONDS", help_heading = "Load")]
    pub warm_up: u64,
    /// First offer this rate until the leader's cache stops growing. 0 skips it.
    #[arg(long, default_value_t = 0, value_name = "RATE", help_heading = "Load")]
    pub fill_cache: u32,
    /// Then send, at that rate or else at --rate, what leaves the stores as so many minutes of 40,000 a second leave
    /// one with a cache of 4 GiB. They are in their steady state from about 40.
    #[arg(long, value_name = "MINUTES", value_parser = clap::value_parser!(u32).range(1..=10_000), help_heading = "Load")]
    pub age: Option<u32>,
    /// Follow the steady phase with a burst at this rate.
    #[arg(long, value_parser = rate(), value_name = "RATE", help_heading = "Load")]
    pub burst: Option<u32>,
    /// The length of the burst.
    #[arg(long, default_value_t = 60, value_parser = seconds(1), value_name = "SECONDS", help_heading = "Load")]
    pub burst_seconds: u64,
    /// Starting from --rate, search for the highest rate that keeps p99 within 100 ms.
    #[arg(long, conflicts_with_all = ["sweep", "burst"], help_heading = "Load")]
    pub search: bool,
    /// Search likewise, then offer --times the rate found for --burst-seconds, then an easy rate again.
    #[arg(long, conflicts_with_all = ["search", "sweep", "burst", "then", "reads", "kill_at", "rejoin_at"], help_heading = "Load")]
    pub overload: bool,
    /// How many times the capacity --overload offers.
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u32).range(1..=100), help_heading = "Load")]
    pub times: u32,
    /// Search likewise, then offer this share of the rate found. Faults wait until then.
    #[arg(long, value_parser = value_parser!(u32).range(1..=100), conflicts_with_all = ["search", "sweep", "overload", "outage", "starve", "rejoin_at", "slow_at"], value_name = "PERCENT", help_heading = "Load")]
    pub of_capacity: Option<u32>,
    /// Restart every node, offer a tenth of the rate, and rise to all of it in this long. With
    /// --endpoints, restart them yourself.
    #[arg(long, value_parser = value_parser!(u64).range(1..=60), conflicts_with_all = ["search", "sweep", "overload", "outage", "starve", "burst", "then", "reads", "sites", "leader_cores", "halve_leader"], value_name = "SECONDS", help_heading = "Load")]
    pub ramp: Option<u64>,
    /// With --overload or --of-capacity, skip the search and take this as its result.
    #[arg(long, value_parser = rate(), value_name = "RATE", help_heading = "Load")]
    pub capacity: Option<u32>,
    /// Offer each of these rates in turn, until p99 passes a second.
    #[arg(long, value_delimiter = ',', action = clap::ArgAction::Set, value_parser = rate(), conflicts_with = "burst", value_name = "RATES", help_heading = "Load")]
    pub sweep: Vec<u32>,
    /// Follow the steady phase, with no pause, with one as long for each of these.
    #[arg(long, value_delimiter = ',', action = clap::ArgAction::Set, value_parser = parse_step, conflicts_with_all = ["search", "sweep", "reads"], value_name = "WORKLOAD:RATE,...", help_heading = "Load")]
    pub then: Vec<Step>,
    /// More traffic throughout. With TURN, each sender sends that many nonces at once, shuffled.
    /// A RATE of 1/30 is one turn every 30 s, from the start of each measured phase.
    #[arg(long, value_parser = parse_beside, value_name = "WORKLOAD:RATE[:TURN]", help_heading = "Load")]
    pub beside: Option<Beside>,
    /// Make each payment of the main traffic with the calls of this library, and time it from the first.
    #[arg(long, conflicts_with_all = ["confirm", "deadlines", "gas_limit"], value_name = "LIBRARY", help_heading = "Load")]
    pub client: Option<Library>,
    /// Receipt look-ups for each payment: one as it is sent, the rest once it is receipted.
    #[arg(long, default_value_t = 0, help_heading = "Load")]
    pub lookups: u8,
    /// So many of the rest ask instead for any earlier payment of the run.
    #[arg(long, default_value_t = 0, value_name = "COUNT", help_heading = "Load")]
    pub old_lookups: u8,
    /// And so many for a hash that no transaction has.
    #[arg(long, default_value_t = 0, value_name = "COUNT", help_heading = "Load")]
    pub unknown_lookups: u8,
    /// Follow the steady phase with one as long for each of these heavy reads, sent back to back.
    #[arg(long, value_delimiter = ',', action = clap::ArgAction::Set, conflicts_with_all = ["search", "sweep", "burst", "endpoints", "kill_at", "rejoin_at"], value_name = "KINDS", help_heading = "Load")]
    pub reads: Vec<Read>,
    /// Pages of 50 transfers a second, at each node of --reads-at. They are timed and checked.
    #[arg(long, value_parser = value_parser!(u32).range(1..=20_000), value_name = "RATE", help_heading = "Load")]
    pub statements: Option<u32>,
    /// Wallets that subscribe to their transfers, at each node of --reads-at. They are timed and checked.
    #[arg(long, value_parser = value_parser!(u32).range(1..=16_384), value_name = "COUNT", help_heading = "Load")]
    pub subscribers: Option<u32>,
    /// The nodes that get --reads, --statements and --subscribers.
    #[arg(long, default_value = "follower", help_heading = "Load")]
    pub reads_at: Target,
    /// Connections that send --reads, to each of those nodes.
    #[arg(long, default_value_t = 32, value_parser = value_parser!(u16).range(1..=1_000), help_heading = "Load")]
    pub readers: u16,
    /// The most calls in one request. A request holds what fell due within a millisecond.
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u16).range(1..), help_heading = "Load")]
    pub batch: u16,
    /// Send one payment in this many in a request of its own, report their p99 too, and time
    /// refusals by them. 0 sends none.
    #[arg(long, value_name = "COUNT", help_heading = "Load")]
    pub alone: Option<u32>,
    /// What a sender that signs ahead does about a refused payment's nonce.
    #[arg(long, default_value = "fill", help_heading = "Load")]
    pub after_refusal: AfterRefusal,
    /// Try a refused payment of the main traffic this many times in all, or `until-taken`.
    #[arg(long, value_parser = parse_tries, value_name = "COUNT", help_heading = "Load")]
    pub tries: Option<Tries>,
    /// The most connections, to all nodes together.
    #[arg(long, default_value_t = 16_000, value_parser = value_parser!(u32).range(1..), help_heading = "Load")]
    pub connections: u32,
    /// Send over WebSockets: one from each thread to each node, within --connections.
    #[arg(long, help_heading = "Load")]
    pub websocket: bool,
    /// Do as a load balancer does: pass over the leader and unhealthy nodes, and send what a node turns away to another.
    #[arg(long, conflicts_with = "websocket", help_heading = "Load")]
    pub balanced: bool,
    /// The most payments that wait for a connection, in each thread. More count as unsent.
    #[arg(long, value_name = "COUNT", help_heading = "Load")]
    pub queue: Option<usize>,
    /// Give the main traffic this gas limit, instead of its workload's own.
    #[arg(long, value_parser = value_parser!(u64).range(1..), value_name = "GAS", help_heading = "Load")]
    pub gas_limit: Option<u64>,
    /// Give each payment a deadline of its own, about a day ahead.
    #[arg(long, help_heading = "Load")]
    pub deadlines: bool,
    /// Generator threads [default: one, and one more for each 30,000 or 40,000 a second; more with --batch 1, --lookups or --client]
    #[arg(long, value_parser = value_parser!(u32).range(1..=64), help_heading = "Load")]
    pub threads: Option<u32>,
    /// Seconds until an unanswered payment counts as lost.
    #[arg(long, default_value_t = 15, value_parser = seconds(1), help_heading = "Load")]
    pub timeout: u64,
    /// The traffic's seed [default: a new one]
    #[arg(long, help_heading = "Load")]
    pub seed: Option<u64>,

    /// Nodes in the cluster.
    #[arg(long, default_value_t = 9, help_heading = "Cluster")]
    pub nodes: u32,
    /// Each node's cache [default: a twentieth of the state, and at least 16 MiB]
    #[arg(long, help_heading = "Cluster")]
    pub cache: Option<ByteSize>,
    /// Each node's disk model.
    #[arg(long, default_value = "io2", help_heading = "Cluster")]
    pub disk: Disk,
    /// Warming modes. Each gets a run on a chain of its own.
    #[arg(long, value_delimiter = ',', action = clap::ArgAction::Set, default_value = "hints", value_parser = ["hints", "self", "off"], help_heading = "Cluster")]
    pub warming: Vec<String>,
    /// Spoil the followers' hints, as `forewarn devnet` does.
    #[arg(long, value_name = "KIND", help_heading = "Cluster")]
    pub hint_fault: Option<String>,
    /// Spoil only this many followers' hints.
    #[arg(long, requires = "hint_fault", value_parser = value_parser!(u32).range(1..), value_name = "COUNT", help_heading = "Cluster")]
    pub faulty_followers: Option<u32>,
    /// More flags for `forewarn devnet`, in one quoted string. May be repeated.
    #[arg(long, allow_hyphen_values = true, value_name = "FLAGS", help_heading = "Cluster")]
    pub devnet: Vec<String>,
    /// Hold the leader to this many cores, and everything else to the others. No follower gets more,
    /// or it would take the lead.
    #[arg(long, value_parser = value_parser!(u16).range(1..), value_name = "CORES", help_heading = "Cluster")]
    pub leader_cores: Option<u16>,
    /// Kill the leader this many seconds after the steady phase begins.
    #[arg(long, conflicts_with_all = ["search", "sweep"], value_name = "SECOND", help_heading = "Cluster")]
    pub kill_at: Option<u64>,
    /// With --kill-at, kill this many followers instead.
    #[arg(long, requires = "kill_at", value_name = "COUNT", help_heading = "Cluster")]
    pub kill_followers: Option<usize>,
    /// With --kill-at, kill the leader's whole site of --sites.
    #[arg(long, requires_all = ["kill_at", "sites"], conflicts_with = "kill_followers", help_heading = "Cluster")]
    pub kill_site: bool,
    /// From this second of the steady phase on, stop the leader's process for 140 ms in every 200.
    #[arg(long, conflicts_with_all = ["kill_at", "rejoin_at", "endpoints", "search", "sweep", "overload"], value_name = "SECOND", help_heading = "Cluster")]
    pub slow_at: Option<u64>,
    /// Stop `all` nodes, the `followers`, one `follower` or the `leader` at random, for about the first
    /// number of ms in every so many, as in all:10/50. With 1/1 they stay stopped.
    #[arg(long, conflicts_with_all = ["kill_at", "rejoin_at", "outage", "slow_at", "halve_leader", "starve", "endpoints"], value_name = "WHO:MS/MS", help_heading = "Cluster")]
    pub pause: Option<Pauses>,
    /// Begin --pause this many seconds after the steady phase does, instead of with the warm-up. With
    /// --endpoints, do any fault yourself at that second.
    #[arg(long, value_name = "SECOND", help_heading = "Cluster")]
    pub pause_at: Option<u64>,
    /// Put the nodes in three sites in turn, and add this round trip between sites. With --endpoints,
    /// do that yourself: it only counts in --budget's limit.
    #[arg(long, value_parser = value_parser!(u16).range(2..=1_000), conflicts_with = "rejoin_at", value_name = "MS", help_heading = "Cluster")]
    pub sites: Option<u16>,
    /// Give the first leader half the speed of the others. With --endpoints, do that yourself.
    #[arg(long, conflicts_with_all = ["leader_cores", "search", "sweep"], value_name = "HALF", help_heading = "Cluster")]
    pub halve_leader: Option<Half>,
    /// After the steady phase, starve one follower for as long, with three busy loops for each of
    /// its cores. With --endpoints, do that yourself.
    #[arg(long, conflicts_with_all = ["leader_cores", "halve_leader", "outage", "kill_at", "rejoin_at", "search", "sweep", "overload", "burst", "then", "reads"], help_heading = "Cluster")]
    pub starve: bool,
    /// Empty one follower's data and restart it, this many seconds after the steady phase begins.
    /// It gets no load, as behind a load balancer, and is one of the two nodes checked.
    #[arg(long, conflicts_with_all = ["kill_at", "endpoints", "search", "sweep"], value_name = "SECOND", help_heading = "Cluster")]
    pub rejoin_at: Option<u64>,
    /// After the steady phase, take nodes away and let them return. With --endpoints, do that
    /// yourself: the generator only watches for their return.
    #[arg(long, conflicts_with_all = ["kill_at", "slow_at", "rejoin_at", "search", "sweep", "overload", "burst", "then", "reads"], value_name = "KIND", help_heading = "Cluster")]
    pub outage: Option<Fault>,
    /// How long they are away.
    #[arg(long, default_value_t = 6, value_parser = seconds(1), value_name = "SECONDS", help_heading = "Cluster")]
    pub outage_seconds: u64,
    /// The first of the cluster's 100 ports.
    #[arg(long, default_value_t = 18_545, help_heading = "Cluster")]
    pub base_port: u16,
    /// The `forewarn` to run the cluster with [default: this one]
    #[arg(long, value_name = "FILE", help_heading = "Cluster")]
    pub binary: Option<PathBuf>,
    /// Keep the cluster's folder afterwards.
    #[arg(long, help_heading = "Cluster")]
    pub keep: bool,

    /// Aim at these Ethereum JSON-RPC URLs instead of starting a cluster. A client's key is read from
    /// FOREWARN_CLIENT_KEY, unless a URL has one.
    #[arg(long, value_delimiter = ',', action = clap::ArgAction::Set, value_name = "URLS", value_parser = EndpointParser, conflicts_with_all = ["kill_at", "leader_cores", "replay", "hint_fault", "devnet"], help_heading = "Another ledger")]
    pub endpoints: Vec<Endpoint>,
    /// How to wait for receipts [default: sync, if the endpoints have it]
    #[arg(long, help_heading = "Another ledger")]
    pub confirm: Option<Confirm>,
    /// Be generator INDEX, from 0, of COUNT that split the senders.
    #[arg(long, default_value = "0/1", value_parser = parse_shard, value_name = "INDEX/COUNT", help_heading = "Another ledger")]
    pub shard: Shard,
    /// Keep the model in this folder, so that later runs on the same chain are checked whole too.
    #[arg(
        long,
        requires = "endpoints",
        conflicts_with = "shard",
        value_name = "DIR",
        help_heading = "Another ledger"
    )]
    pub model: Option<PathBuf>,
    /// The chain also carries transactions that touch none of this state, such as --faults' own.
    #[arg(long, requires = "endpoints", help_heading = "Another ledger")]
    pub other_traffic: bool,
    /// For --budget, read each node's machine from the --sampler at this port of its host.
    #[arg(long, value_name = "PORT", help_heading = "Another ledger")]
    pub sampler_port: Option<u16>,
    /// Only serve this machine's times to a generator's --sampler-port, at an address such as 0.0.0.0:8599.
    #[arg(long, value_name = "ADDRESS", help_heading = "Another ledger")]
    pub sampler: Option<SocketAddr>,
    /// Wait for this Unix time before sending, so that several generators start together.
    #[arg(long, value_name = "SECONDS", help_heading = "Another ledger")]
    pub start_at: Option<u64>,

    /// The most written values to read back from each of two nodes.
    #[arg(long, default_value_t = 100_000, value_name = "COUNT", help_heading = "Results")]
    pub check_values: usize,
    /// Afterwards run `forewarn replay` and `forewarn verify` on the leader and on a follower.
    #[arg(long, help_heading = "Results")]
    pub replay: bool,
    /// Report each second's figures too.
    #[arg(long, help_heading = "Results")]
    pub series: bool,
    /// Show where each phase's time went, beside its limit, what each machine did, and why the last were last.
    #[arg(long, help_heading = "Results")]
    pub budget: bool,
    /// Draw p99 against offered load, as SVG, with a line for each run.
    #[arg(long, value_name = "FILE", help_heading = "Results")]
    pub plot: Option<PathBuf>,

    #[command(flatten)]
    pub manner: Manner,
    #[command(flatten)]
    pub faults: crate::faults::Flags,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Disk {
    None,
    Io2,
    Gp3,
}

impl Disk {
    /// For a real device, about what local flash takes.
    pub fn latency_ms(self) -> f64 {
        match self {
            Self::None => 0.1,
            Self::Io2 => 0.5,
            Self::Gp3 => 1.0,
        }
    }

    pub fn operations_per_second(self) -> Option<f64> {
        match self {
            Self::None => None,
            Self::Io2 => Some(256_000.0),
            Self::Gp3 => Some(80_000.0),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Beside {
    pub workload: Kind,
    /// Zero, if it has `every` instead.
    pub rate: u32,
    /// The seconds from one turn to the next.
    pub every: Option<u64>,
    pub turn: Option<u16>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Step {
    pub workload: Kind,
    pub rate: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Printed {
    Genesis,
    State,
}

fn rate() -> impl clap::builder::TypedValueParser<Value = u32> {
    value_parser!(u32).range(1..=10_000_000)
}

fn seconds(min: u64) -> impl clap::builder::TypedValueParser<Value = u64> {
    value_parser!(u64).range(min..=86_400)
}

fn parse_beside(text: &str) -> Result<Beside> {
    let mut parts = text.splitn(3, ':');
    let workload = clap::ValueEnum::from_str(parts.next().unwrap_or_default(), false);
    let workload = workload.map_err(anyhow::Error::msg)?;
    let rate = parts.next().context("the rate is missing")?;
    let every = rate.strip_prefix("1/").map(str::parse).transpose()?;
    let rate = if every.is_some() { 0 } else { rate.parse()? };
    let turn = parts.next().map(str::parse).transpose()?;
    let has_rate = rate > 0 || every > Some(0);
    ensure!(has_rate && turn != Some(0), "the rate and the turn must be above zero");
    Ok(Beside { workload, rate, every, turn })
}

fn parse_step(text: &str) -> Result<Step> {
    let Beside { workload, rate, every, turn } = parse_beside(text)?;
    ensure!(turn.is_none() && every.is_none(), "expected WORKLOAD:RATE");
    Ok(Step { workload, rate })
}

fn parse_tries(text: &str) -> Result<Tries> {
    if text == "until-taken" {
        return Ok(Tries::UntilTaken);
    }
    let count = text.parse().ok().filter(|&count| count > 0);
    count.map(Tries::AtMost).context("expected a count from 1 to 255, or until-taken")
}

fn parse_shard(text: &str) -> Result<Shard> {
    let (index, count) = text.split_once('/').context("expected INDEX/COUNT")?;
    let shard = Shard { index: index.parse()?, count: count.parse::<u16>()?.into() };
    ensure!(shard.index < shard.count, "the index must be below the count");
    Ok(shard)
}

impl Options {
    /// Those that the phases offer, each once.
    pub fn main_workloads(&self) -> BTreeSet<Kind> {
        self.then.iter().map(|step| step.workload).chain([self.workload]).collect()
    }

    /// The most payments a second that may fall due, as far as is known beforehand.
    pub fn rate_max(&self) -> u32 {
        let capacity = self.capacity.unwrap_or(SEARCH_REACH * self.rate);
        let highest = match (self.overload, self.search || self.of_capacity.is_some()) {
            (true, _) => capacity.saturating_mul(self.times),
            (_, true) => capacity,
            _ => self.rate,
        };
        let rates = [highest, self.fill_cache].into_iter();
        let rates = rates.chain(self.burst).chain(self.sweep.iter().copied());
        let main = rates.chain(self.then.iter().map(|step| step.rate)).max().unwrap_or_default();
        main.saturating_add(self.beside.map_or(0, |beside| beside.rate))
    }

    pub fn recipe(&self) -> Recipe {
        let sent = self.main_workloads().into_iter().chain(self.beside.map(|it| it.workload));
        let sent: BTreeSet<_> = sent.flat_map(Kind::parts).map(|kind| kind.home().0).collect();
        let mut held = sent.clone();
        held.extend(self.holding.iter().flat_map(|kind| kind.parts()).map(|it| it.home().0));
        let slots = self.size.map_or(self.slots, |size| {
            let slots = (size.as_u64() / SLOT_BYTES).saturating_sub(self.wallets.into());
            (slots / held.iter().filter(|kind| kind.fills_slots()).count().max(1) as u64)
                .clamp(1, u32::MAX.into())
        });
        // Another ledger has its state already, and only what is sent to can be checked.
        let workloads = Vec::from_iter(if self.endpoints.is_empty() { held } else { sent });
        Recipe { workloads, wallets: self.wallets, slots, seed: self.state_seed }
    }

    pub fn cache(&self) -> ByteSize {
        let Recipe { workloads, slots, .. } = self.recipe();
        let sized = workloads.iter().filter(|kind| kind.fills_slots()).count().max(1);
        let state_bytes = SLOT_BYTES * slots * sized as u64;
        self.cache.unwrap_or(CACHE_MIN.max(ByteSize(state_bytes / 20)))
    }

    /// The nodes to give the hint fault to. Empty if it is for every follower.
    pub fn faulty_nodes(&self) -> Range<u32> {
        let some = self.faulty_followers.filter(|&count| count < self.nodes.saturating_sub(1));
        self.nodes - some.unwrap_or(0)..self.nodes
    }

    /// The flags for `forewarn devnet` that do not depend on where it lives.
    pub fn devnet_flags(&self) -> Vec<String> {
        let (nodes, cache, disk) = (self.nodes, self.cache().as_u64(), name_of(&self.disk));
        let warming = &self.warming[0];
        let own = format!("--nodes {nodes} --cache {cache}B --disk {disk} --warming {warming}");
        let mut all = vec![own];
        all.extend(self.hint_fault.iter().map(|kind| format!("--hint-fault {kind}")));
        all.extend(self.faulty_nodes().map(|id| format!("--hint-fault-nodes {id}")));
        let sites = Vec::from_iter(SITES.into_iter().cycle().take(nodes as usize)).join(",");
        all.extend(self.sites.map(|_| format!("--sites {sites}")));
        all.extend(self.devnet.clone());
        all.join(" ").split_whitespace().map(str::to_owned).collect()
    }
}
