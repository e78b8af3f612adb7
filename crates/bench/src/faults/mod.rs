//! `forewarn bench --faults`: do nodes harm under load, and judge what clients saw by the promises.
//!
//! ```text
//! injector -> nodes, network      does the faults, unless someone else does
//! clients  -> ports               send and read, in a corner of the chain that is theirs alone
//! feeds, queries -> ports         subscribe, poll filters, and ask for logs, calls and traces
//! walks, guests -> ports          go by cursors, and knock with keys that are ended
//! closing                         fetches the chain as it stands at the end
//! restoring                       examines a cluster that is restored from the archives
//! logs                            reads our nodes' logs
//! restarts -> ports               watches nodes that are not ours
//!          => record => judge     a file, and a pure function of it
//! ```

mod clients;
mod clock;
mod closing;
mod corner;
mod feeds;
mod guests;
mod injector;
mod judge;
mod logs;
mod nodes;
mod ports;
mod queries;
mod record;
mod restarts;
mod restoring;
mod sockets;
mod walks;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use alloy_primitives::B256;
use anyhow::{Context, Result, ensure};
use tokio::time::{sleep, timeout};

use self::clients::{Aim, Clients};
pub use self::clock::FakeClock;
use self::corner::Corner;
use self::injector::{Injector, Kind};
use self::ports::Ports;
use self::record::{Event, Recorder};
use crate::args::Options;
use crate::network::Network;
use crate::scratch::Scratch;

/// How long nodes get to serve again. A cold start may wait a minute by design.
const COMEBACK: Duration = Duration::from_secs(90);
/// What they get at the end, once the run has already failed.
const AFTER_FAILURE: Duration = Duration::from_secs(10);
/// Hardhat's first account, which the built-in genesis funds.
const FUNDER: &str = "0xac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80";

#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub(crate) struct Flags {
    /// Do this many faults to a cluster under awkward clients, and judge every promise. With
    /// --endpoints, give 0: the clients then run for --seconds, and the faults are yours to do.
    #[arg(long, value_name = "COUNT", conflicts_with_all = ["scenario", "quillmark", "search", "sweep", "burst", "kill_at", "rejoin_at"], help_heading = "Faults")]
    faults: Option<u32>,
    /// Only these kinds of fault [default: all]
    #[arg(long, requires = "faults", value_delimiter = ',', action = clap::ArgAction::Set, value_name = "KINDS", help_heading = "Faults")]
    fault_kinds: Vec<Kind>,
    /// Add this many replicas. Clients use them too, and any of them may share a fault.
    #[arg(
        long,
        requires = "faults",
        conflicts_with = "endpoints",
        default_value_t = 0,
        value_name = "COUNT",
        help_heading = "Faults"
    )]
    replicas: u8,
    /// Give the nodes this archive, which may be repeated, and periods of about a second. They trim all they may.
    /// At the end a cluster is restored from it.
    #[arg(long, requires = "faults", value_name = "PLACE", help_heading = "Faults")]
    archive: Vec<String>,
    /// Have the paying clients do nothing but provoke one race.
    #[arg(long, requires = "faults", value_name = "RACE", help_heading = "Faults")]
    aim: Option<Aim>,
    /// Stop the clients as soon as the last fault is undone, so that no later traffic mends a node before it is checked.
    #[arg(long, requires = "faults", help_heading = "Faults")]
    no_calm: bool,
    /// Another `forewarn`, of the next version. Nodes change executables at each start. Then the upgrade is
    /// finalized, and as many faults follow.
    #[arg(
        long,
        requires = "faults",
        conflicts_with = "endpoints",
        value_name = "FILE",
        help_heading = "Faults"
    )]
    next_binary: Option<PathBuf>,
    /// Keep the record of all that clients sent and received in this file.
    #[arg(long, requires = "faults", value_name = "FILE", help_heading = "Faults")]
    record: Option<PathBuf>,
    /// The key of an account that funds the clients, with one transaction [default: Hardhat's first]
    #[arg(long, default_value = FUNDER, hide_default_value = true, value_name = "KEY", help_heading = "Faults")]
    funder: B256,
    /// Only judge this record.
    #[arg(long, conflicts_with = "faults", value_name = "FILE", help_heading = "Faults")]
    judge: Option<PathBuf>,
}

impl Flags {
    /// Those that the run may draw.
    fn kinds(&self) -> &[Kind] {
        match (self.faults, &self.fault_kinds[..]) {
            (None | Some(0), _) => &[],
            (_, []) => clap::ValueEnum::value_variants(),
            (_, chosen) => chosen,
        }
    }

    pub fn are_given(&self) -> bool {
        self.faults.is_some() || self.judge.is_some()
    }
}

