//! Runs the real `forewarn` binary for tests: a devnet in a temporary folder, on ports that no
//! other test has. Everything here panics on failure, and every process ends with its [`Devnet`].
#![allow(dead_code, reason = "each test executable uses a part")]

pub mod admin;
pub mod lines;
mod pauses;
mod ports;
mod process;
pub mod socket;
pub mod wrong;

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use alloy_primitives::{Address, U256, hex};
use forewarn_bench::FakeClock;
pub use forewarn_ledger::testing::Wallet;
pub use pauses::Pauses;
pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

pub use self::ports::Ports;
pub use self::process::Process;

/// Generous, because tests must pass on two busy cores. Only a failing test waits this long.
pub const PATIENCE: Duration = Duration::from_secs(90);

const OUTCOME_UNKNOWN: i64 = 4;
const NOT_TAKEN: i64 = 5;

/// This build's, unless `FOREWARN_EXECUTABLE` names another.
pub fn executable() -> PathBuf {
    std::env::var_os("FOREWARN_EXECUTABLE")
        .map_or(env!("CARGO_BIN_EXE_forewarn").into(), Into::into)
}

pub fn forewarn(args: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Command {
    let mut command = Command::new(executable());
    command.args(args).stdin(Stdio::null());
    command
}

/// Runs a command to its end, and returns its standard output.
#[track_caller]
pub fn succeeds(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(output.status.success(), "{command:?} failed:\n{stdout}{stderr}");
    stdout.into()
}

/// Runs a command that must report an error, and returns its standard error.
#[track_caller]
pub fn fails(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        matches!(output.status.code(), Some(1 | 2)),
        "{command:?}: {}\n{stderr}",
        output.status
    );
    stderr.into()
}

#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Writes a genesis that suits [`Wallet`], and funds the wallets `0..WALLETS`.
pub fn write_genesis(path: &Path) {
    use forewarn_ledger::testing::{BALANCE, SPEC, WALLETS};
    let account =
        |index| (Wallet::new(index).address.to_string(), json!({"balance": BALANCE.to_string()}));
    let genesis = json!({
        "config": {"chainId": SPEC.chain_id, "osakaTime": 0},
        "baseFeePerGas": SPEC.first_rules().base_fee,
        "alloc": (0..WALLETS).map(account).collect::<serde_json::Map<_, _>>(),
    });
    fs::write(path, genesis.to_string()).unwrap();
}

pub struct Devnet {
    supervisor: Option<Child>,
    /// As `cluster.json` listed them.
    processes: HashMap<u8, Process>,
    /// The nodes that the test started itself.
    restarted: HashMap<u8, Child>,
    clocks: HashMap<u8, FakeClock>,
    pub ports: Ports,
    /// For the nodes that start from now on.
    pub env: Vec<(&'static str, &'static str)>,
    /// The bugs of each node that is started by itself from now on.
    planted: HashMap<u8, &'static str>,
    scratch: TempDir,
}

impl Devnet {
    /// Starts `nodes` nodes with small caches, on [`write_genesis`]'s chain.
    pub fn start(nodes: u8, flags: &[&str]) -> Self {
        let mut devnet = Self::unstarted();
        let genesis = devnet.scratch().join("genesis.json");
        write_genesis(&genesis);
        let nodes = nodes.to_string();
        let defaults = [
            ["--nodes", &nodes],
            ["--genesis", genesis.to_str().unwrap()],
            ["--cache", "64MiB"],
            ["--worker-threads", "2"],
        ];
        let defaults = defaults.into_iter().filter(|[flag, _]| !flags.contains(flag)).flatten();
        devnet.open(&defaults.chain(flags.iter().copied()).collect::<Vec<_>>());
        devnet
    }

    /// A folder and ports, for a test that makes its cluster another way.
    pub fn unstarted() -> Self {
        Self {
            supervisor: None,
            processes: HashMap::new(),
            restarted: HashMap::new(),
            clocks: HashMap::new(),
            ports: Ports::take(),
            env: Vec::new(),
            planted: HashMap::new(),
            scratch: tempfile::tempdir().unwrap(),
        }
    }

