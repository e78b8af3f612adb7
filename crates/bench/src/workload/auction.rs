//! `auction`: contracts/Auction.sol.
//!
//! Each of four counters picks the next lot, which names its seller's account. A tenth of the bids
//! are below the lot's reserve: they revert, and the next bid meets the same lot. So which slots a
//! bid needs depends on how every bid before it ended.

use alloy_primitives::Address;
use rand::RngExt;
use rand::rngs::SmallRng;

use super::solidity::{Abi, after_address, bytecode, entry, word};
use super::{Noise, Payment, Scale, Senders, Table, Workload, mostly_even};
use crate::model::Effects;
use crate::wallets::Call;

const BALANCES: usize = 0;
const HALLS: usize = 1;
const LOTS: usize = 2;
const SELLERS: usize = 3;
const PADDLES: usize = 4;
const CREDIT_LINES: usize = 5;
const BROKERS: usize = 6;
const COMMISSIONS: usize = 7;
const PURCHASES: usize = 8;

/// A bid's hall is one of these, so the first gets four times the last one's.
const HALL_DRAWS: [u8; 10] = [0, 0, 0, 0, 1, 1, 1, 2, 2, 3];
const HALL_COUNT: u64 = 4;
/// Reserves are even up to this and bids up to 10,000, so that one bid in ten fails.
const RESERVE_MAX: u64 = 1_930;

pub(super) struct Auction {
    address: Address,
    scale: Scale,
    paddles_each: u64,
    /// Of the lots, the sellers, the brokers and their accounts.
    rows: u64,
    sellers: Noise,
    bid: Abi,
    sold: Abi,
}

impl Auction {
    pub fn new(address: Address, scale: Scale) -> Self {
        let paddles_each = scale.each_wallet(8);
        Self {
            address,
            paddles_each,
            rows: scale.rows_left(1 + 3 * paddles_each, 4).next_multiple_of(HALL_COUNT),
            sellers: scale.noise(20),
            scale,
            bid: Abi::of("bid(uint64,uint64,uint64,uint64)"),
            sold: Abi::of("Sold(uint64,address,address,uint64,uint64,uint256)"),
        }
    }
}

impl Workload for Auction {
    fn contracts(&self) -> Vec<(Address, &'static str)> {
        vec![(self.address, bytecode!("Auction"))]
    }

    fn tables(&self) -> Vec<Table> {
        let Self { address, rows, sellers, paddles_each, ref scale, .. } = *self;
        let (lots, paddles) = (rows / HALL_COUNT, paddles_each * scale.wallet_count());
        let [a, b, c, d, brokers] = [1, 2, 3, 4, 21].map(|purpose| scale.noise(purpose));
        let lot_slot = move |row| entry(entry(word(2), word(row / lots + 1)), word(row % lots));
        let lot = move |row| {
            after_address(sellers.address(row), (a.at(row) % RESERVE_MAX) as u32, a.at(row) >> 51)
        };
        let broker = move |row| {
            after_address(brokers.address(row), (d.at(row) % 500) as u32, d.at(row) >> 32)
        };
        vec![
            Table::balances(address, scale),
            Table::by_id(address, 1, HALL_COUNT, move |row| [b.at(row) >> 32, lots, 1 << 40, 0]),
            Table::new(address, rows, lot_slot, lot),
            Table::by_address(address, 3, rows, sellers),
            Table::by_wallet_and_number(address, 4, scale, paddles_each, move |row| {
                b.record(row, paddles)
            }),
            Table::by_id(address, 5, paddles, move |row| [c.money(row), 0, 0, 0]),
            Table::by_id(address, 6, rows, broker),
            Table::by_address(address, 3, rows, brokers),
            Table::by_id(address, 7, paddles, move |row| [1 + (d.at(row) >> 54), 0, 0, 0]),
        ]
    }

    fn senders(&self) -> Senders {
        Senders::Crowd
    }

    fn may_revert(&self) -> bool {
        true
    }

    fn draw(&self, payment: Payment, _: u16, random: &mut SmallRng) -> Payment {
        let method = HALL_DRAWS[random.random_range(0..HALL_DRAWS.len())];
        let targets = [random.random_range(0..self.paddles_each), mostly_even(self.rows, random)];
        Payment { method, targets: targets.map(|row| row as u32), ..payment }
    }

    fn call(&self, payment: &Payment) -> Call {
        let [paddle, broker] = payment.targets.map(u64::from);
        let arguments = [u64::from(payment.method) + 1, paddle, broker + 1, payment.amount.into()];
        self.bid.call(self.address, &arguments.map(word))
    }

    fn apply(&self, payment: &Payment, effects: &mut Effects) {
        let [paddle, broker] = payment.targets.map(u64::from);
        let (sender, hall, price) =
            (u64::from(payment.sender), u64::from(payment.method), u64::from(payment.amount));
        let [sold, lots, turnover, _] = effects.get(HALLS, hall);
        let lot = hall * lots + sold % lots;
        if price < effects.get(LOTS, lot)[2] >> 32 {
            return effects.revert();
        }
        effects.debit(BALANCES, sender, price);
        let line = effects.get(PADDLES, sender * self.paddles_each + paddle)[0] - 1;
        effects.debit(CREDIT_LINES, line, price);
        effects.credit(PURCHASES, line, 1);
        let commission = price * (effects.get(BROKERS, broker)[2] >> 32) / 10_000;
        effects.credit(COMMISSIONS, broker, commission);
        *effects.edit(HALLS, hall) = [sold + 1, lots, turnover + price, 0];
        effects.edit(LOTS, lot)[3] = price;
        let proceeds = effects.credit(SELLERS, lot, price - commission);
        let buyer = self.scale.address(payment.sender);
        let topics = [self.sold.0, word(hall + 1), buyer, self.sellers.address(lot)];
        effects.log(self.address, &topics, &[sold % lots, price, proceeds]);
    }
}
