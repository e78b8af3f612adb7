//! `forewarn init`: from a list of hosts and a genesis to a folder for each node.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow};
use forewarn_config::{Host, OperatorFolder, Roster};
use forewarn_types::{Members, NodeId};

use super::sites::FirstSites;
use crate::process::{StopSignals, print};
use crate::setup::{
    ClusterLock, GenesisArgs, Origin, Plan, RPC_PORT_DEFAULT, Settings, create_cluster,
};

#[derive(clap::Args)]
pub struct Args {
    /// Let anybody who reaches a node do anything. Otherwise a request needs a key from add-client
    #[arg(long, env = "FOREWARN_OPEN", value_parser = clap::builder::BoolishValueParser::new())]
    open: bool,
    #[command(flatten)]
    cluster: NewCluster,
    #[command(flatten)]
    genesis: GenesisArgs,
    #[command(flatten)]
    sites: FirstSites,
}

#[derive(clap::Args)]
pub struct NewCluster {
    /// Where to make the folders
    #[arg(long, value_name = "CLUSTER_DIR")]
    pub(super) dir: PathBuf,
    /// One for each node, with commas between. PORT is the JSON-RPC port, 8545 unless given; peers
    /// use PORT+33 and operators PORT+66
    #[arg(long, required = true, value_delimiter = ',', num_args = 1.., value_name = "HOST[:PORT]")]
    hosts: Vec<String>,
    /// Allow the built-in genesis, and [faults] in the nodes' configuration. With init, also --open. Never for production
    #[arg(long)]
    for_testing: bool,
    #[command(flatten)]
    settings: Settings,
}

pub fn run(args: &Args) -> Result<()> {
    let is_closed = !args.open && !args.cluster.for_testing;
    args.cluster.create(Origin::Genesis { args: &args.genesis, is_closed, sites: &args.sites })
}

impl NewCluster {
    pub(super) fn create(&self, origin: Origin) -> Result<()> {
        let names = self.hosts.iter().flat_map(|list| list.split_whitespace());
        let hosts = (0..=NodeId::MAX).zip(names).map(|(id, name)| parse_host(id, name));
        let plan = Plan {
            hosts: hosts.collect::<Result<_>>()?,
            for_testing: self.for_testing,
            is_shipped: true,
            origin,
            settings: &self.settings,
        };
        let signals = StopSignals::catch()?;
        let Roster { nodes, .. } = create_cluster(&ClusterLock::take(&self.dir)?, plan, &signals)?;
        let cluster = OperatorFolder::new(&self.dir);
        for host in &nodes {
            print(format_args!("{}  ->  {}", cluster.node(host.id).dir().display(), host.rpc));
        }
        print(format_args!(
            "Copy each folder to an empty one on its host, with hard links kept (rsync -aHK --no-owner --no-group), and there run `forewarn node --dir FOLDER`.\n\
             Keep {} safe and private: it is the right to administer the cluster.",
            cluster.keys().display()
        ));
        if nodes.len() == Members::VOTERS_MIN {
            print("Once all four nodes are up, start the cluster with `forewarn resume`.");
        }
        Ok(())
    }
}

/// `HOST` or `HOST:PORT`, where an IPv6 address is in brackets.
pub(super) fn parse_host(id: NodeId, text: &str) -> Result<Host> {
    let (name, port) = match text.rsplit_once(':').filter(|_| !text.ends_with(']')) {
        Some((name, port)) => {
            (name, port.parse().ok().with_context(|| format!("{text:?} is not HOST or HOST:PORT"))?)
        }
        None => (text, RPC_PORT_DEFAULT),
    };
    Host::new(id, name, port).map_err(|why| anyhow!("host {text:?}: {why}"))
}
