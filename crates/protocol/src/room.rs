//! The one rule for sharing a bounded amount of memory among transactions.
//!
//! While there is room, anyone may have it. Once it is short, the sender with the largest *claim* gives
//! way, highest nonce first. A claim is what a sender holds, and the room that its largest must leave.

use std::collections::BinaryHeap;
use std::time::Duration;

use alloy_primitives::Address;
use foldhash::HashMap;
use forewarn_types::NodeId;

/// Each transaction must leave room for so many of its size, so the largest are turned away first.
const SPARE_FACTOR: usize = 256;
/// Kept for newcomers, since those that give way to them take a moment to go.
const RESERVE_BYTES: usize = 4 << 20;
/// Counting takes milliseconds, so it is done only when room is short, and lasts this long.
const COUNT_LIFETIME: Duration = Duration::from_millis(250);

/// Whether `more` bytes may join `used`, with nobody giving way.
pub fn has_room(used: usize, more: usize, bytes_max: usize) -> bool {
    used + SPARE_FACTOR * more <= bytes_max
}

/// Bytes that are shared among nodes. Each may hold no more than is left free, so none can shut the others out.
pub struct Shares {
    total: usize,
    by_node: Box<[usize]>,
}

impl Default for Shares {
    fn default() -> Self {
        Self { total: 0, by_node: vec![0; usize::from(NodeId::MAX) + 1].into() }
    }
}

impl Shares {
    pub fn total(&self) -> usize {
        self.total
    }

    pub fn has_room(&self, node: NodeId, more: usize, bytes_max: usize) -> bool {
        self.total + self.by_node[usize::from(node)] + 2 * more <= bytes_max
    }

    pub fn add(&mut self, node: NodeId, bytes: usize) {
        self.total += bytes;
        self.by_node[usize::from(node)] += bytes;
    }

    pub fn remove(&mut self, node: NodeId, bytes: usize) {
        self.total -= bytes;
        self.by_node[usize::from(node)] -= bytes;
    }
}

/// A transaction that has room, or wants it.
#[derive(Clone, Copy)]
pub struct Tenant {
    pub sender: Address,
    pub nonce: u64,
    pub bytes: usize,
}

struct Holder<T> {
    bytes: usize,
    largest: usize,
    /// Each one's nonce, name and bytes.
    tenants: BinaryHeap<(u64, T, usize)>,
}

impl<T> Holder<T> {
    fn claim_with(&self, more: usize) -> usize {
        self.bytes + more + SPARE_FACTOR * self.largest.max(more)
    }
}

/// Who held what at the last count. `T` names a tenant, which may have left since.
pub struct Room<T> {
    holders: HashMap<Address, Holder<T>>,
    /// One for each holder, which is never too low.
    claims: BinaryHeap<(usize, Address)>,
    counted_at: Option<Duration>,
}

impl<T> Default for Room<T> {
    fn default() -> Self {
        Self { holders: HashMap::default(), claims: BinaryHeap::new(), counted_at: None }
    }
}

impl<T: Ord> Room<T> {
    /// Whether a newcomer may join `used` bytes, and the tenants that must go in either case.
    pub fn admit<I: Iterator<Item = (T, Tenant)>>(
        &mut self,
        newcomer: Tenant,
        (used, bytes_max): (usize, usize),
        now: Duration,
        tenants: impl FnOnce() -> I,
    ) -> (bool, Vec<T>) {
        if self.counted_at.is_some_and(|at| now >= at + COUNT_LIFETIME) {
            *self = Self::default();
        }
        if has_room(used, newcomer.bytes, bytes_max - RESERVE_BYTES) {
            return (true, Vec::new());
        }
        if self.counted_at.is_none() {
            self.count(tenants(), now);
        }
        let (mut evicted, mut freed) = (Vec::new(), 0);
        while freed < newcomer.bytes
            && let Some((_, name, bytes)) = self.evict_for(newcomer)
        {
            evicted.push(name);
            freed += bytes;
        }
        (freed >= newcomer.bytes && used + newcomer.bytes <= bytes_max, evicted)
    }

    fn count(&mut self, tenants: impl Iterator<Item = (T, Tenant)>, now: Duration) {
        for (name, Tenant { sender, nonce, bytes }) in tenants {
            let empty = || Holder { bytes: 0, largest: 0, tenants: BinaryHeap::new() };
            let holder = self.holders.entry(sender).or_insert_with(empty);
            (holder.bytes, holder.largest) = (holder.bytes + bytes, holder.largest.max(bytes));
            holder.tenants.push((nonce, name, bytes));
        }
        self.claims = self.holders.iter().map(|(at, it)| (it.claim_with(0), *at)).collect();
        self.counted_at = Some(now);
    }

    /// Takes a tenant from a larger claim than the newcomer's, or else a later nonce of its own sender.
    fn evict_for(&mut self, Tenant { sender, nonce, bytes }: Tenant) -> Option<(u64, T, usize)> {
        let own = self.holders.get(&sender);
        let claim = own.map_or(bytes + SPARE_FACTOR * bytes, |own| own.claim_with(bytes));
        let is_earlier = own.and_then(|own| own.tenants.peek()).is_some_and(|it| it.0 > nonce);
        let larger = self.largest().filter(|(largest, _)| *largest > claim).map(|it| it.1);
        let holder = self.holders.get_mut(&larger.or(is_earlier.then_some(sender))?)?;
        holder.tenants.pop().inspect(|(.., bytes)| holder.bytes -= bytes)
    }

    fn largest(&mut self) -> Option<(usize, Address)> {
        loop {
            let (noted, sender) = *self.claims.peek()?;
            let holder = &self.holders[&sender];
            if holder.claim_with(0) == noted && holder.bytes > 0 {
                return Some((noted, sender));
            }
            self.claims.pop();
            self.claims.extend((holder.bytes > 0).then(|| (holder.claim_with(0), sender)));
        }
    }
}

#[test]
fn a_large_newcomer_takes_no_room_from_payments_and_a_payment_takes_it_from_the_largest() {
    let tenant =
        |sender, nonce, bytes| Tenant { sender: Address::repeat_byte(sender), nonce, bytes };
    let bank = (0..1000).map(|nonce| (nonce, tenant(1, nonce, 1000)));
    let tenants = bank.chain([(5000, tenant(2, 0, 10_000))]);
    let (mut room, full) = (Room::default(), (8 << 20, 10 << 20));
    let mut admit = |newcomer| room.admit(newcomer, full, Duration::ZERO, || tenants.clone());
    assert_eq!(admit(tenant(3, 0, 20_000)), (false, vec![]));
    assert_eq!(admit(tenant(4, 0, 1000)), (true, vec![5000]));
    assert_eq!(admit(tenant(1, 1000, 1000)), (false, vec![]));
    assert_eq!(admit(tenant(5, 0, 2000)), (true, vec![999, 998]));
}
