//! Feeds a tape to a leader, and times the last two thirds of it.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::Seek;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender};
use forewarn_block::Block;
use forewarn_disk::{Disk, DiskModel};
use forewarn_evm::Programs;
use forewarn_leader::drive::{Cluster, LeaderDriver, LeaderOptions};
use forewarn_ledger::Ledger;
use forewarn_protocol::{Message, Reply};
use forewarn_state::Usage;
use forewarn_types::wire::Wire;
use forewarn_types::{Niceness, NodeId, Warming};
use forewarn_warm::Lessons;
use parking_lot::Mutex;

use crate::check::{self, Summary};
use crate::{FOLLOWERS, TERM, fresh_ledger, tape};

/// From a block's proposal until it has passed.
const COMMIT_DELAY: Duration = Duration::from_millis(12);
/// As many transactions may be undecided as were applied in so long, within limits. The leader then refuses
/// none for load, which would leave gaps in the tape's nonces.
const UNDER_WAY_TIME: Duration = Duration::from_millis(150);
const UNDER_WAY_MESSAGES: [u64; 2] = [20, 250];
/// The rates of the tape's first twentieth, while programs are learnt, and until the timing begins.
const FIRST_RATES: [f64; 2] = [15_000.0, 60_000.0];

enum Proposal {
    Block(u64),
    Blank(Box<dyn FnOnce() + Send>),
    End,
}

/// The rest of the cluster.
struct Others {
    /// The recorded chain's, so that contracts behave as they did there.
    time_ms: AtomicU64,
    proposals: Sender<(Instant, Proposal)>,
    blocks: Mutex<Vec<Bytes>>,
    applied: AtomicU64,
    refused: AtomicU64,
}

impl Cluster for Others {
    fn time_ms(&self) -> Option<u64> {
        Some(self.time_ms.load(Relaxed)).filter(|time| *time > 0)
    }

    fn is_halted(&self) -> bool {
        false
    }

    fn id(&self) -> NodeId {
        0
    }

    fn members(&self) -> Vec<NodeId> {
        [0].into_iter().chain(FOLLOWERS).collect()
    }

    fn checkers(&self) -> Vec<NodeId> {
        FOLLOWERS.into()
    }

    fn propose(&self, block: &Arc<Block>, bytes: Bytes) {
        self.blocks.lock().push(bytes);
        let _ = self.proposals.send((Instant::now(), Proposal::Block(block.number())));
    }

    fn confirm(&self, done: Box<dyn FnOnce() + Send>) {
        let _ = self.proposals.send((Instant::now(), Proposal::Blank(done)));
    }

    fn when_current(&self, done: Box<dyn FnOnce() + Send>) {
        self.confirm(done);
    }

    fn send(&self, _: NodeId, message: Message) {
        if let Message::Downward(message) = message {
            let refusals = message.replies.iter().filter(|(_, reply)| *reply != Reply::Admitted);
            self.refused.fetch_add(refusals.count() as u64, Relaxed);
        }
    }
}

/// Each time begins at the genesis, with the programs that the earlier ones have learnt.
pub fn play(data: &Path, tape: &Path, rate: f64, times: u32) -> Result<()> {
    let lessons = Lessons::new(Programs::spawn(&forewarn_ledger::read_genesis(data)?.spec)?);
    let mut blocks = Vec::new();
    for _ in 0..times {
        blocks = play_once(data, tape, rate, lessons.clone())?;
    }
    let Summary { transactions, gas, chained_gas } = check::replay(data, &blocks)?;
    let chained = 100 * chained_gas / gas.max(1);
    println!(
        "{transactions} results agree with revm's; {chained}% of a block's gas is one dependent chain"
    );
    Ok(())
}

fn play_once(data: &Path, tape: &Path, rate: f64, lessons: Lessons) -> Result<Vec<Bytes>> {
    let disk = Disk::new(DiskModel::Io2)?;
    let (_dir, ledger) = fresh_ledger(data, &disk)?;
    let (proposals, proposed) = crossbeam_channel::unbounded();
    let (time_ms, blocks, applied, refused) = Default::default();
    let others = Arc::new(Others { time_ms, proposals, blocks, applied, refused });
    let options = LeaderOptions {
        term: TERM,
        warming: Warming::Hints,
        min_block_interval: Duration::ZERO,
        workers: 8,
        capacity: 0,
        lessons,
        barred: Vec::new(),
    };
    let leader = LeaderDriver::start(options, ledger.clone(), ledger.tip()?, disk, others.clone())?;
    let (rig, mut tape) = (Arc::new(Rig { leader, ledger, others }), File::open(tape)?);
    let (applier, link) = (rig.clone(), rig.clone());
    let named = |name: &str| thread::Builder::new().name(name.into());
    let applier = named("applier").spawn(move || {
        if let Err(error) = applier.apply(&proposed) {
            eprintln!("{error:#}");
            std::process::exit(1);
        }
    })?;
    let link = named("link-in").spawn(move || link.feed(&mut tape, rate))?;
    let [before, after] = link.join().expect("it does not panic")?;
    rig.leader.stop();
    let _ = rig.others.proposals.send((Instant::now(), Proposal::End));
    applier.join().expect("it does not panic");
    after.print_since(&before);
    println!("{} refused", rig.others.refused.load(Relaxed));
    Ok(std::mem::take(&mut rig.others.blocks.lock()))
}

