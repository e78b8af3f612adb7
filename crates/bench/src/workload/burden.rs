//! `spin`, `passkeys`, `shout`, `lottery` and the unfunded forms of the first two:
//! contracts/Burden.sol. They need next to no state, so any chain can hold them.

use alloy_primitives::{Address, B256, b256};
use rand::RngExt;
use rand::rngs::SmallRng;

use super::solidity::{Abi, bytecode, entry, fields, word};
use super::{Kind, Payment, Scale, Table, Workload};
use crate::model::Effects;
use crate::wallets::Call;

/// The most that a transaction may have, since Osaka.
pub(super) const GAS_MAX: u64 = 1 << 24;
/// As many as that pays for.
const LOGS: u64 = 39_000;
const WINS: usize = 0;
/// The genesis holds the first half of them, so a draw both changes slots and creates them.
const TICKETS: u64 = 200_000;

/// A valid P-256 signature, as the precompile takes it: the digest, r, s and the key's x and y.
pub(super) const SIGNED: [B256; 5] = [
    b256!("0bf474896363505e5ea5e5d6ace8ebfb13a760a409b1fb467d428fc716f9f284"),
    b256!("03b163f70c355463a1e7befbe3cce8bfc49d4b8e45da209515ebe300472c59f9"),
    b256!("2dd4996ebc3bf807c1269e1ac9a9a9214f8b23a1b1f334e1374e9206f4eab94a"),
    b256!("26abe153a1c57db42a9c2fe307216c832a4bdede50fe230b7917a22f4fb66d74"),
    b256!("fad850bbf9e99fa1a0e395432e1116b9ed7979e7448d03ba28d2c7d5e79db29b"),
];

pub(super) struct Burden {
    address: Address,
    scale: Scale,
    kind: Kind,
    function: Abi,
}

impl Burden {
    pub fn new(address: Address, scale: Scale, kind: Kind) -> Self {
        let function = Abi::of(match kind {
            Kind::Spin | Kind::SpinUnfunded => "spin()",
            Kind::Passkeys | Kind::PasskeysUnfunded => "verify(bytes32[5])",
            Kind::Shout => "shout(uint256)",
            _ => "draw(uint8,uint256,uint256,bool)",
        });
        Self { address, scale, kind, function }
    }

    fn draw_tickets(&self, payment: &Payment, effects: &mut Effects) {
        let block = effects.block();
        let seeds = [block.parent_hash, word(block.number), word(block.time)];
        let (mut seed, mut stir) = (seeds[usize::from(payment.method)], payment.reference);
        let ([count, chained], mut sum) = (payment.targets, 0);
        for _ in 0..count {
            seed = entry(word(stir), seed);
            let won = effects.credit(WINS, fields(seed)[0] % TICKETS, 1);
            sum += won;
            stir = if chained == 1 { won } else { stir };
        }
        effects.log(self.address, &[Abi::of("Drawn(uint256)").0], &[sum]);
    }
}

impl Workload for Burden {
    fn contracts(&self) -> Vec<(Address, &'static str)> {
        vec![(self.address, bytecode!("Burden"))]
    }

    fn tables(&self) -> Vec<Table> {
        let noise = self.scale.noise(1);
        let rows = if self.kind == Kind::Lottery { TICKETS / 2 } else { 0 };
        let wins = move |row| [if row < rows { 1 + (noise.at(row) >> 40) } else { 0 }, 0, 0, 0];
        vec![Table::by_id(self.address, 0, rows, wins)]
    }

    fn senders_are_funded(&self) -> bool {
        !matches!(self.kind, Kind::SpinUnfunded | Kind::PasskeysUnfunded)
    }

    fn draw(&self, payment: Payment, _: u16, random: &mut SmallRng) -> Payment {
        let targets = [random.random_range(10..=200), random.random_range(0..2)];
        // Half are picked by the parent's hash, which no follower can know in advance.
        let method = random.random_range(0..4u8).saturating_sub(1);
        Payment { method, targets, reference: random.random(), ..payment }
    }

    fn call(&self, payment: &Payment) -> Call {
        let [count, chained] = payment.targets.map(u64::from);
        let (arguments, gas) = match self.kind {
            Kind::Spin | Kind::SpinUnfunded => (Vec::new(), GAS_MAX),
            Kind::Passkeys | Kind::PasskeysUnfunded => (SIGNED.into(), GAS_MAX),
            Kind::Shout => (vec![word(LOGS)], GAS_MAX),
            _ => {
                let arguments = [payment.method.into(), payment.reference, count, chained];
                (arguments.map(word).into(), 100_000 + 25_000 * count)
            }
        };
        Call { gas, ..self.function.call(self.address, &arguments) }
    }

    fn apply(&self, payment: &Payment, effects: &mut Effects) {
        match self.kind {
            Kind::Lottery => self.draw_tickets(payment, effects),
            Kind::Shout => (0..LOGS).for_each(|_| effects.log(self.address, &[], &[])),
            _ => effects.log(self.address, &[Abi::of("Done()").0], &[]),
        }
    }
}
