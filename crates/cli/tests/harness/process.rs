//! A process that cannot be mistaken for another. Tests start so many threads that the kernel gives
//! an id out again within seconds.

use std::os::fd::{AsRawFd, OwnedFd};

use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

pub struct Process {
    pub pid: Pid,
    handle: OwnedFd,
}

impl Process {
    pub fn new(pid: Pid) -> Self {
        Self { pid, handle: pidfd_open(pid, PidfdFlags::empty()).unwrap() }
    }

    pub fn signal(&self, signal: Signal) -> rustix::io::Result<()> {
        pidfd_send_signal(&self.handle, signal)
    }

    /// Whether it has ended, and its parent has waited for it.
    pub fn is_gone(&self) -> bool {
        let path = format!("/proc/self/fdinfo/{}", self.handle.as_raw_fd());
        std::fs::read_to_string(path).unwrap().contains("\nPid:\t-1\n")
    }
}
