//! What runs do and what the library keeps, on contracts that are small enough to read.

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, B256, Bytes, U256, hex, keccak256, uint};
use forewarn_conformance::rig::{Partial, Rig, Sent, State};
use forewarn_conformance::traffic::SPEC;
use forewarn_evm::{Conclusion, Run, Stage, StateView, Unavailable};
use forewarn_types::{Account, BlockEnv, Key, Value};
use secp256k1::ecdsa::RecoverableSignature;
use secp256k1::{Message, SecretKey};

pub const ENV: BlockEnv = BlockEnv { number: 9, timestamp: 1_000, rules: None };
pub const SENDER: Address = Address::repeat_byte(0x5e);
pub const CONTRACT: Address = Address::repeat_byte(0xcc);

/// Adds the first argument to slot 0.
pub const ADD: &[u8] = &hex!("6004 35 5f 54 01 5f 55");
/// Counts up slot 0, and reads the slot that the old count names. Reverts if that holds 1, and
/// otherwise sets the slot that it names to 1.
pub const NEXT: &[u8] =
    &hex!("5f 54 80 6001 01 5f 55 54 80 6001 14 6015 57 6001 90 55 00 5b 5f 5f fd");
/// Loads the word of memory that the first argument names, so each argument has a path of its own.
const FORKING: &[u8] = &hex!("6004 35 51");

pub fn state_with(code: &[u8]) -> State {
    let mut state = State::default();
    state.edit(SENDER, |account| account.balance = U256::ONE << 90);
    state.install(CONTRACT, Bytes::copy_from_slice(code));
    state
}

pub fn fields(to: Address, selector: u32, arguments: &[U256]) -> TxEip1559 {
    let arguments = arguments.iter().flat_map(U256::to_be_bytes::<32>);
    TxEip1559 {
        chain_id: SPEC.chain_id,
        gas_limit: 200_000,
        max_fee_per_gas: SPEC.first_rules().base_fee.into(),
        to: to.into(),
        input: selector.to_be_bytes().into_iter().chain(arguments).collect(),
        ..TxEip1559::default()
    }
}

fn send(to: Address, selector: u32, arguments: &[U256]) -> Sent {
    Sent::new(SENDER, fields(to, selector, arguments))
}

pub fn call(argument: u64) -> Sent {
    send(CONTRACT, 1, &[U256::from(argument)])
}

pub fn slot(index: u64) -> Key {
    Key::Slot(CONTRACT, U256::from(index).into())
}

pub fn set(state: &mut State, index: u64, word: u64) {
    state.0.insert(slot(index), Value::slot(U256::from(word)));
}

pub fn warm(rig: &mut Rig, state: &State, sent: &Sent) -> Run {
    rig.warm(state, &ENV, std::slice::from_ref(sent)).remove(0).unwrap()
}

fn slots(run: &Run) -> Vec<Key> {
    run.reads().iter().map(|(key, _)| *key).filter(|key| matches!(key, Key::Slot(..))).collect()
}

/// [`NEXT`] at count 100, with both of its paths learned, and the one that succeeds well used.
pub fn counter() -> (Rig, State) {
    let (mut rig, mut state) = (Rig::new(&SPEC), state_with(NEXT));
    (100..1_000)
        .for_each(|count| set(&mut state, count, if count == 999 { 1 } else { count + 5_000 }));
    for count in [100, 999] {
        set(&mut state, 0, count);
        rig.learn(&state, &ENV, &call(0));
    }
    set(&mut state, 0, 100);
    (0..2_000).for_each(|_| assert!(rig.covers(&state, &ENV, &call(0))));
    (rig.executed, rig.exact) = (0, 0);
    (rig, state)
}

#[test]
fn a_run_wants_its_keys_a_level_at_a_time() {
    let ((mut rig, state), sent) = (counter(), call(0));
    let mut run = rig.runner.start(&sent.transaction, SENDER, &ENV).unwrap();
    let mut levels = Vec::new();
    loop {
        rig.runner.advance(&mut [(&mut run, &sent.transaction)]);
        if run.stage() != Stage::Reading {
            break;
        }
        let level: Vec<_> = run.reads()[run.supplied()..].iter().map(|(key, _)| *key).collect();
        (run.supplied()..).zip(&level).for_each(|(at, key)| run.supply(at, state.value(key)));
        levels.push(level);
    }
    let accounts = [CONTRACT, SENDER, SPEC.coinbase].map(Key::Account);
    assert_eq!(levels, [[&accounts[..], &[slot(0)]].concat(), vec![slot(100)], vec![slot(5_100)]]);
    assert_eq!(run.stage(), Stage::Ready);
    assert_eq!([0, 100, 5_100].map(|it| run.picks_keys(&slot(it))), [true, true, false]);
}

