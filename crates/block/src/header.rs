//! Ethereum's header, filled in from a block's contents and the chain's rules.
//!
//! `stateRoot` is the lattice's digest. `extraData` is the BLAKE3 digest of the encoded contents,
//! so the block's hash also covers what Ethereum's roots leave out: senders and the write set.

use alloy_consensus::{EMPTY_ROOT_HASH, Header};
use alloy_eips::eip7685::EMPTY_REQUESTS_HASH;
use alloy_primitives::{B256, Bytes};
use forewarn_types::{BlockSpec, ChainSpec, Fork};

use crate::contents::Contents;
use crate::frame::Link;

pub(crate) fn build(spec: &ChainSpec, contents: &Contents, digest: B256, link: &Link) -> Header {
    Header {
        parent_hash: link.parent_hash,
        state_root: link.state_root,
        transactions_root: contents.roots.transactions,
        receipts_root: contents.roots.receipts,
        logs_bloom: contents.roots.bloom,
        number: contents.env.number,
        timestamp: contents.env.timestamp,
        gas_used: contents.transactions.iter().map(|included| included.outcome.gas_used).sum(),
        extra_data: Bytes::copy_from_slice(digest.as_slice()),
        ..empty(&spec.under(contents.env.rules))
    }
}

/// The fields that all headers under the same rules share.
pub(crate) fn empty(spec: &BlockSpec) -> Header {
    Header {
        beneficiary: spec.coinbase,
        gas_limit: spec.block_gas_limit,
        base_fee_per_gas: Some(spec.base_fee),
        withdrawals_root: Some(EMPTY_ROOT_HASH),
        blob_gas_used: Some(0),
        excess_blob_gas: Some(0),
        parent_beacon_block_root: Some(B256::ZERO),
        requests_hash: (spec.fork >= Fork::Prague).then_some(EMPTY_REQUESTS_HASH),
        ..Header::default()
    }
}
