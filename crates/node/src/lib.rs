//! One node: its parts wired together, and its life from start to stop.
//!
//! The public port opens first, and says "recovering" until the [`Replica`] has caught up.

mod applier;
mod audit;
mod backend;
mod replica;
mod retry;
mod router;

use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::thread;

use anyhow::Context;
use forewarn_config::{NodeConfig, NodeFolder};
use forewarn_disk::Disk;
use forewarn_peers::{Credentials, Peers};
use forewarn_rejoin::Site;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, watch};

use crate::replica::Replica;

/// More workers than this would only contend for their queue.
const WORKERS_MAX: usize = 16;
const API_THREADS_MAX: usize = 4;

/// What a node has even while its data folder is empty.
struct Node {
    folder: NodeFolder,
    config: NodeConfig,
    disk: Disk,
    peers: Peers,
    site: Arc<Site>,
    /// Set once a part of the store has been found damaged, and unlinked.
    damaged: watch::Sender<bool>,
    replica: OnceLock<Arc<Replica>>,
}

/// Why a node ended without an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Signalled,
    /// Its store is damaged. Run again in a fresh process, it fetches a sound copy from a peer.
    MustRestart,
}

/// Runs the node in `dir` until SIGINT or SIGTERM, or until it cannot go on safely.
pub fn run(dir: &Path) -> anyhow::Result<Exit> {
    let folder = NodeFolder::new(dir);
    let (config, _lock) = folder.open()?;
    forewarn_rpc::install_metrics();
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads((workers(&config) / 2).clamp(1, API_THREADS_MAX))
        .thread_name("api")
        .enable_all()
        .build()?;
    let result = runtime.block_on(serve(Arc::new(Node::new(folder, config)?)));
    // A slow read for a client that has gone must not hold up the exit.
    runtime.shutdown_background();
    result
}

impl Node {
    fn new(folder: NodeFolder, config: NodeConfig) -> anyhow::Result<Self> {
        let disk = Disk::new(config.disk)?;
        if let Some(delay) = config.faults.fill_delay {
            disk.delay_reads(delay);
        }
        let options = forewarn_peers::Options {
            id: config.id,
            listen: config.listen.peers.clone(),
            members: config.cluster.members.clone(),
            credentials: Credentials::load(&folder.keys())
                .context("cannot load the node's keys")?,
            genesis: config.cluster.genesis,
        };
        let peers = Peers::start(options)
            .with_context(|| format!("cannot listen for peers on {}", config.listen.peers))?;
        let (genesis, upkeep) = (config.cluster.genesis, config.upkeep.clone());
        let site = Site::new(&folder.data(), disk.clone(), peers.clone(), genesis, upkeep).into();
        let damaged = watch::Sender::new(false);
        Ok(Self { folder, config, disk, peers, site, damaged, replica: OnceLock::new() })
    }
}

async fn serve(node: Arc<Node>) -> anyhow::Result<Exit> {
    let address = &node.config.listen.rpc;
    let listener = TcpListener::bind(address)
        .await
        .with_context(|| format!("cannot listen for clients on {address}"))?;
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    // Caught, a limit on file sizes fails a write as a full disk does. Otherwise it kills the node.
    drop(signal(SignalKind::from_raw(libc::SIGXFSZ))?);
    let (mut exit, mut damaged) = (Exit::Signalled, node.damaged.subscribe());
    let signalled = async {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = damaged.changed() => exit = Exit::MustRestart,
        }
        // A leader that cannot read its state must not keep the cluster waiting for its clients.
        if let Some(replica) = node.replica.get().filter(|_| exit == Exit::MustRestart) {
            let _ = tokio::task::block_in_place(|| replica.replication.transfer_leadership(None));
        }
        tracing::info!("stopping");
    };
    let api =
        forewarn_rpc::serve(listener, node.clone(), forewarn_rpc::Limits::default(), signalled);

    let (failed, mut failure) = mpsc::channel(1);
    let for_applier = node.clone();
    thread::Builder::new().name("applier".into()).spawn(move || {
        if let Err(error) = applier::run(&for_applier) {
            let _ = failed.blocking_send(error);
        }
    })?;

    tokio::select! {
        Some(error) = failure.recv() => {
            return if *node.damaged.borrow() { Ok(Exit::MustRestart) } else { Err(error) };
        }
        served = api => served?,
    }
    // The API has answered its last client, so nothing is lost by handing over now.
    if let Some(replica) = node.replica.get() {
        tokio::task::block_in_place(|| replica.replication.stop());
    }
    Ok(exit)
}

/// The most threads for each of the node's pools.
fn workers(config: &NodeConfig) -> usize {
    let cores = || thread::available_parallelism().map_or(2, usize::from).min(WORKERS_MAX);
    config.worker_threads.unwrap_or_else(cores)
}
