//! Programs and rehearsals against revm, on contracts that use their values again and re-enter.

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, U256};
use forewarn_conformance::registers::{Plan, World};
use forewarn_conformance::rig::{Partial, Rig, Sent};
use forewarn_conformance::traffic::SPEC;
use forewarn_conformance::wear::wear;
use forewarn_evm::{Conclusion, Rehearser, Run, Runner, Stage};
use forewarn_types::{Account, BlockEnv, Key, Value};

use crate::contracts::{CONTRACT, fields, state_with};
use crate::leader::{address, signed};
use crate::try_seeds;

const ENV: BlockEnv = BlockEnv { number: 9, timestamp: 1000, rules: None };

fn senders() -> Vec<Address> {
    (0x51..0x55).map(Address::repeat_byte).collect()
}

fn world(seed: u64, is_wild: bool) -> World {
    World::new(seed, senders(), is_wild)
}

/// A worker's part. It may see another state at each level, and may stop early.
fn warm(rig: &mut Rig, world: &mut World, env: &BlockEnv, batch: &[Sent]) -> Vec<Option<Run>> {
    let start = |sent: &Sent| rig.runner.start(&sent.transaction, sent.sender, env);
    let mut runs: Vec<_> = batch.iter().map(start).collect();
    let mut reading: Vec<_> = (runs.iter_mut().zip(batch))
        .filter_map(|(run, sent)| Some((run.as_mut()?, &sent.transaction)))
        .collect();
    while !reading.is_empty() && !world.dice.one_in(30) {
        rig.runner.advance(&mut reading);
        reading.retain(|(run, _)| run.stage() == Stage::Reading);
        if world.dice.one_in(3) {
            world.drift();
        }
        for (run, _) in &mut reading {
            for index in run.supplied()..run.reads().len() {
                run.supply(index, world.state.value(&run.reads()[index].0));
            }
        }
    }
    runs
}

/// Returns the rig, for its counts.
fn try_programs(mut rig: Rig, mut world: World) -> Rig {
    let (mut env, genesis) = (ENV, world.state.clone());
    // Calls that programs have covered, and so whose neighbours are worth trying.
    let mut models = vec![Plan::new(&mut world)];
    let applied_of_two = world.dice.pick(&[0, 1, 1, 2]);
    for round in 0..16 {
        if world.dice.one_in(3) {
            world.state = genesis.clone();
        }
        let plans: Vec<_> = (0..1 + world.dice.below(36))
            .map(|_| models[world.dice.below(models.len())].varied(&mut world))
            .collect();
        let batch: Vec<_> =
            plans.iter().map(|it| it.send(&world, world.nonce(it.sender))).collect();
        let mut runs = warm(&mut rig, &mut world, &env, &batch);
        for ((run, sent), plan) in runs.iter_mut().zip(&batch).zip(plans) {
            if world.dice.one_in(3) {
                world.drift();
            }
            let (World { dice, state, .. }, nonce) = (&mut world, sent.transaction.nonce());
            env.timestamp += u64::from(dice.one_in(8));
            env.number += u64::from(dice.one_in(4));
            if !dice.one_in(50) {
                state.edit(sent.sender, |account| account.nonce = nonce);
            }
            if let Some(run) = run.as_mut().filter(|_| dice.one_in(6)) {
                let view = &mut Partial { state, lacks: |_: &Key| dice.one_in(8), missed: vec![] };
                if let Conclusion::Exact(it) =
                    rig.runner.conclude(run, view, &env, &sent.transaction)
                {
                    assert_eq!(Ok(it), rig.truth(state, &env, sent));
                }
            }
            let exact_before = rig.exact;
            let result = rig.execute(run.as_mut(), state, &env, sent);
            if rig.exact > exact_before && world.dice.one_in(100) {
                wear(&mut rig, &mut world.dice, &world.state, &env, sent);
            }
            if rig.exact > exact_before && world.dice.one_in(60) {
                rig.find_least_gas(&world.state, &env, plan.fields.gas_limit, |gas_limit| {
                    let mut plan = plan.clone();
                    plan.fields.gas_limit = gas_limit;
                    plan.send(&world, nonce)
                });
            }
            if rig.exact > exact_before && models.len() < 4 && world.dice.one_in(20) {
                models.push(plan);
            }
            if let Some(executed) = result.ok().filter(|_| world.dice.below(2) < applied_of_two) {
                world.state.apply(&executed.writes);
            }
        }
        if round == 3 && rig.exact == 0 {
            break;
        }
    }
    assert_eq!(rig.programs.totals().mismatches, 0);
    rig
}

#[test]
fn programs_agree_with_revm_on_register_machines() {
    let (executed, exact) = try_seeds(1500, |seed| {
        let world = world(seed, false);
        let rig = try_programs(Rig::new(&world.spec), world);
        (rig.executed, rig.exact)
    });
    eprintln!("{exact} of {executed} were a program's");
    assert!(exact * 3 > executed, "too few reached a program to show anything");
}

