//! [`Objects`] in a folder or in S3-compatible storage. Opening either does no I/O on it.
//!
//! Calls run on the storage's own threads, so one that hangs holds its caller only until the deadline. One that
//! fails in a way that may pass is made again, and so is one on which a bucket falls silent. Whatever is not a clear
//! answer is an error, and never "none".

mod bucket;
mod folder;
mod replies;

use std::fmt::{self, Display};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

pub use bucket::bucket;
use bytes::Bytes;
pub use folder::{folder, with_advice};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

use crate::Objects;
use crate::part::OBJECT_BYTES;

/// Under way at once. Those that have outlived their deadline count, so a volume that hangs takes no more
/// threads or memory than this.
const CALLS_MAX: usize = 16;
/// A bucket's calls end at their deadline. This is enough for all of a node's readers, so that none waits for another.
const BUCKET_CALLS_MAX: usize = 128;
/// Between two tries. It doubles from the first to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(2)];
/// For how long to try again in a folder, where the kernel has done so already, or in a bucket that has never
/// answered, whose address may be mistyped.
const BRIEF_PATIENCE: Duration = Duration::from_millis(250);
/// A read is tried again for this part of its deadline, since another archive may have the object.
const READ_PATIENCE_DIVISOR: u32 = 8;
/// A first try may be silent for this part of the deadline, and each later one for twice as long.
const SILENCE_DIVISOR: u32 = 8;
/// But at least for this long. A server that is merely slow would otherwise never be heard out.
const SILENCE_MIN: Duration = Duration::from_secs(2);
/// Of a call's tries, so many are given up for silence. The next has all the time that is left.
const SILENT_TRIES_MAX: u32 = 2;

/// Calls to any folder that have outlived their deadline.
static HUNG_CALLS: AtomicUsize = AtomicUsize::new(0);

/// Whether a thread is stuck in a folder. The process cannot end, or be replaced, until it is back.
pub fn has_hung_folder() -> bool {
    HUNG_CALLS.load(Relaxed) > 0
}

trait Answer<T>: Future<Output = io::Result<T>> + Send + 'static {}

impl<T, F: Future<Output = io::Result<T>> + Send + 'static> Answer<T> for F {}

/// One try of each call of [`Objects`].
trait Backend: Clone + Send + Sync + 'static {
    const IS_FOLDER: bool;

    fn may_pass(error: &io::Error) -> bool;
    fn get(self, name: String, range: Range<u64>) -> impl Answer<Option<Bytes>>;
    fn put(self, name: String, bytes: Bytes, replaces: bool) -> impl Answer<bool>;
    fn list(self, folder: String, of_folders: bool) -> impl Answer<Vec<String>>;
    fn delete(self, name: String) -> impl Answer<()>;

    fn tidy(self, _folder: String) -> impl Answer<()> {
        async { Ok(()) }
    }

    fn bound(&self) -> Option<Self> {
        None
    }

    /// For a try that fails with [`Silence`] after so long. One in a folder cannot be called off.
    fn impatient(&self, _silence: Duration) -> Self {
        self.clone()
    }
}

#[derive(Debug, thiserror::Error)]
#[error("no answer in {0:?}")]
struct Silence(Duration);

#[derive(Clone, Copy)]
enum Access {
    Read,
    /// With how many bytes it sends.
    Write(usize),
}

struct Storage<B> {
    backend: B,
    caller: Arc<Caller>,
}

struct Caller {
    place: String,
    deadline: Duration,
    calls: Arc<Semaphore>,
    has_answered: AtomicBool,
    runtime: Option<Runtime>,
}

