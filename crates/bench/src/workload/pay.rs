//! `pay`: contracts/Wallets.sol.
//!
//! Each wallet has the same number of payees, and three slots for each: the payee's record, the
//! mandate that it names, and the history. Those are nearly always cold. The sender's account and
//! the two balances are cold for wallets that are seldom used.

use std::sync::Arc;

use alloy_primitives::Address;
use rand::RngExt;
use rand::rngs::SmallRng;

use super::solidity::{Abi, bytecode, entry, word};
use super::{LIMIT, Noise, Payment, Scale, Table, Workload};
use crate::model::Effects;
use crate::wallets::Call;

const WALLETS: usize = 0;
const PAYEES: usize = 1;
const HISTORIES: usize = 2;
const MANDATES: usize = 3;

pub(super) struct Pay {
    address: Address,
    scale: Scale,
    payees: Payees,
    pay: Abi,
    paid: Abi,
}

/// Who pays whom. The wallets are cut into bands that grow steeply, and everyone has one payee in
/// each band: so a wallet's payees are distinct, and a few merchants receive most payments.
#[derive(Clone)]
struct Payees {
    band_starts: Arc<[u64]>,
    noise: Noise,
}

impl Payees {
    fn each(&self) -> u64 {
        self.band_starts.len() as u64 - 1
    }

    fn row(&self, payment: &Payment) -> u64 {
        u64::from(payment.sender) * self.each() + u64::from(payment.targets[0])
    }

    fn at(&self, row: u64) -> u32 {
        let band = (row % self.each()) as usize;
        let (start, end) = (self.band_starts[band], self.band_starts[band + 1]);
        (start + self.noise.at(row) % (end - start)) as u32
    }
}

impl Pay {
    pub fn new(address: Address, scale: Scale) -> Self {
        let wallets = scale.wallet_count();
        let each = (scale.rows_each(3) / wallets).clamp(1, wallets);
        let spare = u128::from(wallets - each);
        let band_starts = (0..=each)
            .map(|band| band + (spare * u128::from(band).pow(4) / u128::from(each).pow(4)) as u64)
            .collect();
        Self {
            address,
            payees: Payees { band_starts, noise: scale.noise(1) },
            scale,
            pay: Abi::of("pay(address,uint64)"),
            paid: Abi::of("Paid(address,address,uint64,uint64)"),
        }
    }
}

impl Workload for Pay {
    fn contracts(&self) -> Vec<(Address, &'static str)> {
        vec![(self.address, bytecode!("Wallets"))]
    }

    fn tables(&self) -> Vec<Table> {
        let rows = self.scale.wallet_count() * self.payees.each();
        let by_pair = |position| {
            let (scale, payees) = (self.scale.clone(), self.payees.clone());
            move |row| {
                let payer = scale.address((row / payees.each()) as u32);
                entry(entry(word(position), payer), scale.address(payees.at(row)))
            }
        };
        let [wallet, payee, history, mandate] = [2, 3, 4, 5].map(|it| self.scale.noise(it));
        vec![
            Table::by_wallet(self.address, 0, &self.scale, move |row| {
                [wallet.money(row), LIMIT, 0, 0]
            }),
            Table::new(self.address, rows, by_pair(1), move |row| payee.record(row, rows)),
            Table::new(self.address, rows, by_pair(2), move |row| {
                [history.money(row), history.at(row) % 1_000 + 1, 0, 0]
            }),
            Table::by_id(self.address, 3, rows, move |row| {
                [mandate.money(row), mandate.at(row) % 1_000 + 1, 0, 0]
            }),
        ]
    }

    fn draw(&self, payment: Payment, _: u16, random: &mut SmallRng) -> Payment {
        Payment { targets: [random.random_range(0..self.payees.each() as u32), 0], ..payment }
    }

    fn call(&self, payment: &Payment) -> Call {
        let to = self.scale.address(self.payees.at(self.payees.row(payment)));
        self.pay.call(self.address, &[to, word(payment.amount.into())])
    }

    fn apply(&self, payment: &Payment, effects: &mut Effects) {
        let (row, amount) = (self.payees.row(payment), u64::from(payment.amount));
        let mandate = effects.get(PAYEES, row)[0] - 1;
        let [remaining, uses, ..] = effects.edit(MANDATES, mandate);
        *remaining -= amount;
        *uses += 1;
        let [total, count, ..] = effects.edit(HISTORIES, row);
        *total += amount;
        *count += 1;
        let to = self.payees.at(row);
        effects.debit(WALLETS, payment.sender.into(), amount);
        let balance = effects.credit(WALLETS, to.into(), amount);
        let topics = [self.paid.0, self.scale.address(payment.sender), self.scale.address(to)];
        effects.log(self.address, &topics, &[amount, balance]);
    }
}
