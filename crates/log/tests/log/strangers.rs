//! Records that are sound, and are not this log's. Also segments that have lost their footers.

use forewarn_consensus::Run;

use super::*;

impl Subject {
    /// Term 2 replaces the entries after `kept`, with these writes. The first segment then goes back
    /// to a copy from before that. Returns the log as a peer has it.
    fn outdate_first_segment(&mut self, kept: usize, writes: &[&[usize]]) -> Piece {
        let path = self.segments().remove(0);
        let stale = fs::read(&path).unwrap();
        self.dead = self.expected.split_off(kept);
        self.writer.truncate_after(kept as u64).unwrap();
        writes.iter().for_each(|sizes| self.append(2, sizes));
        fs::write(&path, stale).unwrap();
        Piece::of(&self.reader.shape())
    }
}

/// The first segment was sealed in both terms. Three entries of this `size` follow it.
fn with_stale_sealed_segment(size: usize) -> Subject {
    let mut subject = Subject::new();
    subject.append(1, &[100, 0, 2000]);
    subject.append(1, &[0]);
    subject.outdate_first_segment(2, &[&[0, 2000], &[size], &[size], &[size]]);
    subject
}

/// The first segment goes back to a copy from when it ended with `dead`, which a new term replaced.
fn with_stale_segment(dead: &[usize]) -> Subject {
    let mut subject = Subject::new();
    subject.append(1, &[100, 100]);
    subject.append(1, dead);
    let later = &[900, 900, 900];
    subject.outdate_first_segment(3, &[&[0, 300, 2000], later, later, later, later]);
    subject.reopen();
    subject
}

#[test]
fn records_that_never_committed_are_neither_served_nor_kept() {
    for dead in [&[300, 0][..], &[300], &[300, 0, 2000]] {
        let subject = with_stale_segment(dead);
        for entry in &subject.expected {
            let found = subject.reader.entries(entry.id.index, 1);
            assert!(found.is_err() || found.is_ok_and(|it| it[0] == *entry), "{:?}", entry.id);
        }
        assert!(subject.reader.verify().is_err());
        subject.repair();
        subject.check();
    }
}

#[test]
fn a_segment_that_was_sealed_over_a_dead_term_is_not_served() {
    let mut subject = with_stale_sealed_segment(2000);
    subject.reopen();
    assert!(matches!(subject.reader.block(2), Err(Error::Damaged { .. })));
    subject.repair();
    subject.check();
}

#[test]
fn logs_that_have_each_lost_a_footer_and_other_records_repair_each_other() {
    let subjects = [&[100, 1500][..], &[600]].map(|places| {
        let mut subject = Subject::filled();
        let path = subject.segments().remove(0);
        let footer = fs::read(&path).unwrap().len() - 12;
        places.iter().chain([&footer]).for_each(|at| flip(&path, *at));
        subject.reopen();
        subject
    });
    for (own, peer) in [(0, 1), (1, 0), (0, 1)] {
        let fetch = |first| subjects[peer].reader.entries(first, 1).map_err(std::io::Error::other);
        drop(subjects[own].reader.repair(1, fetch));
    }
    subjects.iter().for_each(Subject::check);
}

#[test]
fn a_bad_footer_after_a_lost_archive_does_not_end_the_start() {
    let (mut subject, archive) = (Subject::filled(), TempDir::new().unwrap());
    links::link_all(&subject, &archive, "tag-");
    subject.reader.set_commit_mark(subject.expected.len() as u64).unwrap();
    drop(archive);
    let newest = subject.segments().into_iter().nth_back(1).unwrap();
    flip(&newest, fs::read(&newest).unwrap().len() - 12);
    subject.salvage();
    subject.check();
}

