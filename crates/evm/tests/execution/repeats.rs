//! A checker's machine agrees with plain revm on calls that repeat.

use super::*;

#[test]
fn a_result_is_recalled_only_for_the_same_precompile_and_input_and_with_enough_gas() {
    // SHA-256 of a word costs 72, and the identity 18. A pairing of one word fails.
    let calls = [
        (2, 1, 99),
        (2, 1, 72),
        (2, 1, 71),
        (2, 2, 99),
        (4, 1, 99),
        (8, 1, 99),
        (8, 1, 99),
        (2, 1, 99),
    ];
    let logged_call = |(precompile, input, gas)| {
        let call = [
            &[0x60, input][..],
            &hex!("5f52 6020 6020 6020 5f"),
            &[0x60, precompile, 0x60, gas, 0xfa],
        ];
        [&call.concat()[..], &hex!("5f52 6040 5f a0")].concat()
    };
    let mut state = state_with(&Vec::from_iter(calls.into_iter().flat_map(logged_call)));
    let transaction = encoded(call(CONTRACT));
    let plain = execute(&mut state, &transaction).unwrap();
    let successes = plain.outcome.logs.iter().map(|log| log.data.data[31]);
    assert!(successes.eq([1, 1, 0, 1, 1, 0, 0, 1]));
    let checked =
        Machine::for_checks(&SPEC).execute(&mut state, &ENV, &transaction, SENDER, Checks::All);
    assert_eq!(checked, Ok(plain));
}

#[test]
fn a_long_loop_costs_a_leader_about_what_it_costs_its_checker() {
    // Drops the results of divisions until its gas ends.
    let words = [&[0x70][..], &[0xf1; 17], &[0x7f], &[0x77; 32], &[0x5b]].concat();
    let code = [words, hex!("81 81 07 50").repeat(190), hex!("6033 56").into()].concat();
    let (mut state, transaction) = (state_with(&code), encoded(call(CONTRACT)));
    let [quick, plain] = [Machine::quick, Machine::for_checks].map(|new| {
        let mut machine = new(&SPEC);
        let run = |_| {
            let start = forewarn_types::thread_cpu_time();
            machine.execute(&mut state, &ENV, &transaction, SENDER, Checks::All).unwrap();
            forewarn_types::thread_cpu_time() - start
        };
        (0..24).map(run).min().unwrap()
    });
    assert!(quick > plain / 4, "{quick:?} against {plain:?}");
}
