//! One log on a simulated volume, against a list of what it has acknowledged. The process may die between
//! any two calls, also while it opens or repairs the log.
//!
//! `SEEDS=0..100000 cargo test -p forewarn-log --test storms`

use std::path::Path;

use forewarn_consensus::LogWrite;
use forewarn_disk::simulated::{Faults, Memory, Tearing};
use forewarn_log::{Log, LogReader, LogWriter, Remains, Result};
use forewarn_types::{Entry, LogId, Payload};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

const DIR: &str = "/log";

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Harm {
    /// Kills, power cuts as on ext4, and a full or read-only volume.
    Crashes,
    /// Also failed syncs, and writes that reach the device in any order.
    Tears,
    /// Also flipped bits, in any file.
    Rot,
}

struct Storm {
    rng: SmallRng,
    harm: Harm,
    memory: Memory,
    /// What has been acknowledged, or shown by a start.
    entries: Vec<Entry>,
    term: u64,
    committed: u64,
    /// How far the commit mark was when it was last synced.
    marked: u64,
    /// It failed, so it may have happened in part.
    unfinished: Option<LogWrite>,
    /// The log before each truncation since the last append. No acknowledgement rests on those yet.
    uncut: Vec<Vec<Entry>>,
    /// Never used for two different entries at one index.
    entry_term: u64,
}

impl Storm {
    fn run(seed: u64, harm: Harm) {
        let (rng, memory) = (SmallRng::seed_from_u64(seed), Memory::new(seed));
        let (entries, term, committed, unfinished) = (Vec::new(), 0, 0, None);
        println!("seed {seed}");
        Log::create_on(DIR.as_ref(), &memory.disk(), None).unwrap();
        let mut storm = Self {
            rng,
            harm,
            memory,
            entries,
            term,
            committed,
            unfinished,
            uncut: vec![],
            marked: 0,
            entry_term: 1,
        };
        for _ in 0..12 {
            let (mut writer, reader) = storm.start();
            for _ in 0..storm.rng.random_range(0..12) {
                storm.threaten();
                storm.write(&mut writer, &reader);
            }
            storm.crash();
            if harm == Harm::Rot {
                (0..storm.rng.random_range(0..4)).for_each(|_| storm.flip());
            }
        }
    }

    fn threaten(&mut self) {
        let mut faults = Faults::default();
        match self.rng.random_range(0..12) {
            0 | 1 => {
                self.memory.kill_after(self.rng.random_range(0..30) >> self.rng.random_range(0..4))
            }
            2 => faults.room_bytes = Some(self.rng.random_range(0..3) * 700),
            3 => faults.is_read_only = true,
            4 | 5 => faults.fails_syncs = self.harm >= Harm::Tears,
            _ => {}
        }
        self.memory.set_faults(faults);
    }

    fn crash(&mut self) {
        let how = self.rng.random_range(0..3);
        match how {
            0 => self.memory.restart(),
            1 if self.harm >= Harm::Tears => self.memory.cut_power(Tearing::Unordered),
            _ => self.memory.cut_power(Tearing::Ordered),
        }
        let disk = self.memory.disk();
        let size = |name| disk.volume().stat(&Path::new(DIR).join(name)).unwrap().unwrap().bytes;
        let names = disk.volume().list(DIR.as_ref()).unwrap();
        println!("crash {how}: {:?}", Vec::from_iter(names.iter().map(|it| (it, size(it)))));
    }

    /// Mostly in the last files, which a start reads.
    fn flip(&mut self) {
        let disk = self.memory.disk();
        let names = disk.volume().list(DIR.as_ref()).unwrap();
        let first = names.len().saturating_sub(self.rng.random_range(3..8));
        let path = Path::new(DIR).join(names[first..].choose(&mut self.rng).unwrap());
        if let bytes @ 1.. = disk.volume().stat(&path).unwrap().unwrap().bytes {
            // A file with another version in its magic and no sound record is refused, and not repaired.
            let offset = Some(self.rng.random_range(0..bytes)).filter(|at| *at != 7).unwrap_or(0);
            println!("flip {path:?} at {offset}");
            self.memory.flip_bit(&path, offset);
        }
    }

