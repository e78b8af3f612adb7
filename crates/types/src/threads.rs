//! Starting a thread that the work cannot do without.

use std::sync::{Arc, Mutex};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

const RETRY_DELAY: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(60);

/// Waits out a limit on tasks, which other processes may have reached.
///
/// # Panics
/// If it lasts a minute. The threads may then be this process's own, and ending it frees them.
pub fn start_thread<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    work: impl FnOnce() -> T + Send + 'scope,
) -> ScopedJoinHandle<'scope, T> {
    // A start that fails drops what it was given.
    let (work, began) = (Arc::new(Mutex::new(Some(work))), Instant::now());
    let mut has_said = false;
    loop {
        let work = work.clone();
        let take = move || work.lock().ok()?.take();
        let run = move || take().expect("only one thread starts")();
        let error = match thread::Builder::new().name(name.into()).spawn_scoped(scope, run) {
            Ok(thread) => return thread,
            Err(error) => error,
        };
        assert!(began.elapsed() < PATIENCE, "cannot start the thread {name}: {error}");
        if !std::mem::replace(&mut has_said, true) {
            tracing::error!("cannot start the thread {name}, and will keep trying: {error}");
        }
        thread::sleep(RETRY_DELAY);
    }
}