#[test]
fn a_run_gives_its_checker_the_inputs_that_it_hashed() {
    // It stores the hash of its data, in the slot that the hash of that hash names.
    let state = state_with(&hex!("6024 5f 5f 37  6024 5f 20  80 5f 52  6020 5f 20  55"));
    let mut rig = Rig::new(&SPEC);
    rig.learn(&state, &ENV, &call(1));
    let mut preimages = warm(&mut rig, &state, &call(7)).preimages();
    forewarn_evm::Preimages::hash_all([&mut preimages].into_iter());
    let data = fields(CONTRACT, 1, &[U256::from(7)]).input;
    for input in [&data[..], &keccak256(&data)[..]] {
        assert_eq!(preimages.hash_of(input), Some(keccak256(input)));
    }
}

#[test]
fn a_blocked_run_forecasts_its_counter_along_the_likeliest_path() {
    let ((mut rig, mut state), sent) = (counter(), call(0));
    // The worker sees the record that reverts.
    set(&mut state, 0, 999);
    let mut run = warm(&mut rig, &state, &sent);
    let supplied = run.reads().to_vec();
    set(&mut state, 0, 200);
    let mut cold = vec![slot(5_200), slot(200)];
    while let Some(&next) = cold.last() {
        let view =
            &mut Partial { state: &state, lacks: |it: &Key| cold.contains(it), missed: vec![] };
        let conclusion = rig.runner.conclude(&mut run, view, &ENV, &sent.transaction);
        assert_eq!(conclusion, Conclusion::Blocked(vec![(slot(0), Value::slot(U256::from(201)))]));
        assert_eq!(view.missed, [next]);
        cold.pop();
    }
    assert!(rig.execute(Some(&mut run), &state, &ENV, &sent).unwrap().outcome.success);
    assert_eq!((rig.exact, run.reads()), (1, &supplied[..]));
}

#[test]
fn workers_want_keys_only_while_they_stay_put() {
    let ((mut rig, mut state), sent) = (counter(), call(0));
    for (step, wanted) in [(1, 1), (0, 3)] {
        for round in 0..4_000 {
            let mut run = warm(&mut rig, &state, &sent);
            set(&mut state, 0, 101 + step * round % 800);
            rig.execute(Some(&mut run), &state, &ENV, &sent).unwrap();
        }
        assert_eq!(slots(&warm(&mut rig, &state, &sent)).len(), wanted);
    }
    assert_eq!(rig.exact, rig.executed);
}

#[test]
fn only_the_executor_minds_the_senders_nonce_and_balance() {
    // Sends the contract's balance to the caller, which would overflow a balance below zero.
    let mut state = state_with(&hex!("5f 5f 5f 5f 47 33 5a f1"));
    state.edit(CONTRACT, |account| account.balance = U256::ONE << 60);
    let (mut rig, sent, funded) = (Rig::new(&SPEC), call(0), state.clone());
    state.edit(SENDER, |account| (account.nonce, account.balance) = (7, U256::ZERO));
    rig.learn(&state, &ENV, &sent);
    let mut run = warm(&mut rig, &state, &sent);
    assert_eq!(run.stage(), Stage::Ready);
    for (nonce, balance) in [(7, U256::ONE << 90), (0, U256::ZERO)] {
        state.edit(SENDER, |account| (account.nonce, account.balance) = (nonce, balance));
        assert!(rig.execute(Some(&mut run), &state, &ENV, &sent).is_err());
    }
    rig.execute(Some(&mut run), &funded, &ENV, &sent).unwrap();
    assert_eq!(rig.exact, 1);
}

#[test]
fn an_empty_account_from_a_genesis_is_left_to_revm() {
    let (mut rig, mut state) = (Rig::new(&SPEC), state_with(ADD));
    rig.learn(&state, &ENV, &call(1));
    state.0.insert(Key::Account(SPEC.coinbase), Value::Account(Account::default()));
    assert!(!rig.covers(&state, &ENV, &call(1)));
}

#[test]
fn wallets_with_one_code_share_a_program_and_want_no_slot_of_another_code() {
    // Delegates to the address in slot 7.
    let proxy = hex!("36 5f 5f 37 5f 5f 36 5f 6007 54 5a f4");
    let (mut rig, mut state) = (Rig::new(&SPEC), state_with(ADD));
    let wallets = (1..=50).map(|number| Address::from_word(keccak256([number])));
    for wallet in wallets.clone() {
        state.install(wallet, proxy.into());
        state.set_slot(wallet, U256::from(7), CONTRACT.into_word().into());
    }
    // The contract's own path is the older, and so the first guess.
    rig.learn(&state, &ENV, &call(1));
    for (number, wallet) in wallets.enumerate() {
        let sent = send(wallet, 1, &[U256::from(number + 1)]);
        assert_eq!(rig.covers(&state, &ENV, &sent), number > 0);
        let own = [7, 0].map(|slot| Key::Slot(wallet, U256::from(slot).into()));
        assert_eq!(slots(&warm(&mut rig, &state, &sent)), own);
    }
    assert_eq!(rig.programs.totals().paths, 2);
}

