//! Runs of a backup against storage that errs, and donors that trim or have lost history.

use std::cell::RefCell;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forewarn_archive::backup::{Description, Donor, Findings, Scrub};
use forewarn_archive::testing::{Chain, Memory, Mishap, Verb};
use forewarn_archive::{Archive, Bounds, Logged, Result, Saved, Source, Stored};
use forewarn_cluster::archives::{Holding, SealId};
use forewarn_types::{Entry, Key, Position, Value};

use crate::backups::{PERIOD, Place, at};
use crate::world::Log;

/// A donor that has no genesis state, and whose periods are only in an archive.
pub struct Trimmed {
    log: Log,
    archive: Arc<Memory>,
    periods: Saved,
    /// The last block in its first descriptions. Later ones have that of `log`.
    heads: RefCell<Vec<u64>>,
}

impl Trimmed {
    pub fn at(chain: &Chain, head: u64) -> Self {
        let archive = Arc::<Memory>::default();
        let periods = chain.objects("tag");
        let tip = periods[(head / PERIOD - 1) as usize].0;
        archive.shelf().objects.extend(periods.into_iter().flat_map(|it| it.1));
        Self::over(at(chain, head), archive, "tag", tip)
    }

    pub fn over(log: Log, archive: Arc<Memory>, cluster: &str, tip: SealId) -> Self {
        let known =
            Archive::known(archive.clone(), cluster, &Default::default(), Default::default());
        let periods = Saved::periods_of(&known, &Holding { tip: Some(tip), ..Holding::default() });
        Self { log, archive, periods, heads: RefCell::default() }
    }

    fn without_blocks_of(self, period: u64) -> Self {
        lose_blocks(&self.archive, period);
        self
    }
}

fn lose_blocks(store: &Memory, period: u64) {
    let folder = format!("/0000/{period:03}/");
    store.shelf().objects.retain(|it, _| !(it.contains(&folder) && it.ends_with(".blocks")));
}

impl Source for Trimmed {
    fn bounds(&self, _: u64) -> io::Result<Bounds> {
        Err(io::ErrorKind::NotFound.into())
    }

    fn entries(&self, first: u64) -> io::Result<Vec<Entry>> {
        let base = self.log.chain.position(self.log.head / PERIOD * PERIOD).index;
        if first > base { self.log.entries(first) } else { Err(io::ErrorKind::NotFound.into()) }
    }

    fn is_withdrawn(&self, index: u64, number: u64) -> bool {
        self.log.is_withdrawn(index, number)
    }

    fn index(&self, period: u64, range: Range<u64>) -> io::Result<Bytes> {
        self.log.index(period, range)
    }

    fn scan(&self, take: &mut dyn FnMut(&Key, &Value) -> Result<()>) -> Result<Stored> {
        self.log.scan(take)
    }

    fn logged(&self, position: Position) -> io::Result<Logged> {
        self.log.logged(position)
    }
}

impl Donor for Trimmed {
    fn source(&self) -> &dyn Source {
        self
    }

    fn archives(&self) -> Vec<Saved> {
        vec![self.periods.clone()]
    }

    fn is_lost(&self, _: u64) -> bool {
        true
    }

    fn describe(&self, _: bool) -> io::Result<Description> {
        let head = self.heads.borrow_mut().pop().unwrap_or(self.log.head);
        let own = at(&self.log.chain, head).describe(false)?;
        Ok(Description { has_genesis: false, has_gaps: true, ..own })
    }

    fn hash(&self, block: u64) -> io::Result<Option<[u8; 32]>> {
        self.log.hash(block)
    }

    fn scan_genesis(&self, _: &mut dyn FnMut(&Key, &Value) -> Result<()>) -> Result<Stored> {
        unreachable!("it has none")
    }
}

fn chain() -> Chain {
    Chain::new(4, PERIOD, 30)
}

