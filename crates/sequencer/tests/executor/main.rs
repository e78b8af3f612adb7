//! The executor's order, progress and verdicts. The rig checks every block against plain execution.

mod rig;

use std::time::Duration;

use alloy_primitives::{Address, TxKind, U256, hex};
use bytes::Bytes;
use forewarn_ledger::testing::Wallet;
use forewarn_types::Refusal;
use proptest::prelude::*;
use rig::{CONTRACT, Rig};

/// `hot = keccak(hot, caller)`, leaving it on the stack.
const STIR: &[u8] = &hex!("5f54 5f52 33 602052 6040 5f 20 80 5f55");
/// Replaces the top of the stack with the cold slot that it picks, and reverts if that is zero.
const PICK: &[u8] = &hex!("61ffff 16 6001 01 54 80 6009 58 01 57 5f5f fd 0000 00 5b");
/// The same, but reverts unless the slot holds the one value that belongs in it.
const PICK_AND_CHECK: &[u8] =
    &hex!("61ffff 16 6001 01 80 54 90 611eef 02 61ffff 16 6001 01 81 14 6006 58 01 57 5f5f fd 5b");
/// Mixes the hot value into the top of the stack.
const MIX: &[u8] = &hex!("5f54 01");
/// Stores the top of the stack for the caller.
const KEEP: &[u8] = &hex!("33 55");
/// Makes the top of the stack part of the hot value.
const FEED_BACK: &[u8] = &hex!("5f54 01 5f55");

fn call(wallet: &mut Wallet) -> Bytes {
    wallet.sign(CONTRACT.into(), U256::ZERO, &[])
}

fn pay(wallet: &mut Wallet) -> Bytes {
    wallet.pay(Address::repeat_byte(7), 1)
}

/// Sends 40 calls a round, 1,000 in all. Returns the rounds that the last of them needed.
fn stream_calls(code: &[&[u8]]) -> (Rig, usize) {
    let (mut rig, mut wallets) = Rig::new(&code.concat(), 1000);
    for wallets in wallets.chunks_mut(40) {
        wallets.iter_mut().for_each(|wallet| rig.submit(call(wallet)));
        rig.round();
    }
    let rounds = rig.settle();
    (rig, rounds)
}

#[test]
fn reads_behind_a_hot_value_overlap() {
    let (rig, rounds) = stream_calls(&[STIR, PICK, KEEP]);
    assert_eq!(rig.world.included.len(), 1000);
    assert!(rounds <= 2 && rig.world.reads < 1200, "{rounds} rounds, {} reads", rig.world.reads);
}

#[test]
fn they_do_even_when_every_guess_trips_a_check() {
    let (rig, rounds) = stream_calls(&[STIR, PICK_AND_CHECK, KEEP]);
    assert_eq!(rig.world.included.len(), 1000);
    assert!(rounds <= 2 && rig.world.reads < 1200, "{rounds} rounds, {} reads", rig.world.reads);
}

#[test]
fn so_do_chains_of_reads_behind_it() {
    let (rig, rounds) = stream_calls(&[STIR, PICK, MIX, PICK, KEEP]);
    assert_eq!(rig.world.included.len(), 1000);
    assert!(rounds <= 6, "{rounds} rounds");
}

#[test]
fn a_contract_that_really_is_serial_wastes_few_reads_and_holds_up_no_one_else() {
    let (mut rig, mut wallets) = Rig::new(&[STIR, PICK, FEED_BACK].concat(), 401);
    wallets[..400].iter_mut().for_each(|wallet| rig.submit(call(wallet)));
    (0..20).for_each(|_| rig.round());
    rig.submit(pay(&mut wallets[400]));
    rig.round();
    assert_eq!(rig.world.included.last(), Some(&400));
    rig.settle();
    assert_eq!(rig.world.included.len(), 401);
    assert!(rig.world.reads < 4 * 400, "{} reads", rig.world.reads);
}

#[test]
fn a_long_chain_of_reads_goes_back_to_a_warmer() {
    let (mut rig, mut wallets) = Rig::new(&[&hex!("33")[..], &PICK.repeat(500), KEEP].concat(), 1);
    rig.submit(call(&mut wallets[0]));
    assert!(rig.settle() <= 50);
    assert_eq!(rig.world.too_wide, [0]);
}

