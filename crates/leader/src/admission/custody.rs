//! Who has the job of a place.

use std::cell::OnceCell;
use std::mem::replace;

use forewarn_types::Transaction;

use crate::job::{Job, Parcel};

pub(crate) enum Custody {
    /// The queue, a preparer or a slow thread. Each gives it back before it can run.
    Intake,
    /// The place itself, until its turn is near enough for it to be prepared.
    Parked(Box<Parked>),
    /// The place itself, until those before it have run.
    Held(Box<Job>),
    /// It may run at any moment.
    Executor,
}

impl Custody {
    pub fn is_parked(&self) -> bool {
        matches!(self, Self::Parked(_))
    }

    pub fn held(&self) -> Option<&Job> {
        if let Self::Held(job) = self { Some(job) } else { None }
    }

    pub fn take_parked_if(&mut self, wanted: impl FnOnce(&Parked) -> bool) -> Option<Box<Parked>> {
        match replace(self, Self::Intake) {
            Self::Parked(parked) if wanted(&parked) => return Some(parked),
            other => *self = other,
        }
        None
    }

    pub fn take_held_if(&mut self, wanted: impl FnOnce(&Job) -> bool) -> Option<Box<Job>> {
        match replace(self, Self::Intake) {
            Self::Held(job) if wanted(&job) => return Some(job),
            other => *self = other,
        }
        None
    }

    /// Takes a held job for the executor, since nothing is before it any more.
    pub fn release(&mut self) -> Option<Box<Job>> {
        let mut job = self.take_held_if(|_| true)?;
        (*self, job.follows_rival) = (Self::Executor, false);
        Some(job)
    }
}

pub(crate) struct Parked {
    pub parcel: Box<Parcel>,
    pub expects_hint: bool,
    /// Looked for at its first review, which few stay to see.
    deadline_ms: OnceCell<Option<u64>>,
}

impl Parked {
    pub fn new(parcel: Box<Parcel>, expects_hint: bool) -> Self {
        Self { parcel, expects_hint, deadline_ms: OnceCell::new() }
    }

    pub fn is_late(&self, unix_ms: u64) -> bool {
        let deadline_ms =
            self.deadline_ms.get_or_init(|| Transaction::deadline_of(&self.parcel.raw));
        deadline_ms.is_some_and(|deadline_ms| unix_ms > deadline_ms)
    }
}
