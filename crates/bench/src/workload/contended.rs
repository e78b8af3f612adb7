//! `contended`: contracts/Lockers.sol. Its size is fixed; the wallets' accounts crowd the cache.

use alloy_primitives::Address;
use rand::rngs::SmallRng;

use super::solidity::{Abi, bytecode, word};
use super::{Payment, Scale, Table, Workload, uneven};
use crate::model::Effects;
use crate::wallets::Call;

const LOCKERS: usize = 0;
const ROWS: u64 = 4_096;

pub(super) struct Contended {
    address: Address,
    scale: Scale,
    swap: Abi,
    swapped: Abi,
}

impl Contended {
    pub fn new(address: Address, scale: Scale) -> Self {
        let (swap, swapped) =
            (Abi::of("swap(uint64,uint64,uint64)"), Abi::of("Swapped(uint64,uint64)"));
        Self { address, scale, swap, swapped }
    }
}

impl Workload for Contended {
    fn contracts(&self) -> Vec<(Address, &'static str)> {
        vec![(self.address, bytecode!("Lockers"))]
    }

    fn tables(&self) -> Vec<Table> {
        let noise = self.scale.noise(1);
        let half_empty = move |row| [noise.money(row) * (row % 2), 0, 0, 0];
        vec![Table::by_id(self.address, 0, ROWS, half_empty)]
    }

    fn draw(&self, payment: Payment, _: u16, random: &mut SmallRng) -> Payment {
        Payment { targets: [(); 2].map(|()| uneven(ROWS, random) as u32), ..payment }
    }

    fn call(&self, payment: &Payment) -> Call {
        let [first, second] = payment.targets.map(u64::from);
        self.swap.call(self.address, &[first + 1, second + 1, payment.amount.into()].map(word))
    }

    fn apply(&self, payment: &Payment, effects: &mut Effects) {
        let [first, second] = payment.targets.map(u64::from);
        let [held, other] = [first, second].map(|row| effects.edit(LOCKERS, row)[0]);
        effects.log(self.address, &[self.swapped.0], &[held, other]);
        if held == 0 {
            effects.credit(LOCKERS, first, payment.amount.into());
        } else {
            effects.debit(LOCKERS, first, held);
            effects.credit(LOCKERS, second, held);
        }
    }
}
