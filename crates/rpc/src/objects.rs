//! Blocks, transactions, receipts and logs in the shapes that Ethereum's API gives them.
//!
//! Receipts and logs are on the payment path and are written directly. The rest go through alloy.

use alloy_consensus::transaction::Recovered;
use alloy_consensus::{Transaction as _, TxEnvelope};
use alloy_eips::eip2718::Decodable2718;
use alloy_primitives::{Address, B256, U256};
use alloy_rlp::{Encodable, length_of_length};
use forewarn_block::{Block, Included, LogRef, Receipt};
use forewarn_ledger::{EventRef, Offset, Selection, Stamp};
use forewarn_types::{Outline, Transaction};

use crate::args::Cursor;
use crate::bloom::bloom_of;
use crate::json::Json;

pub(crate) fn envelope(included: &Included) -> TxEnvelope {
    TxEnvelope::decode_2718_exact(&included.raw).expect("a committed transaction decodes")
}

/// Like [`envelope`], for running it. This one hashes the transaction too.
pub(crate) fn decode(included: &Included) -> Transaction {
    Transaction::decode(included.raw.clone()).expect("a committed transaction decodes")
}

/// A little more than the length of a receipt's JSON.
pub(crate) fn receipt_bytes(included: &Included) -> usize {
    let log_bytes = |log: LogRef| EVENT_BYTES + 2 * log.data.len();
    1_100 + included.outcome.logs.iter().map(log_bytes).sum::<usize>()
}

/// About the length of a transaction's JSON.
pub(crate) fn transaction_bytes(included: &Included) -> usize {
    700 + 2 * included.raw.len()
}

/// About the length of what [`Json::block`] writes.
pub(crate) fn block_bytes(block: &Block, full: bool) -> usize {
    let transactions = block.transactions.iter();
    HEADER_BYTES
        + if full { transactions.map(transaction_bytes).sum() } else { 69 * transactions.len() }
}

pub(crate) const HEADER_BYTES: usize = 1_800;
/// A little more than a transfer's JSON, or a log's without its data.
pub(crate) const EVENT_BYTES: usize = 700;

impl Json {
    pub fn receipt(&mut self, block: &Block, index: usize) -> &mut Self {
        self.lone_receipt(&block.receipt(index))
    }

