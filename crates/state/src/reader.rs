//! Gets many values at once for one worker, which keeps them.

use std::collections::VecDeque;
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;

use forewarn_disk::Priority;
use forewarn_store::{Ask, Found, Salt, Store};
use forewarn_types::{Bucket, Key, Value, Witness, Witnesses, prefetch};
use slab::Slab;
use smallvec::SmallVec;

use crate::cache::{Fetched, GROUP, Lease, Name};
use crate::code_window::CodeWindow;
use crate::errands::{Errand, Errands, WANTS_EACH};
use crate::sums::prints::DELETED;
use crate::witnesses::{Drafts, Hearing, Tokens, Verdict, bare, mark};
use crate::{Backing, Result, State, Usage, Use};

/// Of reads of low priority, each of whose pages may be as large as a code. The rest wait.
const GUESSES_UNDER_WAY_MAX: usize = 256;

#[derive(Clone, Copy)]
pub struct Want<'a> {
    pub key: Key,
    /// Comes back in [`Loaded`].
    pub token: u64,
    pub priority: Priority,
    pub usage: Use,
    /// On a leader: what came with the transaction.
    pub witnesses: &'a Witnesses,
    /// On a follower: unless the key is hot, make a witness for a leader with these bucket bits.
    pub testify: Option<u8>,
}

impl Want<'_> {
    /// One chance to have a witness fail. See [`Reader::read_within`].
    pub const TRY: i32 = 1 << 10;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// The cache, or the store's write buffers and filters.
    Memory,
    Witness,
    Disk,
}

#[derive(Debug)]
pub struct Loaded {
    pub token: u64,
    pub value: Result<Value>,
    pub source: Source,
    /// Made because of [`Want::testify`].
    pub witness: Option<Witness>,
    /// A witness failed, and the store was asked instead. It is forged, or its bucket was written on the way.
    pub doubted: bool,
}

impl Loaded {
    #[inline(always)]
    fn new(token: u64, value: Result<Value>, source: Source) -> Self {
        Self { token, value, source, witness: None, doubted: false }
    }
}

/// One for each worker. Each want is answered exactly once, with a value that was the key's
/// committed one at some moment since [`Self::read`] was called. Wants wait for the disk by their
/// priority, and take about 400 bytes each meanwhile: the worker bounds their number.
pub struct Reader<B: Backing = Store> {
    lookups: B::Lookups,
    state: State<B>,
    salt: Salt,
    pending: Slab<Pending>,
    /// What one poll has brought. Drafts know them by their place here.
    arrived: Vec<Arrival>,
    drafts: Drafts,
    errands: Option<Errands>,
    /// Those among the pending, and the ones that wait for them.
    codes_under_way: CodeWindow,
    later_codes: VecDeque<Want<'static>>,
    later_guesses: VecDeque<Want<'static>>,
    // The rest is only room to work in.
    names: Vec<Name>,
    misses: Vec<Miss>,
    asks: Vec<Ask>,
    tokens: Tokens,
}

fn is_code(key: &Key) -> bool {
    matches!(key, Key::Code(_))
}

struct Miss {
    /// Among the wants.
    at: usize,
    lease: Lease,
    /// Whether a witness has answered it, or has failed to.
    answered: bool,
    doubted: bool,
    /// Its witness's value is not worth a place in the cache.
    passes_by: bool,
    /// The leader should have a print of it, so its witness is bare.
    is_printed: bool,
}

/// A want that the store is looking for.
struct Pending {
    key: Key,
    token: u64,
    usage: Use,
    lease: Lease,
    doubted: bool,
    testify: Option<u8>,
    /// Its place, if its witness is bare.
    printed_at: Option<u64>,
    /// Its transaction has witnesses, but none of its family.
    unmatched: bool,
}

struct Arrival {
    tag: usize,
    value: Result<Value>,
    witness: Option<Witness>,
}

