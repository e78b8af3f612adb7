//! `ticks`: swaps through Uniswap V3's SwapRouter on three pools of OpenZeppelin tokens, all as
//! published on npm.
//!
//! Sizes are even on a log scale, over a factor of a thousand, and one swap in 200 is twenty times
//! larger. Each direction offers the same worth at the first price, so the price wanders, by a few
//! hundred ticks, and is drawn back. Half of the swaps pay a cold account. One in a hundred asks for
//! too much, and reverts once the pool has done its work.

mod curve;
mod pool;

use alloy_primitives::{Address, B256, U256, b256};
use rand::RngExt;
use rand::rngs::SmallRng;

use self::pool::{BASE_LIQUIDITY, Pool, Swapped, signed};
use super::solidity::{Abi, entry, hash_words, word};
use super::{Payment, Scale, Senders, Table, Workload, mostly_even};
use crate::model::Effects;
use crate::published::{self, Package, Published};
use crate::wallets::Call;

const CORE: Package = Package { name: "@uniswap/v3-core", version: "1.0.1" };
const PERIPHERY: Package = Package { name: "@uniswap/v3-periphery", version: "1.4.4" };
/// The router finds a pool by this hash of the code that made it.
const POOL_MAKER: B256 = b256!("e34f199b19b2b4f47f68442619d555527d244f78a3297ea89325f843f87b8b54");

/// Each pool's fee in millionths, its spacing, and the tick that it starts at. Pool `n` trades token
/// 0, its first, for token `n + 1`.
const POOLS: [(u64, i32, i32); 3] = [(500, 10, -6_930), (3_000, 60, 20_040), (500, 10, 0)];
const POOL_DRAWS: [u8; 10] = [0, 0, 0, 0, 0, 1, 1, 1, 2, 2];
/// The first tables are their balances: the wallets', the pools', and then other holders'.
const TOKENS: usize = POOLS.len() + 1;
const POOL_BALANCE: u64 = 1 << 56;
/// What moves a price of one by about two ticks.
const SIZE_MAX: f64 = 2.0 * BASE_LIQUIDITY as f64 / 10_000.0;

/// Set in a payment's method, whose other bits name its pool.
const SELLS_FIRST: u8 = 0x40;
const GREEDY: u8 = 0x80;
const DEADLINE: u64 = 1 << 33;
const GAS: u64 = 600_000;

#[derive(Clone)]
pub(super) struct Ticks {
    router: Address,
    /// Only its address is needed.
    factory: Address,
    /// In the order of their addresses.
    tokens: [Address; TOKENS],
    pools: [Pool; POOLS.len()],
    scale: Scale,
    /// Of each token.
    holders: u64,
    swap: Abi,
    transferred: Abi,
    swapped: Abi,
}

/// What a payment's method says.
struct Order {
    pool: usize,
    sells_first: bool,
    sold: usize,
    bought: usize,
}

impl Order {
    fn of(method: u8) -> Self {
        let (pool, sells_first) = (usize::from(method % SELLS_FIRST), method & SELLS_FIRST != 0);
        let (sold, bought) = if sells_first { (0, pool + 1) } else { (pool + 1, 0) };
        Self { pool, sells_first, sold, bought }
    }

    /// What a unit of the token sold buys at the pool's first price.
    fn rate(&self) -> f64 {
        let centre = POOLS[self.pool].2;
        1.0001_f64.powi(if self.sells_first { centre } else { -centre })
    }
}

