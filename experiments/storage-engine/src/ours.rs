use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use forewarn_disk::{Disk, DiskModel, Priority};
use forewarn_store::{Importer, Options, Store};
use forewarn_types::{Key, Position, Value, Write};

use crate::{Engine, Posting, SALT, key, value};

pub struct Ours<const MEMORY_MIB: usize>(Store);

impl<const MEMORY_MIB: usize> Engine for Ours<MEMORY_MIB> {
    fn load(dir: &Path, slots: u64) {
        const THREADS: usize = 8;
        let importer = Importer::new(dir, SALT, 2 << 30).unwrap();
        thread::scope(|scope| {
            for first in 0..THREADS as u64 {
                let (mut writer, numbers) = (importer.writer(), (first..slots).step_by(THREADS));
                scope.spawn(move || {
                    numbers.for_each(|it| writer.put(&key(it), &value(it)).unwrap())
                });
            }
        });
        let counts = importer.finish(|_, _, _| None, |count: &mut u64, _, _| *count += 1);
        assert_eq!(counts.unwrap().iter().sum::<u64>(), slots);
    }

    fn open(dir: &Path, direct: bool) -> Self {
        let disk = if direct { Disk::new(DiskModel::None) } else { Disk::cached() }.unwrap();
        Self(
            Store::open(
                dir,
                disk,
                Options { memory_bytes: MEMORY_MIB << 20, ..Options::default() },
            )
            .unwrap(),
        )
    }

    fn get(&self, key: &Key) -> Value {
        self.0.get_blocking(key, Priority::Needed).unwrap()
    }

    /// As the leader reads: many at once, with their callbacks on the disk's threads.
    fn get_many(&self, keys: &[Key]) {
        let (left, waiter) = (Arc::new(AtomicUsize::new(keys.len())), thread::current());
        for key in keys {
            let (left, waiter) = (left.clone(), waiter.clone());
            let done = move |value: Value| {
                assert!(!value.is_absent());
                if left.fetch_sub(1, SeqCst) == 1 {
                    waiter.unpark();
                }
            };
            let later = done.clone();
            if let Some(value) = self.0.get(key, Priority::Needed, move |it| later(it.unwrap())) {
                done(value);
            }
        }
        while left.load(SeqCst) > 0 {
            thread::park();
        }
    }

    fn apply(&mut self, block: u64, writes: &[Write], _: &[Posting]) {
        self.0.apply(Position { index: block, block }, writes).unwrap();
    }

    fn flush(&mut self) {
        self.0.flush().unwrap();
    }

    fn memory_bytes(&self) -> u64 {
        self.0.memory_bytes() as u64
    }
}
