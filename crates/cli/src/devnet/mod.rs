//! `forewarn devnet`: a whole cluster on loopback, one process for each node.

mod children;
mod preload;

use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use forewarn_config::{Faults, FolderLock, Host, OperatorFolder, Roster, replace_file};
use forewarn_genesis::{DEVELOPMENT_ACCOUNT, DEVELOPMENT_KEY, GenesisFile};
use forewarn_types::{HintFault, Members, NodeId};
use humantime_serde::re::humantime::parse_duration;
use serde_json::{Value, json};

use self::children::Children;
use crate::client::Client;
use crate::operate::resume;
use crate::operate::sites::FirstSites;
use crate::process::{StopSignals, print, say};
use crate::progress::ProgressLine;
use crate::setup::{
    ClusterLock, GenesisArgs, Origin, Plan, RPC_PORT_DEFAULT, Settings, create_cluster,
    find_genesis,
};

const NODES_DEFAULT: NodeId = 9;

/// How long a cluster that has a leader is held back for a node that is still catching up.
const CATCH_UP_WAIT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    /// Where the cluster is kept. One that is already there is reopened
    #[arg(long, default_value = "devnet")]
    dir: PathBuf,
    /// From 4 to 32 [default: 9]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(NodeId).range(Members::VOTERS_MIN as i64..=Members::VOTERS_MAX as i64))]
    nodes: Option<NodeId>,
    /// Node i serves JSON-RPC on this port plus i. All ports are among the 100 from here [default: 8545]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..=65436))]
    base_port: Option<u16>,
    /// Make or update the folders, and start nothing
    #[arg(long)]
    create_only: bool,
    #[command(flatten)]
    genesis: GenesisArgs,
    #[command(flatten)]
    sites: FirstSites,
    #[command(flatten)]
    settings: Settings,
    #[command(flatten)]
    faults: FaultArgs,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Faults, for this run only")]
struct FaultArgs {
    /// Spoil the followers' hints
    #[arg(long, value_name = "KIND")]
    hint_fault: Option<HintFault>,
    /// Only on these nodes, such as 1,2,3 [default: all]
    #[arg(long, value_name = "IDS", value_delimiter = ',', requires = "hint_fault")]
    hint_fault_nodes: Vec<NodeId>,
    /// On for this long, then off for as long, such as 2s [default: always on]
    #[arg(long, value_name = "TIME", value_parser = parse_duration, requires = "hint_fault")]
    hint_fault_period: Option<Duration>,
    /// The age of lagging hints
    #[arg(long, value_name = "BLOCKS", default_value_t = Faults::default().hint_lag_blocks)]
    hint_lag: u64,
    /// Hold each value between its disk read and its cache fill, such as 5ms
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    fill_delay: Option<Duration>,
    /// Learn no programs, so that revm runs everything and hints must name the keys
    #[arg(long)]
    no_programs: bool,
}

impl FaultArgs {
    fn of(&self, id: NodeId) -> Faults {
        let chosen = self.hint_fault_nodes.is_empty() || self.hint_fault_nodes.contains(&id);
        Faults {
            hint: self.hint_fault.filter(|_| chosen),
            hint_period: self.hint_fault_period,
            hint_lag_blocks: self.hint_lag,
            fill_delay: self.fill_delay,
            no_programs: self.no_programs,
        }
    }
}

