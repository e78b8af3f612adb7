//! Slices and kits with any numbers in them. Those that pass their checks must run without a panic.

use std::sync::Arc;

use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::{Address, Bytes, Signature, U256, hex, keccak256};
use forewarn_types::{Account, BlockEnv, BlockSpec, Fork, Key, Transaction, Value};
use proptest::prelude::*;

use super::answers::Answers;
use super::kit::Kit;
use super::sliced::{End, Sliced};
use super::{Run, Stage, Tape};
use crate::program::call::Input;
use crate::program::gas::Charge;
use crate::program::limits::work_max;
use crate::program::path::Operation;
use crate::program::slice::{Load, Slice, Stage as Part};
use crate::{MemoryState, Programs, Runner, StateView};

const ENV: BlockEnv = BlockEnv { number: 1, timestamp: 1, rules: None };
const SENDER: Address = Address::repeat_byte(1);
const CONTRACT: Address = Address::repeat_byte(2);
const CODE: &[u8] = &hex!(
    "5f 54 80 6001 01 5f 55" // It counts up slot 0,
    "5f 52 6020 5f 20 5a 90 55" // stores the gas at the hash of the old count,
    "6064 42 04 54 50 6001 54" // reads by the time and a fixed slot,
    "5f 5f 6020 5f 6004 5a fa 5f 54 6020 5f a3" // calls a precompile, and logs.
);

fn count(state: &mut MemoryState, count: u64) {
    state.0.insert(Key::Slot(CONTRACT, U256::ZERO.into()), Value::slot(U256::from(count)));
}

/// A run whose slice has something of every kind.
fn genuine() -> (Run, Transaction, MemoryState) {
    let (fork, coinbase) = (Fork::Osaka, Address::ZERO);
    let spec = BlockSpec { chain_id: 1, fork, base_fee: 0, block_gas_limit: 1 << 20, coinbase };
    let (mut state, code_hash) = (MemoryState::default(), keccak256(CODE));
    state.0.insert(Key::Code(code_hash), Value::code(Bytes::from_static(CODE)));
    state.0.insert(
        Key::Account(CONTRACT),
        Value::Account(Account { code_hash, ..Account::default() }),
    );
    let call =
        TxEip1559 { chain_id: 1, gas_limit: 200_000, to: CONTRACT.into(), ..TxEip1559::default() };
    let signed = TxEnvelope::from(call.into_signed(Signature::new(U256::ONE, U256::ONE, false)));
    let transaction = Transaction::decode(signed.encoded_2718().into()).unwrap();
    let mut runner = Runner::new(&Programs::new(&spec.into_chain()));
    runner.learn(&mut state, &ENV, &transaction, SENDER);
    for round in 1.. {
        let mut run = runner.start(&transaction, SENDER, &ENV).unwrap();
        while run.stage() == Stage::Reading {
            for at in run.supplied()..run.reads().len() {
                run.supply(at, state.get(&run.reads()[at].0).unwrap());
            }
            runner.advance(&mut [(&mut run, &transaction)]);
        }
        count(&mut state, round);
        if run.picks() > 0 {
            return (run, transaction, state);
        }
        assert!(round < 99 && runner.conclude(&mut run, &mut state, &ENV, &transaction).is_exact());
    }
    unreachable!()
}

