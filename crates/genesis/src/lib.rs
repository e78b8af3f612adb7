//! Reads a geth `genesis.json`, and a stream of further accounts, into the state at block 0.
//!
//! A misread genesis cannot be corrected once the chain has started. So what is taken means what it
//! does to the client that it was written for, and the rest is refused with its line.

#![forbid(unsafe_code)]

mod account;
mod bins;
mod dump;
mod file;
mod import;
mod lines;
pub mod predeploys;
mod rules;
mod scalar;
mod slots;
mod source;
mod system;

use std::io::{self, Read};

pub use file::{DEVELOPMENT_ACCOUNT, DEVELOPMENT_KEY, GenesisFile};
pub use import::{Progress, StateSource, import};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot read {name}: {cause}")]
    Read { name: String, cause: io::Error },
    #[error("{name}, line {line}: {message}")]
    Line { name: String, line: u64, message: String },
    #[error("{0}")]
    Conflict(String),
    /// A flat state cannot ask whether an address has storage, so EIP-7610 is kept by having no
    /// such account. No transaction can make one.
    #[error(
        "account {0} has storage, but no code and no nonce, so a contract created there would \
         inherit it (EIP-7610); give it its code or a nonce of 1"
    )]
    OnlyStorage(alloy_primitives::Address),
    #[error(
        "the balances add up to 2^256 wei or more, so a payment could overflow one and destroy money"
    )]
    Overflow,
    #[error(
        "account {0} is a system contract. Forewarn never calls it, so it would {1}. Remove it, or \
         give --without-system-contracts"
    )]
    SystemContract(alloy_primitives::Address, &'static str),
    #[error(
        "the state's {accounts} accounts do not give the root on its first line: the dump is cut \
         short, lacks preimages, or was changed. If you changed it, remove that line"
    )]
    DumpRoot { accounts: u64 },
    #[error("a state that starts with a root must give each account whole, on one line")]
    DumpRepeats,
    #[error(
        "account {0} is in both the dump and the genesis file's alloc, which would bring back what \
         the chain has spent or cleared. Empty alloc, but for accounts that the chain never had"
    )]
    DumpOverlaps(alloy_primitives::Address),
    #[error("cannot sort the state on disk: {0}")]
    Scratch(io::Error),
    #[error("account {0} delegates its code (EIP-7702), which needs \"pragueTime\": 0")]
    EarlyDelegation(alloy_primitives::Address),
    #[error(transparent)]
    Store(#[from] forewarn_store::Error),
}

/// Whether a field of this name is only for people to read.
fn is_remark(name: &str) -> bool {
    name.starts_with(['_', '/']) || name.eq_ignore_ascii_case("comment") || name == "$schema"
}

/// UTF-8, whichever byte order mark the text began with.
pub fn text(bytes: impl Read + Send) -> impl Read + Send {
    encoding_rs_io::DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(bytes)
}

/// serde_json's message without its position, which counts from the fragment that it was given.
fn json_message(error: &serde_json::Error) -> String {
    let message = error.to_string();
    let message = message.rsplit_once(" at line ").map_or(message.as_str(), |(message, _)| message);
    if error.is_data() { message.into() } else { format!("not valid JSON: {message}") }
}
