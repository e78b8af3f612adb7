//! A contract checks a signature over a nonce in its storage, which moves after the worker has read it.

use alloy_consensus::TxLegacy;
use alloy_primitives::{Address, U256, hex, keccak256};
use forewarn_conformance::rig::{Rig, Sent, State};
use forewarn_conformance::traffic::SPEC;
use forewarn_evm::Stage;
use forewarn_types::BlockEnv;
use secp256k1::{Message, PublicKey, SecretKey, ecdsa::RecoverableSignature};

const CONTRACT: Address = Address::repeat_byte(0xc0);
const RELAYER: Address = Address::repeat_byte(0x11);
const ENV: BlockEnv = BlockEnv { number: 1, timestamp: 1, rules: None };
/// Its data is `v`, `r`, `s` and the signer.
const CODE: &[u8] = &hex!(
    "606035 54 5f52 60205f20 5f52" // The hash of the signer's nonce,
    "60605f602037 6020608060805f60015afa50" // its recovery,
    "608051 606035 14 602b57 5f5ffd" // which must give the signer.
    "5b 606035 54 600101 606035 55 00" // The nonce goes up.
);

fn request(state: &mut State, stored: u64, signed: u64) -> Sent {
    let key = SecretKey::from_secret_bytes([7; 32]).unwrap();
    let public = PublicKey::from_secret_key(&key).serialize_uncompressed();
    let signer = Address::from_raw_public_key(&public[1..]).into_word();
    state.set_slot(CONTRACT, signer, U256::from(stored));
    let hash = Message::from_digest(keccak256(U256::from(signed).to_be_bytes::<32>()).0);
    let (v, rest) = RecoverableSignature::sign_ecdsa_recoverable(hash, &key).serialize_compact();
    let input = [&[0; 31][..], &[27 + v as u8], &rest, &signer[..]].concat().into();
    let (to, gas_price) = (CONTRACT.into(), 1 << 40);
    Sent::new(RELAYER, TxLegacy { to, input, gas_limit: 200_000, gas_price, ..Default::default() })
}

/// The signatures that the worker and the executor check.
fn work(seen: u64, signed: u64, at_turn: u64) -> (usize, usize) {
    let (mut rig, mut state) = (Rig::new(&SPEC), State::default());
    state.install(CONTRACT, CODE.into());
    state.edit(RELAYER, |it| it.balance = U256::MAX >> 8);
    for lesson in [1, 0] {
        let sent = request(&mut state, 1, lesson);
        rig.learn(&state, &ENV, &sent);
    }
    let sent = request(&mut state, seen, signed);
    let mut run = rig.warm(&state, &ENV, &[sent]).remove(0).unwrap();
    let by_worker = run.signatures();
    let sent = request(&mut state, at_turn, signed);
    let executed = rig.execute(Some(&mut run), &state, &ENV, &sent).unwrap();
    assert_eq!((executed.outcome.success, rig.exact), (signed == at_turn, 1));
    (by_worker, run.signatures() - by_worker)
}

#[test]
fn a_worker_finds_a_nonce_that_earlier_calls_will_leave() {
    for ahead in 0..=3 {
        assert_eq!(work(9, 9 + ahead, 9 + ahead), (1 + ahead as usize, 0));
    }
}

#[test]
fn the_search_is_short_and_changes_no_result() {
    assert_eq!(work(9, 99, 99), (4, 1));
    assert_eq!(work(9, 3, 9), (4, 0));
    assert_eq!(work(9, 11, 9), (3, 0));
}

#[test]
fn a_guessed_nonce_is_not_taken_for_the_stored_one_on_a_path_that_only_reads_it() {
    // An odd nonce is copied to slot 7, and only an even one goes up.
    let ending = hex!("606035 54 80 6001 16 603f 57 600101 606035 55 00 5b 6007 55 00");
    let (mut rig, mut state) = (Rig::new(&SPEC), State::default());
    state.install(CONTRACT, [&CODE[..0x2c], &ending].concat().into());
    state.edit(RELAYER, |it| it.balance = U256::MAX >> 8);
    for nonce in [2, 3] {
        let sent = request(&mut state, nonce, nonce);
        rig.learn(&state, &ENV, &sent);
    }
    let sent = request(&mut state, 10, 11);
    let mut run = rig.warm(&state, &ENV, std::slice::from_ref(&sent)).remove(0).unwrap();
    assert_eq!((run.stage(), run.signatures()), (Stage::Ready, 2));
    assert!(!rig.execute(Some(&mut run), &state, &ENV, &sent).unwrap().outcome.success);
}
