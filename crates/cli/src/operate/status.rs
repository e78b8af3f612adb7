//! `forewarn status` and `forewarn move-leader`.

use anyhow::{Result, bail, ensure};
use forewarn_admin::{Declined, LastEntry, Report, Request, Role};
use forewarn_config::Host;
use forewarn_types::NodeId;
use forewarn_types::alarm::Code;
use serde_json::json;

use super::sites::Layout;
use super::{Cluster, ClusterDir, LEADER_PATIENCE, Survey, retry};
use crate::process::print;

#[derive(clap::Args)]
pub struct StatusArgs {
    #[command(flatten)]
    cluster: ClusterDir,
    /// Print JSON instead of a table
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct MoveLeaderArgs {
    #[command(flatten)]
    cluster: ClusterDir,
    /// The node to lead [default: the healthiest follower]
    #[arg(long, value_name = "ID")]
    to: Option<NodeId>,
}

/// Fails if no node leads, or a member is down or lacks history.
pub fn status(args: &StatusArgs) -> Result<()> {
    let cluster = Cluster::open(&args.cluster)?;
    let survey = cluster.survey();
    let (leader, mut problems) = (survey.leader().map(|(host, _)| host.id), survey.problems());
    // Only an earlier release can have let a cluster grow so.
    problems.extend(survey.leader().and_then(|(host, _)| cluster.tell_silenced(host).ok()?));
    problems.extend(survey.reminders());
    let layout = survey.layout();
    if args.json {
        let nodes = survey.0.iter().map(|(host, report)| {
            json!({"id": host.id, "rpc": format!("http://{}", host.rpc), "status": report.as_ref().ok()})
        });
        let (nodes, sites) =
            (Vec::from_iter(nodes), layout.map(|it| it.json()).unwrap_or_default());
        print(json!({"leader": leader, "problems": problems, "nodes": nodes, "sites": sites}));
    } else {
        let site = |id| layout.as_ref().map(|it| it.sites.of(id).unwrap_or("-"));
        let width = survey.0.iter().filter_map(|(host, _)| site(host.id)).map(str::len).max();
        let cell = |text| width.map(|it| format!("{text:<0$}  ", it.max(4))).unwrap_or_default();
        print(row(["node", "role", "term", "head", "lag", "version", &cell("site"), "rpc"]
            .map(String::from)));
        for (host, report) in &survey.0 {
            print(describe(host, report.as_ref().ok(), cell(site(host.id).unwrap_or_default())));
        }
        layout.iter().flat_map(Layout::lines).chain(problems).for_each(print);
    }
    if let Some(why) = survey.refusal() {
        bail!("the nodes refuse this operator: {why}");
    }
    let mut faults = Vec::new();
    if leader.is_none() {
        faults.push(
            "no node leads. An election takes under a second, but a cluster that has stopped waits for \
             what its nodes' alarms name; see also `forewarn resume --help`"
                .to_owned(),
        );
    } else if let down @ [_, ..] = &survey.down()[..] {
        faults.push(format!(
            "the members {down:?} are down, or cut off from the leader, or not in operator/cluster.toml"
        ));
    }
    let lacking =
        survey.reports().filter(|(_, it)| it.alarms.get(Code::HistoryIncomplete).is_some());
    let lacking = Vec::from_iter(lacking.map(|(host, _)| host.id));
    if !lacking.is_empty() {
        faults.push(format!("the nodes {lacking:?} lack history, so keep the other nodes' disks"));
    }
    ensure!(faults.is_empty(), "{}", faults.join("; and "));
    Ok(())
}

pub fn move_leader(args: &MoveLeaderArgs) -> Result<()> {
    let cluster = Cluster::open(&args.cluster)?;
    args.to.map(|id| cluster.host(id)).transpose()?;
    let leader = retry("moving leadership", LEADER_PATIENCE, || {
        let (from, _) = cluster.find_leader()?;
        let leader: NodeId = cluster.ask(&from, &Request::MoveLeader { to: args.to })?;
        if args.to.is_some_and(|to| to != leader) {
            return Err(Declined::ForNow(format!("node {leader} won the election instead")).into());
        }
        Ok(leader)
    })?;
    print(format_args!("node {leader} leads"));
    if let Some(Layout { sites, .. }) = cluster.survey().layout()
        && let Some(site) = sites.preferred().filter(|_| !sites.is_preferred(leader))
    {
        print(format_args!(
            "the lead will return to the preferred site, {site}; see `forewarn prefer-site`"
        ));
    }
    Ok(())
}

impl Survey {
    /// The members that do not answer or are not in the roster, that hear no leader, or that the leader does not hear.
    pub(super) fn down(&self) -> Vec<NodeId> {
        let Some((_, leader)) = self.leader() else { return Vec::new() };
        let hears = |id| self.reports().any(|(host, report)| host.id == id && !report.leaderless);
        let is_down = |&id: &NodeId| leader.unheard.contains(&id) || !hears(id);
        leader.members.ids().filter(is_down).collect()
    }

    /// What is left to do in an upgrade, or after going back.
    pub(super) fn reminders(&self) -> impl Iterator<Item = String> {
        let ignored = self.reports().flat_map(|(Host { id, .. }, report)| {
            report
                .ignored_settings
                .iter()
                .map(move |name| format!("node {id} ignores {}", forewarn_config::ignoring(name)))
        });
        ignored.chain(self.unfinished_upgrade())
    }

