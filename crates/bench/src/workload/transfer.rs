//! `transfer`: contracts/Token.sol and the native coin.
//!
//! The token's holders are the wallets, then as many addresses without keys as make up the state.

use alloy_primitives::{Address, B256, Bytes, U256};
use rand::RngExt;
use rand::rngs::SmallRng;

use super::solidity::{Abi, bytecode, entry, word};
use super::{Payment, Scale, Table, Workload, uneven};
use crate::model::Effects;
use crate::wallets::Call;

const BALANCES: usize = 0;
const TOKEN: u8 = 0;
const NATIVE: u8 = 1;
/// Each holder's first balance.
const HOLDING: u64 = 1 << 60;

pub(super) struct Transfer {
    address: Address,
    scale: Scale,
    transfer: Abi,
    transferred: Abi,
}

impl Transfer {
    pub fn new(address: Address, scale: Scale) -> Self {
        Self {
            address,
            scale,
            transfer: Abi::of("transfer(address,uint256)"),
            transferred: Abi::of("Transfer(address,address,uint256)"),
        }
    }

    fn holders(&self) -> u64 {
        self.scale.slots.max(self.scale.wallet_count())
    }
}

fn holder(scale: &Scale, row: u64) -> B256 {
    if row < scale.wallet_count() {
        return scale.address(row as u32);
    }
    let [low, middle, high] = [1, 2, 3].map(|purpose| scale.noise(purpose).at(row));
    U256::from_limbs([low, middle, high >> 32, 0]).into()
}

impl Workload for Transfer {
    fn contracts(&self) -> Vec<(Address, &'static str)> {
        vec![(self.address, bytecode!("Token"))]
    }

    fn tables(&self) -> Vec<Table> {
        let scale = self.scale.clone();
        let slot = move |row| entry(word(0), holder(&scale, row));
        let supply = U256::from(HOLDING) * U256::from(self.holders());
        vec![
            Table::new(self.address, self.holders(), slot, |_| [HOLDING, 0, 0, 0]),
            Table::single(self.address, word(2), supply.into_limbs()),
        ]
    }

    fn draw(&self, payment: Payment, _: u16, random: &mut SmallRng) -> Payment {
        let (method, among) = match random.random_range(0..4) {
            0 => (TOKEN, self.holders()),
            1 => (TOKEN, self.scale.wallet_count()),
            _ => (NATIVE, self.scale.wallet_count()),
        };
        Payment { method, targets: [uneven(among, random) as u32, 0], ..payment }
    }

    fn call(&self, payment: &Payment) -> Call {
        let (to, amount) = (holder(&self.scale, payment.targets[0].into()), payment.amount.into());
        if payment.method == NATIVE {
            return Call {
                to: Address::from_word(to),
                value: amount,
                input: Bytes::new(),
                gas: 21_000,
            };
        }
        self.transfer.call(self.address, &[to, word(amount)])
    }

    fn apply(&self, payment: &Payment, effects: &mut Effects) {
        let (to, amount) = (payment.targets[0], payment.amount.into());
        if payment.method == NATIVE {
            return effects.send(payment.sender, to, amount);
        }
        effects.debit(BALANCES, payment.sender.into(), amount);
        effects.credit(BALANCES, to.into(), amount);
        let from = self.scale.address(payment.sender);
        let topics = [self.transferred.0, from, holder(&self.scale, to.into())];
        effects.log(self.address, &topics, &[amount]);
    }
}
