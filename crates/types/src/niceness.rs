//! A thread's claim on the processor.

/// Who runs first when cores are short.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Niceness {
    /// The one thread that every payment passes. Five steps below the others, it still waited for a
    /// core a third of its time on a busy leader.
    Executor = -20,
    /// Links and the log, so that a saturated node still sends heartbeats and acknowledges blocks.
    Urgent = -15,
    /// Sealers and the applier: the later a stage, the sooner it runs, so that work drains. Also
    /// checkers and the gateways' links, so that a busy node still forwards and refuses at once.
    Pipeline = -10,
    /// The API's threads. A payment can do without its hint, but not without them.
    Api = -5,
    /// A gateway's hinters and a leader's preparers.
    Ordinary = 0,
    /// Hinters and preparers of large transactions, which may be as many as the others.
    Costly = 4,
    /// The audit and checking a copy: a third of a busy thread's share. Any lower, and the
    /// locks that they take for an instant would be held for long while they wait for a core.
    Upkeep = 5,
    /// A tenth of that share. With less, a node that is never idle would not finish one.
    LargeMerge = 10,
    /// Clients' reads, slow transactions, and the scan for the witness sums. It is the same for all of them, because
    /// one that the others could starve would stall payments while it held a lock.
    Spare = 19,
}

impl Niceness {
    /// Sets it for the calling thread, and those that it starts. Going below the present value
    /// takes `CAP_SYS_NICE` or a raised `RLIMIT_NICE`, and without them it goes as far as it may.
    pub fn set(self) {
        self.set_by(|sched_nice| {
            let attributes = libc::sched_attr {
                size: size_of::<libc::sched_attr>() as u32,
                sched_policy: libc::SCHED_OTHER as u32,
                sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
                sched_nice,
                sched_priority: 0,
                sched_runtime: self.slice_ns(),
                sched_deadline: 0,
                sched_period: 0,
            };
            // SAFETY: the kernel only reads the attributes, and no more than their size. 0 names the calling thread.
            unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) == 0 }
        });
    }

    /// Linux refuses a value past the limit, and does not round it. So under a partial limit only the
    /// least urgent threads would be raised, unless the others settle for what they can get.
    fn set_by(self, grants: impl FnMut(i32) -> bool) {
        (self as i32..=(self as i32).max(0)).any(grants);
    }

    /// A nice value sets only a thread's share. Unless its time slice is also the shorter, a thread that wakes waits
    /// out the running one's, up to 3 ms, and a block passes some twenty wake-ups. Zero is the kernel's default, and
    /// kernels before 6.12 ignore any other.
    fn slice_ns(self) -> u64 {
        match self {
            Self::Urgent => 400_000,
            Self::Executor | Self::Pipeline => 1_000_000,
            _ => 0,
        }
    }
}

#[test]
fn no_limit_turns_the_priorities_over() {
    use Niceness::*;
    for limit in -20..=0 {
        for niceness in [Executor, Urgent, Pipeline, Api, Ordinary, Spare] {
            let mut given = 0;
            niceness.set_by(|value| (value >= limit).then(|| given = value).is_some());
            assert_eq!(given, limit.max(niceness as i32));
        }
    }
}
