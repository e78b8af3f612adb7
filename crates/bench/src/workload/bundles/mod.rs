//! `bundles`: ERC-4337's EntryPoint 0.7, SimpleAccount and VerifyingPaymaster, as published on npm.
//!
//! Each operation is a cold account that pays an OpenZeppelin token. Four in five are sponsored. One
//! in a hundred creates its account, and pays on what the operation before it has paid in.

mod contracts;
mod operation;

use std::sync::Arc;

use alloy_primitives::{Address, B256, U256, b256};
use rand::RngExt;
use rand::rngs::SmallRng;

use self::contracts::{Contracts, NEW};
use self::operation::{GAS_BEFORE, GAS_PRICE, Operation, Packed, Packer, UNSPONSORED_ONE_IN};
use super::solidity::{Abi, IMPLEMENTATION, entry, fields, word};
use super::{Noise, Payment, Scale, Senders, Table, Word, Workload};
use crate::client::Log;
use crate::model::Effects;
use crate::published::Published;
use crate::wallets::Call;

const BALANCES: usize = 0;
const ACCOUNTS: usize = 1;
const NONCES: usize = 2;
/// The paymaster's, and then those of the accounts that pay for themselves.
const DEPOSITS: usize = 3;

/// An account's slots: its implementation, its owner, and OpenZeppelin's mark that it is set up.
const ACCOUNT_SLOTS: [B256; 3] = [
    IMPLEMENTATION,
    B256::ZERO,
    b256!("f0c57e16840df040f15088dc2f81fe391c3923bec73e23a9662efc9c229c6a00"),
];
const ACCOUNT_ROWS: u64 = ACCOUNT_SLOTS.len() as u64;
/// Slots for each account: its own, its balance, a share of a deposit, and the rest other holders'.
const SLOTS_EACH: u64 = 8;
/// So that an account and a key fit in a row of the nonces, below [`NEW`].
const ACCOUNTS_MAX: u64 = 1 << 28;
const OPERATIONS_MAX: u8 = 10;
/// Of the operations that follow one of an old account. That is one in a hundred of all.
const CREATES_ONE_IN: u64 = 81;
/// What a bundle needs beyond its operations' own limits, for itself and for each of them.
const GAS_SPARE: u64 = 30_000;

pub(super) struct Bundles {
    contracts: Arc<Contracts>,
    packer: Packer,
    accounts: u64,
    /// The accounts first.
    holders: u64,
    handle: Abi,
    began: Abi,
    transferred: Abi,
    finished: Abi,
}

impl Bundles {
    pub fn new(token: Address, scale: Scale) -> Self {
        let accounts = scale.rows_left(0, SLOTS_EACH).min(ACCOUNTS_MAX);
        let taken = ACCOUNT_ROWS * accounts + accounts / UNSPONSORED_ONE_IN;
        let holders = scale.slots.saturating_sub(taken).max(2 * accounts);
        let contracts = Arc::new(Contracts::new(token, scale));
        let operation = "(address,uint256,bytes,bytes,bytes32,uint256,bytes32,bytes,bytes)";
        Self {
            packer: Packer::new(&contracts),
            contracts,
            accounts,
            holders,
            handle: Abi::of(&format!("handleOps({operation}[],address)")),
            began: Abi::of("BeforeExecution()"),
            transferred: Abi::of("Transfer(address,address,uint256)"),
            finished: Abi::of(
                "UserOperationEvent(bytes32,address,address,uint256,bool,uint256,uint256)",
            ),
        }
    }

    /// A payment's method counts them, and its reference is their seed.
    fn operations(&self, payment: &Payment) -> Vec<Operation> {
        let mut all: Vec<Operation> = Vec::new();
        for at in 0..payment.method {
            let noise = Noise(Noise(payment.reference).at(at.into()));
            // A tenth of the payees are among a few merchants.
            let others = self.holders - self.accounts;
            let payee = match noise.one_in(10, 0) {
                true => self.accounts + noise.at(1) % others.div_ceil(1_000),
                false => noise.at(1) % self.holders,
            };
            let (account, key) = (noise.at(2) % self.accounts, noise.at(3) as u32);
            let mut operation = Operation { account, key, payee, amount: 1 + (noise.at(4) >> 50) };
            if let Some(last) =
                all.last_mut().filter(|it| !it.creates() && noise.one_in(CREATES_ONE_IN, 5))
            {
                let (account, amount) = (NEW | noise.at(2) >> 4, last.amount.div_ceil(2));
                operation = Operation { account, key: 0, payee, amount };
                last.payee = account;
            }
            all.push(operation);
        }
        all
    }

