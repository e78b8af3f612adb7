//! Keeps a search for many tags moving in an archive.
//!
//! There each tag costs requests, and a step gives nothing until it has them all. So it gets only half of its
//! job's time. In the rest, the job reads every block, and can say how far it got. The next job
//! [goes on with the step](super::known).

use std::io::ErrorKind::TimedOut;
use std::time::Instant;

use crate::{Error, Leave, Result};

/// Fewer take a few round trips, and need all their time only if the archive is failing.
pub(super) const TAGS_MIN: usize = 256;

/// Runs a `step` that looks up so many `tags`. False if it has had its share of the time.
pub(super) fn try_step(tags: usize, step: impl FnOnce() -> Result<()>) -> Result<bool> {
    let (Leave::Until(deadline), TAGS_MIN..) = (Leave::current(), tags) else {
        return step().map(|()| true);
    };
    let share = deadline - deadline.saturating_duration_since(Instant::now()) / 2;
    match Leave::until(share).during(step) {
        Err(Error::Index(forewarn_index::Error::Archive(cause))) if cause.kind() == TimedOut => {
            Ok(false)
        }
        stepped => stepped.map(|()| true),
    }
}

#[test]
fn a_wide_step_that_runs_out_leaves_its_job_time_to_read_blocks() {
    use std::io::ErrorKind::NotFound;

    let deadline = Instant::now() + std::time::Duration::from_secs(600);
    let ends = |tags, kind: std::io::ErrorKind| {
        let mut leave = Leave::None;
        let step = || {
            leave = Leave::current();
            Err(Error::of_archive(kind.into()))
        };
        let stepped = Leave::until(deadline).during(|| try_step(tags, step)).ok();
        (stepped, matches!(leave, Leave::Until(end) if end < deadline))
    };
    assert_eq!(ends(2000, TimedOut), (Some(false), true));
    assert_eq!(ends(2000, NotFound), (None, true));
    assert_eq!(ends(2, TimedOut), (None, false));
}
