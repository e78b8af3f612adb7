//! A thread's claim on the processor.

/// Sets the niceness of the calling thread, and of those that it starts. Going below the present
/// value takes `CAP_SYS_NICE` or a raised `RLIMIT_NICE`, and without them does nothing.
pub fn set_niceness(niceness: i32) {
    // SAFETY: no pointers are passed. On Linux, 0 names the calling thread alone.
    unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, niceness) };
}
