//! A thread that does part of its owner's work, if it gets a core in time.
//!
//! It sleeps as soon as it has nothing to do. A pool's threads first yield some dozens of times, which on a busy
//! machine puts them at the back of the queue just before they are wanted. See journal/stage-costs.md.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::{io, thread};

use crate::Niceness;

type Job<'a> = Box<dyn FnOnce() + Send + 'a>;

/// Dropping it ends its thread.
pub struct Helper(Arc<Shared>);

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
enum State {
    #[default]
    Free,
    Offered(Job<'static>),
    Working,
    Done,
    Closed,
}

impl Shared {
    fn when(&self, is_ready: impl Fn(&State) -> bool) -> MutexGuard<'_, State> {
        let state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        self.changed.wait_while(state, |it| !is_ready(it)).unwrap_or_else(PoisonError::into_inner)
    }

    fn swap_when(&self, is_ready: impl Fn(&State) -> bool, new: State) -> State {
        std::mem::replace(&mut self.when(is_ready), new)
    }
}

/// Once it is dropped, even by a panic, the job that was offered has run.
struct Offer<'a>(&'a Shared);

impl Drop for Offer<'_> {
    fn drop(&mut self) {
        let last = self.0.swap_when(|it| !matches!(it, State::Working), State::Free);
        if let State::Offered(job) = last {
            job();
        }
    }
}

impl Helper {
    pub fn start(name: String, niceness: Niceness) -> io::Result<Self> {
        let helper = Self(Arc::default());
        let shared = helper.0.clone();
        thread::Builder::new().name(name).spawn(move || {
            niceness.set();
            let is_called = |it: &State| matches!(it, State::Offered(_) | State::Closed);
            while let State::Offered(job) = shared.swap_when(is_called, State::Working) {
                job();
                shared.swap_when(|_| true, State::Done);
                shared.changed.notify_all();
            }
        })?;
        Ok(helper)
    }

    /// The caller does `second`, and then `first` too unless the helper has begun it.
    pub fn both<A: Send, B>(
        &self,
        first: impl FnOnce() -> A + Send,
        second: impl FnOnce() -> B,
    ) -> (A, B) {
        let mut state = self.0.when(|_| true);
        if !matches!(*state, State::Free) {
            drop(state);
            let second = second();
            return (first(), second);
        }
        let mut result = None;
        let job: Job = Box::new(|| result = Some(catch_unwind(AssertUnwindSafe(first))));
        // SAFETY: only the lifetime changes. The job has run and is gone once `offer` is dropped, which is before
        // anything that it borrows. Until then the state is not `Free`, so no other caller touches it.
        *state = State::Offered(unsafe { std::mem::transmute::<Job, Job<'static>>(job) });
        drop(state);
        let offer = Offer(&self.0);
        self.0.changed.notify_all();
        let second = second();
        drop(offer);
        (result.expect("it has run").unwrap_or_else(|cause| resume_unwind(cause)), second)
    }

    pub fn is_free(&self) -> bool {
        matches!(*self.0.when(|_| true), State::Free)
    }
}

impl Drop for Helper {
    fn drop(&mut self) {
        self.0.swap_when(|_| true, State::Closed);
        self.0.changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::time::Duration;

    use super::*;

    fn helper() -> Helper {
        Helper::start("helper".into(), Niceness::Ordinary).unwrap()
    }

    #[test]
    fn each_job_runs_once_whoever_takes_it() {
        let helper = helper();
        let count = || {
            let (mut firsts, mut seconds) = (0, 0);
            for _ in 0..20_000 {
                helper.both(|| firsts += 1, || seconds += 1);
                assert_eq!(firsts, seconds);
            }
        };
        thread::scope(|scope| (0..3).for_each(|_| _ = scope.spawn(count)));
    }

    #[test]
    fn a_panic_of_either_reaches_the_caller_once_the_other_has_ended() {
        let (helper, begun) = (helper(), Barrier::new(2));
        for is_first in [true, false] {
            let has_ended = Mutex::new(false);
            let work = |panics: bool| {
                begun.wait();
                assert!(!panics);
                thread::sleep(Duration::from_millis(100));
                *has_ended.lock().unwrap() = true;
            };
            let both = || helper.both(|| work(is_first), || work(!is_first));
            assert!(catch_unwind(both).is_err() && *has_ended.lock().unwrap());
        }
    }
}
