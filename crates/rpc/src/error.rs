//! JSON-RPC errors. Codes and wording follow geth and EIP-1474, which clients match on.

use std::fmt::Display;

use alloy_eips::BlockId;
use forewarn_evm::CallError;
use serde::{Deserialize, Serialize};

use crate::limits::WORK_TIMEOUT;

const NEEDS_ARCHIVE: &str = "that part of history is in an archive; retry";

pub(crate) type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Error {
    pub code: i32,
    pub message: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data: Option<serde_json::Value>,
}

impl Error {
    pub fn new(code: i32, message: impl Display) -> Self {
        Self { code, message: message.to_string(), data: None }
    }

    pub fn with_data(self, data: impl Serialize) -> Self {
        Self { data: serde_json::to_value(data).ok(), ..self }
    }

    /// About its size as JSON.
    pub fn bytes(&self) -> usize {
        self.message.len() + self.data.as_ref().and_then(|data| data.as_str()).map_or(0, str::len)
    }

    pub fn parse(cause: impl Display) -> Self {
        Self::new(-32700, format_args!("parse error: {cause}"))
    }

    pub fn invalid_request(message: impl Display) -> Self {
        Self::new(-32600, message)
    }

    pub fn no_such_method(method: &str) -> Self {
        Self::new(-32601, format_args!("the method {method:.100} does not exist/is not available"))
    }

    /// EIP-1193's code.
    pub fn unauthorized(cause: impl Display) -> Self {
        Self::new(4100, format_args!("unauthorized: {cause}"))
    }

    pub fn invalid_params(message: impl Display) -> Self {
        Self::new(-32602, message)
    }

    pub fn internal(cause: impl Display) -> Self {
        Self::new(-32603, format_args!("internal error: {cause:#}"))
    }

    pub fn is_internal(&self) -> bool {
        self.code == -32603
    }

    /// geth's code for any well-formed call that fails.
    pub fn failed(message: impl Display) -> Self {
        Self::new(-32000, message)
    }

    pub fn no_such_block(id: BlockId) -> Self {
        Self::failed(if id.is_hash() { "header for hash not found" } else { "header not found" })
    }

    pub fn no_block_to_trace(id: BlockId) -> Self {
        match (id.as_block_hash(), id.as_u64()) {
            (Some(hash), _) => Self::failed(format_args!("block {hash} not found")),
            (_, number) => Self::failed(format_args!("block #{} not found", number.unwrap_or(0))),
        }
    }

    /// This node cannot answer now; another may.
    pub fn unavailable(message: impl Display) -> Self {
        Self::new(-32002, message)
    }

    pub fn is_unavailable(&self) -> bool {
        self.code == -32002
    }

    /// Whether its job should run again where it may wait for an archive.
    pub fn needs_archive(&self) -> bool {
        self.is_unavailable() && self.message == NEEDS_ARCHIVE
    }

    pub fn out_of_memory() -> Self {
        Self::limit(
            "server busy: requests, running calls and unsent replies fill its memory; retry, and do not \
             sign again",
        )
    }

    pub fn behind() -> Self {
        Self::limit(
            "server busy: it has more calls than it can answer; retry, and do not sign again",
        )
    }

    pub fn is_limit(&self) -> bool {
        self.code == -32005
    }

    pub fn limit(message: impl Display) -> Self {
        Self::new(-32005, message)
    }
}

impl From<forewarn_ledger::Error> for Error {
    fn from(error: forewarn_ledger::Error) -> Self {
        use forewarn_ledger::Error::{Doubted, Future, NoRoom, Thinned, Unconfirmed};
        match error {
            Future { .. } | Doubted { .. } | Thinned { .. } => Self::failed(error),
            NoRoom => Self::out_of_memory(),
            // That passes once an archive is in reach, or a scan has ended.
            Unconfirmed { .. } => {
                tracing::error!(%error, "a read for the API failed");
                Self::unavailable(
                    "this node cannot confirm that value now; retry, or try another node",
                )
            }
            _ if error.is_unindexed() => {
                Self::unavailable(format_args!("{error}; try another node"))
            }
            _ if error.needs_archive() => Self::unavailable(NEEDS_ARCHIVE),
            _ if error.is_out_of_reach() => {
                tracing::debug!(%error, "a read for the API failed");
                Self::unavailable(
                    "this node does not hold that part of history, and no archive has given it; retry, or \
                     try another node",
                )
            }
            // The cause may name the node's files, which are no business of a client's.
            _ => {
                tracing::error!(%error, "a read for the API failed");
                Self::internal("this node cannot read its storage; try another")
            }
        }
    }
}

impl From<CallError> for Error {
    fn from(error: CallError) -> Self {
        match &error {
            CallError::BadRequest(_) => Self::invalid_params(error),
            CallError::Failed(_) => Self::failed(error),
            CallError::TimedOut => {
                Self::failed(format_args!("execution aborted (timeout = {WORK_TIMEOUT:?})"))
            }
            CallError::NoRoom => Self::out_of_memory(),
            CallError::Reverted(output) => Self::new(3, &error).with_data(output),
            CallError::Unavailable => Self::internal(error),
        }
    }
}
