//! The leader's end. docs/witnessed-hints.md has the argument for each step.

use std::ops::Range;

use forewarn_types::wire::Reader;
use forewarn_types::{Bucket, Family, Key, Testimony, Token, Value, Witness, Witnesses};
use smallvec::SmallVec;

use super::Tokens;
use super::tokens::mark_on;
use crate::cache::GROUP;
use crate::sums::Sums;
use crate::sums::prints::{Class, DELETED, Printed};
use crate::{Backing, State};

pub(crate) enum Verdict {
    /// The key's committed value, at some moment of [`Hearing::judge`].
    Passed(Value),
    /// The witness is forged or stale, or it has left out a write of which there is no print.
    Failed,
    /// It is of other buckets than this node's, or cannot show that the key is absent, or is bare and
    /// the key has no print. Its sender has learnt nothing of the secret.
    Unusable,
}

/// One witness, for one or more keys of a family.
struct Claim<'a> {
    family: Family,
    bucket: Bucket,
    body: &'a [u8],
    /// `None` if it is bare.
    testimony: Option<Testimony<'a>>,
    /// Among the hearing's tokens.
    opened: Range<usize>,
}

impl Claim<'_> {
    fn closed(&self) -> &[Token] {
        self.testimony.map_or(&[], |it| it.closed)
    }
}

/// A few dozen witnesses, checked together.
pub(crate) struct Hearing<'a> {
    sums: &'a Sums,
    tokens: &'a mut Tokens,
    claims: SmallVec<[Claim<'a>; GROUP]>,
    /// The caller's number for each key, its claim, and which member it is.
    asked: SmallVec<[(usize, usize, u8); GROUP]>,
}

fn passed(value: &[u8]) -> Verdict {
    Reader::new(value).read().map_or(Verdict::Failed, Verdict::Passed)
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
        let Self { sums, tokens, claims, asked } = self;
        let Some((family, member)) = Family::of(key) else { return Some(Verdict::Unusable) };
        let is_heard = |it: &Claim| {
            std::ptr::eq(it.body, body) && it.family == family && it.testimony.is_some()
        };
        if !claims.last().is_some_and(is_heard) {
            let (bucket, start) = (Bucket::of(place, sums.bits()), tokens.len());
            let mut open = |key: &Key, member, value: &[u8]| {
                tokens.push_with(sums.salt(), family.mark(member), key, |it| {
                    it.extend_from_slice(value)
                });
            };
            let testimony = if let Some(value) = Witness::bare_value(body) {
                sums.prints.prefetch(sums.prints.classes(bucket)(0));
                open(key, member, value);
                None
            } else {
                let Ok(testimony) = Testimony::parse(body) else { return Some(Verdict::Failed) };
                if testimony.bits != sums.bits() {
                    return Some(Verdict::Unusable);
                }
                for (member, value) in testimony.opened() {
                    let Some(key) = family.key(member) else { return Some(Verdict::Failed) };
                    open(&key, member, value);
                }
                Some(testimony)
            };
            claims.push(Claim { family, bucket, body, testimony, opened: start..tokens.len() });
        }
        asked.push((number, claims.len() - 1, member));
        None
    }

    /// Gives a verdict for each key that has none yet.
    pub fn judge(&mut self, mut verdict: impl FnMut(usize, Verdict)) {
        let (sums, tokens) = (self.sums, &*self.tokens.finish());
        if self.claims.is_empty() {
            return;
        }
        let lists = self.claims.iter().flat_map(|it| [&tokens[it.opened.clone()], it.closed()]);
        let mut terms = &sums.terms(lists)[..];
        let claims = SmallVec::<[_; GROUP]>::from_iter(self.claims.iter().map(|claim| {
            let count = claim.opened.len() + claim.closed().len();
            let terms = terms.split_off(..count).expect("one each");
            // A bucket's prints take five lines of memory, and most add up without them.
            if claim.testimony.is_some() && !Sums::agree(sums.of(claim.bucket), total(terms)) {
                sums.prints.prefetch(sums.prints.classes(claim.bucket)(0));
            }
            (claim, terms)
        }));
        for ((claim, terms), asked) in
            claims.into_iter().zip(self.asked.chunk_by(|a, b| a.1 == b.1))
        {
            let opened = &tokens[claim.opened.clone()];
            let class = sums.prints.classes(claim.bucket);
            let Some(testimony) = claim.testimony else {
                let found = match sums.prints.get(class(mark_on(&opened[0]))) {
                    Some((print, _)) if Sums::agree(print, terms[0]) => passed(&claim.body[1..]),
                    Some(_) => Verdict::Failed,
                    None => Verdict::Unusable,
                };
                verdict(asked[0].0, found);
                continue;
            };
            let printed = balance(sums, claim.bucket, [opened, testimony.closed], terms);
            for &(number, _, member) in asked {
                let Some(printed) = &printed else {
                    verdict(number, Verdict::Failed);
                    continue;
                };
                let mark = claim.family.mark(member);
                let own = testimony.opened().zip(terms).find(|((other, _), _)| *other == member);
                let found = match (print_of(printed, class(mark)), own) {
                    (None, Some(((_, value), _))) => passed(value),
                    (None, None) if testimony.closed.iter().any(|it| mark_on(it) == mark) => {
                        Verdict::Unusable
                    }
                    (None, None) | (Some(DELETED), _) => Verdict::Passed(Value::Absent),
                    // The sum says nothing of a token whose place a print took.
                    (Some(print), Some(((_, value), term))) if print == *term => passed(value),
                    (Some(_), _) => Verdict::Failed,
                };
                verdict(number, found);
            }
        }
    }
}

