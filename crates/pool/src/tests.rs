//! The pool under shuttle, whose locks are given `parking_lot`'s shape here.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use shuttle::sync;
pub use shuttle::thread;

use super::{Niceness, Pool, Shape};

/// A lost wake-up leaves every thread blocked, which shuttle reports.
#[test]
fn no_wake_up_is_lost() {
    let shapes = [(1, 2, 3), (2, 1, 1), (3, 2, 2), (3, 1, 4), (3, 16, 16)];
    for ((threads, batch_max, wake_at), period) in
        shapes.into_iter().flat_map(|it| [(it, None), (it, Some(20))])
    {
        let check = move || {
            let shape =
                Shape { name: "", threads, niceness: Niceness::Ordinary, batch_max, wake_at };
            let pool = Pool::with(&shape, period.map(Duration::from_micros));
            let (done, finished) = sync::mpsc::channel();
            // An odd item needs one more turn, as one does that waits for the disk.
            let worker = move || {
                let (done, mut in_hand) = (done.clone(), Vec::new());
                move |batch: Vec<u8>| {
                    let (odd, even): (Vec<_>, _) = batch.into_iter().partition(|it| it % 2 == 1);
                    let ready = std::mem::replace(&mut in_hand, odd).into_iter().chain(even);
                    ready.for_each(|item| done.send(item).unwrap());
                    in_hand.len()
                }
            };
            pool.start(&shape, worker).unwrap();
            for pushes in [
                &[0..1, 1..2][..],
                &[2..7, 7..8, 8..10],
                &[10..23, 23..24, 24..40],
                &[40..41, 42..43],
            ] {
                pushes.iter().for_each(|items| pool.push(items.clone()));
                let pushed = Vec::from_iter(pushes.iter().cloned().flatten());
                let mut items = Vec::from_iter(finished.iter().take(pushed.len()));
                items.sort_unstable();
                assert_eq!(items, pushed);
            }
        };
        shuttle::check_random(check, 2000);
    }
}

pub struct Mutex<T>(sync::Mutex<T>);

pub struct MutexGuard<'a, T>(&'a Mutex<T>, Option<sync::MutexGuard<'a, T>>);

pub struct Condvar(sync::Condvar);

impl<T> From<T> for Mutex<T> {
    fn from(value: T) -> Self {
        Self(sync::Mutex::new(value))
    }
}

impl<T> Mutex<T> {
    pub fn lock(&self) -> MutexGuard<'_, T> {
        MutexGuard(self, Some(self.0.lock().unwrap()))
    }
}

impl<T> MutexGuard<'_, T> {
    pub fn unlocked(guard: &mut Self, meanwhile: impl FnOnce()) {
        guard.1 = None;
        meanwhile();
        *guard = guard.0.lock();
    }
}

impl<T> Deref for MutexGuard<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.1.as_ref().unwrap()
    }
}

impl<T> DerefMut for MutexGuard<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        self.1.as_mut().unwrap()
    }
}

impl Condvar {
    pub fn new() -> Self {
        Self(sync::Condvar::new())
    }

    pub fn wait_while<T>(&self, guard: &mut MutexGuard<T>, waits: impl FnMut(&mut T) -> bool) {
        guard.1 = Some(self.0.wait_while(guard.1.take().unwrap(), waits).unwrap());
    }

    pub fn notify_one(&self) {
        self.0.notify_one();
    }

    pub fn notify_all(&self) {
        self.0.notify_all();
    }
}
