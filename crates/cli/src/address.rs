//! An account's address, as a person types it.

use alloy_primitives::Address;
use anyhow::{Context, Result, ensure};

/// Checks any EIP-55 checksum, since a mistyped address would lose a payment, or leave a right with the wrong account.
pub fn parse_address(text: &str) -> Result<Address> {
    let address: Address =
        text.parse().ok().context("an address is 0x and 40 hexadecimal digits")?;
    let digits = &text[text.len() - 40..];
    let is_mixed = digits != digits.to_lowercase() && digits != digits.to_uppercase();
    ensure!(
        !is_mixed || address.to_string().ends_with(digits),
        "its capitals do not match its checksum"
    );
    Ok(address)
}
