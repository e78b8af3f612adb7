//! The thread that makes clients' cold reads together, so that none of them wakes a thread of the disk's.

use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use forewarn_state::State;
use forewarn_types::{Key, Niceness, Value};

/// A little over half of a disk read.
const NAP: Duration = Duration::from_micros(280);
const QUEUED_MAX: usize = 4096;
const IN_FLIGHT_MAX: usize = 512;

/// It must not block.
pub(crate) type Done = Box<dyn FnOnce(Value) + Send>;
type Ask = (Key, Done);

/// The thread has ended once this is dropped.
pub(crate) struct Readers(Option<(SyncSender<Ask>, JoinHandle<()>)>);

impl Readers {
    /// If it gets no thread, it answers nothing.
    pub fn start(state: State) -> Self {
        let (asks, asked) = sync_channel(QUEUED_MAX);
        let thread =
            thread::Builder::new().name("client-reads".into()).spawn(move || run(&state, &asked));
        Self(thread.ok().map(|thread| (asks, thread)))
    }

    /// `done` is dropped if there is no room, or the value is not confirmed at the first try.
    pub fn read(&self, key: Key, done: Done) {
        if let Some((asks, _)) = &self.0 {
            let _ = asks.try_send((key, done));
        }
    }
}

fn run(state: &State, asked: &Receiver<Ask>) {
    Niceness::Spare.set();
    let mut confirmer = state.confirmer::<Done>();
    loop {
        let mut wanted = Vec::new();
        if confirmer.in_flight() > 0 {
            thread::sleep(NAP);
        } else {
            let Ok(first) = asked.recv() else { return };
            wanted.push(first);
        }
        wanted.extend(asked.try_iter().take(IN_FLIGHT_MAX.saturating_sub(confirmer.in_flight())));
        confirmer.start(wanted);
        confirmer.poll(|done, value| _ = value.map(done));
    }
}

impl Drop for Readers {
    fn drop(&mut self) {
        if let Some((asks, thread)) = self.0.take() {
            drop(asks);
            let _ = thread.join();
        }
    }
}