/// Gives the arguments to a precompile, and logs the length and the word of its answer.
fn asking(precompile: u16) -> Vec<u8> {
    let [before, after]: [&[u8]; 2] =
        [&hex!("6004 36 03 80 6004 6020 37 6020 5f 82 6020 61"), &hex!("5a fa 3d 6020 5f a1")];
    [before, &precompile.to_be_bytes(), after].concat()
}

/// Returns how many of a batch got an answer from the precompile.
fn answered(precompile: u16, inputs: impl Iterator<Item = Vec<U256>>) -> usize {
    let (mut rig, state) = (Rig::new(&SPEC), state_with(&asking(precompile)));
    let batch: Vec<_> = inputs.map(|input| send(CONTRACT, 1, &input)).collect();
    batch.iter().for_each(|sent| rig.learn(&state, &ENV, sent));
    let results = rig.warm(&state, &ENV, &batch).into_iter().zip(&batch).map(|(mut run, sent)| {
        rig.execute(run.as_mut(), &state, &ENV, sent).unwrap().outcome.logs[0].topics()[0]
    });
    let answered = results.filter(|length| *length != B256::ZERO).count();
    assert_eq!((rig.exact, rig.programs.totals().paths), (batch.len() as u64, 2));
    answered
}

#[test]
fn signers_are_recovered_in_batches_as_the_precompile_would() {
    let order = U256::from_be_bytes(secp256k1::constants::CURVE_ORDER);
    let inputs = (1..=64u8).map(|number| {
        let (key, hash) =
            (SecretKey::from_secret_bytes([number; 32]).unwrap(), keccak256([number]));
        let (id, compact) =
            RecoverableSignature::sign_ecdsa_recoverable(Message::from_digest(hash.0), &key)
                .serialize_compact();
        let [r, s] = [0, 32].map(|at| U256::from_be_slice(&compact[at..at + 32]));
        let (hash, v) = (hash.into(), U256::from(27 + id.to_u8()));
        match number % 16 {
            0 => vec![hash, U256::from(29), r, s],
            1 => vec![hash, v | U256::ONE << 200, r, s],
            2 => vec![hash, v, U256::ZERO, s],
            3 => vec![hash, v, r, U256::ZERO],
            4 => vec![hash, v, order, s],
            5 => vec![hash, v, r, order],
            // No point has this x.
            6 => vec![hash, v, U256::from(5), s],
            7 => vec![hash, v, r, order - s],
            8 => vec![U256::MAX, v, r, s],
            9 => vec![U256::ZERO, v, r, s],
            _ => vec![hash, v, r, s],
        }
    });
    assert_eq!(answered(1, inputs), 36);
}

#[test]
fn passkey_signatures_are_covered() {
    uint! {
        let order = 0xffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551_U256;
        let x = 0x6b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296_U256;
        let y = 0x4fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5_U256;
    }
    // The key and the nonce are both 1, so the key and the signature's point are the generator.
    let inputs = (1..=6u64)
        .map(|hash| vec![U256::from(hash), x, x.add_mod(U256::from(hash + hash % 2), order), x, y]);
    assert_eq!(answered(0x100, inputs), 3);
}

/// Says that slot 0 is unchanged, and then that it is not, so a program and revm must differ.
struct Fickle<'a>(&'a State, u32);

impl StateView for Fickle<'_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        self.1 += u32::from(*key == slot(0));
        Ok(if *key == slot(0) && self.1 == 1 { Value::Absent } else { self.0.value(key) })
    }

    fn block_hash(&mut self, _: u64) -> Result<B256, Unavailable> {
        Err(Unavailable)
    }
}

#[test]
fn a_program_that_disagrees_with_revm_yields_to_it_and_is_retired_for_good() {
    // On probation its first result is compared. Later it is one in some hundreds.
    for (agreed, attempts) in [(0, 1), (100, 50_000)] {
        let (mut rig, mut state, sent) = (Rig::new(&SPEC), state_with(ADD), call(1));
        rig.learn(&state, &ENV, &sent);
        (0..agreed).for_each(|_| assert!(rig.covers(&state, &ENV, &sent)));
        let mut run = warm(&mut rig, &state, &sent);
        set(&mut state, 0, 40);
        let truth = Conclusion::Exact(rig.truth(&state, &ENV, &sent).unwrap());
        let mut conclude =
            || rig.runner.conclude(&mut run, &mut Fickle(&state, 0), &ENV, &sent.transaction);
        assert!((0..attempts).any(|_| conclude() == truth));
        assert_eq!(conclude(), Conclusion::Left);
        rig.runner.learn(&mut &state, &ENV, &sent.transaction, SENDER);
        let totals = rig.programs.totals();
        assert_eq!((totals.paths, totals.mismatches), (0, 1));
    }
}

