//! The log through its public interface, on real files.

#![expect(
    clippy::disallowed_methods,
    clippy::disallowed_types,
    reason = "the tests damage real files"
)]

mod kinds;
mod links;
mod signs;
mod strangers;

use std::fs;
use std::path::{Path, PathBuf};

use forewarn_consensus::{Piece, Route};
use forewarn_disk::{Disk, DiskModel};
use forewarn_log::{Error, Log, LogReader, LogWriter, Remains};
use forewarn_types::{Entry, LogId, Member, Members, Payload, Position};
use proptest::prelude::*;
use tempfile::TempDir;

const SEGMENT_BYTES: u64 = 2000;

/// A log, and what it should hold.
struct Subject {
    dir: TempDir,
    disk: Disk,
    writer: LogWriter,
    reader: LogReader,
    expected: Vec<Entry>,
    /// Entries that it once had, and that a later term replaced.
    dead: Vec<Entry>,
}

fn members(count: u16) -> Members {
    Members((0..count).map(|id| Member::new(id, format!("host{id}:1"))).collect())
}

fn blocks(entries: &[Entry]) -> impl Iterator<Item = (u64, &bytes::Bytes)> {
    entries.iter().filter_map(|entry| match &entry.payload {
        Payload::Block { number, bytes } => Some((*number, bytes)),
        _ => None,
    })
}

fn flip(path: &Path, at: usize) {
    let mut bytes = fs::read(path).unwrap();
    let at = at % bytes.len();
    bytes[at] ^= 4;
    fs::write(path, bytes).unwrap();
}

fn record(offset: usize, body: &[u8]) -> Vec<u8> {
    let fields = [body.len() as u32, 0, crc32fast::hash(body)].map(u32::to_le_bytes).concat();
    let checksum = crc32fast::hash(&[&fields[..], &(offset as u64).to_le_bytes()].concat());
    [&fields[..], &checksum.to_le_bytes(), body].concat()
}

impl Subject {
    fn new() -> Self {
        let (dir, disk) = (TempDir::new().unwrap(), Disk::new(DiskModel::None).unwrap());
        Log::create(dir.path(), &members(4)).unwrap();
        let (mut writer, reader) = Log::open(dir.path(), disk.clone()).unwrap();
        writer.set_segment_bytes(SEGMENT_BYTES);
        let expected = reader.entries(1, 1).unwrap();
        Self { dir, disk, writer, reader, expected, dead: Vec::new() }
    }

    /// Several sealed segments, and an open one that holds several writes.
    fn filled() -> Self {
        let mut subject = Self::new();
        (0..23).for_each(|round| subject.append(1 + round / 8, &[150, 0, 200, 1]));
        subject
    }

    /// Size 0 is a no-op entry and 1 a change of members.
    fn append(&mut self, term: u64, sizes: &[usize]) {
        let first = self.expected.len();
        for &size in sizes {
            let id = LogId { term, index: self.expected.len() as u64 + 1 };
            let payload = match size {
                0 => Payload::NoOp,
                1 => Payload::Members(members(5)),
                _ => Payload::Block {
                    number: blocks(&self.expected).count() as u64 + 1,
                    bytes: vec![(term + id.index) as u8; size].into(),
                },
            };
            self.expected.push(Entry { id, payload });
        }
        self.writer.append(&self.expected[first..]).unwrap();
    }

    fn reopen(&mut self) {
        (self.writer, self.reader) = Log::open(self.dir.path(), self.disk.clone()).unwrap();
        self.writer.set_segment_bytes(SEGMENT_BYTES);
    }

    fn segments(&self) -> Vec<PathBuf> {
        let paths = fs::read_dir(self.dir.path()).unwrap().map(|name| name.unwrap().path());
        let mut paths: Vec<_> =
            paths.filter(|path| path.extension() == Some("log".as_ref())).collect();
        paths.sort();
        paths
    }

    fn repair(&self) {
        let fetch = |first: u64| Ok(self.expected[first as usize - 1..].to_vec());
        self.reader.repair(self.reader.damage().expect("damage was noted"), fetch).unwrap();
        assert_eq!(self.reader.damage(), None);
    }

