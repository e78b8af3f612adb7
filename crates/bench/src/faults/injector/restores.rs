//! Restores a cluster from the run's archives with the operator's own command, and starts it in the old one's seats.

use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};

use super::{Health, Injector};

/// Before the number, in the command's last line.
const REACHED: &str = "goes on from block ";

impl Injector {
    /// The nodes have stopped. One archive may be behind, so it takes the first that reaches block `needed`.
    /// Returns the last block that the new cluster has, or what each archive lacked.
    pub async fn restore(&mut self, needed: u64) -> Result<Result<u64, Vec<String>>> {
        let (places, mut complaints) = (self.places(), Vec::new());
        let seats = &self.nodes[..self.founders];
        let hosts =
            Vec::from_iter(seats.iter().map(|it| it.endpoint.address.to_string())).join(",");
        for (turn, place) in places.iter().enumerate() {
            let dir = self.nodes[0].cluster_dir().with_file_name(format!("restored{turn}"));
            let mut command = Command::new(self.nodes[0].binary());
            command.args(["restore", "--for-testing", "--lose-later-blocks", "--from", place]);
            command.args(places.iter().filter(|it| *it != place).flat_map(|it| ["--or-from", it]));
            let output = command.args(["--hosts", &hosts, "--dir"]).arg(&dir).output()?;
            if !output.status.success() {
                let words = String::from_utf8_lossy(&output.stderr);
                complaints.push(format!("{place}: {}", words.trim()));
                continue;
            }
            let words = String::from_utf8_lossy(&output.stdout);
            let block =
                words.split_once(REACHED).and_then(|it| it.1.split('.').next()?.parse().ok());
            let block = block.with_context(|| format!("`restore` names no block: {words}"))?;
            if block < needed {
                complaints.push(format!("{place} ends at block {block}"));
                continue;
            }
            self.nodes.iter().for_each(|node| node.vacant.store(true, Relaxed));
            self.health.fill_with(|| Health::Vacant);
            self.nodes[..self.founders].iter_mut().try_for_each(|node| node.move_to(&dir))?;
            self.start_founders().await?;
            return Ok(Ok(block));
        }
        Ok(Err(complaints))
    }

    /// A single folder is a volume in which each member has its own archive.
    pub fn places(&self) -> Vec<String> {
        match &self.nodes[0].archives[..] {
            [volume] if !volume.contains("://") => {
                let own = |at: usize| format!("{volume}/node-{}", self.nodes[at].id);
                self.all_but(&[]).into_iter().map(own).collect()
            }
            shared => shared.to_vec(),
        }
    }
}