    fn write(&mut self, writer: &mut LogWriter, reader: &LogReader) {
        if let Some(mark) = reader.commit_mark()
            && self.rng.random()
            && reader.sync_commit_mark().is_ok()
        {
            self.marked = mark.index;
        }
        let write = self.unfinished.take().unwrap_or_else(|| self.draw_write());
        match &write {
            LogWrite::Append(entries) => {
                println!("append {} from {:?}", entries.len(), entries[0].id)
            }
            write => println!("{write:?}"),
        }
        if let Err(error) = writer.apply(&write) {
            self.assert_is_excused(&error);
            self.unfinished = Some(write);
            return;
        }
        match write {
            LogWrite::Term(term) => self.term = term,
            LogWrite::TruncateAfter(index) => {
                self.uncut.push(self.entries.clone());
                self.entries.truncate(index as usize);
            }
            LogWrite::Append(entries) => {
                self.uncut.clear();
                self.entries.extend(entries);
            }
            _ => unreachable!(),
        }
        if self.rng.random_ratio(1, 4) {
            self.committed = self.rng.random_range(self.committed..=self.entries.len() as u64);
            let _ = reader.set_commit_mark(self.committed);
        }
    }

    fn draw_write(&mut self) -> LogWrite {
        let end = self.entries.len() as u64;
        match self.rng.random_range(0..8) {
            0 => LogWrite::Term(self.term + 1),
            1 => {
                self.entry_term += 1;
                LogWrite::TruncateAfter(self.rng.random_range(self.committed..=end))
            }
            _ => LogWrite::Append(Vec::from_iter(
                (end + 1..=end + self.rng.random_range(1..4)).map(|index| {
                    let bytes = vec![self.rng.random(); self.rng.random_range(0..2_000)].into();
                    let id = LogId { term: self.entry_term, index };
                    Entry { id, payload: Payload::Block { number: index, bytes } }
                }),
            )),
        }
    }

    fn start(&mut self) -> (LogWriter, LogReader) {
        let (mut kept, mut possible) = (self.entries.len(), self.entries.clone());
        match self.unfinished.take() {
            Some(LogWrite::Append(entries)) => possible.extend(entries),
            Some(LogWrite::TruncateAfter(index)) => kept = index as usize,
            _ => {}
        }
        let (writer, reader) = loop {
            self.threaten();
            match self.open_and_repair(&possible, kept as u64) {
                Ok(opened) if !self.memory.is_dead() => break opened,
                Ok(_) => {}
                Err(error) => self.assert_is_excused(&error),
            }
            self.crash();
        };
        self.memory.restart();
        self.memory.set_faults(Faults::default());
        reader.verify().unwrap();
        let read = |index| reader.entries(index, 1).unwrap().remove(0);
        self.entries = (1..=reader.end().index).map(read).collect();
        let uncut = self.uncut.iter().filter(|_| self.harm > Harm::Crashes);
        let is_true = uncut.chain([&possible]).any(|it| it.starts_with(&self.entries));
        assert!(is_true, "it serves an entry that it should not have");

        let (disk, mark) = (self.memory.disk(), Log::record_file(DIR.as_ref()));
        let admits_loss = disk.volume().exists(&mark).unwrap();
        println!(
            "started at {}, marked {:?}, {admits_loss}",
            self.entries.len(),
            reader.commit_mark()
        );
        let is_whole = self.entries.len() >= kept;
        assert!(is_whole || admits_loss && self.harm == Harm::Rot, "it lost acknowledged entries");
        assert!(!admits_loss || self.harm > Harm::Crashes, "a mere crash cost the disk its vote");
        let marked = reader.commit_mark().unwrap_or_default().index;
        assert!(marked >= self.marked || self.harm == Harm::Rot, "the commit mark went back");
        assert!(writer.term() >= self.term || self.harm == Harm::Rot, "the term went back");
        disk.volume().remove_file(&mark).and_then(|()| disk.sync_dir(DIR)).unwrap();
        self.committed = self.committed.min(self.entries.len() as u64);
        self.entry_term += 1;
        (writer, reader)
    }

