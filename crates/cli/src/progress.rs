//! Shows that long work is moving: in place on a terminal, and as occasional lines in a log.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use indicatif::ProgressBar;

use crate::process::{StopSignals, say};

const REDRAW_INTERVAL: Duration = Duration::from_millis(100);
const SIGNAL_WAIT: Duration = Duration::from_millis(20);
const LOG_INTERVAL: Duration = Duration::from_secs(3);

pub struct ProgressLine {
    spinner: ProgressBar,
    started: Instant,
    logged: Instant,
}

impl ProgressLine {
    pub fn new() -> Self {
        Self {
            spinner: ProgressBar::new_spinner(),
            started: Instant::now(),
            logged: Instant::now(),
        }
    }

    /// Runs `work`, and meanwhile shows what `describe` says.
    pub fn during<T>(describe: impl Fn() -> String + Send, work: impl FnOnce() -> T) -> T {
        let (working, ended) = mpsc::channel::<()>();
        thread::scope(|scope| {
            // The work matters more than the line.
            let _ = thread::Builder::new().spawn_scoped(scope, move || {
                let mut line = Self::new();
                while ended.recv_timeout(REDRAW_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                    line.show(&describe());
                }
            });
            let _working = working;
            work()
        })
    }

    /// Like [`Self::during`], but a stop signal gives `None` at once, and leaves `work` running.
    pub fn unless_stopped<T: Send + 'static>(
        signals: &StopSignals,
        describe: impl Fn() -> String,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let (worker, mut line) = (thread::spawn(work), Self::new());
        while !worker.is_finished() {
            if signals.arrives_within(SIGNAL_WAIT) {
                return None;
            }
            line.show(&describe());
        }
        Some(worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    }

    pub fn show(&mut self, message: &str) {
        let line = format!("{message} ({} s)", self.started.elapsed().as_secs());
        if !self.spinner.is_hidden() {
            self.spinner.set_message(line);
            self.spinner.tick();
        } else if self.logged.elapsed() >= LOG_INTERVAL {
            self.logged = Instant::now();
            say(line);
        }
    }
}

impl Drop for ProgressLine {
    fn drop(&mut self) {
        self.spinner.finish_and_clear();
    }
}
