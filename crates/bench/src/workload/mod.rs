//! Workloads: for each, its state, its traffic, and what its contracts should do.
//!
//! State is a set of [`Table`]s, pure functions of a seed and a size, so it is never held in
//! memory. [`Workload::apply`] restates the Solidity in contracts/ over those tables, and shares no
//! code with any EVM.
//!
//! Results are compared across versions, so a workload is never changed: add another instead.

mod auction;
mod awkward;
mod banks;
mod bulk;
mod bundles;
mod burden;
mod checkout;
mod clearing;
mod contended;
mod escrow;
mod heavy;
mod hot;
mod pay;
mod remit;
mod safe;
mod solidity;
mod survey;
mod ticks;
mod till;
mod transfer;
mod vesting;

use std::ops::Range;
use std::sync::Arc;

use alloy_eips::eip7702::SignedAuthorization;
use alloy_primitives::{Address, B256, U256};
use rand::RngExt;
use rand::rngs::SmallRng;
use serde::Serialize;

use crate::client::Log;
use crate::model::Effects;
use crate::published::Published;
use crate::wallets::{Call, Wallets};

/// A storage word as four 64-bit fields, in the order that Solidity packs a struct's.
pub type Word = [u64; 4];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// Wallets with balances, limits and per-payee records.
    Pay,
    /// Plain ERC-20 and native transfers, half and half.
    Transfer,
    /// A card payment through a proxy and two registries: two chains of four cold reads.
    Heavy,
    /// A value that nine payments in ten change picks the next cold slot.
    Hot,
    /// The same, with two cold reads in a chain behind the hot value.
    HotChain,
    /// 4,096 slots written, deleted and rewritten.
    Contended,
    /// Pairs sent together, of which the second reverts early until the first is applied.
    Escrow,
    /// 4,000 independent cold reads in each transaction.
    Wide,
    /// 4,000 cold reads in one chain in each transaction.
    Deep,
    /// Eight cold reads from senders who own nothing. All must be refused.
    Unfunded,
    /// A card payment as real schemes write it: a proxy, a token, a directory, limits and totals.
    Checkout,
    /// 18 senders pay in runs of up to 1,000 nonces. One transaction in 50 pays a long list.
    Bulk,
    /// Customers create holds, and 36 banks close them 10 to 400 ms later.
    Banks,
    /// Four hot counters each pick the next cold lot, and a tenth of the bids revert.
    Auction,
    /// checkout, bulk, banks, auction and transfer, in equal parts.
    Mix,
    /// 16 million gas of cheap instructions in each transaction.
    Spin,
    /// The same, from senders who own nothing.
    SpinUnfunded,
    /// 16 million gas of P-256 signatures in each transaction, which takes up to a second.
    Passkeys,
    /// The same, from senders who own nothing.
    PasskeysUnfunded,
    /// 39,000 logs in each transaction.
    Shout,
    /// Up to 200 slots, picked by the parent's hash, the block's number or its time.
    Lottery,
    /// The six before this, in equal parts. They need next to no state.
    Burdens,
    /// Safe accounts pay an OpenZeppelin token. Their code comes from npm: see docs/benchmark.md.
    Safe,
    /// Relayers submit signed orders that change currency in up to two pools and pay a short list.
    Remit,
    /// A payment that adds to a total. The next five use its contract.
    Till,
    /// Adds to that total too, and pops a queue from cold state, so that each waits for the last.
    Queue,
    /// About 5 ms of hashing, which shares nothing.
    Hashing,
    /// Up to 100 ms of hashing, which starts from the total and adds to it.
    SlowTotal,
    /// The same, starting from the block's number, and sharing nothing.
    SlowNumber,
    /// Starts from the total, checks P-256 signatures for up to a second, and adds to it.
    Slowest,
    /// A plain transfer from senders who own nothing.
    Penniless,
    /// 600 EIP-7702 authorizations in each transaction.
    Authorizations,
    /// The same, from senders who own nothing.
    AuthorizationsUnfunded,
    /// Turns of eight transfers, whose first has too little gas to be valid. All must be refused.
    Gapped,
    /// Calls 12 of up to 12,000 accounts that each have 24 KB of code of their own.
    ColdCode,
    /// Everything from till on, in equal parts. They need 320 MB of state.
    Awkward,
    /// 36 bundlers send ERC-4337's EntryPoint 1 to 10 operations each, which its rate counts. From npm.
    Bundles,
    /// Swaps through Uniswap V3's router on three pools, now and then across a tick. From npm.
    Ticks,
    /// 12 solvers have CoW Protocol settle 1 to 8 signed orders each, which its rate counts. From npm.
    Clearing,
    /// Releases from OpenZeppelin's VestingWallets, which each have code of their own. From npm.
    Vesting,
}

