//! Reads of the archive, whose volume may stop answering. A thread that then touches one of its
//! files, even to close it, is lost until the volume is back. So only a few threads of their own do.

use std::io::{self, ErrorKind};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

const THREADS_MAX: usize = 8;
/// For a turn, and again for the work.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Far {
    /// When each piece of work that is under way began, oldest first.
    running: Mutex<Vec<Instant>>,
    ended: Condvar,
}

struct Turn(Arc<Far>, Instant);

impl Far {
    /// Does `work` on another thread. While any is overdue, fails at once.
    pub fn run<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<T> {
        let (turn, (sender, result)) = (self.await_turn()?, mpsc::sync_channel(1));
        thread::Builder::new().name("archive-read".into()).spawn(move || {
            let done = work();
            drop(turn);
            drop(sender.send(done));
        })?;
        result.recv_timeout(PATIENCE).map_err(|_| hung())
    }

    /// Fails while any work is overdue.
    pub fn check(&self) -> io::Result<()> {
        check(&self.running.lock())
    }

    fn await_turn(self: &Arc<Self>) -> io::Result<Turn> {
        let mut running = self.running.lock();
        check(&running)?;
        let is_full = |running: &mut Vec<_>| running.len() == THREADS_MAX;
        if self.ended.wait_while_for(&mut running, is_full, PATIENCE).timed_out() {
            return Err(hung());
        }
        let began = Instant::now();
        running.push(began);
        Ok(Turn(self.clone(), began))
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut running = self.0.running.lock();
        let at = running.iter().position(|began| *began == self.1);
        running.remove(at.expect("each turn is listed"));
        self.0.ended.notify_one();
    }
}

fn check(running: &[Instant]) -> io::Result<()> {
    if running.first().is_some_and(|it| it.elapsed() >= PATIENCE) { Err(hung()) } else { Ok(()) }
}

fn hung() -> io::Error {
    io::Error::new(ErrorKind::TimedOut, "the archive's volume does not answer")
}
