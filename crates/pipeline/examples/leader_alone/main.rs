//! Runs a real leader and its ledger alone, and gives each thread's CPU for a transaction.
//!
//! ```text
//! leader_alone record DATA TAPE
//! leader_alone play DATA TAPE [RATE [TIMES]]
//! ```
//!
//! `DATA` is a stopped node's `data/`, such as one that `forewarn bench --keep` leaves. `record` hints its
//! chain's transactions again, and writes the messages that eight followers would send. `play` gives those
//! to a leader on the same genesis, at `RATE` a second or as fast as it takes them. Plain revm then
//! executes every block again. There are no links and no log. A second time, as with `inf 2`, shows a
//! leader that has its programs already.

mod check;
mod play;
mod tape;

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use forewarn_disk::Disk;
use forewarn_ledger::{Folders, Ledger, Options};
use forewarn_log::Log;
use forewarn_state::Urgency;
use forewarn_store::Checkpoint;
use forewarn_types::{Member, Members, NodeId};
use tempfile::TempDir;

#[global_allocator]
static ALLOCATOR: forewarn_heap::Allocator = forewarn_heap::Allocator;

const FOLLOWERS: [NodeId; 8] = [1, 2, 3, 4, 5, 6, 7, 8];
const TERM: u64 = 1;
/// For a state of a gigabyte or two.
const CACHE_BYTES: usize = 128 << 20;

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    // The rig keeps more than a node does, which must not make the heap return memory eagerly.
    forewarn_heap::watch(1 << 40)?;
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["record", data, tape] => tape::record(data.as_ref(), tape.as_ref()),
        ["play", data, tape] => play::play(data.as_ref(), tape.as_ref(), f64::INFINITY, 1),
        ["play", data, tape, rate] => play::play(data.as_ref(), tape.as_ref(), rate.parse()?, 1),
        ["play", data, tape, rate, times] => {
            play::play(data.as_ref(), tape.as_ref(), rate.parse()?, times.parse()?)
        }
        _ => bail!("usage: leader_alone record DATA TAPE | play DATA TAPE [RATE [TIMES]]"),
    }
}

/// A data folder beside `data`, with only its genesis.
fn copy_genesis(data: &Path) -> Result<TempDir> {
    let dir = tempfile::tempdir_in(data.parent().context("DATA has no parent")?)?;
    Checkpoint::link(&Folders::new(data).genesis, &Folders::new(dir.path()).genesis)?;
    Ok(dir)
}

/// A ledger that can check witnesses, at the genesis of `data`.
fn fresh_ledger(data: &Path, disk: &Disk) -> Result<(TempDir, Ledger)> {
    let dir = copy_genesis(data)?;
    let folders = Folders::new(dir.path());
    let members = Members([Member::new(0, "alone.invalid:1".into())].into_iter().collect());
    forewarn_ledger::create(dir.path(), &forewarn_ledger::read_genesis(data)?, &members)?;
    let options =
        Options { cache_bytes: CACHE_BYTES, sums_bytes_max: CACHE_BYTES / 4, ..Options::default() };
    let log = Log::read_only(&folders.log, disk.clone())?;
    let ledger = Ledger::open(dir.path(), disk.clone(), log, options)?;
    while ledger.state().bucket_bits().is_none() {
        ledger.state().hurry_sums(Urgency::Now);
        std::thread::sleep(Duration::from_millis(10));
    }
    Ok((dir, ledger))
}