impl Ticks {
    pub fn new(router: Address, scale: Scale) -> Self {
        let near = |last: usize| Address::from_slice(&[&router[..19], &[last as u8]].concat());
        let (tokens, factory): ([_; TOKENS], _) = (std::array::from_fn(near), near(TOKENS));
        let pools = std::array::from_fn(|at| {
            let (fee, spacing, centre) = POOLS[at];
            let key = hash_words(&[tokens[0].into_word(), tokens[at + 1].into_word(), word(fee)]);
            let (address, noise) = (factory.create2(key, POOL_MAKER), scale.noise(50 + at as u64));
            Pool { address, table: TOKENS + at, fee, spacing, centre, noise }
        });
        let others = scale.rows_left(2 * TOKENS as u64, TOKENS as u64);
        Self {
            router,
            factory,
            tokens,
            pools,
            holders: scale.wallet_count() + POOLS.len() as u64 + others,
            scale,
            swap: Abi::of(
                "exactInputSingle((address,address,uint24,address,uint256,uint256,uint256,uint160))",
            ),
            transferred: Abi::of("Transfer(address,address,uint256)"),
            swapped: Abi::of("Swap(address,address,int256,int256,uint160,uint128,int24)"),
        }
    }

    fn pool_of(&self, holder: u64) -> Option<&Pool> {
        self.pools.get(holder.checked_sub(self.scale.wallet_count())? as usize)
    }

    fn address(&self, holder: u64) -> B256 {
        match self.pool_of(holder) {
            Some(pool) => pool.address.into_word(),
            None if holder < self.scale.wallet_count() => self.scale.address(holder as u32),
            None => self.scale.noise(55).address(holder),
        }
    }

    fn transfer(&self, token: usize, from: u64, to: u64, amount: u64, effects: &mut Effects) {
        effects.debit(token, from, amount);
        effects.credit(token, to, amount);
        let topics = [self.transferred.0, self.address(from), self.address(to)];
        effects.log(self.tokens[token], &topics, &[amount]);
    }
}

impl Workload for Ticks {
    fn contracts(&self) -> Vec<(Address, &'static str)> {
        Vec::new()
    }

    /// The places of immutables are those that each artifact's own constructor writes to. The limit
    /// on a tick's liquidity and the wrapped coin's address are left at zero, which no swap here meets.
    fn published(&self) -> Vec<Published> {
        let factory = self.factory.into_word();
        let pools = self.pools.iter().zip(&self.tokens[1..]).map(|(pool, second)| {
            CORE.at("artifacts/contracts/UniswapV3Pool.sol/UniswapV3Pool.json", pool.address)
                .with(&[0xc00, 0x28fd, 0x4bca, 0x4bfc], word(pool.spacing as u64))
                .with(&[0xcef, 0x19cb, 0x1a02, 0x2945], word(pool.fee))
                .with(&[0x11c7, 0x1a85, 0x1ef4, 0x2444, 0x2921, 0x3e6b], second.into_word())
                .with(&[0x8d2, 0x12f5, 0x1a54, 0x1e8e, 0x23be, 0x3d22], self.tokens[0].into_word())
                .with(&[0x207b, 0x227d, 0x28d9], factory)
                .with(&[0x2bfb], pool.address.into_word())
        });
        let router =
            PERIPHERY.at("artifacts/contracts/SwapRouter.sol/SwapRouter.json", self.router);
        let router = router.with(&[0xdc6, 0x140c, 0x1e26], factory);
        self.tokens.map(published::token).into_iter().chain(pools).chain([router]).collect()
    }

    fn tables(&self) -> Vec<Table> {
        let balances = self.tokens.into_iter().zip(60..).map(|(token, purpose)| {
            let (it, again, noise) = (self.clone(), self.clone(), self.scale.noise(purpose));
            let initial =
                move |row| [again.pool_of(row).map_or(noise.money(row), |_| POOL_BALANCE), 0, 0, 0];
            Table::new(token, self.holders, move |row| entry(word(2), it.address(row)), initial)
        });
        let allowances = self.tokens.map(|token| {
            let (scale, router) = (self.scale.clone(), self.router.into_word());
            let slot = move |row| entry(entry(word(3), scale.address(row as u32)), router);
            Table::new(token, self.scale.wallet_count(), slot, |_| [u64::MAX; 4])
        });
        balances.chain(self.pools.map(Pool::table)).chain(allowances).collect()
    }

