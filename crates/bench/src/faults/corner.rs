//! The recorder's corner of a chain: wallets and a contract that only it uses, so that it can work
//! out every value in them whatever else the chain carries.

use std::ops::Range;

use alloy_consensus::transaction::RlpEcdsaEncodableTx;
use alloy_consensus::{SignableTransaction, TxEip1559};
use alloy_primitives::{Address, B256, Bytes, Signature, TxKind, U64, U128, U256, hex, keccak256};
use anyhow::{Context, Result, ensure};
use secp256k1::ecdsa::{RecoverableSignature, RecoveryId};
use secp256k1::{Message, SecretKey};
use serde::Deserialize;
use serde_json::{Value, json};

use super::ports::{Call, Ports};
use super::record::{self, Action, Asked, Event, Item, Opening, Read, Span, Wanted};
use crate::client::Receipt;
use crate::wallets::deadline_list;

/// Client `i` has the rich wallet `i`, and the wallet `CLIENTS + i`, which starts with nothing.
pub(super) const CLIENTS: usize = 256;
/// The wallets of further clients, whose payments have deadlines.
pub(super) const HURRIED: Range<usize> = 2 * CLIENTS..2 * CLIENTS + 16;
/// The wallet of one more, whom changes of rules bar from sending for a while.
pub(super) const OUTSIDER: usize = HURRIED.end;
/// The wallets of those who have a node estimate each payment.
pub(super) const FRUGAL: Range<usize> = OUTSIDER + 1..OUTSIDER + 9;
pub(super) const WALLETS: usize = FRUGAL.end;
/// Those that every client uses. After them, each frugal one has some of its own.
pub(super) const LOCKERS: u64 = 2_048;
pub(super) const OWN_LOCKERS: u64 = 4;
pub(super) const ALL_LOCKERS: u64 = LOCKERS + OWN_LOCKERS * (FRUGAL.end - FRUGAL.start) as u64;
pub(super) const FILL: &str = "eth_fillTransaction";
pub(super) const SEND_SYNC: &str = "eth_sendRawTransactionSync";

/// Deploys the contract of [`Action::Sweep`], whose call data is two words, `from` and `to`.
const DEPLOYMENT: [u8; 45] = hex!(
    "6024 80 6009 5f 39 5f f3" // return the 36 bytes after these 9
    "5f35 54 34 01"            // moved = storage[from] + value
    "5f 5f35 55"               // storage[from] = 0
    "80 602035 54 01"          // held = storage[to] + moved
    "80 602035 55"             // storage[to] = held
    "602052 5f52"              // memory = (moved, held)
    "602035 6040 5f a1"        // log(memory), with the topic `to`
    "6040 5f f3"               // return memory
);