    /// Starts as a node does, and returns how many entries had to come from a peer.
    fn salvage(&mut self) -> u64 {
        (self.writer, self.reader) = Log::salvage(self.dir.path(), self.disk.clone()).unwrap();
        let (mut remains, mut fetched) = (Remains::open(&self.reader).unwrap(), 0);
        let peer = Piece::from_iter(self.expected.iter().map(|entry| entry.id));
        while !remains.claim().is_met(&self.reader.shape()) {
            let (end, pieces) = (self.reader.end().index, [remains.pieces(), vec![peer.clone()]]);
            let next = &self.expected[end as usize..][..1];
            let Route { kept, runs } =
                remains.claim().route(&self.reader.shape(), 0, &pieces.concat());
            assert_eq!((kept, runs[0].term, runs[0].first), (end, next[0].id.term, end + 1));
            let mut own = remains.entries(next[0].id, 500).unwrap();
            for beyond in own.extract_if(.., |it| it.id.index > runs[0].last) {
                assert!(self.dead.contains(&beyond), "{:?} was never written", beyond.id);
            }
            fetched += u64::from(own.is_empty());
            self.writer.append(if own.is_empty() { next } else { &own }).unwrap();
        }
        remains.discard().unwrap();
        if self.reader.verify().is_err() {
            let fetch = |first: u64| Ok(self.expected[first as usize - 1..].to_vec());
            fetched += self.reader.repair(self.reader.damage().unwrap(), fetch).unwrap();
        }
        fetched
    }

    fn check(&self) {
        let mut found = Vec::new();
        while let entries = self.reader.entries(found.len() as u64 + 1, 500).unwrap()
            && !entries.is_empty()
        {
            found.extend(entries);
        }
        assert_eq!(found, self.expected);
        let mut last = 0;
        for (number, bytes) in blocks(&self.expected) {
            assert_eq!(self.reader.block(number).unwrap(), bytes);
            last = number;
        }
        assert!(matches!(self.reader.block(last + 1), Err(Error::NoBlock(_))));
        assert_eq!(self.reader.end(), Position { index: found.len() as u64, block: last });
        let mut shape = forewarn_consensus::LogShape::default();
        found.iter().for_each(|entry| shape.push(entry));
        assert_eq!(self.reader.shape(), shape);
        self.reader.verify().unwrap();
    }
}

#[derive(Clone, Debug)]
enum Step {
    Append(Vec<usize>),
    Truncate(usize),
    Reopen,
}

fn step() -> impl Strategy<Value = Step> {
    let size = prop_oneof![0..2usize, 2..900usize];
    prop_oneof![
        5 => prop::collection::vec(size, 1..6).prop_map(Step::Append),
        1 => (0..20usize).prop_map(Step::Truncate),
        1 => Just(Step::Reopen),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(40))]

    #[test]
    fn it_holds_what_a_list_would(steps in prop::collection::vec(step(), 1..30)) {
        let (mut subject, mut term) = (Subject::new(), 1);
        for step in steps {
            match step {
                Step::Append(sizes) => subject.append(term, &sizes),
                Step::Truncate(count) => {
                    subject.check();
                    subject.expected.truncate(subject.expected.len().saturating_sub(count));
                    subject.writer.truncate_after(subject.expected.len() as u64).unwrap();
                    term += 1;
                }
                Step::Reopen => subject.reopen(),
            }
        }
        subject.check();
    }

    #[test]
    fn any_flipped_bit_is_found_never_served_and_repaired(file: usize, at: usize) {
        let mut subject = Subject::filled();
        let segments = subject.segments();
        flip(&segments[file % segments.len()], at);
        for (number, bytes) in blocks(&subject.expected) {
            match subject.reader.block(number) {
                Ok(found) => assert_eq!(found, bytes),
                Err(error) => assert!(matches!(error, Error::Damaged { .. }), "{error}"),
            }
        }
        assert!(matches!(subject.reader.verify(), Err(Error::Damaged { .. })));
        subject.repair();
        subject.check();
        subject.reopen();
        subject.check();
    }

    #[test]
    fn a_torn_last_write_is_cut_wherever_it_tore(at in 0..600usize, shortened: bool) {
        let mut subject = Subject::new();
        subject.append(1, &[100, 100]);
        let path = subject.segments().remove(0);
        let durable_bytes = fs::read(&path).unwrap().len();
        subject.append(1, &[200, 200, 200]);
        let mut bytes = fs::read(&path).unwrap();
        match shortened {
            true => bytes.truncate(durable_bytes + at),
            // Later records of the same write may have reached the disk whole.
            false => bytes[durable_bytes + at..][..20].fill(0xff),
        }
        fs::write(&path, bytes).unwrap();
        subject.reopen();
        let kept = subject.reader.end().index as usize;
        assert!((3..6).contains(&kept));
        subject.expected.truncate(kept);
        subject.append(2, &[50]);
        subject.reopen();
        subject.check();
    }
}

