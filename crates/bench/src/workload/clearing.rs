//! `clearing`: CoW Protocol's GPv2Settlement, as published on npm, changing four currencies.
//!
//! A solver settles one to eight signed orders at one price for each currency. An order sells or buys
//! an exact amount, may be filled in part, and is signed as typed data or as a message. Half pay a
//! cold account. What a batch's orders do not supply each other comes from the contract's own funds.
//! One order in 400 asks for more than the prices give, and reverts its batch.

use alloy_primitives::{Address, B256, eip191_hash_message, keccak256};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::solidity::{Abi, Argument, eip712, encode, entry, hash_words, word};
use super::{Noise, Payment, Scale, Senders, Table, Workload, mostly_even, uneven};
use crate::model::Effects;
use crate::published::{self, Package, Published};
use crate::wallets::{CHAIN_ID, Call, Signer};

const PACKAGE: Package = Package { name: "@cowprotocol/contracts", version: "1.8.0" };

/// By the seed of an order.
const FILLED: usize = 0;
/// Each currency has a table of balances: the wallets', the contract's, and those of cold accounts.
const BALANCES: usize = 1;

const CURRENCIES: usize = 4;
/// What a unit of each is worth. A batch's prices are up to 0.3% higher.
const PRICES: [u64; CURRENCIES] = [1_000_000, 1_087_000, 58_400, 6_700];
const FUNDS: u64 = 1 << 60;
const SOLVERS: u32 = 12;
const ORDERS_MAX: u8 = 8;
const VALID_TO: u32 = u32::MAX;
const GAS: u64 = 150_000;
const GAS_EACH: u64 = 130_000;

/// Who has a row of a table of balances, and what names an order.
#[derive(Clone)]
struct Market {
    scale: Scale,
    settlement: Address,
    tokens: [Address; CURRENCIES],
    accounts: Noise,
    cold_accounts: u64,
    domain: B256,
    order_type: Abi,
    /// The hashes of "sell" and "buy", and of "erc20".
    kinds: [B256; 2],
    held_as: B256,
}

pub(super) struct Clearing {
    market: Market,
    relayer: Address,
    authenticator: Address,
    signer: Signer,
    settle: Abi,
    traded: Abi,
    transferred: Abi,
    settled: Abi,
}

struct Order {
    seed: u64,
    owner: u32,
    /// A row of the balances, unless it is the owner.
    receiver: Option<u64>,
    /// What it sells and what it buys, and the limit of each.
    currencies: [usize; 2],
    amounts: [u64; 2],
    fee: u64,
    is_buy: bool,
    /// If it may be filled in part: how much of its exact side is.
    part: Option<u64>,
    is_message: bool,
}

impl Market {
    fn funds_row(&self) -> u64 {
        self.scale.wallet_count()
    }

    fn holder(&self, row: u64) -> B256 {
        match row.checked_sub(self.funds_row()) {
            None => self.scale.address(row as u32),
            Some(0) => self.settlement.into_word(),
            Some(_) => self.accounts.address(row),
        }
    }

    fn order(&self, seed: u64) -> Order {
        let random = &mut SmallRng::seed_from_u64(seed);
        let sells = random.random_range(0..CURRENCIES);
        let buys = (sells + random.random_range(1..CURRENCIES)) % CURRENCIES;
        let worth = random.random_range(1_000..10_000) * 10u64.pow(random.random_range(7..11));
        let percent = if random.random_ratio(1, 400) { 101 } else { 99 };
        let amounts = [worth / PRICES[sells], worth / PRICES[buys] * percent / 100];
        let cold = self.funds_row() + 1 + mostly_even(self.cold_accounts, random);
        let is_buy = random.random_ratio(1, 3);
        let part = amounts[usize::from(is_buy)] * random.random_range(20..=100) / 100;
        Order {
            seed,
            owner: uneven(self.scale.wallet_count(), random) as u32,
            receiver: random.random_ratio(1, 2).then_some(cold),
            currencies: [sells, buys],
            amounts,
            fee: amounts[0] / 1_000,
            is_buy,
            part: random.random_ratio(1, 8).then_some(part),
            is_message: random.random_ratio(1, 10),
        }
    }

    /// The fields that are signed and sent alike, from the receiver to the fee.
    fn terms(&self, order: &Order) -> [B256; 6] {
        let receiver = order.receiver.map_or(B256::ZERO, |row| self.holder(row));
        let [sold, bought] = order.amounts.map(word);
        [receiver, sold, bought, word(VALID_TO.into()), word(order.seed), word(order.fee)]
    }

    fn digest(&self, order: &Order) -> B256 {
        let [sells, buys] = order.currencies.map(|currency| self.tokens[currency].into_word());
        let (kind, is_partial) = (self.kinds[usize::from(order.is_buy)], order.part.is_some());
        let manner = [kind, word(is_partial.into()), self.held_as, self.held_as];
        let fields = [&[self.order_type.0, sells, buys][..], &self.terms(order), &manner].concat();
        eip712(self.domain, hash_words(&fields))
    }