    /// Runs `forewarn devnet` with these flags until it is ready. After [`Self::stop`], it reopens.
    pub fn open(&mut self, flags: &[&str]) {
        let log = self.scratch().join("devnet.log");
        let mut command = self.command(&["devnet", "--base-port", &self.ports.base().to_string()]);
        command.args(flags).stdout(Stdio::null()).stderr(File::create(&log).unwrap());
        command.envs(self.env.clone());
        let listing = self.dir().join("cluster.json");
        let supervisor = self.supervisor.insert(command.spawn().unwrap());
        let listing: Value = eventually("the devnet is ready", || {
            if let Some(status) = supervisor.try_wait().unwrap() {
                panic!("the devnet ended ({status}):\n{}", fs::read_to_string(&log).unwrap());
            }
            Some(serde_json::from_slice(&fs::read(&listing).ok()?).unwrap())
        });
        let entry = |node: &Value| {
            (
                node["id"].as_u64().unwrap() as u8,
                Process::new(Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap()),
            )
        };
        self.processes = listing["nodes"].as_array().unwrap().iter().map(entry).collect();
    }

    /// Stops every node in good order.
    pub fn stop(&mut self) {
        let mut children: Vec<_> = self
            .supervisor
            .take()
            .into_iter()
            .chain(self.restarted.drain().map(|(_, child)| child))
            .collect();
        for child in &children {
            let _ = kill_process(Pid::from_child(child), Signal::TERM);
        }
        for child in &mut children {
            eventually("a process stops", || child.try_wait().unwrap());
        }
        self.processes.clear();
    }

    pub fn kill_supervisor(&mut self) {
        let mut supervisor = self.supervisor.take().unwrap();
        supervisor.kill().and_then(|()| supervisor.wait()).unwrap();
    }

