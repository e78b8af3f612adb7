//! Disabled paths, and the sweep of the blocks that they may have served.

use std::collections::BTreeSet;

use forewarn_cluster::{
    ClusterState, Command, DisabledPaths, Nodes, Order, Orderer, Reason, STRIPES, Sweep, Verdict,
};
use forewarn_types::tagged::Raw;
use forewarn_types::wire::Wire;
use proptest::prelude::*;

fn found(code: u8) -> DisabledPaths {
    let reason = Reason { why: "é".repeat(5000), is_acknowledged: false };
    DisabledPaths::new([([code; 40], reason)], 0, Sweep::default())
}

fn apply(state: &mut ClusterState, command: Command) {
    let order = Order { by: Orderer::Operator, at_ms: 0, command };
    state.apply(1, &Order::from_bytes(&order.to_bytes()).unwrap()).unwrap();
    assert_eq!(state.would_change(&order), Ok(false));
}

/// Returns the blocks that were executed.
fn finish(sweep: &mut Sweep, head: u64, judge: impl Fn(u64) -> Verdict) -> BTreeSet<u64> {
    let mut executed = BTreeSet::new();
    for stripe in 0..STRIPES {
        while let Some(block) = sweep.next_in(stripe, head) {
            sweep.note(block, judge(block));
            executed.insert(block);
        }
    }
    assert_eq!(sweep.unchecked(head), 0);
    executed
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
fn blocks_that_the_audit_found_sound_are_passed_at_once_and_no_others() {
    let judge = |block| Verdict::SoundFrom(if (50..=150).contains(&block) { 50 } else { block });
    let executed = finish(&mut Sweep::default(), 200, judge);
    assert!(executed.into_iter().eq((0..50).chain(151 - STRIPES as u64..=200)));
}

#[test]
fn a_restored_cluster_checks_afresh_what_nobody_has_accepted() {
    for is_accepted in [false, true] {
        let (mut state, mut old) = (ClusterState::default(), found(1));
        old.sweep.through = Some(99);
        finish(&mut old.sweep, 99, |_| Verdict::Wrong);
        apply(&mut state, Command::DisablePaths(old.clone().into()));
        apply(&mut state, Command::AcknowledgePaths(vec![Raw([is_accepted.into(); 40])]));
        state.set_nodes(Nodes { founded_at: 9, ..Nodes::default() });
        apply(&mut state, Command::NoteSweep(old.progress().into()));
        apply(&mut state, Command::DisablePaths(old.into()));
        let now = state.disabled_paths();
        let left = if is_accepted { 0 } else { 51 };
        assert_eq!(
            (now.contains(&[1; 40]), now.unchecked(50), now.sweep.first_wrong),
            (true, left, None)
        );
    }
}

proptest! {
    /// Three nodes find paths, check blocks, report and hear from the log, in any order. Node 0 leads.
    #[test]
    fn no_block_is_passed_over_for_any_path(
        steps in prop::collection::vec((0..12u8, 0..3usize, 1..200u64), 1..400),
    ) {
        const HEAD: u64 = 150;
        let mut state = ClusterState::default();
        apply(&mut state, Command::DisablePaths(found(0).into()));
        // Each one's own, and the cluster's as it last heard.
        let mut nodes = [(); 3].map(|()| (found(0), found(0)));
        let (mut seen, mut served) = (BTreeSet::new(), HEAD);
        for (kind, at, number) in steps {
            let (own, heard) = &mut nodes[at];
            match kind {
                0 => own.merge(&found(number as u8 % 3)),
                1 | 2 if own.has_the_paths_of(heard) => {
                    let is_current = heard.has_the_paths_of(state.disabled_paths());
                    if at == 0 && own.sweep.through.is_none() {
                        own.sweep.through = Some(number);
                        served = if is_current { number.min(HEAD) } else { served };
                    }
                    apply(&mut state, Command::NoteSweep(own.progress().into()));
                }
                1 | 2 => {
                    let before = state.disabled_paths().iter().len();
                    apply(&mut state, Command::DisablePaths(own.clone().into()));
                    served = if state.disabled_paths().iter().len() > before { HEAD } else { served };
                }
                3 | 4 => {
                    *heard = state.disabled_paths().clone();
                    let unreported = std::mem::replace(own, heard.clone());
                    own.merge(&unreported);
                }
                _ => if let Some(block) = own.sweep.next_in(number as usize % STRIPES, HEAD) {
                    seen.extend(own.iter().map(|(id, _)| (*id, block)));
                    own.sweep.note(block, Verdict::SoundFrom(block));
                },
            }
        }
        let all = state.disabled_paths();
        let last = finish(&mut all.sweep.clone(), HEAD, Verdict::SoundFrom);
        for (id, _) in all.iter() {
            prop_assert!((1..=served).all(|it| last.contains(&it) || seen.contains(&(*id, it))));
        }
    }
}
