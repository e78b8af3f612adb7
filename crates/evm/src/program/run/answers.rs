//! What the view has said at one turn, for each of the run's keys. It is asked about each once, even
//! if the run leaves its slice.

use forewarn_types::Value;

use super::keys::Keys;
use crate::view::{StateView, Unavailable};

#[derive(Default)]
pub struct Answers {
    answers: Vec<Answer>,
    others: Vec<Value>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Answer {
    NotAsked,
    Unavailable,
    AsSupplied,
    /// An index into [`Answers::others`].
    Other(u16),
}

impl Answers {
    pub fn reset(&mut self, keys: usize) {
        self.answers.clear();
        self.answers.resize(keys, Answer::NotAsked);
        self.others.clear();
    }

    #[inline(always)]
    pub fn ask(&mut self, view: &mut impl StateView, keys: &Keys, index: usize) -> Answer {
        if index >= self.answers.len() {
            self.answers.resize(keys.entries.len(), Answer::NotAsked);
        }
        match self.answers[index] {
            Answer::NotAsked => self.note(index, ask(view, keys, index)),
            answer => answer,
        }
    }

    #[inline(always)]
    pub fn note(&mut self, index: usize, said: Result<Option<Value>, Unavailable>) -> Answer {
        let answer = match said {
            Err(Unavailable) => Answer::Unavailable,
            Ok(None) => Answer::AsSupplied,
            Ok(Some(value)) => {
                self.others.push(value);
                Answer::Other(self.others.len() as u16 - 1)
            }
        };
        self.answers[index] = answer;
        answer
    }

    #[inline(always)]
    pub fn value<'a>(&'a self, keys: &'a Keys, index: usize) -> Option<&'a Value> {
        match *self.answers.get(index)? {
            Answer::NotAsked | Answer::Unavailable => None,
            Answer::AsSupplied => Some(&keys.entries[index].1),
            Answer::Other(other) => Some(&self.others[usize::from(other)]),
        }
    }
}

/// The key's value, unless that is the one that was supplied.
#[inline(always)]
pub fn ask(
    view: &mut impl StateView,
    keys: &Keys,
    index: usize,
) -> Result<Option<Value>, Unavailable> {
    let (key, seen) = &keys.entries[index];
    if keys.marks[index].supplied {
        view.changed_by_hash(key, keys.hashes[index], seen)
    } else {
        view.get(key).map(Some)
    }
}