    fn unfinished_upgrade(&self) -> Option<String> {
        let version = self.leader()?.1.cluster_version;
        // An alarm speaks for an older one, which needs no `finalize-upgrade` to rise.
        if self.reports().any(|(_, it)| it.alarms.get(Code::ClusterTooOld).is_some()) {
            return None;
        }
        let behind = self.reports().filter(|(_, it)| it.newest_version <= version);
        let behind = Vec::from_iter(behind.map(|(host, _)| host.id));
        let next = match behind.len() {
            0 => "run `forewarn finalize-upgrade` once you will not go back".into(),
            count if count == self.reports().count() => return None,
            _ => format!("the nodes {behind:?} have the old executable"),
        };
        Some(format!(
            "an upgrade is under way, and the cluster is still at version {version}: {next}"
        ))
    }

    /// What the nodes that answer say that they wait for.
    pub(super) fn waits(&self) -> impl Iterator<Item = String> {
        self.reports().filter_map(|(host, report)| {
            Some(format!("node {}: {}", host.id, report.alarms.text(|_| true)?))
        })
    }

    /// Everything that keeps the cluster from being at full strength.
    pub(super) fn problems(&self) -> Vec<String> {
        let members = self.leader().map(|(_, leader)| &leader.members);
        let version = self.leader().map(|(_, leader)| leader.cluster_version);
        let replicas = self.leader().map(|(_, leader)| &leader.replicas);
        let is_replica = |id: &NodeId| replicas.is_some_and(|it| it.contains(*id));
        let of_hosts = self.0.iter().filter_map(|(Host { id, admin, .. }, report)| match report {
            Ok(Report { is_replica: false, .. }) if is_replica(id) => {
                Some(format!("node {id} serves nobody: finish its promote-node"))
            }
            _ if members.is_some_and(|members| !members.contains(*id)) && !is_replica(id) => {
                Some(format!("node {id} is not a member: finish its add-node, or remove-node it"))
            }
            Err(error) => Some(format!("node {id} does not answer at {admin}: {error}")),
            Ok(report @ Report { last_entry: Some(last), .. }) if members.is_none() => {
                let LastEntry { term, index, emptied } = last;
                let log = if *emptied {
                    "its disk may have lost entries, and its log"
                } else {
                    "its log"
                };
                let alarm = alarms(report);
                let alarm = alarm.map(|it| format!(", and has an alarm: {it}")).unwrap_or_default();
                Some(format!("node {id} waits ({log} ends at entry {index} of term {term}){alarm}"))
            }
            Ok(Report { newest_version, .. })
                if let Some(version) = version.filter(|it| it > newest_version) =>
            {
                Some(format!(
                    "node {id} has an executable that is too old for the cluster's version, {version}"
                ))
            }
            Ok(report) if let Some(alarm) = alarms(report) => {
                Some(format!("node {id} has an alarm: {alarm}"))
            }
            Ok(Report { role: Role::Recovering, .. }) => Some(format!("node {id} is recovering")),
            Ok(Report { leaderless: true, .. }) if members.is_some() => {
                Some(format!("node {id} does not hear the leader"))
            }
            Ok(_) if self.leader().is_some_and(|(_, leader)| leader.unheard.contains(id)) => {
                Some(format!("the leader does not hear node {id}"))
            }
            Ok(_) => None,
        });
        let unlisted =
            [(members, "member"), (replicas, "replica")].into_iter().flat_map(|(all, role)| {
                let ids = all.into_iter().flat_map(|it| it.ids());
                let ids = ids.filter(|id| self.0.iter().all(|(host, _)| host.id != *id));
                ids.map(move |id| {
                    format!("node {id} is a {role}, but not in operator/cluster.toml")
                })
            });
        of_hosts.chain(unlisted).collect()
    }
}

/// Each with its code and its age, by the node's own clock.
fn alarms(report: &Report) -> Option<String> {
    let each = report.alarms.iter().map(|it| {
        format!(
            "{} [{}, for {} s]",
            it.detail,
            it.code,
            report.wall_ms.saturating_sub(it.since) / 1000
        )
    });
    each.reduce(|all, next| format!("{all}; {next}"))
}

fn describe(host: &Host, report: Option<&Report>, site: String) -> String {
    let [role, term, head, lag, version] = match report {
        None => ["down", "-", "-", "-", "-"].map(String::from),
        Some(Report { role, term, head, lag, version, .. }) => [
            format!("{role:?}").to_lowercase(),
            term.to_string(),
            head.to_string(),
            lag.to_string(),
            version.clone(),
        ],
    };
    let source = report.and_then(|it| it.source).map(|id| format!("  follows node {id}"));
    row([host.id.to_string(), role, term, head, lag, version, site, host.rpc.clone()])
        + &source.unwrap_or_default()
}

fn row([id, role, term, head, lag, version, site, rpc]: [String; 8]) -> String {
    format!("{id:<5} {role:<10} {term:>5} {head:>11} {lag:>5}  {version:<8} {site}{rpc}")
}
