//! Bounded, low-priority threads for whatever may block or burn CPU.
//!
//! The server's own threads carry payments, so they only ever answer from memory. Each kind of
//! slower work has its own pool, so that a flood of one kind refuses only its own kind.
//!
//! Each client has its own queue in a pool, and they take turns. A client starts a job only while it has fewer
//! running than the pool has threads to spare. So one alone gets half, and another's job starts at once.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{io, thread};

use forewarn_ledger::{Leave, on_behalf_of};
use forewarn_types::Niceness;
use metrics::{Counter, counter};
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::oneshot;

use crate::clients::ClientId;
use crate::error::{Error, Result};
use crate::limits::WORK_TIMEOUT;

/// A queue whose oldest job has waited this long takes no more, however short it is.
pub(crate) const QUEUE_DELAY_MAX: Duration = Duration::from_secs(2);
/// A job begins no request to an archive after this. One that returns a page ends sooner, with what it has.
const ARCHIVE_TIMEOUT: Duration = WORK_TIMEOUT.saturating_add(Duration::from_secs(2));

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
    /// The EVM calls that [no warmer](crate::warming) runs: costly ones, and those with overrides or at old blocks.
    pub calls: Pool,
    /// Logs, traces and whole blocks, which mostly burn CPU.
    pub scans: Pool,
    /// Pages of one account's events, which mostly wait for the index. At 10 ms each, 6,400 a second.
    pub statements: Pool,
}

impl Pools {
    pub fn start() -> io::Result<Self> {
        let mut pools = Self {
            lookups: Pool::start("lookups", 32, 8_192, 256)?,
            calls: Pool::start("calls", 16, 2_048, 32)?,
            scans: Pool::start("scans", 4, 1_024, 8)?,
            statements: Pool::start("statements", 64, 8_192, 128)?,
        };
        let archive = Arc::new(Pool::start("archive-reads", 8, 1_024, 16)?);
        for pool in [&mut pools.calls, &mut pools.scans, &mut pools.statements] {
            pool.archive = Some(archive.clone());
        }
        // These take a request or two each, so a client that follows the chain needs many at once.
        pools.lookups.archive = Some(Pool::start("archive-reads", 24, 1_024, 48)?.into());
        Ok(pools)
    }
}

pub(crate) struct Pool {
    name: &'static str,
    /// In one client's queue.
    jobs_max: usize,
    refusals: Counter,
    shared: Arc<Shared>,
    /// Runs again the jobs that turn out to need an archive, for which this pool's threads never wait.
    archive: Option<Arc<Pool>>,
}

struct Shared {
    /// The most for all clients together.
    all: Load,
    queue: Mutex<Queue>,
    work: Condvar,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Load {
    running: usize,
    /// Jobs that are running, or whose results have not been taken. No budget counts those yet.
    open: usize,
}

#[derive(Default)]
struct Queue {
    /// Of the clients that have any job, the next in turn first.
    lines: Vec<Line>,
    load: Load,
    threads: usize,
    closed: bool,
}

#[derive(Default)]
struct Line {
    client: ClientId,
    jobs: VecDeque<(Instant, Job)>,
    load: Load,
}

type Job = Box<dyn FnOnce(Open) + Send>;

impl Queue {
    fn line(&mut self, client: ClientId) -> &mut Line {
        match self.lines.iter().position(|line| line.client == client) {
            Some(at) => &mut self.lines[at],
            None => self.lines.push_mut(Line { client, ..Line::default() }),
        }
    }

    /// The first line whose job may start.
    fn next(&self, all: Load) -> Option<usize> {
        self.lines.iter().position(|Line { jobs, load, .. }| {
            !jobs.is_empty()
                && load.running + self.load.running < all.running
                && load.open + self.load.open < all.open
        })
    }

    fn start_next(&mut self, all: Load) -> Option<(ClientId, Job)> {
        let mut line = self.lines.remove(self.next(all)?);
        for load in [&mut self.load, &mut line.load] {
            *load = Load { running: load.running + 1, open: load.open + 1 };
        }
        let line = self.lines.push_mut(line);
        Some((line.client, line.jobs.pop_front()?.1))
    }

    fn release(&mut self, client: ClientId, lessen: fn(&mut Load)) {
        lessen(&mut self.load);
        lessen(&mut self.line(client).load);
        self.lines.retain(|line| !line.jobs.is_empty() || line.load != Load::default());
    }
}

/// A job's place among the open ones.
struct Open(Arc<Shared>, ClientId);

impl Drop for Open {
    fn drop(&mut self) {
        let mut queue = self.0.queue.lock();
        queue.release(self.1, |load| load.open -= 1);
        if queue.next(self.0.all).is_some() {
            self.0.work.notify_one();
        }
    }
}

impl Pool {
    /// The limits are those of one client. With one thread, so that it works even if a limit on tasks refuses it any more.
    fn start(
        name: &'static str,
        threads_max: usize,
        jobs_max: usize,
        open_max: usize,
    ) -> io::Result<Self> {
        let shared = Arc::new(Shared {
            all: Load { running: 2 * threads_max, open: 2 * open_max },
            queue: Mutex::default(),
            work: Condvar::new(),
        });
        let refusals = counter!("forewarn_rpc_busy_total", "pool" => name);
        let pool = Self { name, jobs_max, refusals, shared, archive: None };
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
        client: ClientId,
        job: impl FnOnce() -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        match (self.run_here(client, job.clone()).await, &self.archive) {
            (Err(error), Some(archive)) if error.needs_archive() => {
                let job = move || {
                    on_behalf_of(client.0, || {
                        Leave::until(Instant::now() + ARCHIVE_TIMEOUT).during(job)
                    })
                };
                archive.run_here(client, job).await
            }
            (result, _) => result,
        }
    }

