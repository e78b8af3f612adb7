//! `safe`: Safe 1.4.1 accounts paying an OpenZeppelin 4.9.6 token, both as published on npm.
//!
//! Each wallet is the one owner of a Safe, and sends its transactions with the signature that stands
//! for "the sender approves". One in six pays two to five accounts through MultiSendCallOnly. One in
//! a hundred asks for more than the Safe has, in its last transfer, and reverts.

use alloy_primitives::{Address, B256, U256, b256, keccak256};
use rand::RngExt;
use rand::rngs::SmallRng;

use super::solidity::{Abi, Argument, eip712, encode, entry, fields, hash_words, word};
use super::{Noise, Payment, Scale, Senders, Table, Workload, mostly_even, uneven};
use crate::model::Effects;
use crate::published::{self, Package, Published};
use crate::wallets::{CHAIN_ID, Call};

const SAFE: Package = Package { name: "@safe-global/safe-contracts", version: "1.4.1" };

/// The Safes' balances, and then those of accounts without keys.
const BALANCES: usize = 0;
const SAFES: usize = 1;

/// A Safe's rows, as its `setup` leaves them, and the nonce.
const SAFE_ROWS: u64 = 8;
const NONCE_ROW: u64 = 7;
/// The head of a Safe's lists of modules and of owners.
const SENTINEL: B256 = B256::with_last_byte(1);
const FALLBACK_HANDLER: B256 =
    b256!("6c9a6c4a39284e37ed1cf53d337577d14212a4870fb976a4366c693b939918d5");

/// Set in a payment's method, whose other bits count its transfers.
const OVERDRAWN: u8 = 0x80;
const GAS: u64 = 400_000;

pub(super) struct Safe {
    token: Address,
    scale: Scale,
    /// Gives each row of the balances its account.
    accounts: Noise,
    holders: u64,
    execute: Abi,
    multi_send: Abi,
    transfer: Abi,
    announced: Abi,
    transferred: Abi,
    succeeded: Abi,
    domain_type: Abi,
    transaction_type: Abi,
}

/// What a Safe is asked to do.
struct Action {
    to: Address,
    data: Vec<u8>,
    is_delegated: bool,
}

impl Safe {
    pub fn new(token: Address, scale: Scale) -> Self {
        let terms = "address,uint256,bytes,uint8,uint256,uint256,uint256,address,address,bytes";
        Self {
            token,
            accounts: scale.noise(30),
            holders: scale.wallet_count() + scale.rows_left(SAFE_ROWS + 2, 1),
            scale,
            execute: Abi::of(&format!("execTransaction({terms})")),
            multi_send: Abi::of("multiSend(bytes)"),
            transfer: Abi::of("transfer(address,uint256)"),
            announced: Abi::of(&format!("SafeMultiSigTransaction({terms},bytes)")),
            transferred: Abi::of("Transfer(address,address,uint256)"),
            succeeded: Abi::of("ExecutionSuccess(bytes32,uint256)"),
            domain_type: Abi::of("EIP712Domain(uint256 chainId,address verifyingContract)"),
            transaction_type: Abi::of(
                "SafeTx(address to,uint256 value,bytes data,uint8 operation,uint256 safeTxGas,\
                 uint256 baseGas,uint256 gasPrice,address gasToken,address refundReceiver,\
                 uint256 nonce)",
            ),
        }
    }

    /// The code behind every Safe, the batching library, and the fallback handler.
    fn libraries(&self) -> [Address; 3] {
        [1, 2, 3].map(|number| self.token ^ Address::with_last_byte(number))
    }

    /// Each one's row of the balances, and its amount.
    fn transfers(&self, payment: &Payment) -> Vec<(u64, u64)> {
        let (list, count) = (Noise(payment.reference), u64::from(payment.method & !OVERDRAWN));
        let others = (1..count).map(|at| (list.at(at) % self.holders, 1 + (list.at(at) >> 50)));
        let amount = u64::from(payment.amount) | u64::from(payment.method & OVERDRAWN) << 50;
        others.chain([(payment.targets[0].into(), amount)]).collect()
    }

    fn action(&self, transfers: &[(u64, u64)]) -> Action {
        let input = |&(row, amount): &(u64, u64)| {
            self.transfer.call(self.token, &[self.accounts.address(row), word(amount)]).input
        };
        if let [only] = transfers {
            return Action { to: self.token, data: input(only).into(), is_delegated: false };
        }
        let packed = transfers.iter().map(input).flat_map(|input| {
            [&[0], &self.token[..], &word(0)[..], &word(input.len() as u64)[..], &input].concat()
        });
        let packed: Vec<_> = packed.collect();
        let data = self.multi_send.input(&[Argument::Bytes(&packed)]);
        Action { to: self.libraries()[1], data, is_delegated: true }
    }

    fn approval(&self, payment: &Payment) -> Vec<u8> {
        [&self.scale.address(payment.sender)[..], &word(0)[..], &[1]].concat()
    }
}

impl Action {
    /// No value, and no refund of gas.
    fn terms<'a>(&self, data: Argument<'a>, more: &[Argument<'a>]) -> Vec<Argument<'a>> {
        let [to, zero, operation] =
            [self.to.into_word(), word(0), word(self.is_delegated.into())].map(Argument::Word);
        [&[to, zero, data, operation, zero, zero, zero, zero, zero], more].concat()
    }
}

impl Workload for Safe {
    fn contracts(&self) -> Vec<(Address, &'static str)> {
        Vec::new()
    }

