//! `bulk`: contracts/Payroll.sol, from a few senders in long runs of nonces.
//!
//! Most transactions pay one account, named directly or through a payee's record. One in 50 pays a
//! list, and reads 50 to 600 slots that lie one, two or three deep.

use alloy_primitives::{Address, B256};
use rand::RngExt;
use rand::rngs::SmallRng;

use super::solidity::{Abi, after_address, bytecode, word};
use super::{LIMIT, Noise, Payment, Scale, Senders, Table, Workload, mostly_even};
use crate::model::Effects;
use crate::wallets::Call;

const PAYERS: usize = 0;
const BALANCES: usize = 1;
const MANDATES: usize = 3;

/// A method below this pays one account, and is its depth less one. From here on it pays a list.
const LISTS: u8 = 2;

pub(super) struct Bulk {
    address: Address,
    scale: Scale,
    rows: u64,
    accounts: Noise,
    payees: Noise,
    /// By method.
    functions: [Abi; 5],
    paid: Abi,
    list_paid: Abi,
}

impl Bulk {
    pub fn new(address: Address, scale: Scale) -> Self {
        let functions = [
            "payAccount(address,uint64)",
            "payPayee(uint64,uint64)",
            "payAccounts(address[],uint64)",
            "payPayees(uint64[],uint64)",
            "payMandates(uint64[],uint64)",
        ];
        Self {
            address,
            rows: scale.rows_each(3),
            accounts: scale.noise(20),
            payees: scale.noise(1),
            scale,
            functions: functions.map(Abi::of),
            paid: Abi::of("Paid(address,address,uint64,uint256,uint64)"),
            list_paid: Abi::of("ListPaid(address,uint256,uint64,uint256,uint64)"),
        }
    }

    /// The rows that a list names.
    fn list(&self, payment: &Payment) -> impl Iterator<Item = u64> {
        let (noise, rows) = (Noise(payment.reference), self.rows);
        (0..payment.targets[0].into()).map(move |entry| noise.at(entry) % rows)
    }

    /// How a call names a row of the table that lies `depth` reads from a balance, itself included.
    fn name(&self, depth: u8, row: u64) -> B256 {
        if depth == 1 { self.accounts.address(row) } else { word(row + 1) }
    }

    fn account(&self, depth: u8, row: u64, effects: &Effects) -> u64 {
        match depth {
            1 => row,
            2 => self.payees.link(row, self.rows),
            _ => self.account(2, effects.get(MANDATES, row)[0] - 1, effects),
        }
    }
}

fn depth(payment: &Payment) -> u8 {
    1 + payment.method.checked_sub(LISTS).unwrap_or(payment.method)
}

impl Workload for Bulk {
    fn contracts(&self) -> Vec<(Address, &'static str)> {
        vec![(self.address, bytecode!("Payroll"))]
    }

    fn tables(&self) -> Vec<Table> {
        let Self { address, rows, accounts, payees, .. } = *self;
        let [funds, mandates] = [2, 3].map(|purpose| self.scale.noise(purpose));
        let payee = move |row| {
            let account = accounts.address(payees.link(row, rows));
            after_address(account, LIMIT as u32, payees.at(row) >> 33)
        };
        vec![
            Table::by_wallet(address, 0, &self.scale, move |row| [funds.money(row), 0, 0, 0]),
            Table::by_address(address, 1, rows, accounts),
            Table::by_id(address, 2, rows, payee),
            Table::by_id(address, 3, rows, move |row| mandates.record(row, rows)),
        ]
    }

    fn senders(&self) -> Senders {
        // One core signs a transaction in about 50 µs.
        Senders::Runs { count: 18, shortest: 10, longest: 1_000, gap_us: 50 }
    }

    fn draw(&self, payment: Payment, _: u16, random: &mut SmallRng) -> Payment {
        if random.random_ratio(1, 50) {
            let (reads, depth) = (random.random_range(50..=600u32), random.random_range(1..=3));
            let (method, entries) = (LISTS + depth - 1, reads.div_ceil(depth.into()));
            return Payment {
                method,
                targets: [entries, 0],
                reference: random.random(),
                ..payment
            };
        }
        let method = random.random_ratio(4, 5).into();
        Payment { method, targets: [mostly_even(self.rows, random) as u32, 0], ..payment }
    }

    fn call(&self, payment: &Payment) -> Call {
        let function = self.functions[usize::from(payment.method)];
        let (depth, amount) = (depth(payment), word(payment.amount.into()));
        let first = payment.targets[0].into();
        if payment.method < LISTS {
            return function.call(self.address, &[self.name(depth, first), amount]);
        }
        let mut arguments = vec![word(64), amount, word(first)];
        arguments.extend(self.list(payment).map(|row| self.name(depth, row)));
        let call = function.call(self.address, &arguments);
        Call { gas: call.gas + first * (5_000 + 3_000 * u64::from(depth)), ..call }
    }

    fn apply(&self, payment: &Payment, effects: &mut Effects) {
        let (depth, amount) = (depth(payment), u64::from(payment.amount));
        let (payer, first) = (self.scale.address(payment.sender), u64::from(payment.targets[0]));
        let total = if payment.method < LISTS { amount } else { first * amount };
        let [funds, paid_out, payments, _] = effects.edit(PAYERS, payment.sender.into());
        (*funds, *paid_out, *payments) = (*funds - total, *paid_out + total, *payments + 1);
        let number = *payments;
        if payment.method < LISTS {
            let account = self.account(depth, first, effects);
            let balance = effects.credit(BALANCES, account, amount);
            let topics = [self.paid.0, payer, self.accounts.address(account)];
            return effects.log(self.address, &topics, &[amount, balance, number]);
        }
        let mut control_sum = 0;
        for row in self.list(payment) {
            let account = self.account(depth, row, effects);
            control_sum += effects.credit(BALANCES, account, amount);
        }
        effects.log(self.address, &[self.list_paid.0, payer], &[first, total, control_sum, number]);
    }
}