#[test]
fn damage_before_the_last_write_fails_an_open_and_a_salvage_keeps_every_sound_record() {
    let mut subject = Subject::new();
    subject.append(1, &[300]);
    subject.append(1, &[300]);
    flip(&subject.segments()[0], 200);
    let (dir, disk) = (subject.dir.path(), &subject.disk);
    assert!(matches!(Log::open(dir, disk.clone()), Err(Error::Damaged { index: 2, .. })));
    assert!(matches!(Log::read_only(dir, disk.clone()), Err(Error::Damaged { index: 2, .. })));
    // The second start finds the same.
    for _ in 0..2 {
        let mut remains = Remains::open(&Log::salvage(dir, disk.clone()).unwrap().1).unwrap();
        assert_eq!(remains.claim().last, subject.expected[2].id);
        let found = subject.expected.iter().map(|it| remains.entries(it.id, 1).unwrap().len());
        assert_eq!(found.collect::<Vec<_>>(), [1, 0, 1]);
        assert!(matches!(Log::open(dir, disk.clone()), Err(Error::Damaged { .. })));
        let discard = std::panic::AssertUnwindSafe(|| remains.discard());
        assert!(std::panic::catch_unwind(discard).is_err());
    }
}

#[test]
fn a_flipped_bit_in_any_byte_of_any_file_costs_at_most_one_entry_from_a_peer() {
    let mut subject = Subject::new();
    subject.writer.set_segment_bytes(150);
    (0..7).for_each(|round| subject.append(1 + round / 3, &[0, 12]));
    subject.writer.set_term(3).unwrap();
    subject.reader.set_commit_mark(subject.expected.len() as u64).unwrap();
    assert!(subject.segments().len() > 2);
    let paths = fs::read_dir(subject.dir.path()).unwrap().map(|name| name.unwrap().path());
    let files: Vec<_> = paths.map(|path| (fs::read(&path).unwrap(), path)).collect();
    for (path, at) in files.iter().flat_map(|it| (0..it.0.len()).map(|at| (&it.1, at))) {
        files.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        flip(path, at);
        assert!(subject.salvage() <= 1, "byte {at} of {path:?}");
        subject.check();
        fs::remove_dir_all(subject.dir.path()).and(fs::create_dir(subject.dir.path())).unwrap();
    }
}

#[test]
fn the_commit_mark_shows_that_a_log_has_lost_its_end() {
    let mut subject = Subject::filled();
    subject.reader.set_commit_mark(subject.expected.len() as u64).unwrap();
    subject.reader.set_commit_mark(2).unwrap();
    fs::remove_file(subject.segments().pop().unwrap()).unwrap();
    assert!(matches!(
        Log::open(subject.dir.path(), subject.disk.clone()),
        Err(Error::Damaged { .. })
    ));
    assert!(subject.salvage() > 0);
    subject.check();
}

#[test]
fn a_record_inside_a_block_is_not_taken_for_an_entry() {
    // The last record of another log, in a later term, inside a block at the very same offset.
    let mut other = Subject::new();
    other.append(1, &[200]);
    let offset = fs::read(&other.segments()[0]).unwrap().len();
    other.append(9, &[50]);
    let forged = fs::read(&other.segments()[0]).unwrap().split_off(offset);
    let mut subject = Subject::new();
    let header = fs::read(&subject.segments()[0]).unwrap().len();
    let bytes = [vec![0; 200], forged].concat().into();
    let entry =
        Entry { id: LogId { term: 1, index: 2 }, payload: Payload::Block { number: 1, bytes } };
    subject.expected.push(entry);
    subject.writer.append(&subject.expected[1..]).unwrap();
    subject.append(1, &[50]);
    assert_eq!(
        fs::read(&subject.segments()[0]).unwrap()[offset..][..16],
        fs::read(&other.segments()[0]).unwrap()[offset..][..16]
    );
    flip(&subject.segments()[0], header);
    assert_eq!(subject.salvage(), 1);
    subject.check();
}

#[test]
fn a_record_inside_a_block_does_not_stand_in_for_that_block() {
    // A client shapes its bytes like the very entry that they will be in, at their own offset.
    for (lost_headers, term) in [(1, 1), (2, 1), (1, 0), (2, 0)] {
        let mut subject = Subject::new();
        let end = |subject: &Subject| fs::read(&subject.segments()[0]).unwrap().len();
        subject.append(1, &[0]);
        let no_op = end(&subject);
        subject.append(1, &[0]);
        let host = end(&subject);
        // A body is the term, the index, 2 for a block, its number, and its bytes with their length.
        let forged = record(host + 16 + 5, &[&[term, 4, 2, 1, 6][..], b"forged"].concat());
        let payload = Payload::Block { number: 1, bytes: forged.into() };
        subject.expected.push(Entry { id: LogId { term: 1, index: 4 }, payload });
        subject.writer.append(&subject.expected[3..]).unwrap();
        subject.append(1, &[50, 60]);
        [host, no_op][..lost_headers].iter().for_each(|at| flip(&subject.segments()[0], *at));
        assert_eq!(subject.salvage(), lost_headers as u64);
        subject.check();
    }
}

