//! What makes equal payments differ when they are filled in: a count for each payment, and the node's residue.
//!
//! Numbers up to [`SHARED`] may be any node's, and so are claimed. Higher ones are *private*: only the node
//! with their residue gives them.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hash, RandomState};
use std::mem::take;

use forewarn_types::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::claims::LIFETIME;

/// A payment is remembered until at least so many others have been filled in.
const PAYMENTS_KEPT: usize = 28_000;
/// The least stride. A cluster with more members has twice this.
pub(super) const STRIDE: u128 = 16;
/// With this many numbers, a node keeps to its own.
pub(super) const WIDE: u128 = 1 << 16;
const SHARED: u128 = WIDE / 8;
/// The most members. It is fixed, so that a cluster's growth gives no node another's numbers.
const PRIVATE_STRIDE: u128 = 2 * STRIDE;

#[derive(Default)]
pub(crate) struct Marks {
    hasher: RandomState,
    /// The newer and the older. Two payments that share a key only make each other skip numbers.
    kept: Mutex<[HashMap<u32, Mark>; 2]>,
    /// The private residue at the last fill, and since when it has been that.
    tenure: Mutex<Option<(u128, Instant)>>,
}

#[derive(Clone, Copy)]
pub(super) struct Mark {
    /// Random, so that a payment which has been forgotten is unlikely to get its old numbers. `None` for
    /// the lowest first.
    start: Option<u32>,
    /// How often it has been filled in before.
    count: u32,
}

/// The numbers that a node takes first: one in each stride.
#[derive(Clone, Copy)]
pub(super) struct Residue {
    own: u128,
    stride: u128,
    /// In [`PRIVATE_STRIDE`]. `None` while a live fill that this node does not know of may have it.
    private: Option<u128>,
}

impl Residue {
    /// That of its id, or else the next that no older member has. So a change of members moves few.
    /// Replicas count as members here, so a promotion moves none.
    pub fn of(node: NodeId, mut members: Vec<NodeId>) -> Self {
        let stride = STRIDE.max(members.len().next_power_of_two() as u128);
        members.retain(|&member| member < node);
        members.sort_unstable();
        members.dedup();
        let within = |stride| {
            let mut taken = Vec::new();
            for id in members.iter().chain([&node]).map(|&id| u128::from(id)) {
                let mut residues = (id..id + stride).map(|at| at % stride);
                taken.push(residues.find(|&at| !taken.contains(&Some(at))));
            }
            taken.pop().flatten()
        };
        let own = within(stride).unwrap_or(u128::from(node) % stride);
        Self { own, stride, private: within(PRIVATE_STRIDE) }
    }
}

impl Marks {
    /// It has no private numbers unless the node `knows_own` fills, and no other node can lately have had them.
    pub(super) fn residue(&self, node: NodeId, members: Vec<NodeId>, knows_own: bool) -> Residue {
        let residue = Residue::of(node, members);
        let is_settled = |&own: &u128| {
            let mut tenure = self.tenure.lock();
            tenure.take_if(|it| it.0 != own);
            // No id is used twice, and older members choose first.
            own == node.into() || tenure.get_or_insert((own, Instant::now())).1.elapsed() > LIFETIME
        };
        Residue { private: residue.private.filter(is_settled).filter(|_| knows_own), ..residue }
    }

    pub(super) fn next(&self, payment: impl Hash) -> Mark {
        let key = self.hasher.hash_one(payment) as u32;
        let [newer, older] = &mut *self.kept.lock();
        if newer.len() == PAYMENTS_KEPT {
            *older = take(newer);
        }
        let first = Mark { start: Some(rand::random()), count: 0 };
        let next = newer.entry(key).or_insert_with(|| older.remove(&key).unwrap_or(first));
        let mark = *next;
        next.count = next.count.wrapping_add(1);
        mark
    }
}

impl Mark {
    /// For a number that costs the payer something, or that it may not be able to afford.
    pub fn lowest_first(self) -> Self {
        Self { start: None, ..self }
    }

    /// Whether no other node gives its number.
    pub fn is_private(self, spread: u128, residue: Residue) -> bool {
        self.start.is_some() && spread >= WIDE && residue.private.is_some()
    }

    /// A number below `spread`, or else zero. A node gives all that it may before any twice.
    pub fn within(self, spread: u128, residue: Residue) -> u128 {
        let nth = u128::from(self.start.unwrap_or(0)) + u128::from(self.count);
        if let Some(own) = residue.private.filter(|_| self.is_private(spread, residue)) {
            return SHARED + nth % ((spread - SHARED) / PRIVATE_STRIDE) * PRIVATE_STRIDE + own;
        }
        let spread = spread.min(SHARED);
        let stride = spread.clamp(1, residue.stride);
        let (strides, count) = ((spread / stride).max(1), u128::from(self.count));
        let residue = (residue.own + count / strides) % stride;
        // Zero comes last, since a library that gets no answer signs just that.
        (nth % strides * stride + residue + 1) % (strides * stride)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn nodes_share_no_number_until_one_has_used_up_its_own_and_repeat_none_until_all_are_used() {
        let numbers = |spread, nodes: NodeId, each| {
            let of_node = |node| {
                let marks = Marks::default();
                let residue = Residue::of(node, Vec::from_iter(0..nodes));
                (0..each).map(move |_| marks.next("a").within(spread, residue))
            };
            HashSet::<u128>::from_iter((0..nodes).flat_map(of_node))
        };
        assert_eq!(numbers(1_000, 16, 62), HashSet::from_iter(0..992));
        assert_eq!(numbers(1_000, 32, 31), HashSet::from_iter(0..992));
        assert_eq!(numbers(1_000, 1, 992), HashSet::from_iter(0..992));
        assert_eq!(numbers(8, 1, 8), HashSet::from_iter(0..8));
        assert_eq!(numbers(0, 2, 2), HashSet::from([0]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_gives_no_private_number_that_it_has_forgotten_or_another_has_just_had() {
        let numbers = |marks: &Marks, node, members: &[NodeId], knows_own| {
            let residue = marks.residue(node, members.to_vec(), knows_own);
            HashSet::<u128>::from_iter((0..SHARED).map(|_| marks.next("a").within(WIDE, residue)))
        };
        let (founder, heir) = (Marks::default(), Marks::default());
        let given = numbers(&founder, 1, &[0, 1, 33], true);
        assert!(given.is_disjoint(&numbers(&founder, 1, &[0, 1, 33], false)));
        for members in [&[0, 1, 33][..], &[0, 1, 33], &[0, 33]] {
            assert!(given.is_disjoint(&numbers(&heir, 33, members, true)));
            tokio::time::sleep(2 * LIFETIME).await;
        }
        assert_eq!(numbers(&heir, 33, &[0, 33], true), given);
    }

    #[test]
    fn a_payment_is_remembered_through_a_flood_of_others_whose_memory_is_bounded() {
        let marks = Marks::default();
        for round in 0..4 {
            assert!(marks.next("a").count >= round);
            (1..PAYMENTS_KEPT).for_each(|other| _ = marks.next((round, other)));
        }
        assert!(marks.kept.lock().iter().all(|kept| kept.len() <= PAYMENTS_KEPT));
    }
}
