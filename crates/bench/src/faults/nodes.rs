//! A devnet whose nodes are our own children, and the things that can be done to one of them.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::clock::FakeClock;
use super::injector::{Kind, first_sites, spare_seats, write_oldest_genesis};
use super::logs::{Log, STARTED, Subject};
use super::record::{Event, Recorder};
use crate::args::Options;
use crate::client::Endpoint;
use crate::network::{self, NODES_MAX, Network};
use crate::{cluster, system};

/// How long a running node may take to see that its clock has been shifted.
const CLOCK_LAG: Duration = Duration::from_secs(2);
/// The nodes inherit it.
const PLANTED_BUG: &str = "FOREWARN_PLANTED_BUG";

/// A seat, which is a set of ports, and the member that has it. The record names nodes by seat.
pub(super) struct Node {
    seat: usize,
    /// The same as the seat, until members change.
    pub id: usize,
    pub vacant: Arc<AtomicBool>,
    pub is_replica: bool,
    /// Only in a run that has sites.
    pub has_site: bool,
    /// Only in a run that shifts clocks.
    clock: Option<FakeClock>,
    /// When its clock is to be set right, or last was.
    true_from: Option<Instant>,
    pub endpoint: Endpoint,
    binary: PathBuf,
    /// During an upgrade: the old executable and the next, of which each start takes the other.
    executables: Option<[PathBuf; 2]>,
    pub archives: Vec<String>,
    cluster_dir: PathBuf,
    dir: PathBuf,
    process: Option<Child>,
    /// When that got SIGKILL.
    killed_at: Option<u64>,
    log: Log,
    /// Whether its files may hold damage that it has had no cause to find, and whether its old copy may.
    pub flipped: bool,
    has_flipped_copy: bool,
    network: Arc<Network>,
    recorder: Arc<Recorder>,
}

/// Makes a devnet in `dir`, with proxies between its nodes. None is started.
pub(super) async fn create(
    options: &Options,
    dir: &Path,
    network: &Arc<Network>,
    recorder: &Arc<Recorder>,
) -> Result<Vec<Node>> {
    let draws = |some: [Kind; 2]| some.iter().any(|kind| options.faults.kinds().contains(kind));
    let (founders, replicas) = (options.nodes as usize, usize::from(options.faults.replicas));
    let needs = options.faults.kinds().iter().map(|kind| spare_seats(*kind, founders, replicas));
    let spare = needs.max().unwrap_or(0);
    ensure!(
        founders + replicas + spare <= NODES_MAX,
        "a run has at most {NODES_MAX} nodes, and these kinds of fault add up to {spare}"
    );
    let binary = options.binary.clone().map_or_else(std::env::current_exe, Ok)?;
    let mut devnet = Command::new(&binary);
    devnet.args(["devnet", "--create-only", "--base-port", &options.base_port.to_string()]);
    let has_sites = draws([Kind::LoseSite, Kind::PreferSite]);
    devnet.args(first_sites(founders).iter().filter(|_| has_sites));
    if options.faults.kinds().contains(&Kind::Fork) {
        let has_own = options.devnet_flags().iter().any(|it| it.starts_with("--genesis"));
        ensure!(!has_own, "the fault `fork` needs its own genesis: leave it out of --fault-kinds");
        let genesis = dir.with_file_name("genesis.json");
        write_oldest_genesis(options, &genesis)?;
        devnet.arg("--genesis").arg(genesis);
    }
    let made = devnet.arg("--dir").arg(dir).args(options.devnet_flags()).output();
    let made = made.with_context(|| format!("cannot run {}", binary.display()))?;
    ensure!(made.status.success(), "{}", String::from_utf8_lossy(&made.stderr).trim());
    let executables = options.faults.next_binary.clone().map(|next| [binary.clone(), next]);
    let mut nodes = Vec::new();
    for seat in 0..founders + replicas + spare {
        let rpc = options.base_port + seat as u16;
        network.proxy(seat, rpc).await?;
        let clock = draws([Kind::Clock, Kind::BootClock])
            .then(|| FakeClock::new(dir.join(format!("clock{seat}"))));
        let mut node = Node {
            seat,
            id: 0,
            vacant: Arc::new(true.into()),
            is_replica: (founders..founders + replicas).contains(&seat),
            has_site: has_sites,
            clock: clock.transpose().context(
                "cannot shift clocks: leave clock and boot-clock out of --fault-kinds, or fix this",
            )?,
            true_from: None,
            endpoint: format!("http://127.0.0.1:{rpc}").parse()?,
            binary: executables.as_ref().map_or(&binary, |both| &both[seat % 2]).clone(),
            executables: executables.clone(),
            archives: options.faults.archive.clone(),
            cluster_dir: dir.into(),
            dir: PathBuf::new(),
            process: None,
            killed_at: None,
            log: Log::default(),
            flipped: false,
            has_flipped_copy: false,
            network: network.clone(),
            recorder: recorder.clone(),
        };
        if seat < founders {
            node.take_seat(seat)?;
        }
        nodes.push(node);
    }
    Ok(nodes)
}

