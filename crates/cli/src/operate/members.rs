//! `forewarn add-node`, `remove-node` and `replace-node`. Each is safe to interrupt and run again.
//!
//! An id is never given out twice. If a replacement took over its predecessor's id and the old
//! machine came back, two nodes would share one vote.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use forewarn_admin::Request;
use forewarn_config::{Host, Roster};
use forewarn_types::{Members, NodeId};

use super::init::parse_host;
use super::{Cluster, ClusterDir, LEADER_PATIENCE, retry};
use crate::process::print;
use crate::progress::ProgressLine;
use crate::setup::{Settings, create_node};

#[derive(clap::Args)]
pub struct AddArgs {
    #[command(flatten)]
    cluster: ClusterDir,
    /// Where the new node will run. PORT is its JSON-RPC port [default: 8545]
    #[arg(long, value_name = "HOST[:PORT]")]
    host: String,
    /// Make the node's folder and stop. Run again without this once the node is started
    #[arg(long)]
    create_only: bool,
    #[command(flatten)]
    settings: Settings,
}

#[derive(clap::Args)]
pub struct RemoveArgs {
    #[command(flatten)]
    cluster: ClusterDir,
    /// The node to remove
    id: NodeId,
    /// Your word that no copy of its keys can ever be started, for a node that cannot be told
    #[arg(long)]
    destroyed: bool,
}

#[derive(clap::Args)]
pub struct ReplaceArgs {
    /// The node to replace
    id: NodeId,
    #[command(flatten)]
    new: AddArgs,
}

pub fn add(args: &AddArgs) -> Result<()> {
    join(&mut Cluster::open(&args.cluster)?, args, None)
}

pub fn remove(args: &RemoveArgs) -> Result<()> {
    let (mut cluster, id) = (Cluster::open(&args.cluster)?, args.id);
    if !(args.destroyed && cluster.roster.retired.contains(&id)) {
        dismiss(&mut cluster, id)?;
    }
    if args.destroyed && !cluster.roster.silenced.contains(&id) {
        cluster.roster.silenced.push(id);
        cluster.folder.save_roster(&cluster.roster)?;
        print(format_args!("node {id} counts as destroyed"));
    }
    Ok(())
}

/// Adds first, so that the cluster is never weaker than it was.
pub fn replace(ReplaceArgs { id, new }: &ReplaceArgs) -> Result<()> {
    let mut cluster = Cluster::open(&new.cluster)?;
    cluster.host(*id)?;
    join(&mut cluster, new, Some(*id))?;
    if new.create_only { Ok(()) } else { dismiss(&mut cluster, *id) }
}

fn join(cluster: &mut Cluster, args: &AddArgs, replaced: Option<NodeId>) -> Result<()> {
    let wanted = parse_host(0, &args.host)?;
    let listed = cluster
        .roster
        .nodes
        .iter()
        .find(|host| host.rpc == wanted.rpc && Some(host.id) != replaced);
    let host = match listed {
        Some(host) => host.clone(),
        None => enlist(cluster, wanted, &args.settings, replaced)?,
    };
    let (id, folder) = (host.id, cluster.folder.node(host.id));
    let folder = folder.dir().display();
    print(format_args!(
        "node {id}'s folder is {folder}; copy it to {}, and start `forewarn node` on it",
        args.host
    ));
    if args.create_only {
        return Ok(());
    }
    cluster.wait_for(&host, Duration::MAX, |report| match report.members.0.is_empty() {
        true => Err("it is copying the chain".into()),
        false => Ok(()),
    })?;
    let doing = format!("adding node {id}");
    retry(&doing, LEADER_PATIENCE, || {
        let (leader, _) = cluster.find_leader()?;
        cluster.tell_silenced(&leader)?;
        let add = || cluster.ask::<()>(&leader, &Request::AddMember(host.member()));
        ProgressLine::during(|| doing.clone(), add)
    })?;
    print(format_args!("node {id} is a member"));
    Ok(())
}

/// Makes a folder with no data for a new node, and lists it in the roster.
fn enlist(
    cluster: &mut Cluster,
    host: Host,
    settings: &Settings,
    replaced: Option<NodeId>,
) -> Result<Host> {
    let Cluster { folder, roster, authority, .. } = cluster;
    let last =
        roster.members().ids().chain(roster.retired.iter().copied()).max().unwrap_or_default();
    let host = Host { id: last.checked_add(1).context("all 256 node ids have been used")?, ..host };

    // The newcomer may take over its predecessor's address.
    let mut future = roster.clone();
    future.nodes.retain(|other| Some(other.id) != replaced);
    future.nodes.push(host.clone());
    Roster::check(&future.nodes).map_err(|why| anyhow!(why))?;
    let mut config = future.node_config(&host);
    let sibling = replaced
        .into_iter()
        .chain(roster.members().ids().collect::<Vec<_>>())
        .find_map(|id| folder.node(id).load_config().ok());
    if let Some(sibling) = sibling {
        config = config.with_settings_of(sibling);
    }
    settings.apply(&mut config);
    create_node(&folder.node(host.id), &config, authority, roster.for_testing)?;

    roster.nodes.push(host.clone());
    folder.save_roster(roster)?;
    Ok(host)
}

fn dismiss(cluster: &mut Cluster, id: NodeId) -> Result<()> {
    let (leader, report) = cluster.leader()?;
    if report.members.contains(id) {
        let fewest = Members::VOTERS_MIN;
        ensure!(
            report.members.0.len() > fewest,
            "a cluster needs at least {fewest} nodes; add one first"
        );
    } else {
        cluster.host(id)?;
    }
    if leader.id == id {
        cluster.ask_leader::<NodeId>("moving leadership", &Request::MoveLeader { to: None })?;
    }
    cluster.ask_leader::<()>(&format!("removing node {id}"), &Request::RemoveMember(id))?;
    let told = cluster.host(id).and_then(|host| Ok(cluster.ask::<()>(host, &Request::Retire)?));
    cluster.roster.nodes.retain(|host| host.id != id);
    cluster.roster.retired.push(id);
    cluster.roster.silenced.extend(told.is_ok().then_some(id));
    cluster.folder.save_roster(&cluster.roster)?;
    // Not its data: after a forced start, that may have the only copy of what was given up.
    print(format_args!(
        "node {id} is removed; stop it, and destroy its keys/, which still open the peer ports"
    ));
    if let Err(error) = told {
        print(format_args!("it could not be told ({error:#}), so do not start it again"));
    }
    // The copy that is kept here could be deployed again.
    let kept = cluster.folder.node(id);
    if kept.keys().is_dir() {
        kept.note_removed()?;
    }
    Ok(())
}
