//! `hot` and `hot-chain`: contracts/Pools.sol.

use alloy_primitives::{Address, B256, U256, keccak256};
use rand::RngExt;
use rand::rngs::SmallRng;

use super::solidity::{Abi, bytecode, fields, word};
use super::{Payment, Scale, Table, Workload, uneven};
use crate::model::Effects;
use crate::wallets::Call;

const BALANCES: usize = 0;
const CURSOR: usize = 1;
const POOLS: usize = 3;
const ROUTES: usize = 4;
const DEPOSIT: u8 = 0;
const SEND: u8 = 1;

pub(super) struct Hot {
    address: Address,
    scale: Scale,
    routed: bool,
    pools: u64,
    deposit: Abi,
    deposited: Abi,
    send: Abi,
    sent: Abi,
}

impl Hot {
    pub fn new(address: Address, scale: Scale, routed: bool) -> Self {
        Self {
            address,
            routed,
            pools: scale.rows_each(if routed { 2 } else { 1 }),
            scale,
            deposit: Abi::of(if routed { "depositRouted(uint64)" } else { "deposit(uint64)" }),
            deposited: Abi::of("Deposited(address,uint64,uint64,uint64)"),
            send: Abi::of("send(address,uint64)"),
            sent: Abi::of("Sent(address,address,uint64)"),
        }
    }
}

impl Workload for Hot {
    fn contracts(&self) -> Vec<(Address, &'static str)> {
        vec![(self.address, bytecode!("Pools"))]
    }

    fn tables(&self) -> Vec<Table> {
        let [cursor, pool, route] = [1, 2, 3].map(|purpose| self.scale.noise(purpose));
        let pools = self.pools;
        let routes = if self.routed { pools } else { 0 };
        vec![
            Table::balances(self.address, &self.scale),
            Table::single(self.address, word(1), [0, 1, 2, 3].map(|field| cursor.at(field))),
            Table::single(self.address, word(2), [pools, 0, 0, 0]),
            Table::by_id(self.address, 3, pools, move |row| [pool.money(row), 1, 0, 0]),
            Table::by_id(self.address, 4, routes, move |row| [route.link(row, pools) + 1, 0, 0, 0]),
        ]
    }

    fn draw(&self, payment: Payment, _: u16, random: &mut SmallRng) -> Payment {
        let method = if random.random_ratio(9, 10) { DEPOSIT } else { SEND };
        let to = uneven(self.scale.wallet_count(), random) as u32;
        Payment { method, targets: [to, 0], ..payment }
    }

    fn call(&self, payment: &Payment) -> Call {
        let amount = word(payment.amount.into());
        match payment.method {
            SEND => self.send.call(self.address, &[self.scale.address(payment.targets[0]), amount]),
            _ => self.deposit.call(self.address, &[amount]),
        }
    }

    fn apply(&self, payment: &Payment, effects: &mut Effects) {
        let (from, amount) = (self.scale.address(payment.sender), payment.amount.into());
        effects.debit(BALANCES, payment.sender.into(), amount);
        if payment.method == SEND {
            let to = payment.targets[0];
            effects.credit(BALANCES, to.into(), amount);
            let topics = [self.sent.0, from, self.scale.address(to)];
            return effects.log(self.address, &topics, &[amount]);
        }
        let cursor = effects.edit(CURSOR, 0);
        let stirred = [B256::from(U256::from_limbs(*cursor)), from, word(amount)];
        *cursor = fields(keccak256(stirred.map(|word| word.0).as_flattened()));
        let mut pool = cursor[0] % self.pools;
        if self.routed {
            pool = effects.get(ROUTES, pool)[0] - 1;
        }
        effects.edit(POOLS, pool)[1] += 1;
        let balance = effects.credit(POOLS, pool, amount);
        effects.log(self.address, &[self.deposited.0, from, word(pool + 1)], &[amount, balance]);
    }
}
