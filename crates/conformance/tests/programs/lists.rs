//! Calls that loop over their data: long paths, and a join in each turn.

use alloy_consensus::TxEip1559;
use alloy_primitives::{U256, hex, keccak256};
use forewarn_conformance::rig::{Partial, Rig, Sent};
use forewarn_conformance::traffic::SPEC;
use forewarn_evm::Conclusion;
use forewarn_types::Key;

use crate::contracts::{CONTRACT, ENV, SENDER, fields, state_with};

/// Each argument names a slot, which names another, and that one counts up.
const COUNT_UP: &[u8] = &hex!("6004 5b 80 35 54 80 54 6001 01 90 55 6020 01 80 36 11 6002 57");
/// Hashes each argument with the hash so far, the lesser first, and stores the last hash.
const MERKLE: &[u8] = &hex!(
    "6004 5f 5b 81 35 81 81 10 6014 57 6020 52 5f 52 601a 56 5b 5f 52 6020 52"
    "5b 6040 5f 20 90 6020 01 90 81 36 11 6003 57 5f 55"
);

fn send(arguments: &[U256]) -> Sent {
    Sent::new(SENDER, TxEip1559 { gas_limit: 16_000_000, ..fields(CONTRACT, 1, arguments) })
}

#[test]
fn a_long_list_is_covered_whichever_of_its_keys_are_the_same_or_cold() {
    let (mut rig, mut state) = (Rig::new(&SPEC), state_with(COUNT_UP));
    let list: Vec<_> = (1..=300u64).map(U256::from).collect();
    list.iter().for_each(|&name| state.set_slot(CONTRACT, name, name + U256::from(1_000)));
    // With three accounts, that is 503 reads.
    let (list, too_long) = (&list[..250], send(&list));
    rig.learn(&state, &ENV, &too_long);
    assert!(!rig.covers(&state, &ENV, &too_long));
    rig.learn(&state, &ENV, &send(list));
    (0..20).for_each(|_| assert!(rig.covers(&state, &ENV, &send(list))));
    for (at, earlier) in [(1, 0), (70, 3), (140, 139), (249, 0), (249, 248)] {
        let mut list = list.to_vec();
        let (sent, cold) = (send(&list), Key::Slot(CONTRACT, list[at].into()));
        let mut run = rig.warm(&state, &ENV, std::slice::from_ref(&sent)).remove(0).unwrap();
        let named = Key::Slot(CONTRACT, (list[at] + U256::from(1_000)).into());
        let lacks = |it: &Key| [cold, named].contains(it);
        let view = &mut Partial { state: &state, lacks, missed: vec![] };
        let conclusion = rig.runner.conclude(&mut run, view, &ENV, &sent.transaction);
        assert!(matches!(conclusion, Conclusion::Blocked(_)));
        assert_eq!(view.missed, [cold]);
        assert!(run.picks_keys(&cold) && !run.picks_keys(&named));

        list[at] = list[earlier];
        assert_eq!([(); 2].map(|()| rig.covers(&state, &ENV, &send(&list))), [false, true]);
    }
}

#[test]
fn merkle_proofs_share_one_path() {
    let (mut rig, state) = (Rig::new(&SPEC), state_with(MERKLE));
    let proof = |number: u8| Vec::from_iter((0..20).map(|at| keccak256([number, at]).into()));
    let covered = (0..200).filter(|&number| rig.covers(&state, &ENV, &send(&proof(number))));
    assert!(covered.count() > 180);
    assert_eq!(rig.programs.totals().paths, 1);
}