/// Prints a verdict whose last line is JSON. Fails if a promise broke, and then keeps the evidence.
pub(crate) fn run(options: &Options) -> Result<()> {
    if let Some(path) = &options.faults.judge {
        return judge_file(path);
    }
    ensure!(
        options.endpoints.is_empty() || options.faults.faults == Some(0),
        "no fault can be done to --endpoints from here: give --faults 0, and do them yourself"
    );
    let seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let scratch = Scratch::new(&options.states.clone().unwrap_or_else(std::env::temp_dir))?;
    let path = options.faults.record.clone().unwrap_or(scratch.path().join("record.jsonl"));
    eprintln!("Seed {seed}, in {}", scratch.path().display());
    let recorder = Arc::new(Recorder::create(&path)?);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build();
    let recorded = runtime?.block_on(record(options, seed, scratch.path(), &recorder));
    let outcome = recorder.flush().and(recorded).and_then(|()| judge_file(&path));
    if outcome.is_err() || options.keep {
        eprintln!("Kept {}", scratch.keep().display());
    }
    outcome
}

async fn record(options: &Options, seed: u64, dir: &Path, recorder: &Arc<Recorder>) -> Result<()> {
    let given = options.endpoints.iter().map(|endpoint| (endpoint.clone(), Arc::default()));
    let (mut endpoints, mut injector) = (given.collect::<Vec<_>>(), None);
    if endpoints.is_empty() {
        let network = Arc::new(Network::default());
        let nodes = nodes::create(options, &dir.join("devnet"), &network, recorder).await?;
        endpoints = nodes.iter().map(|node| (node.endpoint.clone(), node.vacant.clone())).collect();
        let ports = Ports::new(endpoints.clone(), recorder.clone());
        injector = Some(Injector::start(nodes, ports, network, seed).await?);
    }
    let (ports, guests) = match &mut injector {
        Some(injector) if options.faults.kinds().contains(&Kind::RemoveClient) => {
            injector.close().await?
        }
        _ => (Ports::new(endpoints, recorder.clone()), Vec::new()),
    };
    let corner = timeout(COMEBACK, Corner::open(&ports, options.faults.funder, seed)).await;
    let corner = corner.context("no node would fund the clients")??;
    injector.iter_mut().for_each(|injector| injector.plan_rule_changes(&corner.opening));
    eprintln!("The clients are funded, and begin");

    let clients = Arc::new(Clients::new(ports, corner, guests));
    let running = tokio::spawn(clients.clone().run(options.rate, options.faults.aim));
    let mut patience = COMEBACK;
    match (&mut injector, options.faults.faults) {
        (Some(injector), Some(count @ 1..)) => {
            let faults = async {
                if options.faults.next_binary.is_some() {
                    injector.run(count, options.faults.kinds()).await?;
                    injector.finalize_upgrade().await?;
                }
                injector.run(count, options.faults.kinds()).await?;
                if options.faults.no_calm {
                    return Ok(());
                }
                let (ended, paid) = (recorder.now(), &clients.paid);
                injector
                    .calm_down(|at| paid.lock().expect("no panics").get(&at) > Some(&ended))
                    .await
            };
            if let Err(error) = faults.await {
                recorder.outage(format!("{error:#}"));
                patience = AFTER_FAILURE;
            }
        }
        (Some(injector), _) => {
            let began = std::time::Instant::now();
            injector.record_restarts_until(|| began.elapsed().as_secs() >= options.seconds).await?;
        }
        (None, _) => {
            recorder.put(Event::Unwatched);
            let stop = async {
                sleep(Duration::from_secs(options.seconds)).await;
                clients.stop.store(true, Relaxed);
            };
            tokio::join!(stop, restarts::record_until(&clients.ports, || running.is_finished()));
        }
    }
    clients.stop.store(true, Relaxed);
    if let Some(injector) = &mut injector {
        injector.record_restarts_until(|| running.is_finished()).await?;
    }
    running.await?;
    eprintln!("The clients have stopped");
    let last = closing::record(&clients, patience).await?;
    let Some(mut injector) = injector else { return Ok(()) };
    let trimmed_to = restoring::trimmed_to(&clients.ports).await?;
    injector.stop_and_audit().await?;
    if !options.faults.archive.is_empty()
        && patience == COMEBACK
        && let Err(error) = restoring::record(&mut injector, &clients, trimmed_to, last).await
    {
        recorder.outage(format!("after the restore, {error:#}"));
    }
    Ok(())
}

fn judge_file(path: &Path) -> Result<()> {
    let verdict = judge::judge(&record::load(path)?)?;
    println!("{verdict}{}", serde_json::to_string(&verdict)?);
    let broken = verdict.broken();
    ensure!(broken.is_empty(), "broken, on seed {}: {broken:?}", verdict.seed);
    Ok(())
}
