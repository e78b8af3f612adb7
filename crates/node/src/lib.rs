//! One node: its parts wired together, and its life from start to stop.
//!
//! The public port opens first, and says "recovering" until the [`Replica`] has caught up.

pub mod access;
mod admin;
mod alarms;
mod applier;
mod archived_halt;
mod archiving;
mod audit;
mod backend;
mod borrow;
mod canvass;
mod clock;
mod correction;
mod filters;
mod forced;
mod gauges;
mod gossip;
mod hearsay;
mod keys;
mod machine;
mod memory;
#[cfg(feature = "next-version")]
mod next_version;
mod note_file;
mod operators;
mod orders;
mod owed;
mod periods;
#[cfg(feature = "planted-bugs")]
mod planted;
mod remembered;
mod removal;
mod replica;
mod replica_list;
mod restart;
mod retry;
mod router;
mod rules;
mod self_repair;
mod settled;
mod signals;
mod stall;
mod strength;
pub mod successor;
mod tree;
mod versions;
mod vitals;
mod volumes;

use std::mem::ManuallyDrop;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use forewarn_config::{FolderLock, NodeConfig, NodeFolder};
use forewarn_disk::Disk;
use forewarn_peers::{Credentials, Peers};
use forewarn_recovery::NodeRecord;
use forewarn_rejoin::Site;
use forewarn_replication::EarlyVoting;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Notify, mpsc, watch};

pub use crate::archiving::open_place;
pub use crate::memory::machine_memory;
use crate::replica::Replica;
pub use crate::signals::StopSignals;

/// More workers than this would only contend for their queue.
const WORKERS_MAX: usize = 16;
/// Idle API threads wake each other, so there are few. On a busy node one serves about 25,000 requests a second,
/// and a follower's share of a burst with look-ups is 30,000 to 60,000.
const WORKERS_PER_API_THREAD: usize = 3;
const API_THREADS_MAX: usize = 4;
/// After a restart in place, clients wait this long for the node to catch up before they are told
/// that it is recovering.
const RESTART_GRACE: Duration = Duration::from_secs(10);

/// What a node has even while its data folder is empty.
struct Node {
    folder: NodeFolder,
    config: NodeConfig,
    disk: Disk,
    peers: Peers,
    tree: Arc<tree::Tree>,
    site: Arc<Site>,
    /// Set once the data must be opened afresh: a part of the store has been found damaged, and unlinked,
    /// or a folder is not what this run took it for.
    damaged: watch::Sender<bool>,
    restart_asked: Notify,
    /// Set when a restart begins. New connections then wait for the next run.
    is_restarting: Arc<AtomicBool>,
    removed: Arc<AtomicBool>,
    restarting: restart::Restarting,
    remembered: Arc<NodeRecord>,
    /// Holds the node's voter until replication takes it over.
    voting: Arc<EarlyVoting>,
    owed: Arc<owed::Owed>,
    /// What the archives' heads last said of a halt, for a forced start.
    archived_halt: Mutex<Option<archived_halt::Reading>>,
    replica_list: replica_list::ReplicaList,
    self_repair: self_repair::SelfRepair,
    pinned: volumes::Pinned,
    /// The cluster's certificate.
    authority: String,
    executable: PathBuf,
    /// The digest of the executable that an operator last asked to restart into.
    vouched_executable: Mutex<Option<[u8; 32]>>,
    /// Unix time.
    started_ms: u64,
    /// An earlier run has caught up since this machine booted.
    had_served_here: bool,
    replica: OnceLock<Arc<Replica>>,
    alarms: alarms::Alarms,
    looks: operators::Looks,
    hearsay: hearsay::Hearsay,
}

/// What a run of a node is given, besides its folder.
#[derive(Debug)]
pub struct Start {
    /// Where the executable is installed, and an upgrade would replace it.
    pub executable: PathBuf,
    /// From [`Exit::Restart`].
    pub listener: Option<TcpListener>,
}

/// Why a node ended without an error.
#[derive(Debug)]
pub enum Exit {
    Signalled,
    /// It must run again in a fresh process, because an operator asked, or to replace a damaged
    /// store with a peer's. Clients queue at its public socket meanwhile.
    Restart {
        listener: TcpListener,
        /// The installed one if it has just passed its trial, and otherwise the running one.
        executable: PathBuf,
    },
}