/// Who sends a workload's payments, and when.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Senders {
    /// Any wallet, once its last turn is decided. All the others sign ahead, and never wait.
    Waiting,
    /// Any wallet.
    Crowd,
    /// `count` wallets, in runs of payments `gap_us` apart. A run's length is even on a log scale.
    Runs { count: u32, shortest: u16, longest: u16, gap_us: u64 },
    /// Any wallet sends half. Each of those names one of `count` wallets as its second target, which
    /// sends [`Workload::answer`] a little later.
    Answered { count: u32, soonest_us: u64, latest_us: u64 },
}

/// One transaction, small enough to keep for every one of a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Payment {
    pub sender: u32,
    /// Which of the workload's calls it makes.
    pub method: u8,
    /// Rows that it names; the workload gives them meaning.
    pub targets: [u32; 2],
    pub amount: u16,
    /// The number of a record that it creates or acts on, or the seed of a list.
    pub reference: u64,
}

/// Storage slots, numbered from zero. Payments may create rows past the last.
pub struct Table {
    pub contract: Box<dyn Fn(u64) -> Address + Send + Sync>,
    /// This many rows belong to the first contract, as many to the next, and so on.
    pub rows_each: u64,
    pub rows: u64,
    pub slot: Box<dyn Fn(u64) -> B256 + Send + Sync>,
    pub initial: Box<dyn Fn(u64) -> Word + Send + Sync>,
}

impl Table {
    fn new(
        contract: Address,
        rows: u64,
        slot: impl Fn(u64) -> B256 + Send + Sync + 'static,
        initial: impl Fn(u64) -> Word + Send + Sync + 'static,
    ) -> Self {
        let (contract, rows_each) = (Box::new(move |_| contract), u64::MAX);
        Self { contract, rows_each, rows, slot: Box::new(slot), initial: Box::new(initial) }
    }

    /// Splits `rows` by their contract.
    pub fn by_contract(&self, mut rows: Range<u64>) -> impl Iterator<Item = (Address, Range<u64>)> {
        std::iter::from_fn(move || {
            let start = rows.clone().next()?;
            rows.start = rows.end.min((start / self.rows_each + 1) * self.rows_each);
            Some(((self.contract)(start), start..rows.start))
        })
    }

    /// One state variable.
    fn single(contract: Address, slot: B256, initial: Word) -> Self {
        Self::new(contract, 1, move |_| slot, move |_| initial)
    }

    /// A mapping at `position` whose keys count from one.
    fn by_id(
        contract: Address,
        position: u64,
        rows: u64,
        initial: impl Fn(u64) -> Word + Send + Sync + 'static,
    ) -> Self {
        let slot = move |row| solidity::entry(solidity::word(position), solidity::word(row + 1));
        Self::new(contract, rows, slot, initial)
    }

    /// A mapping at `position` from each wallet's address.
    fn by_wallet(
        contract: Address,
        position: u64,
        scale: &Scale,
        initial: impl Fn(u64) -> Word + Send + Sync + 'static,
    ) -> Self {
        let wallets = scale.wallets.clone();
        let slot = move |row| {
            solidity::entry(solidity::word(position), wallets.address(row as u32).into_word())
        };
        Self::new(contract, scale.wallet_count(), slot, initial)
    }