impl Node {
    /// Gives the seat to the member `id`, whose folder exists, and puts it behind the proxy.
    fn take_seat(&mut self, id: usize) -> Result<()> {
        self.occupy(id)?;
        if !self.archives.is_empty() {
            self.set_archives()?;
        }
        self.keep_old_copy()
    }

    fn occupy(&mut self, id: usize) -> Result<()> {
        (self.id, self.dir, self.flipped) = (id, self.cluster_dir.join(format!("node{id}")), false);
        self.log.length = 0;
        self.vacant.store(false, Relaxed);
        network::move_behind_proxy(&self.dir, self.endpoint.address.port())
    }

    /// Gives the seat to a founder of another cluster, with the settings that it has.
    pub fn move_to(&mut self, cluster_dir: &Path) -> Result<()> {
        (self.cluster_dir, self.is_replica) = (cluster_dir.into(), false);
        self.occupy(self.seat)
    }

    fn set_archives(&self) -> Result<()> {
        let path = self.dir.join("forewarn.toml");
        let (settings, archives) =
            (fs::read_to_string(&path)?, serde_json::to_string(&self.archives)?);
        let stays = |line: &&str| !line.starts_with("segment") && !line.starts_with("archive");
        let upkeep =
            format!("[upkeep]\narchive = {archives}\nsegment = '64KiB'\narchive_after = '0B'");
        let rest = String::from_iter(settings.split_inclusive('\n').filter(stays));
        Ok(fs::write(path, rest.replace("[upkeep]", &upkeep))?)
    }

    /// Makes the folder of the new member `id`, by the command that is to add it.
    pub fn enlist(&mut self, id: usize, arguments: &[String]) -> Result<()> {
        let status = self.operate(&[arguments, &["--create-only".into()]].concat())?.wait()?;
        ensure!(status.success(), "cannot make node {id}: see operator.log");
        self.take_seat(id)
    }

    /// Ends a node that is no longer a member. Its log is kept.
    pub fn dismiss(&mut self) -> Result<()> {
        self.vacant.store(true, Relaxed);
        self.empty().and_then(|()| remove(&self.dir.join("old-data")))
    }

    pub fn cluster_dir(&self) -> &Path {
        &self.cluster_dir
    }

    pub fn binary(&self) -> &Path {
        &self.binary
    }