    fn published(&self) -> Vec<Published> {
        let one = Package::at;
        let ([singleton, multi_send, handler], accounts) = (self.libraries(), self.accounts);
        vec![
            published::token(self.token),
            one(SAFE, "build/artifacts/contracts/SafeL2.sol/SafeL2.json", singleton),
            one(
                SAFE,
                "build/artifacts/contracts/libraries/MultiSendCallOnly.sol/MultiSendCallOnly.json",
                multi_send,
            ),
            one(
                SAFE,
                "build/artifacts/contracts/handler/CompatibilityFallbackHandler.sol/\
                 CompatibilityFallbackHandler.json",
                handler,
            ),
            Published {
                count: self.scale.wallet_count(),
                address: Box::new(move |row| Address::from_word(accounts.address(row))),
                ..one(
                    SAFE,
                    "build/artifacts/contracts/proxies/SafeProxy.sol/SafeProxy.json",
                    Address::ZERO,
                )
            },
        ]
    }

    fn tables(&self) -> Vec<Table> {
        let ([singleton, _, handler], accounts) = (self.libraries(), self.accounts);
        let owners = self.scale.clone();
        let slot = move |row| match row % SAFE_ROWS {
            0 => word(0),
            1 => entry(word(1), SENTINEL),
            2 => entry(word(2), SENTINEL),
            3 => entry(word(2), owners.address((row / SAFE_ROWS) as u32)),
            4 => word(3),
            5 => word(4),
            6 => FALLBACK_HANDLER,
            _ => word(5),
        };
        let owners = self.scale.clone();
        let initial = move |row| match row % SAFE_ROWS {
            0 => fields(singleton.into_word()),
            2 => fields(owners.address((row / SAFE_ROWS) as u32)),
            6 => fields(handler.into_word()),
            NONCE_ROW => [accounts.at(row) % 200, 0, 0, 0],
            _ => [1, 0, 0, 0],
        };
        let safes = Table {
            contract: Box::new(move |row| Address::from_word(accounts.address(row / SAFE_ROWS))),
            rows_each: SAFE_ROWS,
            rows: SAFE_ROWS * self.scale.wallet_count(),
            slot: Box::new(slot),
            initial: Box::new(initial),
        };
        let supply = U256::from(self.holders) << 47_usize;
        vec![
            Table::by_address(self.token, 2, self.holders, accounts),
            safes,
            Table::single(self.token, word(4), supply.into_limbs()),
        ]
    }

    fn senders(&self) -> Senders {
        Senders::Crowd
    }

    fn may_revert(&self) -> bool {
        true
    }

    fn draw(&self, payment: Payment, _: u16, random: &mut SmallRng) -> Payment {
        let safes = self.scale.wallet_count();
        let payee = match random.random_ratio(1, 3) {
            true => uneven(safes, random),
            false => safes + mostly_even(self.holders - safes, random),
        };
        let count = if random.random_ratio(1, 6) { random.random_range(2..=5) } else { 1 };
        let method = if random.random_ratio(1, 100) { count | OVERDRAWN } else { count };
        Payment { method, targets: [payee as u32, 0], reference: random.random(), ..payment }
    }

    fn call(&self, payment: &Payment) -> Call {
        let (action, approval) = (self.action(&self.transfers(payment)), self.approval(payment));
        let terms = action.terms(Argument::Bytes(&action.data), &[Argument::Bytes(&approval)]);
        let to = Address::from_word(self.accounts.address(payment.sender.into()));
        Call { to, value: 0, input: self.execute.input(&terms).into(), gas: GAS }
    }

    fn apply(&self, payment: &Payment, effects: &mut Effects) {
        if payment.method & OVERDRAWN != 0 {
            return effects.revert();
        }
        let (sender, transfers) = (u64::from(payment.sender), self.transfers(payment));
        let (safe, action) = (self.accounts.address(sender), self.action(&transfers));
        let nonce = word(effects.credit(SAFES, sender * SAFE_ROWS + NONCE_ROW, 1) - 1);

        let context = [nonce, self.scale.address(payment.sender), word(1)].map(|it| it.0);
        let approval = self.approval(payment);
        let more = [&approval, context.as_flattened()].map(Argument::Bytes);
        let announcement = encode(&action.terms(Argument::Bytes(&action.data), &more));
        effects.log_bytes(Address::from_word(safe), &[self.announced.0], &announcement);

        for (row, amount) in transfers {
            effects.debit(BALANCES, sender, amount);
            effects.credit(BALANCES, row, amount);
            let topics = [self.transferred.0, safe, self.accounts.address(row)];
            effects.log(self.token, &topics, &[amount]);
        }

        let mut terms =
            action.terms(Argument::Word(keccak256(&action.data)), &[Argument::Word(nonce)]);
        terms.insert(0, Argument::Word(self.transaction_type.0));
        let domain = hash_words(&[self.domain_type.0, word(CHAIN_ID), safe]);
        let digest = eip712(domain, keccak256(encode(&terms)));
        effects.log(Address::from_word(safe), &[self.succeeded.0, digest], &[0]);
    }
}
