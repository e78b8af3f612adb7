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
    /// The audit, the standby and checking a copy: a third of a busy thread's share. Any lower, and the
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
    /// takes `CAP_SYS_NICE` or a raised `RLIMIT_NICE`, and without them does nothing.
    pub fn set(self) {
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: libc::SCHED_OTHER as u32,
            sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
            sched_nice: self as i32,
            sched_priority: 0,
            sched_runtime: self.slice_ns(),
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: the kernel only reads the attributes, and no more than their size. 0 names the calling thread.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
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
