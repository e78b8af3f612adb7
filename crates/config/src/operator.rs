//! What set-up leaves with the operator, beside the nodes' folders.
//!
//! ```text
//! operator/cluster.toml    the roster: where each node listens
//! operator/*.pem, *.key    the cluster's certificate authority
//! node0/, node1/, ...      the nodes' folders, until they are moved to their hosts
//! ```

use std::collections::HashSet;
use std::fs::File;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::{fs, io};

use alloy_primitives::B256;
use forewarn_types::{Member, Members, NodeId};
use serde::{Deserialize, Serialize};

use crate::folder::{failed, replace_file};
use crate::{
    Cluster, ConfigError, Listen, NodeConfig, NodeFolder, check_address, check_members, from_toml,
};

/// The distance from a node's RPC port to its peer port, and from there to its admin port. It lets
/// the largest cluster share one host within a hundred ports.
const PORT_STRIDE: u16 = 33;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OperatorFolder(PathBuf);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roster {
    pub genesis: B256,
    /// Whether the nodes accept fault switches.
    pub for_testing: bool,
    /// Ids that were members once, and are not given out again.
    #[serde(default)]
    pub retired: Vec<NodeId>,
    /// Those of them that have recorded their removal, or whose keys no longer exist.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub silenced: Vec<NodeId>,
    pub nodes: Vec<Host>,
}

/// The addresses at which others reach one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Host {
    pub id: NodeId,
    pub rpc: String,
    pub peers: String,
    pub admin: String,
    /// The node that `replace-node` made this one for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaces: Option<NodeId>,
    /// As [`Member::key`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<B256>,
    #[serde(default, rename = "replica", skip_serializing_if = "std::ops::Not::not")]
    pub is_replica: bool,
}

impl OperatorFolder {
    /// `cluster_dir` is the folder that `init` or `devnet` made.
    pub fn new(cluster_dir: impl Into<PathBuf>) -> Self {
        Self(cluster_dir.into())
    }

    pub fn cluster_dir(&self) -> &Path {
        &self.0
    }

    pub fn keys(&self) -> PathBuf {
        self.0.join("operator")
    }

    pub fn node(&self, id: NodeId) -> NodeFolder {
        NodeFolder::new(self.0.join(format!("node{id}")))
    }

    pub fn exists(&self) -> bool {
        self.roster_file().exists()
    }

    pub fn load_roster(&self) -> Result<Roster, ConfigError> {
        let path = self.roster_file();
        let source = fs::read_to_string(&path).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => ConfigError::NotAClusterFolder(self.0.clone()),
            _ => failed(&path)(error),
        })?;
        from_toml(&source).map_err(|mistake| ConfigError::Mistake { path, mistake })
    }

    pub fn save_roster(&self, roster: &Roster) -> Result<(), ConfigError> {
        let body = toml::to_string(roster).expect("a roster is strings and small numbers");
        replace_file(
            &self.roster_file(),
            &format!("# Where operators' commands find each node.\n{body}"),
        )
    }

    /// Gives `change` the roster as it is now, and saves what it makes of it. Commands that run at once
    /// take turns here.
    pub fn change_roster<T, E: From<ConfigError>>(
        &self,
        change: impl FnOnce(&mut Roster) -> Result<T, E>,
    ) -> Result<(Roster, T), E> {
        let lock = File::open(self.keys()).and_then(|dir| dir.lock().map(|()| dir));
        let _lock = lock.map_err(failed(&self.keys()))?;
        let before = self.load_roster()?;
        let mut roster = before.clone();
        let result = change(&mut roster)?;
        if roster != before {
            self.save_roster(&roster)?;
        }
        Ok((roster, result))
    }

    fn roster_file(&self) -> PathBuf {
        self.keys().join("cluster.toml")
    }
}

impl Roster {
    /// Every node but the replicas.
    pub fn members(&self) -> Members {
        members_among(&self.nodes)
    }

    pub fn ids(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().map(|host| host.id)
    }

    /// The `cluster.members` of the node at `host`, which name that node too.
    pub fn seeds_of(&self, host: &Host) -> Members {
        let mut seeds = self.members();
        if host.is_replica {
            seeds.0.truncate(Members::VOTERS_MAX - 1);
            seeds.0.push(host.member());
        }
        seeds
    }