/// Runs the node in `dir` until SIGINT or SIGTERM, or until it cannot go on safely. Its
/// threads keep their files and ports, so the process must then end or replace itself.
pub fn run(dir: &Path, start: Start, signals: StopSignals) -> anyhow::Result<Exit> {
    let folder = NodeFolder::new(dir);
    let (config, lock) = folder.open()?;
    memory::check_cache(config.cache)?;
    // Only the end of the process closes the store, so only that may let another process in.
    let lock = ManuallyDrop::new(lock);
    forewarn_rpc::install_metrics();
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(workers(&config).div_ceil(WORKERS_PER_API_THREAD).min(API_THREADS_MAX))
        .thread_name("api")
        .on_thread_start(|| forewarn_types::Niceness::Api.set())
        .thread_keep_alive(Duration::MAX)
        .enable_all()
        .build()?;
    // At a limit on tasks, blocking work waits its turn if the runtime has a thread for it, and else panics.
    drop(runtime.spawn_blocking(|| ()));
    let grace = if start.listener.is_some() { RESTART_GRACE } else { Duration::ZERO };
    // First, since another listener may take the port that this one leaves.
    let address = &config.listen.rpc;
    let listener = listen(address, start.listener)
        .with_context(|| format!("cannot listen for clients on {address}"))?;
    let node = Arc::new(Node::new(folder, config, start.executable, runtime.handle().clone())?);
    let result = runtime.block_on(serve(node, listener, grace, signals, &lock));
    // A slow read for a client that has gone must not hold up the exit.
    runtime.shutdown_background();
    result
}

impl Node {
    fn new(
        folder: NodeFolder,
        mut config: NodeConfig,
        executable: PathBuf,
        runtime: Handle,
    ) -> anyhow::Result<Self> {
        let disk = Disk::new(config.disk)?;
        if let Some(delay) = config.faults.fill_delay {
            disk.delay_reads(delay);
        }
        let credentials =
            Credentials::load(&folder.keys()).context("cannot load the node's keys")?;
        credentials.check(config.id).context("cannot load the node's keys")?;
        let remembered = Arc::new(remembered::read(&folder, config.id, &credentials)?);
        let authority = credentials.authority().into();
        let options = forewarn_peers::Options {
            id: config.id,
            listen: config.listen.peers.clone(),
            members: config.cluster.members.clone(),
            credentials,
            genesis: config.cluster.genesis,
        };
        let peers = Peers::start(options)
            .with_context(|| format!("cannot listen for peers on {}", config.listen.peers))?;
        versions::heed(&peers, folder.version());
        let is_removed = folder.is_removed()?;
        // Before anything touches `data/`, which may hang: old disks that do not name this node would
        // otherwise start without what it remembers.
        let voting = EarlyVoting::start(&peers, remembered.past.clone())?;
        if is_removed {
            voting.end();
        }
        let (disk, pinned) = volumes::pin(&folder, disk)?;
        // A replica cannot tell the log what a volume holds, and must outlast the members' volumes. So until
        // it is promoted, its log keeps all history.
        if peers.is_replica() && config.upkeep.own_archive().is_some() {
            config.upkeep.archive.clear();
        }
        let (genesis, upkeep) = (config.cluster.genesis, config.upkeep.clone());
        let site = Site::new(&folder.data(), disk.clone(), peers.clone(), genesis, upkeep).into();
        let (damaged, restart_asked) = (watch::Sender::new(false), Notify::new());
        let started_ms = forewarn_types::Moment::now().wall_ms;
        Ok(Self {
            owed: owed::Owed::load(&folder),
            archived_halt: Mutex::default(),
            had_served_here: machine::is_of_this_boot(&folder.settled_file()),
            replica_list: replica_list::ReplicaList::load(&folder),
            self_repair: self_repair::SelfRepair::load(&folder),
            folder,
            config,
            disk,
            tree: tree::Tree::new(peers.clone(), runtime).into(),
            peers,
            site,
            damaged,
            restart_asked,
            is_restarting: Arc::default(),
            removed: Arc::new(is_removed.into()),
            restarting: Default::default(),
            remembered,
            voting,
            pinned,
            authority,
            executable,
            vouched_executable: Mutex::default(),
            started_ms,
            replica: OnceLock::new(),
            alarms: Default::default(),
            looks: Default::default(),
            hearsay: Default::default(),
        })
    }

