//! Random contracts, called again and again while their inputs and their state drift.
//!
//! Words and addresses come from small pools, so that keys collide, guards flip and old paths are
//! met again with new values.

mod code;

use alloy_consensus::{TxEip1559, TxLegacy};
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{Address, B256, Bytes, U256, address, keccak256};
use forewarn_evm::Conclusion;
use forewarn_types::{BlockEnv, BlockSpec, Fork, Key};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::rig::{Partial, Rig, Sent, State};
use crate::wear::wear;

const CONTRACTS: usize = 4;
/// The contracts, a twin of the first, one that delegates, the coinbase, two senders, one that may
/// not exist, and precompiles.
const ADDRESSES: [Address; 16] = [
    Address::repeat_byte(0xa0),
    Address::repeat_byte(0xa1),
    Address::repeat_byte(0xa2),
    Address::repeat_byte(0xa3),
    Address::repeat_byte(0xa4),
    Address::repeat_byte(0xde),
    Address::repeat_byte(0xc0),
    Address::repeat_byte(0x51),
    Address::repeat_byte(0x52),
    Address::repeat_byte(0xee),
    Address::with_last_byte(1),
    Address::with_last_byte(2),
    Address::with_last_byte(3),
    Address::with_last_byte(4),
    Address::with_last_byte(0x55),
    address!("0000000000000000000000000000000000000100"),
];
const TWIN: Address = ADDRESSES[4];
const DELEGATING: Address = ADDRESSES[5];
const SENDERS: std::ops::Range<usize> = 5..9;
const DATA_WORDS: usize = 4;
const CALLS: usize = 40;

/// Choices: first a fuzzer's bytes, and then a generator's.
pub struct Dice<'a> {
    bytes: &'a [u8],
    random: SmallRng,
}

impl<'a> Dice<'a> {
    pub fn new(seed: u64, bytes: &'a [u8]) -> Self {
        Self { bytes, random: SmallRng::seed_from_u64(seed) }
    }

    /// A fuzzer's byte reaches only the first 256.
    pub fn below(&mut self, count: usize) -> usize {
        match self.bytes.split_off_first() {
            Some(&byte) => usize::from(byte) % count,
            None => self.random.random_range(0..count),
        }
    }

    pub fn one_in(&mut self, count: usize) -> bool {
        self.below(count) == count - 1
    }

    pub fn pick<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.below(items.len())]
    }

    pub fn word(&mut self) -> U256 {
        let bit = |dice: &mut Self| U256::ONE << dice.pick(&[1, 7, 8, 63, 64, 128, 160, 248, 255]);
        match self.below(12) {
            0 | 1 => U256::ZERO,
            2..=4 => U256::from(self.below(4)),
            5 => U256::from(self.below(256)),
            6 => bit(self),
            7 => bit(self) - U256::ONE,
            8 => !U256::from(self.below(3)) << self.pick(&[0, 0, 8, 160]),
            9 => self.pick(&ADDRESSES).into_word().into(),
            _ => {
                U256::from_be_bytes(keccak256([self.below(256) as u8]).0) >> self.pick(&[0, 0, 190])
            }
        }
    }

    /// One of the slots that contracts often use.
    fn slot(&mut self) -> B256 {
        let small = B256::from(U256::from(self.below(4)));
        if self.one_in(4) { keccak256(small) } else { small }
    }
}

/// A call, in the parts that drift.
#[derive(Clone)]
struct Plan {
    sender: Address,
    words: [U256; DATA_WORDS],
    data_bytes: usize,
    legacy: bool,
    fields: TxEip1559,
}

impl Plan {
    fn drift(&mut self, dice: &mut Dice) {
        match dice.below(14) {
            0 => self.sender = dice.pick(&ADDRESSES[SENDERS]),
            1 if dice.one_in(2) => self.fields.to = dice.pick(&ADDRESSES).into(),
            1 => self.fields.to = dice.pick(&[ADDRESSES[0], TWIN, DELEGATING]).into(),
            2 => self.fields.value = U256::from(dice.pick(&[0, 0, 1, 2, 1_000])),
            3 => self.fields.gas_limit = 300_000 + 9_001 * dice.below(256) as u64,
            4 => self.fields.max_priority_fee_per_gas = dice.pick(&[0, 1, 9]),
            5 => self.legacy = dice.one_in(3),
            6 if dice.one_in(3) => self.fields.access_list.0.clear(),
            6 | 7 => {
                let storage_keys = (0..dice.below(4)).map(|_| dice.slot()).collect();
                let address = dice.pick(&ADDRESSES[..10]);
                self.fields.access_list.0.push(AccessListItem { address, storage_keys });
            }
            8 if dice.one_in(8) => self.data_bytes = dice.pick(&[0, 3, 4, 35, 100, 132]),
            _ => self.words[dice.below(DATA_WORDS)] = dice.word(),
        }
    }

