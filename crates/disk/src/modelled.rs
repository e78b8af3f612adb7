//! Runs a [`Schedule`] against the clock.
//!
//! One thread wakes at most once a tick and finishes what has ended: it reads the page cache and
//! runs the callbacks. It never waits for the real device. Reads that would, and batches too
//! large for one thread, go to a few workers. Whoever submits a read pays only for a lock.
//!
//! Two kinds of caller spare that thread its wake-ups. One that has a [`Lane`] finishes its own
//! reads, and one that blocks on an idle device sleeps until its operation's end by itself.

use std::io;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use metrics::gauge;
use parking_lot::{Condvar, Mutex, MutexGuard};
use slab::Slab;

use crate::failed::FailedRead;
use crate::file::Read;
use crate::queues::Priority;
use crate::ring::{Detour, Request};
use crate::schedule::{Limits, Schedule};

/// A wake-up costs several reads' worth of CPU. Sharing one adds half a tick to the mean.
const TICKS_PER_LATENCY: u64 = 5;
/// What one thread finishes in about a tick.
const BATCH_READS_MAX: usize = 20;
/// Enough to keep the real device near its limit while the page cache is cold.
const WORKERS: usize = 8;
/// Copying more than this would hold up the reads behind it.
const PROMPT_BYTES_MAX: usize = 64 << 10;
/// The disk thread's own. Each [`Lane`] has another.
const OWN_LANE: usize = 0;

enum Job {
    Read(Read),
    /// A [`Lane`]'s read, by its number there.
    Numbered(usize),
    /// Wakes a blocked caller by being dropped.
    Wake(mpsc::SyncSender<()>),
}

pub(crate) struct Modelled(Arc<Shared>);

struct Shared {
    epoch: Instant,
    tick_ns: u64,
    inner: Mutex<Inner>,
    changed: Condvar,
    workers: Sender<Vec<Read>>,
}

struct Inner {
    schedule: Schedule<Job>,
    /// Lanes whose rings have gone.
    left_lanes: Vec<usize>,
    /// When the thread will next look at the schedule; 0 while it is awake.
    wake_ns: u64,
    delay_max_ns: u64,
    stopping: bool,
}

impl Inner {
    fn draw_delay_ns(&self, priority: Priority) -> u64 {
        let delayed = self.delay_max_ns > 0 && priority < Priority::Background;
        if delayed { rand::random_range(0..self.delay_max_ns) } else { 0 }
    }
}

impl Modelled {
    pub fn start(limits: Limits) -> io::Result<Self> {
        let mut schedule = Schedule::new(limits, rand::random());
        assert_eq!(schedule.add_lane(), OWN_LANE);
        let (workers, batches) = crossbeam_channel::unbounded();
        let shared = Arc::new(Shared {
            epoch: Instant::now(),
            tick_ns: limits.latency.as_nanos() as u64 / TICKS_PER_LATENCY,
            inner: Mutex::new(Inner {
                schedule,
                left_lanes: Vec::new(),
                wake_ns: 0,
                delay_max_ns: 0,
                stopping: false,
            }),
            changed: Condvar::new(),
            workers,
        });
        for _ in 0..WORKERS {
            let batches = batches.clone();
            thread::Builder::new().name("disk-worker".into()).spawn(move || work(&batches))?;
        }
        let device = Self(shared.clone());
        thread::Builder::new().name("disk".into()).spawn(move || shared.run())?;
        Ok(device)
    }

    pub fn read(&self, read: Read, priority: Priority) {
        self.0.submit(priority, read.length, Job::Read(read));
    }

