//! `vesting`: OpenZeppelin 4.9.6's VestingWallet, as published on npm, paying out its token.
//!
//! Each wallet pays one beneficiary by the second, as a salary or a merchant's reserve is paid. The
//! beneficiary and the dates are immutables, so no two wallets have the same code. Anyone may have a
//! wallet release what is due. One payment in five adds to a wallet's funds instead.

use alloy_primitives::Address;
use rand::RngExt;
use rand::rngs::SmallRng;

use super::solidity::{Abi, entry, word};
use super::{Noise, Payment, Scale, Senders, Table, Workload, mostly_even};
use crate::model::Effects;
use crate::published::{self, OPENZEPPELIN, Published};
use crate::wallets::Call;

/// Each has a row for every wallet that vests, but the last, which has the senders' balances.
const HELD: usize = 0;
const RELEASED: usize = 1;
const PAID: usize = 2;
const SENDERS: usize = 3;

const RELEASE: u8 = 0;
const FUND: u8 = 1;
/// A wallet, with its 2.9 KB of code, takes as much room as this many slots.
const SLOTS_EACH: u64 = 58;
const YEAR: u64 = 365 * 86_400;
/// State may not depend on when it is made, so schedules start in 2020 to 2023 and run for decades.
const FIRST_START: u64 = 50 * YEAR;

#[derive(Clone)]
pub(super) struct Vesting {
    token: Address,
    scale: Scale,
    count: u64,
    wallets: Noise,
    beneficiaries: Noise,
    dates: Noise,
    release: Abi,
    transfer: Abi,
    released: Abi,
    transferred: Abi,
}

impl Vesting {
    pub fn new(token: Address, scale: Scale) -> Self {
        Self {
            token,
            count: scale.rows_left(1, SLOTS_EACH),
            wallets: scale.noise(80),
            beneficiaries: scale.noise(81),
            dates: scale.noise(82),
            scale,
            release: Abi::of("release(address)"),
            transfer: Abi::of("transfer(address,uint256)"),
            released: Abi::of("ERC20Released(address,uint256)"),
            transferred: Abi::of("Transfer(address,address,uint256)"),
        }
    }

    fn wallet(&self, row: u64) -> Address {
        Address::from_word(self.wallets.address(row))
    }

    /// Its start and its duration. One in 20 has ended, and one in 50 has yet to start.
    fn schedule(&self, row: u64) -> (u64, u64) {
        let [kind, start, duration] = [0, 1, 2].map(|part| self.dates.at(3 * row + part));
        let start = FIRST_START + start % (4 * YEAR);
        match kind % 100 {
            0..5 => (start, YEAR),
            5..7 => (start + 100 * YEAR, YEAR),
            _ => (start, 30 * YEAR + duration % (10 * YEAR)),
        }
    }
}

impl Workload for Vesting {
    fn contracts(&self) -> Vec<(Address, &'static str)> {
        Vec::new()
    }

    fn published(&self) -> Vec<Published> {
        let (it, again) = (self.clone(), self.clone());
        let own_immutables = move |row| {
            let (start, duration) = it.schedule(row);
            vec![
                (&[0x158, 0x2f1, 0x40a][..], it.beneficiaries.address(row)),
                (&[0x46a], word(start)),
                (&[0xee, 0x4ce, 0x523], word(duration)),
            ]
        };
        let wallets = Published {
            count: self.count,
            address: Box::new(move |row| again.wallet(row)),
            own_immutables: Box::new(own_immutables),
            ..OPENZEPPELIN.at("build/contracts/VestingWallet.json", Address::ZERO)
        };
        vec![published::token(self.token), wallets]
    }

    fn tables(&self) -> Vec<Table> {
        let Self { token, count, wallets, beneficiaries, .. } = *self;
        let (it, slot, money) =
            (self.clone(), entry(word(1), token.into_word()), self.scale.noise(0));
        let released = Table {
            contract: Box::new(move |row| it.wallet(row)),
            rows_each: 1,
            rows: count,
            slot: Box::new(move |_| slot),
            // Less than was due by 2025. One that has not started has released nothing.
            initial: {
                let it = self.clone();
                let has_started = move |row| it.schedule(row).0 < FIRST_START + 4 * YEAR;
                Box::new(move |row| {
                    [(wallets.money(row) >> 7) * u64::from(has_started(row)), 0, 0, 0]
                })
            },
        };
        vec![
            Table::by_address(token, 2, count, wallets),
            released,
            Table::by_address(token, 2, count, beneficiaries),
            Table::by_wallet(token, 2, &self.scale, move |row| [money.money(row), 0, 0, 0]),
        ]
    }

    fn senders(&self) -> Senders {
        Senders::Crowd
    }

    fn draw(&self, payment: Payment, _: u16, random: &mut SmallRng) -> Payment {
        let method = if random.random_ratio(1, 5) { FUND } else { RELEASE };
        Payment { method, targets: [mostly_even(self.count, random) as u32, 0], ..payment }
    }

    fn call(&self, payment: &Payment) -> Call {
        let wallet = self.wallet(payment.targets[0].into());
        match payment.method {
            FUND => {
                self.transfer.call(self.token, &[wallet.into_word(), word(payment.amount.into())])
            }
            _ => self.release.call(wallet, &[self.token.into_word()]),
        }
    }

    fn apply(&self, payment: &Payment, effects: &mut Effects) {
        let row = payment.targets[0].into();
        let wallet = self.wallet(row);
        if payment.method == FUND {
            let (payer, amount) = (self.scale.address(payment.sender), payment.amount.into());
            effects.debit(SENDERS, payment.sender.into(), amount);
            effects.credit(HELD, row, amount);
            let topics = [self.transferred.0, payer, wallet.into_word()];
            return effects.log(self.token, &topics, &[amount]);
        }
        let (start, duration) = self.schedule(row);
        let released = effects.get(RELEASED, row)[0];
        let total = u128::from(effects.get(HELD, row)[0] + released);
        let passed = effects.block().time.saturating_sub(start).min(duration);
        let due = (total * u128::from(passed) / u128::from(duration)) as u64 - released;
        effects.credit(RELEASED, row, due);
        effects.log(wallet, &[self.released.0, self.token.into_word()], &[due]);
        effects.debit(HELD, row, due);
        effects.credit(PAID, row, due);
        let topics = [self.transferred.0, wallet.into_word(), self.beneficiaries.address(row)];
        effects.log(self.token, &topics, &[due]);
    }
}
