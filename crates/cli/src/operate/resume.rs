//! `forewarn resume`: the operator's word, without which a stopped cluster of four does not go on.

use std::path::Path;

use anyhow::Result;
use forewarn_admin::{Declined, Request};
use forewarn_config::Host;
use forewarn_types::NodeId;

use super::{Cluster, ClusterDir, LEADER_PATIENCE, retry};
use crate::process::print;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterDir,
    /// All the cluster's members, such as 0,1,2,3 [default: the nodes in operator/cluster.toml]
    #[arg(long, value_name = "IDS", value_delimiter = ',')]
    members: Vec<NodeId>,
}

pub fn run(args: &Args) -> Result<()> {
    let cluster = Cluster::open(&args.cluster)?;
    let listed = cluster.roster.members().ids().collect();
    let members = if args.members.is_empty() { listed } else { args.members.clone() };
    let leader = retry("resuming", LEADER_PATIENCE, || {
        let survey = cluster.survey();
        if let Some((leader, _)) = survey.leader() {
            return Ok(leader.id);
        }
        let refusals = cluster.vouch(&members);
        let why = refusals.into_iter().chain(survey.problems()).next();
        Err(Declined::ForNow(why.unwrap_or_else(|| survey.why_leaderless())).into())
    })?;
    print(format_args!("node {leader} leads"));
    Ok(())
}

/// Gives the word once, for the nodes that the folder lists now, and does not wait for a leader.
pub fn vouch_for_roster(dir: &Path) -> Result<()> {
    let cluster = Cluster::open(&ClusterDir { dir: dir.into() })?;
    cluster.vouch(&cluster.roster.members().ids().collect::<Vec<_>>());
    Ok(())
}

impl Cluster {
    /// Tells every node, since any may have the best log. Returns the reasons of those that decline.
    fn vouch(&self, members: &[NodeId]) -> Vec<String> {
        let request = Request::Resume { members: members.into() };
        let hosts = self.roster.nodes.iter().filter(|host| members.contains(&host.id));
        let tell = |host: &Host| {
            Some(format!("node {}: {}", host.id, self.ask::<()>(host, &request).err()?))
        };
        hosts.filter_map(tell).collect()
    }
}
