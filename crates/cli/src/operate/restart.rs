//! `forewarn restart`: restarts nodes one at a time, each only while the rest can commit without it.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Result, ensure};
use forewarn_admin::{Report, Request, Role};
use forewarn_config::Host;
use forewarn_node::successor;
use forewarn_types::{NodeId, Versions};
use humantime_serde::re::humantime::parse_duration;

use super::sites::Absence;
use super::{Cluster, ClusterDir, LEADER_PATIENCE, retry};
use crate::process::print;

/// A node can be named to lead next 10 s after its start, and has the hot keys 5 s later.
pub(super) const HEIR_PATIENCE: Duration = Duration::from_secs(20);
/// A node that is further behind still takes more than its part of the leader's time.
const LAG_BLOCKS_MAX: u64 = 16;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterDir,
    /// The nodes to restart [default: all members and replicas]
    ids: Vec<NodeId>,
    /// Give up, and leave the rest alone, if a node is not serving again after this long
    #[arg(long, value_name = "TIME", default_value = "5m", value_parser = parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    drain: Drain,
    /// Let a node run a new executable that is not a copy of this one, such as its host's own build
    #[arg(long, alias = "any-program")]
    any_executable: bool,
    /// Go on even if, with the members that are down, one more site's loss would stop payments
    #[arg(long)]
    ignore_sites: bool,
}

#[derive(clap::Args)]
pub(super) struct Drain {
    /// A node first fails /health for this long, and goes on serving. Give what your load balancer takes to notice, up to 10m
    #[arg(long = "drain", value_name = "TIME", default_value = "2s", value_parser = parse_drain)]
    pub time: Duration,
}

fn parse_drain(text: &str) -> Result<Duration> {
    let time = parse_duration(text)?;
    ensure!(time <= Duration::from_secs(600), "it must be at most 10m");
    Ok(time)
}

pub fn run(args: &Args) -> Result<()> {
    let mut cluster = Cluster::open(&args.cluster)?;
    let (leader, Report { members, replicas, cluster_version, .. }) = cluster.list_members()?;
    ensure!(cluster_version >= Versions::SUPPORTED.oldest, successor::too_old(cluster_version));
    let mut hosts = match args.ids.is_empty() {
        true => {
            let (hosts, newcomers): (_, Vec<_>) = cluster
                .roster
                .nodes
                .iter()
                .partition(|host| members.contains(host.id) || replicas.contains(host.id));
            for Host { id, .. } in newcomers {
                print(format_args!("node {id} is not a member yet, so it is left as it is"));
            }
            hosts
        }
        false => args.ids.iter().map(|id| cluster.host(*id)).collect::<Result<Vec<_>>>()?,
    };
    let executable =
        (!args.any_executable).then(|| successor::digest(successor::RUNNING_EXECUTABLE.as_ref()));
    let executable = executable.transpose()?;
    // The leader goes last, so that leadership moves once.
    hosts.sort_by_key(|host| host.id == leader.id);
    for host in hosts {
        print(match cluster.restart(host, executable, args)? {
            None => format!("node {} is serving again", host.id),
            Some(alarm) => {
                format!("node {} has restarted, and still refuses payments: {alarm}", host.id)
            }
        });
    }
    cluster.survey().reminders().for_each(print);
    Ok(())
}

impl Cluster {
    /// Returns the members that could carry the cluster. The node then does not lead.
    fn spare(&self, host @ Host { id, .. }: &Host) -> Result<Vec<NodeId>> {
        let doing = format!("checking that node {id} can be spared");
        let able = self.ask_leader(&doing, &Request::Spare(*id))?;
        if self.leader()?.0.id != *id {
            return Ok(able);
        }
        self.await_heir(host);
        self.ask_leader::<NodeId>("moving leadership", &Request::MoveLeader { to: None })?;
        // The new leader may reach other nodes than the old one did.
        self.ask_leader(&doing, &Request::Spare(*id))
    }

    /// The followers may all have just restarted, and one with a cold cache would refuse payments if it
    /// led. That takes load, so an idle cluster does not wait.
    pub(super) fn await_heir(&self, leader: &Host) {
        let head = Cell::new(None);
        let _ = self.wait_for(leader, HEIR_PATIENCE, |report| {
            let is_idle = head.replace(Some(report.head)) == Some(report.head);
            let is_ready = is_idle || report.has_warm_heir || report.role != Role::Leader;
            is_ready.then_some(()).ok_or("its successor is warming its cache".into())
        });
    }

    /// Returns an alarm that the node had before, and still has.
    fn restart(
        &self,
        host: &Host,
        executable: Option<[u8; 32]>,
        args: &Args,
    ) -> Result<Option<String>> {
        let heeds_sites = !host.is_replica && !args.ignore_sites;
        let working = if heeds_sites { self.check_sites(host.id, Absence::Restart)? } else { None };
        let able = if host.is_replica { Vec::new() } else { self.spare(host)? };
        let request = Request::Restart { executable, able, working, drain: args.drain.time };
        let failed = format!("cannot restart node {}", host.id);
        let before: Report = retry(&failed, Duration::ZERO, || self.ask(host, &Request::Status))?;
        // Its leave may meet an election.
        retry(&failed, LEADER_PATIENCE, || self.ask::<()>(host, &request))?;
        let alarm = Cell::new(None);
        self.wait_for(host, args.timeout.saturating_add(args.drain.time), |report| {
            alarm.set(report.alarm.clone());
            check_back(&before, report)
        })?;
        Ok(alarm.take())
    }
}

/// A restart cures few alarms, so one from before it is not waited for. A new one may meet the next node too.
fn check_back(before: &Report, now: &Report) -> Result<(), String> {
    match now {
        _ if now.started_ms == before.started_ms => Err("it is stopping".into()),
        Report { role: Role::Recovering, .. } => Err("it is recovering".into()),
        Report { alarm: Some(alarm), .. } if before.alarm.is_none() => Err(alarm.clone()),
        Report { lag, alarm: None, .. } if *lag > LAG_BLOCKS_MAX => {
            Err(format!("it is {lag} blocks behind"))
        }
        _ => Ok(()),
    }
}

#[test]
fn a_node_that_comes_back_with_an_alarm_is_not_serving_again() {
    let report = |started_ms, has_alarm: bool| Report {
        started_ms,
        role: Role::Follower,
        alarm: has_alarm.then(|| "the disk is full".into()),
        ..Report::default()
    };
    let is_back = |(had, has)| check_back(&report(1, had), &report(2, has)).is_ok();
    assert_eq!(
        [(false, false), (true, false), (true, true), (false, true)].map(is_back),
        [true, true, true, false]
    );
}
