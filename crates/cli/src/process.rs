//! What belongs to the process as a whole: its limits, its log and its signals.

use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result};
use forewarn_config::{LogFormat, Logging};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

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
    let _ = writeln!(io::stderr(), "{message}");
}

/// Prints a command's result, on standard output.
pub fn print(result: impl Display) {
    let _ = writeln!(io::stdout(), "{result}");
}

pub fn start_logging(logging: &Logging) {
    let level = logging.level.parse().unwrap_or(tracing::Level::INFO);
    let logger = tracing_subscriber::fmt()
        .with_max_level(level)
        .with_writer(io::stderr)
        .log_internal_errors(false);
    match logging.format {
        LogFormat::Text => logger.with_ansi(io::stderr().is_terminal()).init(),
        LogFormat::Json => logger.json().flatten_event(true).init(),
    }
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

/// Ends the process without running C destructors. The TLS library's frees its random generator,
/// and a thread that is still in a handshake would then abort the process.
pub fn exit(status: i32) -> ! {
    let _ = std::io::Write::flush(&mut std::io::stdout());
    // SAFETY: `_exit` takes an integer and does not return.
    unsafe { libc::_exit(status) }
}
