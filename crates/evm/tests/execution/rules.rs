//! Rules that differ between blocks, the allowlist, and system transactions.

use alloy_sol_types::{Revert, SolError};
use forewarn_evm::Rehearser;
use forewarn_types::tagged::Raw;
use forewarn_types::{Allowed, Predeploy, Refusal, Right, Rules, SYSTEM_ADDRESS, SystemCall};

use super::*;

/// Makes an empty contract with `CREATE`, and with `CREATE2`.
const FACTORIES: [&[u8]; 2] = [&hex!("5f 5f 5f f0 00"), &hex!("5f 5f 5f 5f f5 00")];

fn under(change: impl FnOnce(&mut Rules)) -> BlockEnv {
    let mut rules = Rules { revision: 1, ..SPEC.first_rules() };
    change(&mut rules);
    BlockEnv { rules: Some(rules), ..ENV }
}

fn run(state: &MemoryState, env: &BlockEnv, sent: &Transaction) -> Result<Executed, Failure> {
    let [plain, quick] = [Machine::new, Machine::eager]
        .map(|new| new(&SPEC).execute(&mut state.clone(), env, sent, SENDER, Checks::All));
    assert_eq!(plain, quick);
    plain
}

fn with_right(state: &MemoryState, account: Address, right: Right) -> MemoryState {
    let mut state = state.clone();
    state.0.insert(Right::key(account), word(right as u64));
    state
}

#[test]
fn one_machine_runs_each_block_under_its_own_rules() {
    // Stores BASEFEE and GASLIMIT, and then counts leading zeros, which only Osaka can.
    let mut state = state_with(&hex!("48 5f 55 45 6001 55 5f 1e 00"));
    let (cancun, sent) = (
        BlockSpec { fork: Fork::Cancun, ..SPEC.under(None) }.into_chain(),
        encoded(call(CONTRACT)),
    );
    let later = under(|it| (it.base_fee, it.block_gas_limit) = (17, 6_000_000));
    let mut machine = Machine::eager(&cancun);
    for _ in 0..2 {
        let mut run = |env| machine.execute(&mut state, env, &sent, SENDER, Checks::All).unwrap();
        assert!(!run(&ENV).outcome.success);
        let stored = run(&later).writes.into_iter().filter(|it| matches!(it.key, Key::Slot(..)));
        assert_eq!(Vec::from_iter(stored.map(|it| it.new)), [word(17), word(6_000_000)]);
    }
}

#[test]
fn a_rehearsal_holds_only_under_the_rules_that_it_assumed() {
    let (state, sent, dearer) =
        (state_with(&[0]), encoded(call(CONTRACT)), under(|it| it.base_fee = 11));
    for (guess, env) in [(ENV, dearer), (dearer, ENV), (dearer, dearer)] {
        let read = &mut |key: &Key| state.clone().get(key).ok();
        let rehearsal = Rehearser::new(&SPEC).under(guess.rules).rehearse(read, 0, &sent, SENDER);
        let expected = run(&state, &env, &sent).ok().filter(|_| guess == env);
        assert_eq!(rehearsal.unwrap().confirm(&mut state.clone(), &env), expected);
    }
}

#[test]
fn a_listed_account_gets_the_result_that_anyone_would_and_another_is_refused() {
    let state = state_with(&CHASE);
    for (env, right, sent) in [
        (under(|it| it.senders = Allowed::Listed), Right::Send, encoded(call(CONTRACT))),
        (under(|it| it.deployers = Allowed::Listed), Right::Deploy, encoded(call(TxKind::Create))),
    ] {
        for held in Right::ALL {
            match run(&with_right(&state, SENDER, held), &env, &sent) {
                Err(Failure::Unlisted(_, word)) if held != right => {
                    assert_eq!(word, U256::from(held as u8))
                }
                result => assert!(held == right && result == run(&state, &ENV, &sent)),
            }
        }
    }
}

#[test]
fn a_factory_deploys_only_for_a_listed_sender_or_if_it_is_listed_itself() {
    let (env, sent) = (under(|it| it.deployers = Allowed::Listed), encoded(call(CONTRACT)));
    for state in FACTORIES.map(state_with) {
        let free = run(&state, &ENV, &sent).unwrap();
        assert!(free.outcome.success && !run(&state, &env, &sent).unwrap().outcome.success);
        for listed in [SENDER, CONTRACT] {
            assert_eq!(run(&with_right(&state, listed, Right::Deploy), &env, &sent).unwrap(), free);
        }
    }
}

#[test]
fn a_listed_caller_lends_a_factory_no_right_and_sees_why_it_failed() {
    // Calls the factory, and logs what came back.
    let caller = hex!("5f 5f 5f 5f 5f 60fa 5a f1 3d 5f 5f 3e 3d 5f a0 00");
    let mut state = with_right(&state_with(&caller), CONTRACT, Right::Deploy);
    install(&mut state, Address::with_last_byte(0xfa), FACTORIES[1]);
    let env = under(|it| it.deployers = Allowed::Listed);
    let logs = run(&state, &env, &encoded(call(CONTRACT))).unwrap().outcome.logs;
    assert_eq!(
        logs[0].data.data[..],
        Revert::from("not authorized to deploy contracts").abi_encode()
    );
}

#[test]
fn a_system_transaction_is_free_replaces_no_code_and_runs_once() {
    let vacant = Address::repeat_byte(1);
    let contracts =
        [vacant, CONTRACT].map(|address| Predeploy { address, code: vec![0x5f].into() });
    let (contracts, accounts) = (contracts.into(), vec![Raw(SENDER)]);
    let system = SystemCall { number: 1, contracts, accounts, granted: 3, revoked: 4 };
    let sent = system.transaction(SPEC.chain_id);
    // A later release must find the same transaction for an order.
    assert_eq!(
        sent.hash.to_string(),
        "0x8bd15ac6ee61d9593c035132493f295b84a73421bf9659a94820865620fa6aa4"
    );
    let (sender, env) = (sent.recover_sender().unwrap(), under(|it| it.senders = Allowed::Listed));
    let mut state = with_right(&state_with(&CHASE), SENDER, Right::Enrol);
    let run = |state: &mut MemoryState, env, sent| {
        Machine::new(&SPEC).execute(state, env, sent, sender, Checks::All)
    };

    assert!(matches!(run(&mut state, &ENV, &sent), Err(Failure::Refused(_))));
    let other = encoded(call(SYSTEM_ADDRESS));
    assert_eq!(run(&mut state, &env, &other), Err(SystemCall::refusal().into()));
    let executed = run(&mut state, &env, &sent).unwrap();
    state.apply(&executed.writes);
    let code_at = |address| state.0[&Key::Account(address)].account().code_hash;
    assert_eq!([vacant, CONTRACT].map(code_at), [keccak256([0x5f]), keccak256(CHASE)]);
    assert_eq!((&state.0[&Right::key(SENDER)], executed.outcome.logs.len()), (&word(3), 1));
    let repeat = Refusal::NonceTooLow { sender, nonce: 0, expected: 1 };
    assert_eq!(run(&mut state, &env, &sent), Err(repeat.into()));
}
