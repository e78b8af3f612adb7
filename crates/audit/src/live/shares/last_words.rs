//! A panic ends the node. If a block's check is the cause, the leader would hand that block to one follower
//! after another. So a worker that panics first votes against the block, and gives the vote time to count.

use std::cell::{Cell, RefCell};
use std::sync::{Arc, Once, Weak};
use std::time::Duration;
use std::{panic, thread};

use super::desk::Job;

/// A vote lapses when its node goes, and it takes two at once to have a block withdrawn.
const LINGER: Duration = Duration::from_secs(3);

thread_local! {
    static JOB: RefCell<Weak<Job>> = const { RefCell::new(Weak::new()) };
    static INDEX: Cell<Option<usize>> = const { Cell::new(None) };
}

/// This thread now works on `job`.
pub(super) fn begin(job: &Arc<Job>) {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if let Ok(Some(job)) = JOB.try_with(|job| job.borrow().upgrade()) {
                job.reject(INDEX.get());
                thread::sleep(LINGER);
            }
            usual(panic);
        }));
    });
    JOB.set(Arc::downgrade(job));
    INDEX.set(None);
}

/// It now executes the transaction at `index`.
pub(super) fn reach(index: usize) {
    INDEX.set(Some(index));
}
