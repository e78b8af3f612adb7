use alloy_consensus::TxEip7702;
use forewarn_evm::Unavailable;

use super::*;

fn create(init: &[u8], nonce: u64) -> Transaction {
    encoded(TxEip1559 { nonce, input: init.to_vec().into(), ..call(TxKind::Create) })
}

fn keys(executed: &Executed) -> Vec<Key> {
    executed.writes.iter().map(|write| write.key).collect()
}

#[test]
fn a_payment_moves_value_burns_the_base_fee_and_tips_the_coinbase() {
    let (mut state, payee) = (state_with(&CHASE), Address::repeat_byte(0x77));
    let payment = TxEip1559 { value: U256::from(500), max_priority_fee_per_gas: 3, ..call(payee) };
    assert_eq!(commit(&mut state, &encoded(payment)).outcome.gas_used, 21_000);
    let balance = |address| state.0[&Key::Account(address)].account().balance.to::<u64>();
    assert_eq!(
        [SENDER, payee, SPEC.coinbase].map(balance),
        [FUNDS - 500 - 13 * 21_000, 500, 3 * 21_000]
    );
}

#[test]
fn touching_creates_no_empty_account_and_removes_an_old_one() {
    let (mut state, empty) = (state_with(&CHASE), Address::repeat_byte(0x77));
    assert_eq!(keys(&commit(&mut state, &encoded(call(empty)))), [Key::Account(SENDER)]);
    state.0.insert(Key::Account(empty), Value::Account(Account::default()));
    commit(&mut state, &encoded(TxEip1559 { nonce: 1, ..call(empty) }));
    assert!(!state.0.contains_key(&Key::Account(empty)));
}

#[test]
fn a_revert_keeps_only_the_fee_and_the_nonce() {
    // Stores, logs, reverts.
    let mut state = state_with(&hex!("6001 5f 55 5f5f a0 5f5f fd"));
    let executed = commit(&mut state, &encoded(call(CONTRACT)));
    assert!(!executed.outcome.success && executed.outcome.logs.is_empty());
    assert_eq!(keys(&executed), [Key::Account(SENDER)]);
}

#[test]
fn a_slot_set_back_is_no_write_and_a_zeroed_one_is_absent() {
    // Slot 1 becomes 9 and then 5 again; slot 2 becomes zero.
    let mut state = state_with(&hex!("6009 6001 55 6005 6001 55 5f 6002 55"));
    state.0.extend([(slot(CONTRACT, 1), word(5)), (slot(CONTRACT, 2), word(6))]);
    let executed = commit(&mut state, &encoded(call(CONTRACT)));
    assert_eq!(keys(&executed), [Key::Account(SENDER), slot(CONTRACT, 2)]);
    assert_eq!(executed.writes[1].new, Value::Absent);
}

#[test]
fn code_is_written_only_the_first_time_it_is_deployed() {
    // Returns the one byte 0x5b.
    let (mut state, init) = (state_with(&CHASE), hex!("605b 5f 53 6001 5f f3"));
    let code = Key::Code(keccak256([0x5b]));
    assert!(keys(&commit(&mut state, &create(&init, 0))).contains(&code));
    assert!(!keys(&commit(&mut state, &create(&init, 1))).contains(&code));
    assert_eq!(state.0[&Key::Account(SENDER.create(1))].account().code_hash, keccak256([0x5b]));
}

#[test]
fn a_constructor_that_overwrites_a_genesis_slot_reports_the_old_value() {
    let mut state = state_with(&CHASE);
    state.0.insert(slot(SENDER.create(0), 0), word(4));
    commit(&mut state, &create(&hex!("6009 5f 55"), 0));
    assert_eq!(state.0[&slot(SENDER.create(0), 0)], word(9));
}

#[test]
fn selfdestruct_removes_only_a_contract_made_in_the_same_transaction() {
    // Stores, then gives its balance to the caller.
    let code = hex!("6009 5f 55 33 ff");
    let mut state = state_with(&code);
    let funded = Account { balance: U256::from(40), ..Account::default() };
    state.0.insert(Key::Account(SENDER.create(0)), Value::Account(funded));
    commit(&mut state, &create(&code, 0));
    assert!(!state.0.contains_key(&Key::Account(SENDER.create(0))));
    assert!(!state.0.contains_key(&slot(SENDER.create(0), 0)));

    commit(&mut state, &encoded(TxEip1559 { nonce: 1, ..call(CONTRACT) }));
    assert!(state.0[&Key::Account(CONTRACT)].account().has_code());
    assert_eq!(state.0[&slot(CONTRACT, 0)], word(9));
}

