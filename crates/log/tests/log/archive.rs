//! An archive that is shared, that holds an earlier copy of the log, or that hangs.

use std::process::Command;
use std::time::{Duration, Instant};

use super::*;

fn archive_all(subject: &Subject, archive: &TempDir, tag: &str) {
    while subject.reader.archive_one(archive.path(), tag, u64::MAX, 1, |_| {}).unwrap() {}
}

#[test]
fn logs_that_share_an_archive_keep_their_own_files() {
    let (archive, own, mut other) = (TempDir::new().unwrap(), Subject::filled(), Subject::new());
    (0..20).for_each(|_| other.append(1, &[700]));
    archive_all(&own, &archive, "own");
    archive_all(&other, &archive, "other");
    for mut subject in [own, other] {
        subject.reopen();
        subject.check();
    }
}

#[test]
fn files_of_an_earlier_copy_go_once_the_log_has_their_entries_again() {
    let (archive, lost) = (TempDir::new().unwrap(), Subject::filled());
    let count = || fs::read_dir(archive.path()).unwrap().count();
    archive_all(&lost, &archive, "tag");
    let before = count();
    // The copy is cut at other places, and its history parts from the first one's at a new term.
    let mut copy = Subject::new();
    copy.expected = lost.expected[..60].to_vec();
    copy.expected[1..].chunks(7).for_each(|entries| copy.writer.append(entries).unwrap());
    (0..12).for_each(|_| copy.append(9, &[1000; 7]));
    archive_all(&copy, &archive, "tag");
    copy.check();
    let links = copy.segments().iter().filter(|path| path.is_symlink()).count();
    let given_up = lost.reader.segments()[1..=before].iter().filter(|next| **next > 61).count();
    assert!(given_up > 0 && given_up < before - 1, "{given_up} of {before}");
    assert_eq!(count(), links + given_up);
}

#[test]
fn a_hung_archive_fails_its_own_reads_at_once_and_no_others() {
    let (archive, subject) = (TempDir::new().unwrap(), Subject::filled());
    archive_all(&subject, &archive, "tag");
    // Opening a pipe waits for its writer.
    let file = subject.segments()[0].canonicalize().unwrap();
    let (away, pipe) = (file.with_extension("away"), file.with_extension("pipe"));
    fs::rename(&file, &away).unwrap();
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    fs::hard_link(&pipe, &file).unwrap();
    let (sender, answers) = std::sync::mpsc::channel();
    let reader = subject.reader.clone();
    std::thread::spawn(move || (0..100).for_each(|_| drop(sender.send(reader.block(1)))));
    for _ in 0..100 {
        let answer = answers.recv_timeout(Duration::from_secs(60)).expect("the read hangs");
        assert!(answer.unwrap_err().to_string().contains("does not answer"));
    }
    assert!(subject.reader.check_archive().is_err());
    subject.reader.block(subject.reader.end().block).unwrap();

    fs::rename(&away, &file).unwrap();
    let _writer = fs::File::options().read(true).write(true).open(&pipe).unwrap();
    let began = Instant::now();
    while subject.reader.check_archive().is_err() {
        assert!(began.elapsed() < Duration::from_secs(60), "the archive is never back");
        std::thread::sleep(Duration::from_millis(5));
    }
    subject.check();
}

#[test]
fn a_file_of_an_earlier_copy_is_not_replaced_by_one_that_lacks_its_entries() {
    let (archive, lost) = (TempDir::new().unwrap(), Subject::filled());
    archive_all(&lost, &archive, "tag");
    let first = fs::read(&lost.segments()[0]).unwrap();
    let files = || fs::read_dir(archive.path()).unwrap().map(|it| it.unwrap().path());
    let copies = || files().filter(|path| fs::read(path).unwrap() == first).count();
    let mut rival = Subject::new();
    (0..12).for_each(|_| rival.append(9, &[1000; 7]));
    archive_all(&rival, &archive, "tag");
    rival.check();
    assert_eq!(copies(), 1);

    // It goes like any other, once a log has its entries again.
    let mut copy = Subject::new();
    copy.expected = lost.expected.clone();
    copy.expected[1..].chunks(7).for_each(|entries| copy.writer.append(entries).unwrap());
    archive_all(&copy, &archive, "tag");
    assert_eq!(copies(), 0);
}

#[test]
fn a_segment_that_is_damaged_is_not_moved_over_a_sound_file_of_it() {
    let (archive, mut subject) = (TempDir::new().unwrap(), Subject::filled());
    archive_all(&subject, &archive, "tag");
    // As 0.3.0 left them, if it ran with no archive while that was away.
    for link in subject.segments().iter().filter(|path| path.is_symlink()) {
        fs::remove_file(link).and_then(|()| fs::write(link, "")).unwrap();
    }
    subject.reopen();
    archive_all(&subject, &archive, "tag");
    subject.reopen();
    subject.check();
}

#[test]
fn a_segment_is_written_anew_by_one_thread_at_a_time() {
    let subject = Subject::filled();
    let (reader, path) = (&subject.reader, subject.segments().remove(0));
    let rebuild =
        |link: &dyn Fn() -> std::io::Result<()>| reader.rebuild(1, &path, |_| Ok(Vec::new()), link);
    let meanwhile = || {
        let error = rebuild(&|| Ok(())).unwrap_err().to_string();
        assert!(error.contains("already"), "{error}");
        Ok(())
    };
    rebuild(&meanwhile).unwrap();
    rebuild(&|| Ok(())).unwrap();
}

#[test]
fn a_file_of_an_earlier_copy_stays_while_the_log_cannot_read_its_entries() {
    let (archive, lost) = (TempDir::new().unwrap(), Subject::filled());
    archive_all(&lost, &archive, "tag");
    let second = lost.segments()[1].canonicalize().unwrap();
    let mut copy = Subject::new();
    copy.expected = lost.expected.clone();
    copy.expected[1..].chunks(7).for_each(|entries| copy.writer.append(entries).unwrap());
    let first = lost.reader.segments()[1];
    assert!(!copy.reader.segments().contains(&first), "the copy is cut at the same place");
    let damaged = copy.reader.segment_path(lost.reader.segments()[2] - 1);
    assert_ne!(damaged, copy.segments()[0]);
    fs::write(&damaged, vec![0; damaged.metadata().unwrap().len() as usize]).unwrap();
    archive_all(&copy, &archive, "tag");
    assert!(second.exists());
}

#[test]
fn a_segment_that_is_written_anew_keeps_a_file_in_its_way_that_has_other_entries() {
    let (archive, subject, mut other) =
        (TempDir::new().unwrap(), Subject::filled(), Subject::new());
    (0..20).for_each(|_| other.append(99, &[700]));
    let (theirs, target) = (fs::read(&other.segments()[0]).unwrap(), archive.path().join("a.log"));
    fs::write(&target, &theirs).unwrap();
    subject.reader.rebuild(1, &target, |_| Ok(Vec::new()), || Ok(())).unwrap();
    let mut files = fs::read_dir(archive.path()).unwrap().map(|it| it.unwrap().path());
    assert!(files.any(|file| fs::read(file).unwrap() == theirs));
}
