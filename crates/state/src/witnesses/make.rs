//! A follower's end.

use std::ops::Range;

use forewarn_store::{Ask, Gathered, Salt};
use forewarn_types::wire::Reader;
use forewarn_types::{Family, Key, Value, Witness};
use smallvec::SmallVec;

use super::{Tokens, mark};

/// For a key that the leader has a print of. No bare witness shows absence.
#[inline]
pub(crate) fn bare(key: &Key, place: u64, value: &Value) -> Option<Witness> {
    let (_, member) = Family::of(key).filter(|_| !value.is_absent())?;
    Some(Witness::bare(place, member, value))
}

struct Draft {
    number: usize,
    place: u64,
    bits: u8,
    opened: Range<usize>,
    closed: Range<usize>,
}

/// Witnesses that wait for their tokens.
#[derive(Default)]
pub(crate) struct Drafts {
    drafts: Vec<Draft>,
    opened: Vec<(u8, Value)>,
    tokens: Tokens,
}

impl Drafts {
    /// Begins a witness for the key of `ask` from the `entries` of its bucket. The caller knows it by `number`.
    pub fn push(&mut self, number: usize, salt: &Salt, ask: &Ask, entries: &Gathered) {
        let (Some((own, _)), Some(bits)) = (Family::of(&ask.key), ask.bucket_bits) else { return };
        let (opened, closed) = (self.opened.len(), self.tokens.len());
        for (key, value) in entries.iter() {
            if let Some(member) = own.member(key) {
                self.opened.extend(Reader::new(value).read().map(|value| (member, value)));
            } else {
                self.tokens.push_with(salt, mark(key), key, |it| it.extend_from_slice(value));
            }
        }
        let (opened, closed) = (opened..self.opened.len(), closed..self.tokens.len());
        self.drafts.push(Draft { number, place: ask.place, bits, opened, closed });
    }

    /// Hands over each witness that is not too large.
    pub fn finish(&mut self, mut made: impl FnMut(usize, Witness)) {
        if self.drafts.is_empty() {
            return;
        }
        let tokens = self.tokens.finish();
        for Draft { number, place, bits, opened, closed } in self.drafts.drain(..) {
            let opened = self.opened[opened].iter().map(|(member, value)| (*member, value));
            let mut opened: SmallVec<[_; 8]> = opened.collect();
            if let Some(witness) = Witness::new(place, bits, &mut opened, &mut tokens[closed]) {
                made(number, witness);
            }
        }
        self.opened.clear();
    }
}
