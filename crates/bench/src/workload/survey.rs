//! `wide`, `deep` and `unfunded`: contracts/Survey.sol. They run beside another workload, to show
//! what one client can cost everyone else.

use alloy_primitives::{Address, B256};
use rand::RngExt;
use rand::rngs::SmallRng;

use super::solidity::{Abi, bytecode, entry, fields, word};
use super::{Kind, Payment, Scale, Table, Workload};
use crate::model::Effects;
use crate::wallets::Call;

const ENTRIES: usize = 1;

pub(super) struct Survey {
    address: Address,
    scale: Scale,
    kind: Kind,
    sum: Abi,
    summed: Abi,
}

impl Survey {
    pub fn new(address: Address, scale: Scale, kind: Kind) -> Self {
        let (sum, summed) = (Abi::of("sum(uint256,uint256,bool)"), Abi::of("Summed(uint256)"));
        Self { address, scale, kind, sum, summed }
    }

    fn reads(&self) -> u64 {
        if self.kind == Kind::Unfunded { 8 } else { 4_000 }
    }

    fn rows(&self) -> u64 {
        self.scale.slots.max(1)
    }
}

fn first_seed(payment: &Payment) -> B256 {
    word(u64::from(payment.targets[0]) << 32 | u64::from(payment.targets[1]))
}

impl Workload for Survey {
    fn contracts(&self) -> Vec<(Address, &'static str)> {
        vec![(self.address, bytecode!("Survey"))]
    }

    fn tables(&self) -> Vec<Table> {
        let noise = self.scale.noise(1);
        vec![
            Table::single(self.address, word(0), [self.rows(), 0, 0, 0]),
            Table::by_id(self.address, 1, self.rows(), move |row| [noise.money(row), 0, 0, 0]),
        ]
    }

    fn senders_are_funded(&self) -> bool {
        self.kind != Kind::Unfunded
    }

    fn draw(&self, payment: Payment, _: u16, random: &mut SmallRng) -> Payment {
        Payment { targets: random.random(), ..payment }
    }

    fn call(&self, payment: &Payment) -> Call {
        let chained = word((self.kind == Kind::Deep).into());
        let call = self.sum.call(self.address, &[first_seed(payment), word(self.reads()), chained]);
        Call { gas: call.gas + 3_000 * self.reads(), ..call }
    }

    fn apply(&self, payment: &Payment, effects: &mut Effects) {
        let (mut seed, mut total) = (first_seed(payment), 0);
        for _ in 0..self.reads() {
            let value = effects.get(ENTRIES, fields(seed)[0] % self.rows())[0];
            total += value;
            seed = entry(word(if self.kind == Kind::Deep { value } else { 0 }), seed);
        }
        effects.log(self.address, &[self.summed.0], &[total]);
    }
}
