//! What Linux knows of a process and of the cores that it may use, read here or through a sampler on
//! another machine. The node takes no part, so it works with any release.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::client::{Client, Endpoint};
use crate::system::{self, TICKS_PER_SECOND};

const REQUEST_BYTES_MAX: u64 = 4_096;
/// A sampler serves one request at a time, and waits this long for each.
const PATIENCE: Duration = Duration::from_secs(1);
const LISTENING: &str = "0A";

/// Totals since the machine or the process started. Times are in seconds.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Reading {
    pub cores: usize,
    /// These five divide all the time of those cores.
    pub programs: f64,
    pub interrupts: f64,
    /// Idle, with a thread waiting for a real device.
    pub disk: f64,
    pub stolen: f64,
    pub idle: f64,
    /// The process's part of `programs`.
    pub own: f64,
    /// By thread: how long it was ready to run, and had no core.
    pub queued: BTreeMap<u32, f64>,
    /// What the process has had read from real devices, or written to them.
    pub device_bytes: u64,
}

impl Reading {
    /// `None` once the process has gone.
    pub fn of(pid: u32) -> Option<Self> {
        let own = system::usage(pid)?.cpu_seconds;
        let stat = fs::read_to_string("/proc/stat").ok()?;
        let mut reading = Self { own, ..Self::of_cores(&stat, &system::cores_of(pid)) };
        for thread in fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten() {
            let queued = || {
                let times = fs::read_to_string(thread.path().join("schedstat")).ok()?;
                let nanos: f64 = times.split(' ').nth(1)?.parse().ok()?;
                Some((thread.file_name().to_str()?.parse().ok()?, nanos / 1e9))
            };
            reading.queued.extend(queued());
        }
        let io = fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
        let counts = io.lines().filter_map(|line| line.split_once(": "));
        let counts = counts.filter(|(name, _)| ["read_bytes", "write_bytes"].contains(name));
        reading.device_bytes = counts.flat_map(|(_, bytes)| bytes.parse::<u64>()).sum();
        Some(reading)
    }

    /// `stat` is the text of `/proc/stat`.
    fn of_cores(stat: &str, cores: &[usize]) -> Self {
        let mut seconds = [0.0; 8];
        for (core, ticks) in stat.lines().filter_map(|it| it.strip_prefix("cpu")?.split_once(' ')) {
            if core.parse().is_ok_and(|core| cores.contains(&core)) {
                let ticks = ticks.split(' ').flat_map(str::parse::<f64>);
                seconds.iter_mut().zip(ticks).for_each(|(sum, it)| *sum += it / TICKS_PER_SECOND);
            }
        }
        let [user, nice, kernel, idle, disk, hard, soft, stolen] = seconds;
        let (cores, programs, interrupts) = (cores.len(), user + nice + kernel, hard + soft);
        Self { cores, programs, interrupts, disk, stolen, idle, ..Self::default() }
    }

    pub fn total(&self) -> f64 {
        self.programs + self.interrupts + self.disk + self.stolen + self.idle
    }

    /// The seconds that its threads have waited for a core since then. Those that ended are left out.
    pub fn queued_since(&self, before: &Self) -> f64 {
        let since =
            |(id, now): (&u32, &f64)| (now - before.queued.get(id).unwrap_or(&0.0)).max(0.0);
        self.queued.iter().map(since).sum()
    }
}

/// Where a node's readings come from.
pub(crate) enum Source {
    Here(u32),
    /// With the port that the node listens on.
    Sampler(Box<Client>, u16),
}

impl Source {
    /// The sampler at that port of the node's machine. It must know the node.
    pub fn beside(node: &Endpoint, port: u16) -> Result<Self> {
        let (host, node_port) = node.host_and_port();
        let sampler = format!("http://{host}:{port}").parse()?;
        let mut source = Self::Sampler(Box::new(Client::new(&sampler)), node_port);
        source.read().with_context(|| {
            format!("no reading of {node}: run `forewarn bench --sampler 0.0.0.0:{port}` on its machine, as its user")
        })?;
        Ok(source)
    }

    pub fn read(&mut self) -> Result<Reading> {
        match self {
            Self::Here(pid) => Reading::of(*pid).context("the process has gone"),
            Self::Sampler(client, port) => {
                Ok(serde_json::from_str(&client.get(&format!("/{port}"))?)?)
            }
        }
    }
}

/// Answers `GET /PORT` with a reading of the process that listens on that port, for ever.
pub(crate) fn serve(address: SocketAddr) -> Result<()> {
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    println!("The sampler listens on {}. Ctrl-C stops it.", listener.local_addr()?);
    let mut pids = BTreeMap::new();
    for stream in listener.incoming().flatten() {
        // The asker sees a failure for itself.
        let _ = answer(&stream, &mut pids);
    }
    Ok(())
}

fn answer(mut stream: &TcpStream, pids: &mut BTreeMap<u16, u32>) -> Result<()> {
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.set_write_timeout(Some(PATIENCE))?;
    let lines = BufReader::new(stream.take(REQUEST_BYTES_MAX)).lines().map_while(Result::ok);
    let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    let mut read = || {
        let port = head.first()?.strip_prefix("GET /")?.split(' ').next()?.parse().ok()?;
        pids.get(&port).and_then(|&pid| Reading::of(pid)).or_else(|| {
            let pid = listener_of(port)?;
            pids.insert(port, pid);
            Reading::of(pid)
        })
    };
    let (status, body) = match read() {
        Some(reading) => ("200 OK", serde_json::to_string(&reading)?),
        None => ("404 Not Found", "no process of this user listens on that port".to_owned()),
    };
    let length = body.len();
    let head =
        format!("HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n");
    Ok(stream.write_all((head + &body).as_bytes())?)
}

fn listener_of(port: u16) -> Option<u32> {
    let tables = ["tcp", "tcp6"].map(|it| fs::read_to_string(format!("/proc/net/{it}")));
    let socket = tables.iter().flatten().flat_map(|table| table.lines()).find_map(|line| {
        let columns = Vec::from_iter(line.split_whitespace());
        let is_it = columns.get(1)?.ends_with(&format!(":{port:04X}")) && columns[3] == LISTENING;
        is_it.then(|| format!("socket:[{}]", columns[9]))
    })?;
    let processes = fs::read_dir("/proc").ok()?.flatten();
    processes.filter_map(|it| it.file_name().to_str()?.parse().ok()).find(|pid: &u32| {
        let mut files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        files.any(|file| fs::read_link(file.path()).is_ok_and(|it| *it.as_os_str() == *socket))
    })
}

#[test]
fn only_the_cores_of_the_process_count() {
    let stat = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 100 0 0 0 0 0 0 0 0 0\n\
                cpu1 100 200 300 400 500 600 700 800 0 0\ncpu2 0 0 0 100 0 0 0 0 0 0\nintr 5 5\n";
    let Reading { cores, programs, interrupts, disk, stolen, idle, .. } =
        Reading::of_cores(stat, &[1, 2]);
    assert_eq!((cores, [programs, interrupts, disk, stolen, idle]), (2, [6., 13., 5., 8., 5.]));
}
