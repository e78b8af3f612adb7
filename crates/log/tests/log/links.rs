//! Segments that an earlier release moved to its archive.

use std::process::Command;
use std::time::{Duration, Instant};

use super::*;

/// As 0.4.0 did, with all but the newest sealed segment.
pub fn link_all(subject: &Subject, archive: &TempDir, prefix: &str) {
    for path in subject.segments().iter().rev().skip(2) {
        let file = archive.path().join(format!("{prefix}{}", path.file_name().unwrap().display()));
        fs::copy(path, &file).and_then(|_| fs::remove_file(path)).unwrap();
        std::os::unix::fs::symlink(file, path).unwrap();
    }
}

#[test]
fn only_files_with_this_tag_and_this_history_are_removed_and_only_before_the_base() {
    let (archive, own, mut rival) = (TempDir::new().unwrap(), Subject::filled(), Subject::new());
    (0..12).for_each(|_| rival.append(99, &[1000; 7]));
    link_all(&rival, &archive, "own-");
    ["", "other-"].into_iter().for_each(|it| link_all(&Subject::filled(), &archive, it));
    link_all(&own, &archive, "own-");
    let count = || fs::read_dir(archive.path()).unwrap().count();
    let (before, dropped) = (count(), [0, 1].map(|it| own.segments()[it].canonicalize().unwrap()));
    let (log, base) = (&own.reader, own.reader.starts()[2]);
    log.trim(base).unwrap();
    for file in log.tagged_files(archive.path(), "own").unwrap() {
        log.remove_if_before(&file, base).unwrap();
    }
    assert!(count() == before - 2 && dropped.iter().all(|it| !it.exists()));
    log.verify().unwrap();
}

#[test]
fn a_file_behind_a_link_is_never_written() {
    let (archive, subject) = (TempDir::new().unwrap(), Subject::filled());
    link_all(&subject, &archive, "");
    let file = subject.segments()[0].canonicalize().unwrap();
    flip(&file, 100);
    let theirs = fs::read(&file).unwrap();
    let fetch = |first| Ok(subject.expected[first as usize - 1..].to_vec());
    subject.reader.repair(1, fetch).unwrap_err();
    subject.reader.rebuild(1, fetch).unwrap();
    subject.check();
    assert!(fs::read(file).unwrap() == theirs && !subject.segments()[0].is_symlink());
}

#[test]
fn a_hung_archive_fails_its_own_reads_at_once_and_no_others() {
    let (archive, subject) = (TempDir::new().unwrap(), Subject::filled());
    link_all(&subject, &archive, "tag-");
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
    assert!(subject.reader.check_links().is_err());
    subject.reader.block(subject.reader.end().block).unwrap();

    fs::rename(&away, &file).unwrap();
    let _writer = fs::File::options().read(true).write(true).open(&pipe).unwrap();
    let began = Instant::now();
    while subject.reader.check_links().is_err() {
        assert!(began.elapsed() < Duration::from_secs(60), "the archive is never back");
        std::thread::sleep(Duration::from_millis(5));
    }
    subject.check();
}