    fn name(&self, order: &Order) -> Vec<u8> {
        let owner = self.scale.wallets.address(order.owner);
        [&self.digest(order)[..], &owner[..], &VALID_TO.to_be_bytes()].concat()
    }
}

impl Order {
    /// What it sells, buys and pays as a fee, unless the prices are past its limit.
    fn execute(&self, prices: &[u64; CURRENCIES]) -> Option<[u64; 3]> {
        let [sell_price, buy_price] = self.currencies.map(|currency| prices[currency]);
        let exact = self.amounts[usize::from(self.is_buy)];
        let done = self.part.unwrap_or(exact);
        let fee = (u128::from(self.fee) * u128::from(done) / u128::from(exact)) as u64;
        (self.amounts[0] * sell_price >= self.amounts[1] * buy_price).then(|| match self.is_buy {
            true => [done * buy_price / sell_price, done, fee],
            false => [done, (done * sell_price).div_ceil(buy_price), fee],
        })
    }
}

impl Clearing {
    pub fn new(settlement: Address, scale: Scale) -> Self {
        let [relayer, authenticator, tokens @ ..] =
            [1, 2, 3, 4, 5, 6].map(|number| settlement ^ Address::with_last_byte(number));
        let domain = hash_words(&[
            keccak256(
                "EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)",
            ),
            keccak256("Gnosis Protocol"),
            keccak256("v2"),
            word(CHAIN_ID),
            settlement.into_word(),
        ]);
        Self {
            relayer,
            authenticator,
            signer: Signer::new(&scale.wallets, scale.noise(70).at(0)),
            market: Market {
                settlement,
                tokens,
                accounts: scale.noise(71),
                cold_accounts: scale.rows_left(2 * CURRENCIES as u64 + 1, CURRENCIES as u64),
                scale,
                domain,
                order_type: Abi::of(
                    "Order(address sellToken,address buyToken,address receiver,uint256 sellAmount,\
                     uint256 buyAmount,uint32 validTo,bytes32 appData,uint256 feeAmount,string kind,\
                     bool partiallyFillable,string sellTokenBalance,string buyTokenBalance)",
                ),
                kinds: ["sell", "buy"].map(keccak256),
                held_as: keccak256("erc20"),
            },
            settle: Abi::of(
                "settle(address[],uint256[],(uint256,uint256,address,uint256,uint256,uint32,bytes32,\
                 uint256,uint256,uint256,bytes)[],(address,uint256,bytes)[][3])",
            ),
            traded: Abi::of("Trade(address,address,address,uint256,uint256,uint256,bytes)"),
            transferred: Abi::of("Transfer(address,address,uint256)"),
            settled: Abi::of("Settlement(address)"),
        }
    }

    fn batch(&self, payment: &Payment) -> ([u64; CURRENCIES], Vec<Order>) {
        let draws = Noise(payment.reference);
        let price = |at: usize| PRICES[at] + draws.at(at as u64) % (PRICES[at] * 3 / 1_000);
        let seeds = (0..payment.method.into()).map(|at: u64| draws.at(CURRENCIES as u64 + at));
        (std::array::from_fn(price), seeds.map(|seed| self.market.order(seed)).collect())
    }

    fn trade(&self, order: &Order) -> Vec<u8> {
        let digest = self.market.digest(order);
        let signed = if order.is_message { eip191_hash_message(digest) } else { digest };
        let signature =
            self.signer.sign_digest(order.owner, signed, order.seed as usize).as_bytes();
        let flags = u64::from(order.is_buy)
            | u64::from(order.part.is_some()) << 1
            | u64::from(order.is_message) << 5;
        let currencies = order.currencies.map(|currency| word(currency as u64));
        let manner = [word(flags), word(order.part.unwrap_or(0))];
        let words = currencies.into_iter().chain(self.market.terms(order)).chain(manner);
        encode(&Vec::from_iter(words.map(Argument::Word).chain([Argument::Bytes(&signature)])))
    }

    fn pay(&self, effects: &mut Effects, currency: usize, [from, to]: [u64; 2], amount: u64) {
        effects.debit(BALANCES + currency, from, amount);
        effects.credit(BALANCES + currency, to, amount);
        let topics = [self.transferred.0, self.market.holder(from), self.market.holder(to)];
        effects.log(self.market.tokens[currency], &topics, &[amount]);
    }
}

impl Workload for Clearing {
    fn contracts(&self) -> Vec<(Address, &'static str)> {
        Vec::new()
    }