    /// A mapping at `position` from each wallet's address, and then from numbers below `each`.
    fn by_wallet_and_number(
        contract: Address,
        position: u64,
        scale: &Scale,
        each: u64,
        initial: impl Fn(u64) -> Word + Send + Sync + 'static,
    ) -> Self {
        let (wallets, position) = (scale.clone(), solidity::word(position));
        let slot = move |row| {
            let wallet = solidity::entry(position, wallets.address((row / each) as u32));
            solidity::entry(wallet, solidity::word(row % each))
        };
        Self::new(contract, each * scale.wallet_count(), slot, initial)
    }

    /// A mapping at `position` from addresses that have no keys, to their money.
    fn by_address(contract: Address, position: u64, rows: u64, owners: Noise) -> Self {
        let slot = move |row| solidity::entry(solidity::word(position), owners.address(row));
        Self::new(contract, rows, slot, move |row| [owners.money(row), 0, 0, 0])
    }

    /// The mapping of contracts/Balances.sol.
    fn balances(contract: Address, scale: &Scale) -> Self {
        let noise = scale.noise(0);
        Self::by_wallet(contract, 0, scale, move |row| [noise.money(row), 0, 0, 0])
    }
}

pub trait Workload: Send + Sync {
    /// Each contract's address and runtime code, in hexadecimal.
    fn contracts(&self) -> Vec<(Address, &'static str)>;

    fn published(&self) -> Vec<Published> {
        Vec::new()
    }

    /// More accounts, each with code of its own, which is too much to hold at once.
    fn made_contracts(&self) -> Box<dyn Iterator<Item = (Address, String)> + '_> {
        Box::new(std::iter::empty())
    }

    fn tables(&self) -> Vec<Table>;

    /// Fails if its calls need something that is not installed.
    fn check_installed(&self) -> std::io::Result<()> {
        Ok(())
    }

    /// How many payments a transaction counts as, and how many on average.
    fn weight(&self, _payment: &Payment) -> u8 {
        1
    }

    fn mean_weight(&self) -> f64 {
        1.0
    }

    /// The gas that a contract measured for itself, by its logs. Only an EVM can know that, so the
    /// model takes it on trust, as it does a receipt's.
    fn measured_gas(&self, _logs: &[Log]) -> Box<[u32]> {
        Box::default()
    }

    /// The consecutive nonces that a sender must send together.
    fn turn(&self) -> u16 {
        1
    }

    fn senders_are_funded(&self) -> bool {
        true
    }

    fn senders(&self) -> Senders {
        Senders::Waiting
    }

    fn may_revert(&self) -> bool {
        false
    }

    /// Completes a payment whose sender and amount are chosen. It is number `step` of its turn.
    fn draw(&self, payment: Payment, step: u16, random: &mut SmallRng) -> Payment;

    /// For [`Senders::Answered`].
    fn answer(&self, _first: &Payment, _random: &mut SmallRng) -> Payment {
        unreachable!("only a workload whose senders are answered is asked")
    }

    fn call(&self, payment: &Payment) -> Call;

    fn delegations(&self, _payment: &Payment) -> Vec<SignedAuthorization> {
        Vec::new()
    }

    /// A payment that reverts must say so before it changes anything.
    fn apply(&self, payment: &Payment, effects: &mut Effects);
}

/// What a workload's state is a function of.
#[derive(Clone)]
pub struct Scale {
    pub seed: u64,
    pub wallets: Arc<Wallets>,
    /// Storage slots, to within a few per wallet.
    pub slots: u64,
}

impl Scale {
    fn wallet_count(&self) -> u64 {
        self.wallets.count().into()
    }

    fn address(&self, wallet: u32) -> B256 {
        self.wallets.address(wallet).into_word()
    }

