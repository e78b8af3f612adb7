//! `escrow`: contracts/Escrow.sol. Nonce order makes each `settle` follow its `hold`.

use alloy_primitives::Address;
use rand::rngs::SmallRng;

use super::solidity::{Abi, bytecode, word};
use super::{Payment, Scale, Table, Workload, uneven};
use crate::model::Effects;
use crate::wallets::Call;

const BALANCES: usize = 0;
const HELD: usize = 1;
const TERMINALS: usize = 2;
const TILLS: usize = 3;
const HOLD: u8 = 0;

pub(super) struct Escrow {
    address: Address,
    scale: Scale,
    hold: Abi,
    settle: Abi,
    settled: Abi,
}

impl Escrow {
    pub fn new(address: Address, scale: Scale) -> Self {
        Self {
            address,
            scale,
            hold: Abi::of("hold(uint64)"),
            settle: Abi::of("settle(uint64)"),
            settled: Abi::of("Settled(address,uint64,uint64,uint64)"),
        }
    }
}

impl Workload for Escrow {
    fn contracts(&self) -> Vec<(Address, &'static str)> {
        vec![(self.address, bytecode!("Escrow"))]
    }

    fn tables(&self) -> Vec<Table> {
        let [terminal, till] = [1, 2].map(|purpose| self.scale.noise(purpose));
        let rows = self.scale.rows_each(2);
        vec![
            Table::balances(self.address, &self.scale),
            Table::by_wallet(self.address, 1, &self.scale, |_| [0; 4]),
            Table::by_id(self.address, 2, rows, move |row| [terminal.link(row, rows) + 1, 0, 0, 0]),
            Table::by_id(self.address, 3, rows, move |row| [till.money(row), 0, 0, 0]),
        ]
    }

    fn turn(&self) -> u16 {
        2
    }

    fn draw(&self, payment: Payment, step: u16, random: &mut SmallRng) -> Payment {
        let terminal = uneven(self.scale.rows_each(2), random) as u32;
        Payment { method: (step % 2) as u8, targets: [terminal, 0], ..payment }
    }

    fn call(&self, payment: &Payment) -> Call {
        match payment.method {
            HOLD => self.hold.call(self.address, &[word(payment.amount.into())]),
            _ => self.settle.call(self.address, &[word(u64::from(payment.targets[0]) + 1)]),
        }
    }

    fn apply(&self, payment: &Payment, effects: &mut Effects) {
        let sender = payment.sender.into();
        if payment.method == HOLD {
            effects.debit(BALANCES, sender, payment.amount.into());
            effects.credit(HELD, sender, payment.amount.into());
            return;
        }
        let amount = std::mem::take(effects.edit(HELD, sender))[0];
        let till = effects.get(TERMINALS, payment.targets[0].into())[0];
        let balance = effects.credit(TILLS, till - 1, amount);
        let topics = [self.settled.0, self.scale.address(payment.sender), word(till)];
        effects.log(self.address, &topics, &[amount, balance]);
    }
}