#[test]
fn no_mishap_or_burst_of_them_costs_a_block_or_the_oldest_checkpoint() {
    let (chain, before) = (chain(), Place::new());
    let oldest = before.run(&Trimmed::at(&chain, 30)).unwrap().checkpoints()[0];
    let mishaps = [Mishap::Blank, Mishap::Refused, Mishap::Unanswered];
    for (mishap, burst) in mishaps.into_iter().flat_map(|it| [1, 2, 3].map(|burst| (it, burst))) {
        for first in 1.. {
            let (place, mut nth) = (before.copy(), 0);
            place.memory.shelf().mishap = Some(Box::new(move |_, _, _| {
                nth += 1;
                (first..first + burst).contains(&nth).then_some(mishap)
            }));
            let outcome = place.run(&Trimmed::at(&chain, 45));
            if place.memory.shelf().requests < first {
                break;
            }
            place.memory.shelf().mishap = None;
            let case = format!("{burst} times {mishap:?} from request {first}");
            let end = place.end(&chain).expect(&case);
            assert!(end == Some(45) || end == Some(30) && outcome.is_err(), "{case}");
            let next = place.run(&Trimmed::at(&chain, 45)).expect(&case);
            assert_eq!(next.checkpoints()[0], oldest, "{case}");
        }
    }
}

#[test]
fn an_oldest_checkpoint_that_cannot_be_read_stays_and_fails_each_run() {
    for mishap in [Mishap::Refused, Mishap::Blank] {
        let (chain, place) = (chain(), Place::new());
        let oldest = place.run(&Trimmed::at(&chain, 30)).unwrap().checkpoints()[0];
        place.memory.shelf().mishap = Some(Box::new(move |verb, name, _| {
            (verb == Verb::Get && name.contains("/1-") && name.ends_with(".state"))
                .then_some(mishap)
        }));
        assert!([45, 46].into_iter().all(|it| place.run(&Trimmed::at(&chain, it)).is_err()));
        place.memory.shelf().mishap = None;
        assert_eq!(place.end(&chain).unwrap(), Some(46));
        assert_eq!(place.run(&Trimmed::at(&chain, 47)).unwrap().checkpoints()[0], oldest);
    }
}

#[test]
fn a_tail_does_not_give_way_to_a_period_that_lacks_its_blocks() {
    let (chain, place) = (Chain::new(2, PERIOD, 1 << 20), Place::new());
    place.run(&Trimmed::at(&chain, 39)).unwrap();
    // The period's second part has the backup's last block.
    let donor = Trimmed::at(&chain, 40);
    donor
        .archive
        .shelf()
        .objects
        .retain(|name, it| !name.contains("/001/") || it.len() <= 16 << 20);
    let refused = place.run(&donor);
    assert_eq!(place.end(&chain).unwrap(), Some(39));
    assert!(refused.is_err_and(|it| it.to_string().contains("choose a new folder")));
    Place::new().run(&donor).unwrap();
}

#[test]
fn damage_that_the_cluster_cannot_mend_fails_the_run_that_finds_it() {
    let (chain, place) = (chain(), Place::new());
    place.run(&at(&chain, 65)).unwrap();
    let donor = Trimmed::at(&chain, 70).without_blocks_of(1);
    place.run(&donor).unwrap();
    lose_blocks(&place.memory, 1);
    assert!(place.run(&donor).is_err_and(|it| it.to_string().contains("/001/")));
}

#[test]
fn a_tail_that_the_donor_has_trimmed_meanwhile_is_taken_from_its_periods() {
    let (chain, place) = (chain(), Place::new());
    place.run(&Trimmed { heads: vec![30, 30].into(), ..Trimmed::at(&chain, 70) }).unwrap();
    assert_eq!(place.end(&chain).unwrap(), Some(70));
}

#[test]
fn a_run_that_follows_a_backup_begins_no_new_one() {
    let (chain, place) = (chain(), Place::new());
    place.follows.set(Some(place.run(&at(&chain, 30)).unwrap().archive().id()));
    let volume = std::mem::take(&mut place.memory.shelf().objects);
    assert!(place.run(&at(&chain, 31)).is_err() && place.memory.shelf().objects.is_empty());
    place.memory.shelf().objects = volume;
    assert_eq!(place.run(&at(&chain, 32)).unwrap().end().block, 32);
}

