//! A thread's claim on the processor.

/// Who runs first when cores are short.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Niceness {
    /// Links and the log, so that a saturated node still sends heartbeats and acknowledges blocks.
    /// The executor and the disk's thread, each of which holds up all the preparers while it waits.
    Urgent = -10,
    /// Preparers, sealers and the applier: work on payments that the leader has already taken.
    Pipeline = -5,
    /// The API, and the gateway's hinters.
    Ordinary = 0,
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
        // SAFETY: no pointers are passed. On Linux, 0 names the calling thread alone.
        unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, self as i32) };
    }
}