#[test]
fn a_rehearsal_stands_only_if_nothing_that_it_saw_has_changed() {
    let stood = |code: &[u8], wait: Duration| {
        let (mut rig, mut wallets) = Rig::new(&[code, KEEP].concat(), 10);
        wallets.iter_mut().for_each(|wallet| rig.submit(call(wallet)));
        rig.wait(wait);
        rig.settle();
        assert_eq!(rig.world.included.len(), 10);
        rig.world.rehearsals_stood
    };
    let (timestamp, number, coinbase_balance) = (hex!("42"), hex!("43"), hex!("4131"));
    assert_eq!(stood(&timestamp, Duration::ZERO), 10, "each pays the coinbase, and no more");
    assert_eq!(stood(&timestamp, Duration::from_secs(1)), 0);
    assert_eq!(stood(&number, Duration::ZERO), 0);
    assert_eq!(stood(&hex!("5f40"), Duration::ZERO), 0, "BLOCKHASH");
    assert_eq!(stood(&coinbase_balance, Duration::ZERO), 1);
    assert_eq!(stood(STIR, Duration::ZERO), 1);
}

#[test]
fn a_second_copy_is_refused_on_the_strength_of_the_first_ones_block() {
    let (mut rig, mut wallets) = Rig::new(&[0], 1);
    let raw = pay(&mut wallets[0]);
    rig.submit(raw.clone());
    rig.submit(raw);
    rig.settle();
    let refusal = Refusal::NonceTooLow { sender: wallets[0].address, nonce: 0, expected: 1 };
    assert_eq!((rig.world.included, rig.world.refused), (vec![0], vec![(1, refusal, 1)]));
}

#[test]
fn a_gap_is_announced_and_in_the_end_refused() {
    let (mut rig, mut wallets) = Rig::new(&[0], 1);
    wallets[0].nonce = 3;
    rig.submit(pay(&mut wallets[0]));
    rig.round();
    rig.wait(Duration::from_secs(1));
    rig.round();
    assert_eq!((rig.world.held.len(), rig.world.refused.len()), (1, 0));
    rig.wait(Duration::from_secs(5));
    rig.round();
    let refusal = Refusal::NonceTooHigh { sender: wallets[0].address, nonce: 3, expected: 0 };
    assert_eq!((rig.world.held, rig.world.refused), (vec![0], vec![(0, refusal, 0)]));
}

#[test]
fn a_withdrawn_copy_never_runs() {
    let (mut rig, mut wallets) = Rig::new(&[0], 1);
    let first = pay(&mut wallets[0]);
    rig.submit(pay(&mut wallets[0]));
    rig.round();
    rig.world.withdrawn.insert(0);
    rig.submit(first);
    rig.settle();
    assert_eq!((rig.world.included, rig.world.refused), (vec![1], vec![]));
}

#[test]
fn deployed_code_counts_towards_a_blocks_size() {
    // Deploys 24,000 bytes that begin with the new contract's own address.
    const DEPLOY: &[u8] = &hex!("30 5f52 615dc0 5f f3");
    let (mut rig, mut wallets) = Rig::new(&[0], 1);
    (0..100).for_each(|_| rig.submit(wallets[0].sign(TxKind::Create, U256::ZERO, DEPLOY)));
    rig.round();
    assert_eq!((rig.world.included.len(), rig.head), (100, 3));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn shuffled_nonces_all_run_whatever_they_wait_for(
        order in Just((0..120).collect::<Vec<usize>>()).prop_shuffle(),
        calls in prop::collection::vec(any::<bool>(), 120),
        per_round in 1..60usize,
        serial: bool,
    ) {
        let (mut rig, mut wallets) = Rig::new(&[STIR, PICK, MIX, PICK, if serial { FEED_BACK } else { KEEP }].concat(), 4);
        let sign = |(index, is_call): (usize, &bool)| if *is_call { call(&mut wallets[index % 4]) } else { pay(&mut wallets[index % 4]) };
        let signed: Vec<_> = calls.iter().enumerate().map(sign).collect();
        for batch in order.chunks(per_round) {
            batch.iter().for_each(|index| rig.submit(signed[*index].clone()));
            rig.round();
        }
        rig.settle();
        prop_assert_eq!((rig.world.included.len(), rig.world.refused, rig.world.too_wide), (120, vec![], vec![]));
    }
}