impl<B: Backend> Storage<B> {
    fn start(place: String, backend: B, deadline: Duration) -> io::Result<Arc<dyn Objects>> {
        let mut builder = Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).thread_name("archive-io").enable_all().build()?;
        let calls_max = if B::IS_FOLDER { CALLS_MAX } else { BUCKET_CALLS_MAX };
        let (calls, runtime) = (Arc::new(Semaphore::new(calls_max)), Some(runtime));
        let caller = Caller { place, deadline, calls, has_answered: false.into(), runtime };
        Ok(Arc::new(Self { backend, caller: caller.into() }))
    }

    /// No try begins once its patience has passed since the first failure.
    fn call<T: Send + 'static, F: Answer<T>>(
        &self,
        access: Access,
        request: impl Fn(B) -> F,
    ) -> io::Result<T> {
        let Caller { deadline, ref has_answered, .. } = *self.caller;
        let (patience, sent) = match access {
            Access::Read => (deadline / READ_PATIENCE_DIVISOR, 0),
            // One that fails may cost a whole checkpoint.
            Access::Write(bytes) => (deadline, bytes),
        };
        let is_brief = B::IS_FOLDER || !has_answered.load(Relaxed);
        let patience = if is_brief { patience.min(BRIEF_PATIENCE) } else { patience };
        // Nothing shows how far a put has come. So it is silent only once the slowest link would have carried it.
        let sending = deadline.mul_f64(sent as f64 / OBJECT_BYTES as f64);
        let (mut end, mut first_failure, mut pause) = (Instant::now() + deadline, None, PAUSES[0]);
        let (mut silent_tries, first_silence) = (0, SILENCE_MIN.max(deadline / SILENCE_DIVISOR));
        loop {
            let may_end =
                !B::IS_FOLDER && first_silence < deadline && silent_tries < SILENT_TRIES_MAX;
            let silence = deadline.min(first_silence * (1 << silent_tries) + sending);
            let backend = self.backend.impatient(if may_end { silence } else { Duration::MAX });
            // A write's silent try costs it none of its time.
            let more = if may_end && matches!(access, Access::Write(_)) {
                silence
            } else {
                Duration::ZERO
            };
            let error = match self.try_once(end + more, request(backend)) {
                Err(error) => error,
                answer => return answer.inspect(|_| has_answered.store(true, Relaxed)),
            };
            if error.get_ref().is_some_and(|it| it.is::<Silence>()) {
                (end, first_failure, silent_tries) = (end + more, None, silent_tries + 1);
                continue;
            }
            let last = end.min(*first_failure.get_or_insert_with(Instant::now) + patience);
            if !B::may_pass(&error) || Instant::now() + pause >= last {
                return Err(io::Error::new(error.kind(), format!("{self}: {error}")));
            }
            thread::sleep(pause);
            pause = PAUSES[1].min(2 * pause);
        }
    }

    fn try_once<T: Send + 'static>(&self, end: Instant, answer: impl Answer<T>) -> io::Result<T> {
        metrics::counter!("forewarn_archive_requests_total").increment(1);
        let Caller { deadline, calls, runtime, .. } = &*self.caller;
        let ((sender, answered), turn) = (mpsc::sync_channel(1), calls.clone().acquire_owned());
        runtime.as_ref().expect("it is not dropped").spawn(async move {
            if let Ok(_turn) = tokio::time::timeout_at(end.into(), turn).await {
                let mut answer = pin!(answer);
                if let Ok(answer) = tokio::time::timeout_at(end.into(), &mut answer).await {
                    drop(sender.send(answer));
                } else if B::IS_FOLDER {
                    HUNG_CALLS.fetch_add(1, Relaxed);
                    drop(answer.await);
                    HUNG_CALLS.fetch_sub(1, Relaxed);
                }
            }
        });
        let silent = |_| io::Error::new(ErrorKind::TimedOut, format!("no answer in {deadline:?}"));
        answered.recv_timeout(end.saturating_duration_since(Instant::now())).map_err(silent)?
    }
}

impl<B: Backend> Objects for Storage<B> {
    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        self.call(Access::Read, |it| it.get(name.into(), range.clone()))
    }

    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<bool> {
        self.call(Access::Write(bytes.len()), |it| it.put(name.into(), bytes.clone(), false))
    }

    fn replace(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.call(Access::Write(bytes.len()), |it| it.put(name.into(), bytes.clone(), true))
            .map(drop)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.call(Access::Read, |it| it.list(folder.into(), false))
    }

    fn folders(&self, folder: &str) -> io::Result<Vec<String>> {
        self.call(Access::Read, |it| it.list(folder.into(), true))
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        self.call(Access::Write(0), |it| it.delete(name.into()))
    }

    fn tidy(&self, folder: &str) -> io::Result<()> {
        if B::IS_FOLDER { self.call(Access::Write(0), |it| it.tidy(folder.into())) } else { Ok(()) }
    }

    fn bound(&self) -> Option<Arc<dyn Objects>> {
        Some(Arc::new(Self { backend: self.backend.bound()?, caller: self.caller.clone() }))
    }
}

impl<B> Display for Storage<B> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&self.caller.place)
    }
}

impl Drop for Caller {
    /// Waits for no call, since one may hang.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