/// Shows `edit` every number, list and choice.
fn visit(slice: &mut Slice, kit: &mut Kit, edit: &mut dyn FnMut(usize) -> usize) {
    macro_rules! numbers {
        ($($place:expr),*) => {{ $($place = edit($place as usize) as _;)* }};
    }
    macro_rules! lists {
        ($($list:expr),*) => {{ $(
            let length = edit($list.len()).min(99);
            $list = $list.iter().cycle().take(length).cloned().collect();
        )* }};
    }
    let ending = &mut slice.ending;
    lists!(slice.constants, slice.watched, slice.live, slice.stages, slice.operations, slice.pins);
    lists!(slice.guards, slice.digests, slice.picks, slice.firsts, slice.needs, slice.logged);
    lists!(ending.events, ending.writes, ending.logs, kit.words, kit.tolls, kit.bound, kit.order);
    numbers!(slice.kit_words, slice.inputs, slice.first_result, slice.spare_work, kit.next_digest);
    numbers!(ending.last_gas, ending.sender, ending.coinbase);
    for list in [
        &mut slice.watched[..],
        &mut slice.firsts,
        &mut slice.logged,
        &mut kit.bound,
        &mut kit.order,
    ] {
        list.iter_mut().for_each(|it| numbers!(*it));
    }
    kit.tolls.iter_mut().for_each(|it| numbers!(*it));
    for Part { operations, pins, guards, digests, picks } in &mut slice.stages {
        [operations, pins, guards, digests, picks]
            .into_iter()
            .for_each(|it| numbers!(it.start, it.end));
    }
    let edit = &mut |number: u16| edit(number.into()) as u16;
    for operation in &mut slice.operations {
        *operation = match (edit(0), operation.map(&mut *edit)) {
            (0, Operation::GasLeft { events, fixed }) => {
                Operation::GasLeft { events: edit(events), fixed }
            }
            (0, same) => same,
            (1, _) => Operation::Input(Input::Data { offset: 9, bytes: 40, at: 40 }),
            (2, _) => Operation::GasLeft { events: 1, fixed: u32::MAX },
            (opcode @ ..99, _) => Operation::Apply(opcode as u8, [0, 1]),
            (shift, _) => Operation::Masked(shift as i16, [0, 1]),
        };
    }
    for load in slice.live.iter_mut().chain(slice.picks.iter_mut().map(|pick| &mut pick.load)) {
        *load = Load { read: edit(load.read), target: load.target.map(&mut *edit), ..*load };
    }
    for pick in &mut slice.picks {
        (pick.address, pick.slot, pick.needs) =
            (edit(pick.address), pick.slot.map(&mut *edit), edit(pick.needs));
    }
    slice.pins.iter_mut().for_each(|it| it.words = it.words.map(&mut *edit));
    slice
        .guards
        .iter_mut()
        .for_each(|it| (it.operands, it.needs) = (it.operands.map(&mut *edit), edit(it.needs)));
    for step in &mut slice.digests {
        (step.input, step.output, step.needs) =
            (step.input.map(&mut *edit), edit(step.output), edit(step.needs));
        step.input.bytes = edit(step.input.bytes);
    }
    for event in &mut ending.events {
        *event = event.map(&mut *edit);
        event.charge = match edit(0) {
            0 => event.charge,
            1..4 => Charge::Return,
            _ => Charge::Call { asked: Some(0), stipend: true },
        };
    }
    ending.writes.iter_mut().for_each(|it| (it.read, it.word) = (edit(it.read), edit(it.word)));
    for log in &mut ending.logs {
        (log.address, log.data) = (edit(log.address), log.data.map(&mut *edit));
        log.topics.iter_mut().for_each(|it| *it = edit(*it));
    }
}

#[test]
fn a_slice_that_passes_its_checks_never_panics() {
    let (genuine, transaction, state) = genuine();
    let slice = &genuine.kit.as_ref().unwrap().slice;
    assert!(!slice.pins.is_empty() && !slice.digests.is_empty() && !slice.logged.is_empty());
    let mut places = 0;
    visit(&mut Slice::clone(slice), &mut genuine.kit.clone().unwrap(), &mut |same| {
        (places += 1, same).1
    });

    let number = prop_oneof![4 => 0..40usize, 1 => 0..=0xffffusize, 1 => any::<usize>(), 1 => Just(usize::MAX)];
    let (edits, done) = (prop::collection::vec((0..places, number), 1..3), std::cell::Cell::new(0));
    let config =
        ProptestConfig { cases: 50_000, failure_persistence: None, ..ProptestConfig::default() };
    proptest!(config, |(edits in edits, counted in 0..9u64)| {
        let (mut run, mut state, mut place) = (genuine.clone(), state.clone(), 0..);
        let kit = run.kit.as_mut().unwrap();
        let mut slice = Slice::clone(&kit.slice);
        visit(&mut slice, kit, &mut |same| {
            let place = place.next();
            edits.iter().find(|edit| Some(edit.0) == place).map_or(same, |edit| edit.1)
        });
        kit.slice = Arc::new(slice);
        if kit.slice.check(2 * work_max(0)) && kit.fits(&run.keys) {
            let (said, tape) = (&mut Answers::default(), &mut Tape::default());
            said.reset(run.keys.entries.len());
            count(&mut state, counted);
            let end = Sliced::default().run(&mut run, (&mut state, said), &ENV, &transaction, tape);
            if let Ok(End::Done(entry)) = end {
                tape.executed(&entry, &run);
                done.set(done.get() + 1);
            }
        }
    });
    assert!(done.get() > 2_000, "only {} forgeries ran to their end", done.get());
}
