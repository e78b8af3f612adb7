//! Runs a process for each member on loopback, and sends blocks from node 0 as consensus would: each
//! follower checks and acknowledges a block, and a majority brings a small commit notice.
//!
//! `cargo run --release -- --way coded`. Distance and slowness are made by threads that hold messages
//! back, so ignore the CPU of such runs.

#[allow(dead_code)]
#[path = "../../../crates/replication/src/relay/mod.rs"]
mod relay;
mod ways;

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, mpsc};
use std::thread::sleep;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use forewarn_peers::{Authority, Channel, Incoming, Options, Peers};
use forewarn_types::{Member, Members, NodeId};
use parking_lot::{Condvar, Mutex};
use ways::{Transport, Way};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WARM_UP: Duration = Duration::from_secs(1);

#[derive(Clone, Parser)]
struct Flags {
    #[arg(long)]
    way: Way,
    #[arg(long, default_value_t = 9)]
    members: NodeId,
    #[arg(long, default_value_t = 128)]
    block_kib: usize,
    #[arg(long, default_value_t = 5)]
    interval_ms: u64,
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// This many followers fall silent halfway.
    #[arg(long, default_value_t = 0)]
    silent: NodeId,
    /// From halfway, node 1 forwards this much later.
    #[arg(long, default_value_t = 0)]
    slow_ms: u64,
    /// Node N is in site N mod 3, and a message between sites takes this long.
    #[arg(long, default_value_t = 0)]
    apart_ms: u64,
    #[arg(long, default_value_t = 13500)]
    port: u16,
    #[arg(long, hide = true)]
    node: Option<NodeId>,
    #[arg(long, hide = true)]
    keys: Option<PathBuf>,
}

struct Node {
    id: NodeId,
    flags: Flags,
    peers: Peers,
    started: Instant,
    state: Mutex<State>,
    timer: Condvar,
    /// What a block is, after its number.
    pattern: Vec<u8>,
    /// For each member, what is held back.
    late: Vec<mpsc::Sender<(Instant, Channel, Bytes)>>,
}

struct State {
    transport: Transport,
    alarm_us: u64,
    sent_bytes: usize,
    /// At the leader: when each block was sent, and when each acknowledgement came.
    blocks: Vec<(Instant, Vec<Instant>)>,
}

impl Node {
    fn now_us(&self) -> u64 {
        self.started.elapsed().as_micros() as u64
    }

    fn step(&self, state: &mut State, input: impl FnOnce(&mut Transport, u64)) {
        input(&mut state.transport, self.now_us());
        state.transport.collect();
        let faulty = self.started.elapsed() > WARM_UP + Duration::from_secs(self.flags.seconds) / 2;
        let silent = faulty && (1..=self.flags.silent).contains(&self.id);
        for (to, frame) in state.transport.sends.drain(..).filter(|_| !silent) {
            state.sent_bytes += frame.len();
            let slow_ms = if faulty && self.id == 1 { self.flags.slow_ms } else { 0 };
            self.send(to, Channel::Entries, frame, slow_ms);
        }
        for block in state.transport.deliveries.drain(..).filter(|it| !silent && it.len() > 8) {
            assert!(block[8..] == self.pattern);
            self.send(0, Channel::Control, Bytes::copy_from_slice(&block[..8]), 0);
        }
        if state.transport.relay.deadline_us() < state.alarm_us {
            self.timer.notify_one();
        }
    }

    fn send(&self, to: NodeId, channel: Channel, frame: Bytes, slow_ms: u64) {
        let delay_ms = slow_ms + if to % 3 == self.id % 3 { 0 } else { self.flags.apart_ms };
        if delay_ms == 0 {
            self.peers.send(to, channel, frame);
        } else {
            let due = Instant::now() + Duration::from_millis(delay_ms);
            self.late[usize::from(to)].send((due, channel, frame)).unwrap();
        }
    }

    fn run_timer(&self) {
        let mut state = self.state.lock();
        loop {
            self.step(&mut state, |transport, now_us| transport.relay.tick(now_us));
            state.alarm_us = state.transport.relay.deadline_us().min(self.now_us() + 1_000_000);
            let alarm = self.started + Duration::from_micros(state.alarm_us);
            self.timer.wait_until(&mut state, alarm);
        }
    }

    fn on_ack(&self, ack: Bytes) {
        let number = u64::from_le_bytes(*ack.first_chunk().unwrap());
        let mut state = self.state.lock();
        let acks = &mut state.blocks[number as usize].1;
        acks.push(Instant::now());
        if acks.len() == usize::from(self.flags.members / 2) {
            self.step(&mut state, |transport, now_us| transport.send(now_us, number, ack));
        }
    }

    /// Sends blocks if it leads, and returns how many fell due.
    fn pass(&self, duration: Duration) -> usize {
        let (from, interval) = (Instant::now(), Duration::from_millis(self.flags.interval_ms));
        let count = duration.div_duration_f64(interval) as u32;
        for due in (0..count).filter(|_| self.id == 0).map(|nth| from + interval * nth) {
            sleep(due.saturating_duration_since(Instant::now()));
            let mut state = self.state.lock();
            let number = state.blocks.len() as u64;
            let block = [&number.to_le_bytes()[..], &self.pattern].concat().into();
            state.blocks.push((Instant::now(), Vec::new()));
            self.step(&mut state, |transport, now_us| transport.send(now_us, number, block));
        }
        sleep((from + duration).saturating_duration_since(Instant::now()));
        count as usize
    }