impl<B: Backing> State<B> {
    pub fn reader(&self) -> Reader<B> {
        let (pending, arrived, drafts, names, misses, asks, tokens) = Default::default();
        let (lookups, salt) = (self.store().lookups(), self.store().salt());
        Reader {
            lookups,
            state: self.clone(),
            salt,
            pending,
            arrived,
            drafts,
            errands: None,
            codes_under_way: self.0.codes.another(),
            later_codes: VecDeque::new(),
            later_guesses: VecDeque::new(),
            names,
            misses,
            asks,
            tokens,
        }
    }
}

impl<B: Backing> Reader<B> {
    /// From now on it makes only the first few reads of a wide batch that has no witnesses. The rest
    /// go to `hand_out`, which must bring each errand to an [`crate::ErrandRunner`].
    pub fn share_reads(&mut self, hand_out: impl FnMut(Vec<Errand>) + Send + 'static) {
        self.errands = Some(Errands::new(Box::new(hand_out)));
    }

    /// Never blocks. Answers what it can at once, in any order, and leaves the rest to
    /// [`Self::poll`].
    pub fn read(&mut self, wants: &[Want], done: impl FnMut(Loaded)) {
        self.read_within(wants, |_| None, done);
    }

    /// The same, where `tries` gives for a want's token how many more of its maker's witnesses may
    /// fail, in parts of [`Want::TRY`]. They are checked a few at a time, and only while it has one.
    pub fn read_within<'t>(
        &mut self,
        wants: &[Want],
        tries: impl Fn(u64) -> Option<&'t AtomicI32>,
        mut done: impl FnMut(Loaded),
    ) {
        let mut tally = Usage::default();
        self.look_in_cache(wants, &mut tally, &mut done);
        let mut room = self.codes_under_way.room();
        self.misses.retain(|miss| match wants[miss.at] {
            Want { key: key @ Key::Code(_), token, priority, usage, testify, .. } if room == 0 => {
                let witnesses = Witnesses::NONE;
                self.later_codes.push_back(Want {
                    key,
                    token,
                    priority,
                    usage,
                    witnesses,
                    testify,
                });
                false
            }
            Want { key, .. } => {
                room -= usize::from(is_code(&key));
                true
            }
        });
        if let Some(errands) = &mut self.errands
            && self.misses.len() > 2 * WANTS_EACH
            && wants.iter().all(|want| want.witnesses.is_empty())
        {
            let others = self.misses.extract_if(WANTS_EACH.., |it| !is_code(&wants[it.at].key));
            errands.hand_out(others.map(|miss| wants[miss.at]));
        }
        if !self.misses.is_empty() {
            let places = self.salt.places(self.misses.iter().map(|miss| &wants[miss.at].key));
            self.hear_witnesses(wants, &places, tries, &mut tally, &mut done);
            self.find_printed(wants, &places, &mut tally, &mut done);
            self.find_kept(wants, &mut tally, &mut done);
            let mut room = GUESSES_UNDER_WAY_MAX.saturating_sub(self.pending.len());
            for miss in self.misses.iter_mut().filter(|it| !it.answered) {
                let Want { key, token, priority, usage, testify, .. } = wants[miss.at];
                let is_low = matches!(priority, Priority::Guess | Priority::Query);
                if room == 0 && is_low && !is_code(&key) && !miss.doubted {
                    let witnesses = Witnesses::NONE;
                    self.later_guesses.push_back(Want {
                        key,
                        token,
                        priority,
                        usage,
                        witnesses,
                        testify,
                    });
                    miss.answered = true;
                }
                room = room.saturating_sub(1);
            }
            self.ask_store(wants, &places, &mut tally, &mut done);
        }
        self.state.0.totals.add(tally);
    }

    /// Takes a lease for each miss, before anything else is looked at.
    fn look_in_cache(&mut self, wants: &[Want], tally: &mut Usage, done: &mut impl FnMut(Loaded)) {
        let (cache, shelf) = (&self.state.0.cache, &self.state.0.shelf);
        let mut fetched = Fetched::default();
        cache.namer.names(wants.iter().map(|want| &want.key), &mut self.names);
        for (first, names) in (0..).step_by(GROUP).zip(self.names.chunks(GROUP)) {
            cache.prefetch(names, false);
            for (at, (want, name)) in (first..).zip(wants[first..].iter().zip(names)) {
                let found = match cache.get(*name, want.usage, tally, Some(&mut fetched)) {
                    Ok(_) if self.state.needs_witness(&want.key, *name, want.usage) => {
                        Err(cache.lease(*name))
                    }
                    found => found,
                };
                match found {
                    Ok(value) => done(Loaded::new(want.token, Ok(value), Source::Memory)),
                    Err(lease) if let Some(code) = shelf.get(&want.key) => {
                        shelf.put(&want.key, &code);
                        self.state.fill(lease, &code, want.usage, Source::Memory, tally);
                        done(Loaded::new(want.token, Ok(code), Source::Memory));
                    }
                    Err(lease) => self.misses.push(Miss {
                        at,
                        lease,
                        answered: false,
                        doubted: false,
                        passes_by: false,
                        is_printed: false,
                    }),
                }
            }
        }
    }

    fn hear_witnesses<'t>(
        &mut self,
        wants: &[Want],
        places: &[u64],
        tries: impl Fn(u64) -> Option<&'t AtomicI32>,
        tally: &mut Usage,
        done: &mut impl FnMut(Loaded),
    ) {
        if self.misses.iter().all(|miss| wants[miss.at].witnesses.is_empty()) {
            return;
        }
        let state = &self.state;
        let body = |miss: &Miss, place| {
            let Want { key, witnesses, token, .. } = wants[miss.at];
            witnesses
                .of(&key, place)
                .filter(|_| tries(token).is_none_or(|it| it.load(Relaxed) >= Want::TRY))
        };
        let Some(sums) = state.complete_sums().filter(|it| it.checks_witnesses()) else {
            let bodies =
                self.misses.iter().zip(places).filter_map(|(miss, place)| body(miss, *place));
            tally.witnesses_unusable += bodies.count() as u64;
            return;
        };
        let mut settle = |miss: &mut Miss, verdict| match verdict {
            Verdict::Passed(value) => {
                let Want { token, usage, .. } = wants[miss.at];
                match miss.passes_by {
                    true => tally.count_miss(usage, Source::Witness),
                    false => _ = state.fill(miss.lease, &value, usage, Source::Witness, tally),
                }
                done(Loaded::new(token, Ok(value), Source::Witness));
                miss.answered = true;
            }
            Verdict::Failed => {
                miss.doubted = true;
                tries(wants[miss.at].token)
                    .inspect(|tries| _ = tries.fetch_sub(Want::TRY, Relaxed));
            }
            Verdict::Unusable => tally.witnesses_unusable += 1,
        };
        for (misses, places) in self.misses.chunks_mut(GROUP).zip(places.chunks(GROUP)) {
            // Witnesses lie in a message that another core received.
            misses.iter().for_each(|miss| wants[miss.at].witnesses.prefetch());
            let bodies = misses.iter().zip(places).map(|(miss, place)| body(miss, *place));
            let bodies: SmallVec<[_; GROUP]> = bodies.collect();
            self.names.clear();
            for (miss, body) in
                misses.iter_mut().zip(&bodies).filter_map(|(miss, it)| Some((miss, (*it)?)))
            {
                prefetch(body);
                let name = miss.lease.name;
                miss.passes_by = wants[miss.at].usage.is_real() && state.0.cache.passes_by(name);
                self.names.extend((!miss.passes_by).then_some(name));
            }
            state.0.cache.prefetch(&self.names, true);
            // Close together, so that the walks of the page tables overlap.
            places.iter().for_each(|place| sums.prefetch(Bucket::of(*place, sums.bits())));
            let mut hearing = Hearing::new(&sums, &mut self.tokens);
            for (number, (miss, &place)) in misses.iter_mut().zip(places).enumerate() {
                let hear = |body| hearing.hear(number, &wants[miss.at].key, place, body);
                if let Some(verdict) = bodies[number].and_then(hear) {
                    settle(miss, verdict);
                }
            }
            hearing.judge(|number, verdict| settle(&mut misses[number], verdict));
        }
    }

    /// On a follower. Its own prints are of the same writes as the leader's.
    fn find_printed(
        &mut self,
        wants: &[Want],
        places: &[u64],
        tally: &mut Usage,
        done: &mut impl FnMut(Loaded),
    ) {
        let testifies = |want: &Want| want.testify.is_some() && !matches!(want.key, Key::Code(_));
        let (state, is_any) =
            (&*self.state.0, self.misses.iter().any(|it| testifies(&wants[it.at])));
        let Some(sums) = state.sums.as_ref().filter(|_| is_any) else { return };
        let (sums, horizon) = (sums.read().clone(), state.store.horizon());
        for (misses, places) in self.misses.chunks_mut(GROUP).zip(places.chunks(GROUP)) {
            let classes = |place: &u64| sums.prints.classes(Bucket::of(*place, sums.bits()));
            places.iter().for_each(|place| sums.prints.prefetch(classes(place)(0)));
            for (miss, place) in misses.iter_mut().zip(places) {
                let want @ Want { key, token, usage, .. } = &wants[miss.at];
                let is_recent = |(print, block)| print != DELETED && block >= horizon;
                miss.is_printed = testifies(want)
                    && !miss.answered
                    && sums.prints.get(classes(place)(mark(key))).is_some_and(is_recent);
                // It was a miss only so that its bucket would be read.
                if miss.is_printed
                    && let Some(usage) = usage.without_witness()
                    && let Ok(value) = state.cache.get(miss.lease.name, usage, tally, None)
                {
                    let witness = bare(key, *place, &value);
                    done(Loaded { witness, ..Loaded::new(*token, Ok(value), Source::Memory) });
                    miss.answered = true;
                }
            }
        }
    }

    /// On a follower, for a payment whose estimate has just read its keys.
    fn find_kept(&mut self, wants: &[Want], tally: &mut Usage, done: &mut impl FnMut(Loaded)) {
        let state = &*self.state.0;
        if state.kept.is_unused() {
            return;
        }
        for miss in self.misses.iter_mut().filter(|it| !it.answered && !it.is_printed) {
            if let Want { token, usage: Use::Witnessed, testify: Some(bits), .. } = wants[miss.at]
                && let witness @ Some(_) = state.kept.take(miss.lease.name, bits)
                && let Ok(value) = state.cache.get(miss.lease.name, Use::Real, tally, None)
            {
                done(Loaded { witness, ..Loaded::new(token, Ok(value), Source::Memory) });
                miss.answered = true;
            }
        }
    }

    fn ask_store(
        &mut self,
        wants: &[Want],
        places: &[u64],
        tally: &mut Usage,
        done: &mut impl FnMut(Loaded),
    ) {
        let Self { lookups, state, salt, pending, misses, asks, codes_under_way, .. } = self;
        let left = misses.drain(..).zip(places).filter(|(miss, _)| !miss.answered);
        asks.clear();
        asks.extend(left.map(|(Miss { at, lease, doubted, is_printed, .. }, &place)| {
            let Want { key, token, priority, usage, witnesses, testify } = wants[at];
            let unmatched = !witnesses.is_empty() && witnesses.of(&key, place).is_none();
            let printed_at = is_printed.then_some(place);
            let bucket_bits = testify.filter(|_| !is_printed);
            let tag = pending.insert(Pending {
                key,
                token,
                usage,
                lease,
                doubted,
                testify,
                printed_at,
                unmatched,
            }) as u32;
            Ask { key, place, priority, bucket_bits, tag }
        }));
        codes_under_way.start(asks.iter().filter(|it| is_code(&it.key)).count());
        state.store().start(lookups, asks, |tag, value| {
            let Pending { key, token, usage, lease, doubted, printed_at, testify, .. } =
                pending.remove(tag as usize);
            codes_under_way.end(is_code(&key).into());
            let value = state.unless_contradicted(&key, usage, value);
            // This node may have a print of it, though the leader has none.
            let printed_at = printed_at.or_else(|| {
                (usage == Use::Confirmed && testify.is_some()).then(|| salt.place(&key))
            });
            if state.fill(lease, &value, usage, Source::Memory, tally) {
                state.0.shelf.put(&key, &value);
            }
            let witness = printed_at.and_then(|place| bare(&key, place, &value));
            done(Loaded { doubted, witness, ..Loaded::new(token, Ok(value), Source::Memory) });
        });
    }

    /// Never blocks. Call it every 100-300 µs while wants are in flight.
    pub fn poll(&mut self, mut done: impl FnMut(Loaded)) {
        self.errands.iter_mut().for_each(|errands| errands.poll(&mut done));
        self.take_arrivals(&mut done);
        if !self.later_codes.is_empty() {
            let count = self.later_codes.len().min(self.codes_under_way.room());
            let next = Vec::from_iter(self.later_codes.drain(..count));
            self.read(&next, &mut done);
        }
        if !self.later_guesses.is_empty() {
            let room = GUESSES_UNDER_WAY_MAX.saturating_sub(self.pending.len());
            let next =
                Vec::from_iter(self.later_guesses.drain(..room.min(self.later_guesses.len())));
            self.read(&next, done);
        }
    }

    fn take_arrivals(&mut self, done: &mut impl FnMut(Loaded)) {
        let Self { lookups, state, salt, pending, arrived, drafts, names, codes_under_way, .. } =
            self;
        if pending.is_empty() {
            return;
        }
        B::poll(lookups, |Found { tag, value, bucket }| {
            if let Some((ask, entries)) = bucket {
                drafts.push(arrived.len(), salt, ask, entries);
            }
            prefetch(&pending[tag as usize]);
            arrived.push(Arrival { tag: tag as usize, value, witness: None });
        });
        drafts.finish(|at, witness| arrived[at].witness = Some(witness));
        names.clear();
        names.extend(arrived.iter().map(|it| pending[it.tag].lease.name));
        let (mut tally, mut arrived) = (Usage::default(), arrived.drain(..));
        for names in names.chunks(GROUP) {
            state.0.cache.prefetch(names, true);
            for Arrival { tag, value, witness } in arrived.by_ref().take(names.len()) {
                let Pending { key, token, usage, lease, doubted, testify, printed_at, unmatched } =
                    pending.remove(tag);
                codes_under_way.end(is_code(&key).into());
                let value = value.map(|it| state.unless_contradicted(&key, usage, it));
                if let (Use::Confirmed, Some(bits), Some(witness)) = (usage, testify, &witness) {
                    state.0.kept.put(lease.name, bits, witness);
                }
                let witness = witness.or_else(|| bare(&key, printed_at?, value.as_ref().ok()?));
                if let Ok(value) = &value
                    && state.fill(lease, value, usage, Source::Disk, &mut tally)
                {
                    state.0.shelf.put(&key, value);
                }
                tally.witnesses_missing += u64::from(unmatched);
                tally.witnesses_withheld +=
                    u64::from(testify.is_some() && usage != Use::Confirmed && witness.is_none());
                done(Loaded { token, value, source: Source::Disk, witness, doubted });
            }
        }
        state.0.totals.add(tally);
    }

    /// The wants not yet answered.
    pub fn in_flight(&self) -> usize {
        self.pending.len()
            + self.later_codes.len()
            + self.later_guesses.len()
            + self.errands.as_ref().map_or(0, |errands| errands.in_flight)
    }
}
