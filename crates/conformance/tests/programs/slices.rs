//! What stays on its slice, and what that costs, on contracts that are small enough to read.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use alloy_consensus::TxEip1559;
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{Address, U256, hex};
use forewarn_bench::workload::Kind;
use forewarn_conformance::rig::{Partial, Rig, Sent, State};
use forewarn_conformance::traffic::{SPEC, Traffic};
use forewarn_evm::{Conclusion, Exit, Run, Runner, Tape, Turn};
use forewarn_types::{BlockEnv, Key, KeyHash, Value};
use revm::bytecode::opcode::{GT, LT};

use crate::contracts::{
    ADD, CONTRACT, ENV, SENDER, call, counter, fields, set, slot, state_with, warm,
};

/// Adds slot 1, which it only reads, to slot 0.
const RATE: &[u8] = &hex!("6001 54 5f 54 01 5f 55");
/// Counts up the slot that the hash of the day names.
const DAILY: &[u8] = &hex!("62015180 42 04 5f 52 6020 5f 20 80 54 6001 01 90 55");
/// Counts up slot 0, stores the gas that is left in the slot that the old count names, and logs both.
const METERED: &[u8] = &hex!("5f 54 80 6001 01 5f 55 6002 54 50 5a 81 81 5f 5f a2 90 55 6003 54");

thread_local! {
    static ALLOCATIONS: Cell<u64> = const { Cell::new(0) };
}

struct Counting;

// SAFETY: it passes every call on to the system's allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        // SAFETY: the caller's promises are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: it came from `alloc`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn learnt(code: &[u8]) -> (Rig, State) {
    let (mut rig, mut state) = (Rig::new(&SPEC), state_with(code));
    set(&mut state, 0, 100);
    rig.learn(&state, &ENV, &call(1));
    (rig, state)
}

/// Warms a call, changes the state or the block, and has its turn compared with revm.
fn turn(
    rig: &mut Rig,
    state: &State,
    sent: &Sent,
    change: impl FnOnce(&mut State, &mut BlockEnv),
) -> Run {
    let (mut run, mut state, mut env) = (warm(rig, state, sent), state.clone(), ENV);
    change(&mut state, &mut env);
    let exact = rig.exact;
    rig.execute(Some(&mut run), &state, &env, sent).unwrap();
    assert_eq!(rig.exact, exact + 1);
    run
}

#[test]
fn a_written_key_may_change() {
    let (mut rig, state) = learnt(ADD);
    for word in [0, 7, 100] {
        assert_eq!(turn(&mut rig, &state, &call(1), |it, _| set(it, 0, word)).exit(), None);
    }
}

#[test]
fn a_key_that_is_only_read_may_change_once_it_often_has() {
    let (mut rig, state) = learnt(RATE);
    let exits =
        (1..20).map(|rate| turn(&mut rig, &state, &call(1), |it, _| set(it, 1, rate)).exit());
    assert_eq!(Vec::from_iter(exits), [vec![Some(Exit::Changed); 5], vec![None; 14]].concat());
}

#[test]
fn rare_changes_leave_a_slice_tight() {
    let (mut rig, state) = learnt(RATE);
    for round in 0..3_000 {
        let rate = u64::from(round % 200 == 0);
        let exit = turn(&mut rig, &state, &call(1), |it, _| set(it, 1, rate)).exit();
        assert_eq!(exit, (rate == 1).then_some(Exit::Changed));
    }
}

#[test]
fn midnight_loosens_a_slice_only_for_a_while() {
    let ((mut rig, state), sent) = (learnt(DAILY), call(1));
    let after =
        |seconds, rig: &mut Rig| turn(rig, &state, &sent, |_, env| env.timestamp += seconds);
    let run = after(60, &mut rig);
    assert_eq!((run.exit(), run.picks()), (None, 0));
    (0..5).for_each(|_| assert_eq!(after(86_400, &mut rig).exit(), Some(Exit::Pin)));
    let mut run = after(86_400, &mut rig);
    assert_eq!((run.exit(), run.picks()), (None, 1));
    for _ in 0..300_000 {
        assert!(rig.runner.conclude(&mut run, &mut &state, &ENV, &sent.transaction).is_exact());
    }
    assert_eq!(after(60, &mut rig).picks(), 0);
}

#[test]
fn a_slice_that_lacks_a_value_forecasts_its_counter() {
    let ((mut rig, mut state), sent) = (counter(), call(0));
    // First with the keys that a worker has read in vain, and then with none.
    for rounds in [20, 4_000] {
        (0..rounds)
            .for_each(|at| _ = turn(&mut rig, &state, &sent, |it, _| set(it, 0, 101 + at % 800)));
        let mut run = warm(&mut rig, &state, &sent);
        assert_eq!(run.reads().len(), if rounds == 20 { 6 } else { 4 });
        set(&mut state, 0, 200);
        let mut cold = vec![slot(5_200), slot(200)];
        while let Some(&next) = cold.last() {
            let view =
                &mut Partial { state: &state, lacks: |it: &Key| cold.contains(it), missed: vec![] };
            let conclusion = rig.runner.conclude(&mut run, view, &ENV, &sent.transaction);
            assert_eq!(
                conclusion,
                Conclusion::Blocked(vec![(slot(0), Value::slot(U256::from(201)))])
            );
            assert_eq!((run.exit(), &view.missed[..]), (None, &[next][..]));
            cold.pop();
        }
        rig.execute(Some(&mut run), &state, &ENV, &sent).unwrap();
        assert_eq!((run.exit(), run.picks_keys(&slot(200))), (None, true));
        set(&mut state, 0, 100);
    }
}

