//! The replicas of a run. They count in no majority, so any number may share a fault of the members'.

use std::time::Instant;

use anyhow::{Result, ensure};
use rand::RngExt;

use super::{Health, Injector};
use crate::faults::COMEBACK;

impl Injector {
    /// Fills the seats that are meant for replicas.
    pub(super) async fn add_replicas(&mut self) -> Result<()> {
        for _ in 0..self.nodes.iter().filter(|node| node.is_replica).count() {
            self.add_replica().await?;
        }
        Ok(())
    }

    /// No other change may be under way.
    pub(super) async fn add_replica(&mut self) -> Result<()> {
        let (at, owed) = (self.vacant_seats().next().expect("one is spare"), self.owes_old_disks);
        self.nodes[at].is_replica = true;
        self.begin(vec!["add-node".into(), "--replica".into()], Some(at), None)?;
        self.await_change().await?;
        self.owes_old_disks = owed;
        Ok(())
    }

    pub(super) async fn await_replicas(&mut self) -> Result<()> {
        let deadline = Instant::now() + COMEBACK;
        while self.replicas().iter().any(|&at| !matches!(self.health[at], Health::Serving)) {
            ensure!(Instant::now() < deadline, "a replica did not come back");
            self.tend().await?;
        }
        Ok(())
    }

    pub(super) fn replicas(&self) -> Vec<usize> {
        self.ports.seated().into_iter().filter(|&at| self.nodes[at].is_replica).collect()
    }

    /// About half of those that are under no fault, whether or not they are back from their last.
    pub(super) fn some_replicas(&mut self) -> Vec<usize> {
        let mut some = self.replicas();
        some.retain(|&at| {
            !matches!(self.health[at], Health::Struck { .. }) && self.random.random()
        });
        some
    }
}