    fn create(&self, operation: &Operation, packed: &Packed, effects: &mut Effects) {
        let Contracts { entry_point, paymaster, factory, implementation, .. } = *self.contracts;
        for row in (0..ACCOUNT_ROWS).map(|slot| ACCOUNT_ROWS * operation.account + slot) {
            *effects.edit(ACCOUNTS, row) = set_up(&self.contracts, row);
        }
        let account = Address::from_word(packed.sender);
        let owner = self.contracts.scale.address(self.contracts.owner(operation.account));
        let [upgraded, owned, initialized, deployed] = [
            "Upgraded(address)",
            "SimpleAccountInitialized(address,address)",
            "Initialized(uint64)",
            "AccountDeployed(bytes32,address,address,address)",
        ]
        .map(|event| Abi::of(event).0);
        effects.log(account, &[upgraded, implementation.into_word()], &[]);
        effects.log(account, &[owned, entry_point.into_word(), owner], &[]);
        effects.log(account, &[initialized], &[1]);
        let parties = [factory, paymaster].map(|it| it.into_word().0);
        effects.log_bytes(
            entry_point,
            &[deployed, packed.hash, packed.sender],
            parties.as_flattened(),
        );
    }
}

/// A row of the accounts, once its account exists.
fn set_up(contracts: &Contracts, row: u64) -> Word {
    match row % ACCOUNT_ROWS {
        0 => fields(contracts.implementation.into_word()),
        1 => fields(contracts.scale.address(contracts.owner(row / ACCOUNT_ROWS))),
        _ => [1, 0, 0, 0],
    }
}

fn nonce_row(operation: &Operation) -> u64 {
    match operation.creates() {
        true => operation.account,
        false => operation.account << 32 | u64::from(operation.key),
    }
}

impl Workload for Bundles {
    fn contracts(&self) -> Vec<(Address, &'static str)> {
        Vec::new()
    }

    fn published(&self) -> Vec<Published> {
        self.contracts.published(self.accounts)
    }

    fn check_installed(&self) -> std::io::Result<()> {
        self.contracts.read_proxy_maker().map(drop)
    }

    fn tables(&self) -> Vec<Table> {
        let Contracts { token, entry_point, .. } = *self.contracts;
        let money = self.contracts.scale.noise(42);
        let it = self.contracts.clone();
        let balance_slot = move |row| entry(word(2), it.address(row));
        let balance = move |row| [if row & NEW == 0 { money.money(row) } else { 0 }, 0, 0, 0];
        let (it, again) = (self.contracts.clone(), self.contracts.clone());
        let accounts = Table {
            contract: Box::new(move |row| Address::from_word(it.address(row / ACCOUNT_ROWS))),
            rows_each: ACCOUNT_ROWS,
            rows: ACCOUNT_ROWS * self.accounts,
            slot: Box::new(|row| ACCOUNT_SLOTS[(row % ACCOUNT_ROWS) as usize]),
            initial: Box::new(move |row| {
                if (row / ACCOUNT_ROWS) & NEW == 0 { set_up(&again, row) } else { [0; 4] }
            }),
        };
        let it = self.contracts.clone();
        let nonce_slot = move |row: u64| {
            let (account, key) = if row & NEW == 0 { (row >> 32, row as u32) } else { (row, 0) };
            entry(entry(word(1), it.address(account)), word(key.into()))
        };
        let it = self.contracts.clone();
        let deposit_slot = move |row: u64| {
            let account = row.checked_sub(1).map(|row| it.address(row * UNSPONSORED_ONE_IN));
            entry(word(0), account.unwrap_or(it.paymaster.into_word()))
        };
        let deposit = |row| [0, if row == 0 { 1 << 40 } else { 1 << 16 }, 0, 0];
        let supply = U256::from(self.holders) << 47_usize;
        vec![
            Table::new(token, self.holders, balance_slot, balance),
            accounts,
            Table::new(entry_point, 0, nonce_slot, |_| [0; 4]),
            Table::new(
                entry_point,
                1 + self.accounts.div_ceil(UNSPONSORED_ONE_IN),
                deposit_slot,
                deposit,
            ),
            // The guard against being entered twice.
            Table::single(entry_point, word(2), [1, 0, 0, 0]),
            Table::single(token, word(4), supply.into_limbs()),
        ]
    }

    fn senders(&self) -> Senders {
        Senders::Runs { count: 36, shortest: 2, longest: 8, gap_us: 500 }
    }

    /// Only if an account draws one key twice.
    fn may_revert(&self) -> bool {
        true
    }

