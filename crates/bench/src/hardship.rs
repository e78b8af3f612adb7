//! Machines that are slow but not dead, made of this one's cores, and what the cluster does about them.

use std::process::{Child, Command};
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;

use crate::cluster::Cluster;
use crate::costs::Sample;
use crate::system::{self, Stutter};

const LOOPS_PER_CORE: usize = 3;
/// A node gains nothing by more.
const CORES_USEFUL_MAX: usize = 32;
/// A host's slice of time.
const SLICE: Duration = Duration::from_millis(10);

/// How a machine comes to have half the speed of the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Half {
    /// It has half their cores.
    Cores,
    /// It is stopped for 10 ms in every 20.
    Time,
}

/// It lasts until it is dropped.
pub(crate) struct Hardship {
    pid: u32,
    loops: Vec<Child>,
    _stutter: Option<Stutter>,
}

impl Hardship {
    pub fn halve_leader(cluster: &Cluster, half: Half) -> Result<Self> {
        let (pid, cores) = (cluster.nodes[cluster.leader()?].pid, system::cores());
        if half == Half::Cores {
            system::pin(pid, &cores[..cores.len().min(CORES_USEFUL_MAX).div_ceil(2)])?;
        }
        let stutter = (half == Half::Time).then(|| Stutter::start(pid, SLICE, SLICE));
        Ok(Self { pid, loops: Vec::new(), _stutter: stutter })
    }

    /// Holds one to its share of the cores, and keeps those busy.
    pub fn starve_follower(cluster: &Cluster) -> Result<Self> {
        let (count, cores) = (cluster.nodes.len(), system::cores());
        let cores = &cores[cores.len() - (cores.len() / count).max(1)..];
        let pid = cluster.nodes[(cluster.leader()? + count - 1) % count].pid;
        let mut hardship = Self { pid, loops: Vec::new(), _stutter: None };
        system::pin(pid, cores)?;
        for &core in cores.iter().cycle().take(LOOPS_PER_CORE * cores.len()) {
            let mut command = Command::new("sh");
            let child =
                system::stop_with_us(command.args(["-c", "while :; do :; done"])).spawn()?;
            system::pin(hardship.loops.push_mut(child).id(), &[core])?;
        }
        Ok(hardship)
    }
}

impl Drop for Hardship {
    fn drop(&mut self) {
        self.loops.iter_mut().for_each(|child| _ = child.kill());
        self.loops.iter_mut().for_each(|child| _ = child.wait());
        // It fails only if the node has gone.
        let _ = system::pin(self.pid, &system::cores());
    }
}

/// What a span's samples show, of which there is one for each second and one for its end.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Response {
    /// How many nodes failed `/health` in each.
    pub unhealthy: Vec<usize>,
    /// The first in which another node led.
    pub new_leader_second: Option<usize>,
}

impl Response {
    pub fn of(samples: &[Sample]) -> Self {
        let is_new = |it: &Sample| it.leader().is_some_and(|at| Some(at) != samples[0].leader());
        Self {
            unhealthy: samples.iter().map(Sample::unhealthy).collect(),
            new_leader_second: samples.iter().position(is_new),
        }
    }

    pub fn unhealthy_max(&self) -> usize {
        self.unhealthy.iter().copied().max().unwrap_or(0)
    }

    pub fn unhealthy_second(&self) -> Option<usize> {
        self.unhealthy.iter().position(|&count| count > 0)
    }
}
