//! Confirms many clients' reads together, for about one page each.
//!
//! A key with no checksum gets a witness from this node's own store, which this node's own sums then hear as a
//! leader's would. So a value is given only if two records agree on it. Nothing is judged here: whatever does not
//! pass is left for [`State::confirm`].

use forewarn_disk::Priority;
use forewarn_store::{Ask, Found, Store};
use forewarn_types::{Key, Value, Witnesses};
use slab::Slab;

use super::checksums::Known;
use crate::cache::GROUP;
use crate::witnesses::{Drafts, Hearing, Tokens, Verdict, bare};
use crate::{Backing, State, Use};

/// For one thread, which bounds the keys that are under way. It leaves the cache as it is.
pub struct Confirmer<T, B: Backing = Store> {
    lookups: B::Lookups,
    state: State<B>,
    reads: Slab<Read<T>>,
    /// The reads that the store has answered.
    ended: Vec<usize>,
    drafts: Drafts,
    tokens: Tokens,
}

struct Read<T> {
    asker: T,
    key: Key,
    place: u64,
    /// From before the store was asked.
    known: Known,
    stored: Option<Value>,
    witness: Witnesses,
}

impl<B: Backing> State<B> {
    pub fn confirmer<T>(&self) -> Confirmer<T, B> {
        let (reads, ended, drafts, tokens) = Default::default();
        Confirmer {
            lookups: self.store().lookups(),
            state: self.clone(),
            reads,
            ended,
            drafts,
            tokens,
        }
    }
}

impl<T, B: Backing> Confirmer<T, B> {
    /// Never blocks.
    pub fn start(&mut self, wanted: Vec<(Key, T)>) {
        let Self { lookups, state, reads, ended, .. } = self;
        let places = state.store().salt().places(wanted.iter().map(|(key, _)| key));
        let bits = state.confirming_sums().map(|sums| sums.bits());
        let asks =
            Vec::from_iter(wanted.into_iter().zip(places.iter()).map(|((key, asker), &place)| {
                let known = state.0.checksums.get(state.0.cache.namer.name(&key));
                let (stored, witness) = Default::default();
                let tag = reads.insert(Read { asker, key, place, known, stored, witness }) as u32;
                let bucket_bits = bits.filter(|_| known.checksum.is_none());
                Ask { key, place, priority: Priority::Query, bucket_bits, tag }
            }));
        state.store().start(lookups, &asks, |tag, value| {
            let read = &mut reads[tag as usize];
            bare(&read.key, read.place, &value).into_iter().for_each(|it| read.witness.push(it));
            read.stored = Some(value);
            ended.push(tag as usize);
        });
    }

    /// Never blocks. Gives each asker a value that its key had at some moment since the start, or `None`.
    pub fn poll(&mut self, mut done: impl FnMut(T, Option<Value>)) {
        let Self { lookups, state, reads, ended, drafts, tokens } = self;
        let salt = state.store().salt();
        B::poll(lookups, |Found { tag, value, bucket }| {
            bucket.inspect(|(ask, entries)| drafts.push(tag as usize, &salt, ask, entries));
            reads[tag as usize].stored = value.ok();
            ended.push(tag as usize);
        });
        drafts.finish(|at, witness| reads[at].witness.push(witness));
        let (sums, checksums) = (state.confirming_sums(), &state.0.checksums);
        for group in ended.chunks(GROUP) {
            let mut has_passed = [false; GROUP];
            if let Some(sums) = &sums {
                let mut hearing = Hearing::new(sums, tokens);
                for (number, Read { key, place, witness, .. }) in
                    group.iter().map(|at| &reads[*at]).enumerate()
                {
                    witness
                        .of(key, *place)
                        .inspect(|body| _ = hearing.hear(number, key, *place, body));
                }
                hearing.judge(|number, verdict| {
                    let stored = reads[group[number]].stored.as_ref();
                    has_passed[number] =
                        matches!(verdict, Verdict::Passed(it) if Some(&it) == stored);
                });
            }
            for (at, has_passed) in group.iter().zip(has_passed) {
                let Read { asker, key, known, stored, .. } = reads.remove(*at);
                let agreed = stored.filter(|value| {
                    known.checksum.map_or(has_passed, |it| it == checksums.of(value))
                        && state.resident(&key, Use::Speculative).is_none_or(|it| it == *value)
                });
                done(asker, agreed.inspect(|value| checksums.offer(known, value)));
            }
        }
        ended.clear();
    }

    /// The keys that have yet to be answered.
    pub fn in_flight(&self) -> usize {
        self.reads.len()
    }
}