    /// From a peer that has all `entries`. A torn truncation may have left a hole past those that it `kept`.
    fn open_and_repair(&self, entries: &[Entry], kept: u64) -> Result<(LogWriter, LogReader)> {
        let (mut writer, reader) = Log::salvage(DIR.as_ref(), self.memory.disk())?;
        writer.set_segment_bytes(6_000);
        let mut remains = Remains::open(&reader)?;
        let is_torn = self.harm == Harm::Tears && kept < entries.len() as u64;
        assert!(
            remains.is_claim_met() || is_torn || self.harm == Harm::Rot,
            "it needs a peer without damage"
        );
        while !remains.is_claim_met() {
            let next =
                entries.get(reader.end().index as usize).expect("it claims what it never had");
            let own = remains.entries(next.id, 1)?;
            assert!(own.first().is_none_or(|it| it == next), "its remains hold a false entry");
            writer.append(std::slice::from_ref(next))?;
        }
        remains.discard()?;
        for first in reader.segments() {
            if let Err(error) = reader.verify_segment(first, drop) {
                assert!(self.harm == Harm::Rot || self.memory.is_dead(), "{error}");
                reader.repair(first, |index| Ok(entries[index as usize - 1..].into()))?;
            }
        }
        Ok((writer, reader))
    }

    fn assert_is_excused(&self, error: &forewarn_log::Error) {
        println!("  {error}");
        assert!(self.memory.is_dead() || self.memory.faults() != Faults::default(), "{error}");
    }
}

fn check_seeds(harm: Harm) {
    let seeds = std::env::var("SEEDS").unwrap_or("0..2000".into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is FIRST..END");
    let fails = |seed: &u64| std::panic::catch_unwind(|| Storm::run(*seed, harm)).is_err();
    let failed = Vec::from_iter((first.parse().unwrap()..end.parse().unwrap()).filter(fails));
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}

#[test]
fn crashes_and_a_full_disk_lose_nothing_and_leave_the_disk_its_vote() {
    check_seeds(Harm::Crashes);
}

#[test]
fn torn_writes_and_failed_syncs_lose_nothing_that_was_acknowledged() {
    check_seeds(Harm::Tears);
}

#[test]
fn flipped_bits_are_never_served_and_never_hide_a_loss() {
    check_seeds(Harm::Rot);
}

/// `bug` is named as its file in `journal/bugs`. The seed that catches it must pass without it.
fn assert_found(bug: &'static str, harm: Harm, complaint: &str) {
    let complains = |seed: &u64| {
        let panic = std::panic::catch_unwind(|| Storm::run(*seed, harm)).err();
        panic.is_some_and(|it| it.downcast_ref::<&str>().is_some_and(|it| *it == complaint))
    };
    forewarn_types::PLANTED_HERE.set(bug);
    let seed = (0..20_000).find(complains).expect("no seed caught the bug");
    forewarn_types::PLANTED_HERE.set("");
    Storm::run(seed, harm);
    println!("caught by seed {seed}: {complaint}");
}

#[test]
fn a_failed_sync_that_the_next_run_takes_over_is_found() {
    assert_found("failed-sync-is-taken-over", Harm::Tears, "it lost acknowledged entries");
}

#[test]
fn a_failed_sync_that_is_tried_again_and_believed_is_found() {
    assert_found("failed-sync-is-believed", Harm::Tears, "the commit mark went back");
}

#[test]
fn a_stale_draft_that_hides_a_lost_write_is_found() {
    assert_found("stale-draft-hides-a-lost-write", Harm::Rot, "it lost acknowledged entries");
}
