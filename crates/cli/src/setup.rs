//! Makes a new cluster's folders: the genesis, imported once and shared by hard links, the keys,
//! and each node's configuration.
//!
//! Everything is built in a scratch folder and moved into place at the end, so a bad line or an
//! interruption leaves nothing that could be taken for a cluster.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};
use std::{fs, io};

use anyhow::{Context, Result, anyhow, bail, ensure};
use forewarn_block::Genesis;
use forewarn_cluster::{Access, AccessChange, Command, Order, Orderer};
use forewarn_config::{
    ByteSize, FolderLock, Host, NodeConfig, NodeFolder, OperatorFolder, Roster,
    check_room_for_sums, parse_audit_share, parse_block_interval, parse_cache, parse_witness_share,
};
use forewarn_disk::{Disk, DiskModel, Priority};
use forewarn_genesis::{GenesisFile, Progress, StateSource};
use forewarn_ledger::Folders;
use forewarn_log::Log;
use forewarn_peers::{Authority, Credentials};
use forewarn_store::Checkpoint;
use forewarn_types::wire::Wire;
use forewarn_types::{Entry, Key, LogId, Members, Moment, Payload, Versions, Warming};
use indicatif::{HumanBytes, HumanCount};

use crate::operate::backup::Restoration;
use crate::operate::sites::FirstSites;
use crate::process::{StopSignals, say};
use crate::progress::ProgressLine;

pub const RPC_PORT_DEFAULT: u16 = 8545;
const INTERRUPTED: &str = "interrupted; nothing was made";
const PUBLIC_KEYS: &str = "the built-in genesis funds accounts whose keys are public: give a \
    --genesis of your own, or --for-testing";

#[derive(clap::Args)]
#[command(next_help_heading = "Genesis")]
pub struct GenesisArgs {
    /// A geth genesis.json [default, for tests only: Osaka, chain id 1337, Hardhat's ten accounts funded]
    #[arg(long, value_name = "FILE")]
    pub genesis: Option<PathBuf>,
    /// More accounts, as JSON Lines of {"address", "balance", "nonce", "code", "storage"}; - is standard input
    #[arg(long, value_name = "FILE|-")]
    pub state: Option<PathBuf>,
    /// Leave out Ethereum's system contracts that cannot work here, instead of refusing them
    #[arg(long, conflicts_with = "genesis_from")]
    pub without_system_contracts: bool,
    /// 32 hex digits, kept secret from clients, for hosts that each import the state for themselves.
    /// Witnesses work only between stores with the same salt [default: random]
    #[arg(long, value_name = "HEX", conflicts_with = "genesis_from")]
    pub salt: Option<alloy_primitives::B128>,
    /// Start a new chain from the genesis that this cluster or node folder has imported, by hard links
    #[arg(long, value_name = "DIR", conflicts_with_all = ["genesis", "state"])]
    pub genesis_from: Option<PathBuf>,
}

/// Settings for every node. One that is left out keeps its default, or the value it had.
#[derive(clap::Args)]
#[command(next_help_heading = "Every node")]
pub struct Settings {
    /// Memory for state [default: 1GiB; with init, a twentieth of the state if that is more]
    #[arg(long, value_name = "SIZE", value_parser = parse_cache)]
    cache: Option<ByteSize>,
    /// The disk to model [default: none]
    #[arg(long)]
    disk: Option<DiskModel>,
    /// How the leader gets cold state into its cache [default: hints]
    #[arg(long)]
    warming: Option<Warming>,
    /// The most of the cache for checking witnessed hints, up to 0.5; 0 leaves plain key hints [default: 0.36]
    #[arg(long, value_name = "SHARE", value_parser = parse_witness_share)]
    witness_share: Option<f64>,
    /// Earlier releases had this, and 1 still means what it did.
    #[arg(long = "audit-share", value_name = "1", value_parser = parse_audit_share, hide = true)]
    _audit_share: Option<()>,
    /// Whether common calls run as programs; with false, revm runs everything [default: true]
    #[arg(long, value_name = "true|false")]
    programs: Option<bool>,
    /// The least time between blocks, up to 500ms, for indexers that fetch every block [default: 0s]
    #[arg(long, value_name = "TIME", value_parser = parse_block_interval)]
    min_block_interval: Option<std::time::Duration>,
    /// Threads for requests, signatures and warming [default: by the number of cores]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=1024))]
    worker_threads: Option<u16>,
}