    /// Starts an operator's command on the cluster.
    pub fn operate(&self, arguments: &[String]) -> Result<Child> {
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.cluster_dir.join("operator.log"))?;
        let mut command = Command::new(&self.binary);
        command.args(arguments).arg("--dir").arg(&self.cluster_dir);
        // A newcomer gets any free seat. 0.5.0 lets it, and lacks the flag.
        if self.has_site && arguments[0] == "replace-node" {
            let help = Command::new(&self.binary).args(["replace-node", "--help"]).output()?.stdout;
            command.args(
                Some("--ignore-sites").filter(|it| String::from_utf8_lossy(&help).contains(it)),
            );
        }
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        Ok(system::signal_when_we_end(&mut command, libc::SIGKILL).spawn()?)
    }

    pub fn shift_clock(&mut self, seconds: i64, held: Duration) -> Result<()> {
        self.true_from = Some(Instant::now() + held);
        self.clock.as_mut().expect("this run shifts clocks").shift(seconds)
    }

    /// Sets the clock right once that is due.
    pub fn tend_clock(&mut self) -> Result<()> {
        let (Some(clock), Some(from)) = (&mut self.clock, self.true_from) else { return Ok(()) };
        if from <= Instant::now() && clock.is_shifted() {
            clock.shift(0)?;
            self.true_from = Some(Instant::now());
        }
        self.true_from.take_if(|from| from.elapsed() > CLOCK_LAG);
        Ok(())
    }

    pub fn may_have_wrong_clock(&self) -> bool {
        self.true_from.is_some()
    }

    /// Starts it if it is stopped, and wakes it if it is paused.
    pub fn resume(&mut self) -> Result<()> {
        if self.process.is_some() {
            self.signal(libc::SIGCONT);
            return Ok(());
        }
        let at = self.recorder.now();
        self.recorder.put(Event::Started { at, node: self.seat });
        let mut log = File::options().create(true).append(true).open(self.dir.join("node.log"))?;
        if let Some([old, next]) = &self.executables {
            self.binary = if self.binary == *old { next.clone() } else { old.clone() };
        }
        writeln!(
            log,
            "{STARTED} {:.1} s of the fault run, as {}",
            at as f64 / 1e6,
            self.binary.display()
        )?;
        let mut command = Command::new(&self.binary);
        command.args(["node", "--dir"]).arg(&self.dir).stdin(Stdio::null()).stderr(log);
        self.clock.iter().for_each(|clock| clock.govern(&mut command));
        // A paused process ignores any gentler signal.
        let process = system::signal_when_we_end(&mut command, libc::SIGKILL).spawn()?;
        self.network.runs_as(self.seat, process.id());
        self.process = Some(process);
        Ok(())
    }

    /// From its next start on. Returns whether its last was with the old one.
    pub fn stay_on_next_executable(&mut self) -> bool {
        self.executables
            .take()
            .is_some_and(|[old, next]| std::mem::replace(&mut self.binary, next) == old)
    }

    pub fn signal(&self, signal: i32) {
        self.process.iter().for_each(|process| system::signal(process.id(), signal));
    }

    /// It is to be woken after `held`.
    pub fn pause(&self, held: Duration) {
        let (at, held_ms) = (self.recorder.now(), held.as_millis() as u64);
        self.recorder.put(Event::Paused { at, node: self.seat, held_ms });
        self.signal(libc::SIGSTOP);
    }

    /// So that several die together. [`Self::kill`] must follow.
    pub fn begin_kill(&mut self) {
        if self.is_running() {
            self.killed_at.get_or_insert(self.recorder.now());
            self.signal(libc::SIGKILL);
        }
    }

    pub fn kill(&mut self) {
        self.begin_kill();
        if let Some((mut process, at)) = self.process.take().zip(self.killed_at.take()) {
            let _ = process.wait();
            self.recorder.put(Event::Killed { during: at..self.recorder.now(), node: self.seat });
        }
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    /// How its process ended, if it has since the last call.
    pub fn reap(&mut self) -> Option<ExitStatus> {
        let status = self.process.as_mut()?.try_wait().ok()??;
        self.process = None;
        Some(status)
    }

    /// Records what its log has gained since the last call.
    pub fn read_log(&mut self) -> Result<()> {
        let is_damaged = self.flipped || std::env::var_os(PLANTED_BUG).is_some();
        let subject =
            Subject { node: self.seat, is_damaged, has_archives: !self.archives.is_empty() };
        Ok(self.log.read(&self.dir.join("node.log"), subject, &self.recorder)?)
    }

    pub fn last_words(&self) -> String {
        last_line(&self.dir.join("node.log"))
    }

    pub fn operators_last_words(&self) -> String {
        last_line(&self.cluster_dir.join("operator.log"))
    }

    /// Saves the stopped node's data for [`Self::roll_back`].
    pub fn keep_old_copy(&mut self) -> Result<()> {
        self.has_flipped_copy = self.flipped;
        mirror(&self.dir.join("data"), &self.dir.join("old-data"))
    }

    pub fn roll_back(&mut self) -> Result<()> {
        self.kill();
        // What it logged must be read while its damage still explains that.
        self.read_log()?;
        self.flipped = self.has_flipped_copy;
        // Otherwise the node could tell that its data is old.
        fs::write(self.dir.join("remembered"), "")?;
        mirror(&self.dir.join("old-data"), &self.dir.join("data"))
    }

    pub fn empty(&mut self) -> Result<()> {
        self.kill();
        self.read_log()?;
        self.flipped = false;
        remove(&self.dir.join("data"))
    }

    /// Flips one bit in each of a few files, under the node's feet if it is running.
    pub fn flip_bits(&mut self, random: &mut SmallRng) -> Result<()> {
        self.flipped = true;
        let mut files = files_under(&self.dir.join("data"));
        // Each start writes it again, so a flip there would test nothing.
        files.retain(|path| !path.ends_with("unpacked"));
        for path in files.sample(random, 3).collect::<Vec<_>>() {
            // A running node deletes files as it goes.
            let Ok(mut file) = File::options().read(true).write(true).open(path) else { continue };
            let metadata = file.metadata()?;
            // Other nodes share the genesis's files, and are not to be damaged with this one.
            if metadata.nlink() > 1 {
                if self.is_running() {
                    continue;
                }
                let own = self.dir.join("unshared");
                fs::copy(path, &own).and_then(|_| fs::rename(&own, path))?;
                file = File::options().read(true).write(true).open(path)?;
            }
            let (at, mut byte) = (random.random_range(0..metadata.len().max(1)), [0]);
            if file.read_at(&mut byte, at)? == 1 {
                file.write_all_at(&[byte[0] ^ 1 << random.random_range(0..8)], at)?;
            }
        }
        Ok(())
    }

    /// Runs `forewarn replay` or `forewarn verify` on the stopped node, and records the outcome.
    pub fn audit(&self, subcommand: &str) -> Result<()> {
        let (id, endpoint, dir) = (self.id as u32, self.endpoint.clone(), self.dir.clone());
        let listed = cluster::Node { id, endpoint, pid: 0, dir };
        let complaint = cluster::audit(&self.binary, subcommand, &listed)?.err();
        self.recorder.put(Event::Audited { node: self.seat, flipped: self.flipped, complaint });
        Ok(())
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
    }
}

fn last_line(path: &Path) -> String {
    fs::read_to_string(path).unwrap_or_default().lines().next_back().unwrap_or_default().to_owned()
}

fn files_under(dir: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    entries.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

fn remove(dir: &Path) -> Result<()> {
    let removed = if dir.exists() { fs::remove_dir_all(dir) } else { Ok(()) };
    removed.with_context(|| format!("cannot remove {}", dir.display()))
}

fn mirror(from: &Path, to: &Path) -> Result<()> {
    remove(to)?;
    for file in files_under(from) {
        let copy = to.join(file.strip_prefix(from)?);
        fs::create_dir_all(copy.parent().expect("it is under `to`"))?;
        fs::copy(&file, &copy).with_context(|| format!("cannot copy {}", file.display()))?;
    }
    Ok(())
}
