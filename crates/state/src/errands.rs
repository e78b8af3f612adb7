//! Spreads one worker's wide batch of reads over several threads.
//!
//! A read with its witness takes about 25 µs of CPU, so one thread needs 15 ms for a list of 600.

use std::sync::mpsc::{Receiver, Sender, channel};

use forewarn_types::Witnesses;
use slab::Slab;

use crate::{Backing, Loaded, Reader, State, Want};

/// The reads of one errand: about as long as it takes to wake a thread and hear from it.
pub(crate) const WANTS_EACH: usize = 32;

/// Reads for an [`ErrandRunner`] to make. It answers them all together.
pub struct Errand {
    wants: Vec<Want<'static>>,
    answers: Sender<Vec<Loaded>>,
}

/// A reader's end.
pub(crate) struct Errands {
    hand_out: Box<dyn FnMut(Vec<Errand>) + Send>,
    answers: (Sender<Vec<Loaded>>, Receiver<Vec<Loaded>>),
    pub in_flight: usize,
}

impl Errands {
    pub fn new(hand_out: Box<dyn FnMut(Vec<Errand>) + Send>) -> Self {
        Self { hand_out, answers: channel(), in_flight: 0 }
    }

    /// Their witnesses stay behind.
    pub fn hand_out<'a>(&mut self, wants: impl Iterator<Item = Want<'a>>) {
        let own = |Want { key, token, priority, usage, testify, .. }| Want {
            key,
            token,
            priority,
            usage,
            testify,
            witnesses: Witnesses::NONE,
        };
        let wants: Vec<_> = wants.map(own).collect();
        let errand = |wants: &[_]| Errand { wants: wants.into(), answers: self.answers.0.clone() };
        self.in_flight += wants.len();
        (self.hand_out)(wants.chunks(WANTS_EACH).map(errand).collect());
    }

    pub fn poll(&mut self, done: &mut impl FnMut(Loaded)) {
        for answers in self.answers.1.try_iter() {
            self.in_flight -= answers.len();
            answers.into_iter().for_each(&mut *done);
        }
    }
}

/// One for each thread that runs errands.
pub struct ErrandRunner<B: Backing> {
    reader: Reader<B>,
    under_way: Slab<(Errand, Vec<Loaded>)>,
}

impl<B: Backing> ErrandRunner<B> {
    pub fn new(state: &State<B>) -> Self {
        Self { reader: state.reader(), under_way: Slab::new() }
    }

    /// Starts `errands`, and answers those that are done. Returns how many are not.
    pub fn turn(&mut self, errands: Vec<Errand>) -> usize {
        let mut wants = Vec::new();
        for errand in errands {
            let first = (self.under_way.vacant_key() * WANTS_EACH) as u64;
            wants.extend((first..).zip(&errand.wants).map(|(token, it)| Want { token, ..*it }));
            self.under_way.insert((errand, Vec::with_capacity(WANTS_EACH)));
        }
        let mut done = |loaded: Loaded| {
            let (slot, at) =
                (loaded.token as usize / WANTS_EACH, loaded.token as usize % WANTS_EACH);
            let (errand, answers) = &mut self.under_way[slot];
            answers.push(Loaded { token: errand.wants[at].token, ..loaded });
            if answers.len() == errand.wants.len() {
                let (errand, answers) = self.under_way.remove(slot);
                // Its reader may be gone.
                let _ = errand.answers.send(answers);
            }
        };
        self.reader.read(&wants, &mut done);
        self.reader.poll(&mut done);
        self.under_way.len()
    }
}
