//! Whose the connections are. The last places are kept for those who hold few, so nobody can shut the others out.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use parking_lot::Mutex;

/// So many are kept, or an eighth if that is less.
const KEPT_MAX: usize = 1_024;
/// Of those, one is given only while so many are free for each that its holder has.
const FREE_PER_HELD: usize = 8;

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum Holder {
    Client(String),
    /// Of a caller with no key, on an open cluster.
    Address(IpAddr),
}

#[derive(Clone)]
pub(super) struct Places {
    pub most: usize,
    /// In all, and by holder.
    held: Arc<Mutex<(usize, HashMap<Holder, usize>)>>,
}

/// One connection's. It counts once it has a holder.
pub(super) struct Place {
    pub places: Places,
    holder: Option<Holder>,
}

impl Holder {
    /// One host may have a whole /64.
    pub fn at(address: IpAddr) -> Self {
        Self::Address(match address.to_canonical() {
            IpAddr::V6(it) => Ipv6Addr::from_bits(it.to_bits() >> 64 << 64).into(),
            other => other,
        })
    }
}

impl Places {
    pub fn new(most: usize) -> Self {
        Self { most, held: Arc::default() }
    }

    pub fn blank(&self) -> Place {
        Place { places: self.clone(), holder: None }
    }
}

impl Place {
    /// False if `holder` has its share. The connection must then end.
    pub fn charge(&mut self, holder: Holder) -> bool {
        self.release();
        let (Places { most, held }, own) = (&self.places, &mut self.holder);
        let (total, by_holder) = &mut *held.lock();
        let (free, has) = (most.saturating_sub(*total), by_holder.get(&holder).map_or(0, |it| *it));
        if free > KEPT_MAX.min(most / 8) || has * FREE_PER_HELD < free {
            *total += 1;
            by_holder.insert(own.insert(holder).clone(), has + 1);
        }
        own.is_some()
    }

    fn release(&mut self) {
        let Some(holder) = self.holder.take() else { return };
        let (total, by_holder) = &mut *self.places.held.lock();
        *total -= 1;
        if let Some(has @ 2..) = by_holder.remove(&holder) {
            by_holder.insert(holder, has - 1);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.release();
    }
}

#[test]
fn those_who_take_all_that_they_can_leave_places_for_others() {
    let places = Places::new(16_384);
    let take_all = |address: &str| {
        let holder = Holder::at(address.parse().unwrap());
        let take =
            || Some(places.blank()).and_then(|mut it| it.charge(holder.clone()).then_some(it));
        Vec::from_iter(std::iter::from_fn(take))
    };
    let held =
        ["2001:db8::1", "2001:db8::2", "192.0.2.1", "::ffff:192.0.2.1", "192.0.2.2"].map(take_all);
    assert_eq!(held.each_ref().map(Vec::len), [15_360, 0, 114, 0, 102]);
    drop(held);
    assert!(matches!(&*places.held.lock(), (0, all) if all.is_empty()));
}

#[test]
#[should_panic(expected = "known bug many-addresses-fill-a-node")]
fn a_hundred_addresses_that_take_all_that_they_can_leave_a_place_for_another() {
    let places = Places::new(16_384);
    let take = |host: u8| {
        let holder = Holder::at([192, 0, 2, host].into());
        Some(places.blank()).and_then(|mut it| it.charge(holder).then_some(it))
    };
    let _held = Vec::from_iter((0..100).flat_map(|host| std::iter::from_fn(move || take(host))));
    assert!(take(100).is_some(), "known bug many-addresses-fill-a-node");
}
