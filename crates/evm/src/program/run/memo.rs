//! The digests that a run has computed, each with its whole input.

use alloy_primitives::U256;
use forewarn_types::{briefly, prefetch};
use smallvec::SmallVec;

use super::Run;
use crate::preimages::Preimages;
use crate::program::digest::Digest;
use crate::program::path::{Digesting, Path};
use crate::program::word::is_equal;

/// Past this, a digest is computed whenever it is needed.
const WORDS_MAX: usize = 8192;

#[derive(Clone, Debug)]
pub struct Memo {
    entries: SmallVec<[Entry; 20]>,
    /// For each entry, its output and then its input.
    words: Vec<U256>,
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    digest: Digest,
    bytes: u16,
    /// Equal inputs have equal prints.
    print: u8,
    start: u16,
}

#[inline]
fn print(step: &Digesting, words: &[U256]) -> u8 {
    let low = |&register: &u16| words[usize::from(register)].as_limbs()[0] as u8;
    step.input.words.iter().map(low).fold(0, |print, low| print.rotate_left(3) ^ low)
}

impl Memo {
    pub fn new(path: &Path) -> Self {
        let words = path.digests.iter().map(|step| 1 + step.input.words.len()).sum();
        Self { entries: SmallVec::new(), words: Vec::with_capacity(WORDS_MAX.min(words)) }
    }

    pub fn bytes(&self) -> usize {
        size_of::<U256>() * self.words.capacity() + size_of::<Entry>() * self.entries.capacity()
    }

    pub fn signatures(&self) -> usize {
        self.entries.iter().filter(|entry| entry.digest.checks_signature()).count()
    }

    /// Where the next digest will be.
    pub fn end(&self) -> usize {
        self.entries.len()
    }

    pub fn prefetch(&self, first: usize) {
        let start = self.entries.get(first).map_or(self.words.len(), |it| it.start.into());
        prefetch(&self.words[start..]);
    }

    /// `next` is where to look first. Digests tend to come in the order in which they were added.
    #[inline(always)]
    pub fn recall(&self, step: &Digesting, words: &[U256], next: &mut usize) -> Option<&U256> {
        let entries = &self.entries[..];
        if !entries.get(*next).is_some_and(|entry| self.is_of(entry, step, words)) {
            let print = print(step, words);
            let is_it = |entry: &Entry| entry.print == print && self.is_of(entry, step, words);
            *next = entries.iter().position(is_it)?;
        }
        *next += 1;
        Some(&self.words[usize::from(entries[*next - 1].start)])
    }

    #[inline(always)]
    fn is_of(&self, entry: &Entry, step: &Digesting, words: &[U256]) -> bool {
        let mut pairs = step.input.words.iter().zip(&self.words[usize::from(entry.start) + 1..]);
        (entry.digest, entry.bytes) == (step.digest, step.input.bytes)
            && pairs.all(|(&register, known)| is_equal(&words[usize::from(register)], known))
    }

    /// The step's output must be in its register.
    #[inline]
    pub fn add(&mut self, step: &Digesting, words: &[U256]) {
        let start = self.words.len();
        if start + step.input.words.len() < WORDS_MAX {
            if start + step.input.words.len() >= self.words.capacity() {
                briefly(|| self.words.reserve(1 + step.input.words.len()));
            }
            let (digest, bytes, print) = (step.digest, step.input.bytes, print(step, words));
            self.entries.push(Entry { digest, bytes, print, start: start as u16 });
            self.words.push(words[usize::from(step.output)]);
            self.words.extend(step.input.words.iter().map(|&at| words[usize::from(at)]));
        }
    }
}

impl Run {
    pub fn preimages(&self) -> Preimages {
        let Memo { entries, words } = &self.memo;
        let mut preimages = Preimages::with_capacity(entries.len());
        for entry in entries.iter().filter(|entry| entry.digest == Digest::Keccak) {
            let length = usize::from(entry.bytes);
            let input = words[usize::from(entry.start) + 1..].iter().take(length.div_ceil(32));
            preimages
                .push(length, |bytes| input.for_each(|it| bytes.extend(it.to_be_bytes::<32>())));
        }
        preimages
    }
}
