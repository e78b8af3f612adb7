//! `till`, and the serial and slow calls that share its total: contracts/Till.sol.

use alloy_primitives::{Address, keccak256};
use rand::rngs::SmallRng;

use super::burden::{GAS_MAX, SIGNED};
use super::solidity::{Abi, bytecode, fields, word};
use super::{Kind, Payment, Scale, Senders, Table, Workload};
use crate::model::Effects;
use crate::wallets::Call;

/// A payment's method is its place here.
pub(super) const METHODS: [Kind; 6] =
    [Kind::Till, Kind::Queue, Kind::Hashing, Kind::SlowTotal, Kind::SlowNumber, Kind::Slowest];

const TOTAL: usize = 0;
const HEAD: usize = 1;
const NEXT: usize = 2;
/// The queue is a ring.
const LINKS_MAX: u64 = 500_000;

pub(super) struct Till {
    address: Address,
    links: u64,
    pay: Abi,
    pop: Abi,
    ponder: Abi,
    taken: Abi,
}

#[derive(Clone, Copy)]
enum Seed {
    Amount,
    Total,
    Number,
}

struct Pondering {
    from: Seed,
    rounds: u64,
    checks: u64,
    gas: u64,
}

fn pondering(payment: &Payment) -> Option<Pondering> {
    let (from, rounds, checks, gas) = match METHODS[usize::from(payment.method)] {
        Kind::Hashing => (Seed::Amount, 12_000, 0, 1_500_000),
        Kind::SlowTotal => (Seed::Total, 150_000, 0, GAS_MAX),
        Kind::SlowNumber => (Seed::Number, 150_000, 0, GAS_MAX),
        Kind::Slowest => (Seed::Total, 1, 2_300, GAS_MAX),
        _ => return None,
    };
    Some(Pondering { from, rounds, checks, gas })
}

fn pops(payment: &Payment) -> bool {
    METHODS[usize::from(payment.method)] == Kind::Queue
}

impl Till {
    pub fn new(address: Address, scale: Scale) -> Self {
        Self {
            address,
            links: scale.slots.min(LINKS_MAX),
            pay: Abi::of("pay(uint256)"),
            pop: Abi::of("pop(uint256)"),
            ponder: Abi::of("ponder(uint256,uint8,uint256,uint256,bytes32[5])"),
            taken: Abi::of("Taken(uint256)"),
        }
    }
}

impl Workload for Till {
    fn contracts(&self) -> Vec<(Address, &'static str)> {
        vec![(self.address, bytecode!("Till"))]
    }

    fn tables(&self) -> Vec<Table> {
        let links = self.links;
        vec![
            Table::single(self.address, word(0), [1, 0, 0, 0]),
            Table::single(self.address, word(1), [1, 0, 0, 0]),
            Table::by_id(self.address, 2, links, move |row| [(row + 1) % links + 1, 0, 0, 0]),
        ]
    }

    fn senders(&self) -> Senders {
        Senders::Crowd
    }

    fn draw(&self, payment: Payment, _: u16, _: &mut SmallRng) -> Payment {
        payment
    }

    fn call(&self, payment: &Payment) -> Call {
        let amount = payment.amount.into();
        let Some(Pondering { from, rounds, checks, gas }) = pondering(payment) else {
            let function = if pops(payment) { self.pop } else { self.pay };
            return function.call(self.address, &[word(amount)]);
        };
        let arguments = [&[amount, from as u64, rounds, checks].map(word)[..], &SIGNED].concat();
        Call { gas, ..self.ponder.call(self.address, &arguments) }
    }

    fn apply(&self, payment: &Payment, effects: &mut Effects) {
        let amount = u64::from(payment.amount);
        let result = if let Some(Pondering { from, rounds, .. }) = pondering(payment) {
            let seed = match from {
                Seed::Amount => amount,
                Seed::Total => effects.credit(TOTAL, 0, amount) - amount,
                Seed::Number => effects.block().number,
            };
            fields((0..rounds).fold(word(seed), |seed, _| keccak256(seed)))[0]
        } else if pops(payment) {
            effects.credit(TOTAL, 0, amount);
            let next = effects.get(NEXT, effects.get(HEAD, 0)[0] - 1);
            *effects.edit(HEAD, 0) = next;
            next[0]
        } else {
            effects.credit(TOTAL, 0, amount);
            amount
        };
        effects.log(self.address, &[self.taken.0], &[result]);
    }
}
