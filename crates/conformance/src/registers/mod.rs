//! Worlds of random contracts that compute in a few registers, and call each other back.
//!
//! [`random`](crate::random) writes each expression afresh. Here values are used again, so what a
//! guard has shown of one reaches later arithmetic, and keys alias across frames that re-enter.

mod arms;
mod choices;
mod statements;
mod writer;

use alloy_consensus::{TxEip1559, TxEip2930, TxLegacy};
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{Address, Bytes, U256};
pub use choices::{Choices, ORDER};
use forewarn_types::{Account, BlockSpec, ChainSpec, Fork, Key, Value};

use self::statements::Statement;
use crate::random::delegation;
use crate::rig::{Sent, State};

const REGISTERS: usize = 7;
const DATA_BYTES: usize = 4 + 32 * REGISTERS;

/// A world's addresses begin with the contracts, of which the last two are twins of the first. Then
/// come four senders, of which the first delegates, strangers, and some low addresses.
const CODES: usize = 4;
const CONTRACTS: usize = 6;
const CALLEES: [usize; 7] = [0, 1, 2, 3, 4, 5, 6];
const STORAGE_OWNERS: [usize; 9] = [0, 0, 0, 1, 2, 3, 4, 5, 6];
const STRANGERS: [u8; 4] = [0xc0, 0xee, 0xef, 0xe1];
/// On both sides of each end of the precompiles.
const LOW: [u64; 16] =
    [0, 0, 1, 2, 3, 4, 4, 0xa, 0xb, 0x11, 0x12, 0xff, 0x100, 0x101, 0x1ff, 0x200];
const RICH: U256 = U256::from_limbs([0, 1 << 26, 0, 0]);

/// What all of a world's contracts have in common.
struct Style {
    mix: Vec<Statement>,
    /// Bounds how many slots there are.
    slot_mask: usize,
    is_wild: bool,
}

pub struct World {
    pub dice: Choices,
    pub spec: ChainSpec,
    pub state: State,
    pub codes: Vec<Bytes>,
    pub senders: Vec<Address>,
}

impl World {
    /// A wild one also does what programs do not cover.
    pub fn new(seed: u64, senders: Vec<Address>, is_wild: bool) -> Self {
        Self::with(seed, senders, is_wild, 0)
    }

    /// One in which half of the statements are branches that join again.
    pub fn branching(seed: u64, senders: Vec<Address>) -> Self {
        Self::with(seed, senders, false, 1)
    }

    /// It has so many [`Statement::Arms`] for each other statement.
    fn with(seed: u64, senders: Vec<Address>, is_wild: bool, arms: usize) -> Self {
        let contracts = (0..CONTRACTS as u8).map(|index| {
            let mut address = Address::repeat_byte(0xa0);
            address[19] = index;
            address
        });
        let known = contracts.chain(senders[..4].iter().copied());
        let mut dice =
            Choices::new(seed, known.chain(STRANGERS.map(Address::repeat_byte)).collect());
        let low = [(); 3].map(|()| Address::from_word(U256::from(dice.pick(&LOW)).into()));
        dice.addresses.extend(low);
        let spec = BlockSpec {
            chain_id: 5,
            fork: dice.pick(&[Fork::Osaka, Fork::Osaka, Fork::Osaka, Fork::Prague, Fork::Cancun]),
            base_fee: dice.pick(&[7, 0]),
            block_gas_limit: dice.pick(&[1 << 30, 1 << 24]),
            coinbase: match dice.below(5) {
                0 => Address::ZERO,
                1 | 2 => dice.address(),
                _ => Address::repeat_byte(STRANGERS[0]),
            },
        }
        .into_chain();
        let mut mix = Statement::draw_mix(&mut dice);
        mix.extend(vec![Statement::Arms; arms * mix.len()]);
        let style = Style { mix, slot_mask: dice.pick(&[7, 63, 4095]), is_wild };
        let codes: Vec<_> = (0..CODES).map(|_| statements::contract(&mut dice, &style)).collect();

        let mut state = State::default();
        for index in 0..CONTRACTS {
            let (address, balance) = (dice.addresses[index], dice.pick(&[0u64, 1, 3, 1 << 50]));
            state.install(address, codes.get(index).unwrap_or(&codes[0]).clone());
            state.edit(address, |account| account.balance = U256::from(balance));
        }
        state.install(senders[0], delegation(dice.address_at(&[0, 0, 1])));
        senders.iter().for_each(|&sender| state.edit(sender, |account| account.balance = RICH));
        let mut world = Self { dice, spec, state, codes, senders };
        (0..20).for_each(|_| world.change_slot());
        world
    }

    pub fn nonce(&self, sender: usize) -> u64 {
        self.state.value(&Key::Account(self.senders[sender])).account().nonce
    }

    fn change_slot(&mut self) {
        let Self { dice, state, .. } = self;
        state.set_slot(dice.address_at(&STORAGE_OWNERS), dice.slot(), dice.word());
    }

    /// Some are so full that a payment or a fee overflows them.
    pub fn change_balance(&mut self, address: Address) {
        let room = U256::from(self.dice.pick(&[0, 2, 30_000, 100_000]));
        let balances = [U256::ZERO, U256::ONE, U256::from(3), RICH, U256::MAX - room];
        let balance = self.dice.pick(&balances);
        self.state.edit(address, |account| account.balance = balance);
    }