    pub fn lane(&self) -> Lane {
        let (inner, now_ns) = (&mut *self.0.inner.lock(), self.0.now_ns());
        // Abandoned reads keep their turns on the device, and their lane until they end.
        let idle = inner.left_lanes.iter().position(|&lane| {
            while inner.schedule.pop_ended(now_ns, lane).is_some() {}
            inner.schedule.next_event_ns(lane).is_none()
        });
        let number = match idle {
            Some(at) => inner.left_lanes.swap_remove(at),
            None => inner.schedule.add_lane(),
        };
        let (requests, ended, buffer) = (Slab::new(), Vec::new(), vec![0; PROMPT_BYTES_MAX]);
        Lane { shared: self.0.clone(), number, requests, ended, buffer }
    }

    pub fn pay<T>(&self, priority: Priority, bytes: usize, work: impl FnOnce() -> T) -> T {
        let started = self.0.inner.lock().schedule.start_at_once(self.0.now_ns(), bytes);
        if let Some(end_ns) = started {
            let result = work();
            thread::sleep(Duration::from_nanos(end_ns.saturating_sub(self.0.now_ns())));
            return result;
        }
        let (wake, woken) = mpsc::sync_channel(0);
        self.0.submit(priority, bytes, Job::Wake(wake));
        let result = work();
        woken.recv().expect_err("the sender is only ever dropped");
        result
    }

    pub fn load(&self) -> f32 {
        self.0.inner.lock().schedule.load(self.0.now_ns())
    }

    pub fn delay_reads(&self, delay_max: Duration) {
        self.0.inner.lock().delay_max_ns = delay_max.as_nanos() as u64;
    }
}

impl Drop for Modelled {
    /// Does not join, because a callback on the disk's own thread may drop the last handle.
    fn drop(&mut self) {
        self.0.inner.lock().stopping = true;
        self.0.changed.notify_one();
    }
}

/// One thread's reads, which the disk thread never touches. They queue with everyone's.
pub(crate) struct Lane {
    shared: Arc<Shared>,
    number: usize,
    requests: Slab<Request>,
    ended: Vec<usize>,
    buffer: Vec<u8>,
}

impl Lane {
    pub fn submit(&mut self, requests: impl Iterator<Item = (Priority, Request)>) {
        let mut inner = self.shared.inner.lock();
        let now_ns = self.shared.now_ns();
        for (priority, request) in requests {
            let (bytes, delay_ns) = (request.length, inner.draw_delay_ns(priority));
            let job = Job::Numbered(self.requests.insert(request));
            inner.schedule.submit(now_ns, self.number, priority, bytes, delay_ns, job);
        }
    }

    pub fn collect(&mut self, mut soon: impl FnMut(u32)) {
        // The next look is soon enough, and cheaper than a sleep on the lock.
        let Some(mut inner) = self.shared.inner.try_lock() else { return };
        let now_ns = self.shared.now_ns();
        while let Some(Job::Numbered(at)) = inner.schedule.pop_ended(now_ns, self.number) {
            self.ended.push(at);
        }
        drop(inner);
        self.ended.iter().for_each(|at| soon(self.requests[*at].tag));
    }

    pub fn reap(&mut self, detour: &mut Detour, mut done: impl FnMut(u32, io::Result<&[u8]>)) {
        for request in self.ended.drain(..).map(|at| self.requests.remove(at)) {
            if let Some(bytes) = self.buffer.get_mut(..request.length)
                && request.file.read_cached(request.offset, bytes)
            {
                done(request.tag, Ok(bytes));
            } else {
                let sent = self.shared.workers.send(vec![detour.send(request)]);
                sent.expect("workers outlive their sender");
            }
        }
    }
}

impl Drop for Lane {
    fn drop(&mut self) {
        self.shared.inner.lock().left_lanes.push(self.number);
    }
}

impl Shared {
    fn now_ns(&self) -> u64 {
        self.epoch.elapsed().as_nanos() as u64
    }

    fn submit(&self, priority: Priority, bytes: usize, job: Job) {
        let mut inner = self.inner.lock();
        let delay_ns = match job {
            Job::Read(_) => inner.draw_delay_ns(priority),
            _ => 0,
        };
        inner.schedule.submit(self.now_ns(), OWN_LANE, priority, bytes, delay_ns, job);
        if inner.schedule.next_event_ns(OWN_LANE).expect("just submitted") + self.tick_ns
            < inner.wake_ns
        {
            inner.wake_ns = 0;
            drop(inner);
            self.changed.notify_one();
        }
    }