/// The copy is put back over the newest sealed segment, so it becomes remains with the open one.
#[test]
fn a_stale_segments_dead_end_is_not_offered_as_the_past_of_a_later_term() {
    let mut subject = Subject::new();
    subject.append(1, &[100, 100, 0, 100]);
    let peer = subject.outdate_first_segment(3, &[&[0, 100, 100, 2000], &[100, 100]]);

    let (_, log) = Log::salvage(subject.dir.path(), subject.disk.clone()).unwrap();
    let remains = Remains::open(&log).unwrap();
    let route = |pieces: Vec<Piece>| {
        let runs = remains.claim().route(&log.shape(), 0, &pieces).runs;
        let ids =
            |run: Run| (run.first..=run.last).map(move |index| LogId { term: run.term, index });
        Vec::from_iter(runs.into_iter().flat_map(ids))
    };
    let true_ids = Vec::from_iter(subject.expected.iter().map(|entry| entry.id));
    assert_eq!(route([remains.pieces(), vec![peer]].concat()), true_ids);
    assert!(true_ids.starts_with(&route(remains.pieces())));
    assert_eq!(remains.unbroken_end(), LogId { term: 1, index: 5 });
}

#[test]
fn a_stale_sealed_segment_with_equal_counts_is_no_part_of_the_log() {
    for loses_first_record in [false, true] {
        let mut subject = with_stale_sealed_segment(0);
        if loses_first_record {
            flip(&subject.segments()[1], 8);
        }
        assert!(Log::read_only(subject.dir.path(), subject.disk.clone()).is_err());
        subject.salvage();
        subject.check();
    }
}

#[test]
fn a_record_tells_a_copy_of_the_destroyed_entry_before_it_from_a_rival() {
    let mut subject = Subject::new();
    subject.append(1, &[100]);
    let path = subject.segments().remove(0);
    let start = fs::read(&path).unwrap().len();
    subject.append(2, &[0]);
    (0..2).for_each(|_| subject.append(4, &[0]));
    let mut bytes = fs::read(&path).unwrap();
    bytes[start..][..19].fill(0);
    fs::write(&path, bytes).unwrap();
    let (_, log) = Log::salvage(subject.dir.path(), subject.disk.clone()).unwrap();
    for term in 1..=4 {
        let entry = Entry { id: LogId { term, index: 3 }, payload: Payload::NoOp };
        let traces = Remains::open(&log).unwrap().traces(&entry, subject.expected[3].id);
        assert_eq!(traces.unwrap().unwrap().matches, Some(term == 2));
    }
}

fn contents(dir: &Path) -> std::collections::BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(dir).unwrap().map(|it| it.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

fn no_op(index: u64) -> [Entry; 1] {
    [Entry { id: LogId { term: 9, index }, payload: Payload::NoOp }]
}

#[test]
fn a_log_that_takes_the_place_of_an_open_one_is_left_as_it_is() {
    let (mut own, mut late, aside) =
        (Subject::filled(), Subject::filled(), TempDir::new().unwrap());
    (0..3).for_each(|_| late.append(9, &[SEGMENT_BYTES as usize]));
    own.append(9, &[SEGMENT_BYTES as usize]);
    own.disk = own.disk.pinned(own.dir.path()).unwrap();
    own.reopen();
    let dir = own.dir.path();
    fs::rename(dir, aside.path()).unwrap();
    fs::rename(late.dir.path(), dir).unwrap();
    let before = contents(dir);

    own.writer.append(&no_op(own.reader.end().index + 1)).unwrap();
    own.writer.set_term(10).unwrap();
    own.reader.set_commit_mark(2).unwrap();
    // It may refuse, or cut its own files.
    let _ = own.writer.truncate_after(2);
    assert!(contents(dir) == before, "the other log was changed");
}

#[test]
fn a_seal_does_not_replace_a_file_that_has_appeared_under_the_next_name() {
    let (mut own, mut other) = (Subject::new(), Subject::new());
    (0..2).for_each(|_| other.append(9, &[SEGMENT_BYTES as usize]));
    own.append(9, &[SEGMENT_BYTES as usize]);
    let theirs = other.segments().pop().unwrap();
    let path = own.dir.path().join(theirs.file_name().unwrap());
    fs::copy(&theirs, &path).unwrap();

    let error = own.writer.append(&no_op(3)).unwrap_err().to_string();
    assert!(error.contains("is in the way"), "{error}");
    assert_eq!(fs::read(&path).unwrap(), fs::read(theirs).unwrap());
    fs::remove_file(path).unwrap();
    own.writer.append(&no_op(3)).unwrap();
}
