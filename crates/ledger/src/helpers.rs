//! Threads that help a job to wait for many reads at once.
//!
//! Each that may wait for an archive has a request under way there, so clients share them. One gets another only
//! while it has fewer than are spare: half of them if it is alone.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::thread;

use parking_lot::Mutex;

use crate::Leave;

const ARCHIVE_HELPERS_MAX: usize = 48;

/// How many each client has.
static AT_ARCHIVES: Mutex<BTreeMap<u64, usize>> = Mutex::new(BTreeMap::new());

thread_local!(static CLIENT: Cell<u64> = const { Cell::new(0) });

/// Charges to `client` the helpers that `job` takes.
pub fn on_behalf_of<T>(client: u64, job: impl FnOnce() -> T) -> T {
    let before = CLIENT.replace(client);
    let result = job();
    CLIENT.set(before);
    result
}

/// One helper's place among its client's.
struct Place(u64);

impl Place {
    fn take() -> Option<Self> {
        let (client, mut all) = (CLIENT.get(), AT_ARCHIVES.lock());
        let taken = all.values().sum::<usize>() + all.get(&client).unwrap_or(&0);
        (taken < ARCHIVE_HELPERS_MAX).then(|| {
            *all.entry(client).or_default() += 1;
            Self(client)
        })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut all = AT_ARCHIVES.lock();
        all.entry(self.0).and_modify(|it| *it -= 1);
        all.retain(|_, it| *it > 0);
    }
}

/// Gives `items` to `work` in turn, on this thread and up to so many `helpers`, which have its [`Leave`].
/// After a `Break` no more are begun, and it gives the first.
pub(crate) fn side_by_side<T: Send, B: Send>(
    items: Vec<T>,
    mut helpers: usize,
    work: impl Fn(T) -> ControlFlow<B> + Sync,
) -> Option<B> {
    let broken = Mutex::new(None);
    let (items, leave) = (Mutex::new(items.into_iter()), Leave::current());
    let take = || items.lock().next();
    let run = |item| {
        if let ControlFlow::Break(why) = work(item) {
            broken.lock().get_or_insert(why);
            *items.lock() = Default::default();
        }
    };
    thread::scope(|scope| {
        while let Some(item) = take() {
            let wanted = helpers.min(items.lock().len());
            let place = |_| if leave == Leave::None { Some(None) } else { Place::take().map(Some) };
            for place in (0..wanted).map_while(place) {
                helpers -= 1;
                let help = move || {
                    let _place = place;
                    leave.during(|| std::iter::from_fn(take).for_each(run));
                };
                // With fewer threads, or none, the job is only slower.
                let _ = thread::Builder::new().spawn_scoped(scope, help);
            }
            run(item);
        }
    });
    broken.into_inner()
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;
    use std::time::Instant;

    use super::*;

    #[test]
    fn a_client_that_takes_all_the_helpers_it_can_leaves_another_some() {
        let take_all = |client| on_behalf_of(client, || Vec::from_iter(from_fn(Place::take)));
        let taken = [1, 2].map(take_all);
        assert_eq!(taken.each_ref().map(Vec::len), [24, 12]);
        drop(taken);
        assert_eq!(take_all(2).len(), 24);
    }

    #[test]
    fn helpers_may_read_the_archive_if_their_job_may() {
        for leave in [Leave::None, Leave::until(Instant::now())] {
            let (seen, all) = (Mutex::new(Vec::new()), std::sync::Barrier::new(3));
            let work = |()| {
                all.wait();
                seen.lock().push(Leave::current());
                ControlFlow::<()>::Continue(())
            };
            leave.during(|| side_by_side(vec![(); 3], 2, work));
            assert_eq!(seen.into_inner(), [leave; 3]);
        }
    }
}