#[test]
fn nightly_runs_mend_any_old_object_within_a_month() {
    let chain = Chain::new(200, PERIOD, 30);
    let (donor, place) = (at(&chain, 200 * PERIOD), Place::new());
    place.run(&donor).unwrap();
    for (_, bytes) in place.memory.shelf().objects.iter_mut().filter(|it| it.0.ends_with(".index"))
    {
        *bytes = "rot".into();
    }
    for night in 1..=30 {
        place.now_ms.set(night * 24 * 3_600_000);
        place.run_with(&donor, 1 << 10, || ()).unwrap();
    }
    assert_eq!(place.end(&chain).unwrap(), Some(200 * PERIOD));
}

#[test]
fn a_lost_object_is_found_long_before_the_scrub_would_read_it() {
    let chain = Chain::new(8, PERIOD, 100 << 10);
    let (donor, place) = (at(&chain, 8 * PERIOD), Place::new());
    place.run(&donor).unwrap();
    lose_blocks(&place.memory, 6);
    place.run_with(&donor, 16 << 20, || ()).unwrap();
    assert_eq!(place.end(&chain).unwrap(), Some(8 * PERIOD));
}

#[test]
fn a_state_with_a_very_large_entry_is_read_back() {
    let (chain, place) = (Chain::new(1, 1, 40 << 20), Place::new());
    place.run(&at(&chain, 1)).unwrap();
    assert_eq!(place.end(&chain).unwrap(), Some(1));
}

#[test]
fn a_head_that_was_put_twice_is_the_runs_own() {
    let (chain, place) = (chain(), Place::new());
    place.memory.shelf().mishap = Some(Box::new(|_, _, _| Some(Mishap::Repeated)));
    place.run(&at(&chain, 30)).unwrap();
    assert_eq!(place.end(&chain).unwrap(), Some(30));
}

#[test]
fn a_run_in_doubt_keeps_a_sound_oldest_checkpoint_that_was_never_checked() {
    let (chain, place) = (chain(), Place::new());
    place.doubts.set(true);
    let genesis = place.run(&at(&chain, 30)).unwrap().checkpoints()[0];
    assert_eq!(place.run(&Trimmed::at(&chain, 45)).unwrap().checkpoints()[0], genesis);
}

#[test]
fn a_new_backup_is_checked_from_soon_after_its_last_gap() {
    let chain = Chain::new(40, PERIOD, 30);
    let donor = || Trimmed::at(&chain, 40 * PERIOD);
    for (donor, first) in [(donor(), 0), (donor().without_blocks_of(1), 2 * PERIOD + 512)] {
        let place = Place::new();
        place.run(&donor).unwrap();
        assert_eq!(place.checked_after.get(), first);
    }
}

#[test]
fn a_backup_that_ends_soon_after_a_gap_says_so_and_takes_a_checkpoint_once_one_is_of_use() {
    let (chain, place, first) = (Chain::new(40, PERIOD, 30), Place::new(), 2 * PERIOD + 512);
    for (head, awaits) in [(first - 2, Some(first)), (first - 1, Some(first)), (first, None)] {
        let donor = Trimmed::at(&chain, head).without_blocks_of(1);
        let (saved, findings) = place.scrub(&donor, Scrub::untimed(u64::MAX), || ()).unwrap();
        assert_eq!(findings.awaits_block, awaits);
        assert_eq!(saved.checkpoints().len(), if awaits.is_some() { 1 } else { 2 });
    }
}

#[test]
fn a_gap_hides_no_earlier_loss_and_ends_when_its_object_is_put_back() {
    let (chain, place) = (chain(), Place::new());
    place.run(&at(&chain, 65)).unwrap();
    let mut sound = place.memory.shelf().objects.clone();
    sound.retain(|it, _| it.ends_with(".blocks"));
    let donor = Trimmed::at(&chain, 70).without_blocks_of(0).without_blocks_of(2);
    for _ in 0..2 {
        for period in [2, 0] {
            lose_blocks(&place.memory, period);
            assert!(
                place
                    .run(&donor)
                    .is_err_and(|it| it.to_string().contains(&format!("/00{period}/")))
            );
            place.run(&donor).unwrap();
        }
        place.memory.shelf().objects.extend(sound.clone());
        place.run(&donor).unwrap();
    }
}