    /// Rows for each of `tables` tables that share the slots left after the wallets' balances.
    fn rows_each(&self, tables: u64) -> u64 {
        (self.slots.saturating_sub(self.wallet_count()) / tables).max(1)
    }

    /// Rows for each wallet, in a table that takes about one part in `parts` of the slots.
    fn each_wallet(&self, parts: u64) -> u64 {
        (self.slots / parts / self.wallet_count()).max(1)
    }

    /// Rows for each of `tables` tables that share what is left after `each_wallet` slots a wallet.
    fn rows_left(&self, each_wallet: u64, tables: u64) -> u64 {
        const ROWS_MIN: u64 = 1_000;
        (self.slots.saturating_sub(each_wallet * self.wallet_count()) / tables).max(ROWS_MIN)
    }

    fn noise(&self, purpose: u64) -> Noise {
        Noise(Noise(self.seed).at(purpose))
    }
}

impl Kind {
    /// The workloads that it sends, in equal parts.
    pub fn parts(self) -> Vec<Self> {
        match self {
            Self::Mix => {
                vec![Self::Checkout, Self::Bulk, Self::Banks, Self::Auction, Self::Transfer]
            }
            Self::Burdens => {
                let costly =
                    [Self::Spin, Self::SpinUnfunded, Self::Passkeys, Self::PasskeysUnfunded];
                costly.into_iter().chain([Self::Shout, Self::Lottery]).collect()
            }
            Self::Awkward => {
                let all = <Self as clap::ValueEnum>::value_variants().iter().copied();
                all.filter(|kind| (Self::Till..Self::Awkward).contains(kind)).collect()
            }
            _ => vec![self],
        }
    }

    /// For one of [`Self::parts`]: the workload whose state it uses, and the method that it calls.
    pub fn home(self) -> (Self, u8) {
        let method = till::METHODS.iter().position(|&kind| kind == self);
        method.map_or((self, 0), |method| (Self::Till, method as u8))
    }

    /// Whether its state is as large as [`Scale::slots`] says, and so takes a share of `--size`.
    pub fn fills_slots(self) -> bool {
        let small = [Self::Contended, Self::Burdens, Self::Awkward];
        !small.iter().any(|kind| kind.parts().contains(&self))
    }

    /// For one of [`Self::parts`].
    pub fn build(self, scale: Scale) -> Box<dyn Workload> {
        // Distinct addresses let any two workloads share a chain.
        let mut address = Address::repeat_byte(0xfa);
        address[18] = self.home().0 as u8;
        match self {
            Self::Pay => Box::new(pay::Pay::new(address, scale)),
            Self::Transfer => Box::new(transfer::Transfer::new(address, scale)),
            Self::Heavy => Box::new(heavy::Heavy::new(address, scale)),
            Self::Hot => Box::new(hot::Hot::new(address, scale, false)),
            Self::HotChain => Box::new(hot::Hot::new(address, scale, true)),
            Self::Contended => Box::new(contended::Contended::new(address, scale)),
            Self::Escrow => Box::new(escrow::Escrow::new(address, scale)),
            Self::Wide | Self::Deep | Self::Unfunded => {
                Box::new(survey::Survey::new(address, scale, self))
            }
            Self::Checkout => Box::new(checkout::Checkout::new(address, scale)),
            Self::Bulk => Box::new(bulk::Bulk::new(address, scale)),
            Self::Banks => Box::new(banks::Banks::new(address, scale)),
            Self::Auction => Box::new(auction::Auction::new(address, scale)),
            Self::Safe => Box::new(safe::Safe::new(address, scale)),
            Self::Bundles => Box::new(bundles::Bundles::new(address, scale)),
            Self::Ticks => Box::new(ticks::Ticks::new(address, scale)),
            Self::Clearing => Box::new(clearing::Clearing::new(address, scale)),
            Self::Vesting => Box::new(vesting::Vesting::new(address, scale)),
            Self::Remit => Box::new(remit::Remit::new(address, scale)),
            Self::Spin
            | Self::SpinUnfunded
            | Self::Passkeys
            | Self::PasskeysUnfunded
            | Self::Shout
            | Self::Lottery => Box::new(burden::Burden::new(address, scale, self)),
            Self::Till
            | Self::Queue
            | Self::Hashing
            | Self::SlowTotal
            | Self::SlowNumber
            | Self::Slowest => Box::new(till::Till::new(address, scale)),
            Self::Penniless
            | Self::Authorizations
            | Self::AuthorizationsUnfunded
            | Self::Gapped
            | Self::ColdCode => Box::new(awkward::Awkward::new(address, scale, self)),
            Self::Mix | Self::Burdens | Self::Awkward => {
                unreachable!("it has only its parts' contracts")
            }
        }
    }
}

