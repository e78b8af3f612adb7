//! Runs a [`Schedule`] against the clock.
//!
//! One thread wakes at most once a tick and finishes what has ended: it reads the page cache and
//! runs the callbacks. It never waits for the real device. Reads that would, and batches too
//! large for one thread, go to a few workers. Whoever submits a read pays only for a lock.

use std::io;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use metrics::gauge;
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::file::Read;
use crate::queues::Priority;
use crate::schedule::{Limits, Schedule};

/// A wake-up costs several reads' worth of CPU. Sharing one adds half a tick to the mean.
const TICKS_PER_LATENCY: u64 = 5;
/// What one thread finishes in about a tick.
const BATCH_READS_MAX: usize = 20;
/// Enough to keep the real device near its limit while the page cache is cold.
const WORKERS: usize = 8;
/// Copying more than this would hold up the reads behind it.
const PROMPT_BYTES_MAX: usize = 64 << 10;

enum Job {
    Read(Read),
    /// Wakes a blocked caller by being dropped.
    Wake(mpsc::SyncSender<()>),
}

pub(crate) struct Modelled(Arc<Shared>);

struct Shared {
    epoch: Instant,
    tick_ns: u64,
    inner: Mutex<Inner>,
    changed: Condvar,
}

struct Inner {
    schedule: Schedule<Job>,
    /// When the thread will next look at the schedule; 0 while it is awake.
    wake_ns: u64,
    delay_max_ns: u64,
    stopping: bool,
}

impl Modelled {
    pub fn start(limits: Limits) -> io::Result<Self> {
        let schedule = Schedule::new(limits, rand::random());
        let shared = Arc::new(Shared {
            epoch: Instant::now(),
            tick_ns: limits.latency.as_nanos() as u64 / TICKS_PER_LATENCY,
            inner: Mutex::new(Inner { schedule, wake_ns: 0, delay_max_ns: 0, stopping: false }),
            changed: Condvar::new(),
        });
        let (workers, batches) = crossbeam_channel::unbounded();
        for _ in 0..WORKERS {
            let batches = batches.clone();
            thread::Builder::new().name("disk-worker".into()).spawn(move || work(&batches))?;
        }
        let device = Self(shared.clone());
        thread::Builder::new().name("disk".into()).spawn(move || shared.run(&workers))?;
        Ok(device)
    }

    pub fn read(&self, read: Read, priority: Priority) {
        self.0.submit(priority, read.length, Job::Read(read));
    }

    pub fn pay<T>(&self, priority: Priority, bytes: usize, work: impl FnOnce() -> T) -> T {
        let (wake, woken) = mpsc::sync_channel(0);
        self.0.submit(priority, bytes, Job::Wake(wake));
        let result = work();
        woken.recv().expect_err("the sender is only ever dropped");
        result
    }

    pub fn backlog(&self) -> Duration {
        self.0.inner.lock().schedule.backlog(self.0.now_ns())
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

impl Shared {
    fn now_ns(&self) -> u64 {
        self.epoch.elapsed().as_nanos() as u64
    }

    fn submit(&self, priority: Priority, bytes: usize, job: Job) {
        let mut inner = self.inner.lock();
        let delay_ns = match job {
            Job::Read(_) if inner.delay_max_ns > 0 && priority != Priority::Background => {
                rand::random_range(0..inner.delay_max_ns)
            }
            _ => 0,
        };
        inner.schedule.submit(self.now_ns(), priority, bytes, delay_ns, job);
        let event_ns = inner.schedule.next_event_ns().expect("just submitted");
        if event_ns + self.tick_ns < inner.wake_ns {
            inner.wake_ns = 0;
            drop(inner);
            self.changed.notify_one();
        }
    }

    fn run(&self, workers: &Sender<Vec<Read>>) {
        // SAFETY: sets this thread's timer slack, 50 µs by default, and touches no memory.
        unsafe { libc::prctl(libc::PR_SET_TIMERSLACK, 1 as libc::c_ulong) };
        let in_flight = gauge!("forewarn_disk_reads_in_flight");
        let load = gauge!("forewarn_disk_load");
        let (mut ended, mut reads, mut buffer) = (Vec::new(), Vec::new(), Vec::new());
        let mut rested_ns = 0;
        loop {
            let mut inner = self.inner.lock();
            if !self.sleep(&mut inner, rested_ns) {
                return;
            }
            let now_ns = self.now_ns();
            ended.extend(std::iter::from_fn(|| inner.schedule.pop_ended(now_ns)));
            in_flight.set(inner.schedule.in_flight() as f64);
            load.set(inner.schedule.load(now_ns));
            drop(inner);
            if !ended.is_empty() {
                rested_ns = now_ns + self.tick_ns;
            }
            for job in ended.drain(..) {
                match job {
                    Job::Read(read) => reads.push(read),
                    Job::Wake(wake) => drop(wake),
                }
            }
            finish(&mut reads, &mut buffer, workers);
        }
    }

    /// Sleeps until the next event, and at least until `rested_ns`. False when it is time to exit.
    fn sleep(&self, inner: &mut MutexGuard<Inner>, rested_ns: u64) -> bool {
        match inner.schedule.next_event_ns() {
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

fn finish(reads: &mut Vec<Read>, buffer: &mut Vec<u8>, workers: &Sender<Vec<Read>>) {
    let hand_over = |batch| workers.send(batch).expect("workers outlive the disk thread");
    while reads.len() > BATCH_READS_MAX {
        hand_over(reads.split_off(reads.len() - BATCH_READS_MAX.min(reads.len() / 2)));
    }
    buffer.resize(PROMPT_BYTES_MAX, 0);
    for read in reads.drain(..) {
        if let Some(bytes) = buffer.get_mut(..read.length)
            && read.file.read_cached(read.offset, bytes)
        {
            (read.done)(Ok(bytes));
        } else {
            hand_over(vec![read]);
        }
    }
}

fn work(batches: &Receiver<Vec<Read>>) {
    for read in batches.iter().flatten() {
        match read.file.read_exact(read.offset, read.length) {
            Ok(bytes) => (read.done)(Ok(&bytes)),
            Err(error) => (read.done)(Err(error)),
        }
    }
}
