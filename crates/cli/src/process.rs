//! What belongs to the process as a whole: its limits, its executable, its output and its signals.

use std::ffi::OsStr;
use std::fmt::Display;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{OnceLock, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::logging::Stderr;
pub use crate::logging::start_logging;

/// The usual soft limit of 1,024 is far below a node's clients and files.
pub fn raise_open_files_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // The old limit still works, for fewer clients.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    // Once a process has threads, each doubling of its table of descriptors stalls whoever opens
    // one, for tens of milliseconds or more. Asking for a high one now grows the table for good.
    let high = maximum.unwrap_or(u64::MAX).min(1 << 15).saturating_sub(1);
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), high as i32);
}

/// mimalloc's `no_thp` only keeps it from asking for huge pages. Where the host hands them out
/// unasked they triple a node's memory, so there this process refuses them. Linux 6.18 and later
/// still grant those that it asks for; older kernels reject that wish, and grant none.
pub fn refuse_unasked_huge_pages() {
    let setting = std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled");
    if setting.is_ok_and(|setting| setting.contains("[always]")) {
        let [on, except_advised, unused]: [libc::c_ulong; 3] = [1, 2, 0];
        for flags in [0, except_advised] {
            // SAFETY: the call takes only integers.
            unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, on, flags, unused, unused) };
        }
    }
}

/// Tells the user something, on standard error. Unlike `eprintln`, it survives a closed pipe,
/// which must not take a cluster down.
pub fn say(message: impl Display) {
    let _ = Stderr.write_all(format!("{message}\n").as_bytes());
}

static OUTPUT_FAILURE: OnceLock<io::Error> = OnceLock::new();

/// Prints a command's result, on standard output. If that fails the command goes on, and see [`check_output`].
pub fn print(result: impl Display) {
    match writeln!(io::stdout(), "{result}") {
        // Its reader, such as `head`, wants no more.
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => _ = OUTPUT_FAILURE.set(error),
        _ => {}
    }
}

/// Prints a result of which there is no other copy. If that goes to a file, it is then durable.
pub fn print_only_copy(result: impl Display) -> io::Result<()> {
    // Unbuffered, so that no later flush can bring out what was reported as lost.
    let mut output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    output.write_all(format!("{result}\n").as_bytes())?;
    if output.metadata()?.is_file() { output.sync_data() } else { Ok(()) }
}

/// Fails if anything that was printed is lost.
pub fn check_output() -> Result<()> {
    let Some(error) = OUTPUT_FAILURE.get() else { return Ok(()) };
    bail!("the command was carried out, but its output could not be written: {error}")
}

/// SIGINT and SIGTERM, which no longer end the process once this exists.
pub struct StopSignals(mpsc::Receiver<()>);

impl StopSignals {
    pub fn catch() -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        let (mut interrupt, mut terminate) = runtime
            .block_on(async {
                io::Result::Ok((signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?))
            })
            .context("cannot catch signals")?;
        let (sender, receiver) = mpsc::sync_channel(1);
        std::thread::spawn(move || {
            runtime.block_on(async {
                loop {
                    tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
                    let _ = sender.try_send(());
                }
            })
        });
        Ok(Self(receiver))
    }

    /// Waits for up to `time`, and says whether a signal came.
    pub fn arrives_within(&self, time: Duration) -> bool {
        self.0.recv_timeout(time).is_ok()
    }
}

/// The path by which this executable was started, with no link in it followed: an upgrade replaces what
/// is there, and that may be the link.
pub fn installed_executable() -> Result<PathBuf> {
    let started = Path::new(OsStr::from_bytes(rustix::param::linux_execfn().to_bytes()));
    // Started by a descriptor, it has no other name than its file's.
    let is_descriptor = started.starts_with("/dev/fd") || started.starts_with("/proc");
    let path = if is_descriptor { std::env::current_exe() } else { std::path::absolute(started) };
    path.context("cannot find this executable's file")
}

/// Runs `command` in place of this executable, whose other threads may be running. Returns only if that
/// fails, and the process must then end.
pub fn replace(command: &mut Command) -> io::Error {
    let _ = Stderr.flush();
    // During an exec no thread can start another, and the panic of one that tries would abort it.
    std::panic::set_hook(Box::new(|_| {
        loop {
            std::thread::park();
        }
    }));
    command.exec()
}

/// Ends the process without running C destructors. The TLS library's frees its random generator,
/// and a thread that is still in a handshake would then abort the process.
pub fn exit(status: i32) -> ! {
    let _ = (io::stdout().flush(), Stderr.flush());
    // SAFETY: `_exit` takes an integer and does not return.
    unsafe { libc::_exit(status) }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, symlink};
    use std::{env, fs, thread};

    use super::*;

    const SUCCESSOR: &str = "FOREWARN_TEST_SUCCESSOR";

    #[test]
    fn an_executable_is_replaced_while_its_threads_start_threads() {
        if let Some(successor) = env::var_os(SUCCESSOR) {
            // As in a release build.
            std::panic::set_hook(Box::new(|_| std::process::abort()));
            let (started, wait) = mpsc::channel();
            for started in vec![started; 4] {
                thread::spawn(move || {
                    loop {
                        let _ = (thread::spawn(|| ()).join(), started.send(()));
                    }
                });
            }
            wait.iter().take(20).for_each(drop);
            panic!("{}", replace(&mut Command::new(successor)));
        }
        // Finding this script's interpreter keeps the exec going for milliseconds.
        let dir = tempfile::tempdir().unwrap();
        let path = |name: u32| dir.path().join(name.to_string());
        for link in 1..30 {
            symlink(format!("{}{}", "./".repeat(2000), link + 1), path(link)).unwrap();
        }
        symlink("/bin/true", path(30)).unwrap();
        fs::write(path(0), format!("#!{}\n", path(1).display())).unwrap();
        fs::set_permissions(path(0), fs::Permissions::from_mode(0o755)).unwrap();
        for _ in 0..20 {
            let mut child = Command::new(env::current_exe().unwrap());
            let output =
                child.arg("an_executable_is_replaced").env(SUCCESSOR, path(0)).output().unwrap();
            assert!(output.status.success(), "{}", output.status);
            assert!(!String::from_utf8_lossy(&output.stdout).contains("test result"));
        }
    }
}
