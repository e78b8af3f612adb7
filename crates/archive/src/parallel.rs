//! Several objects at once. One request to S3-compatible storage moves some tens of megabytes a second.

use std::collections::VecDeque;
use std::thread::{self, ScopedJoinHandle};

use crate::Result;

/// Each may hold two objects in memory.
const WIDTH: usize = 6;

/// Does `work` for each thing that `feed` gives, and gives `take` the results in order. `feed` says of each
/// whether it is worth a thread. The first error ends it.
pub(crate) fn in_parallel<T: Send, U: Send, R>(
    work: impl Fn(T) -> Result<U> + Sync,
    mut take: impl FnMut(U) -> Result<()>,
    feed: impl FnOnce(&mut dyn FnMut(T, bool) -> Result<()>) -> Result<R>,
) -> Result<R> {
    let work = &work;
    thread::scope(|scope| {
        let mut running = VecDeque::new();
        let join = |it: ScopedJoinHandle<Result<U>>| it.join().expect("it does not panic");
        let fed = feed(&mut |item, is_large| {
            if running.is_empty() && !is_large {
                return take(work(item)?);
            } else if running.len() == WIDTH {
                take(join(running.pop_front().expect("there are some"))?)?;
            }
            let thread = thread::Builder::new().name("archive".into());
            running.push_back(thread.spawn_scoped(scope, move || work(item))?);
            Ok(())
        })?;
        running.into_iter().try_for_each(|it| take(join(it)?)).map(|()| fed)
    })
}
