//! `heavy`: contracts/Cards.sol. Eight tables of equal size, in two chains of four.

use alloy_primitives::Address;
use rand::RngExt;
use rand::rngs::SmallRng;

use super::solidity::{Abi, IMPLEMENTATION, bytecode, fields, word};
use super::{Payment, Scale, Table, Workload, uneven};
use crate::model::Effects;
use crate::wallets::Call;

const BALANCES: usize = 0;
const ISSUER_CHAIN: [usize; 3] = [1, 2, 3];
const BUDGETS: usize = 4;
const ACQUIRER_CHAIN: [usize; 3] = [5, 6, 7];
const TILLS: usize = 8;

pub(super) struct Heavy {
    proxy: Address,
    scale: Scale,
    cards_each: u64,
    charge: Abi,
    charged: Abi,
}

impl Heavy {
    pub fn new(proxy: Address, scale: Scale) -> Self {
        Self {
            proxy,
            cards_each: (scale.rows_each(8) / scale.wallet_count()).max(1),
            scale,
            charge: Abi::of("charge(uint64,uint64,uint64)"),
            charged: Abi::of("Charged(address,uint64,uint64,uint64)"),
        }
    }

    fn rows(&self) -> u64 {
        self.cards_each * self.scale.wallet_count()
    }

    /// The processor, the issuers and the acquirers.
    fn behind_proxy(&self) -> [Address; 3] {
        [1, 2, 3].map(|number| self.proxy ^ Address::with_last_byte(number))
    }
}

impl Workload for Heavy {
    fn contracts(&self) -> Vec<(Address, &'static str)> {
        let [processor, issuers, acquirers] = self.behind_proxy();
        vec![
            (self.proxy, bytecode!("Proxy")),
            (processor, bytecode!("Processor")),
            (issuers, bytecode!("Issuers")),
            (acquirers, bytecode!("Acquirers")),
        ]
    }

    fn tables(&self) -> Vec<Table> {
        let [processor, issuers, acquirers] = self.behind_proxy();
        let rows = self.rows();
        let links = |purpose| {
            let noise = self.scale.noise(purpose);
            move |row| noise.record(row, rows)
        };
        let money = |purpose| {
            let noise = self.scale.noise(purpose);
            move |row| [noise.money(row), 0, 0, 0]
        };
        let pointer = |slot, to: Address| Table::single(self.proxy, slot, fields(to.into_word()));
        vec![
            Table::balances(self.proxy, &self.scale),
            Table::by_wallet_and_number(issuers, 0, &self.scale, self.cards_each, links(1)),
            Table::by_id(issuers, 1, rows, links(2)),
            Table::by_id(issuers, 2, rows, links(3)),
            Table::by_id(self.proxy, 1, rows, money(4)),
            Table::by_id(acquirers, 0, rows, links(5)),
            Table::by_id(acquirers, 1, rows, links(6)),
            Table::by_id(acquirers, 2, rows, links(7)),
            Table::by_id(self.proxy, 2, rows, money(8)),
            pointer(IMPLEMENTATION, processor),
            pointer(word(3), issuers),
            pointer(word(4), acquirers),
        ]
    }

    fn draw(&self, payment: Payment, _: u16, random: &mut SmallRng) -> Payment {
        let targets = [random.random_range(0..self.cards_each), uneven(self.rows(), random)];
        Payment { targets: targets.map(|row| row as u32), ..payment }
    }

    fn call(&self, payment: &Payment) -> Call {
        let [card, terminal] = payment.targets.map(u64::from);
        self.charge.call(self.proxy, &[card, terminal + 1, payment.amount.into()].map(word))
    }

    fn apply(&self, payment: &Payment, effects: &mut Effects) {
        let [card, terminal] = payment.targets.map(u64::from);
        let (sender, amount) = (u64::from(payment.sender), payment.amount.into());
        let follow = |row, table| effects.get(table, row)[0] - 1;
        let budget = ISSUER_CHAIN.into_iter().fold(sender * self.cards_each + card, follow);
        let till = ACQUIRER_CHAIN.into_iter().fold(terminal, follow);
        effects.debit(BALANCES, sender, amount);
        effects.debit(BUDGETS, budget, amount);
        let balance = effects.credit(TILLS, till, amount);
        let topics = [self.charged.0, self.scale.address(payment.sender), word(till + 1)];
        effects.log(self.proxy, &topics, &[amount, balance]);
    }
}
