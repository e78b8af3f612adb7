//! `checkout`: contracts/Checkout.sol behind a proxy, with its directory and contracts/Stablecoin.sol.
//!
//! The card names a budget and a loyalty account. The terminal names a merchant, who names the
//! account that is paid. Every payment that succeeds creates its order, and adds to the scheme's
//! totals and its treasury. About 3.5% revert, at five places in three contracts.

use alloy_primitives::{Address, B256};
use rand::RngExt;
use rand::rngs::SmallRng;

use super::solidity::{Abi, IMPLEMENTATION, after_address, bytecode, entry, fields, word};
use super::{LIMIT, Noise, Payment, Scale, Senders, Table, Workload, mostly_even};
use crate::model::Effects;
use crate::wallets::Call;

const CARDS: usize = 0;
const BUDGETS: usize = 1;
const ORDERS: usize = 2;
const SALES: usize = 3;
const POINTS: usize = 4;
const DAYS: usize = 5;
const TOTALS: usize = 6;
const TERMINALS: usize = 7;
const MERCHANTS: usize = 8;
const PAYERS: usize = 9;
const ALLOWANCES: usize = 10;
const PAYOUTS: usize = 11;
const TREASURY: usize = 12;

const DAY: u64 = 86_400;
/// Before any run, and long after any.
const PAST: u64 = 1_700_000_000;
const FUTURE: u64 = 1 << 33;
const GAS: u64 = 400_000;

pub(super) struct Checkout {
    proxy: Address,
    scale: Scale,
    cards_each: u64,
    /// Of each of the merchants' four tables.
    merchants: u64,
    payouts: Noise,
    pay: Abi,
    paid: Abi,
    transferred: Abi,
}

impl Checkout {
    pub fn new(proxy: Address, scale: Scale) -> Self {
        let cards_each = scale.each_wallet(8);
        Self {
            proxy,
            cards_each,
            merchants: scale.rows_left(2 + 3 * cards_each, 4),
            payouts: scale.noise(20),
            scale,
            pay: Abi::of("pay(uint256,uint64,uint64,uint32)"),
            paid: Abi::of("Paid(uint256,address,uint64,uint64,uint64,uint64,uint64)"),
            transferred: Abi::of("Transfer(address,address,uint256)"),
        }
    }

    /// The scheme's code, the directory, the token and the treasury.
    fn behind_proxy(&self) -> [Address; 4] {
        [1, 2, 3, 4].map(|number| self.proxy ^ Address::with_last_byte(number))
    }

    /// The orders that the genesis holds as paid.
    fn old_orders(&self) -> u64 {
        self.merchants.div_ceil(64)
    }
}

impl Workload for Checkout {
    fn contracts(&self) -> Vec<(Address, &'static str)> {
        let [scheme, directory, token, _] = self.behind_proxy();
        vec![
            (self.proxy, bytecode!("Proxy")),
            (scheme, bytecode!("Checkout")),
            (directory, bytecode!("Directory")),
            (token, bytecode!("Stablecoin")),
        ]
    }

    fn tables(&self) -> Vec<Table> {
        let [scheme, directory, token, treasury] = self.behind_proxy();
        let (proxy, scale, payouts) = (self.proxy, &self.scale, self.payouts);
        let (cards, merchants, old) =
            (self.cards_each * scale.wallet_count(), self.merchants, self.old_orders());
        let [a, b, c, d, e, f, g, h] = [1, 2, 3, 4, 5, 6, 7, 8].map(|it| scale.noise(it));
        let card = move |row| {
            [a.link(row, cards) + 1, b.link(row, cards) + 1, FUTURE, a.one_in(100, row).into()]
        };
        let budget = move |row| {
            let limit = if c.one_in(64, row) { 5_000 } else { (1 << 26) + (c.at(row) >> 38) };
            [limit, b.at(row) % limit, PAST, 0]
        };
        let order = move |row| match row < old {
            true => after_address(d.address(row), 1_000, PAST),
            false => [0; 4],
        };
        let terminal =
            move |row| [e.link(row, merchants) + 1, LIMIT, e.at(row), (!e.one_in(150, row)).into()];
        let merchant = move |row| {
            after_address(payouts.address(row), 20 + (f.at(row) % 280) as u32, f.at(row) >> 50)
        };
        let wallets = scale.clone();
        let allowance =
            move |row| entry(entry(word(1), wallets.address(row as u32)), proxy.into_word());
        let allowed = move |row| [if g.one_in(200, row) { 100 } else { g.money(row) }, 0, 0, 0];
        let pointer = |slot, to: Address| Table::single(proxy, slot, fields(to.into_word()));
        vec![
            Table::by_wallet_and_number(proxy, 5, scale, self.cards_each, card),
            Table::by_id(proxy, 6, cards, budget),
            Table::by_id(proxy, 7, old, order),
            Table::by_id(proxy, 8, merchants, move |row| {
                [h.at(row) >> 30, h.at(row) >> 37, h.at(row) >> 42, 0]
            }),
            Table::by_id(proxy, 9, cards, move |row| [1 + (d.at(row) >> 44), 0, 0, 0]),
            Table::new(proxy, 0, |day| entry(word(10), word(day)), |_| [0; 4]),
            Table::single(proxy, word(4), [1 << 40, 1 << 33, 1 << 28, 0]),
            Table::by_id(directory, 0, merchants, terminal),
            Table::by_id(directory, 1, merchants, merchant),
            Table::balances(token, scale),
            Table::new(token, scale.wallet_count(), allowance, allowed),
            Table::by_address(token, 0, merchants, payouts),
            Table::single(token, entry(word(0), treasury.into_word()), [1 << 33, 0, 0, 0]),
            Table::single(token, word(3), fields(treasury.into_word())),
            pointer(IMPLEMENTATION, scheme),
            pointer(word(0), token),
            pointer(word(1), directory),
            pointer(word(2), treasury),
            Table::single(proxy, word(3), [1, 0, 0, 0]),
        ]
    }

