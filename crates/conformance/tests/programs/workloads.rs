//! The benchmark's workloads, warmed a few blocks before their turn.

use forewarn_bench::workload::Kind;
use forewarn_conformance::rig::Rig;
use forewarn_conformance::traffic::{SPEC, Traffic};
use forewarn_types::BlockEnv;

const BATCH: usize = 200;

/// The share of transactions that programs cover once they have seen a few thousand.
fn coverage(kind: Kind) -> f64 {
    let (mut traffic, mut state) = Traffic::new(kind, 2_000, 1);
    let (mut rig, mut env) =
        (Rig::new(&SPEC), BlockEnv { number: 1, timestamp: 1_800_000_000, rules: None });
    for round in 0..50 {
        if round == 25 {
            (rig.executed, rig.exact) = (0, 0);
        }
        let batch: Vec<_> = traffic.by_ref().take(BATCH).collect();
        let runs = rig.warm(&state, &env, &batch);
        env =
            BlockEnv { number: env.number + 1, timestamp: env.timestamp + round % 2, rules: None };
        for (mut run, sent) in runs.into_iter().zip(&batch) {
            let executed = rig.execute(run.as_mut(), &state, &env, sent).unwrap();
            state.apply(&executed.writes);
        }
    }
    eprintln!("{kind:?}: {} of {}, {:?}", rig.exact, rig.executed, rig.programs.totals());
    rig.exact as f64 / rig.executed as f64
}

#[test]
fn programs_cover_every_payment_workload_exactly() {
    use Kind::*;
    for kind in [Pay, Transfer, Heavy, Hot, HotChain, Contended, Escrow, Checkout, Banks, Auction] {
        assert!(coverage(kind) > 0.995, "{kind:?}");
    }
    // One in 50 pays a long list.
    assert!(coverage(Bulk) > 0.97);
}
