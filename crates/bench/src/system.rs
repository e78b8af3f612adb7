//! What the benchmark asks of Linux: signals, cores, and what processes and folders take up.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// `/proc` counts CPU time in hundredths of a second on every architecture.
pub(crate) const TICKS_PER_SECOND: f64 = 100.0;

pub(crate) fn signal(pid: u32, signal: i32) {
    // SAFETY: `kill` touches no memory.
    unsafe { libc::kill(pid as i32, signal) };
}

/// For a thread that stands in for the host or the network, and so must keep time. It does nothing
/// for a user who may not raise a priority, and whose nodes may not either.
pub(crate) fn outrank_nodes() {
    // SAFETY: `setpriority` touches no memory. On Linux, zero names the calling thread.
    unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, -20) };
}

/// Stops a process by turns, as an overcommitted host would, until it is dropped.
pub(crate) struct Stutter {
    stop: Option<mpsc::Sender<()>>,
    thread: Option<JoinHandle<()>>,
}

impl Stutter {
    pub fn start(pid: u32, running: Duration, frozen: Duration) -> Self {
        Self::by_turns(pid, move || [running, frozen], |_| {})
    }

    /// `turn` gives each time to run and to be frozen, and `tally` gets how long that really was.
    pub fn by_turns(
        pid: u32,
        turn: impl Fn() -> [Duration; 2] + Send + 'static,
        tally: impl Fn(Duration) + Send + 'static,
    ) -> Self {
        let (stop, stopped) = mpsc::channel();
        let thread = thread::spawn(move || {
            outrank_nodes();
            let lasts = |time| stopped.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
            while let [running, frozen] = turn()
                && lasts(running)
            {
                let start = Instant::now();
                signal(pid, libc::SIGSTOP);
                lasts(frozen);
                signal(pid, libc::SIGCONT);
                tally(start.elapsed());
            }
        });
        Self { stop: Some(stop), thread: Some(thread) }
    }
}

impl Drop for Stutter {
    fn drop(&mut self) {
        self.stop = None;
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

/// Has the child sent SIGTERM when the calling thread ends, however it ends.
pub(crate) fn stop_with_us(command: &mut Command) -> &mut Command {
    signal_when_we_end(command, libc::SIGTERM)
}

pub(crate) fn signal_when_we_end(command: &mut Command, signal: i32) -> &mut Command {
    // SAFETY: `prctl` is safe between fork and exec.
    unsafe {
        command.pre_exec(move || {
            libc::prctl(libc::PR_SET_PDEATHSIG, signal);
            Ok(())
        })
    }
}

/// Lets a pipe hold 1 MiB, if the system allows it.
pub(crate) fn widen_pipe(pipe: &impl std::os::fd::AsRawFd) {
    // SAFETY: this `fcntl` takes only integers.
    unsafe { libc::fcntl(pipe.as_raw_fd(), libc::F_SETPIPE_SZ, 1 << 20) };
}

/// The cores that this process may use.
pub(crate) fn cores() -> Vec<usize> {
    cores_of(0)
}

pub(crate) fn cores_of(pid: u32) -> Vec<usize> {
    // SAFETY: a zeroed set is valid, its size is passed with it, and each index is within it.
    unsafe {
        let mut set = std::mem::zeroed();
        libc::sched_getaffinity(pid as i32, size_of::<libc::cpu_set_t>(), &mut set);
        (0..libc::CPU_SETSIZE as usize).filter(|&core| libc::CPU_ISSET(core, &set)).collect()
    }
}

/// Holds every thread of a process to `cores`, which come from [`cores`].
pub(crate) fn pin(pid: u32, cores: &[usize]) -> io::Result<()> {
    for thread in fs::read_dir(format!("/proc/{pid}/task"))? {
        let Ok(thread) = thread?.file_name().to_string_lossy().parse() else { continue };
        // SAFETY: a zeroed set is valid, its size is passed with it, and each index is within it.
        let result = unsafe {
            let mut set = std::mem::zeroed();
            cores.iter().for_each(|&core| libc::CPU_SET(core, &mut set));
            libc::sched_setaffinity(thread, size_of::<libc::cpu_set_t>(), &set)
        };
        let error = io::Error::last_os_error();
        if result != 0 && error.raw_os_error() != Some(libc::ESRCH) {
            return Err(error);
        }
    }
    Ok(())
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    pub cpu_seconds: f64,
    pub resident_bytes: u64,
    pub resident_peak_bytes: u64,
}

/// `None` once the process has gone.
pub(crate) fn usage(pid: u32) -> Option<Usage> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let user_and_system = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let bytes = |name| {
        let value = status.lines().find_map(|line| line.strip_prefix(name))?;
        Some(value.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
    };
    Some(Usage {
        cpu_seconds: user_and_system.flat_map(str::parse::<f64>).sum::<f64>() / TICKS_PER_SECOND,
        resident_bytes: bytes("VmRSS:")?,
        resident_peak_bytes: bytes("VmHWM:")?,
    })
}

/// CPU time that the whole machine has spent on anything but waiting.
pub(crate) fn machine_cpu_seconds() -> Option<f64> {
    let stat = fs::read_to_string("/proc/stat").ok()?;
    let columns = stat.lines().next()?.split_whitespace().skip(1).take(8).enumerate();
    let busy = columns.filter(|(column, _)| !matches!(column, 3 | 4));
    Some(busy.flat_map(|(_, ticks)| ticks.parse::<f64>()).sum::<f64>() / TICKS_PER_SECOND)
}

/// The disk space of the files under `path`. A file that vanishes meanwhile counts as nothing.
pub(crate) fn stored_bytes(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| stored_bytes(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |file| file.blocks() * 512),
    }
}