pub fn run(args: &Args) -> Result<()> {
    let signals = StopSignals::catch()?;
    let lock = ClusterLock::take(&args.dir)?;
    let cluster = OperatorFolder::new(fs::canonicalize(&args.dir)?);
    let listing = cluster.cluster_dir().join("cluster.json");
    let _ = fs::remove_file(&listing);

    let roster =
        if cluster.exists() { reopen(args, &cluster)? } else { create(args, &lock, &signals)? };
    configure(args, &cluster, &roster)?;
    if args.create_only || !preload::preload(&cluster, &roster, &signals)? {
        return Ok(());
    }

    let mut children = Children::start(&cluster, &roster)?;
    give_word(cluster.cluster_dir().into());
    if !wait_until_ready(&roster, &mut children, &signals)? {
        lock.held.note_stopping();
        return Ok(());
    }
    let nodes = roster.nodes.iter().map(|host| {
        let (rpc, dir) = (format!("http://{}", host.rpc), cluster.node(host.id));
        json!({"id": host.id, "rpc": rpc, "pid": children.pid(host.id), "dir": dir.dir().to_string_lossy()})
    });
    replace_file(&listing, &format!("{:#}\n", json!({"nodes": nodes.collect::<Vec<_>>()})))?;
    announce(&cluster, &roster);

    while !signals.arrives_within(Duration::from_millis(50)) {
        while let Some(death) = children.reap() {
            say(format_args!(
                "{death}\nIt is not restarted. To start it again: forewarn node --dir {}",
                death.folder.dir().display()
            ));
        }
    }
    lock.held.note_stopping();
    // Its process ids are about to mean nothing.
    let _ = fs::remove_file(&listing);
    say("stopping the nodes");
    Ok(())
}

/// A cluster of four that has stopped waits for its operator, and this process stands in for one.
fn give_word(dir: PathBuf) {
    const INTERVAL: Duration = Duration::from_millis(200);
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(INTERVAL);
            // Nodes may be added and removed meanwhile.
            let Ok(roster) = OperatorFolder::new(&dir).load_roster() else { continue };
            let has_no_leader = |host: &Host| role_of(host).is_some_and(|role| role != "leader");
            if roster.members().0.len() == Members::VOTERS_MIN
                && roster.nodes.iter().all(|host| host.is_replica || has_no_leader(host))
                && let Err(error) = resume::vouch_for_roster(&dir)
            {
                return say(format_args!("cannot resume the cluster: {error:#}"));
            }
        }
    });
}

fn hosts(ids: impl Iterator<Item = NodeId>, base_port: u16) -> Result<Vec<Host>> {
    ids.map(|id| {
        Host::new(id, "127.0.0.1", base_port.saturating_add(id)).map_err(|why| anyhow!(why))
    })
    .collect()
}

fn create(args: &Args, lock: &ClusterLock, signals: &StopSignals) -> Result<Roster> {
    let hosts =
        hosts(0..args.nodes.unwrap_or(NODES_DEFAULT), args.base_port.unwrap_or(RPC_PORT_DEFAULT))?;
    // Before the import, which may take minutes.
    check_hosts(args, &hosts)?;
    create_cluster(
        lock,
        Plan {
            hosts,
            for_testing: true,
            is_shipped: false,
            origin: Origin::Genesis { args: &args.genesis, is_closed: false, sites: &args.sites },
            settings: &args.settings,
        },
        signals,
    )
}

fn reopen(args: &Args, cluster: &OperatorFolder) -> Result<Roster> {
    let (mut roster, dir) = (cluster.load_roster()?, cluster.cluster_dir());
    ensure!(
        roster.for_testing,
        "{} holds a production cluster; start its nodes with `forewarn node`",
        dir.display()
    );
    if let Some(nodes) = args.nodes
        && usize::from(nodes) != roster.members().0.len()
    {
        bail!(
            "the cluster in {} has {} nodes, not {nodes}; choose another --dir",
            dir.display(),
            roster.members().0.len()
        );
    }
    // Running the same command again is the usual way to reopen, so its genesis is no mistake.
    let GenesisArgs { genesis, state, genesis_from, .. } = &args.genesis;
    if let (Some(path), Ok((existing, _))) = (genesis, find_genesis(dir))
        && path.is_file()
        // An earlier version may have made the chain from a file that this one refuses.
        && let Ok(file) = GenesisFile::read(path).inspect_err(|why| say(format_args!("warning: {why}")))
    {
        ensure!(
            file.spec == existing.spec && file.header == existing.header,
            "the cluster in {} was made from another genesis than {}; choose another --dir",
            dir.display(),
            path.display()
        );
    }
    let given = genesis.is_some() || state.is_some() || genesis_from.is_some();
    let note = if given { "; it keeps its chain, and no accounts are loaded again" } else { "" };
    say(format_args!("reopening the cluster in {}{note}", dir.display()));

    for host in &roster.nodes {
        drop(FolderLock::take(cluster.node(host.id).dir())?);
    }
    if let Some(base_port) = args.base_port {
        let moved = hosts(roster.ids(), base_port)?.into_iter().zip(&roster.nodes);
        roster.nodes = moved
            .map(|(host, old)| Host { is_replica: old.is_replica, key: old.key, ..host })
            .collect();
    }
    check_hosts(args, &roster.nodes)?;
    cluster.save_roster(&roster)?;
    Ok(roster)
}