    fn weight(&self, payment: &Payment) -> u8 {
        payment.method
    }

    fn mean_weight(&self) -> f64 {
        f64::from(1 + OPERATIONS_MAX) / 2.0
    }

    fn measured_gas(&self, logs: &[Log]) -> Box<[u32]> {
        let finished = logs.iter().filter(|log| log.topics.first() == Some(&self.finished.0));
        finished.filter_map(|log| Some(u32::from_be_bytes(*log.data.last_chunk()?))).collect()
    }

    fn draw(&self, payment: Payment, _: u16, random: &mut SmallRng) -> Payment {
        Payment {
            method: random.random_range(1..=OPERATIONS_MAX),
            reference: random.random(),
            ..payment
        }
    }

    fn call(&self, payment: &Payment) -> Call {
        let operations = self.operations(payment);
        let packed: Vec<_> =
            operations.iter().map(|it| self.packer.pack(&self.contracts, it)).collect();
        let count = packed.len() as u64;
        let mut head = vec![word(64), self.contracts.scale.address(payment.sender), word(count)];
        let mut offset = 32 * count;
        for operation in &packed {
            head.push(word(offset));
            offset += operation.encoded.len() as u64;
        }
        let call = self.handle.call(self.contracts.entry_point, &head);
        let mut input = call.input.to_vec();
        packed.iter().for_each(|operation| input.extend(&operation.encoded));
        let gas = GAS_SPARE + operations.iter().map(|it| it.gas_max() + GAS_SPARE).sum::<u64>();
        Call { input: input.into(), gas, ..call }
    }

    fn apply(&self, payment: &Payment, effects: &mut Effects) {
        let Contracts { token, entry_point, paymaster, .. } = *self.contracts;
        let operations = self.operations(payment);
        if operations.iter().any(|it| effects.get(NONCES, nonce_row(it))[0] > 0) {
            return effects.revert();
        }
        let packed: Vec<_> =
            operations.iter().map(|it| self.packer.pack(&self.contracts, it)).collect();
        for (operation, packed) in operations.iter().zip(&packed) {
            effects.credit(NONCES, nonce_row(operation), 1);
            if operation.creates() {
                self.create(operation, packed, effects);
            }
        }
        effects.log(entry_point, &[self.began.0], &[]);
        for (at, (operation, packed)) in operations.iter().zip(&packed).enumerate() {
            let Operation { account, payee, amount, .. } = *operation;
            effects.debit(BALANCES, account, amount);
            effects.credit(BALANCES, payee, amount);
            let topics = [self.transferred.0, packed.sender, self.contracts.address(payee)];
            effects.log(token, &topics, &[amount]);

            // A figure outside these bounds then shows as a wrong log.
            let gas = effects.measured_gas(at).clamp(2 * GAS_BEFORE, operation.gas_max());
            let (deposit, sponsor) = match operation.is_sponsored() {
                true => (0, paymaster),
                false => (1 + account / UNSPONSORED_ONE_IN, Address::ZERO),
            };
            let left = effects.get_whole(DEPOSITS, deposit) - U256::from(gas * GAS_PRICE);
            effects.set_whole(DEPOSITS, deposit, left);
            effects.receive(payment.sender, gas * GAS_PRICE);
            let topics = [self.finished.0, packed.hash, packed.sender, sponsor.into_word()];
            let data =
                [operation.nonce(), word(1), word(gas * GAS_PRICE), word(gas)].map(|it| it.0);
            effects.log_bytes(entry_point, &topics, data.as_flattened());
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::wallets::Wallets;

    #[test]
    fn most_operations_are_sponsored_and_one_in_a_hundred_creates_its_account() {
        let scale = Scale { seed: 1, wallets: Arc::new(Wallets::new(1, 100)), slots: 100_000 };
        let (bundles, mut random) =
            (Bundles::new(Address::ZERO, scale), SmallRng::seed_from_u64(1));
        let draw = |_| bundles.operations(&bundles.draw(Payment::default(), 0, &mut random));
        let all: Vec<_> = (0..100_000).flat_map(draw).collect();
        let share = |wanted: fn(&Operation) -> bool| {
            all.iter().filter(|it| wanted(it)).count() as f64 / all.len() as f64
        };
        assert!((all.len() as f64 / 100_000.0 - bundles.mean_weight()).abs() < 0.05);
        assert!((share(Operation::creates) - 0.01).abs() < 0.0005);
        assert!((share(Operation::is_sponsored) - 0.8).abs() < 0.01);
    }
}