#[test]
fn a_delegation_is_set_used_and_cleared() {
    let (authority, key) = authority(3);
    let delegate = |address, nonce| {
        let signed = authorization(&key, address, nonce);
        let forged =
            SignedAuthorization::new_unchecked(signed.inner().clone(), 5, U256::ONE, U256::ONE);
        encoded(TxEip7702 {
            chain_id: SPEC.chain_id,
            nonce,
            gas_limit: 500_000,
            max_fee_per_gas: 20,
            to: authority,
            authorization_list: vec![forged, signed],
            ..TxEip7702::default()
        })
    };
    let mut state = state_with(&hex!("6009 5f 55"));
    commit(&mut state, &delegate(CONTRACT, 0));
    assert_eq!(state.0[&slot(authority, 0)], word(9));
    let designator = [&hex!("ef0100"), CONTRACT.as_slice()].concat();
    assert_eq!(state.0[&Key::Code(keccak256(&designator))], Value::code(designator.into()));

    commit(&mut state, &delegate(Address::ZERO, 1));
    assert_eq!(
        state.0[&Key::Account(authority)].account(),
        Account { nonce: 2, ..Account::default() }
    );
    assert_eq!(state.0[&slot(authority, 0)], word(9));
}

#[test]
fn contracts_see_the_block() {
    // NUMBER, TIMESTAMP, PREVRANDAO, BLOBBASEFEE, CHAINID and BLOCKHASH(299), into slots 0 to 5.
    let mut state = state_with(&hex!("435f55 42600155 44600255 4a600355 46600455 61012b40600555"));
    commit(&mut state, &encoded(call(CONTRACT)));
    let hash = Value::slot(state.block_hash(299).unwrap().into());
    let seen = [0, 1, 2, 3, 4, 5].map(|index| state.get(&slot(CONTRACT, index)).unwrap());
    assert_eq!(seen, [word(300), word(ENV.timestamp), word(0), word(1), word(7), hash]);
}

/// Fails the read with this number.
struct FailingAt(MemoryState, usize);

impl StateView for FailingAt {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        self.1 = self.1.wrapping_sub(1);
        if self.1 == usize::MAX { Err(Unavailable) } else { self.0.get(key) }
    }

    fn block_hash(&mut self, _: u64) -> Result<alloy_primitives::B256, Unavailable> {
        self.get(&Key::Account(Address::ZERO)).map(|_| Default::default())
    }
}

#[test]
fn a_miss_at_any_read_leaves_no_trace_in_the_machine() {
    // Counts in transient storage and in memory, asks for a block hash, calls CONTRACT and ignores
    // its failure, then deploys: whatever an aborted attempt left behind would show.
    let code = [
        &hex!(
            "5f5c 6001 01 80 5f5d 6001 55  5f51 6001 01 80 5f52 6002 55  61012b 40 50  5f5f5f5f5f 73"
        )[..],
        CONTRACT.as_slice(),
        &hex!("5a f1 50  67 60095f5560015ff3 5f52 6008 6018 5f f0 5f5f a1"),
    ];
    let (mut state, outer) = (chain_of(4), Address::repeat_byte(0xaa));
    install(&mut state, outer, &code.concat());
    let transaction = encoded(call(outer));
    let expected = execute(&mut state, &transaction).unwrap();
    assert!(expected.outcome.success && expected.outcome.logs.len() == 1);

    let mut machine = Machine::new(&SPEC);
    for read in 0.. {
        let mut view = FailingAt(state.clone(), read);
        let result = machine.execute(&mut view, &ENV, &transaction, SENDER, Checks::All);
        if view.1 < 1000 {
            assert!(read > 12, "only {read} reads");
            assert_eq!(result, Ok(expected));
            break;
        }
        assert_eq!(result, Err(Failure::Unavailable), "read {read}");
        let again = machine.execute(&mut state, &ENV, &transaction, SENDER, Checks::All);
        assert_eq!(again.as_ref(), Ok(&expected), "after read {read}");
    }
}

#[test]
fn an_account_whose_code_is_missing_does_not_run_as_if_it_had_none() {
    let mut state = state_with(&CHASE);
    state.0.remove(&Key::Code(keccak256(CHASE)));
    assert_eq!(execute(&mut state, &encoded(call(CONTRACT))), Err(Failure::Unavailable));
}