/// Above every amount.
const LIMIT: u64 = 1 << 16;

/// A number below `count`: 25% of draws are among the lowest 2%, 50% among the lowest 20%, and the
/// rest among all.
pub fn uneven(count: u64, random: &mut SmallRng) -> u64 {
    let among = match random.random_range(0..4) {
        0 => count / 50,
        1 | 2 => count / 5,
        _ => count,
    };
    random.random_range(0..among.max(1))
}

/// A number below `count`: a tenth of draws are among the lowest thousandth, and the rest among all.
fn mostly_even(count: u64, random: &mut SmallRng) -> u64 {
    let among = if random.random_ratio(1, 10) { count.div_ceil(1_000) } else { count };
    random.random_range(0..among)
}

/// Arbitrary but repeatable numbers, by row.
#[derive(Clone, Copy)]
struct Noise(u64);

impl Noise {
    /// SplitMix64, written out because a library's may change between versions.
    fn at(self, row: u64) -> u64 {
        let mut x = self.0.wrapping_add((row + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        x ^ (x >> 31)
    }

    fn one_in(self, count: u64, row: u64) -> bool {
        self.at(row).is_multiple_of(count)
    }

    /// An address that nobody has the key of.
    fn address(self, row: u64) -> B256 {
        let [low, middle, high] = [0, 1, 2].map(|part| self.at(3 * row + part));
        U256::from_limbs([low, middle, high >> 32, 0]).into()
    }

    /// More than any run spends.
    fn money(self, row: u64) -> u64 {
        1 << 46 | self.at(row) >> 18
    }

    /// The row that `row` links to in another table of `rows` rows. No two rows share one, so
    /// every row there can be reached.
    fn link(self, row: u64, rows: u64) -> u64 {
        const PRIME: u128 = (1 << 61) - 1;
        ((u128::from(row) * PRIME + u128::from(self.0)) % u128::from(rows)) as u64
    }

    /// A full word: the id of the linked row, a limit, and 16 bytes of memo.
    fn record(self, row: u64, rows: u64) -> Word {
        [self.link(row, rows) + 1, LIMIT, self.at(2 * row), self.at(2 * row + 1)]
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use clap::ValueEnum;

    use super::*;

    #[test]
    fn no_two_rows_share_a_slot() {
        let scale = Scale { seed: 3, wallets: Arc::new(Wallets::new(3, 200)), slots: 20_000 };
        let mut seen = HashSet::new();
        for kind in Kind::value_variants().iter().filter(|it| it.parts() == [it.home().0]) {
            for table in kind.build(scale.clone()).tables() {
                for row in 0..table.rows {
                    assert!(
                        seen.insert(((table.contract)(row), (table.slot)(row))),
                        "{kind:?}, {row}"
                    );
                }
            }
        }
    }

    #[test]
    fn links_reach_every_row() {
        for rows in [1, 2, 1_000, 4_096, 9_999] {
            let reached: HashSet<_> = (0..rows).map(|row| Noise(5).link(row, rows)).collect();
            assert_eq!(reached.len() as u64, rows);
        }
    }
}