    fn run(&self) {
        // SAFETY: sets this thread's timer slack, 50 µs by default, and touches no memory.
        unsafe { libc::prctl(libc::PR_SET_TIMERSLACK, 1 as libc::c_ulong) };
        let in_flight = gauge!("forewarn_disk_reads_in_flight");
        let load = gauge!("forewarn_disk_load");
        let mut ended = Ended::default();
        let mut rested_ns = 0;
        loop {
            let mut inner = self.inner.lock();
            if !self.sleep(&mut inner, rested_ns) {
                return;
            }
            let now_ns = self.now_ns();
            ended.take(&mut inner.schedule, now_ns);
            in_flight.set(inner.schedule.in_flight() as f64);
            load.set(inner.schedule.load(now_ns));
            drop(inner);
            if !ended.reads.is_empty() || !ended.wakes.is_empty() {
                rested_ns = now_ns + self.tick_ns;
            }
            ended.finish(&self.workers);
        }
    }

    /// Sleeps until the next event, and at least until `rested_ns`. False when it is time to exit.
    fn sleep(&self, inner: &mut MutexGuard<Inner>, rested_ns: u64) -> bool {
        match inner.schedule.next_event_ns(OWN_LANE) {
            Some(event_ns) => {
                inner.wake_ns = event_ns.max(rested_ns);
                let deadline = self.epoch + Duration::from_nanos(inner.wake_ns);
                self.changed.wait_until(inner, deadline);
            }
            None if inner.stopping => return false,
            None => {
                // Wakes now and then, so that the load gauge falls back to zero.
                inner.wake_ns = u64::MAX;
                self.changed.wait_for(inner, Duration::from_millis(250));
            }
        }
        inner.wake_ns = 0;
        true
    }
}

/// Jobs that have ended, between the schedule's lock and their callers.
#[derive(Default)]
struct Ended {
    reads: Vec<Read>,
    wakes: Vec<mpsc::SyncSender<()>>,
    buffer: Vec<u8>,
}

impl Ended {
    fn take(&mut self, schedule: &mut Schedule<Job>, by_ns: u64) {
        while let Some(job) = schedule.pop_ended(by_ns, OWN_LANE) {
            match job {
                Job::Read(read) => self.reads.push(read),
                Job::Wake(wake) => self.wakes.push(wake),
                Job::Numbered(_) => unreachable!("only its own lane is told of it"),
            }
        }
    }

    /// Finishes up to [`BATCH_READS_MAX`] reads on this thread, and hands the rest to the workers.
    fn finish(&mut self, workers: &Sender<Vec<Read>>) {
        let Self { reads, wakes, buffer } = self;
        wakes.clear();
        let hand_over = |batch| workers.send(batch).expect("workers outlive their sender");
        while reads.len() > BATCH_READS_MAX {
            hand_over(reads.split_off(reads.len() - BATCH_READS_MAX.min(reads.len() / 2)));
        }
        buffer.resize(PROMPT_BYTES_MAX, 0);
        for read in reads.drain(..) {
            if let Some(bytes) = buffer.get_mut(..read.length)
                && read.file.read_cached(read.offset, bytes)
            {
                (read.tag)(Ok(bytes));
            } else {
                hand_over(vec![read]);
            }
        }
    }
}

fn work(batches: &Receiver<Vec<Read>>) {
    for read in batches.iter().flatten() {
        match read.file.read_exact(read.offset, read.length) {
            Ok(bytes) => (read.tag)(Ok(&bytes)),
            Err(cause) => {
                (read.tag)(Err(FailedRead::wrap(&read.file, read.offset, read.length, cause)))
            }
        }
    }
}