#[test]
fn slices_that_pick_keys_agree_with_revm() {
    let (sliced, picked) = try_seeds(1000, |seed| {
        let world = world(!seed, false);
        let rig = try_programs(Rig::eager(&world.spec), world);
        (rig.sliced, rig.picked)
    });
    eprintln!("{picked} of the {sliced} that stayed on their slices picked a key");
    assert!(picked > 5_000, "too few picked a key to show anything");
}

#[test]
fn joined_branches_agree_with_revm() {
    let (executed, joined) = try_seeds(1500, |seed| {
        let world = World::branching(seed, senders());
        let rig = try_programs(Rig::eager(&world.spec), world);
        (rig.executed, rig.joined)
    });
    eprintln!("{joined} of {executed} were the result of a path with a join");
    assert!(joined * 8 > executed, "too few reached a join to show anything");
}

/// A runner's passes wait on its own benches, so taking turns with another makes each start again.
#[test]
fn a_pass_that_goes_on_wants_what_one_that_starts_again_does() {
    let (runs, deep) = try_seeds(300, |seed| {
        let mut world = world(seed, false);
        let (mut rig, model) = (Rig::new(&world.spec), Plan::new(&mut world));
        let (mut others, mut deep) = ([(); 2].map(|()| Runner::new(&rig.programs)), 0);
        for _ in 0..20 {
            let plan = model.varied(&mut world);
            let sent = plan.send(&world, world.nonce(plan.sender));
            if let Some(mut run) = rig.runner.start(&sent.transaction, sent.sender, &ENV) {
                let (mut again, mut level) = (run.clone(), 0);
                while run.stage() == Stage::Reading {
                    rig.runner.advance(&mut [(&mut run, &sent.transaction)]);
                    others[level % 2].advance(&mut [(&mut again, &sent.transaction)]);
                    assert_eq!((run.stage(), run.reads()), (again.stage(), again.reads()));
                    for index in run.supplied()..run.reads().len() {
                        let value = world.state.value(&run.reads()[index].0);
                        run.supply(index, value.clone());
                        again.supply(index, value);
                    }
                    level += 1;
                }
                deep += u64::from(level > 2);
            }
            rig.covers(&world.state, &ENV, &sent);
        }
        (20, deep)
    });
    assert!(deep * 20 > runs, "only {deep} of {runs} had several levels");
}

#[test]
fn a_rehearsal_that_removed_an_empty_coinbase_falls_once_that_has_a_balance() {
    let mut state = state_with(&[0]);
    let coinbase = Key::Account(SPEC.coinbase);
    state.0.insert(coinbase, Value::Account(Account::default()));
    state.edit(address(0), |account| account.balance = U256::ONE << 90);
    let call = signed(0, TxEip1559 { max_priority_fee_per_gas: 0, ..fields(CONTRACT, 1, &[]) });
    let mut rehearser = Rehearser::new(&SPEC);
    let [mut early, mut late] = [(); 2].map(|()| {
        let mut read = |key: &Key| Some(state.value(key));
        rehearser.rehearse(&mut read, ENV.timestamp, &call, address(0)).unwrap()
    });
    let writes = early.confirm(&mut &state, &ENV).unwrap().writes;
    assert!(writes.iter().any(|write| write.key == coinbase && write.new.is_absent()));
    state.edit(SPEC.coinbase, |account| account.balance = U256::ONE);
    assert_eq!(late.confirm(&mut &state, &ENV), None);
}

/// Each is made on one state and time, and confirmed on one that may differ a little.
fn try_rehearsals(seed: u64) -> (u64, u64) {
    const CALLS: u64 = 60;
    let mut world = world(seed, true);
    let (mut rig, mut rehearser) = (Rig::new(&world.spec), Rehearser::new(&world.spec));
    let (mut plan, mut confirmed) = (Plan::new(&mut world), 0);
    for _ in 0..CALLS {
        plan.drift(&mut world);
        let sent = plan.send(&world, world.nonce(plan.sender));
        let read = &mut |key: &Key| Some(world.state.value(key));
        let rehearsal = rehearser.rehearse(read, ENV.timestamp, &sent.transaction, sent.sender);
        if world.dice.one_in(2) {
            world.drift();
        }
        if world.dice.one_in(2) {
            world.change_balance(world.spec.coinbase);
        }
        let env = BlockEnv { timestamp: ENV.timestamp + world.dice.pick(&[0, 1]), ..ENV };
        let truth = rig.truth(&world.state, &env, &sent);
        if let Some(executed) = rehearsal.and_then(|mut it| it.confirm(&mut &world.state, &env)) {
            assert_eq!(Ok(executed), truth, "{sent:?}");
            confirmed += 1;
        }
        if let Some(executed) = truth.ok().filter(|_| world.dice.one_in(2)) {
            world.state.apply(&executed.writes);
        }
    }
    (CALLS, confirmed)
}

#[test]
fn a_confirmed_rehearsal_is_what_revm_gives() {
    let (rehearsed, confirmed) = try_seeds(500, try_rehearsals);
    eprintln!("{confirmed} of {rehearsed} rehearsals were confirmed");
    assert!(confirmed * 4 > rehearsed, "too few were confirmed to show anything");
}
