//! What the leader does with the calls of a retired program, when its quick machine is wrong too.

use std::sync::Arc;
use std::time::Duration;

use alloy_consensus::TxEip1559;
use alloy_primitives::{TxKind, U256, hex};
use forewarn_conformance::traffic::SPEC;
use forewarn_evm::ProgramId;
use forewarn_leader::testing::Rig;
use forewarn_protocol::Hint;
use forewarn_state::State;
use forewarn_types::{Key, Transaction};

use crate::contracts::{CONTRACT, ENV, fields, state_with};
use crate::leader::{address, signed};

/// Logs zero less its own address, which the planted bug takes for the address.
const CODE: &[u8] = &hex!("30 5f 03 5f 5f a1");

/// Whether a new leader, which has retired the programs of these calls, gets `call` right, and
/// whether it takes the result from a preparer.
fn lead(code: &[u8], call: &Transaction, retired: &[Transaction]) -> (bool, bool) {
    let mut genesis = state_with(code);
    genesis.edit(address(0), |account| account.balance = U256::ONE << 90);
    let state = State::simulated(genesis.0.clone(), 1 << 20, 6, 0);
    let committed = state.clone();
    let load = move |key: &Key| Some(committed.store().value(key));
    let mut rig = Rig::new(&SPEC, ENV, state.clone(), load);
    let programs = rig.lessons.programs.clone();
    let retire = |call| programs.retire(ProgramId::of(call, &mut &genesis).unwrap());
    retired.iter().for_each(|call| _ = retire(call));

    rig.leader.take_checked(Arc::new(call.clone()), address(0), Hint::default());
    let turn = |_| {
        rig.step();
        rig.desk.now += Duration::from_millis(1);
        state.store().end_reads(|| true);
        rig.desk.cuts.pop_front().filter(|cut| !cut.transactions.is_empty())
    };
    let cut = (0..1000).find_map(turn).expect("it makes a block");
    assert!(retire(call) >= cut.env.number, "revm would not be told to check the block");
    let logged = U256::from_be_bytes(cut.transactions[0].outcome.logs[0].topics()[0].0);
    (logged.wrapping_neg() == U256::from_be_slice(CONTRACT.as_slice()), rig.leader.run_ahead() > 0)
}

#[test]
fn a_retired_call_is_not_left_to_a_preparer() {
    let constructor =
        [&hex!("5f 5f 5f 5f 5f 73")[..], CONTRACT.as_slice(), &hex!("5a f1")].concat();
    let (to, input) = (TxKind::Create, constructor.into());
    let call = signed(0, TxEip1559 { to, input, ..fields(CONTRACT, 1, &[]) });
    assert_eq!(lead(CODE, &call, &[]), (true, true));
    assert_eq!(lead(CODE, &call, std::slice::from_ref(&call)), (true, false));
}

#[cfg(feature = "planted-bugs")]
#[test]
fn a_bug_planted_in_a_short_cut_does_not_outlive_a_retirement() {
    forewarn_types::PLANTED_HERE.set("stretch-folds-wrongly");
    // No preparer runs a call that reads the block's number.
    let code = [&hex!("43 50"), CODE].concat();
    let is_right = |call: &Transaction, retired: &[Transaction]| lead(&code, call, retired).0;
    let other =
        |selector| signed(0, fields(alloy_primitives::Address::ZERO, 2 + selector as u32, &[]));
    let others = Vec::from_iter((0..forewarn_evm::Programs::RETIRED_MAX).map(other));
    // Programs never cover the second, a long call, nor the third, whose constructor makes the call.
    let constructor =
        [&hex!("5f 5f 5f 5f 5f 73")[..], CONTRACT.as_slice(), &hex!("5a f1")].concat();
    let short = fields(CONTRACT, 1, &[]);
    for call in [
        short.clone(),
        TxEip1559 { gas_limit: 900_000, ..fields(CONTRACT, 1, &[U256::ZERO; 1100]) },
        TxEip1559 { to: TxKind::Create, input: constructor.into(), ..short },
    ] {
        let call = signed(0, call);
        assert!(!is_right(&call, &others[1..]), "the planted bug does not show");
        assert!(is_right(&call, std::slice::from_ref(&call)));
        assert!(is_right(&call, &others));
    }
}
