//! Reads that one thread starts and finishes in batches, with no other thread between.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::file::Read;
use crate::{Device, Disk, Priority, ReadFile, direct, modelled, operations};

/// A read whose caller knows it by a number.
pub(crate) struct Request<T = u32> {
    pub file: ReadFile,
    pub offset: u64,
    pub length: usize,
    pub tag: T,
}

/// One thread's reads. All of a disk's rings share its limits, and count in its load.
/// The caller bounds its unfinished reads. Dropping the ring abandons them.
pub struct Ring {
    disk: Disk,
    /// Made at the first read, since the kernel allows a machine only so many queues.
    lane: Option<Lane>,
    pushed: Vec<(Priority, Request)>,
    detour: Detour,
    unfinished: usize,
}

enum Lane {
    Modelled(modelled::Lane),
    Direct(Box<direct::Lane<u32>>),
    /// The kernel had no queue to give, so the disk's own thread makes these reads.
    Borrowed,
}

/// Brings back the reads that another thread had to make.
#[derive(Default)]
pub(crate) struct Detour {
    ended: Arc<Mutex<Vec<Copied>>>,
    away: usize,
}

type Copied = (u32, io::Result<Vec<u8>>);

impl Detour {
    pub fn send(&mut self, Request { file, offset, length, tag }: Request) -> Read {
        self.away += 1;
        let ended = self.ended.clone();
        let done = move |bytes: io::Result<&[u8]>| ended.lock().push((tag, bytes.map(Vec::from)));
        Read { file, offset, length, tag: Box::new(done) }
    }

    fn collect(&mut self, done: &mut impl FnMut(u32, io::Result<&[u8]>)) {
        if self.away == 0 {
            return;
        }
        let ended = std::mem::take(&mut *self.ended.lock());
        self.away -= ended.len();
        for (tag, bytes) in ended {
            match bytes {
                Ok(bytes) => done(tag, Ok(&bytes)),
                Err(error) => done(tag, Err(error)),
            }
        }
    }
}

impl Ring {
    pub(crate) fn new(disk: Disk) -> Self {
        Self { disk, lane: None, pushed: Vec::new(), detour: Detour::default(), unfinished: 0 }
    }

    /// Asks for exactly `length` bytes. Nothing starts until [`Self::submit`].
    #[inline]
    pub fn push(
        &mut self,
        file: &ReadFile,
        offset: u64,
        length: usize,
        priority: Priority,
        tag: u32,
    ) {
        self.pushed.push((priority, Request { file: file.clone(), offset, length, tag }));
    }

    /// Starts what was pushed. Reads that the device has no room for wait, by priority.
    pub fn submit(&mut self) {
        if self.pushed.is_empty() {
            return;
        }
        self.unfinished += self.pushed.len();
        let mut counts = [0; Priority::ALL.len()];
        for (priority, request) in &self.pushed {
            counts[*priority as usize] += operations(request.length);
        }
        let counters = self.disk.0.operations.iter().zip(counts).filter(|(_, count)| *count > 0);
        counters.for_each(|(counter, count)| counter.increment(count));

        let device = &self.disk.0.device;
        let lane = self.lane.get_or_insert_with(|| match device {
            Device::Modelled(device) => Lane::Modelled(device.lane()),
            Device::Inline => Lane::Borrowed,
            Device::Direct(device) => {
                device.lane().map_or(Lane::Borrowed, |it| Lane::Direct(it.into()))
            }
        });
        let requests = self.pushed.drain(..);
        match lane {
            Lane::Modelled(lane) => lane.submit(requests),
            Lane::Direct(lane) => lane.submit(requests),
            Lane::Borrowed => {
                requests.for_each(|(priority, it)| device.read(self.detour.send(it), priority));
            }
        }
    }

    /// Finds the reads that have ended, without waiting, and tells `soon` their tags. The caller
    /// can then start loading what it knows of them, before it calls [`Self::reap`].
    pub fn collect(&mut self, mut soon: impl FnMut(u32)) {
        match self.lane.as_mut().filter(|_| self.unfinished > 0) {
            Some(Lane::Modelled(lane)) => lane.collect(soon),
            Some(Lane::Direct(lane)) => lane.collect(|tag| soon(*tag)),
            Some(Lane::Borrowed) | None => {}
        }
    }

    /// Gives `done` the tag and the bytes of each read that was collected. It never waits.
    pub fn reap(&mut self, mut done: impl FnMut(u32, io::Result<&[u8]>)) {
        if self.unfinished == 0 {
            return;
        }
        let mut done = |tag, bytes: io::Result<&[u8]>| {
            self.unfinished -= 1;
            if let Err(error) = &bytes {
                self.disk.0.note_failure(error, Priority::Needed);
            }
            done(tag, bytes);
        };
        match &mut self.lane {
            Some(Lane::Modelled(lane)) => lane.reap(&mut self.detour, &mut done),
            Some(Lane::Direct(lane)) => lane.reap(&mut done),
            Some(Lane::Borrowed) | None => {}
        }
        self.detour.collect(&mut done);
    }

    /// The reads submitted and not yet reaped.
    pub fn unfinished(&self) -> usize {
        self.unfinished
    }
}
