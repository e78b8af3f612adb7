//! Several objects at once. One request to S3-compatible storage moves some tens of megabytes a second.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io::ErrorKind;
use std::thread::{self, ScopedJoinHandle};

use crate::{Error, Result};

/// Each may hold two objects in memory.
const WIDTH: usize = 6;

/// Does `work` for each thing that `feed` gives, and gives `take` the results in order. `feed` says of each
/// whether it is worth a thread. The first error ends it.
///
/// Requests that share a slow link may all time out, though each would end by itself. So it begins with one, and
/// widens only as `take` keeps up. Work that times out is done again alone, and so is all that follows.
pub(crate) fn in_parallel<T: Clone + Send, U: Send, R>(
    work: impl Fn(T) -> Result<U> + Sync,
    take: impl FnMut(U) -> Result<()>,
    feed: impl FnOnce(&mut dyn FnMut(T, bool) -> Result<()>) -> Result<R>,
) -> Result<R> {
    let (work, taker, is_slow) = (&work, RefCell::new(take), Cell::new(false));
    let take = |it| taker.borrow_mut()(it);
    thread::scope(|scope| {
        let mut running = VecDeque::<(T, ScopedJoinHandle<Result<U>>)>::new();
        let finish = |running: &mut VecDeque<_>, left: usize| {
            let join = |(item, thread): (T, ScopedJoinHandle<Result<U>>)| match thread
                .join()
                .expect("it does not panic")
            {
                Err(Error::Io(error)) if error.kind() == ErrorKind::TimedOut => Err(item),
                outcome => Ok(outcome),
            };
            while running.len() > left {
                let mut ended = Vec::from_iter(running.pop_front().map(join));
                if ended[0].is_err() {
                    is_slow.set(true);
                    ended.extend(running.drain(..).map(join));
                }
                ended.into_iter().try_for_each(|it| take(it.unwrap_or_else(work)?))?;
            }
            Ok(())
        };
        let mut width = 1;
        let fed = feed(&mut |item, is_large| {
            if running.len() == width {
                finish(&mut running, width - 1)?;
                width = WIDTH.min(width + 1);
            }
            if running.is_empty() && (!is_large || is_slow.get()) {
                return take(work(item)?);
            }
            let (own, thread) = (item.clone(), thread::Builder::new().name("archive".into()));
            running.push_back((item, thread.spawn_scoped(scope, move || work(own))?));
            Ok(())
        })?;
        finish(&mut running, 0).map(|()| fed)
    })
}

#[test]
fn work_that_times_out_in_company_is_done_alone() {
    let (caller, mut done) = (thread::current().id(), Vec::new());
    let work = |item: usize| match item < 9 || item == 10 || thread::current().id() == caller {
        true => Ok(item),
        false => Err(Error::Io(ErrorKind::TimedOut.into())),
    };
    let take = |item| {
        done.push(item);
        Ok(())
    };
    in_parallel(work, take, |push| (0..20).try_for_each(|it| push(it, true))).unwrap();
    assert!(done.into_iter().eq(0..20));
}

#[test]
fn no_more_is_begun_than_twice_what_has_been_taken() {
    let taken = Cell::new(0);
    let take = |()| {
        taken.update(|it| it + 1);
        Ok(())
    };
    let push_all = |push: &mut dyn FnMut((), bool) -> Result<()>| {
        (0..20).try_for_each(|earlier| push((), true).map(|()| assert!(earlier <= 2 * taken.get())))
    };
    in_parallel(Ok, take, push_all).unwrap();
}