    fn try_successor(&self) -> anyhow::Result<()> {
        let Self { executable, folder, config, authority, .. } = self;
        let names = self.peers.keyring().subject().names();
        successor::try_out(
            executable,
            folder.dir(),
            config,
            authority,
            names,
            self.cluster_version(),
        )?;
        successor::check_bytes(&self.executable, *self.vouched_executable.lock())
    }
}

async fn serve(
    node: Arc<Node>,
    listener: TcpListener,
    grace: Duration,
    signals: StopSignals,
    lock: &FolderLock,
) -> anyhow::Result<Exit> {
    admin::start(&node)?;
    canvass::serve(&node)?;
    hearsay::start(&node)?;
    alarms::watch(node.clone())?;
    gauges::start(node.clone())?;
    let stop_asked = signals.arrival()?;
    // Caught, a limit on file sizes fails a write as a full disk does. Otherwise it kills the node.
    drop(signal(SignalKind::from_raw(libc::SIGXFSZ))?);
    let (accepting, mut damaged) = (listener.try_clone()?, node.damaged.subscribe());
    // Held open only for a restart. Otherwise the port closes as soon as the API stops accepting.
    let mut kept = Some(listener);
    let signalled = async {
        tokio::select! {
            biased;
            () = stop_asked => kept = None,
            _ = damaged.changed() => {}
            () = node.restart_asked.notified() => {}
        }
        node.is_restarting.store(kept.is_some(), Ordering::Relaxed);
        if kept.is_none() {
            lock.note_stopping();
        }
        // A leader that cannot read its state must not keep the cluster waiting for its clients.
        if let Some(replica) = node.replica.get().filter(|_| *node.damaged.borrow()) {
            let _ = tokio::task::block_in_place(|| replica.replication.transfer_leadership(None));
        }
        tracing::info!("stopping");
    };
    let api = async {
        let caught_up = async {
            while node.serving().is_none() && !node.is_removed() {
                tokio::time::sleep(Duration::from_millis(2)).await;
            }
        };
        let opening = async { _ = tokio::time::timeout(grace, caught_up).await };
        let listener = tokio::net::TcpListener::from_std(accepting)?;
        let limits = node.config.limits.clone();
        forewarn_rpc::serve(listener, node.clone(), limits, opening, signalled).await
    };

    let (failed, mut failure) = mpsc::channel(1);
    let for_applier = node.clone();
    thread::Builder::new().name("applier".into()).spawn(move || {
        if let Err(error) = applier::run(&for_applier) {
            let _ = failed.blocking_send(error);
        }
    })?;

    tokio::select! {
        Some(error) = failure.recv() => {
            if !*node.damaged.borrow() && node.displacement().is_none() {
                return Err(error);
            }
        }
        served = api => {
            served?;
            // The API has answered its last client, so nothing is lost by handing over now.
            if let Some(replica) = node.replica.get() {
                tokio::task::block_in_place(|| {
                    replica.orders.send_wishes().iter().for_each(|it| tracing::warn!("{it}"));
                    replica.replication.stop();
                });
            }
        }
    }
    if node.replica.get().is_some_and(|it| it.ledger.is_unsound()) {
        node.self_repair.note();
    }
    let Some(listener) = kept else { return Ok(Exit::Signalled) };
    // Damage restarts a node unasked, perhaps in the middle of an upgrade.
    let executable = match node.try_successor() {
        Ok(()) => node.executable.clone(),
        Err(error) => {
            tracing::warn!("restarting with the running executable: {error:#}");
            successor::RUNNING_EXECUTABLE.into()
        }
    };
    Ok(Exit::Restart { listener, executable })
}

/// The inherited socket, unless the configuration has moved the port since.
fn listen(address: &str, inherited: Option<TcpListener>) -> std::io::Result<TcpListener> {
    let wanted = forewarn_peers::listen_addresses(address)?;
    let fits = |listener: &TcpListener| listener.local_addr().is_ok_and(|at| wanted.contains(&at));
    let listener = inherited.filter(fits).map_or_else(|| forewarn_peers::bind(address), Ok)?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

/// The most threads for each of the node's pools.
fn workers(config: &NodeConfig) -> usize {
    let cores = || thread::available_parallelism().map_or(2, usize::from).min(WORKERS_MAX);
    config.worker_threads.unwrap_or_else(cores)
}
