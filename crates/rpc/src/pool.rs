//! Bounded, low-priority threads for whatever may block or burn CPU.
//!
//! The server's own threads carry payments, so they only ever answer from memory. Each kind of
//! slower work has its own pool, so that a flood of one kind refuses only its own kind.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{io, thread};

use forewarn_types::Niceness;
use metrics::{Counter, counter};
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::oneshot;

use crate::error::{Error, Result};

/// A queue whose oldest job has waited this long takes no more, however short it is.
const QUEUE_DELAY_MAX: Duration = Duration::from_secs(2);

/// How often a busy thread tidies, and how long after its last job an idle one does so again.
const TIDY_PERIOD: Duration = Duration::from_millis(10);
const TIDY_AFTER_REST: Duration = Duration::from_millis(500);

static TIDY: OnceLock<fn()> = OnceLock::new();

/// Names what a pool's thread calls between jobs, to give up the memory that it no longer uses.
/// Other threads free its results, and an allocator may keep that memory for the thread that asked.
pub fn tidy_pools_with(tidy: fn()) {
    TIDY.get_or_init(|| tidy);
}

pub(crate) struct Pools {
    /// One value, transaction or block from the disk. At 500 µs a read, 64,000 a second.
    pub lookups: Pool,
    /// EVM calls and estimates, which mostly wait for cold state.
    pub calls: Pool,
    /// Logs, traces and whole blocks, which mostly burn CPU.
    pub scans: Pool,
}

impl Pools {
    pub fn start() -> io::Result<Self> {
        Ok(Self {
            lookups: Pool::start("lookups", 32, 8_192, 256)?,
            calls: Pool::start("calls", 16, 2_048, 32)?,
            scans: Pool::start("scans", 4, 1_024, 8)?,
        })
    }
}

pub(crate) struct Pool {
    name: &'static str,
    threads_max: usize,
    jobs_max: usize,
    refusals: Counter,
    shared: Arc<Shared>,
}

struct Shared {
    /// Jobs that are running, or whose results have not been taken. No budget counts those yet.
    open_max: usize,
    queue: Mutex<Queue>,
    work: Condvar,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<(Instant, Job)>,
    open: usize,
    threads: usize,
    closed: bool,
}

type Job = Box<dyn FnOnce(Open) + Send>;

/// A job's place among the open ones.
struct Open(Arc<Shared>);

impl Drop for Open {
    fn drop(&mut self) {
        let mut queue = self.0.queue.lock();
        queue.open -= 1;
        if !queue.jobs.is_empty() {
            self.0.work.notify_one();
        }
    }
}

impl Pool {
    /// With one thread, so that it works even if a limit on tasks refuses it any more.
    fn start(
        name: &'static str,
        threads_max: usize,
        jobs_max: usize,
        open_max: usize,
    ) -> io::Result<Self> {
        let shared = Arc::new(Shared { open_max, queue: Mutex::default(), work: Condvar::new() });
        let refusals = counter!("forewarn_rpc_busy_total", "pool" => name);
        let pool = Self { name, threads_max, jobs_max, refusals, shared };
        pool.add_thread(&mut pool.shared.queue.lock())?;
        Ok(pool)
    }

    fn add_thread(&self, queue: &mut Queue) -> io::Result<()> {
        let shared = self.shared.clone();
        thread::Builder::new().name(format!("rpc-{}", self.name)).spawn(move || shared.work())?;
        queue.threads += 1;
        Ok(())
    }

