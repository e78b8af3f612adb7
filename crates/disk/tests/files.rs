//! Every kind of disk stores and returns the same bytes, and a model is never beaten.

use std::io::{ErrorKind, Write};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use forewarn_disk::{Disk, DiskModel, Priority, ReadFile};

const MODELS: [DiskModel; 3] = [DiskModel::None, DiskModel::Io2, DiskModel::Gp3];

fn sample(model: DiskModel) -> (Disk, ReadFile, Vec<u8>) {
    let dir = tempfile::tempdir().unwrap();
    let disk = Disk::new(model).unwrap();
    let bytes: Vec<u8> = (0..1_000_003).map(|_| rand::random()).collect();
    disk.replace(dir.path().join("sample"), &bytes).unwrap();
    let file = disk.open(dir.path().join("sample")).unwrap();
    (disk, file, bytes)
}

#[test]
fn reads_return_the_bytes_at_any_offset_even_after_the_disk_is_dropped() {
    for model in MODELS {
        let (disk, file, bytes) = sample(model);
        let (sender, results) = mpsc::channel();
        for index in 0..3000 {
            let length = rand::random_range(0..if index % 100 == 0 { 600_000 } else { 9000 });
            let last = bytes.len() - length;
            let offset = if index % 7 == 0 { last } else { rand::random_range(0..last) };
            let expected = bytes[offset..offset + length].to_vec();
            if index % 50 == 0 {
                let got = disk.read_blocking(&file, offset as u64, length, Priority::Query);
                assert!(got.unwrap() == expected);
            }
            let sender = sender.clone();
            disk.read(&file, offset as u64, length, Priority::ALL[index % 5], move |got| {
                sender.send(got.is_ok_and(|got| got == expected)).unwrap();
            });
        }
        drop((disk, sender));
        assert_eq!(results.iter().filter(|same| *same).count(), 3000, "{model:?}");
    }
}

#[test]
fn a_read_past_the_end_fails_and_names_the_file() {
    for model in MODELS {
        let (disk, file, bytes) = sample(model);
        for offset in [bytes.len() as u64 - 5, 1 << 40, u64::MAX - 10_000] {
            let (sender, result) = mpsc::channel();
            disk.read(&file, offset, 6, Priority::Needed, move |got| {
                sender.send(got.unwrap_err()).unwrap();
            });
            let blocking = disk.read_blocking(&file, offset, 6, Priority::Needed).unwrap_err();
            for error in [result.recv().unwrap(), blocking] {
                assert!(matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::InvalidInput));
                assert!(error.to_string().contains("sample"), "{error}");
            }
        }
    }
}

#[test]
fn appends_continue_after_a_reopen_and_a_cut() {
    for model in MODELS {
        let dir = tempfile::tempdir().unwrap();
        let (disk, path) = (Disk::new(model).unwrap(), dir.path().join("log"));
        disk.create(&path, Priority::Log).unwrap().write_all(b"one two").unwrap();
        let reader = disk.open(&path).unwrap();
        let mut file = disk.open_for_write(&path, Priority::Log).unwrap();
        file.write_all(b" torn").unwrap();
        file.set_len(8).unwrap();
        file.write_all(b"three").unwrap();
        assert_eq!(reader.size().unwrap(), 13);
        assert_eq!(disk.read_blocking(&reader, 0, 13, Priority::Query).unwrap(), b"one two three");
    }
}

#[test]
fn a_modelled_disk_is_never_faster_than_its_model() {
    let (disk, file, _) = sample(DiskModel::Gp3);
    let start = Instant::now();
    for _ in 0..300 {
        disk.read_blocking(&file, 0, 4096, Priority::Needed).unwrap();
    }
    // Six standard deviations under the mean of 300 ms.
    assert!(start.elapsed() > Duration::from_millis(240));

    let (start, (sender, results)) = (Instant::now(), mpsc::channel());
    for _ in 0..16_000 {
        let sender = sender.clone();
        disk.read(&file, 0, 4096, Priority::Guess, move |_| sender.send(()).unwrap());
    }
    assert_eq!(results.iter().take(16_000).count(), 16_000);
    assert!(start.elapsed() > Duration::from_millis(200));
}

#[test]
fn a_pollers_reads_end_no_sooner_and_end_even_if_it_never_polls() {
    let (disk, file, bytes) = sample(DiskModel::Gp3);
    let mut poller = disk.poller();
    let (sender, results) = mpsc::channel();
    let read = |offset: usize| {
        let (sender, expected) = (sender.clone(), bytes[offset]);
        disk.read(&file, offset as u64, 1, Priority::Needed, move |got| {
            sender.send(got.is_ok_and(|got| got == [expected])).unwrap();
        });
    };
    let started = Instant::now();
    (0..8000).for_each(read);
    while poller.poll() {
        std::thread::yield_now();
    }
    assert!(started.elapsed() >= Duration::from_millis(100), "80,000 reads a second");
    assert!(results.iter().take(8000).all(|same| same));

    read(1);
    assert!(results.recv().unwrap());
    read(2);
    drop(poller);
    assert!(results.recv().unwrap());
}
