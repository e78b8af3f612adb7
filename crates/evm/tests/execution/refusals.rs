use forewarn_evm::precheck;
use forewarn_types::Refusal;
use proptest::prelude::*;
use proptest::sample::select;

use super::*;

fn verdict(state: &mut MemoryState, transaction: TxEip1559) -> Refusal {
    match execute(state, &encoded(transaction)) {
        Err(Failure::Refused(refusal)) => refusal,
        other => panic!("not refused: {other:?}"),
    }
}

#[test]
fn refusals_use_the_words_that_clients_match_on() {
    let (mut state, good) = (state_with(&CHASE), || call(CONTRACT));
    let data = |bytes| vec![1; bytes].into();
    for (transaction, words) in [
        (
            TxEip1559 { value: U256::from(FUNDS), ..good() },
            "insufficient funds for gas * price + value",
        ),
        (TxEip1559 { value: U256::MAX, ..good() }, "insufficient funds for gas * price + value"),
        (
            TxEip1559 { gas_limit: 20_999, ..good() },
            "intrinsic gas too low: have 20999, want 21000",
        ),
        (
            TxEip1559 { gas_limit: 23_000, input: data(100), ..good() },
            "insufficient gas for floor data",
        ),
        (TxEip1559 { max_fee_per_gas: 9, ..good() }, "max fee per gas less than block base fee"),
        (
            TxEip1559 { max_priority_fee_per_gas: 21, ..good() },
            "max priority fee per gas higher than",
        ),
        (TxEip1559 { gas_limit: 10_000_001, ..good() }, "exceeds block gas limit"),
        (TxEip1559 { input: data(49_153), ..call(TxKind::Create) }, "max initcode size exceeded"),
        (TxEip1559 { chain_id: 8, ..good() }, "invalid sender: invalid chain id"),
    ] {
        let message = verdict(&mut state, transaction).to_string();
        assert!(message.starts_with(words), "{message}");
    }
    install(&mut state, SENDER, &CHASE);
    assert!(verdict(&mut state, good()).to_string().starts_with("sender not an eoa"));
}

#[test]
fn a_wrong_nonce_names_the_right_one() {
    let mut state = state_with(&CHASE);
    commit(&mut state, &encoded(call(CONTRACT)));
    let mut with = |nonce| verdict(&mut state, TxEip1559 { nonce, ..call(CONTRACT) });
    assert_eq!(with(0), Refusal::NonceTooLow { sender: SENDER, nonce: 0, expected: 1 });
    assert_eq!(with(5), Refusal::NonceTooHigh { sender: SENDER, nonce: 5, expected: 1 });
}

proptest! {
    /// Speculation turns off exactly the checks that need state.
    #[test]
    fn precheck_refuses_what_speculation_refuses(
        fork in select(&[Fork::Cancun, Fork::Prague, Fork::Osaka]),
        gas_limit in select(&[0, 21_000, 23_000, 60_000, 10_000_000, 10_000_001]),
        max_fee_per_gas in select(&[9, 10, 20, 1 << 100, u128::MAX]),
        max_priority_fee_per_gas in select(&[0, 0, 20, 1 << 100]),
        value in select(vec![U256::ZERO, U256::ONE << 200, U256::MAX]),
        nonce in select(&[0, 9, u64::MAX - 1, u64::MAX]),
        to in select(&[TxKind::Create, TxKind::Call(CONTRACT)]),
        input_bytes in select(&[0, 100, 49_153]),
    ) {
        let spec = BlockSpec { fork, ..SPEC.under(None) }.into_chain();
        let input = vec![1; input_bytes].into();
        let transaction = encoded(TxEip1559 { gas_limit, max_fee_per_gas, max_priority_fee_per_gas, value, nonce, input, ..call(to) });
        let result = Machine::new(&spec).execute(&mut state_with(&CHASE), &ENV, &transaction, SENDER, Checks::Speculative);
        prop_assert_eq!(precheck(&spec.under(None), &transaction).map_err(Failure::from), result.map(drop));
    }
}