impl Settings {
    pub fn apply(&self, config: &mut NodeConfig) {
        config.cache = self.cache.unwrap_or(config.cache);
        config.disk = self.disk.unwrap_or(config.disk);
        config.warming = self.warming.unwrap_or(config.warming);
        config.witness_share = self.witness_share.unwrap_or(config.witness_share);
        config.min_block_interval = self.min_block_interval.unwrap_or(config.min_block_interval);
        config.programs = self.programs.unwrap_or(config.programs);
        config.worker_threads = self.worker_threads.map(usize::from).or(config.worker_threads);
    }
}

/// What a new cluster's chain starts from.
pub enum Origin<'a> {
    Genesis { args: &'a GenesisArgs, is_closed: bool, sites: &'a FirstSites },
    Backup(&'a Restoration<'a>),
}

pub struct Plan<'a> {
    pub hosts: Vec<Host>,
    pub for_testing: bool,
    /// The nodes' folders will be copied to their hosts.
    pub is_shipped: bool,
    pub origin: Origin<'a>,
    pub settings: &'a Settings,
}

/// The right to set up or run the cluster in a folder.
pub struct ClusterLock {
    dir: PathBuf,
    made_dir: bool,
    pub held: FolderLock,
}

impl ClusterLock {
    pub fn take(dir: &Path) -> Result<Self> {
        let made_dir = !dir.exists();
        fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))?;
        Ok(Self { dir: dir.into(), made_dir, held: FolderLock::take(dir)? })
    }

    fn tidy(&self) {
        if !OperatorFolder::new(&self.dir).exists() {
            let _ = fs::remove_file(self.dir.join("lock"));
            if self.made_dir {
                let _ = fs::remove_dir(&self.dir);
            }
        }
    }
}

impl Drop for ClusterLock {
    fn drop(&mut self) {
        self.tidy();
    }
}

/// A folder that is removed, with whatever is still in it, when this is dropped.
struct Scratch(PathBuf);

impl Scratch {
    /// Also clears what a killed process left there.
    fn new(dir: PathBuf) -> Result<Self> {
        let _ = fs::remove_dir_all(&dir);
        fs::create_dir_all(&dir).with_context(|| format!("cannot make {}", dir.display()))?;
        Ok(Self(dir))
    }

    fn remove(&self) {
        // An interrupted import's threads are still running, and may add a file under our hands.
        for _ in 0..3 {
            if fs::remove_dir_all(&self.0).is_ok() {
                break;
            }
        }
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        self.remove();
    }
}

/// For `work` that may take hours, and cannot be called off. A signal removes what it has made, and ends the process.
fn unless_stopped<T>(
    lock: &ClusterLock,
    scratch: &Scratch,
    work: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let (signals, (working, ended)) = (StopSignals::catch()?, mpsc::channel::<()>());
    let watch = move || {
        while ended.recv_timeout(Duration::from_millis(20)) == Err(RecvTimeoutError::Timeout) {
            if signals.arrives_within(Duration::ZERO) {
                scratch.remove();
                lock.tidy();
                say(format_args!("error: {INTERRUPTED}"));
                crate::process::exit(1);
            }
        }
    };
    thread::scope(|scope| {
        let _working = working;
        thread::Builder::new().spawn_scoped(scope, watch)?;
        work()
    })
}

