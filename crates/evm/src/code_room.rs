//! Bounds the code that runs with no time limit hold together.
//!
//! A run keeps every contract that it touches until its end, and its gas may pay for 170 MB of them. It cannot be
//! refused, so it waits instead. One at a time may pass the bound, and so some run can always end.

use parking_lot::{Condvar, Mutex};

/// What a run holds without asking, and how much more it asks for at a time.
const STEP_BYTES: usize = 4 << 20;
const SHARED_STEPS: usize = 16;

/// Apart, so that no check, which payments wait for, waits for a rehearsal.
pub(crate) static FOR_CHECKS: CodeRoom = CodeRoom::new();
pub(crate) static FOR_REHEARSALS: CodeRoom = CodeRoom::new();

pub(crate) struct CodeRoom {
    taken: Mutex<Taken>,
    freed: Condvar,
}

struct Taken {
    steps: usize,
    is_passed: bool,
}

impl CodeRoom {
    const fn new() -> Self {
        Self { taken: Mutex::new(Taken { steps: 0, is_passed: false }), freed: Condvar::new() }
    }

    pub fn share(&'static self) -> CodeShare {
        CodeShare { room: self, bytes: 0, steps: 0, is_passing: false }
    }
}

/// One run's.
pub(crate) struct CodeShare {
    room: &'static CodeRoom,
    bytes: usize,
    steps: usize,
    is_passing: bool,
}

impl CodeShare {
    /// Counts one more contract, and may wait.
    pub fn add(&mut self, bytes: usize) {
        self.bytes += bytes;
        if self.is_passing || self.bytes / STEP_BYTES <= self.steps {
            return;
        }
        let mut taken = self.room.taken.lock();
        self.room.freed.wait_while(&mut taken, |it| it.steps == SHARED_STEPS && it.is_passed);
        if taken.steps < SHARED_STEPS {
            (taken.steps, self.steps) = (taken.steps + 1, self.steps + 1);
        } else {
            (taken.is_passed, self.is_passing) = (true, true);
        }
    }
}

impl Drop for CodeShare {
    fn drop(&mut self) {
        if self.steps > 0 || self.is_passing {
            let mut taken = self.room.taken.lock();
            taken.steps -= self.steps;
            taken.is_passed &= !self.is_passing;
            self.room.freed.notify_all();
        }
    }
}
