//! No order of changes, and no old copy, brings back a key.

use forewarn_cluster::{Anchor, ClusterState, Command, Grant, Holder, Order, Orderer, Trust};
use proptest::prelude::*;

fn granting(id: u16, issued: u64, is_revoked: bool) -> Trust {
    Trust::default().granting(Holder::Node(id), Grant { issued, is_revoked, ..Grant::default() })
}

fn anchoring(epoch: u64, name: u8) -> Trust {
    Trust { epoch, ..Trust::default() }.anchoring(vec![Anchor::new(vec![name], 0)])
}

fn order(state: &mut ClusterState, by: Orderer, change: Trust) -> bool {
    state.apply(1, &Order { by, at_ms: 0, command: Command::ChangeTrust(change) }).is_ok()
}

fn changes() -> impl Strategy<Value = Vec<Trust>> {
    let grant = (0..3u16, 0..4u64, any::<bool>()).prop_map(|it| granting(it.0, it.1, it.2));
    let anchor = (0..3u64, 0..3u8).prop_map(|it| anchoring(it.0, it.1));
    prop::collection::vec(prop_oneof![grant, anchor], 0..12)
}

proptest! {
    #[test]
    fn copies_agree_in_any_order_and_keep_every_revocation(
        (first, second) in changes().prop_flat_map(|it| (Just(it.clone()), Just(it).prop_shuffle())),
        id in 0..3u16, issued in 0..5u64,
    ) {
        let [mut one, mut other] = [Trust::default(), Trust::default()];
        first.iter().for_each(|it| one.merge(it));
        second.iter().chain(&first).for_each(|it| other.merge(it));
        prop_assert_eq!(&one, &other);
        let revokes = |it: &Trust| it.has_revoked(&Holder::Node(id), issued);
        prop_assert_eq!(revokes(&one), first.iter().any(revokes));
    }
}

#[test]
fn a_node_changes_only_its_own_part() {
    let mut state = ClusterState::default();
    assert!(order(&mut state, Orderer::Node(1), granting(1, 5, false)));
    assert!(!order(&mut state, Orderer::Node(1), granting(2, 5, false)));
    assert!(!order(&mut state, Orderer::Node(1), anchoring(0, 1)));
    let revoked = [4, 5, 6].map(|issued| state.trust().has_revoked(&Holder::Node(1), issued));
    assert_eq!(revoked, [true, false, false]);
}

#[test]
fn of_two_changes_of_authority_at_once_the_second_is_refused() {
    let mut state = ClusterState::default();
    let taken = [1, 2, 1].map(|name| order(&mut state, Orderer::Operator, anchoring(0, name)));
    assert_eq!(taken, [true, false, true]);
}

#[test]
fn a_restored_cluster_takes_no_authority_from_its_log() {
    let mut own = Trust { cluster: "restored".into(), ..Trust::default() };
    own.merge(&anchoring(3, 1));
    assert!(own.authorities.is_empty());
}
