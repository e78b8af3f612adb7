//! A node's certificates, as code that does not parse them knows them.

use alloy_primitives::{hex, keccak256};

/// The file of the cluster's certificate, among a node's or an operator's keys.
pub const AUTHORITY_CERTIFICATE: &str = "authority.pem";
pub const NODE_CERTIFICATE: &str = "node.pem";

/// A short name for a certificate. Tools that deploy keys change their line ends, so those do not count.
pub fn certificate_stamp(pem: &[u8]) -> String {
    let text = Vec::from_iter(pem.iter().copied().filter(|byte| !byte.is_ascii_whitespace()));
    hex::encode(&keccak256(text)[..8])
}
