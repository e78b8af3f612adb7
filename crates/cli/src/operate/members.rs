//! `forewarn add-node`, `remove-node` and `replace-node`. Each is safe to interrupt and run again.
//!
//! An id never goes to two machines, which would share one vote. The log decides which ids are used,
//! and the roster only follows it. Another copy of the roster can still make a second folder for an id
//! that is not in the log yet, but the log names the one certificate that holds it.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use forewarn_admin::holders::Stake;
use forewarn_admin::{BackupNotes, Declined, Report, Request, Role};
use forewarn_cluster::{Access, Command};
use forewarn_config::{Host, NodeConfig, Roster};
use forewarn_types::{Member, Members, NodeId, NodeRole, Register};

use super::init::parse_host;
use super::restart::{Drain, HEIR_PATIENCE};
use super::sites::{Absence, parse_name};
use super::{Cluster, ClusterDir, LEADER_PATIENCE, retry};
use crate::process::{print, say};
use crate::progress::ProgressLine;
use crate::setup::{Settings, create_node};

/// How often the leader is asked whether a newcomer that is still copying has lost its id to another.
const RIVAL_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// From one node that is being removed.
const HANDOVERS_MAX: usize = 5;

#[derive(clap::Args)]
pub struct AddArgs {
    #[command(flatten)]
    new: NewNode,
    /// Add a replica, which serves clients and never votes
    #[arg(long)]
    replica: bool,
}

#[derive(clap::Args)]
struct NewNode {
    #[command(flatten)]
    cluster: ClusterDir,
    /// Where the new node will run. PORT is its JSON-RPC port [default: 8545]
    #[arg(long, value_name = "HOST[:PORT]")]
    host: String,
    /// The site that it is in [default: none, or that of the node which it replaces on the same host]
    #[arg(long, value_name = "NAME", value_parser = parse_name)]
    site: Option<String>,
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
    /// Your word that its copy of history is gone for good, for a node that is silent or lacks some, and whose copy may be needed
    #[arg(long)]
    lost: bool,
    /// Go on even if one more site's loss would then stop payments
    #[arg(long)]
    ignore_sites: bool,
    #[command(flatten)]
    drain: Drain,
}

#[derive(clap::Args)]
pub struct ReplaceArgs {
    /// The node to replace
    id: NodeId,
    #[command(flatten)]
    new: NewNode,
    /// Go on even if one more site's loss would then stop payments
    #[arg(long)]
    ignore_sites: bool,
    #[command(flatten)]
    drain: Drain,
}

pub fn add(AddArgs { new, replica }: &AddArgs) -> Result<()> {
    let mut cluster = Cluster::open(&new.cluster)?;
    let host = join(&mut cluster, new, None, *replica)?;
    if !new.create_only {
        cluster.print_layout();
        cluster.await_archives_of(host.id)?;
    }
    Ok(())
}

pub fn remove(args: &RemoveArgs) -> Result<()> {
    let (mut cluster, id) = (Cluster::open(&args.cluster)?, args.id);
    cluster.follow_log(Some(id))?;
    if !(args.destroyed && cluster.roster.retired.contains(&id)) {
        let working =
            if args.ignore_sites { None } else { cluster.check_sites(id, Absence::Removal)? };
        dismiss(&mut cluster, id, &args.drain, args.lost, working)?;
    }
    if args.destroyed && !cluster.roster.silenced.contains(&id) {
        cluster.change_roster(|roster| roster.silence(id))?;
        print(format_args!("node {id} counts as destroyed"));
    }
    Ok(())
}

/// Adds first, so that the cluster is never weaker than it was.
pub fn replace(ReplaceArgs { id, new, ignore_sites, drain }: &ReplaceArgs) -> Result<()> {
    let mut cluster = Cluster::open(&new.cluster)?;
    cluster.follow_log(Some(*id))?;
    let is_member =
        cluster.census(&cluster.survey_all(&mut cluster.roster.clone())).logged().contains(*id);
    let is_kin = |host: &&Host| host.id == *id || host.replaces == Some(*id);
    let is_replica =
        !is_member && cluster.roster.nodes.iter().find(is_kin).is_some_and(|it| it.is_replica);
    if is_member && !ignore_sites {
        // No node has this id, and so no site.
        let wanted = Host { replaces: Some(*id), ..parse_host(NodeId::MAX, &new.host)? };
        cluster.check_replacement(*id, &wanted, new.site.as_deref())?;
    }
    let host = join(&mut cluster, new, Some(*id), is_replica)?;
    if new.create_only {
        return Ok(());
    }
    let mut found = cluster.roster.clone();
    retry(&format!("waiting for node {}", host.id), Duration::MAX, || {
        let census = cluster.census(&cluster.survey_all(&mut found));
        Ok(census
            .check(Stake::Node { old: *id, new: host.id }, &[])
            .map_err(|it| Declined::ForNow(it.to_string()))?)
    })?;
    dismiss(&mut cluster, *id, drain, false, None)?;
    // Last, so that an archive which is away holds up no repair.
    cluster.await_archives_of(host.id)
}