    fn senders(&self) -> Senders {
        Senders::Crowd
    }

    fn may_revert(&self) -> bool {
        true
    }

    /// The first target is who is paid, and the reference is the amount sold.
    fn draw(&self, payment: Payment, _: u16, random: &mut SmallRng) -> Payment {
        let method = POOL_DRAWS[random.random_range(0..POOL_DRAWS.len())]
            | if random.random() { SELLS_FIRST } else { 0 }
            | if random.random_ratio(1, 100) { GREEDY } else { 0 };
        let largest = if random.random_ratio(1, 200) { 20.0 * SIZE_MAX } else { SIZE_MAX };
        let amount = largest / 1_000_f64.powf(random.random()) / Order::of(method).rate().sqrt();
        let first_other = self.scale.wallet_count() + POOLS.len() as u64;
        let payee = match random.random() {
            true => payment.sender,
            false => (first_other + mostly_even(self.holders - first_other, random)) as u32,
        };
        Payment { method, targets: [payee, 0], reference: amount as u64, ..payment }
    }

    fn call(&self, payment: &Payment) -> Call {
        let order = Order::of(payment.method);
        // The price never strays by a factor of two, so only the greedy are refused.
        let share = if payment.method & GREEDY == 0 { 0.5 } else { 2.0 };
        let least = (share * order.rate() * payment.reference as f64) as u64;
        let arguments = [
            self.tokens[order.sold].into_word(),
            self.tokens[order.bought].into_word(),
            word(self.pools[order.pool].fee),
            self.address(payment.targets[0].into()),
            word(DEADLINE),
            word(payment.reference),
            word(least),
            word(0),
        ];
        Call { gas: GAS, ..self.swap.call(self.router, &arguments) }
    }

    fn apply(&self, payment: &Payment, effects: &mut Effects) {
        if payment.method & GREEDY != 0 {
            return effects.revert();
        }
        let (order, amount) = (Order::of(payment.method), payment.reference);
        let (pool, payee) = (&self.pools[order.pool], payment.targets[0].into());
        let Swapped { given, price, liquidity, tick } =
            pool.swap(order.sells_first, amount, effects);
        let held = self.scale.wallet_count() + order.pool as u64;
        self.transfer(order.bought, held, payee, given, effects);
        self.transfer(order.sold, payment.sender.into(), held, amount, effects);

        let (taken, given) = (U256::from(amount), -U256::from(given));
        let (first, second) = if order.sells_first { (taken, given) } else { (given, taken) };
        let data = [first, second, price, U256::from(liquidity), signed(tick.into())];
        let topics = [self.swapped.0, self.router.into_word(), self.address(payee)];
        effects.log_bytes(
            pool.address,
            &topics,
            data.map(|it| it.to_be_bytes::<32>()).as_flattened(),
        );
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::model::{Block, Model};
    use crate::workload::Kind;
    use crate::world::{Recipe, World};

    #[test]
    fn prices_move_and_a_few_swaps_in_a_hundred_cross_a_tick() {
        let world = World::new(Recipe {
            workloads: vec![Kind::Ticks],
            wallets: 100,
            slots: 10_000,
            seed: 1,
        });
        let (mut model, mut random) = (Model::new(&world), SmallRng::seed_from_u64(1));
        let block = Block { number: 1, time: 1_800_000_000, parent_hash: B256::ZERO };
        let liquidity = |model: &Model| -> Vec<_> {
            let pools = model.tables().skip(TOKENS).take(POOLS.len());
            pools.map(|(_, written)| written.get(&pool::LIQUIDITY).copied()).collect()
        };
        let mut crossed = 0;
        for _ in 0..10_000 {
            let payment = world.parts[0].workload.draw(Payment::default(), 0, &mut random);
            let before = liquidity(&model);
            model.apply(0, &payment, 0, &[], block);
            crossed += u32::from(liquidity(&model) != before);
        }
        assert!((100..500).contains(&crossed), "{crossed}");
    }
}
