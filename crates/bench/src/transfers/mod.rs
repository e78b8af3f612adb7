//! Wallets that read their transfers beside the payments, and the check of what they were given.
//!
//! Readers keep a digest of each transfer. After the load, the right ones are worked out from whole blocks and
//! receipts, which no index or cache of statements touches.

mod statements;
mod subscribers;

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::RangeInclusive;
use std::sync::Arc;

use alloy_primitives::{Address, B256, U64, U256, b256};
use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::json;

pub(crate) use self::statements::{Pages, Statements};
pub(crate) use self::subscribers::Heard;
use self::subscribers::Subscribers;
use crate::args::Options;
use crate::check::{Checked, ask_in_batches};
use crate::client::{Client, Endpoint, Log, Receipt};
use crate::wallets::Wallets;

const TRANSFER: B256 = b256!("ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef");
const BLOCKS_AT_ONCE: usize = 256;

type Truth = Arc<HashMap<Address, Vec<Row>>>;

#[derive(Default)]
pub(crate) struct Customers {
    pub statements: Option<Statements>,
    pub subscribers: Option<Subscribers>,
    /// Transfers are checked from this block on.
    first_block: u64,
}

impl Customers {
    /// They read from `nodes`, which are among `all`.
    pub fn start(
        options: &Options,
        wallets: &Wallets,
        nodes: &[Endpoint],
        all: &[Endpoint],
    ) -> Result<Self> {
        if options.statements.or(options.subscribers).is_none() {
            return Ok(Self::default());
        }
        let first_block = Client::new(nodes.first().context("no node leads")?).head()? + 1;
        let subscribers = options.subscribers.map(|each| {
            let all_wallets = (0..wallets.count()).cycle().map(|it| wallets.address(it));
            Subscribers::start(
                all_wallets.take(each as usize * nodes.len()).collect(),
                nodes,
                all,
                first_block,
            )
        });
        let statements = options.statements.map(|rate| Statements::new(nodes.into(), rate));
        Ok(Self { statements, subscribers: subscribers.transpose()?, first_block })
    }

    pub fn check(
        &mut self,
        node: &Endpoint,
        Checked { block, wrong, .. }: &mut Checked,
    ) -> Result<()> {
        let asked = self.statements.iter().flat_map(Statements::accounts);
        let accounts =
            Vec::from_iter(asked.chain(self.subscribers.iter().flat_map(|it| it.accounts.clone())));
        if accounts.is_empty() {
            return Ok(());
        }
        let truth = truth(node, accounts.into_iter(), self.first_block..=*block)?;
        self.statements.iter().for_each(|it| it.check(&truth, self.first_block, wrong));
        self.subscribers.iter_mut().try_for_each(|it| it.check(&truth, *block, wrong))
    }
}

#[derive(Deserialize, Hash)]
#[serde(rename_all = "camelCase")]
struct Transfer {
    token: Option<Address>,
    from: Address,
    to: Address,
    value: U256,
    transaction_hash: B256,
    block_hash: B256,
    block_number: U64,
    log_index: Option<U64>,
}

/// What is kept of a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Row {
    block: u64,
    digest: u64,
}

impl Transfer {
    fn row(&self) -> Row {
        let mut hasher = DefaultHasher::new();
        self.hash(&mut hasher);
        Row { block: self.block_number.to(), digest: hasher.finish() }
    }
}

/// The payer, the payee and the amount, if it is a token's transfer.
fn moved(log: &Log) -> Option<(Address, Address, U256)> {
    let [TRANSFER, from, to] = log.topics[..] else { return None };
    Some((Address::from_word(from), Address::from_word(to), U256::try_from_be_slice(&log.data)?))
}

/// The transfers of each of `accounts` in `blocks`, ascending.
fn truth(
    node: &Endpoint,
    accounts: impl Iterator<Item = Address>,
    blocks: RangeInclusive<u64>,
) -> Result<Truth> {
    #[derive(Deserialize)]
    struct Block {
        transactions: Vec<Transaction>,
    }
    #[derive(Deserialize)]
    struct Transaction {
        to: Option<Address>,
        value: U256,
    }
    let mut all = HashMap::<_, Vec<_>>::from_iter(accounts.map(|it| (it, Vec::new())));
    for numbers in Vec::from_iter(blocks.map(U64::from)).chunks(BLOCKS_AT_ONCE) {
        let calls = numbers.iter().map(|it| ("eth_getBlockByNumber", json!([it, true])));
        let blocks = ask_in_batches::<Block>(node, &Vec::from_iter(calls), 1)?;
        let calls = numbers.iter().map(|it| ("eth_getBlockReceipts", json!([it])));
        let receipts = ask_in_batches::<Vec<Receipt>>(node, &Vec::from_iter(calls), 1)?;
        for (block, receipts) in blocks.into_iter().zip(receipts) {
            let (block, receipts) = block.zip(receipts).context("a block is missing")?;
            let mut log_indexes = (0..).map(U64::from::<u64>);
            for (Transaction { to, value }, receipt) in block.transactions.into_iter().zip(receipts)
            {
                let ether = to.filter(|_| !value.is_zero() && !receipt.status.is_zero());
                let ether = ether.map(|to| (None, None, (receipt.from, to, value)));
                let logs = (receipt.logs.iter().zip(&mut log_indexes))
                    .filter_map(|(log, index)| Some((Some(log.address), Some(index), moved(log)?)));
                for (token, log_index, (from, to, value)) in ether.into_iter().chain(logs) {
                    let Receipt { transaction_hash, block_hash, block_number, .. } = receipt;
                    let transfer = Transfer {
                        token,
                        from,
                        to,
                        value,
                        transaction_hash,
                        block_hash,
                        block_number,
                        log_index,
                    };
                    for account in &[from, to][..1 + usize::from(from != to)] {
                        all.entry(*account).and_modify(|rows| rows.push(transfer.row()));
                    }
                }
            }
        }
    }
    Ok(all.into())
}

/// The median and the 99th percentile.
fn percentiles(times_ms: impl Iterator<Item = f64>) -> [f64; 2] {
    let mut times_ms = Vec::from_iter(times_ms);
    times_ms.sort_by(f64::total_cmp);
    [50, 99].map(|rank| times_ms.get(times_ms.len() * rank / 100).copied().unwrap_or(f64::NAN))
}