    /// Runs `job`, or refuses at once if the pool is full. A job whose caller has gone is skipped.
    /// The caller must keep polling: results that nobody takes hold up the pool.
    pub async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (done, result) = oneshot::channel();
        self.push(Box::new(move |open| {
            if !done.is_closed() {
                let _ = done.send((job(), open));
            }
        }))?;
        result.await.map_err(|_| Error::internal("the read was abandoned"))?.0
    }

    fn push(&self, job: Job) -> Result<()> {
        let now = Instant::now();
        let mut queue = self.shared.queue.lock();
        let stale = queue.jobs.front().is_some_and(|(queued, _)| now - *queued > QUEUE_DELAY_MAX);
        if stale || queue.jobs.len() >= self.jobs_max {
            self.refusals.increment(1);
            let name = self.name;
            return Err(Error::limit(format_args!("server busy: too many {name} queued; retry")));
        }
        if !self.shared.work.notify_one() && queue.threads < self.threads_max {
            let _ = self.add_thread(&mut queue);
        }
        queue.jobs.push_back((now, job));
        Ok(())
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.shared.queue.lock().closed = true;
        self.shared.work.notify_all();
    }
}

impl Shared {
    fn work(self: Arc<Self>) {
        Niceness::Spare.set();
        let tidy = || TIDY.get().inspect(|tidy| tidy());
        let (mut queue, mut tidied_at, mut has_rested) = (self.queue.lock(), Instant::now(), true);
        while !queue.closed {
            if queue.open < self.open_max
                && let Some((_, job)) = queue.jobs.pop_front()
            {
                queue.open += 1;
                has_rested = false;
                MutexGuard::unlocked(&mut queue, || {
                    job(Open(self.clone()));
                    if tidied_at.elapsed() >= TIDY_PERIOD {
                        tidy();
                        tidied_at = Instant::now();
                    }
                });
            } else if has_rested {
                self.work.wait(&mut queue);
            } else if self.work.wait_for(&mut queue, TIDY_AFTER_REST).timed_out() {
                has_rested = true;
                MutexGuard::unlocked(&mut queue, tidy);
            }
        }
    }
}

/// Low-priority threads for tasks that never block.
pub(crate) struct Background(Option<Runtime>);

impl Background {
    pub fn start(name: &str, threads: usize) -> io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(threads).thread_name(format!("rpc-{name}"));
        builder.on_thread_start(|| Niceness::Spare.set()).enable_time();
        // A build that fails waits for its threads, which async code may not do.
        let built = thread::Builder::new().spawn(move || builder.build())?.join();
        Ok(Self(Some(built.expect("it does not panic")?)))
    }

    pub fn handle(&self) -> &Handle {
        self.0.as_ref().expect("taken only on drop").handle()
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        // A plain drop waits for the threads, which async code may not do.
        self.0.take().expect("dropped once").shutdown_background();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_full_pool_refuses_at_once_and_recovers() {
        let pool = Pool::start("scans", 1, 1, 2).unwrap();
        let (release, released) = mpsc::channel();
        let (start, started) = mpsc::channel();
        let mut running = Box::pin(pool.run(move || {
            start.send(()).unwrap();
            Ok(released.recv().unwrap())
        }));
        assert!((&mut running).now_or_never().is_none());
        started.recv().unwrap();
        let mut queued = Box::pin(pool.run(|| Ok(2)));
        assert!((&mut queued).now_or_never().is_none());

        let refused = pool.run(|| Ok(3)).now_or_never().unwrap().unwrap_err();
        assert_eq!(refused.code, -32005);

        release.send(1).unwrap();
        assert_eq!((running.await, queued.await), (Ok(1), Ok(2)));
        assert_eq!(pool.run(|| Ok(4)).await, Ok(4));
    }

    #[tokio::test]
    async fn a_job_starts_only_once_earlier_results_have_been_taken() {
        let pool = Pool::start("scans", 2, 2, 1).unwrap();
        let (start, started) = mpsc::channel();
        let [mut first, mut second] = [1, 2].map(|number| {
            let start = start.clone();
            Box::pin(pool.run(move || Ok(start.send(number).is_ok())))
        });
        // Polling may find the first finished, so keep it from starting until both are queued.
        pool.shared.queue.lock().open += 1;
        assert!((&mut first).now_or_never().is_none() && (&mut second).now_or_never().is_none());
        drop(Open(pool.shared.clone()));
        assert_eq!(started.recv(), Ok(1));
        assert!(started.recv_timeout(Duration::from_millis(100)).is_err());
        assert_eq!((first.await, second.await), (Ok(true), Ok(true)));
    }
}
