//! `banks`: contracts/Clearing.sol. Customers create holds, and a few dozen banks close them.
//!
//! A bank acts 10 to 400 ms after the hold fell due, whether or not it has been applied. Its call
//! reverts if it comes first, or if the hold was declined or refused.

use alloy_primitives::{Address, U256};
use rand::RngExt;
use rand::rngs::SmallRng;

use super::solidity::{Abi, after_address, bytecode, entry, word};
use super::{LIMIT, Payment, Scale, Senders, Table, Workload, mostly_even};
use crate::model::Effects;
use crate::wallets::Call;

const MEMBERS: usize = 0;
const CARDS: usize = 1;
const ACCOUNTS: usize = 2;
const POLICIES: usize = 3;
const TERMINALS: usize = 4;
/// A hold takes two slots: its bank, amount and status, and then its account, merchant and expiry.
const HOLDS: usize = 5;
const HOLD_DETAILS: usize = 6;
const MERCHANTS: usize = 7;
const TARIFFS: usize = 8;
const TILLS: usize = 9;
const STATEMENTS: usize = 10;

const AUTHORIZE: u8 = 0;
const CAPTURE: u8 = 1;
const RELEASE: u8 = 2;

const OPEN: u64 = 1;
const CAPTURED: u64 = 2;
const RELEASED: u64 = 3;
/// Accounts share these. The first declines most payments.
const POLICY_COUNT: u64 = 100;
const HOLD_SECONDS: u64 = 7 * 86_400;

pub(super) struct Banks {
    address: Address,
    scale: Scale,
    cards_each: u64,
    /// Of each of the merchants' four tables.
    merchants: u64,
    /// By method.
    functions: [Abi; 3],
    events: [Abi; 3],
}

impl Banks {
    pub fn new(address: Address, scale: Scale) -> Self {
        let cards_each = scale.each_wallet(8);
        let functions = [
            "authorize(uint256,uint64,uint64,address,uint32)",
            "capture(uint256,uint32)",
            "release(uint256)",
        ];
        let events = [
            "Held(uint256,address,address,uint64,uint64)",
            "Captured(uint256,address,uint64,uint64,uint64)",
            "Released(uint256,address,uint64)",
        ];
        Self {
            address,
            cards_each,
            merchants: scale.rows_left(1 + 3 * cards_each, 4),
            scale,
            functions: functions.map(Abi::of),
            events: events.map(Abi::of),
        }
    }

    fn card(&self, payment: &Payment) -> u64 {
        payment.reference % self.cards_each
    }

    fn authorize(&self, payment: &Payment, effects: &mut Effects) {
        let (id, sender, amount) = (payment.reference, payment.sender, payment.amount.into());
        let card = u64::from(sender) * self.cards_each + self.card(payment);
        let account = effects.get(CARDS, card)[0];
        let [available, held, policy, _] = effects.get(ACCOUNTS, account - 1);
        if effects.get(HOLDS, id)[3] != 0 || amount > effects.get(POLICIES, policy - 1)[0] {
            return effects.revert();
        }
        *effects.edit(ACCOUNTS, account - 1) = [available - amount, held + amount, policy, 0];
        effects.credit(MEMBERS, sender.into(), 1);
        let merchant = effects.get(TERMINALS, payment.targets[0].into())[0];
        let bank = self.scale.address(payment.targets[1]);
        *effects.edit(HOLDS, id) = after_address(bank, amount as u32, OPEN);
        *effects.edit(HOLD_DETAILS, id) =
            [account, merchant, effects.block().time + HOLD_SECONDS, 0];
        let topics = [self.events[0].0, word(id), self.scale.address(sender), bank];
        effects.log(self.address, &topics, &[amount, available - amount]);
    }

    fn close(&self, payment: &Payment, effects: &mut Effects) {
        let (id, bank) = (payment.reference, self.scale.address(payment.sender));
        let hold = effects.get(HOLDS, id);
        let [account, merchant, expires, _] = effects.get(HOLD_DETAILS, id);
        let (held, captures) = (hold[2] >> 32, payment.method == CAPTURE);
        let amount = if captures { payment.amount.into() } else { 0 };
        if hold != after_address(bank, held as u32, OPEN)
            || captures && (effects.block().time > expires || amount > held)
        {
            return effects.revert();
        }
        effects.edit(HOLDS, id)[3] = if captures { CAPTURED } else { RELEASED };
        effects.edit(ACCOUNTS, account - 1)[1] -= held;
        let available = effects.credit(ACCOUNTS, account - 1, held - amount);
        let topics = [self.events[usize::from(payment.method)].0, word(id), bank];
        if !captures {
            return effects.log(self.address, &topics, &[available]);
        }
        effects.credit(STATEMENTS, account - 1, amount);
        effects.edit(STATEMENTS, account - 1)[1] += 1;
        let [till, tariff, ..] = effects.get(MERCHANTS, merchant - 1);
        let [fixed_fee, fee_bps, ..] = effects.get(TARIFFS, tariff - 1);
        let fee = amount.min(fixed_fee + amount * fee_bps / 10_000);
        let till = effects.credit(TILLS, till - 1, amount - fee);
        let interchange = &mut effects.edit(MEMBERS, payment.sender.into())[1];
        *interchange += fee;
        let data = [amount, till, *interchange];
        effects.log(self.address, &topics, &data);
    }
}