    /// A `forewarn` command with this cluster's `--dir`.
    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = forewarn(args);
        command.arg("--dir").arg(self.dir());
        command
    }

    /// A `forewarn` command with one node's `--dir`.
    pub fn node_command(&self, id: u8, args: &[&str]) -> Command {
        let mut command = forewarn(args);
        command.arg("--dir").arg(self.node_dir(id));
        command
    }

    /// For the test's own files.
    pub fn scratch(&self) -> &Path {
        self.scratch.path()
    }

    pub fn dir(&self) -> PathBuf {
        self.scratch().join("cluster")
    }

    pub fn node_dir(&self, id: u8) -> PathBuf {
        self.dir().join(format!("node{id}"))
    }

    /// The nodes that are running, in order.
    pub fn ids(&self) -> Vec<u8> {
        let mut ids: Vec<_> = self.processes.keys().copied().collect();
        ids.sort_unstable();
        ids
    }

    pub fn pid(&self, id: u8) -> Pid {
        self.processes[&id].pid
    }

    pub fn signal(&self, id: u8, signal: Signal) {
        self.processes[&id].signal(signal).unwrap();
    }

    /// Ends a node with `signal`, and waits until it is gone.
    pub fn end_node(&mut self, id: u8, signal: Signal) {
        if self.restarted.contains_key(&id) {
            self.end_own_node(id, signal);
            return;
        }
        self.signal(id, signal);
        let process = self.processes.remove(&id).unwrap();
        eventually("the node ends", || process.is_gone().then_some(()));
    }

    /// The same for a node that [`Self::start_node`] started, whose status can be had.
    pub fn end_own_node(&mut self, id: u8, signal: Signal) -> ExitStatus {
        self.signal(id, signal);
        let child = self.restarted.get_mut(&id).unwrap();
        let status = eventually("the node ends", || child.try_wait().unwrap());
        self.restarted.remove(&id);
        self.processes.remove(&id);
        status
    }

    /// Starts a stopped node, and does not wait for it.
    pub fn start_node(&mut self, id: u8) {
        self.start_node_with(id, &[]);
    }

    pub fn start_node_with(&mut self, id: u8, flags: &[&str]) {
        self.start_node_as(id, &executable(), flags);
    }

    pub fn start_node_as(&mut self, id: u8, executable: &Path, flags: &[&str]) {
        let log =
            File::options().create(true).append(true).open(self.node_dir(id).join("node.log"));
        let mut command = Command::new(executable);
        command.args(["node", "--dir"]).arg(self.node_dir(id)).stdin(Stdio::null());
        command.envs(self.env.clone());
        command.envs(self.planted.get(&id).map(|bugs| ("FOREWARN_PLANTED_BUG", bugs)));
        if let Some(clock) = self.clocks.get(&id) {
            clock.govern(&mut command);
        }
        let child = command.args(flags).stderr(log.unwrap()).spawn().unwrap();
        self.processes.insert(id, Process::new(Pid::from_child(&child)));
        self.restarted.insert(id, child);
    }

    /// Sets a node's wall clock this far from the true time. The first call must come before
    /// [`Self::start_node`].
    pub fn shift_clock(&mut self, id: u8, seconds: i64) {
        let file = self.scratch().join(format!("clock{id}"));
        let clock = self.clocks.entry(id).or_insert_with(|| FakeClock::new(file).unwrap());
        clock.shift(seconds).unwrap();
    }

    /// The node's port, as operators' commands take it.
    pub fn host(&self, id: u8) -> String {
        format!("127.0.0.1:{}", self.ports.base() + u16::from(id))
    }

    /// What `forewarn status` finds wrong, a line each.
    pub fn problems(&self) -> String {
        let output = self.command(&["status", "--json"]).output().unwrap();
        let status: Value = serde_json::from_slice(&output.stdout).unwrap();
        let problems = status["problems"].as_array().unwrap().iter();
        problems.map(|problem| format!("{}\n", problem.as_str().unwrap())).collect()
    }

    /// Runs `add-node` to its end, for the node that will get `id`.
    pub fn add_node(&mut self, id: u8) {
        self.add_with(id, &[]);
    }

    pub fn add_replica(&mut self, id: u8) {
        self.add_with(id, &["--replica"]);
    }

    fn add_with(&mut self, id: u8, flags: &[&str]) {
        let host = self.host(id);
        let add = [&["add-node", "--host", &host], flags].concat();
        succeeds(self.command(&add).arg("--create-only"));
        self.start_node(id);
        succeeds(&mut self.command(&add));
    }

    pub fn url(&self, id: u8) -> String {
        format!("http://{}", self.host(id))
    }

    pub fn client(&self, id: u8) -> Client {
        Client::new(self.url(id))
    }

    pub fn leader(&self) -> u8 {
        self.with_role("leader")
    }

    pub fn follower(&self) -> u8 {
        self.with_role("follower")
    }

    fn with_role(&self, role: &str) -> u8 {
        let has_role = |id: &u8| self.client(*id).role().is_some_and(|found| found == role);
        eventually(&format!("there is a {role}"), || self.ids().into_iter().find(has_role))
    }

    pub fn wait_until_serving(&self, id: u8) {
        eventually(&format!("node {id} serves"), || {
            self.client(id).role().filter(|role| role != "recovering")
        });
    }
}

impl Drop for Devnet {
    fn drop(&mut self) {
        for process in self.processes.values() {
            let _ = process.signal(Signal::KILL);
        }
        for child in self.supervisor.iter_mut().chain(self.restarted.values_mut()) {
            let _ = child.kill().and_then(|()| child.wait());
        }
        if std::thread::panicking() {
            for id in 0..32 {
                let Ok(log) = fs::read_to_string(self.node_dir(id).join("node.log")) else {
                    continue;
                };
                let tail: Vec<_> =
                    log.lines().skip(log.lines().count().saturating_sub(15)).collect();
                eprintln!("--- node {id}\n{}", tail.join("\n"));
            }
        }
    }
}

/// JSON-RPC to one node.
#[derive(Clone)]
pub struct Client {
    pub url: String,
    agent: ureq::Agent,
}

impl Client {
    pub fn new(url: String) -> Self {
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        Self { url, agent: config.timeout_global(Some(PATIENCE)).build().new_agent() }
    }

