//! Every method, with the roles that may call it and its class. A method with no row cannot be called.
//!
//! Four give a client without `read` only what a payment needs: `eth_getBlockByNumber`, `eth_call`,
//! `eth_estimateGas` and `eth_subscribe`.

use std::sync::LazyLock;

use alloy_primitives::map::HashMap;
use forewarn_cluster::ClientRole::{self, Monitor, Pay, Read};

use super::{claims, filters, handover, holders, keeper};
use crate::clients::usage;

pub(crate) struct Method {
    pub name: &'static str,
    /// Any one of them will do.
    pub roles: &'static [ClientRole],
    pub class: Class,
}

/// Every class but the first and the last counts as a read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Class {
    Payment,
    /// Libraries call it with a payment or after one, and report the payment as failed if it fails.
    Confirmation,
    /// Its answer decides a payment or ends a search, so it fails rather than come from an old head.
    Current,
    Read,
    /// Only another node may call it.
    Peer,
}

const PAY: &[ClientRole] = &[Pay];
const READ: &[ClientRole] = &[Read];
const MONITOR: &[ClientRole] = &[Monitor];
const PAY_OR_READ: &[ClientRole] = &[Pay, Read];
const READ_OR_MONITOR: &[ClientRole] = &[Read, Monitor];
const ANY: &[ClientRole] = &ClientRole::ALL;

pub(crate) static METHODS: &[Method] = &[
    method("eth_sendRawTransactionSync", PAY, Class::Payment),
    method("eth_sendRawTransaction", PAY, Class::Payment),
    method("eth_fillTransaction", PAY, Class::Current),
    method("eth_getTransactionReceipt", PAY_OR_READ, Class::Confirmation),
    method("eth_getTransactionByHash", PAY_OR_READ, Class::Confirmation),
    method("eth_blockNumber", PAY_OR_READ, Class::Confirmation),
    method("eth_chainId", PAY_OR_READ, Class::Confirmation),
    method("eth_getBlockByNumber", PAY_OR_READ, Class::Confirmation),
    method("forewarn_transactionStatus", PAY_OR_READ, Class::Current),
    method("eth_getTransactionCount", PAY_OR_READ, Class::Current),
    method("eth_estimateGas", PAY_OR_READ, Class::Current),
    method("eth_call", PAY_OR_READ, Class::Read),
    method("eth_gasPrice", PAY_OR_READ, Class::Read),
    method("eth_baseFee", PAY_OR_READ, Class::Read),
    method("eth_maxPriorityFeePerGas", PAY_OR_READ, Class::Read),
    method("eth_blobBaseFee", PAY_OR_READ, Class::Read),
    method("eth_feeHistory", PAY_OR_READ, Class::Read),
    method("eth_subscribe", PAY_OR_READ, Class::Read),
    method("eth_unsubscribe", PAY_OR_READ, Class::Read),
    method("eth_accounts", PAY_OR_READ, Class::Read),
    method("eth_syncing", PAY_OR_READ, Class::Read),
    method("eth_sendTransaction", PAY_OR_READ, Class::Read),
    method("eth_sign", PAY_OR_READ, Class::Read),
    method("eth_signTransaction", PAY_OR_READ, Class::Read),
    method("net_version", PAY_OR_READ, Class::Read),
    method("net_listening", PAY_OR_READ, Class::Read),
    method("web3_clientVersion", ANY, Class::Read),
    method("eth_createAccessList", READ, Class::Current),
    method("eth_getLogs", READ, Class::Current),
    method("forewarn_getLogs", READ, Class::Current),
    method("forewarn_getTransfers", READ, Class::Current),
    method("eth_newFilter", READ, Class::Current),
    method("eth_newBlockFilter", READ, Class::Current),
    method("eth_newPendingTransactionFilter", READ, Class::Current),
    method("eth_getFilterChanges", READ, Class::Current),
    method("eth_getFilterLogs", READ, Class::Current),
    method("eth_getBalance", READ, Class::Read),
    method("eth_getCode", READ, Class::Read),
    method("eth_getStorageAt", READ, Class::Read),
    method("eth_getStorageValues", READ, Class::Read),
    method("eth_getBlockByHash", READ, Class::Read),
    method("forewarn_getBlockByTime", READ, Class::Current),
    method("eth_getBlockReceipts", READ, Class::Read),
    method("eth_getBlockTransactionCountByNumber", READ, Class::Read),
    method("eth_getBlockTransactionCountByHash", READ, Class::Read),
    method("eth_getUncleCountByBlockNumber", READ, Class::Read),
    method("eth_getUncleCountByBlockHash", READ, Class::Read),
    method("eth_getUncleByBlockNumberAndIndex", READ, Class::Read),
    method("eth_getUncleByBlockHashAndIndex", READ, Class::Read),
    method("eth_getTransactionBySenderAndNonce", READ, Class::Read),
    method("eth_getRawTransactionByHash", READ, Class::Read),
    method("eth_getTransactionByBlockNumberAndIndex", READ, Class::Read),
    method("eth_getTransactionByBlockHashAndIndex", READ, Class::Read),
    method("eth_uninstallFilter", READ, Class::Read),
    method("eth_coinbase", READ, Class::Read),
    method("eth_simulateV1", READ, Class::Read),
    method("debug_traceCall", READ, Class::Read),
    method("debug_traceTransaction", READ, Class::Read),
    method("debug_traceBlockByNumber", READ, Class::Read),
    method("debug_traceBlockByHash", READ, Class::Read),
    method("net_peerCount", READ, Class::Read),
    method("web3_sha3", READ, Class::Read),
    method("forewarn_status", READ_OR_MONITOR, Class::Read),
    method("forewarn_report", MONITOR, Class::Read),
    method(filters::ORDER, &[], Class::Peer),
    method(claims::NOTE, &[], Class::Peer),
    method(handover::ARBITRATE, &[], Class::Peer),
    method(keeper::ASK, &[], Class::Peer),
    method(holders::GREET, &[], Class::Peer),
    method(holders::stock::ASK, &[], Class::Peer),
    method(usage::NOTE, &[], Class::Peer),
];

const fn method(name: &'static str, roles: &'static [ClientRole], class: Class) -> Method {
    Method { name, roles, class }
}

impl Method {
    pub fn named(name: &str) -> Option<&'static Self> {
        static BY_NAME: LazyLock<HashMap<&str, &Method>> =
            LazyLock::new(|| METHODS.iter().map(|it| (it.name, it)).collect());
        BY_NAME.get(name).copied()
    }

    pub fn row(&self) -> usize {
        METHODS.element_offset(self).expect("every method is in the table")
    }
}