impl Workload for Banks {
    fn contracts(&self) -> Vec<(Address, &'static str)> {
        vec![(self.address, bytecode!("Clearing"))]
    }

    fn tables(&self) -> Vec<Table> {
        let (address, scale, merchants) = (self.address, &self.scale, self.merchants);
        let cards = self.cards_each * scale.wallet_count();
        let [a, b, c, d, e, f, g, h] = [1, 2, 3, 4, 5, 6, 7, 8].map(|it| scale.noise(it));
        let card = move |row| a.record(row, cards);
        let policy = move |row| [if row == 0 { 1_000 } else { LIMIT + (c.at(row) >> 48) }, 0, 0, 0];
        let merchant = move |row| {
            [e.link(row, merchants) + 1, f.link(row, merchants) + 1, e.at(row), f.at(row)]
        };
        let hold = |offset: u64| {
            move |id| (U256::from_be_bytes(entry(word(5), word(id)).0) + U256::from(offset)).into()
        };
        vec![
            Table::by_wallet(address, 0, scale, move |row| [0, 0, 1 + (h.at(row) >> 34), 0]),
            Table::by_wallet_and_number(address, 1, scale, self.cards_each, card),
            Table::by_id(address, 2, cards, move |row| {
                [b.money(row), 0, (b.at(row) >> 8) % POLICY_COUNT + 1, 0]
            }),
            Table::by_id(address, 3, POLICY_COUNT, policy),
            Table::by_id(address, 4, merchants, move |row| d.record(row, merchants)),
            Table::new(address, 0, hold(0), |_| [0; 4]),
            Table::new(address, 0, hold(1), |_| [0; 4]),
            Table::by_id(address, 6, merchants, merchant),
            Table::by_id(address, 7, merchants, move |row| {
                [g.at(row) % 30, 20 + (g.at(row) >> 56), 0, 0]
            }),
            Table::by_id(address, 8, merchants, move |row| [g.money(row), 0, 0, 0]),
            Table::by_id(address, 9, cards, move |row| [h.money(row), h.at(row) >> 52, 0, 0]),
        ]
    }

    fn senders(&self) -> Senders {
        Senders::Answered { count: 36, soonest_us: 10_000, latest_us: 400_000 }
    }

    fn may_revert(&self) -> bool {
        true
    }

    fn draw(&self, payment: Payment, _: u16, random: &mut SmallRng) -> Payment {
        let targets = [mostly_even(self.merchants, random) as u32, payment.targets[1]];
        Payment { method: AUTHORIZE, targets, reference: random.random(), ..payment }
    }

    fn answer(&self, hold: &Payment, random: &mut SmallRng) -> Payment {
        let (method, amount) = match random.random_range(0..20) {
            0 => (RELEASE, 0),
            1..=3 => (CAPTURE, random.random_range(1..=hold.amount)),
            _ => (CAPTURE, hold.amount),
        };
        Payment { sender: hold.targets[1], method, amount, ..*hold }
    }

    fn call(&self, payment: &Payment) -> Call {
        let function = self.functions[usize::from(payment.method)];
        let (id, amount) = (word(payment.reference), word(payment.amount.into()));
        match payment.method {
            AUTHORIZE => {
                let terminal = word(u64::from(payment.targets[0]) + 1);
                let bank = self.scale.address(payment.targets[1]);
                function.call(self.address, &[id, word(self.card(payment)), terminal, bank, amount])
            }
            CAPTURE => function.call(self.address, &[id, amount]),
            _ => function.call(self.address, &[id]),
        }
    }

    fn apply(&self, payment: &Payment, effects: &mut Effects) {
        match payment.method {
            AUTHORIZE => self.authorize(payment, effects),
            _ => self.close(payment, effects),
        }
    }
}