#[test]
fn a_lost_or_shortened_segment_is_rebuilt() {
    for (nth, kept_bytes) in [(0, None), (2, None), (1, Some(700))] {
        let mut subject = Subject::filled();
        let path = subject.segments().remove(nth);
        match kept_bytes {
            Some(kept) => fs::write(&path, &fs::read(&path).unwrap()[..kept]).unwrap(),
            None => fs::remove_file(&path).unwrap(),
        }
        subject.reopen();
        assert!(subject.reader.verify().is_err());
        subject.repair();
        subject.check();
    }
}

#[test]
fn a_repair_refuses_another_terms_entry() {
    let subject = Subject::filled();
    flip(&subject.segments()[0], 200);
    let id = LogId { term: 9, index: 2 };
    let stranger = |_| Ok(vec![Entry { id, payload: subject.expected[1].payload.clone() }]);
    assert!(subject.reader.repair(1, stranger).is_err());
    assert!(subject.reader.block(1).is_err());
}

#[test]
fn a_crash_while_sealing_loses_nothing() {
    let mut subject = Subject::new();
    subject.append(1, &[3000]);
    subject.append(1, &[10]);
    fs::remove_file(subject.segments().pop().unwrap()).unwrap();
    subject.expected.pop();
    subject.reopen();
    subject.append(1, &[20]);
    subject.check();
}

#[test]
fn a_failed_append_can_be_made_again() {
    let mut subject = Subject::new();
    subject.append(1, &[3000]);
    let obstacle = subject.dir.path().join("0000000000000003-0000000000000002.log.tmp");
    fs::create_dir(&obstacle).unwrap();
    let entry = Entry { id: LogId { term: 1, index: 3 }, payload: Payload::NoOp };
    assert!(matches!(subject.writer.append(&[entry]), Err(Error::Io(_))));
    subject.check();
    fs::remove_dir(&obstacle).unwrap();
    subject.append(1, &[0, 40]);
    subject.reopen();
    subject.check();
}

#[test]
fn an_entry_out_of_order_is_refused() {
    let mut subject = Subject::new();
    subject.append(2, &[10]);
    let entry = |term, index, number| Entry {
        id: LogId { term, index },
        payload: Payload::Block { number, bytes: Default::default() },
    };
    for wrong in [entry(2, 4, 2), entry(2, 3, 3), entry(1, 3, 2)] {
        assert!(matches!(subject.writer.append(&[wrong]), Err(Error::OutOfOrder { .. })));
    }
    subject.check();
}

#[test]
fn the_term_survives_a_restart_and_a_damaged_one_is_not_believed() {
    let mut subject = Subject::new();
    subject.append(3, &[0]);
    subject.writer.set_term(7).unwrap();
    subject.reopen();
    assert_eq!(subject.writer.term(), 7);
    flip(&subject.dir.path().join("term"), 9);
    assert!(Log::open(subject.dir.path(), subject.disk.clone()).is_err());
    assert_eq!(Log::salvage(subject.dir.path(), subject.disk.clone()).unwrap().0.term(), 3);
}

#[test]
fn archived_segments_are_still_served() {
    let mut subject = Subject::filled();
    let archive = TempDir::new().unwrap();
    links::link_all(&subject, &archive, "tag-");
    let segments = subject.segments();
    let moved = segments.iter().filter(|path| path.is_symlink()).count();
    assert_eq!(moved, segments.len() - 2);
    assert_eq!(fs::read_dir(archive.path()).unwrap().count(), moved);
    subject.check();
    subject.reopen();
    subject.check();

    subject.reopen();
    drop(archive);
    assert!(matches!(subject.reader.block(1), Err(Error::Damaged { index: 1, .. })));
    assert_eq!(subject.reader.damage(), Some(1));
}

#[test]
fn another_versions_log_is_left_alone() {
    let subject = Subject::new();
    fs::write(&subject.segments()[0], b"FWLOG\0\0\x05records of another shape").unwrap();
    let salvaged = Log::salvage(subject.dir.path(), subject.disk.clone());
    assert!(matches!(salvaged, Err(Error::Version { version: 5, .. })));
}

#[test]
fn a_read_that_a_truncation_overtakes_finds_no_damage() {
    let mut subject = Subject::new();
    subject.append(1, &[100, 100]);
    subject.writer.set_segment_bytes(u64::MAX);
    let reader = subject.reader.clone();
    std::thread::scope(|scope| {
        let writing = scope.spawn(|| {
            for term in 2..200 {
                subject.append(term, &[50_000, 50_000]);
                subject.writer.truncate_after(3).unwrap();
                subject.expected.truncate(3);
            }
        });
        while !writing.is_finished() {
            assert!(reader.entries(1, usize::MAX).unwrap().len() >= 3);
        }
    });
    assert_eq!(reader.damage(), None);
}
