//! `forewarn restart`: restarts nodes one at a time, each only while the rest can commit without it.

use std::time::Duration;

use anyhow::{Context, Result};
use forewarn_admin::{Report, Request, Role};
use forewarn_config::Host;
use forewarn_node::successor;
use forewarn_types::NodeId;
use humantime_serde::re::humantime::parse_duration;

use super::{Cluster, ClusterDir};
use crate::process::print;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterDir,
    /// The nodes to restart [default: all members]
    ids: Vec<NodeId>,
    /// Give up, and leave the rest alone, if a node is not serving again after this long
    #[arg(long, value_name = "TIME", default_value = "5m", value_parser = parse_duration)]
    timeout: Duration,
    /// Let a node run a new program that is not a copy of this one, such as its host's own build
    #[arg(long)]
    any_program: bool,
}

pub fn run(args: &Args) -> Result<()> {
    let mut cluster = Cluster::open(&args.cluster)?;
    let (leader, Report { members, .. }) = cluster.list_members()?;
    let mut hosts = match args.ids.is_empty() {
        true => {
            let (hosts, newcomers): (_, Vec<_>) =
                cluster.roster.nodes.iter().partition(|host| members.contains(host.id));
            for Host { id, .. } in newcomers {
                print(format_args!("node {id} is not a member yet, so it is left as it is"));
            }
            hosts
        }
        false => args.ids.iter().map(|id| cluster.host(*id)).collect::<Result<Vec<_>>>()?,
    };
    let program =
        (!args.any_program).then(|| successor::digest(successor::RUNNING_PROGRAM.as_ref()));
    let restart = Request::Restart { program: program.transpose()? };
    // The leader goes last, so that leadership moves once.
    hosts.sort_by_key(|host| host.id == leader.id);
    for host in hosts {
        let mut leaves = Vec::new();
        let restarted = cluster
            .spare(host.id, &mut leaves)
            .and_then(|()| cluster.restart(host, &restart, args.timeout));
        for (giver, leave) in leaves {
            // Otherwise it runs out by itself.
            let _ = cluster.ask::<()>(&giver, &Request::EndLeave(leave));
        }
        restarted?;
        print(format_args!("node {} is serving again", host.id));
    }
    Ok(())
}

impl Cluster {
    /// Gets leave for a node, which then does not lead. Notes each leave, and who gave it.
    fn spare(&self, id: NodeId, leaves: &mut Vec<(Host, u64)>) -> Result<()> {
        let doing = format!("checking that node {id} can be spared");
        let mut ask =
            || self.ask_whoever_leads(&doing, &Request::Spare(id)).map(|leave| leaves.push(leave));
        ask()?;
        if self.leader()?.0.id == id {
            self.ask_leader::<NodeId>("moving leadership", &Request::MoveLeader { to: None })?;
            // The new leader may reach other nodes than the old one did.
            ask()?;
        }
        Ok(())
    }

    fn restart(&self, host: &Host, request: &Request, timeout: Duration) -> Result<()> {
        let failed = || format!("cannot restart node {}", host.id);
        let before: Report = self.ask(host, &Request::Status).with_context(failed)?;
        self.ask::<()>(host, request).with_context(failed)?;
        self.wait_for(host, timeout, |report| match report {
            _ if report.started_ms == before.started_ms => Err("it is stopping".into()),
            Report { role: Role::Recovering, .. } => Err("it is recovering".into()),
            _ => Ok(()),
        })
    }
}
