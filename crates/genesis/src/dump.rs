//! Checks a dump of another client's state against the state root on its first line, which shows
//! whether accounts are missing.
//!
//! The trie needs the accounts in the order of their hashes. They are dealt into files by the
//! hash's first byte, so memory holds a 256th of them at a time.

use std::fs::{self, File};
use std::io::{self, BufRead, BufWriter, Read, Write};
use std::path::PathBuf;

use alloy_primitives::{Address, B256, U256, keccak256};
use alloy_trie::{HashBuilder, Nibbles, TrieAccount};
use parking_lot::Mutex;
use serde::Deserialize;

use crate::account::AccountFields;
use crate::{Error, scalar};

/// The address's hash, the nonce, the balance, the storage root and the code's hash, as words.
type Record = [[u8; 32]; 5];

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
    dir: PathBuf,
    bins: Vec<Mutex<BufWriter<File>>>,
}

impl Dump {
    /// Makes `dir`, which [`Self::check`] removes.
    pub fn new(root: B256, dir: PathBuf) -> Result<Self, Error> {
        fs::create_dir_all(&dir).map_err(Error::Scratch)?;
        let bin =
            |first: u8| Ok(Mutex::new(BufWriter::new(File::create(dir.join(first.to_string()))?)));
        let bins = (0..=u8::MAX).map(bin).collect::<io::Result<_>>().map_err(Error::Scratch)?;
        Ok(Self { root, dir, bins })
    }

    pub fn add(&self, address: Address, fields: &AccountFields) -> Result<(), Error> {
        let (hash, account) = (keccak256(address), fields.account());
        let storage_root = fields.root.unwrap_or_else(|| fields.storage_root());
        let record: Record = [
            hash.0,
            U256::from(account.nonce).to_be_bytes(),
            account.balance.to_be_bytes(),
            storage_root.0,
            account.code_hash.0,
        ];
        let mut bin = self.bins[usize::from(hash[0])].lock();
        bin.write_all(record.as_flattened()).map_err(Error::Scratch)
    }

    pub fn check(self) -> Result<(), Error> {
        let (mut trie, mut accounts) = (HashBuilder::default(), 0);
        for (first, bin) in self.bins.into_iter().enumerate() {
            bin.into_inner().flush().map_err(Error::Scratch)?;
            let mut bytes = fs::read(self.dir.join(first.to_string())).map_err(Error::Scratch)?;
            let records: &mut [Record] = bytes.as_chunks_mut().0.as_chunks_mut().0;
            records.sort_unstable();
            for mentions in records.chunk_by(|a, b| a[0] == b[0]) {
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
            }
        }
        fs::remove_dir_all(&self.dir).map_err(Error::Scratch)?;
        if trie.root() == self.root { Ok(()) } else { Err(Error::DumpRoot { accounts }) }
    }
}
