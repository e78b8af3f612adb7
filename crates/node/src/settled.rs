//! What a node has known, and since when, kept for its next run, outside `data/`.
//!
//! A repeated call gets the original answer once its node has known of the commit for 2 s. The note's first
//! line has the newest such block, which needs no clock. Its second has later ones with their times, so their
//! 2 s run on while the node is down. Both stay true however old the note is. A block's hash shows if it is torn,
//! or from a chain that has since been replaced.
//!
//! The last run may have shown clients blocks that it never noted. Their repeats could not be dated for 2 s, so the
//! node serves only then. A third line says that it is restarting in place, and so misses none.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use alloy_primitives::B256;
use forewarn_gateway::REPEAT_WINDOW;
use forewarn_ledger::Ledger;
use forewarn_types::{Moment, Niceness};

use crate::router::Router;
use crate::{machine, note_file};

/// A process that is killed forgets this much.
const INTERVAL: Duration = Duration::from_millis(25);
/// A machine that loses its power forgets this much. The note has one block for each such span.
const STRIDE_MS: u64 = 250;
const WINDOW_MS: u64 = REPEAT_WINDOW.as_millis() as u64;
/// A call is dated up to about 10 ms early.
const DATING_DOUBT: Duration = Duration::from_millis(50);
/// Empty blocks that a start looks past: those of two idle minutes.
const LOOKS_MAX: usize = 128;
const RESTARTING: &str = "restarting";

/// A block's number and hash.
type Name = (u64, B256);

#[derive(Clone, Debug, Default, PartialEq)]
struct Note {
    /// While the run still read calls. Those that it left in its socket came later, whatever they seem to have.
    settled: Name,
    /// Oldest first, each with when it settles, by the steady clock.
    later: Vec<(Name, u64)>,
    is_restarting: bool,
}

impl Note {
    fn learn(&mut self, block: Name, now_ms: u64) {
        if block != self.later.last().map_or(self.settled, |it| it.0) {
            let settles = now_ms + 1 + WINDOW_MS;
            self.later.pop_if(|(_, last)| *last / STRIDE_MS == settles / STRIDE_MS);
            self.later.push((block, settles));
        }
    }

    fn settle(&mut self, now_ms: u64) {
        let due = self.later.partition_point(|(_, settles)| *settles <= now_ms);
        self.settled = self.later.drain(..due).next_back().map_or(self.settled, |it| it.0);
    }

    fn text(&self, boot: &str, now: Moment) -> String {
        let ((number, hash), later) =
            (self.settled, serde_json::json!([boot, now.origin_ms(), self.later]).to_string());
        let state = if self.is_restarting { RESTARTING } else { "running" };
        format!("{number:020} {hash}\n{} {later}\n{state}\n", blake3::hash(later.as_bytes()))
    }

    fn parse(text: &str, boot: &str, now: Moment) -> Self {
        let line = |at| text.lines().nth(at)?.split_once(' ');
        let settled = line(0).and_then(|(number, hash)| number.parse().ok().zip(hash.parse().ok()));
        let sound = line(1).filter(|(sum, it)| *sum == &*blake3::hash(it.as_bytes()).to_hex());
        let (its_boot, origin_ms, mut later): (String, i64, Vec<(Name, u64)>) =
            sound.and_then(|(_, it)| serde_json::from_str(it).ok()).unwrap_or_default();
        for (_, settles) in &mut later {
            if its_boot != boot || boot.is_empty() {
                // It was known before this boot, unless the volume has moved. Then the wall clock says so.
                let by_wall = settles.saturating_add_signed(origin_ms - now.origin_ms());
                *settles = by_wall.max(WINDOW_MS);
            }
            *settles = (*settles).min(now.steady_ms + 1 + WINDOW_MS);
        }
        let is_restarting = its_boot == boot && text.lines().nth(2) == Some(RESTARTING);
        Self { settled: settled.unwrap_or_default(), later, is_restarting }
    }

    /// Whether the last run may have known of a transaction in the `ledger` that this does not cover.
    fn may_miss_any(&self, ledger: &Ledger) -> bool {
        let noted = self.later.last().map_or(self.settled, |it| it.0);
        let blocks = (1..=ledger.head_number()).rev().map(|number| ledger.block(number).ok()?);
        for (looked, block) in blocks.enumerate() {
            match block.filter(|_| looked < LOOKS_MAX) {
                Some(block) if (block.number(), block.hash) == noted => return false,
                Some(block) if block.transactions.is_empty() => {}
                _ => return true,
            }
        }
        false
    }
}

