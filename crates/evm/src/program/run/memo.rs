//! The digests that a run has computed, each with its whole input.

use alloy_primitives::U256;
use forewarn_types::prefetch;
use smallvec::SmallVec;

use crate::program::digest::Digest;
use crate::program::path::{Digesting, Path};
use crate::program::word::halves;

/// Past this, a digest is computed whenever it is needed.
const WORDS_MAX: usize = 1024;

#[derive(Clone, Debug)]
pub struct Memo {
    entries: SmallVec<[Entry; 20]>,
    /// For each entry, its output and then its input.
    words: Vec<U256>,
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    kind: Kind,
    start: u16,
}

/// Equal inputs have equal kinds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Kind {
    digest: Digest,
    print: u8,
    bytes: u16,
}

impl Kind {
    #[inline]
    fn of(step: &Digesting, words: &[U256]) -> Self {
        let low = |&register: &u16| words[usize::from(register)].as_limbs()[0] as u8;
        let print = step.input.words.iter().map(low).fold(0, |print, low| print ^ low);
        Self { digest: step.digest, print, bytes: step.input.bytes }
    }
}

impl Memo {
    pub fn new(path: &Path) -> Self {
        let words = path.digests.iter().map(|step| 1 + step.input.words.len()).sum();
        Self { entries: SmallVec::new(), words: Vec::with_capacity(WORDS_MAX.min(words)) }
    }

    pub fn prefetch(&self) {
        prefetch(&self.words[..]);
    }

    /// `next` is where to look first. Digests tend to come in the order in which they were added.
    #[inline]
    pub fn recall(&self, step: &Digesting, words: &[U256], next: &mut usize) -> Option<U256> {
        let (kind, entries) = (Kind::of(step, words), &self.entries[..]);
        let is_it = |entry: &Entry| {
            entry.kind == kind
                && (step.input.words.iter().zip(&self.words[usize::from(entry.start) + 1..])).all(
                    |(&register, known)| halves(&words[usize::from(register)]) == halves(known),
                )
        };
        if !entries.get(*next).is_some_and(is_it) {
            *next = entries.iter().position(is_it)?;
        }
        *next += 1;
        Some(self.words[usize::from(entries[*next - 1].start)])
    }

    /// The step's output must be in its register.
    #[inline]
    pub fn add(&mut self, step: &Digesting, words: &[U256]) {
        let start = self.words.len();
        if start + step.input.words.len() < WORDS_MAX {
            self.entries.push(Entry { kind: Kind::of(step, words), start: start as u16 });
            self.words.push(words[usize::from(step.output)]);
            self.words.extend(step.input.words.iter().map(|&at| words[usize::from(at)]));
        }
    }
}