pub fn create_cluster(lock: &ClusterLock, plan: Plan, signals: &StopSignals) -> Result<Roster> {
    let members = Members(plan.hosts.iter().map(Host::member).collect());
    Roster::check(&plan.hosts).map_err(|why| anyhow!(why))?;
    if let Some(share) = plan.settings.witness_share {
        check_room_for_sums(share, plan.for_testing)
            .map_err(|why| anyhow!("--witness-share {why}"))?;
    }
    let cluster = OperatorFolder::new(&lock.dir);
    let parts = |folder: &OperatorFolder| -> Vec<PathBuf> {
        // The operator's folder comes last: it is what makes the rest a cluster.
        members.ids().map(|id| folder.node(id).dir().into()).chain([folder.keys()]).collect()
    };
    if let Some(part) = parts(&cluster).iter().rfind(|part| part.exists()) {
        bail!(
            "{} exists already, and may hold the only copy of a cluster's keys or data; choose another --dir",
            part.display()
        );
    }

    let scratch = Scratch::new(lock.dir.join(".creating"))?;
    let draft = OperatorFolder::new(&scratch.0);
    let nodes = Vec::from_iter(members.ids().map(|id| draft.node(id)));
    let data = Vec::from_iter(nodes.iter().map(NodeFolder::data));
    data.iter().try_for_each(fs::create_dir_all)?;
    let authority = Authority::generate()?;
    let is_new_chain = matches!(plan.origin, Origin::Genesis { .. });
    let (mut inherited, made_ms) = (None, Moment::now().wall_ms);
    let genesis = match plan.origin {
        Origin::Backup(backup) => {
            inherited.clone_from(&backup.settings);
            unless_stopped(lock, &scratch, || backup.fill(&nodes, &members, &authority))?
        }
        Origin::Genesis { args, is_closed, sites } => {
            let commands = sites.commands(&members)?;
            let fresh = scratch.0.join("genesis");
            let (genesis, imported) = match &args.genesis_from {
                Some(dir) => {
                    let (genesis, state) = find_genesis(dir)?;
                    ensure!(
                        !Checkpoint::read(&state)?.is_hollow,
                        "{} has dropped the genesis state with its old blocks. Name a node that still has it, \
                         or import it again with --genesis and --state",
                        dir.display()
                    );
                    (genesis, state)
                }
                None => {
                    ensure!(plan.for_testing || args.genesis.is_some(), PUBLIC_KEYS);
                    (import(args, &fresh, signals)?, fresh)
                }
            };
            if args.genesis_from.is_some() && !plan.for_testing {
                ensure!(!funds_public_keys(&imported, scratch.0.join("look"))?, PUBLIC_KEYS);
            }
            Checkpoint::link(&imported, &Folders::new(&data[0]).genesis)?;
            forewarn_ledger::create(&data[0], &genesis, &members)?;
            give_first_orders(&nodes, &members, is_closed, &commands, made_ms)?;
            genesis
        }
    };
    data[1..].iter().try_for_each(|other| forewarn_rejoin::share(&data[0], other))?;
    ensure!(!signals.arrives_within(Duration::ZERO), INTERRUPTED);

    let Plan { hosts, for_testing, is_shipped, settings, .. } = plan;
    let roster = Roster {
        genesis: genesis.identity(),
        for_testing,
        retired: vec![],
        silenced: vec![],
        nodes: hosts,
    };
    let files = Checkpoint::read(&Folders::new(&data[0]).store)?.files;
    let state_bytes = files.iter().map(|(_, bytes)| bytes).sum();
    let (suited, mut sums_bytes_max) = (ByteSize(forewarn_state::cache_bytes_for(state_bytes)), 0);
    // A devnet's nodes share one machine's memory.
    let sizes_cache = is_shipped && inherited.is_none() && settings.cache.is_none();
    if sizes_cache && suited > ByteSize::gib(1) {
        say(format_args!(
            "each node gets a cache of {suited}, for {} of state",
            HumanBytes(state_bytes)
        ));
    }
    for host in &roster.nodes {
        let mut config = roster.node_config(host);
        if sizes_cache {
            config.cache = suited;
        }
        // A node that was away applies the log until that is more than the state, so its peers keep as much.
        config.upkeep.archive_after =
            config.upkeep.archive_after.max(ByteSize::gib(state_bytes >> 30));
        if let Some(inherited) = &inherited {
            config = config.with_settings_of(inherited.clone());
        }
        settings.apply(&mut config);
        sums_bytes_max = config.sums_bytes_max();
        create_node(&draft.node(host.id), &config, &authority.issue(host.id)?, for_testing)?;
    }
    if is_new_chain && sums_bytes_max > 0 {
        let (store, block) = (Folders::new(&data[0]).store, genesis.block());
        let (hash, root) = (block.hash, Some(block.header.state_root));
        let files: Vec<_> = data.iter().map(|data| Folders::new(data).sums).collect();
        let work =
            move || forewarn_state::save_first_sums(&store, hash, root, sums_bytes_max, &files);
        let describe = || "summing the state for witnesses".into();
        ProgressLine::unless_stopped(signals, describe, work).context(INTERRUPTED)??;
    }
    if is_shipped {
        members.ids().try_for_each(|id| draft.node(id).pack())?;
    }
    authority.save(&draft.keys())?;
    draft.save_roster(&roster)?;
    for (from, to) in parts(&draft).iter().zip(parts(&cluster)) {
        fs::rename(from, &to).with_context(|| format!("cannot make {}", to.display()))?;
    }
    // Set-up makes hundreds of files and folders, and a power cut must not find some missing.
    rustix::fs::syncfs(fs::File::open(&lock.dir)?)?;
    Ok(roster)
}

