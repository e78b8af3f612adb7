//! What a start concludes from a damaged log: how far it reached, and whether it may have reached further.

use super::*;

type Harm = fn(&Subject);

fn last(subject: &Subject) -> PathBuf {
    subject.segments().pop().unwrap()
}

fn edit(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

fn cut(subject: &Subject, count: usize) {
    edit(&last(subject), |bytes| bytes.truncate(bytes.len() - count));
}

fn flip_from_end(subject: &Subject, back: usize) {
    edit(&last(subject), |bytes| *bytes.iter_mut().nth_back(back).unwrap() ^= 1);
}

/// Each record is a write, and takes [`RECORD_BYTES`]. The last is past the commit mark.
fn subject() -> Subject {
    let mut subject = Subject::new();
    subject.append(1, &[3000]);
    (0..8).for_each(|_| subject.append(1, &[100]));
    subject.reader.set_commit_mark(subject.expected.len() as u64 - 1).unwrap();
    subject
}

const RECORD_BYTES: usize = 121;

fn start(subject: &Subject) -> (Remains, bool) {
    let (_, reader) = Log::salvage(subject.dir.path(), subject.disk.clone()).unwrap();
    (Remains::open(&reader).unwrap(), Log::record_file(subject.dir.path()).exists())
}

const ELSEWHERE: [(&str, Harm); 5] = [
    ("nothing", |_| {}),
    ("an older body", |it| flip(&last(it), 8 + RECORD_BYTES + 50)),
    ("an older header", |it| flip(&last(it), 8 + RECORD_BYTES)),
    ("the magic", |it| flip(&last(it), 1)),
    ("an older segment and its footer", |it| edit(&it.segments()[0], |bytes| bytes.truncate(99))),
];

#[test]
fn no_further_damage_hides_a_lost_last_write() {
    let losses: [(&str, Harm); 7] = [
        ("a bit of its body", |it| flip_from_end(it, 5)),
        ("a bit of its header", |it| flip_from_end(it, RECORD_BYTES - 1)),
        ("a page", |it| {
            edit(&last(it), |bytes| bytes.iter_mut().rev().take(300).for_each(|it| *it = 0))
        }),
        ("an end before the mark", |it| cut(it, 300)),
        ("whole records before the mark", |it| cut(it, 2 * RECORD_BYTES)),
        ("an end, and the mark", |it| {
            cut(it, 300);
            flip(&it.dir.path().join("committed"), 20);
        }),
        ("all but a few bytes", |it| edit(&last(it), |bytes| bytes.truncate(3))),
    ];
    for ((loss, lose), (other, harm)) in losses.iter().flat_map(|it| ELSEWHERE.map(|by| (it, by))) {
        let subject = subject();
        harm(&subject);
        lose(&subject);
        assert!(start(&subject).1, "it lost {loss}, and {other} is damaged");
    }
}

#[test]
fn a_lost_last_segment_shows_with_or_without_the_mark() {
    for keeps_mark in [true, false] {
        let subject = subject();
        fs::remove_file(last(&subject)).unwrap();
        if !keeps_mark {
            fs::remove_file(subject.dir.path().join("committed")).unwrap();
        }
        assert!(start(&subject).1);
    }
}

#[test]
fn damage_to_the_remains_shows_at_the_next_start() {
    let subject = subject();
    ELSEWHERE[1].1(&subject);
    assert!(!start(&subject).1);
    let kept = subject.dir.path().join("remains/1-2-1").join(last(&subject).file_name().unwrap());
    edit(&kept, |bytes| *bytes.last_mut().unwrap() ^= 1);
    assert!(start(&subject).1);
}

#[test]
fn damage_that_hides_nothing_leaves_the_disk_its_vote() {
    for (other, harm) in ELSEWHERE {
        let subject = subject();
        harm(&subject);
        // The second start finds the log already cut, and so before its mark.
        for _ in 0..2 {
            assert!(!start(&subject).1, "{other} is damaged");
        }
    }
    // The mark names the last entry, and its header shows that nothing follows.
    let marked = subject();
    marked.reader.set_commit_mark(marked.expected.len() as u64).unwrap();
    flip_from_end(&marked, 5);
    assert!(!start(&marked).1);
    let torn = subject();
    ELSEWHERE[1].1(&torn);
    cut(&torn, 50);
    assert!(!start(&torn).1);
}

#[test]
fn a_crash_in_a_seal_loses_no_write() {
    for torn_bytes in [0, 5] {
        let mut subject = Subject::new();
        subject.append(1, &[3000]);
        // The seal stops at its last step, where the next segment gets its name.
        let next = subject.dir.path().join("0000000000000003-0000000000000002.log");
        fs::create_dir(&next).unwrap();
        let entry = Entry { id: LogId { term: 1, index: 3 }, payload: Payload::NoOp };
        subject.writer.append(&[entry]).unwrap_err();
        fs::remove_dir(&next).unwrap();
        cut(&subject, torn_bytes);
        assert!(!start(&subject).1);
        // Or it would excuse a later loss at that place.
        assert!(!next.with_added_extension("tmp").exists());
        subject.reopen();
        subject.append(1, &[20]);
        subject.check();
    }
}

#[test]
fn sound_records_between_a_lost_header_and_a_short_write_are_all_kept() {
    let mut subject = subject();
    ELSEWHERE[2].1(&subject);
    edit(&last(&subject), |bytes| bytes.extend([1; 7]));
    let (mut remains, is_garbled) = start(&subject);
    assert_eq!(remains.claim().last, subject.expected.last().unwrap().id);
    assert!(!is_garbled);
    assert_eq!(remains.gaps(), [4]);
    assert!(!remains.refute(&subject.expected[3..]).unwrap());
    assert_eq!(subject.salvage(), 1);
    subject.check();
}

/// The last block has bytes that are shaped like the no-op entry `forged`, and has lost its start.
fn shaped(forged: [u8; 2], lost_bytes: usize) -> (Subject, Entry) {
    let mut subject = subject();
    let host = fs::read(last(&subject)).unwrap().len();
    let forged = record(host + 16 + 5 + 60, &[forged[0], forged[1], 0]);
    let bytes = [&[7; 60][..], &forged, b"trailer"].concat().into();
    let entry =
        Entry { id: LogId { term: 1, index: 11 }, payload: Payload::Block { number: 10, bytes } };
    subject.writer.append(std::slice::from_ref(&entry)).unwrap();
    edit(&last(&subject), |bytes| bytes[host..][..lost_bytes].fill(0));
    (subject, entry)
}

#[test]
fn bytes_that_are_shaped_like_a_record_claim_nothing_once_a_peer_shows_their_block() {
    for (forged, lost_bytes) in [([1, 12], 1), ([100, 100], 1), ([1, 13], 60)] {
        let (subject, entry) = shaped(forged, lost_bytes);
        let mut remains = start(&subject).0;
        assert_eq!(remains.gaps(), [entry.id.index]);
        let bytes = vec![7; 500].into();
        let rival = Entry { payload: Payload::Block { number: 10, bytes }, ..entry };
        assert!(!remains.refute(&[rival]).unwrap());
        assert!(remains.refute(std::slice::from_ref(&entry)).unwrap());
        assert!(remains.claim().best() < entry.id, "it claims {:?}", remains.claim());
        assert!(remains.pieces().iter().all(|piece| piece.last() < entry.id));
    }
}

#[test]
#[should_panic(expected = "known bug X7")]
fn bytes_that_are_shaped_like_a_record_claim_nothing_if_no_peer_has_their_block() {
    let (subject, entry) = shaped([1, 13], 60);
    let claim = start(&subject).0.claim();
    assert!(claim.best() <= entry.id, "known bug X7: it claims {claim:?}");
}

#[test]
fn attempts_to_set_a_segment_aside_that_fail_leave_one_folder() {
    let subject = subject();
    ELSEWHERE[2].1(&subject);
    // No new file can take its place.
    fs::create_dir(last(&subject).with_added_extension("tmp")).unwrap();
    for _ in 0..3 {
        assert!(Log::salvage(subject.dir.path(), subject.disk.clone()).is_err());
    }
    assert_eq!(fs::read_dir(subject.dir.path().join("remains")).unwrap().count(), 1);
}