#[test]
fn junk_neither_evicts_a_busy_program_nor_gets_unbounded_tracing() {
    let (mut rig, mut state) = (Rig::new(&SPEC), state_with(ADD));
    (0..2_000).for_each(|_| _ = rig.covers(&state, &ENV, &call(1)));
    let mut flood = |rig: &mut Rig, calls: u64, selector: fn(u64) -> u32| {
        for number in 0..calls {
            let junk = Address::from_word(keccak256((number % 64).to_be_bytes()));
            state.install(junk, Bytes::from_static(FORKING));
            rig.runner.learn(
                &mut &state,
                &ENV,
                &send(junk, selector(number), &[U256::from(number % 30_000)]).transaction,
                SENDER,
            );
        }
        assert!(rig.covers(&state, &ENV, &call(2)));
        rig.programs.totals()
    };
    // First with the busy program's own selector, and then with a new one each time.
    assert_eq!(flood(&mut rig, 1_200, |_| 1).paths, 1_024);
    let totals = flood(&mut rig, 300_000, |number| 2 + number as u32);
    assert_eq!((totals.paths, totals.mismatches), (2_048, 0));
    assert!(totals.traces < 6_000, "{totals:?}");
}

#[test]
fn one_function_with_endless_paths_leaves_tracing_for_others() {
    let (mut rig, mut state) = (Rig::new(&SPEC), state_with(FORKING));
    (0..20_000).for_each(|argument| rig.learn(&state, &ENV, &call(argument)));
    assert!(rig.programs.totals().traces < 250);
    // Functions share savings by a secret hash, so one in 4,096 is unlucky.
    let others = (1..=20).map(|number| Address::from_word(keccak256([number])));
    let learned = others.filter(|&other| {
        state.install(other, [ADD, &[0], other.as_slice()].concat().into());
        rig.learn(&state, &ENV, &send(other, 2, &[U256::ONE]));
        rig.covers(&state, &ENV, &send(other, 2, &[U256::ONE]))
    });
    assert!(learned.count() >= 17);
}

#[test]
fn long_chains_of_nodes_are_traced_on_a_small_stack() {
    // `a - (a - (a - ...))` and `!!!...a`, each compared at the end.
    for link in [&hex!("81 03")[..], &hex!("15")] {
        let code =
            [&hex!("6004 35 6024 35")[..], &link.repeat(1_800), &hex!("81 10 5f 55")].concat();
        let learn = move || {
            let (mut rig, state) = (Rig::new(&SPEC), state_with(&code));
            let sent = send(CONTRACT, 1, &[U256::from(5), U256::from(3)]);
            rig.learn(&state, &ENV, &sent);
            rig.covers(&state, &ENV, &sent)
        };
        assert!(
            std::thread::Builder::new().stack_size(256 << 10).spawn(learn).unwrap().join().unwrap()
        );
    }
}

#[test]
fn a_call_with_too_much_to_hash_gets_no_program() {
    // Hashes 16,000 bytes that start with the time, and then again with the last hash.
    let covered = [1, 12].map(|hashes| {
        let code =
            [&hex!("42")[..], &hex!("5f 52 613e80 5f 20").repeat(hashes), &hex!("5f 55")].concat();
        let (mut rig, state) = (Rig::new(&SPEC), state_with(&code));
        rig.learn(&state, &ENV, &call(0));
        rig.covers(&state, &ENV, &call(0))
    });
    assert_eq!(covered, [true, false]);
}

#[test]
fn a_call_with_too_many_powers_gets_no_program() {
    // Raises the time to the largest power, again and again.
    let covered = [20, 105].map(|powers| {
        let code = [&hex!("42")[..], &hex!("5f 19 90 0a").repeat(powers), &hex!("5f 55")].concat();
        let (mut rig, state) = (Rig::new(&SPEC), state_with(&code));
        let sent = Sent::new(SENDER, TxEip1559 { gas_limit: 400_000, ..fields(CONTRACT, 1, &[]) });
        rig.learn(&state, &ENV, &sent);
        assert!(rig.truth(&state, &ENV, &sent).unwrap().outcome.success);
        rig.covers(&state, &ENV, &sent)
    });
    assert_eq!(covered, [true, false]);
}