    fn senders(&self) -> Senders {
        Senders::Crowd
    }

    fn may_revert(&self) -> bool {
        true
    }

    fn draw(&self, payment: Payment, _: u16, random: &mut SmallRng) -> Payment {
        let reference = match random.random_ratio(1, 200) {
            true => random.random_range(0..self.old_orders()),
            false => random.random_range(1 << 32..u64::MAX),
        };
        let targets =
            [random.random_range(0..self.cards_each), mostly_even(self.merchants, random)];
        Payment { targets: targets.map(|row| row as u32), reference, ..payment }
    }

    fn call(&self, payment: &Payment) -> Call {
        let [card, terminal] = payment.targets.map(u64::from);
        let arguments = [payment.reference + 1, card, terminal + 1, payment.amount.into()];
        Call { gas: GAS, ..self.pay.call(self.proxy, &arguments.map(word)) }
    }

    fn apply(&self, payment: &Payment, effects: &mut Effects) {
        let [card, terminal] = payment.targets.map(u64::from);
        let (sender, amount, now) =
            (payment.sender.into(), payment.amount.into(), effects.block().time);
        let [budget, member, expires, frozen] = effects.get(CARDS, sender * self.cards_each + card);
        let [limit, used, updated, _] = effects.get(BUDGETS, budget - 1);
        let used = used.saturating_sub((now - updated) * limit / DAY) + amount;
        let [merchant, ceiling, _, active] = effects.get(TERMINALS, terminal);
        if effects.get(ORDERS, payment.reference) != [0; 4]
            || frozen == 1
            || expires < now
            || used > limit
            || active == 0
            || amount > ceiling
            || amount > effects.get(ALLOWANCES, sender)[0]
            || amount > effects.get(PAYERS, sender)[0]
        {
            return effects.revert();
        }

        let [_, _, token, treasury] = self.behind_proxy();
        let payer = self.scale.address(payment.sender);
        let fee = amount * (effects.get(MERCHANTS, merchant - 1)[2] >> 32) / 10_000;
        let mut collect = |table, row, to: B256, amount| {
            effects.debit(ALLOWANCES, sender, amount);
            effects.debit(PAYERS, sender, amount);
            effects.credit(table, row, amount);
            effects.log(token, &[self.transferred.0, payer, to], &[amount]);
        };
        collect(PAYOUTS, merchant - 1, self.payouts.address(merchant - 1), amount - fee);
        if fee > 0 {
            collect(TREASURY, 0, treasury.into_word(), fee);
        }

        *effects.edit(BUDGETS, budget - 1) = [limit, used, now, 0];
        *effects.edit(ORDERS, payment.reference) = after_address(payer, amount as u32, now);
        let [_, number] = [(SALES, merchant - 1), (TOTALS, 0)].map(|(table, row)| {
            let [volume, fees, count, _] = effects.edit(table, row);
            (*volume, *fees, *count) = (*volume + amount, *fees + fee, *count + 1);
            *count
        });
        effects.credit(DAYS, now / DAY, amount);
        let points = effects.credit(POINTS, member - 1, 1 + amount / 100);
        let topics = [self.paid.0, word(payment.reference + 1), payer, word(merchant)];
        effects.log(self.proxy, &topics, &[amount, limit - used, points, number]);
    }
}