/// Puts orders in the first node's log, so that the cluster is never at an older version than this executable's newest,
/// nor open if it is to be closed. The operator's `commands` follow.
fn give_first_orders(
    nodes: &[NodeFolder],
    members: &Members,
    is_closed: bool,
    commands: &[Command],
    at_ms: u64,
) -> Result<()> {
    let (mut orders, own) = (Vec::new(), Versions::SUPPORTED);
    orders.extend(members.ids().map(|id| (Orderer::Node(id), Command::Announce(own))));
    orders.push((Orderer::Operator, Command::RaiseVersion(own.newest)));
    nodes.iter().try_for_each(|it| it.raise_version(own.newest))?;
    if is_closed {
        let change = AccessChange { is_closed: Some(true), ..AccessChange::default() };
        orders.push((Orderer::Operator, Command::SetAccess(change)));
        let closed = Access { is_closed, ..Access::default() };
        nodes.iter().try_for_each(|it| forewarn_node::access::save(it, &closed))?;
    }
    orders.extend(commands.iter().map(|it| (Orderer::Operator, it.clone())));
    let (mut log, reader) = Log::open(&Folders::new(&nodes[0].data()).log, Disk::cached()?)?;
    let entry = |(index, (by, command))| Entry {
        id: LogId { term: 0, index },
        payload: Payload::Command(Order { by, at_ms, command }.to_bytes()),
    };
    Ok(log.append(&Vec::from_iter((reader.end().index + 1..).zip(orders).map(entry)))?)
}

/// A node's keys and configuration. Started with no more than these, it fetches its data from peers.
pub fn create_node(
    folder: &NodeFolder,
    config: &NodeConfig,
    credentials: &Credentials,
    for_testing: bool,
) -> Result<()> {
    folder.save_config(config)?;
    credentials.save(&folder.keys())?;
    if for_testing {
        folder.allow_faults()?;
    }
    Ok(())
}

/// The genesis of a node's or a cluster's folder, and where its state is.
pub fn find_genesis(dir: &Path) -> Result<(Genesis, PathBuf)> {
    let cluster = OperatorFolder::new(dir);
    let hosts = cluster.load_roster().map(|roster| roster.nodes).unwrap_or_default();
    let mut candidates =
        hosts.iter().map(|host| cluster.node(host.id)).chain([NodeFolder::new(dir)]);
    let node = candidates.find(|node| Folders::new(&node.data()).genesis_record().exists());
    let data = node.with_context(|| format!("{} holds no imported genesis", dir.display()))?.data();
    Ok((forewarn_ledger::read_genesis(&data)?, Folders::new(&data).genesis))
}

/// Whether the imported genesis in `store` funds an account of the built-in one.
fn funds_public_keys(store: &Path, scratch: PathBuf) -> Result<bool> {
    let copy = forewarn_store::Scratch::copy(store, scratch, &Disk::cached()?)?;
    for address in GenesisFile::built_in().addresses() {
        let account = copy.store.get_blocking(&Key::Account(address), Priority::Needed)?.account();
        if !account.balance.is_zero() {
            return Ok(true);
        }
    }
    Ok(false)
}

fn import(args: &GenesisArgs, dir: &Path, signals: &StopSignals) -> Result<Genesis> {
    let mut file =
        args.genesis.as_deref().map_or_else(|| Ok(GenesisFile::built_in()), GenesisFile::read)?;
    file.drops_system_contracts = args.without_system_contracts;
    file.salt = args.salt.map(Into::into);
    if !file.names_fork {
        say("the genesis names no fork, so the chain follows Cancun");
    }
    let state = args.state.clone().map(|path| {
        if path != Path::new("-") {
            return StateSource::File(path);
        }
        // With the default 64 KiB, the two ends spend their time waking each other. Not every
        // standard input is a pipe.
        let _ = rustix::pipe::fcntl_setpipe_size(io::stdin(), 1 << 20);
        StateSource::Stream { name: "standard input".into(), reader: Box::new(io::stdin()) }
    });

    let (progress, started) = (Arc::new(Progress::default()), Instant::now());
    let work = {
        let (dir, progress) = (dir.to_owned(), progress.clone());
        move || forewarn_genesis::import(&dir, &file, state, &progress)
    };
    let describe = || {
        let read = HumanCount(progress.entries_read.load(Relaxed));
        match progress.entries_written.load(Relaxed) {
            0 => format!(
                "reading the state: {read} entries in {}",
                HumanBytes(progress.bytes_read.load(Relaxed))
            ),
            written => format!("writing the state: {} of {read} entries", HumanCount(written)),
        }
    };
    let genesis = ProgressLine::unless_stopped(signals, describe, work).context(INTERRUPTED)??;
    ensure!(
        args.state.is_none() || progress.has_accounts.load(Relaxed),
        "--state is empty: did the program that writes it fail? For no more accounts, leave it out"
    );
    let entries = HumanCount(progress.entries_written.load(Relaxed));
    say(format_args!(
        "imported {entries} entries of state in {:.1} s",
        started.elapsed().as_secs_f64()
    ));
    Ok(genesis)
}
