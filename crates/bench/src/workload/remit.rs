//! `remit`: contracts/Remittance.sol, with four currencies and three exchanges.
//!
//! Relayers submit orders that payers have signed. Three in four change currency, through one or two
//! exchanges whose prices every such order moves. An order pays one to four beneficiaries. About 2%
//! revert, on the rate or on a closed account.

use alloy_primitives::{Address, B256, U256, keccak256};
use rand::RngExt;
use rand::rngs::SmallRng;

use super::solidity::{
    Abi, Argument, after_address, bytecode, eip712, entry, fields, hash_words, word,
};
use super::{Noise, Payment, Scale, Senders, Table, Workload, mostly_even, uneven};
use crate::model::Effects;
use crate::wallets::{CHAIN_ID, Call, Signer};

const NONCES: usize = 0;
const DIRECTORY: usize = 1;
/// Each currency has these tables, and each but the hub those of its exchange too.
const WALLETS: usize = 0;
const ACCOUNTS: usize = 1;
const RESERVES: usize = 2;
const PRICE_SUM: usize = 3;
const HUB_HELD: usize = 4;
const SPOKE_HELD: usize = 5;
const TABLES_EACH: usize = 6;

const CURRENCIES: u64 = 4;
const HUB: u64 = 0;
/// What a unit of the hub currency buys at first.
const RATES: [u64; CURRENCIES as usize] = [1, 2, 17, 83];
const HUB_RESERVE: u64 = 1 << 50;
/// An order's currency and its count of beneficiaries are each one of these.
const CURRENCY_DRAWS: [u8; 10] = [0, 0, 1, 1, 1, 1, 2, 2, 2, 3];
const COUNT_DRAWS: [u8; 10] = [1, 1, 1, 1, 1, 1, 2, 2, 3, 4];
/// A payer's nonces are drawn from this many words of 256.
const NONCE_WORDS: u64 = 1 << 20;
const PAST: u64 = 1_700_000_000;
const DEADLINE: u64 = 1 << 33;
const GAS: u64 = 600_000;

pub(super) struct Remit {
    address: Address,
    scale: Scale,
    signer: Signer,
    /// For each currency.
    beneficiaries: u64,
    domain: B256,
    order_type: Abi,
    remit: Abi,
    transferred: Abi,
    swapped: Abi,
    remitted: Abi,
}

struct Order {
    payer: u32,
    from: u64,
    to: u64,
    amount: u64,
    least: u64,
    fee: u64,
    nonce: u64,
    /// Rows among those of the currency `to`.
    beneficiaries: Vec<u64>,
}

/// A table's number.
fn of(currency: u64, table: usize) -> usize {
    2 + TABLES_EACH * currency as usize + table
}

/// The exchange keeps 0.3%.
fn bought(paid: u64, held: u64, stock: u64) -> u64 {
    let paid = 997 * u128::from(paid);
    (paid * u128::from(stock) / (1_000 * u128::from(held) + paid)) as u64
}

impl Remit {
    pub fn new(address: Address, scale: Scale) -> Self {
        let domain_type =
            keccak256("EIP712Domain(string name,uint256 chainId,address verifyingContract)");
        Self {
            address,
            signer: Signer::new(&scale.wallets, scale.noise(40).at(0)),
            beneficiaries: scale.rows_left(2, 2 * CURRENCIES),
            scale,
            domain: hash_words(&[
                domain_type,
                keccak256("Remittance"),
                word(CHAIN_ID),
                address.into_word(),
            ]),
            order_type: Abi::of(
                "Order(address payer,uint8 from,uint8 to,uint256 amount,uint256 least,uint256 fee,\
                 uint256 nonce,uint256 deadline,uint256[] beneficiaries)",
            ),
            remit: Abi::of(
                "remit((address,uint8,uint8,uint256,uint256,uint256,uint256,uint256),uint256[],bytes)",
            ),
            transferred: Abi::of("Transfer(address,address,uint256)"),
            swapped: Abi::of("Swapped(address,uint256,uint256,uint64,uint64)"),
            remitted: Abi::of("Remitted(address,bytes32,uint256,uint256)"),
        }
    }

    fn token(&self, currency: u64) -> Address {
        self.address ^ Address::with_last_byte(0x10 + currency as u8)
    }

    /// For the hub, which has none, the scheme itself: it is where the hub currency is delivered.
    fn exchange(&self, currency: u64) -> Address {
        self.address ^ Address::with_last_byte(currency as u8)
    }

    fn accounts(&self, currency: u64) -> Noise {
        self.scale.noise(41 + currency)
    }

