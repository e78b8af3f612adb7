//! Reads a geth `genesis.json`, and a stream of further accounts, into the state at block 0.
//!
//! Whatever geth would accept means the same here. What is ambiguous is refused with its line,
//! because a misread genesis cannot be mended once the chain has started.

mod account;
mod file;
mod import;
mod lines;
mod scalar;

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
    #[error(transparent)]
    Store(#[from] forewarn_store::Error),
}

/// UTF-8, whichever byte order mark the text began with.
fn text(bytes: impl Read + Send) -> impl Read + Send {
    encoding_rs_io::DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(bytes)
}

/// serde_json's message without its position, which counts from the fragment that it was given.
fn json_message(error: &serde_json::Error) -> String {
    let message = error.to_string();
    let message = message.rsplit_once(" at line ").map_or(message.as_str(), |(message, _)| message);
    if error.is_data() { message.into() } else { format!("not valid JSON: {message}") }
}
