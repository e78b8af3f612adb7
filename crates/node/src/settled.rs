//! What a node has long known, kept for its next run, outside `data/`.
//!
//! A repeated call gets the original answer once its node has known of the commit for 2 s. So the node
//! notes the newest such block. That stays true however old the note is, and needs no clock. But an old
//! one leaves more repeats undated, so each is synced. Its hash shows a note that is torn, or from a chain that
//! a restore has since replaced. A node that has rejoined may lack that block, so a second line ties the
//! number to the cluster and its last break: between breaks, no committed block is replaced.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use forewarn_ledger::Ledger;
use forewarn_types::{LogId, Niceness};

use crate::note_file;
use crate::router::Router;

const INTERVAL: Duration = Duration::from_millis(250);

/// For a node that has just caught up: gives its gateway the last note, and from then on writes new ones.
pub(crate) fn resume(
    path: PathBuf,
    (cluster, last_break): (&str, LogId),
    ledger: Ledger,
    router: Arc<Router>,
    is_restarting: Arc<AtomicBool>,
) -> io::Result<()> {
    let chain = format!("{} {} {cluster}", last_break.term, last_break.index);
    let mut noted = recall(&path, &chain, &ledger).unwrap_or(0);
    router.gateway().caught_up(noted);
    let keep = move || {
        Niceness::Upkeep.set();
        let (mut has_warned, mut is_first) = (false, true);
        loop {
            thread::sleep(INTERVAL);
            let number = router.gateway().settled().min(ledger.head_number());
            // Calls now wait in the socket. The next run would take them for later than they were.
            if is_restarting.load(Ordering::Relaxed) {
                return;
            }
            let Some(text) = (number > noted).then(|| note(&ledger, number)).flatten() else {
                continue;
            };
            match write(&path, &(text + &tie(&chain, number)), is_first) {
                Ok(()) => (noted, is_first) = (number, false),
                Err(_) if std::mem::replace(&mut has_warned, true) => {}
                Err(error) => tracing::warn!("cannot write {}: {error}", path.display()),
            }
        }
    };
    thread::Builder::new().name("settled".into()).spawn(keep).map(drop)
}

/// A run's first note may make the file.
fn write(path: &Path, text: &str, is_first: bool) -> io::Result<()> {
    note_file::overwrite(path, text)?.sync_data()?;
    path.parent().filter(|_| is_first).map_or(Ok(()), |dir| File::open(dir)?.sync_all())
}

fn recall(path: &Path, chain: &str, ledger: &Ledger) -> Option<u64> {
    let text = note_file::read(path).ok()?;
    let number = text.split_once(' ')?.0.parse().ok()?;
    let is_sound = match note(ledger, number) {
        Some(note) => text.starts_with(&note),
        None => number <= ledger.head_number() && text.contains(&tie(chain, number)),
    };
    is_sound.then_some(number)
}

/// A note's second line.
fn tie(chain: &str, number: u64) -> String {
    format!("{}\n", blake3::hash(format!("{number} {chain}").as_bytes()))
}

/// Always of one length.
fn note(ledger: &Ledger, number: u64) -> Option<String> {
    let hash = ledger.block_hash(number).or_else(|| Some(ledger.block(number).ok()??.hash))?;
    Some(format!("{number:020} {hash}\n"))
}