    /// Lists all these members, such as those that another copy of this file has added.
    pub fn learn_of(&mut self, members: &Members) {
        self.retired.retain(|id| !members.contains(*id));
        self.silenced.retain(|id| !members.contains(*id));
        self.nodes.iter_mut().for_each(|host| host.is_replica &= !members.contains(host.id));
        self.list(members, false);
    }

    /// The same for replicas.
    pub fn learn_of_replicas(&mut self, replicas: &Members) {
        self.list(replicas, true);
    }

    fn list(&mut self, nodes: &Members, is_replica: bool) {
        for node in nodes.0.iter().filter(|it| !self.retired.contains(&it.id)) {
            if self.nodes.iter().all(|host| host.id != node.id) {
                self.nodes.extend(Host::of(node).map(|host| Host { is_replica, ..host }));
            }
        }
        self.nodes.sort_by_key(|host| host.id);
    }

    pub fn retire(&mut self, id: NodeId) {
        self.nodes.retain(|host| host.id != id);
        if !self.retired.contains(&id) {
            self.retired.push(id);
        }
    }

    pub fn silence(&mut self, id: NodeId) {
        if !self.silenced.contains(&id) {
            self.silenced.push(id);
        }
    }

    /// Whether these nodes can be a cluster.
    pub fn check(nodes: &[Host]) -> Result<(), String> {
        check_members(&members_among(nodes))?;
        let mut seen = HashSet::new();
        match nodes.iter().flat_map(Host::addresses).find(|address| !seen.insert(*address)) {
            Some(address) => Err(format!("two nodes would listen on {address}")),
            None => Ok(()),
        }
    }

    /// The default configuration of the node at `host`.
    pub fn node_config(&self, host: &Host) -> NodeConfig {
        NodeConfig::new(
            host.id,
            host.listen(),
            Cluster { genesis: self.genesis, members: self.seeds_of(host) },
        )
    }
}

fn members_among(nodes: &[Host]) -> Members {
    Members(nodes.iter().filter(|host| !host.is_replica).map(Host::member).collect())
}

impl Host {
    /// The node on the host `name`, whose other two ports follow from `rpc_port`.
    pub fn new(id: NodeId, name: &str, rpc_port: u16) -> Result<Self, String> {
        let [rpc, peers, admin] = [0, 1, 2]
            .map(|step| format!("{name}:{}", u32::from(rpc_port) + u32::from(step * PORT_STRIDE)));
        [&rpc, &peers, &admin].into_iter().try_for_each(|address| check_address(address))?;
        Ok(Self { id, rpc, peers, admin, replaces: None, key: None, is_replica: false })
    }

    /// With the key that a command's entry in the log must name.
    pub fn keyed_member(&self) -> Member {
        Member { key: self.key, ..self.member() }
    }

    /// Whether this is a newcomer whose id the log has given to another machine.
    pub fn has_rival(&self, members: &Members) -> bool {
        self.key.is_some() && members.get(self.id).is_some_and(|member| member.key != self.key)
    }

    /// Where a member listens, if its ports are as [`Self::new`] gives them.
    fn of(member: &Member) -> Option<Self> {
        let (name, port) = member.address.rsplit_once(':')?;
        let rpc_port = port.parse::<u16>().ok()?.checked_sub(PORT_STRIDE)?;
        Some(Self { key: member.key, ..Self::new(member.id, name, rpc_port).ok()? })
    }

    pub fn addresses(&self) -> [&String; 3] {
        [&self.rpc, &self.peers, &self.admin]
    }

    pub fn member(&self) -> Member {
        Member::new(self.id, self.peers.clone())
    }

    /// A host's public address may not be one of its own, so it listens on all of them. A loopback
    /// host stays on loopback.
    pub fn listen(&self) -> Listen {
        let [rpc, peers, admin] = self.addresses().map(|address| {
            let (name, port) = address.rsplit_once(':').unwrap_or_default();
            match name.trim_matches(['[', ']']).parse::<IpAddr>() {
                Ok(ip) if ip.is_loopback() => address.clone(),
                Ok(IpAddr::V4(_)) => format!("0.0.0.0:{port}"),
                _ if name == "localhost" => address.clone(),
                // A name may have addresses of either family.
                _ => format!("[::]:{port}"),
            }
        });
        Listen { rpc, peers, admin }
    }
}
