//! The end of an upgrade, in a run whose nodes have had two executables.

use anyhow::Result;

use super::{Injector, Kind};

impl Injector {
    /// Gives every node the next executable, and finalizes. The copies of their disks are then from before that.
    pub async fn finalize_upgrade(&mut self) -> Result<()> {
        for at in 0..self.nodes.len() {
            if self.nodes[at].stay_on_next_executable() && self.ports.seated().contains(&at) {
                self.hit(Kind::Kill, &[at], Default::default())?;
                self.await_room(self.tolerated()).await?;
            }
        }
        self.await_replicas().await?;
        self.run_once(&["finalize-upgrade"]).await?;
        eprintln!("{:7.1} s  the upgrade is finalized", self.ports.recorder.now() as f64 / 1e6);
        Ok(())
    }
}