fn check_hosts(args: &Args, hosts: &[Host]) -> Result<()> {
    if let Some(id) =
        args.faults.hint_fault_nodes.iter().find(|id| hosts.iter().all(|host| host.id != **id))
    {
        bail!("--hint-fault-nodes: there is no node {id}");
    }
    if !args.create_only {
        for address in hosts.iter().flat_map(Host::addresses) {
            TcpListener::bind(address).with_context(|| {
                format!("cannot listen on {address}; choose another --base-port")
            })?;
        }
    }
    Ok(())
}

/// Writes this run's flags into the nodes' files, so that a node restarted by hand has them too.
fn configure(args: &Args, cluster: &OperatorFolder, roster: &Roster) -> Result<()> {
    for host in &roster.nodes {
        let folder = cluster.node(host.id);
        let before = folder.load_config()?;
        let mut config = before.clone();
        args.settings.apply(&mut config);
        config.faults = args.faults.of(host.id);
        config.listen = host.listen();
        config.cluster.members = roster.seeds_of(host);
        if config != before {
            folder.save_config(&config)?;
        }
    }
    Ok(())
}

/// Returns false if a signal came first.
fn wait_until_ready(
    roster: &Roster,
    children: &mut Children,
    signals: &StopSignals,
) -> Result<bool> {
    let (mut line, mut led_since) = (ProgressLine::new(), None);
    loop {
        if signals.arrives_within(Duration::from_millis(25)) {
            return Ok(false);
        }
        if let Some(death) = children.reap() {
            bail!("{death}");
        }
        let roles: Vec<_> = roster.nodes.iter().filter_map(role_of).collect();
        let count = |wanted: &str| roles.iter().filter(|role| *role == wanted).count();
        let (answering, recovering) = (roles.len(), count("recovering"));
        if answering == roster.nodes.len() && count("leader") == 1 {
            let led_for = led_since.get_or_insert_with(Instant::now).elapsed();
            if recovering == 0 || led_for > CATCH_UP_WAIT {
                return Ok(true);
            }
        }
        line.show(&format!(
            "starting: {answering} of {} nodes answer, {recovering} recovering",
            roster.nodes.len()
        ));
    }
}

fn announce(cluster: &OperatorFolder, roster: &Roster) {
    for host in &roster.nodes {
        print(format_args!(
            "node {:<2} http://{}  {}",
            host.id,
            host.rpc,
            cluster.node(host.id).dir().display()
        ));
    }
    if let Ok((genesis, _)) = find_genesis(cluster.cluster_dir()) {
        print(format_args!("chain id {}", genesis.spec.chain_id));
        if genesis.spec == GenesisFile::built_in().spec {
            print(format_args!(
                "funded account {DEVELOPMENT_ACCOUNT}\nits private key {DEVELOPMENT_KEY} (public knowledge)"
            ));
        }
    }
    print("The cluster is ready. Ctrl-C stops it.");
}

/// By `/health`, which needs no key.
fn role_of(host: &Host) -> Option<Value> {
    Some(Client::new(&host.rpc, Duration::from_secs(1)).ok()?.health().ok()?.get("role")?.clone())
}
