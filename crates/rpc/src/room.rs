//! Memory for a job that runs in a pool, and for its result until that is taken.
//!
//! Jobs that all grew at once would fill the budget half way through, and all fail. So few may be
//! large at a time, and the others wait while they are still small. Lanes are entered in order and
//! left together, so a waiter never holds what the job ahead of it needs.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::{Condvar, Mutex};

use crate::budget::{Claim, Hold};
use crate::error::{Error, Result};
use crate::limits::LANES;

#[derive(Default)]
pub(crate) struct Lanes {
    jobs: Mutex<[usize; LANES.len()]>,
    left: Condvar,
}

pub(crate) struct Room {
    hold: Hold,
    lanes: Arc<Lanes>,
    entered: usize,
    deadline: Instant,
}

impl Room {
    pub fn new(hold: Hold, lanes: Arc<Lanes>, deadline: Instant) -> Self {
        Self { hold, lanes, entered: 0, deadline }
    }

    /// Makes room for `bytes` in all. May wait until the deadline.
    pub fn fit(&mut self, bytes: usize) -> Result<()> {
        while let Some(&(_, jobs_max)) = LANES.get(self.entered).filter(|(over, _)| bytes > *over) {
            let mut jobs = self.lanes.jobs.lock();
            while jobs[self.entered] == jobs_max {
                if self.lanes.left.wait_until(&mut jobs, self.deadline).timed_out() {
                    return Err(Error::out_of_memory());
                }
            }
            jobs[self.entered] += 1;
            self.entered += 1;
        }
        // What needs no lane is not counted, so that small calls go on beside unread replies.
        let more = bytes.saturating_sub(LANES[0].0 + self.hold.bytes());
        (more == 0 || self.hold.grow(more, Claim::Read))
            .then_some(())
            .ok_or_else(Error::out_of_memory)
    }

    /// Ends the job, and keeps counting it.
    pub fn finish(mut self) -> Hold {
        self.hold.split()
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        if self.entered > 0 {
            self.lanes.jobs.lock()[..self.entered].iter_mut().for_each(|jobs| *jobs -= 1);
            self.lanes.left.notify_all();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::budget::Budget;

    #[test]
    fn a_second_large_job_waits_for_the_first_and_a_small_one_does_not() {
        let (budget, lanes) = (Budget::default(), Arc::<Lanes>::default());
        let room = |wait| Room::new(budget.hold(), lanes.clone(), Instant::now() + wait);
        let (mut first, large) = (room(Duration::ZERO), 100 << 20);
        assert_eq!(first.fit(large), Ok(()));
        assert_eq!(room(Duration::ZERO).fit(large), Err(Error::out_of_memory()));
        assert_eq!(room(Duration::ZERO).fit(4 << 20), Ok(()));
        let mut second = room(Duration::from_secs(600));
        let waiter = std::thread::spawn(move || second.fit(large));
        drop(first);
        assert_eq!(waiter.join().unwrap(), Ok(()));
        assert_eq!(budget.used(), 0);
    }
}