    /// The result, or the error object. A failed connection is an error with only a message.
    pub fn try_call(&self, method: &str, params: Value) -> Result<Value, Value> {
        let request = json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params});
        let response = self.agent.post(&self.url).send_json(request);
        let reply = response.and_then(|mut response| response.body_mut().read_json::<Value>());
        let mut reply = reply.map_err(|error| json!({"message": error.to_string()}))?;
        if reply["error"].is_null() {
            Ok(reply["result"].take())
        } else {
            Err(reply["error"].take())
        }
    }

    #[track_caller]
    pub fn call(&self, method: &str, params: Value) -> Value {
        match self.try_call(method, params) {
            Ok(result) => result,
            Err(error) => panic!("{method} at {}: {error}", self.url),
        }
    }

    pub fn role(&self) -> Option<String> {
        Some(self.try_call("forewarn_status", json!([])).ok()?["role"].as_str()?.into())
    }

    pub fn metrics(&self) -> String {
        let mut response = self.agent.get(format!("{}/metrics", self.url)).call().unwrap();
        response.body_mut().read_to_string().unwrap()
    }

    /// Why `/health` fails, if it does.
    pub fn health_problem(&self) -> Option<String> {
        let mut response = self.agent.get(format!("{}/health", self.url)).call().unwrap();
        let body = response.body_mut().read_json::<Value>().unwrap();
        (response.status() == 503).then(|| body["problem"].as_str().unwrap().into())
    }

    /// The value of a metric, named with its labels.
    pub fn metric(&self, name: &str) -> f64 {
        self.try_metric(name).unwrap_or_else(|| panic!("{} has no {name}", self.url))
    }

    /// None until the node first sets it.
    pub fn try_metric(&self, name: &str) -> Option<f64> {
        self.metrics().lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
    }

    /// Sends a signed transaction again whenever the node says to, and returns its receipt.
    #[track_caller]
    pub fn send(&self, raw: &[u8]) -> Value {
        self.send_despite(&[OUTCOME_UNKNOWN, NOT_TAKEN], raw)
    }

    /// The same, but any refusal fails the test.
    #[track_caller]
    pub fn send_unrefused(&self, raw: &[u8]) -> Value {
        self.send_despite(&[OUTCOME_UNKNOWN], raw)
    }

    /// The same, unless the test itself has just been held up. So has the node, which then rightly takes its
    /// disk for hung, or itself for cut off.
    #[track_caller]
    pub fn send_unless_paused(&self, raw: &[u8], pauses: &Pauses) -> Value {
        match self.try_call("eth_sendRawTransactionSync", json!([hex::encode_prefixed(raw)])) {
            Ok(receipt) => return receipt,
            Err(error) if error["code"] == OUTCOME_UNKNOWN => {}
            Err(error) if error["code"] == NOT_TAKEN && pauses.has_just_seen_one() => {
                return self.send(raw);
            }
            Err(error) => panic!("refused by {}: {error}", self.url),
        }
        self.send_unrefused(raw)
    }

    #[track_caller]
    fn send_despite(&self, codes: &[i64], raw: &[u8]) -> Value {
        eventually("a receipt comes", || {
            match self.try_call("eth_sendRawTransactionSync", json!([hex::encode_prefixed(raw)])) {
                Ok(receipt) => Some(receipt),
                Err(error) if codes.iter().any(|code| error["code"] == *code) => None,
                Err(error) => panic!("refused by {}: {error}", self.url),
            }
        })
    }

    #[track_caller]
    pub fn balance(&self, address: Address, block: &Value) -> U256 {
        serde_json::from_value(self.call("eth_getBalance", json!([address, block]))).unwrap()
    }
}

/// The files of that kind anywhere under a backup's or an archive's folder, in order.
pub fn objects(dir: &Path, kind: &str) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path());
    let mut all = Vec::from_iter(paths.flat_map(|it| objects(&it, kind).into_iter().chain([it])));
    all.retain(|it| it.extension().is_some_and(|it| it == kind));
    all.sort();
    all
}
