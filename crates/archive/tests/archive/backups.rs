//! Runs of a backup, against storage in memory.

use std::cell::Cell;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use forewarn_archive::backup::{Description, Donor, Findings, Line, Replies, Run, Scrub, give};
use forewarn_archive::testing::{Chain, Memory};
use forewarn_archive::{Error, Objects, Result, Saved, SecretKey, Source, Stored, encrypted};
use forewarn_cluster::archives::ArchiveId;
use forewarn_types::tagged::Raw;
use forewarn_types::{Key, Value};

use crate::heads::read;
use crate::world::Log;

pub const PERIOD: u64 = 20;

impl Donor for Log {
    fn source(&self) -> &dyn Source {
        self
    }

    fn archives(&self) -> Vec<Saved> {
        Vec::new()
    }

    fn describe(&self, _: bool) -> io::Result<Description> {
        let (last_index, periods) = (self.chain.position(self.head).index, self.head / PERIOD);
        Ok(Description { last_index, periods, has_genesis: true, ..Description::default() })
    }

    fn hash(&self, _: u64) -> io::Result<Option<[u8; 32]>> {
        Ok(None)
    }

    fn scan_genesis(&self, take: &mut dyn FnMut(&Key, &Value) -> Result<()>) -> Result<Stored> {
        self.chain.scan_at(0, take)
    }
}

pub struct Place {
    pub memory: Arc<Memory>,
    pub objects: Arc<dyn Objects>,
    pub cluster: &'static str,
    pub follows: Cell<Option<ArchiveId>>,
    /// Runs check nothing, and doubt what is unchecked.
    pub doubts: Cell<bool>,
    /// Where the last run's check would have begun.
    pub checked_after: Cell<u64>,
    pub now_ms: Cell<u64>,
    sent_bytes: Cell<usize>,
}

impl Place {
    pub fn new() -> Self {
        let memory = Arc::<Memory>::default();
        Self {
            objects: encrypted(memory.clone(), &SecretKey([1; 32])),
            memory,
            cluster: "tag",
            follows: None.into(),
            doubts: false.into(),
            checked_after: 0.into(),
            now_ms: 0.into(),
            sent_bytes: 0.into(),
        }
    }

    pub fn copy(&self) -> Self {
        let copy = Self::new();
        copy.memory.shelf().objects.clone_from(&self.memory.shelf().objects);
        copy
    }

    /// `meanwhile` comes between the copy and its head.
    pub fn run_with(
        &self,
        donor: &dyn Donor,
        scrub_bytes: u64,
        meanwhile: impl FnOnce(),
    ) -> Result<Saved> {
        let (saved, findings) = self.scrub(donor, Scrub::untimed(scrub_bytes), meanwhile)?;
        findings.damage.map_or(Ok(saved), Err)
    }

    pub fn scrub(
        &self,
        donor: &dyn Donor,
        scrub: Scrub,
        meanwhile: impl FnOnce(),
    ) -> Result<(Saved, Findings)> {
        let call = |question: Bytes| {
            let mut gifts = Vec::new();
            give(donor, &question, |it| {
                gifts.push(it);
                Ok(())
            })?;
            self.sent_bytes.update(|it| it + gifts.iter().map(Bytes::len).sum::<usize>());
            Ok(Box::new(move || Ok(gifts.remove(0))) as Replies)
        };
        let (objects, donor, fresh) = (&self.objects, Line(&call), Raw([1; 16]));
        let run = Run {
            objects,
            cluster: self.cluster,
            fresh,
            follows: self.follows.get(),
            donor,
            is_leaderless: false,
            scrub,
            now_ms: self.now_ms.get(),
            doubts: self.doubts.get(),
        };
        let mut update = run.begin(None)?;
        update.copy()?;
        self.checked_after.set(update.unchecked().0);
        meanwhile();
        update.keep(Default::default(), !self.doubts.get())
    }

    pub fn run(&self, donor: &dyn Donor) -> Result<Saved> {
        self.run_with(donor, u64::MAX, || ())
    }

    pub fn end(&self, chain: &Chain) -> Result<Option<u64>> {
        Saved::find(&self.objects)?.pop().map(|it| read(&it?, chain)).transpose()
    }

    fn count(&self) -> usize {
        self.memory.shelf().objects.len()
    }
}

pub fn at(chain: &Chain, head: u64) -> Log {
    Log { chain: chain.clone().into(), first_period: 0, head }
}