    /// One change that other transactions might have made.
    pub fn drift(&mut self) {
        let Self { dice, state, codes, senders, spec } = self;
        let (address, coinbase) = (dice.address(), spec.coinbase);
        let is_sender = senders.contains(&address);
        let is_stranger = !is_sender && !dice.addresses[..CONTRACTS].contains(&address);
        match dice.below(40) {
            0..=4 if !is_sender || dice.one_in(4) => self.change_balance(address),
            5..=7 => state.edit(dice.pick(senders), |account| account.balance = RICH),
            8 | 9 if !is_sender => state.edit(address, |account| account.nonce ^= 1),
            10 if !is_sender && dice.one_in(3) => {
                state.install(address, codes[dice.below(CODES)].clone())
            }
            11 if dice.one_in(2) => {
                let delegating = if dice.one_in(4) { address } else { dice.pick(senders) };
                state.install(delegating, delegation(dice.address()));
            }
            12 if is_stranger && dice.one_in(3) => {
                let empty = dice.one_in(3).then(|| Value::Account(Account::default()));
                state.0.insert(Key::Account(address), empty.unwrap_or_default());
            }
            13 => self.change_balance(coinbase),
            _ => self.change_slot(),
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Envelope {
    Legacy,
    Eip2930,
    Eip1559,
}

/// A call, in the parts that drift.
#[derive(Clone, Debug)]
pub struct Plan {
    /// In [`World::senders`].
    pub sender: usize,
    pub fields: TxEip1559,
    words: [U256; REGISTERS],
    data_bytes: usize,
    envelope: Envelope,
}

impl Plan {
    pub fn new(World { dice, spec, .. }: &mut World) -> Self {
        let fields = TxEip1559 {
            chain_id: spec.chain_id,
            gas_limit: dice.pick(&[900_000, 900_000, 5_000_000]),
            max_fee_per_gas: 12,
            to: dice.addresses[0].into(),
            ..TxEip1559::default()
        };
        let words = [(); REGISTERS].map(|()| dice.word());
        Self { sender: 1, fields, words, data_bytes: DATA_BYTES, envelope: Envelope::Eip1559 }
    }

    /// With up to three changes.
    pub fn varied(&self, world: &mut World) -> Self {
        let mut plan = self.clone();
        (0..world.dice.below(4)).for_each(|_| plan.drift(world));
        plan
    }

    pub fn drift(&mut self, World { dice, senders, .. }: &mut World) {
        let (fields, word) = (&mut self.fields, dice.below(REGISTERS));
        match dice.below(20) {
            0 | 1 => self.sender = dice.below(senders.len()),
            2 if dice.one_in(4) => fields.to = dice.address().into(),
            2 => fields.to = dice.address_at(&[0, 0, 4, 5, 6]).into(),
            3 => fields.value = U256::from(dice.pick(&[0u64, 0, 1, 2, 3, 1 << 40])),
            4 if dice.one_in(2) => fields.gas_limit = 25_000 + dice.below(120_000) as u64,
            4 => fields.gas_limit = 100_000 + dice.below(900_000) as u64,
            5 => {
                fields.max_priority_fee_per_gas = dice.pick(&[0, 1, 5, 7]);
                fields.max_fee_per_gas = dice.pick(&[7, 8, 12, 12, 1 << 20]);
            }
            6 => {
                self.envelope = dice.pick(&[Envelope::Legacy, Envelope::Eip2930, Envelope::Eip1559])
            }
            7 if dice.one_in(3) => fields.access_list.0.clear(),
            7 => {
                let storage_keys = (0..dice.below(4)).map(|_| dice.slot().into()).collect();
                let address = if dice.one_in(2) { dice.addresses[0] } else { dice.address() };
                fields.access_list.0.push(AccessListItem { address, storage_keys });
            }
            8 if dice.one_in(10) => {
                self.data_bytes =
                    dice.pick(&[0, 1, 3, 4, 35, 100, DATA_BYTES, DATA_BYTES + 1, 3000]);
            }
            9 | 10 => {
                self.words[word] = self.words[dice.below(REGISTERS)]
                    + U256::from(dice.pick(&[1, 1, 0, 2]))
                    - U256::ONE
            }
            11 | 12 => self.words[word] ^= U256::ONE << dice.width(),
            _ => self.words[word] = dice.word(),
        }
    }

    /// As an EIP-1559 transaction.
    pub fn call(&self, nonce: u64) -> TxEip1559 {
        let words = self.words.iter().flat_map(U256::to_be_bytes::<32>);
        let data = [1, 0, 0, 0].into_iter().chain(words).chain(std::iter::repeat(7));
        TxEip1559 { nonce, input: data.take(self.data_bytes).collect(), ..self.fields.clone() }
    }

    pub fn send(&self, world: &World, nonce: u64) -> Sent {
        let (sender, call) = (world.senders[self.sender], self.call(nonce));
        let TxEip1559 { chain_id, gas_limit, max_fee_per_gas: gas_price, to, value, .. } = call;
        match self.envelope {
            Envelope::Eip1559 => Sent::new(sender, call),
            Envelope::Legacy => {
                let (chain_id, input) = (Some(chain_id), call.input);
                Sent::new(
                    sender,
                    TxLegacy { chain_id, nonce, gas_price, gas_limit, to, value, input },
                )
            }
            Envelope::Eip2930 => {
                let TxEip1559 { input, access_list, .. } = call;
                let listed = TxEip2930 {
                    chain_id,
                    nonce,
                    gas_price,
                    gas_limit,
                    to,
                    value,
                    input,
                    access_list,
                };
                Sent::new(sender, listed)
            }
        }
    }
}
