//! The benchmark's workloads, warmed a few blocks before their turn.

use forewarn_bench::workload::Kind;
use forewarn_conformance::rig::Rig;
use forewarn_conformance::traffic::{SPEC, Traffic};
use forewarn_types::BlockEnv;

const BATCH: usize = 200;

/// The shares of transactions that programs and their slices cover, once they have seen a few thousand.
fn coverage(kind: Kind) -> [f64; 2] {
    let (mut traffic, mut state) = Traffic::new(kind, 2_000, 1);
    let (mut rig, mut env) =
        (Rig::new(&SPEC), BlockEnv { number: 1, timestamp: 1_800_000_000, rules: None });
    for round in 0..50 {
        if round == 25 {
            (rig.executed, rig.exact, rig.sliced) = (0, 0, 0);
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
    [rig.exact, rig.sliced].map(|count| count as f64 / rig.executed as f64)
}

#[test]
fn programs_cover_every_payment_workload_exactly() {
    use Kind::*;
    for kind in [Pay, Transfer, Heavy, Hot, HotChain, Contended, Escrow, Checkout, Banks, Auction] {
        let [covered, sliced] = coverage(kind);
        assert!(covered > 0.995, "{kind:?}");
        // The others' calls often go another way than they did for the worker.
        let least = match kind {
            Escrow => 0.45,
            Auction | Contended | Hot | HotChain => 0.8,
            _ => 0.97,
        };
        assert!(sliced > least, "{kind:?}: {sliced}");
    }
    // One in 50 pays a long list.
    assert!(coverage(Bulk).iter().all(|share| *share > 0.97));
}