    pub fn lone_receipt(&mut self, receipt: &Receipt) -> &mut Self {
        let Receipt { number, timestamp, timestamp_ms, index, preceding: before, .. } = *receipt;
        let stamp = Stamp { number, hash: receipt.block_hash, timestamp, timestamp_ms };
        let Included { raw, hash, sender, outcome } = &*receipt.included;
        let tx = Outline::of(raw).expect("a committed transaction decodes");
        let created = tx.to.is_none().then(|| sender.create(tx.nonce));
        let price = tx.price(receipt.base_fee);
        self.raw(r#"{"type":"#).quantity(tx.kind);
        self.raw(r#","status":"#).quantity(outcome.success);
        self.place(&stamp, index, hash);
        self.raw(r#","from":"#).data(sender);
        self.raw(r#","to":"#).data_or_null(tx.to);
        self.raw(r#","contractAddress":"#).data_or_null(created);
        self.raw(r#","gasUsed":"#).quantity(outcome.gas_used);
        self.raw(r#","cumulativeGasUsed":"#).quantity(before.gas_used + outcome.gas_used);
        self.raw(r#","effectiveGasPrice":"#).quantity(price);
        self.raw(r#","logs":"#).array(outcome.logs.iter().zip(before.logs..), |json, (log, at)| {
            let offset = Offset::of_log(at as u32);
            json.logged(
                &stamp,
                &EventRef { offset, transaction_index: index, transaction_hash: *hash, log },
            )
        });
        self.raw(r#","logsBloom":"#).data(bloom_of(outcome.logs.iter())).raw("}")
    }

    /// A log of transaction `index`, which is number `log_index` in its block.
    pub fn log(&mut self, block: &Block, index: usize, log_index: usize, log: LogRef) -> &mut Self {
        let event = EventRef {
            offset: Offset::of_log(log_index as u32),
            transaction_index: index,
            transaction_hash: block.transactions[index].hash,
            log,
        };
        self.logged(&block.into(), &event)
    }

    /// As a log or as a transfer, whichever `selection` wants.
    pub fn event(&mut self, selection: &Selection, stamp: &Stamp, event: &EventRef) -> &mut Self {
        match selection {
            Selection::Logs { .. } => self.logged(stamp, event),
            Selection::Transfers { .. } => self.transfer(stamp, event),
        }
    }

    fn logged(&mut self, stamp: &Stamp, event: &EventRef) -> &mut Self {
        self.raw(r#"{"address":"#).data(event.log.address);
        self.raw(r#","topics":"#).array(event.log.topics, |json, topic| json.data(topic));
        self.raw(r#","data":"#).data(event.log.data);
        self.event_place(stamp, event).raw(r#","removed":false}"#)
    }

    fn transfer(&mut self, stamp: &Stamp, event: &EventRef) -> &mut Self {
        let LogRef { address, topics, data } = event.log;
        self.raw(r#"{"token":"#).data_or_null(event.offset.log_index().map(|_| address));
        self.raw(r#","from":"#).data(Address::from_word(topics[1]));
        self.raw(r#","to":"#).data(Address::from_word(topics[2]));
        match topics.get(3) {
            Some(id) => self.raw(r#","value":"0x1","tokenId":"#).value(U256::from_be_bytes(id.0)),
            None => self.raw(r#","value":"#).value(U256::from_be_slice(data)),
        };
        self.event_place(stamp, event);
        self.raw(r#","blockTimestampMillis":"#).quantity(stamp.timestamp_ms);
        self.raw(r#","cursor":"#).data(Cursor::new(stamp, event.offset).token()).raw("}")
    }

    fn event_place(&mut self, stamp: &Stamp, event: &EventRef) -> &mut Self {
        self.place(stamp, event.transaction_index, &event.transaction_hash);
        self.raw(r#","blockTimestamp":"#).quantity(stamp.timestamp).raw(r#","logIndex":"#);
        match event.offset.log_index() {
            Some(index) => self.quantity(index),
            None => self.raw("null"),
        }
    }

    fn place(&mut self, stamp: &Stamp, index: usize, hash: &B256) -> &mut Self {
        self.raw(r#","transactionHash":"#).data(hash);
        self.raw(r#","transactionIndex":"#).quantity(index as u64);
        self.raw(r#","blockHash":"#).data(stamp.hash);
        self.raw(r#","blockNumber":"#).quantity(stamp.number)
    }

    pub fn transaction(&mut self, block: &Block, index: usize) -> &mut Self {
        let included = block.sound_transaction(index);
        let tx = envelope(included);
        self.value(alloy_rpc_types_eth::Transaction {
            block_hash: Some(block.hash),
            block_number: Some(block.number()),
            block_timestamp: Some(block.header.timestamp),
            transaction_index: Some(index as u64),
            effective_gas_price: Some(tx.effective_gas_price(block.header.base_fee_per_gas)),
            inner: Recovered::new_unchecked(tx, included.sender),
        })
    }

    pub fn header(&mut self, block: &Block) -> &mut Self {
        self.open_header(block).raw("}")
    }

    /// With whole transactions if `full`, else with their hashes.
    pub fn block(&mut self, block: &Block, full: bool) -> &mut Self {
        self.open_block(block).array(
            block.sound_transactions().enumerate(),
            |json, (index, included)| {
                if full { json.transaction(block, index) } else { json.data(included.hash) }
            },
        );
        self.raw("}")
    }

    /// For a client that may not list a block. ethers cannot read one that lacks the list.
    pub fn withheld_block(&mut self, block: &Block) -> &mut Self {
        self.open_block(block).raw(r#"[],"transactionsWithheld":true}"#)
    }

    /// The block's object, up to the list of its transactions.
    fn open_block(&mut self, block: &Block) -> &mut Self {
        self.open_header(block).raw(r#","size":"#).quantity(rlp_bytes(block) as u64);
        self.raw(r#","uncles":[],"withdrawals":[],"transactions":"#)
    }

    /// The header's object, without its closing brace.
    fn open_header(&mut self, block: &Block) -> &mut Self {
        self.value(&block.header).0.pop();
        self.raw(r#","hash":"#).data(block.hash);
        self.raw(r#","timestampMillis":"#).quantity(block.timestamp_ms)
    }
}

/// The size that the block would have in Ethereum's encoding, which is what `size` means.
fn rlp_bytes(block: &Block) -> usize {
    let wrapped = |payload| length_of_length(payload) + payload;
    let transactions = block.transactions.iter().map(|Included { raw, .. }| {
        let is_legacy = raw[0] >= alloy_rlp::EMPTY_LIST_CODE;
        if is_legacy { raw.len() } else { wrapped(raw.len()) }
    });
    let (uncles, withdrawals) = (wrapped(0), wrapped(0));
    wrapped(block.header.length() + wrapped(transactions.sum()) + uncles + withdrawals)
}