pub(super) struct Corner {
    pub opening: Opening,
    chain_id: u64,
    keys: Vec<SecretKey>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Header {
    pub number: U64,
    pub hash: B256,
    pub parent_hash: B256,
    pub timestamp_millis: Option<U64>,
    pub transactions: Vec<B256>,
    pub base_fee_per_gas: U128,
}

pub(super) fn header_call(block: impl serde::Serialize) -> Call {
    ("eth_getBlockByNumber", json!([block, false]))
}

pub(super) fn sweep_input(from: u64, to: u64) -> Vec<u8> {
    [from, to].map(|it| B256::from(U256::from(it)).0).concat()
}

pub(super) fn words(data: &[u8]) -> Vec<u128> {
    data.chunks(32).map(|word| U256::from_be_slice(word).saturating_to()).collect()
}

/// No value in the corner is as large as `u128::MAX`, so one that is garbled is judged wrong.
pub(super) fn number(value: &Value) -> u128 {
    U256::deserialize(value).map_or(u128::MAX, |it| it.saturating_to())
}

pub(super) fn address_of(key: &SecretKey) -> Address {
    Address::from_raw_public_key(&key.public_key().serialize_uncompressed()[1..])
}

impl Corner {
    /// Funds new wallets from `funder`, which sends one transaction, and deploys the contract.
    pub async fn open(ports: &Ports, funder: B256, seed: u64) -> Result<Self> {
        let nodes = ports.seated().into_iter();
        let funder = SecretKey::from_secret_bytes(funder.0).context("--funder is no key")?;
        let from = address_of(&funder);
        let calls = [
            ("eth_chainId", json!([])),
            ("eth_getTransactionCount", json!([from, "pending"])),
            ("eth_getBalance", json!([from, "pending"])),
        ];
        let (_, facts) = ports.insist::<U256>(nodes.clone(), &calls).await;
        let (_, head) = ports.insist::<Header>(nodes.clone(), &[header_call("latest")]).await;
        let (nonce, gas_price) = (facts[1].saturating_to(), head[0].base_fee_per_gas.to::<u128>());
        let wealth = gas_price * 10u128.pow(10) + 10u128.pow(15);
        let total = wealth * (WALLETS - CLIENTS + 1) as u128;
        ensure!(facts[2] > U256::from(total), "the funder {from} needs over {total} wei");

        // The funder's nonce makes the wallets new, even if the seed has been used on this chain.
        let key = |index| {
            let secret = keccak256(format!("forewarn faults {seed} {from} {nonce} {index}"));
            SecretKey::from_secret_bytes(secret.0).expect("a hash is within the order")
        };
        let (keys, bank): (Vec<_>, _) = ((0..WALLETS).map(key).collect(), key(WALLETS));
        let wallets = keys.iter().enumerate();
        let wallets = wallets.map(|(at, key)| {
            (address_of(key), wealth * u128::from(!(CLIENTS..2 * CLIENTS).contains(&at)))
        });
        let opening = Opening {
            version: record::VERSION,
            seed,
            began_ms: Some(ports.recorder.began_ms),
            block: 0,
            gas_price,
            lockers: address_of(&bank).create(0),
            wallets: wallets.collect(),
        };
        let mut corner = Self { opening, chain_id: facts[0].saturating_to(), keys };

        let pay = |key, nonce, to: Address, value| {
            corner.sign_with(key, (nonce, None), to.into(), value, 21_000, Vec::new())
        };
        let mut setup = vec![
            pay(&funder, nonce, address_of(&bank), total),
            corner.sign_with(&bank, (0, None), TxKind::Create, 0, 200_000, DEPLOYMENT.to_vec()),
        ];
        let rich = corner.opening.wallets.iter().filter(|(_, wealth)| *wealth > 0).zip(1..);
        setup.extend(rich.map(|(&(to, value), nonce)| pay(&bank, nonce, to, value)));
        let calls: Vec<_> = setup.iter().map(|raw| (SEND_SYNC, json!([raw]))).collect();
        for calls in [&calls[..1]].into_iter().chain(calls[1..].chunks(32)) {
            for receipt in ports.insist::<Receipt>(nodes.clone(), calls).await.1 {
                ensure!(receipt.status == U64::ONE, "{} failed", receipt.transaction_hash);
                corner.opening.block = receipt.block_number.to();
            }
        }
        ports.recorder.put(Event::Opening(corner.opening.clone()));
        Ok(corner)
    }

    pub fn sign(
        &self,
        wallet: usize,
        nonce: u64,
        value: u128,
        action: Action,
        deadline_ms: Option<u64>,
        estimate: Option<u64>,
    ) -> Bytes {
        let (to, input) = match action {
            Action::Pay { to } => (self.opening.wallets[to].0, Vec::new()),
            Action::Sweep { from, to } => (self.opening.lockers, sweep_input(from, to)),
        };
        self.sign_with(
            &self.keys[wallet],
            (nonce, deadline_ms),
            to.into(),
            value,
            estimate.unwrap_or(action.gas_limit(deadline_ms)),
            input,
        )
    }

    fn sign_with(
        &self,
        key: &SecretKey,
        (nonce, deadline_ms): (u64, Option<u64>),
        to: TxKind,
        value: u128,
        gas_limit: u64,
        input: Vec<u8>,
    ) -> Bytes {
        let transaction = TxEip1559 {
            chain_id: self.chain_id,
            nonce,
            gas_limit,
            max_fee_per_gas: self.opening.gas_price,
            max_priority_fee_per_gas: 0,
            to,
            value: U256::from(value),
            input: input.into(),
            access_list: deadline_list(deadline_ms),
        };
        let digest = Message::from_digest(transaction.signature_hash().0);
        let (id, bytes) =
            RecoverableSignature::sign_ecdsa_recoverable(digest, key).serialize_compact();
        let mut raw = Vec::new();
        let signature = Signature::from_bytes_and_parity(&bytes, id == RecoveryId::One);
        transaction.eip2718_encode(&signature, &mut raw);
        raw.into()
    }