    /// The time until `acks` followers had each of the last `count` blocks, in ms.
    fn latency(&self, count: usize, acks: NodeId) -> String {
        let state = self.state.lock();
        let wait_ms = |(sent, all): &(Instant, Vec<Instant>)| {
            all.get(usize::from(acks) - 1)
                .map_or(f64::INFINITY, |at| (*at - *sent).as_secs_f64() * 1e3)
        };
        let mut waits: Vec<_> = state.blocks.iter().rev().take(count).map(wait_ms).collect();
        waits.sort_by(f64::total_cmp);
        let [p50, p99, most] = [count / 2, count * 99 / 100, count - 1].map(|at| waits[at]);
        format!("{p50:.2}/{p99:.2}/{most:.1}")
    }
}

fn cpu_us() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it writes only `time`.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn start(id: NodeId, flags: &Flags, keys: &Path) -> Arc<Node> {
    let address = |id: NodeId| format!("127.0.0.{}:{}", id + 1, flags.port + id);
    let members = Members((0..flags.members).map(|id| Member::new(id, address(id))).collect());
    let credentials = Authority::load(keys).unwrap().issue(id).unwrap();
    let options =
        Options { id, listen: address(id), members, credentials, genesis: Default::default() };
    let (late, delayed): (_, Vec<_>) = (0..flags.members).map(|_| mpsc::channel()).unzip();
    let transport = Transport::new(flags.way, id, flags.members);
    let node = Arc::new(Node {
        id,
        flags: flags.clone(),
        peers: Peers::start(options).unwrap(),
        started: Instant::now(),
        state: Mutex::new(State { transport, alarm_us: 0, sent_bytes: 0, blocks: Vec::new() }),
        timer: Condvar::new(),
        pattern: (8..flags.block_kib << 10).map(|at| (at % 251) as u8).collect(),
        late,
    });
    for channel in [Channel::Control, Channel::Entries] {
        let handler = node.clone();
        node.peers.on(channel, move |from, incoming| match incoming {
            Incoming::Message(ack) if channel == Channel::Control => handler.on_ack(ack),
            Incoming::Message(frame) => {
                handler.step(&mut handler.state.lock(), |transport, now_us| {
                    transport.receive(now_us, from, frame);
                })
            }
            Incoming::LinkReset => {}
        });
    }
    let timer = node.clone();
    std::thread::spawn(move || timer.run_timer());
    for (delayed, to) in delayed.into_iter().zip(0..) {
        let peers = node.peers.clone();
        std::thread::spawn(move || {
            for (due, channel, frame) in delayed {
                sleep(due.saturating_duration_since(Instant::now()));
                peers.send(to, channel, frame);
            }
        });
    }
    node
}

/// Returns the node, the blocks measured, its µs of CPU for each, and the copies that it sent of each.
fn run(id: NodeId, flags: &Flags, keys: &Path) -> (Arc<Node>, usize, f64, f64) {
    let node = start(id, flags, keys);
    sleep(WARM_UP / 2);
    node.pass(WARM_UP / 2);
    let (cpu_before, bytes_before) = (cpu_us(), node.state.lock().sent_bytes);
    let count = node.pass(Duration::from_secs(flags.seconds));
    let (cpu, bytes) = (cpu_us() - cpu_before, node.state.lock().sent_bytes - bytes_before);
    sleep(Duration::from_millis(300));
    (node, count, cpu / count as f64, bytes as f64 / (count * (flags.block_kib << 10)) as f64)
}

fn main() {
    let flags = Flags::parse();
    if let (Some(id), Some(keys)) = (flags.node, &flags.keys) {
        return println!("{}", run(id, &flags, keys).2);
    }
    let keys = tempfile::tempdir().unwrap();
    Authority::generate().unwrap().save(keys.path()).unwrap();
    let spawn = |id: NodeId| {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(std::env::args().skip(1)).args(["--node", &id.to_string(), "--keys"]);
        command.arg(keys.path()).stdout(Stdio::piped()).spawn().unwrap()
    };
    let children: Vec<_> = (1..flags.members).map(spawn).collect();
    let (leader, count, leader_us, copies) = run(0, &flags, keys.path());
    let output = |child: std::process::Child| child.wait_with_output().unwrap().stdout;
    let parse = |bytes| String::from_utf8(bytes).unwrap().trim().parse::<f64>().unwrap();
    let follower_us =
        children.into_iter().map(output).map(parse).sum::<f64>() / f64::from(flags.members - 1);
    println!(
        "{:8} {copies:.2} copies; µs a block: leader {leader_us:.0}, a follower {follower_us:.0}; \
         ms p50/p99/most: majority {}, all {}",
        format!("{:?}", flags.way),
        leader.latency(count, flags.members / 2),
        leader.latency(count, flags.members - 1 - flags.silent),
    );
}