fn join(
    cluster: &mut Cluster,
    args: &NewNode,
    replaces: Option<NodeId>,
    is_replica: bool,
) -> Result<Host> {
    let wanted = Host { replaces, is_replica, ..parse_host(0, &args.host)? };
    let members = cluster.follow_log(replaces)?;
    replaces.map(|id| cluster.host(id)).transpose()?;
    // With no leader a lost member cannot be removed first, and its machine may have been rebuilt.
    let there = cluster.roster.nodes.iter().rfind(|it| it.rpc == wanted.rpc && !it.is_replica);
    let is_lost = |host: &&Host| cluster.ask::<Report>(host, &Request::Status).is_err();
    let lost = there.filter(|_| is_replica && members.is_none()).filter(is_lost).map(|it| it.id);
    let (roster, host) = cluster.folder.change_roster(|roster| {
        let is_wanted = |host: &&mut Host| host.rpc == wanted.rpc && Some(host.id) != replaces;
        let Some(host) = roster.nodes.iter_mut().rfind(is_wanted) else {
            return enlist(cluster, roster, wanted, &args.settings);
        };
        match (host.id, host.is_replica, is_replica) {
            (id, true, false) => bail!("node {id} is a replica there; `forewarn promote-node {id}` makes it a member"),
            (id, false, true) if lost == Some(id) => {
                return enlist(cluster, roster, Host { replaces: lost, ..wanted }, &args.settings);
            }
            (id, false, true) => bail!("node {id} is there, and is no replica. Name another port, or first run `forewarn remove-node {id}`"),
            _ => {}
        }
        if members.is_some_and(|members| !members.contains(host.id)) {
            host.replaces = host.replaces.or(replaces);
        }
        match replaces {
            Some(old) if host.replaces != replaces => bail!(
                "{} is the host of node {}, which is not listed as replacing node {old}. Name a new \
                 host, or, to do without node {old}, run `forewarn remove-node {old}`",
                args.host,
                host.id
            ),
            _ => Ok(host.clone()),
        }
    })?;
    cluster.roster = roster;
    let (id, folder) = (host.id, cluster.folder.node(host.id));
    let folder = folder.dir().display();
    print(format_args!(
        "node {id}'s folder is {folder}; copy it to {}, and start `forewarn node` on it",
        args.host
    ));
    let site = args.site.clone().or_else(|| cluster.inherited_site(&host));
    // Before it starts, so that its copy comes from near by. A folder can be made with no leader.
    if site.is_some() && (!args.create_only || cluster.find_leader().is_ok()) {
        cluster.order(&Command::SetSite(vec![id], site))?;
    }
    if args.create_only {
        return Ok(host);
    }
    match is_replica {
        true => super::replicas::list(cluster, &host)?,
        false => make_member(cluster, &host, replaces)?,
    }
    Ok(host)
}

pub(super) fn make_member(
    cluster: &mut Cluster,
    host @ &Host { id, .. }: &Host,
    replaces: Option<NodeId>,
) -> Result<()> {
    let member = await_copy(cluster, host)?;
    let doing = format!("adding node {id}");
    let added = retry(&doing, LEADER_PATIENCE, || {
        let (leader, _) = cluster.find_leader()?;
        cluster.tell_silenced(&leader)?;
        let member = member.clone();
        let request = match cluster.ask(host, &Request::Status) {
            Ok(Report { wall_ms, has_room, .. }) => {
                Request::AddIfFit { member, wall_ms, has_room, replaces }
            }
            // The leader says why it cannot be added.
            Err(_) => Request::AddMember(member),
        };
        ProgressLine::during(|| doing.clone(), || cluster.ask::<()>(&leader, &request))
    });
    if added.is_err() {
        // It may know why.
        cluster.follow_log(replaces)?;
    }
    added.map(|()| print(format_args!("node {id} is a member")))
}