    /// The address of Balancer's vault stays blank, since no order keeps its money there.
    fn published(&self) -> Vec<Published> {
        let Market { settlement, tokens, domain, .. } = self.market;
        let own = [
            PACKAGE
                .at("lib/contracts/GPv2Settlement.json", settlement)
                .with(&[0x131e, 0x23df], domain)
                .with(&[0x392, 0x6bc, 0x99d], self.authenticator.into_word())
                .with(&[0x4c5, 0xd61, 0x1090, 0x15f0], self.relayer.into_word()),
            PACKAGE
                .at("lib/contracts/GPv2VaultRelayer.json", self.relayer)
                .with(&[0x93, 0x24c], settlement.into_word()),
            PACKAGE.at("lib/contracts/GPv2AllowListAuthentication.json", self.authenticator),
        ];
        tokens.map(published::token).into_iter().chain(own).collect()
    }

    fn tables(&self) -> Vec<Table> {
        let Market { settlement, tokens, cold_accounts, ref scale, .. } = self.market;
        let (market, funds_row) = (self.market.clone(), self.market.funds_row());
        let slot =
            move |seed| keccak256([&market.name(&market.order(seed)), &word(2)[..]].concat());
        let filled = Table::new(settlement, 0, slot, |_| [0; 4]);
        let balances = tokens.into_iter().zip(72..).map(|(token, purpose)| {
            let (market, money) = (self.market.clone(), scale.noise(purpose));
            let initial =
                move |row| [if row == funds_row { FUNDS } else { money.money(row) << 8 }, 0, 0, 0];
            let slot = move |row| entry(word(2), market.holder(row));
            Table::new(token, funds_row + 1 + cold_accounts, slot, initial)
        });
        let allowances = tokens.map(|token| {
            let (owners, relayer) = (scale.clone(), self.relayer.into_word());
            let slot = move |row| entry(entry(word(3), owners.address(row as u32)), relayer);
            Table::new(token, scale.wallet_count(), slot, |_| [u64::MAX; 4])
        });
        // A generator picks its solvers from among its own share of the wallets.
        let solvers = Table::by_wallet(self.authenticator, 1, scale, |_| [1, 0, 0, 0]);
        let not_entered = Table::single(settlement, word(1), [1, 0, 0, 0]);
        [filled]
            .into_iter()
            .chain(balances)
            .chain(allowances)
            .chain([solvers, not_entered])
            .collect()
    }

    fn senders(&self) -> Senders {
        Senders::Runs { count: SOLVERS, shortest: 2, longest: 8, gap_us: 500 }
    }

    fn may_revert(&self) -> bool {
        true
    }

    fn weight(&self, payment: &Payment) -> u8 {
        payment.method
    }

    fn mean_weight(&self) -> f64 {
        f64::from(1 + ORDERS_MAX) / 2.0
    }

    fn draw(&self, payment: Payment, _: u16, random: &mut SmallRng) -> Payment {
        Payment {
            method: random.random_range(1..=ORDERS_MAX),
            reference: random.random(),
            ..payment
        }
    }

    fn call(&self, payment: &Payment) -> Call {
        let (prices, orders) = self.batch(payment);
        let trades = Vec::from_iter(orders.iter().map(|order| self.trade(order)));
        let trades = encode(&Vec::from_iter(trades.iter().map(|trade| Argument::Encoded(trade))));
        let input = self.settle.input(&[
            Argument::Words(&self.market.tokens.map(|token| token.into_word())),
            Argument::Words(&prices.map(word)),
            Argument::Encoded(&[&word(orders.len() as u64)[..], &trades].concat()),
            Argument::Encoded(&encode(&[Argument::Words(&[]); 3])),
        ]);
        let gas = GAS + GAS_EACH * orders.len() as u64;
        Call { to: self.market.settlement, value: 0, input: input.into(), gas }
    }

    fn apply(&self, payment: &Payment, effects: &mut Effects) {
        let (market, (prices, orders)) = (&self.market, self.batch(payment));
        let trades = orders.iter().map(|order| Some((order, order.execute(&prices)?)));
        let Some(trades) = trades.collect::<Option<Vec<_>>>() else { return effects.revert() };
        for &(order, [sold, bought, fee]) in &trades {
            effects.credit(FILLED, order.seed, if order.is_buy { bought } else { sold });
            let tokens = order.currencies.map(|currency| market.tokens[currency].into_word());
            let words = tokens.into_iter().chain([sold + fee, bought, fee].map(word));
            let name = market.name(order);
            let data = Vec::from_iter(words.map(Argument::Word).chain([Argument::Bytes(&name)]));
            let topics = [self.traded.0, market.scale.address(order.owner)];
            effects.log_bytes(market.settlement, &topics, &encode(&data));
        }
        for &(order, [sold, _, fee]) in &trades {
            self.pay(
                effects,
                order.currencies[0],
                [order.owner.into(), market.funds_row()],
                sold + fee,
            );
        }
        for &(order, [_, bought, _]) in &trades {
            let receiver = order.receiver.unwrap_or(order.owner.into());
            self.pay(effects, order.currencies[1], [market.funds_row(), receiver], bought);
        }
        effects.log(
            market.settlement,
            &[self.settled.0, market.scale.address(payment.sender)],
            &[],
        );
    }
}
