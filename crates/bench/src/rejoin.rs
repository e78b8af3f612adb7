//! A follower that is emptied under load, and how long it takes to serve again.

use anyhow::Result;

use crate::client::Client;
use crate::cluster::{Cluster, Role};

pub(crate) struct Rejoin {
    /// The follower's place among the cluster's nodes.
    pub place: usize,
    /// The second of the load at which it is emptied.
    at: u64,
    /// Unless the load ended first.
    pub seconds: Option<u64>,
}

impl Rejoin {
    /// Chooses the follower whose answers the run will check.
    pub fn plan(cluster: &Cluster, at: u64) -> Result<Self> {
        Ok(Self { place: (cluster.leader()? + 1) % cluster.nodes.len(), at, seconds: None })
    }

    /// Called at each second of the load.
    pub fn advance(&mut self, cluster: &mut Cluster, second: u64) -> Result<()> {
        if second == self.at {
            cluster.empty(self.place)?;
        } else if second > self.at
            && self.seconds.is_none()
            && Client::new(&cluster.nodes[self.place].endpoint).role() == Some(Role::Follower)
        {
            self.seconds = Some(second - self.at);
        }
        Ok(())
    }
}
