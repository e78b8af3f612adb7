//! Every kind of disk stores and returns the same bytes, and a model is never beaten.

use std::io::{ErrorKind, Write};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use forewarn_disk::{Disk, DiskModel, Priority, ReadFile, Ring};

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

fn drain(ring: &mut Ring, mut done: impl FnMut(u32, std::io::Result<&[u8]>)) {
    while ring.unfinished() > 0 {
        ring.collect(drop);
        ring.reap(&mut done);
        std::thread::yield_now();
    }
}

#[test]
fn a_ring_returns_each_read_once_with_its_bytes_or_its_error() {
    for model in MODELS {
        let (disk, file, bytes) = sample(model);
        // Its reads must not reach the ring that comes after it.
        let mut abandoned = disk.ring();
        (0..500).for_each(|tag| abandoned.push(&file, 0, 1, Priority::Needed, tag));
        abandoned.submit();
        drop(abandoned);

        let (mut ring, mut asked) = (disk.ring(), Vec::new());
        for index in 0..3000 {
            let length = rand::random_range(1..if index % 100 == 0 { 600_000 } else { 9000 });
            let offset = match index % 500 {
                7 => bytes.len() - length + 1,
                8 => usize::MAX - 1_000_000,
                _ => rand::random_range(0..bytes.len() - length),
            };
            ring.push(&file, offset as u64, length, Priority::ALL[index % 5], index as u32);
            asked.push(Some(offset..offset + length));
        }
        ring.submit();
        drain(&mut ring, |tag, got| {
            assert!(got.ok() == bytes.get(asked[tag as usize].take().unwrap()), "{model:?}");
        });
        assert!(asked.iter().all(Option::is_none));
    }
}

#[test]
fn rings_share_the_models_ceiling_and_its_priorities() {
    let (disk, file, _) = sample(DiskModel::Gp3);
    let (started, mut rings) = (Instant::now(), [(); 2].map(|()| disk.ring()));
    let batches = [(Priority::Guess, 400_000), (Priority::Needed, 8000)];
    for (ring, (priority, count)) in rings.iter_mut().zip(batches) {
        (0..count).for_each(|tag| ring.push(&file, 0, 1, priority, tag));
        ring.submit();
    }
    drain(&mut rings[1], |_, got| assert!(got.is_ok()));
    let mut guesses = 0;
    rings[0].collect(drop);
    rings[0].reap(|_, _| guesses += 1);
    assert!(guesses < 400_000 && disk.load() > 0.9, "the needed reads passed five seconds' worth");
    assert!(started.elapsed() >= Duration::from_secs(8000 + guesses) / 80_000);
}

#[test]
fn a_failed_read_of_a_replaced_file_counts_only_while_the_old_one_is_still_read() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), Disk::cached().unwrap());
    // A folder can be opened, and every read of it fails.
    let path = dir.path().join("bad");
    std::fs::create_dir(&path).unwrap();
    let file = disk.open(&path).unwrap();
    let fail = |offset| drop(disk.read_blocking(&file, offset, 1, Priority::Query).unwrap_err());
    let failing = || disk.failing_reads(|_| true).count();
    fail(0);
    assert_eq!(failing(), 1);
    std::fs::remove_dir(&path).unwrap();
    std::fs::write(&path, "sound").unwrap();
    assert_eq!(failing(), 0);
    (0..2).for_each(fail);
    assert_eq!(failing(), 2, "its owner has not opened the new file");
    drop(file);
    assert_eq!(failing(), 0);
}

#[test]
fn a_read_that_goes_on_failing_is_not_forgotten_for_later_ones() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), Disk::cached().unwrap());
    let fail = |name: &str, priority| {
        let path = dir.path().join(name);
        std::fs::create_dir(&path).unwrap();
        let file = disk.open(&path).unwrap();
        (0..100).for_each(|at| drop(disk.read_blocking(&file, at, 1, priority).unwrap_err()));
        path
    };
    (0..100).for_each(|name| drop(fail(&name.to_string(), Priority::Background)));
    let [first, lasting, last] = ["first", "lasting", "last"].map(|it| fail(it, Priority::Query));
    [first, last].iter().for_each(|path| std::fs::remove_dir(path).unwrap());
    let needed = Vec::from_iter(disk.failing_reads(|read| read.is_needed));
    assert!(!needed.is_empty() && needed.iter().all(|read| read.path() == lasting));
    assert!(disk.failing_reads(|_| true).count() < 100);
}