    pub fn item_call(&self, item: Item, block: &Value) -> Call {
        let Opening { wallets, lockers, .. } = &self.opening;
        match item {
            Item::Balance(at) => ("eth_getBalance", json!([wallets[at].0, block])),
            Item::Nonce(at) => ("eth_getTransactionCount", json!([wallets[at].0, block])),
            Item::Locker(at) => ("eth_getStorageAt", json!([lockers, U64::from(at), block])),
            Item::Deposits => ("eth_getBalance", json!([lockers, block])),
        }
    }

    /// Matches the sweeps into `lockers`, or all of them if there are none.
    pub fn log_filter(&self, lockers: &[u64]) -> Value {
        let topics: Vec<_> = lockers.iter().map(|&it| B256::from(U256::from(it))).collect();
        let topics = if topics.is_empty() { json!([]) } else { json!([topics]) };
        json!({"address": self.opening.lockers, "topics": topics})
    }

    /// The parameters of `eth_subscribe`. The second is a filter for pages too.
    pub fn subscription(&self, wanted: &Wanted) -> Value {
        match wanted {
            Wanted::Blocks => json!(["newHeads"]),
            Wanted::Logs(lockers) => json!(["logs", self.log_filter(lockers)]),
            Wanted::Transfers { account, is_inward } => {
                let direction = is_inward.map(|it| if it { "in" } else { "out" });
                json!(["transfers", {"account": account, "direction": direction}])
            }
        }
    }

    /// One batch that reads `items` at `block`, a tag or a number, and says which block that was.
    pub async fn read(
        &self,
        ports: &Ports,
        node: usize,
        block: Value,
        items: &[Item],
    ) -> Option<Read> {
        let call = |&item: &Item| self.item_call(item, &block);
        let header = (block != "pending").then(|| header_call(&block));
        let calls: Vec<_> = items.iter().map(call).chain(header).collect();
        let asked = U64::deserialize(&block).map_or(Asked::Head, |it| Asked::Block(it.to()));
        let (span, results): (Span, Vec<Value>) = ports.read(node, &calls, asked).await?;
        let header = results.get(items.len()).map(Header::deserialize).transpose().ok()?;
        Some(Read {
            span,
            block: header.map(|header| (header.number.to(), header.hash)),
            latest: block == "latest",
            values: items.iter().copied().zip(results.iter().map(number)).collect(),
        })
    }
}

impl From<Receipt> for record::Receipt {
    fn from(receipt: Receipt) -> Self {
        Self {
            hash: receipt.transaction_hash,
            block: receipt.block_number.to(),
            block_hash: receipt.block_hash,
            index: receipt.transaction_index.to(),
            succeeded: receipt.status == U64::ONE,
            gas: receipt.gas_used.to(),
            logged: receipt.logs.iter().flat_map(|log| words(&log.data)).collect(),
        }
    }
}

impl From<Value> for record::Shown {
    fn from(value: Value) -> Self {
        #[derive(Deserialize)]
        #[serde(untagged, rename_all_fields = "camelCase")]
        enum Known {
            Hash(B256),
            Head {
                number: U64,
                hash: B256,
            },
            Log {
                block_number: U64,
                block_hash: B256,
                transaction_index: U64,
                transaction_hash: B256,
                topics: [U256; 1],
                data: Bytes,
                removed: bool,
            },
            Transfer {
                block_number: U64,
                block_hash: B256,
                transaction_index: U64,
                transaction_hash: B256,
                token: Option<Address>,
                from: Address,
                to: Address,
                value: U256,
            },
        }
        match Known::deserialize(&value) {
            Ok(Known::Hash(hash)) => Self::Hash(hash),
            Ok(Known::Head { number, hash }) => Self::Head(number.to(), hash),
            Ok(Known::Log {
                block_number,
                block_hash,
                transaction_index,
                transaction_hash,
                topics,
                data,
                removed: false,
            }) => Self::Log(record::Log {
                block: block_number.to(),
                block_hash,
                index: transaction_index.to(),
                hash: transaction_hash,
                locker: topics[0].saturating_to(),
                logged: words(&data),
            }),
            Ok(Known::Transfer {
                block_number,
                block_hash,
                transaction_index,
                transaction_hash,
                token: None,
                from,
                to,
                value,
            }) => Self::Transfer(record::Transfer {
                block: block_number.to(),
                block_hash,
                index: transaction_index.to(),
                hash: transaction_hash,
                from,
                to,
                value: value.saturating_to(),
            }),
            _ => Self::Other(value.to_string()),
        }
    }
}