    fn order(&self, payment: &Payment) -> Order {
        let ([payer, first], noise) = (payment.targets, Noise(payment.reference));
        let (from, to) = (u64::from(payer) % CURRENCIES, u64::from(payment.method) % CURRENCIES);
        let worth = 100 * u64::from(payment.amount);
        // One payer in 64 allows for no spread, which an exchange never gives.
        let percent = if noise.one_in(64, 0) { 100 } else { 98 };
        let others =
            (1..u64::from(payment.method) / CURRENCIES).map(|at| noise.at(at) % self.beneficiaries);
        Order {
            payer,
            from,
            to,
            amount: worth * RATES[from as usize],
            least: worth * RATES[to as usize] * percent / 100,
            fee: 25 * RATES[from as usize],
            nonce: payment.reference % (NONCE_WORDS << 8),
            beneficiaries: [first.into()].into_iter().chain(others).collect(),
        }
    }

    /// Its fields, its beneficiaries' numbers, and the digest that its payer signs.
    fn encoded(&self, order: &Order) -> (Vec<B256>, Vec<B256>, B256) {
        let Order { payer, from, to, amount, least, fee, nonce, .. } = *order;
        let mut fields = vec![self.scale.address(payer)];
        fields.extend([from, to, amount, least, fee, nonce, DEADLINE].map(word));
        let ids: Vec<_> =
            order.beneficiaries.iter().map(|row| word(row * CURRENCIES + to + 1)).collect();
        let body = hash_words(&[&[self.order_type.0], &fields[..], &[hash_words(&ids)]].concat());
        (fields, ids, eip712(self.domain, body))
    }

    fn log_transfer(
        &self,
        effects: &mut Effects,
        currency: u64,
        from: B256,
        to: B256,
        amount: u64,
    ) {
        effects.log(self.token(currency), &[self.transferred.0, from, to], &[amount]);
    }

    /// The exchange of `currency` is paid, and sends what that buys to `to`.
    fn swap(
        &self,
        effects: &mut Effects,
        currency: u64,
        from_hub: bool,
        [paid, bought]: [u64; 2],
        to: B256,
    ) {
        let ([hub, spoke, updated, _], now) =
            (effects.get(of(currency, RESERVES), 0), effects.block().time);
        let price = ((u128::from(spoke) << 16) / u128::from(hub)) as u64;
        effects.credit(of(currency, PRICE_SUM), 0, price * now.saturating_sub(updated));
        let (hub, spoke, output) = match from_hub {
            true => (hub + paid, spoke - bought, currency),
            false => (hub - bought, spoke + paid, HUB),
        };
        *effects.edit(of(currency, RESERVES), 0) = [hub, spoke, now.max(updated), 0];
        effects.edit(of(currency, HUB_HELD), 0)[0] = hub;
        effects.edit(of(currency, SPOKE_HELD), 0)[0] = spoke;
        let exchange = self.exchange(currency);
        self.log_transfer(effects, output, exchange.into_word(), to, bought);
        effects.log(exchange, &[self.swapped.0, to], &[paid, bought, hub, spoke]);
    }
}

impl Workload for Remit {
    fn contracts(&self) -> Vec<(Address, &'static str)> {
        let tokens = (0..CURRENCIES).map(|it| (self.token(it), bytecode!("Currency")));
        let exchanges = (1..CURRENCIES).map(|it| (self.exchange(it), bytecode!("Exchange")));
        tokens.chain(exchanges).chain([(self.address, bytecode!("Remittance"))]).collect()
    }

    fn tables(&self) -> Vec<Table> {
        let Self { address, beneficiaries, ref scale, .. } = *self;
        let (payers, money, closed) = (scale.clone(), scale.noise(0), scale.noise(45));
        let nonce_slot = move |row| {
            let payer = entry(word(2), payers.address((row / NONCE_WORDS) as u32));
            entry(payer, word(row % NONCE_WORDS))
        };
        let accounts = [0, 1, 2, 3].map(|currency| self.accounts(currency));
        let beneficiary = move |row| {
            let account = accounts[(row % CURRENCIES) as usize].address(row / CURRENCIES);
            after_address(account, (row % CURRENCIES) as u32, closed.one_in(250, row).into())
        };
        let mut tables = vec![
            Table::new(address, 0, nonce_slot, |_| [0; 4]),
            Table::by_id(address, 3, CURRENCIES * beneficiaries, beneficiary),
        ];
        let mut fixed = Vec::new();
        let pointer =
            |contract, slot, to: Address| Table::single(contract, slot, fields(to.into_word()));
        for currency in 0..CURRENCIES {
            let (token, exchange) = (self.token(currency), self.exchange(currency));
            let held = entry(word(0), exchange.into_word());
            let wallet =
                move |row| [money.money(row) * u64::from(row % CURRENCIES == currency), 0, 0, 0];
            tables.push(Table::by_wallet(token, 0, scale, wallet));
            tables.push(Table::by_address(token, 0, beneficiaries, self.accounts(currency)));
            let spoke = HUB_RESERVE * RATES[currency as usize];
            let mut of_exchange = [
                Table::single(exchange, word(0), [HUB_RESERVE, spoke, PAST, 0]),
                Table::single(exchange, word(3), [1, 0, 0, 0]),
                Table::single(self.token(HUB), held, [HUB_RESERVE, 0, 0, 0]),
                Table::single(token, held, [spoke, 0, 0, 0]),
            ];
            if currency == HUB {
                of_exchange.iter_mut().for_each(|table| table.rows = 0);
            } else {
                fixed.push(pointer(address, entry(word(1), word(currency)), exchange));
                fixed.push(pointer(exchange, word(1), self.token(HUB)));
                fixed.push(pointer(exchange, word(2), token));
            }
            tables.extend(of_exchange);

            let payers = scale.clone();
            let allowance = move |row| {
                let payer = payers.address((row * CURRENCIES + currency) as u32);
                entry(entry(word(1), payer), address.into_word())
            };
            let count = (scale.wallet_count() - currency).div_ceil(CURRENCIES);
            fixed.push(Table::new(token, count, allowance, |_| [u64::MAX; 4]));
            fixed.push(pointer(address, entry(word(0), word(currency)), token));
            // The scheme keeps nothing.
            fixed.push(Table::single(token, entry(word(0), address.into_word()), [0; 4]));
        }
        tables.into_iter().chain(fixed).collect()
    }