/// Each request takes a millisecond.
fn timed(place: &Place, donor: &dyn Donor, time_ms: [u64; 2]) -> Findings {
    let clock = &|| Duration::from_millis(place.memory.shelf().requests);
    let scrub = Scrub { bytes: 1 << 10, time: time_ms.map(Duration::from_millis), clock };
    place.scrub(donor, scrub, || ()).unwrap().1
}

#[test]
fn a_run_reads_past_its_share_while_it_has_time() {
    let chain = Chain::new(200, PERIOD, 30);
    let (donor, place) = (at(&chain, 200 * PERIOD), Place::new());
    place.run(&donor).unwrap();
    lose_blocks(&place.memory, 150);
    assert!(!timed(&place, &donor, [10_000, 10_000]).has_unread_objects);
    assert_eq!(place.end(&chain).unwrap(), Some(200 * PERIOD));
}

#[test]
fn a_scrub_that_runs_out_of_time_is_overdue_until_it_has_read_all_that_it_owes() {
    let chain = Chain::new(200, PERIOD, 30);
    let (donor, place) = (at(&chain, 200 * PERIOD), Place::new());
    place.run(&donor).unwrap();
    let indexes = |(name, _): &(&String, &mut Bytes)| name.ends_with(".index");
    place.memory.shelf().objects.iter_mut().filter(indexes).for_each(|it| *it.1 = "rot".into());
    place.now_ms.set(40 * 24 * 3_600_000);
    // One that does not scrub makes up for nothing.
    place.run_with(&donor, 0, || ()).unwrap();
    for runs in 0.. {
        let before = place.memory.shelf().requests;
        let findings = timed(&place, &donor, [0, 200]);
        assert!(place.memory.shelf().requests < before + 1000 && runs < 100);
        if findings.overdue_days != Some(40) {
            assert!(runs > 2 && !findings.is_behind);
            break;
        }
    }
    assert_eq!(place.end(&chain).unwrap(), Some(200 * PERIOD));
}

#[test]
fn every_run_reports_damage_until_the_object_is_back() {
    let (chain, place) = (chain(), Place::new());
    place.run(&at(&chain, 65)).unwrap();
    let mut sound = place.memory.shelf().objects.clone();
    sound.retain(|it, _| it.ends_with(".blocks"));
    let donor = Trimmed::at(&chain, 70).without_blocks_of(1);
    lose_blocks(&place.memory, 1);
    assert!(place.run(&donor).is_err());
    for _ in 0..3 {
        assert!(timed(&place, &donor, [0, 1]).spoilt.is_some_and(|it| it.ends_with("/001")));
    }
    place.memory.shelf().objects.extend(sound);
    assert_eq!(timed(&place, &donor, [0, 1]).spoilt, None);
    // A gap that a backup began with is no damage.
    let new = Place::new();
    assert!((0..2).all(|_| timed(&new, &donor, [1000, 1000]).spoilt.is_none()));
}

#[test]
fn a_backup_goes_on_if_the_cluster_has_given_up_only_entries_after_its_last_block() {
    let (chain, place) = (chain(), Place::new());
    let (donor, last) =
        (Ahead(at(&chain.with_another_entry_after(30), 30)), chain.position(30).index);
    assert_eq!(place.run(&donor).unwrap().end().index, last + 1);
    assert!(place.run(&at(&chain, 30)).is_err(), "that donor may only be behind");
    place.run(&at(&chain, 35)).unwrap();
    assert_eq!(place.end(&chain).unwrap(), Some(35));
}

/// A donor with one entry after its last block.
struct Ahead(Log);

impl Donor for Ahead {
    fn source(&self) -> &dyn Source {
        &self.0
    }

    fn archives(&self) -> Vec<Saved> {
        Vec::new()
    }

    fn describe(&self, _: bool) -> io::Result<Description> {
        self.0.describe(false).map(|it| Description { last_index: it.last_index + 1, ..it })
    }

    fn hash(&self, block: u64) -> io::Result<Option<[u8; 32]>> {
        self.0.hash(block)
    }

    fn scan_genesis(&self, take: &mut dyn FnMut(&Key, &Value) -> Result<()>) -> Result<Stored> {
        self.0.scan_genesis(take)
    }
}