    async fn run_here<T: Send + 'static>(
        &self,
        client: ClientId,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (done, result) = oneshot::channel();
        self.push(
            client,
            Box::new(move |open| {
                if !done.is_closed() {
                    let _ = done.send((job(), open));
                }
            }),
        )?;
        result.await.map_err(|_| Error::internal("the read was abandoned"))?.0
    }

    fn push(&self, client: ClientId, job: Job) -> Result<()> {
        let now = Instant::now();
        let mut queue = self.shared.queue.lock();
        let Line { jobs, .. } = queue.line(client);
        let stale = jobs.front().is_some_and(|(queued, _)| now - *queued > QUEUE_DELAY_MAX);
        if stale || jobs.len() >= self.jobs_max {
            self.refusals.increment(1);
            let name = self.name;
            return Err(Error::limit(format_args!("server busy: too many {name} queued; retry")));
        }
        jobs.push_back((now, job));
        let threads_max = self.shared.all.running / if queue.lines.len() > 1 { 1 } else { 2 };
        if !self.shared.work.notify_one() && queue.threads < threads_max {
            let _ = self.add_thread(&mut queue);
        }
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
            if let Some((client, job)) = queue.start_next(self.all) {
                // One job's end may make room for two clients.
                if queue.next(self.all).is_some() {
                    self.work.notify_one();
                }
                has_rested = false;
                MutexGuard::unlocked(&mut queue, || {
                    job(Open(self.clone(), client));
                    if tidied_at.elapsed() >= TIDY_PERIOD {
                        tidy();
                        tidied_at = Instant::now();
                    }
                });
                queue.release(client, |load| load.running -= 1);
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

    const ONE: ClientId = ClientId(1);

    #[tokio::test]
    async fn a_client_that_fills_its_threads_and_its_queue_holds_up_no_other() {
        let pool = Pool::start("scans", 2, 4, 4).unwrap();
        let (release, released) = tokio::sync::watch::channel(());
        let mut stuck = Vec::new();
        loop {
            let mut released = released.clone();
            let wait = move || Ok(futures::executor::block_on(released.changed()).is_err());
            let mut job = Box::pin(pool.run(ONE, wait));
            if (&mut job).now_or_never().is_some() {
                break;
            }
            stuck.push(job);
        }
        assert_eq!(pool.run(ClientId(2), || Ok(7)).await, Ok(7));
        drop(release);
        assert!(futures::future::join_all(stuck).await.into_iter().all(|it| it == Ok(true)));
    }

    #[tokio::test]
    async fn jobs_that_hang_on_an_archive_hold_up_no_other_of_their_client() {
        let pools = Arc::new(Pools::start().unwrap());
        let (release, released) = tokio::sync::watch::channel(());
        let (tries, mut tried) = tokio::sync::mpsc::unbounded_channel();
        let hang = move || match Leave::check() {
            Ok(()) => Ok(futures::executor::block_on(released.clone().changed()).is_err()),
            Err(cause) => {
                tries.send(()).unwrap();
                Err(forewarn_ledger::Error::of_archive(cause).into())
            }
        };
        let start = |_| {
            let (pools, hang) = (pools.clone(), hang.clone());
            tokio::spawn(async move { pools.lookups.run(ONE, hang).await })
        };
        let stuck = Vec::from_iter((0..200).map(start));
        for _ in &stuck {
            tried.recv().await;
        }
        assert_eq!(pools.lookups.run(ONE, || Ok(7)).await, Ok(7));
        drop(release);
        for job in stuck {
            assert_eq!(job.await.unwrap(), Ok(true));
        }
    }

    #[tokio::test]
    async fn a_full_pool_refuses_at_once_and_recovers() {
        let pool = Pool::start("scans", 1, 1, 2).unwrap();
        let (release, released) = mpsc::channel();
        let (start, started) = mpsc::channel();
        let mut running = Box::pin(pool.run_here(ONE, move || {
            start.send(()).unwrap();
            Ok(released.recv().unwrap())
        }));
        assert!((&mut running).now_or_never().is_none());
        started.recv().unwrap();
        let mut queued = Box::pin(pool.run(ONE, || Ok(2)));
        assert!((&mut queued).now_or_never().is_none());

        let refused = pool.run(ONE, || Ok(3)).now_or_never().unwrap().unwrap_err();
        assert_eq!(refused.code, -32005);

        release.send(1).unwrap();
        assert_eq!((running.await, queued.await), (Ok(1), Ok(2)));
        assert_eq!(pool.run(ONE, || Ok(4)).await, Ok(4));
    }

    #[tokio::test]
    async fn a_job_starts_only_once_earlier_results_have_been_taken() {
        let pool = Pool::start("scans", 2, 2, 1).unwrap();
        let (start, started) = mpsc::channel();
        let [mut first, mut second] = [1, 2].map(|number| {
            let start = start.clone();
            Box::pin(pool.run(ONE, move || Ok(start.send(number).is_ok())))
        });
        // Polling may find the first finished, so keep it from starting until both are queued.
        pool.shared.queue.lock().load.open += 1;
        pool.shared.queue.lock().line(ONE).load.open += 1;
        assert!((&mut first).now_or_never().is_none() && (&mut second).now_or_never().is_none());
        drop(Open(pool.shared.clone(), ONE));
        assert_eq!(started.recv(), Ok(1));
        assert!(started.recv_timeout(Duration::from_millis(100)).is_err());
        assert_eq!((first.await, second.await), (Ok(true), Ok(true)));
    }
}
