//! A devnet run through the `forewarn` binary, and the imported states that it starts from.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde_json::json;

use crate::client::{Client, Endpoint};
use crate::world::World;
use crate::{genesis, system};

const START_TIMEOUT: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub id: u32,
    #[serde(rename = "rpc", deserialize_with = "parse_endpoint")]
    pub endpoint: Endpoint,
    pub pid: u32,
    pub dir: PathBuf,
}

fn parse_endpoint<'de, D: serde::Deserializer<'de>>(text: D) -> Result<Endpoint, D::Error> {
    String::deserialize(text)?.parse().map_err(serde::de::Error::custom)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Leader,
    Follower,
    Replica,
    Recovering,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Status {
    pub role: Role,
    pub id: Option<u32>,
    pub term: Option<u64>,
}

impl Client {
    /// `None` if the node does not answer, or is not a Forewarn node.
    pub fn status(&mut self) -> Option<Status> {
        self.call("forewarn_status", json!([])).ok()
    }

    pub fn role(&mut self) -> Option<Role> {
        Some(self.status()?.role)
    }
}

/// Returns a node folder under `states` whose genesis is `world`, importing it unless it is there.
pub fn import(binary: &Path, world: &World, states: &Path) -> Result<PathBuf> {
    let name = world.recipe.name();
    let (kept, partial) = (states.join(&name), states.join(format!("{name}.partial")));
    fs::create_dir_all(states).with_context(|| format!("cannot create {}", states.display()))?;
    let lock = File::create(states.join(format!("{name}.lock")))?;
    lock.lock()?;
    if !kept.exists() {
        // Otherwise a missing package would show as a failed import.
        world.published().try_for_each(|published| published.code().map(drop))?;
        let started = Instant::now();
        if partial.exists() {
            fs::remove_dir_all(&partial)?;
        }
        let genesis = tempfile::NamedTempFile::new()?;
        genesis::write_genesis(None, genesis.as_file())?;
        let mut command = Command::new(binary);
        command.args(["devnet", "--create-only", "--state", "-", "--genesis"]).arg(genesis.path());
        command.arg("--dir").arg(&partial).stdin(Stdio::piped()).stdout(Stdio::null());
        let mut devnet = spawn(&mut command)?;
        let pipe = devnet.stdin.take().expect("piped");
        system::widen_pipe(&pipe);
        let written = genesis::write_state(world, pipe);
        let status = devnet.wait()?;
        ensure!(status.success(), "`forewarn devnet` could not import the state: {status}");
        written?;
        fs::rename(&partial, &kept)?;
        eprintln!("Imported {name} in {:.1} s", started.elapsed().as_secs_f64());
    }
    Ok(kept)
}

fn spawn(command: &mut Command) -> Result<Child> {
    let child = system::stop_with_us(command).spawn();
    child.with_context(|| format!("cannot run {}", command.get_program().display()))
}

/// Stops when dropped, or when the thread that started it ends.
pub struct Cluster {
    devnet: Child,
    binary: PathBuf,
    /// The nodes that were started again, which the devnet does not look after.
    restarted: Vec<Child>,
    /// Those that have not been killed.
    pub nodes: Vec<Node>,
}

impl Cluster {
    /// Starts a new chain in `dir` from what [`import`] returned. `flags` go to `forewarn devnet`.
    pub fn start(
        binary: &Path,
        state: &Path,
        dir: &Path,
        flags: &[impl AsRef<OsStr>],
    ) -> Result<Self> {
        #[derive(Deserialize)]
        struct Listing {
            nodes: Vec<Node>,
        }
        let (home, log_path) = (dir.join("devnet"), dir.join("devnet.log"));
        let log = File::create(&log_path)?;
        let mut command = Command::new(binary);
        command.arg("devnet").arg("--dir").arg(&home).arg("--genesis-from").arg(state).args(flags);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let mut cluster = Self {
            devnet: spawn(&mut command)?,
            binary: binary.into(),
            restarted: Vec::new(),
            nodes: Vec::new(),
        };
        let deadline = Instant::now() + START_TIMEOUT;
        loop {
            if let Ok(listing) = fs::read(home.join("cluster.json")) {
                cluster.nodes = serde_json::from_slice::<Listing>(&listing)?.nodes;
                return cluster.leader().map(|_| cluster);
            }
            if cluster.devnet.try_wait()?.is_some() || Instant::now() > deadline {
                bail!(
                    "`forewarn devnet` did not start:\n{}",
                    fs::read_to_string(&log_path)?.trim()
                );
            }
            std::thread::sleep(POLL);
        }
    }

    /// Waits until one node leads and the rest follow, and returns the leader's place in `nodes`.
    pub fn leader(&self) -> Result<usize> {
        let deadline = Instant::now() + START_TIMEOUT;
        loop {
            if let Some(dead) = self.nodes.iter().find(|node| system::usage(node.pid).is_none()) {
                bail!("node {} has died; its folder is {}", dead.id, dead.dir.display());
            }
            let roles: Vec<_> =
                self.nodes.iter().map(|it| Client::new(&it.endpoint).role()).collect();
            let followers = roles.iter().filter(|&&role| role == Some(Role::Follower)).count();
            match roles.iter().position(|&role| role == Some(Role::Leader)) {
                Some(leader) if followers == roles.len() - 1 => return Ok(leader),
                _ => ensure!(Instant::now() < deadline, "the cluster has not settled: {roles:?}"),
            }
            std::thread::sleep(POLL);
        }
    }

    /// Kills the node at that place in `nodes` with SIGKILL, and removes it.
    pub fn kill(&mut self, place: usize) {
        system::signal(self.nodes.remove(place).pid, libc::SIGKILL);
    }

    /// Kills the node at that place in `nodes`, deletes its data, and starts it again.
    pub fn empty(&mut self, place: usize) -> Result<()> {
        self.crash(place..place + 1)?;
        fs::remove_dir_all(self.nodes[place].dir.join("data"))?;
        self.revive(place)
    }

    /// Kills the nodes at those places with SIGKILL, and waits until they have gone.
    pub fn crash(&self, places: Range<usize>) -> Result<()> {
        let nodes = &self.nodes[places];
        nodes.iter().for_each(|node| system::signal(node.pid, libc::SIGKILL));
        // A folder's lock is free once its node has gone.
        nodes.iter().try_for_each(|node| Ok(File::open(node.dir.join("lock"))?.lock()?))
    }

    /// Starts a node that has crashed.
    pub fn revive(&mut self, place: usize) -> Result<()> {
        let node = &mut self.nodes[place];
        let log = File::options().append(true).open(node.dir.join("node.log"))?;
        let mut command = Command::new(&self.binary);
        let child = spawn(command.args(["node", "--dir"]).arg(&node.dir).stderr(log))?;
        node.pid = child.id();
        self.restarted.push(child);
        Ok(())
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for child in self.restarted.iter_mut().chain([&mut self.devnet]) {
            if matches!(child.try_wait(), Ok(None)) {
                system::signal(child.id(), libc::SIGTERM);
                let _ = child.wait();
            }
        }
    }
}

/// Runs `forewarn replay` or `forewarn verify` on a stopped node. The inner error is its complaint.
pub fn audit(binary: &Path, subcommand: &str, node: &Node) -> Result<Result<(), String>> {
    let mut command = Command::new(binary);
    command
        .arg(subcommand)
        .arg("--dir")
        .arg(&node.dir)
        .stdout(Stdio::null())
        .stderr(Stdio::piped());
    let output = spawn(&mut command)?.wait_with_output()?;
    let complaint = || {
        let text = String::from_utf8_lossy(&output.stderr);
        format!("`forewarn {subcommand}` failed on node {}: {}", node.id, text.trim())
    };
    Ok(output.status.success().then_some(()).ok_or_else(complaint))
}