#[test]
fn a_run_that_ends_at_any_request_leaves_the_old_backup_or_the_new_and_the_next_leaves_no_waste() {
    let (chain, place) = (Chain::new(10, PERIOD, 30), Place::new());
    for (old, new) in [(None, 7), (Some(7), 9), (Some(9), 65), (Some(65), 199), (Some(199), 200)] {
        let (before, donor) = (place.copy(), at(&chain, new));
        place.run(&donor).unwrap();
        for last in 0.. {
            let cut = before.copy();
            cut.memory.shelf().ends_at = Some(last);
            let is_done = cut.run(&donor).is_ok();
            cut.memory.shelf().ends_at = None;
            let end = cut.end(&chain).unwrap();
            assert!(end == Some(new) || end == old && !is_done, "{end:?} after {last} requests");
            if is_done {
                break;
            } else if end == old {
                cut.run(&donor).unwrap();
                assert_eq!((cut.end(&chain).unwrap(), cut.count()), (Some(new), place.count()));
            }
        }
    }
}

#[test]
fn any_object_that_is_lost_or_changed_is_an_error_until_the_next_run() {
    let (chain, sound) = (Chain::new(4, PERIOD, 30), Place::new());
    [30, 70, 75].into_iter().for_each(|head| drop(sound.run(&at(&chain, head)).unwrap()));
    let objects = sound.memory.shelf().objects.clone();
    for ((name, bytes), is_lost) in objects.iter().flat_map(|it| [(it, false), (it, true)]) {
        let (place, mut changed) = (sound.copy(), bytes.to_vec());
        changed[bytes.len() / 2] ^= 1;
        place.memory.shelf().objects.insert(name.clone(), changed.into());
        place.memory.shelf().objects.retain(|it, _| it != name || !is_lost);
        assert!(place.end(&chain).is_err() || is_lost && name.contains("/heads/"), "{name}");
        place.run(&at(&chain, 75)).unwrap();
        assert_eq!(place.end(&chain).unwrap(), Some(75), "{name}");
    }
}

#[test]
fn a_run_with_nothing_new_costs_the_same_at_ten_times_the_history_and_the_scrub_gets_everywhere() {
    let [short, long] = [20, 200].map(|periods| {
        let (chain, place) = (Chain::new(periods, PERIOD, 30), Place::new());
        let donor = at(&chain, periods * PERIOD - 3);
        place.run(&at(&chain, 5)).and_then(|_| place.run(&donor)).unwrap();
        let place = place.copy();
        place.run_with(&donor, 6 << 20, || ()).unwrap();
        let cost = (place.memory.shelf().requests, place.sent_bytes.get());
        place.memory.shelf().objects.retain(|it, _| !it.ends_with(".index"));
        (0..periods).for_each(|_| drop(place.run_with(&donor, 6 << 20, || ()).unwrap()));
        place.end(&chain).map(|_| cost).unwrap()
    });
    assert!(long.0 == short.0 && long.1 < 100, "{short:?} {long:?}");
}

#[test]
fn of_two_runs_at_once_the_earlier_fails_and_a_reader_outlasts_the_tail() {
    let (chain, place) = (Chain::new(4, PERIOD, 30), Place::new());
    let reader = place.run(&at(&chain, 30)).unwrap();
    let overtaken =
        place.run_with(&at(&chain, 35), 0, || drop(place.run(&at(&chain, 50)).unwrap()));
    assert!(matches!(overtaken, Err(Error::Contended(_))));
    assert_eq!(place.end(&chain).unwrap(), Some(50));
    let blocks = reader.entries_after(3).flat_map(Result::unwrap).filter_map(|it| it.block());
    assert!(blocks.eq(4..=30));
}

#[test]
fn a_donor_of_another_history_or_a_shorter_one_changes_nothing() {
    let place = Place::new();
    place.run(&at(&Chain::new(4, PERIOD, 30), 50)).unwrap();
    let before = place.memory.shelf().objects.clone();
    for donor in [at(&Chain::new(4, PERIOD, 31), 70), at(&Chain::new(2, PERIOD, 30), 40)] {
        assert!(matches!(place.run(&donor), Err(Error::GoneBack(50))));
    }
    assert!(place.memory.shelf().objects == before);
}

#[test]
fn every_range_of_an_encrypted_object_is_one_request_and_no_changed_bit_is_taken_for_another_key() {
    let (place, plain) =
        (Place::new(), Bytes::from_iter((0..40_000u32).map(|it| (it % 251) as u8)));
    place.objects.replace("one", plain.clone()).unwrap();
    let edges = [0, 1, 16_383, 16_384, 16_385, 32_768, 39_999, 40_000, 50_000];
    for (start, end) in
        edges.iter().flat_map(|&it| edges.map(|end| (it, end))).filter(|it| it.0 < it.1)
    {
        let before = place.memory.shelf().requests;
        let got = place.objects.get("one", start..end).unwrap().unwrap();
        assert!(got == plain[40_000.min(start as usize)..40_000.min(end as usize)]);
        assert_eq!(place.memory.shelf().requests, before + 1);
    }
    let stored = place.memory.shelf().objects["one"].clone();
    for at in 0..60 {
        let mut changed = stored.to_vec();
        changed[at] ^= 1;
        place.memory.shelf().objects.insert("one".into(), changed.into());
        assert!(place.objects.get("one", 0..100).unwrap().unwrap().is_empty());
    }
}