/// Makes a folder with no data for a new node, and lists it in `roster`.
fn enlist(cluster: &Cluster, roster: &mut Roster, host: Host, settings: &Settings) -> Result<Host> {
    let (folder, authority) = (&cluster.folder, cluster.issuer()?);
    let last = roster.ids().chain(roster.retired.iter().copied()).max().unwrap_or_default();
    // A folder that the roster has forgotten may be the only copy of a member's keys.
    let id = (last..=NodeId::MAX).skip(1).find(|&id| !folder.node(id).dir().exists());
    let host = Host { id: id.context("all 65,536 node ids have been used")?, ..host };

    // Any newcomer may take over its predecessor's address.
    let mut future = roster.clone();
    future.nodes.push(host.clone());
    let leaving = Vec::from_iter(future.nodes.iter().filter_map(|host| host.replaces));
    future.nodes.retain(|host| !leaving.contains(&host.id));
    // A replica in a member's place is to be promoted.
    let members = roster.members();
    for heir in &mut future.nodes {
        heir.is_replica &= !heir.replaces.is_some_and(|id| members.contains(id));
    }
    Roster::check(&future.nodes).map_err(|why| anyhow!(why))?;
    let mut config = future.node_config(future.nodes.last().expect("it was added"));
    let (sibling, former_archives) = siblings_settings(cluster, roster, host.replaces)?;
    if let Some(sibling) = sibling {
        config = config.with_settings_of(sibling);
    }
    settings.apply(&mut config);
    if let Some(file) = &config.upkeep.archive_key_file {
        say(format_args!("the new node needs its upkeep.archive_key_file, {}", file.display()));
    }
    let role = if host.is_replica { NodeRole::Replica } else { NodeRole::Voter };
    let credentials = authority.issue_to_newcomer(host.id, role)?;
    let host = Host { key: credentials.member_key(), ..host };
    create_node(&folder.node(host.id), &config, &credentials, roster.for_testing)?;
    if let Some(note) = former_archives.filter(|_| !host.is_replica) {
        say(
            "the cluster is leaving an archive, and the new node needs that too while it has archive-moving",
        );
        forewarn_disk::Disk::plain()
            .replace(folder.node(host.id).archive_places_file(), note.as_bytes())?;
    }
    // With no leader to ask, the node shows nothing until it has caught up.
    let unknown = || Access { is_closed: !roster.for_testing, ..Access::default() };
    let state = cluster.find_leader().ok().and_then(|_| cluster.state().ok());
    forewarn_node::access::save(
        &folder.node(host.id),
        &state.map_or_else(unknown, |it| it.access().clone()),
    )?;
    folder.node(host.id).pack()?;

    roster.nodes.push(host.clone());
    Ok(host)
}

/// Those that a member runs with, the `replaced` one for choice. The copies in the cluster's folder lack every
/// change that was made on the hosts. Those of a replica of 0.5.0 lack its volume. With them comes that member's
/// note of the archives that it is leaving.
fn siblings_settings(
    cluster: &Cluster,
    roster: &Roster,
    replaced: Option<NodeId>,
) -> Result<(Option<NodeConfig>, Option<String>)> {
    let members = roster.members();
    let mut ids = replaced.into_iter().chain(members.ids());
    let copy = ids.find_map(|id| cluster.folder.node(id).load_config().ok());
    let survey = cluster.survey_all(&mut roster.clone());
    let mut running = Vec::from_iter(survey.reports());
    running.sort_by_key(|(host, it)| {
        (it.is_replica, Some(host.id) != replaced, it.role == Role::Recovering)
    });
    let ask = |(host, _): &(&Host, _)| {
        Some((host.id, cluster.ask::<BackupNotes>(host, &Request::BackupNotes).ok()?))
    };
    let Some((id, notes)) = running.iter().find_map(ask) else {
        say(
            "no node gives its settings, so check the new node's forewarn.toml, above all upkeep.archive",
        );
        return Ok((copy, None));
    };
    let config = NodeConfig::parse_later(&notes.settings, false, |_| true)
        .map_err(|mistake| anyhow!("the settings of node {id}, {mistake}"))?;
    let faults = copy.map(|it| it.faults).unwrap_or_default();
    Ok((Some(NodeConfig { faults, ..config }), notes.former_archives))
}

