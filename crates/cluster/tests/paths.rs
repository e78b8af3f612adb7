//! Disabled paths, and what is left of the sweep that earlier releases made for them.

use forewarn_cluster::{ClusterState, Command, DisabledPaths, Order, Orderer, Reason, Sweep};
use forewarn_types::tagged::Raw;
use forewarn_types::wire::Wire;

fn found(code: u8) -> DisabledPaths {
    let reason = Reason { why: "é".repeat(5000), is_acknowledged: false };
    DisabledPaths::new([([code; 40], reason)], 0, Sweep::default())
}

fn apply(state: &mut ClusterState, command: Command) {
    let order = Order { by: Orderer::Operator, at_ms: 0, command };
    state.apply(1, &Order::from_bytes(&order.to_bytes()).unwrap()).unwrap();
    assert_eq!(state.would_change(&order), Ok(false));
}

#[test]
fn the_paths_are_bounded_and_fit_in_one_command() {
    let mut state = ClusterState::default();
    (0..100).for_each(|code| apply(&mut state, Command::DisablePaths(found(code).into())));
    let all = state.disabled_paths();
    assert!(all.iter().map(|(id, _)| usize::from(id[0])).eq(0..DisabledPaths::MAX));
    assert!(Command::DisablePaths(all.clone().into()).to_bytes().len() < Command::BYTES_MAX);
}

#[test]
fn one_order_ends_a_sweep_so_that_paths_can_be_revived_and_notes_what_it_had_left() {
    for (through, left) in [(None, 0), (Some(99), 99)] {
        let (mut state, mut old, seen) = (ClusterState::default(), found(1), vec![Raw([1; 40])]);
        old.sweep.through = through;
        apply(&mut state, Command::RaiseVersion(forewarn_types::Versions::SIXTH));
        apply(&mut state, Command::DisablePaths(old.into()));
        apply(&mut state, Command::AcknowledgePaths(seen.clone()));
        let command = Command::RevivePaths(seen);
        let revival = Order { by: Orderer::Operator, at_ms: 0, command };
        assert!(state.would_change(&revival).is_err());
        let end = state.disabled_paths().end_of_sweep().unwrap();
        apply(&mut state, Command::NoteSweep(end.into()));
        let paths = state.disabled_paths();
        assert_eq!((paths.end_of_sweep(), paths.sweep.beyond_history), (None, left));
        assert_eq!(state.would_change(&revival), Ok(true));
    }
}
