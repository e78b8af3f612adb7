//! A follower's end.

use std::ops::Range;

use forewarn_store::Salt;
use forewarn_types::{Family, Key, Value, Witness};
use smallvec::SmallVec;

use super::Tokens;

struct Draft<T> {
    place: u64,
    bits: u8,
    opened: Range<usize>,
    closed: Range<usize>,
    owner: T,
}

/// Witnesses that wait for their tokens.
pub(crate) struct Drafts<T> {
    drafts: Vec<Draft<T>>,
    opened: Vec<(u8, Value)>,
    tokens: Tokens,
}

impl<T> Default for Drafts<T> {
    fn default() -> Self {
        Self { drafts: Vec::new(), opened: Vec::new(), tokens: Tokens::default() }
    }
}

impl<T> Drafts<T> {
    /// Begins a witness for `key`, which is at `place`, from all the `entries` of its bucket.
    /// Gives `owner` back if no witness could show the key's value.
    pub fn push(
        &mut self,
        salt: &Salt,
        (key, place, bits): (&Key, u64, u8),
        entries: &[(Key, Value)],
        owner: T,
    ) -> Result<(), T> {
        let Some((own, _)) = Family::of(key) else { return Err(owner) };
        let members =
            || entries.iter().filter_map(|(key, value)| Some((Family::of(key)?, key, value)));
        if entries.iter().all(|(other, _)| other != key)
            && members().any(|((family, _), ..)| family != own && family.mark() == own.mark())
        {
            return Err(owner);
        }
        let (opened, closed) = (self.opened.len(), self.tokens.len());
        for ((family, member), key, value) in members() {
            if family == own {
                self.opened.push((member, value.clone()));
            } else {
                self.tokens.push(salt, key, value);
            }
        }
        let (opened, closed) = (opened..self.opened.len(), closed..self.tokens.len());
        self.drafts.push(Draft { place, bits, opened, closed, owner });
        Ok(())
    }

    /// Gives each owner its witness, unless that would be too large.
    pub fn finish(&mut self, mut made: impl FnMut(T, Option<Witness>)) {
        if self.drafts.is_empty() {
            return;
        }
        let tokens = self.tokens.finish();
        for Draft { place, bits, opened, closed, owner } in self.drafts.drain(..) {
            let opened = self.opened[opened].iter().map(|(member, value)| (*member, value));
            let mut opened: SmallVec<[_; 8]> = opened.collect();
            made(owner, Witness::new(place, bits, &mut opened, &mut tokens[closed]));
        }
        self.opened.clear();
    }
}