/// Waits until the newcomer has the chain, or cannot get it because the members refuse its id. Returns
/// it with the key that it shows.
fn await_copy(cluster: &Cluster, host: &Host) -> Result<Member> {
    let mut check_at = Instant::now();
    let is_against =
        |(it, _): (Register, _)| host.has_rival(&it.members) || it.removed.contains(&host.id);
    retry(&format!("waiting for node {} at {}", host.id, host.admin), Duration::MAX, || {
        if check_at <= Instant::now() {
            if cluster.register().ok().flatten().is_some_and(is_against) {
                return Ok(host.keyed_member());
            }
            check_at = Instant::now() + RIVAL_CHECK_INTERVAL;
        }
        let (report, call) = cluster.call::<Report>(host, &Request::Status)?;
        match report.members.0.is_empty() {
            true => Err(Declined::ForNow("it is copying the chain".into()).into()),
            false => Ok(Member { key: call.peer_key(), ..host.member() }),
        }
    })
}

fn dismiss(
    cluster: &mut Cluster,
    id: NodeId,
    drain: &Drain,
    is_lost: bool,
    working: Option<Vec<NodeId>>,
) -> Result<()> {
    let (_, report) = cluster.follow_leader(Some(id))?;
    if report.members.contains(id) {
        let fewest = Members::VOTERS_MIN;
        ensure!(
            report.members.0.len() > fewest,
            "a cluster needs at least {fewest} nodes; add one first"
        );
        if !is_lost {
            let others = Vec::from_iter(
                report.members.ids().filter(|it| *it != id && !report.unheard.contains(it)),
            );
            cluster.see_a_volume_without(id, &others)?;
        }
    } else if !cluster.roster.retired.contains(&id) {
        cluster.host(id)?;
    }
    // A removed node refuses payments at once. One that does not answer has none to refuse.
    // A leader chooses its heir meanwhile.
    let drain_for = |time| cluster.ask::<()>(cluster.host(id).ok()?, &Request::Drain(time)).ok();
    let is_heard = !report.unheard.contains(&id);
    let drained = is_heard.then(|| drain_for(drain.time + 2 * LEADER_PATIENCE)).flatten();
    drained.inspect(|()| std::thread::sleep(drain.time));
    let request = match working {
        Some(working) => Request::RemoveIfSitesHold { id, is_lost, working },
        None if is_lost => Request::RemoveLost(id),
        None => Request::RemoveMember(id),
    };
    // The lead may come to it at any time, as when its successor loses the election.
    let remove = || {
        let leading = || cluster.leader().map(|it| Some(it.0).filter(|it| it.id == id));
        let mut tries = 1..HANDOVERS_MAX;
        loop {
            if let Some(leader) = leading()? {
                drain_for(HEIR_PATIENCE + 2 * LEADER_PATIENCE);
                cluster.await_heir(&leader);
                cluster
                    .ask_leader::<NodeId>("moving leadership", &Request::MoveLeader { to: None })?;
            }
            match cluster.ask_leader::<()>(&format!("removing node {id}"), &request) {
                Err(_)
                    if tries.next().is_some()
                        && cluster.find_leader().is_ok_and(|it| it.0.id == id) => {}
                outcome => return outcome,
            }
        }
    };
    remove().inspect_err(|_| _ = drained.and_then(|()| drain_for(Duration::ZERO)))?;
    if report.replicas.contains(id) {
        cluster.order(&Command::RemoveReplica(id))?;
    }
    if report.sites.of(id).is_some() {
        cluster.order(&Command::SetSite(vec![id], None))?;
    }
    let told = cluster.host(id).and_then(|host| Ok(cluster.ask::<()>(host, &Request::Retire)?));
    cluster.retire(id)?;
    cluster.await_shut_out(id);
    // Not its data: after a forced start, that may have the only copy of what was given up.
    print(format_args!("node {id} is removed; stop it, and destroy its keys/"));
    match told {
        Ok(()) => cluster.change_roster(|roster| roster.silence(id))?,
        Err(error) => {
            print(format_args!("it could not be told ({error:#}), so do not start it again"));
        }
    }
    cluster.print_layout();
    Ok(())
}