#[test]
fn access_lists_stay_on_slices_at_any_gas_limit() {
    let (mut rig, state) = learnt(METERED);
    (101..120).for_each(|count| _ = turn(&mut rig, &state, &call(1), |it, _| set(it, 0, count)));
    for (address, slots) in
        [(Address::with_last_byte(0x57), &[7][..]), (CONTRACT, &[0, 2]), (CONTRACT, &[3, 100, 101])]
    {
        let storage_keys = slots.iter().map(|&it| U256::from(it).into()).collect();
        let access_list = vec![AccessListItem { address, storage_keys }].into();
        let fields = TxEip1559 { access_list, ..fields(CONTRACT, 1, &[U256::ONE]) };
        let send = |gas_limit| Sent::new(SENDER, TxEip1559 { gas_limit, ..fields.clone() });
        for count in [100, 101, 102] {
            let run = turn(&mut rig, &state, &send(200_000), |it, _| set(it, 0, count));
            assert_eq!((run.exit(), run.picks()), (None, 1));
        }
        rig.find_least_gas(&state, &ENV, 200_000, send);
    }
}

#[test]
fn a_pick_that_lands_on_another_of_its_keys_leaves_the_slice() {
    let (mut rig, mut state) = learnt(METERED);
    (101..120).for_each(|count| _ = turn(&mut rig, &state, &call(1), |it, _| set(it, 0, count)));
    let mut run = warm(&mut rig, &state, &call(1));
    for count in [0, 2, 3] {
        set(&mut state, 0, count);
        rig.execute(Some(&mut run.clone()), &state, &ENV, &call(1)).unwrap();
    }
    rig.runner.conclude(&mut run, &mut &state, &ENV, &call(1).transaction);
    assert_eq!(run.exit(), Some(Exit::Guard));
}

#[test]
fn writes_are_in_order_wherever_a_pick_lands() {
    // Sets slot 150, and the slot that slot 0 names.
    let (mut rig, state) = learnt(&hex!("6001 6096 55 6001 5f 54 55"));
    (101..120).for_each(|count| _ = turn(&mut rig, &state, &call(1), |it, _| set(it, 0, count)));
    assert_eq!(turn(&mut rig, &state, &call(1), |it, _| set(it, 0, 200)).exit(), None);
}

#[test]
fn a_guard_is_checked_whichever_of_its_words_moves() {
    for test in [LT, GT] {
        // Counts up slot 0, and stores again unless the count is on one side of 1,000.
        let code =
            [&hex!("5f 54 6001 01 80 5f 55 6103e8")[..], &[test], &hex!("6012 57 42 5f 55 5b")];
        let (mut rig, mut state) = learnt(&code.concat());
        let mut run = warm(&mut rig, &state, &call(1));
        set(&mut state, 0, 2_000);
        assert!(rig.execute(Some(&mut run), &state, &ENV, &call(1)).unwrap().outcome.success);
        assert_eq!(run.exit(), Some(Exit::Guard));
    }
}

#[test]
fn a_node_whose_executor_is_idle_packs_no_kits() {
    let ((mut rig, state), sent) = (learnt(ADD), call(1));
    assert_eq!(turn(&mut rig, &state, &sent, |_, _| ()).exit(), None);
    let (mut worker, env) = (Runner::new(&rig.programs), BlockEnv { number: 5_000, ..ENV });
    let mut run = worker.start(&sent.transaction, SENDER, &env).unwrap();
    for _ in 0..2 {
        (run.supplied()..run.reads().len())
            .for_each(|at| run.supply(at, state.value(&run.reads()[at].0)));
        worker.advance(&mut [(&mut run, &sent.transaction)]);
    }
    rig.execute(Some(&mut run), &state, &env, &sent).unwrap();
    assert_eq!((run.exit(), rig.exact), (Some(Exit::NoKit), 2));
}

#[test]
fn a_blocks_turns_allocate_nothing_and_are_made_up_afterwards() {
    let (mut traffic, mut state) = Traffic::new(Kind::Checkout, 2_000, 1);
    let (mut rig, mut tape) = (Rig::new(&SPEC), Tape::default());
    let (env, mut taped, mut allocating) = (BlockEnv { timestamp: 1_800_000_000, ..ENV }, 0, 0);
    for _ in 0..20 {
        let batch: Vec<_> = traffic.by_ref().take(200).collect();
        let (runs, mut entries) = (rig.warm(&state, &env, &batch), Vec::new());
        tape.clear();
        for (run, sent) in runs.into_iter().zip(&batch) {
            let (truth, before) = (rig.truth(&state, &env, sent).unwrap(), ALLOCATIONS.get());
            let turn = run.map(|mut run| {
                (
                    rig.runner.take_turn(&mut run, &mut &state, &env, &sent.transaction, &mut tape),
                    run,
                )
            });
            if let Some((Turn::Taped(entry), run)) = turn {
                (taped, allocating) =
                    (taped + 1, allocating + u32::from(ALLOCATIONS.get() > before));
                entries.push((entry, run, truth.clone()));
            } else {
                rig.learn(&state, &env, sent);
            }
            state.apply(&truth.writes);
        }
        for (entry, run, truth) in entries {
            assert_eq!(tape.executed(&entry, &run), truth);
            assert!(tape.writes(&entry, &run).all(|(hash, write)| hash == KeyHash::of(&write.key)));
        }
    }
    // The executor's own lists grow a few times at first.
    assert!(taped > 3_400 && allocating < 30, "{allocating} of {taped}");
}