impl<B: Backing> State<B> {
    /// Whether this node, as leader, would take the key's value from the witness. It fills nothing. For benchmarks.
    pub fn passes(&self, key: &Key, witness: Witness) -> bool {
        let Some(sums) = self.complete_sums().filter(|it| it.checks_witnesses()) else {
            return false;
        };
        let (mut all, place) = (Witnesses::default(), sums.salt().place(key));
        all.push(witness);
        let (mut tokens, mut has_passed) = (Tokens::default(), false);
        let mut hearing = Hearing::new(&sums, &mut tokens);
        all.of(key, place).inspect(|body| _ = hearing.hear(0, key, place, body));
        hearing.judge(|_, verdict| has_passed = matches!(verdict, Verdict::Passed(_)));
        has_passed
    }
}

#[inline]
fn total(terms: &[u64]) -> u64 {
    terms.iter().copied().fold(0, u64::wrapping_add)
}

#[inline]
fn print_of(printed: &Printed, class: Class) -> Option<u64> {
    printed.iter().find(|(other, _)| *other == class).map(|(_, print)| *print)
}

/// The prints that give the bucket's sum once they take the places of their classes' tokens: none, or all
/// that it has. `None` if neither does.
#[inline]
fn balance(
    sums: &Sums,
    bucket: Bucket,
    [opened, closed]: [&[Token]; 2],
    terms: &[u64],
) -> Option<Printed> {
    // A token that came twice would have an even factor, and cost the sum a bit.
    let is_closed =
        |token: &Token| closed.iter().any(|it| mark_on(it) == mark_on(token) && it == token);
    if opened.iter().any(is_closed) {
        return None;
    }
    let known = sums.of(bucket);
    if Sums::agree(known, total(terms)) {
        return Some(Printed::new());
    }
    let (printed, class) = (sums.prints.of(bucket), sums.prints.classes(bucket));
    let stays = |(token, _): &(&Token, &u64)| print_of(&printed, class(mark_on(token))).is_none();
    let kept = opened.iter().chain(closed).zip(terms).filter(stays).map(|(_, term)| *term);
    let sum = kept.chain(printed.iter().map(|(_, print)| *print)).fold(0, u64::wrapping_add);
    Sums::agree(known, sum).then_some(printed)
}