/// For a node that has just caught up: gives its gateway the last note, and from then on writes new ones.
/// Returns how long the node must wait before it can date every repeat that it could have before.
pub(crate) fn resume(
    path: PathBuf,
    (router, ledger): (Arc<Router>, &Ledger),
    is_restarting: Arc<AtomicBool>,
) -> io::Result<Option<Duration>> {
    let (boot, text) = (machine::boot_id(), note_file::read(&path).unwrap_or_default());
    let mut note = Note::parse(&text, &boot, Moment::now());
    router.gateway().caught_up(note.settled, &note.later);
    let must_wait = !note.is_restarting && note.may_miss_any(ledger);
    let keep = move || {
        Niceness::Upkeep.set();
        let (mut written, mut synced, mut synced_ms) = (note.clone(), note.clone(), None);
        let mut has_warned = false;
        loop {
            thread::sleep(INTERVAL);
            // In this order, so that neither the block nor the restart is taken for later than it was.
            let (newest, now) = (router.gateway().newest(), Moment::now());
            note.is_restarting = is_restarting.load(Ordering::Relaxed);
            if !note.is_restarting {
                note.settle(now.steady_ms);
            }
            if newest.0 > 0 {
                note.learn(newest, now.steady_ms);
            }
            let syncs =
                note != synced && synced_ms.is_none_or(|at| now.steady_ms >= at + STRIDE_MS);
            if note == written && !syncs {
                continue;
            }
            let file = note_file::overwrite(&path, &note.text(&boot, now));
            match file
                .and_then(|it| if syncs { sync(&it, &path, synced_ms.is_none()) } else { Ok(()) })
            {
                Ok(()) if syncs => {
                    (written, synced, synced_ms) = (note.clone(), note.clone(), Some(now.steady_ms))
                }
                Ok(()) => written = note.clone(),
                Err(_) if std::mem::replace(&mut has_warned, true) => {}
                Err(error) => tracing::warn!("cannot write {}: {error}", path.display()),
            }
        }
    };
    thread::Builder::new().name("settled".into()).spawn(keep)?;
    Ok(must_wait.then_some(REPEAT_WINDOW + DATING_DOUBT))
}

/// A run's first note may have made the file.
fn sync(file: &File, path: &Path, is_first: bool) -> io::Result<()> {
    file.sync_data()?;
    path.parent().filter(|_| is_first).map_or(Ok(()), |dir| File::open(dir)?.sync_all())
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn at(wall_ms: u64, steady_ms: u64) -> Moment {
        Moment { wall_ms, steady_ms }
    }

    #[test]
    fn a_note_has_the_newest_block_and_settles_none_early_or_much_late() {
        let mut note = Note::default();
        for now_ms in (25..9000).step_by(25) {
            note.settle(now_ms);
            note.learn((now_ms, B256::ZERO), now_ms);
            assert!(note.later.len() <= 10 && note.later.last().unwrap().0.0 == now_ms);
            let age_ms = now_ms - note.settled.0;
            assert!(now_ms < 3000 || (WINDOW_MS..=WINDOW_MS + STRIDE_MS).contains(&age_ms));
        }
    }

    #[test]
    fn a_blocks_time_outlasts_a_restart_and_no_wrong_clock_shortens_it() {
        let mut note = Note::default();
        note.learn((7, B256::repeat_byte(7)), 49_999);
        let text = note.text("a", at(1_050_000, 50_000));
        let settles = |boot, now| Note::parse(&text, boot, now).later[0].1;
        assert_eq!(settles("a", at(9_000_000, 50_500)), 52_000);
        // After a reboot, with a wall clock that is ahead, and one that is behind.
        assert_eq!(settles("b", at(9_000_000, 500)), 2000);
        assert_eq!(settles("b", at(1000, 500)), 2501);
        // On a machine that has been up for longer.
        assert_eq!(settles("b", at(1_050_500, 800_500)), 802_000);

        let spoilt = text.replace("52000", "42000");
        assert_eq!(Note::parse(&spoilt, "a", at(1_050_000, 50_000)), Note::default());
    }
}