    fn send(&self, state: &State) -> Sent {
        let words = self.words.iter().flat_map(U256::to_be_bytes::<32>);
        let input = [1, 0, 3, 4].into_iter().chain(words).take(self.data_bytes).collect();
        let nonce = state.value(&Key::Account(self.sender)).account().nonce;
        let TxEip1559 { chain_id, gas_limit, max_fee_per_gas: gas_price, to, value, .. } =
            self.fields;
        if self.legacy {
            let chain_id = Some(chain_id);
            Sent::new(
                self.sender,
                TxLegacy { chain_id, nonce, gas_price, gas_limit, to, value, input },
            )
        } else {
            Sent::new(self.sender, TxEip1559 { nonce, input, ..self.fields.clone() })
        }
    }
}

pub(crate) fn delegation(to: Address) -> Bytes {
    [&[0xef, 1, 0], to.as_slice()].concat().into()
}

fn drift_state(dice: &mut Dice, state: &mut State, codes: &[Bytes]) {
    let address = dice.pick(&ADDRESSES);
    match dice.below(24) {
        0..=2 => {
            let balances = [U256::ZERO, U256::ONE, U256::from(2), U256::ONE << 70, U256::MAX];
            let balance = dice.pick(&balances);
            state.edit(address, |account| account.balance = balance);
        }
        3..=6 => state.edit(dice.pick(&ADDRESSES[SENDERS]), |it| it.balance = U256::ONE << 80),
        7 => state.edit(address, |account| account.nonce ^= 1),
        8 if dice.one_in(2) => state.install(address, codes[dice.below(CONTRACTS)].clone()),
        8 => state.install(DELEGATING, delegation(address)),
        9 if dice.one_in(4) => state.edit(address, |account| *account = Default::default()),
        _ => state.set_slot(dice.pick(&ADDRESSES[..6]), dice.slot(), dice.word()),
    }
}

/// Panics if a program is wrong. Returns the rig, for its counts.
pub fn try_contracts(dice: &mut Dice) -> Rig {
    let spec = BlockSpec {
        chain_id: 5,
        fork: dice.pick(&[Fork::Osaka, Fork::Osaka, Fork::Prague, Fork::Cancun]),
        base_fee: dice.pick(&[7, 0]),
        block_gas_limit: 1 << 30,
        coinbase: ADDRESSES[6],
    }
    .into_chain();
    let codes: Vec<_> = (0..CONTRACTS).map(|index| code::contract(dice, index)).collect();
    let mut state = State::default();
    for (address, code) in ADDRESSES[..=CONTRACTS].iter().zip(codes.iter().cycle()) {
        state.install(*address, code.clone());
        state.edit(*address, |account| account.balance = U256::from(dice.pick(&[0, 5, 1 << 30])));
    }
    state.install(DELEGATING, delegation(ADDRESSES[dice.below(CONTRACTS)]));
    ADDRESSES[SENDERS].iter().for_each(|&it| state.edit(it, |it| it.balance = U256::ONE << 80));
    (0..12).for_each(|_| drift_state(dice, &mut state, &codes));
    let mut plan = Plan {
        sender: ADDRESSES[7],
        words: [(); DATA_WORDS].map(|()| dice.word()),
        data_bytes: 4 + 32 * DATA_WORDS,
        legacy: false,
        fields: TxEip1559 {
            chain_id: spec.chain_id,
            gas_limit: 1_000_000,
            max_fee_per_gas: 12,
            to: ADDRESSES[0].into(),
            ..TxEip1559::default()
        },
    };

    let (mut rig, mut env) =
        (Rig::new(&spec), BlockEnv { number: 9, timestamp: 1_000, rules: None });
    let first = plan.clone();
    for _ in 0..CALLS {
        if dice.one_in(6) {
            plan = first.clone();
        }
        (0..dice.below(3)).for_each(|_| plan.drift(dice));
        let sent = plan.send(&state);
        let mut run = rig.warm(&state, &env, std::slice::from_ref(&sent)).remove(0);
        // One run is concluded on several states, some of which lack keys at first.
        let mut result = None;
        for _ in 0..1 + dice.below(3) {
            (0..dice.below(3)).for_each(|_| drift_state(dice, &mut state, &codes));
            env.timestamp += dice.pick(&[0, 0, 1]);
            env.number += dice.pick(&[0, 1]);
            if let Some(run) = run.as_mut().filter(|_| dice.one_in(3)) {
                let view =
                    &mut Partial { state: &state, lacks: |_: &Key| dice.one_in(5), missed: vec![] };
                match rig.runner.conclude(run, view, &env, &sent.transaction) {
                    Conclusion::Exact(it) => assert_eq!(Ok(it), rig.truth(&state, &env, &sent)),
                    Conclusion::Blocked(_) => assert!(!view.missed.is_empty()),
                    Conclusion::Left => {}
                }
            }
            result = rig.execute(run.as_mut(), &state, &env, &sent).ok();
        }
        if dice.one_in(24) {
            wear(&mut rig, dice, &state, &env, &sent);
        }
        if dice.one_in(16) {
            rig.find_least_gas(&state, &env, plan.fields.gas_limit, |gas_limit| {
                let mut plan = plan.clone();
                plan.fields.gas_limit = gas_limit;
                plan.send(&state)
            });
        }
        if let Some(executed) = result.filter(|_| dice.one_in(3)) {
            state.apply(&executed.writes);
        }
    }
    rig
}
