//! The replicas of a run. They count in no majority, so any number may share a fault of the members'.

use anyhow::Result;
use rand::RngExt;

use super::{Health, Injector};

impl Injector {
    /// Fills the seats that are meant for replicas.
    pub(super) async fn add_replicas(&mut self) -> Result<()> {
        for at in 0..self.nodes.len() {
            if self.nodes[at].is_replica {
                self.begin(vec!["add-node".into(), "--replica".into()], Some(at), None)?;
                while self.change.is_some() {
                    self.tend().await?;
                }
            }
        }
        self.owes_old_disks = false;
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