struct Rig {
    leader: LeaderDriver,
    ledger: Ledger,
    others: Arc<Others>,
}

impl Rig {
    fn apply(&self, proposed: &Receiver<(Instant, Proposal)>) -> Result<()> {
        Niceness::Pipeline.set();
        for (at, proposal) in proposed {
            sleep(COMMIT_DELAY.saturating_sub(at.elapsed()));
            match proposal {
                Proposal::End => break,
                Proposal::Blank(done) => done(),
                Proposal::Block(number) => {
                    let block = self.leader.sealed(number).context("a block is lost")?;
                    let stale = self.ledger.state().contradiction(&block.writes);
                    ensure!(stale.is_none(), "block {number} has a wrong old value");
                    let count = block.transactions.len() as u64;
                    tape::apply(&self.ledger, block)?;
                    self.leader.applied(number);
                    self.others.applied.fetch_add(count, Relaxed);
                }
            }
        }
        Ok(())
    }

    fn feed(&self, tape: &mut File, rate: f64) -> Result<[Reading; 2]> {
        Niceness::Urgent.set();
        let Others { time_ms, applied, refused, .. } = &*self.others;
        let (length, mut due, mut sent, mut first) =
            (tape.metadata()?.len(), Instant::now(), 0, None);
        let mut progress = VecDeque::new();
        while let Some(frame) = tape::read(tape) {
            let Message::Upward(upward) = Message::from_bytes(&frame.message)? else {
                bail!("the tape has a message that is not a gateway's");
            };
            let position = tape.stream_position()?;
            if first.is_none() && position > length / 3 {
                eprintln!("timing");
                first = Some(self.read(position)?);
            }
            let easy = FIRST_RATES[usize::from(position > length / 20)];
            let pace = if first.is_some() { rate } else { rate.min(easy) };
            due = due.max(Instant::now() - COMMIT_DELAY)
                + Duration::from_secs_f64(upward.forwards.len() as f64 / pace);
            sent += upward.forwards.len() as u64;
            progress.push_back((Instant::now(), applied.load(Relaxed)));
            while progress.pop_front_if(|(at, _)| at.elapsed() > UNDER_WAY_TIME).is_some() {}
            let lately = progress.front().map_or(0, |(_, then)| applied.load(Relaxed) - then);
            let [least, most] = UNDER_WAY_MESSAGES.map(|it| it * upward.forwards.len() as u64);
            let most = lately.clamp(least, most);
            while Instant::now() < due
                || sent > applied.load(Relaxed) + refused.load(Relaxed) + most
            {
                sleep(Duration::from_micros(400));
            }
            time_ms.store(frame.time_ms, Relaxed);
            self.leader.hear(frame.from, upward);
        }
        Ok([first.context("the tape is empty")?, self.read(length)?])
    }

    fn read(&self, bytes_in: u64) -> Result<Reading> {
        let mut nanos = BTreeMap::new();
        for task in fs::read_dir("/proc/self/task")?.flatten() {
            // A thread may have ended since.
            let read = |name| fs::read_to_string(task.path().join(name)).unwrap_or_default();
            let name = read("comm").trim_end_matches(|it: char| !it.is_alphabetic()).to_owned();
            let ran = read("schedstat").split(' ').next().and_then(|it| it.parse().ok());
            *nanos.entry(name).or_default() += ran.unwrap_or(0.0);
        }
        let (blocks, usage) = (self.others.blocks.lock(), self.ledger.state().usage());
        let bytes = [bytes_in, blocks.iter().map(|block| block.len() as u64).sum()];
        let (at, transactions) = (Instant::now(), self.others.applied.load(Relaxed));
        Ok(Reading { at, transactions, blocks: blocks.len(), bytes, usage, nanos })
    }
}

struct Reading {
    at: Instant,
    transactions: u64,
    blocks: usize,
    /// Of messages, and of blocks.
    bytes: [u64; 2],
    usage: Usage,
    /// By kind of thread.
    nanos: BTreeMap<String, f64>,
}

impl Reading {
    fn print_since(&self, before: &Self) {
        let count = (self.transactions - before.transactions) as f64;
        let each = |of: fn(&Self) -> u64| (of(self) - of(before)) as f64 / count;
        let mut micros = Vec::from_iter(self.nanos.iter().map(|(name, nanos)| {
            (name, (nanos - before.nanos.get(name).unwrap_or(&0.0)).max(0.0) / 1e3 / count)
        }));
        micros.sort_by(|a, b| b.1.total_cmp(&a.1));
        let total: f64 = micros.iter().map(|(_, micros)| micros).sum();
        let shown =
            micros.iter().filter(|it| it.1 >= 0.1).map(|(name, it)| format!("{name} {it:.1}"));
        let rate = count / (self.at - before.at).as_secs_f64();
        println!("{rate:.0} a second, {total:.1} µs = {}", Vec::from_iter(shown).join(", "));
        println!(
            "{:.0} in a block; each {:.0} bytes in, {:.0} out, {:.2} witnesses, {:.2} disk reads",
            count / (self.blocks - before.blocks) as f64,
            each(|it| it.bytes[0]),
            each(|it| it.bytes[1]),
            each(|it| it.usage.witness_fills),
            each(|it| it.usage.disk_fills),
        );
    }
}
