//! The leader's end. journal/witnessed-hints.md has the argument for each step.

use std::ops::Range;

use forewarn_types::wire::Reader;
use forewarn_types::{Bucket, Family, Key, Testimony, Value};
use smallvec::SmallVec;

use super::Tokens;
use crate::cache::GROUP;
use crate::sums::Sums;

pub(crate) enum Verdict {
    /// The key's committed value, at some moment of [`Hearing::judge`].
    Passed(Value),
    /// The witness is forged, or its bucket has been written since it was made.
    Failed,
    /// It is of other buckets than this node's, or cannot show that the key is absent.
    Unusable,
}

/// One witness, for one or more keys of a family.
struct Claim<'a> {
    family: Family,
    bucket: Bucket,
    body: &'a [u8],
    testimony: Testimony<'a>,
    /// Among the hearing's tokens.
    opened: Range<usize>,
    /// Whether a closed entry might be of this family.
    ambiguous: bool,
    holds: bool,
}

/// A few dozen witnesses, checked together.
pub(crate) struct Hearing<'a> {
    sums: &'a Sums,
    tokens: &'a mut Tokens,
    claims: SmallVec<[Claim<'a>; GROUP]>,
    /// The caller's number for each key, its claim, and which member it is.
    asked: SmallVec<[(usize, usize, u8); GROUP]>,
}

impl<'a> Hearing<'a> {
    /// The sums must be complete.
    pub fn new(sums: &'a Sums, tokens: &'a mut Tokens) -> Self {
        Self { sums, tokens, claims: SmallVec::new(), asked: SmallVec::new() }
    }

    /// Takes a witness for `key`, which is at `place`. Returns its verdict if that is plain already.
    pub fn hear(
        &mut self,
        number: usize,
        key: &Key,
        place: u64,
        body: &'a [u8],
    ) -> Option<Verdict> {
        let Some((family, member)) = Family::of(key) else { return Some(Verdict::Unusable) };
        if self.claims.last().is_none_or(|it| !std::ptr::eq(it.body, body) || it.family != family) {
            let Ok(testimony) = Testimony::parse(body) else { return Some(Verdict::Failed) };
            if testimony.bits != self.sums.bits() {
                return Some(Verdict::Unusable);
            }
            let (bucket, mark) = (Bucket::of(place, self.sums.bits()), family.mark());
            self.sums.prefetch(bucket);
            let start = self.tokens.len();
            for (member, value) in testimony.opened() {
                let Some(key) = family.key(member) else { return Some(Verdict::Failed) };
                self.tokens
                    .push_with(self.sums.salt(), mark, &key, |it| it.extend_from_slice(value));
            }
            let opened = start..self.tokens.len();
            let ambiguous = testimony.closed.iter().any(|token| token[0] == mark);
            self.claims.push(Claim {
                family,
                bucket,
                body,
                testimony,
                opened,
                ambiguous,
                holds: true,
            });
        }
        self.asked.push((number, self.claims.len() - 1, member));
        None
    }

    /// Gives a verdict for each key that has none yet.
    pub fn judge(&mut self, mut verdict: impl FnMut(usize, Verdict)) {
        let tokens = &*self.tokens.finish();
        if self.claims.is_empty() {
            return;
        }
        let lists =
            self.claims.iter().flat_map(|it| [&tokens[it.opened.clone()], it.testimony.closed]);
        let mut terms = self.sums.terms(lists).into_iter();
        for claim in &mut self.claims {
            let (opened, closed) = (&tokens[claim.opened.clone()], claim.testimony.closed);
            let sum = terms.by_ref().take(opened.len() + closed.len()).fold(0, u64::wrapping_add);
            // A token that came twice would have an even factor, and cost the sum a bit.
            let repeats = claim.ambiguous && opened.iter().any(|token| closed.contains(token));
            claim.holds = !repeats && self.sums.is(claim.bucket, sum);
        }
        for &(number, claim, member) in &self.asked {
            let Claim { testimony, ambiguous, holds, .. } = &self.claims[claim];
            let found = match testimony.opened().find(|(other, _)| *other == member) {
                _ if !holds => Verdict::Failed,
                Some((_, value)) => {
                    Reader::new(value).read().map_or(Verdict::Failed, Verdict::Passed)
                }
                None if *ambiguous => Verdict::Unusable,
                None => Verdict::Passed(Value::Absent),
            };
            verdict(number, found);
        }
    }
}