    fn senders(&self) -> Senders {
        Senders::Runs { count: 48, shortest: 2, longest: 20, gap_us: 100 }
    }

    fn may_revert(&self) -> bool {
        true
    }

    fn draw(&self, payment: Payment, _: u16, random: &mut SmallRng) -> Payment {
        let [currency, count] =
            [CURRENCY_DRAWS, COUNT_DRAWS].map(|draws| draws[random.random_range(0..draws.len())]);
        let targets =
            [uneven(self.scale.wallet_count(), random), mostly_even(self.beneficiaries, random)];
        Payment {
            method: count * CURRENCIES as u8 + currency,
            targets: targets.map(|row| row as u32),
            reference: random.random(),
            ..payment
        }
    }

    fn call(&self, payment: &Payment) -> Call {
        let order = self.order(payment);
        let (fields, ids, digest) = self.encoded(&order);
        let serial = (payment.reference >> 32) as usize;
        let signature = self.signer.sign_digest(order.payer, digest, serial).as_bytes();
        let mut arguments: Vec<_> = fields.into_iter().map(Argument::Word).collect();
        arguments.extend([Argument::Words(&ids), Argument::Bytes(&signature)]);
        Call { to: self.address, value: 0, input: self.remit.input(&arguments).into(), gas: GAS }
    }

    fn apply(&self, payment: &Payment, effects: &mut Effects) {
        let order = self.order(payment);
        let Order { from, to, amount, fee, ref beneficiaries, .. } = order;
        let (sells, buys) = (from != to && from != HUB, from != to && to != HUB);
        let [[from_hub, from_spoke, ..], [to_hub, to_spoke, ..]] =
            [from, to].map(|currency| effects.get(of(currency, RESERVES), 0));
        let in_hub = if sells { bought(amount, from_spoke, from_hub) } else { amount };
        let delivered = if buys { bought(in_hub, to_hub, to_spoke) } else { in_hub };
        let (nonce_row, bit) =
            (u64::from(order.payer) * NONCE_WORDS + (order.nonce >> 8), order.nonce as u8);
        let mut nonces = U256::from_limbs(effects.get(NONCES, nonce_row));
        let is_closed = |row: &u64| effects.get(DIRECTORY, row * CURRENCIES + to)[3] == 1;
        if nonces.bit(bit.into()) || delivered < order.least || beneficiaries.iter().any(is_closed)
        {
            return effects.revert();
        }
        nonces.set_bit(bit.into(), true);
        *effects.edit(NONCES, nonce_row) = nonces.into_limbs();

        let [payer, relayer] = [order.payer, payment.sender].map(|it| self.scale.address(it));
        let scheme = self.address.into_word();
        effects.debit(of(from, WALLETS), order.payer.into(), fee + amount);
        effects.credit(of(from, WALLETS), payment.sender.into(), fee);
        self.log_transfer(effects, from, payer, relayer, fee);
        let second = if buys { self.exchange(to).into_word() } else { scheme };
        let first = if sells { self.exchange(from).into_word() } else { second };
        self.log_transfer(effects, from, payer, first, amount);
        if sells {
            self.swap(effects, from, false, [amount, in_hub], second);
        }
        if buys {
            self.swap(effects, to, true, [in_hub, delivered], scheme);
        }

        let mut left = delivered;
        for (&row, remaining) in beneficiaries.iter().zip((1..=beneficiaries.len() as u64).rev()) {
            let share = left / remaining;
            left -= share;
            effects.credit(of(to, ACCOUNTS), row, share);
            self.log_transfer(effects, to, scheme, self.accounts(to).address(row), share);
        }
        let topics = [self.remitted.0, payer, self.encoded(&order).2];
        effects.log(self.address, &topics, &[amount, delivered]);
    }
}
