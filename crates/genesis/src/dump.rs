//! Checks a dump of another client's state against the state root on its first line, which shows
//! whether accounts are missing.

use std::io::{self, BufRead, Read};
use std::path::Path;

use alloy_primitives::{Address, B256, U256, keccak256};
use alloy_trie::{HashBuilder, Nibbles, TrieAccount};
use serde::Deserialize;

use crate::account::AccountFields;
use crate::bins::Bins;
use crate::{Error, scalar};

/// Far more than a line with only a root needs.
const ROOT_LINE_BYTES_MAX: u64 = 1024;

/// The root on the first line if it has nothing else, and the text without it.
pub(crate) fn take_root(mut text: impl BufRead) -> io::Result<(Option<B256>, impl Read)> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct RootLine {
        root: String,
    }
    let mut line = Vec::new();
    text.by_ref().take(ROOT_LINE_BYTES_MAX).read_until(b'\n', &mut line)?;
    let root = serde_json::from_slice(&line).ok();
    let root = root.and_then(|RootLine { root }| scalar::word(&root).ok());
    if root.is_some() {
        // The other lines keep their numbers.
        line = b"\n".into();
    }
    Ok((root, io::Cursor::new(line).chain(text)))
}

pub(crate) struct Dump {
    root: B256,
    /// The address's hash, the nonce, the balance, the storage root and the code's hash.
    accounts: Bins<5>,
}

impl Dump {
    pub fn new(root: B256, scratch: &Path) -> Result<Self, Error> {
        Ok(Self { root, accounts: Bins::new(scratch)? })
    }

    pub fn add(&self, address: Address, fields: &AccountFields) -> Result<(), Error> {
        let account = fields.account();
        self.accounts.add(&[
            keccak256(address).0,
            U256::from(account.nonce).to_be_bytes(),
            account.balance.to_be_bytes(),
            fields.root.map_or_else(|| fields.storage.root(), Ok)?.0,
            account.code_hash.0,
        ])
    }

    pub fn check(self) -> Result<(), Error> {
        let (mut trie, mut accounts) = (HashBuilder::default(), 0);
        self.accounts.for_each_hash(|mentions| {
            if mentions.first() != mentions.last() {
                return Err(Error::DumpRepeats);
            }
            let [hash, nonce, balance, storage_root, code_hash] = mentions[0];
            let account = TrieAccount {
                nonce: U256::from_be_bytes(nonce).to(),
                balance: U256::from_be_bytes(balance),
                storage_root: storage_root.into(),
                code_hash: code_hash.into(),
            };
            trie.add_leaf(Nibbles::unpack(hash), &alloy_rlp::encode(account));
            accounts += 1;
            Ok(())
        })?;
        if trie.root() == self.root { Ok(()) } else { Err(Error::DumpRoot { accounts }) }
    }
}
