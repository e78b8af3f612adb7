//! What execution reads, and how revm's questions become reads of flat keys.

use std::collections::BTreeMap;
use std::time::Duration;

use alloy_primitives::{Address, B256, U256, keccak256};
use forewarn_types::{Key, KeyHash, Value, Write};
use revm::Database;
use revm::bytecode::Bytecode;
use revm::database_interface::DBErrorMarker;
use revm::state::AccountInfo;

use crate::digests::Digests;

/// The view cannot answer now. The view knows which key it was, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("state is unavailable")]
pub struct Unavailable;

impl DBErrorMarker for Unavailable {}

/// The state just before a transaction.
pub trait StateView {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable>;

    /// Asked only about the 256 blocks before the one being executed.
    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable>;

    /// The key's value, unless that is still `seen`, which this view's owner supplied earlier.
    fn changed(&mut self, key: &Key, seen: &Value) -> Result<Option<Value>, Unavailable> {
        Ok(Some(self.get(key)?).filter(|value| value != seen))
    }

    /// The same, for a caller that has the key's hash.
    fn changed_by_hash(
        &mut self,
        key: &Key,
        _: KeyHash,
        seen: &Value,
    ) -> Result<Option<Value>, Unavailable> {
        self.changed(key, seen)
    }

    /// The key's value, unless that is known to be the one that this view's owner supplied. It spares
    /// a look at that one, which is in another core's cache.
    #[inline(always)]
    fn newer(&mut self, key: &Key, hash: KeyHash) -> Result<Option<Value>, Unavailable> {
        /// No key has it, since a slot of zero is absent.
        static NO_VALUE: Value = Value::Slot(U256::ZERO);
        self.changed_by_hash(key, hash, &NO_VALUE)
    }

    /// How much longer the run may take, if there is a limit. At zero it ends as [`Unavailable`].
    fn time_left(&mut self) -> Option<Duration> {
        None
    }

    /// Whether a value that it gave was a guess. A run with a limit then steers clear of reverts,
    /// to show as many keys as it can. Its result is never true.
    fn has_guessed(&self) -> bool {
        false
    }

    /// Where a quick machine looks for the transaction's hashes and precompile results, and keeps them.
    fn digests(&mut self) -> Option<&mut Digests> {
        None
    }

    /// For a checker's machine: the input's Keccak hash, if it is among some [`Preimages`](crate::Preimages).
    fn hash_of(&self, _input: &[u8]) -> Option<B256> {
        None
    }
}

impl<V: StateView + ?Sized> StateView for &mut V {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        (**self).get(key)
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        (**self).block_hash(number)
    }

    fn changed(&mut self, key: &Key, seen: &Value) -> Result<Option<Value>, Unavailable> {
        (**self).changed(key, seen)
    }

    fn time_left(&mut self) -> Option<Duration> {
        (**self).time_left()
    }

    fn has_guessed(&self) -> bool {
        (**self).has_guessed()
    }

    fn digests(&mut self) -> Option<&mut Digests> {
        (**self).digests()
    }

    fn hash_of(&self, input: &[u8]) -> Option<B256> {
        (**self).hash_of(input)
    }
}

/// Presents a view to revm. Code is a read of its own, made only if the account's code is needed.
#[derive(Debug)]
pub(crate) struct ViewDatabase<V>(pub V);

impl<V: StateView> Database for ViewDatabase<V> {
    type Error = Unavailable;

    fn basic(&mut self, address: Address) -> Result<Option<AccountInfo>, Unavailable> {
        let Value::Account(account) = self.0.get(&Key::Account(address))? else { return Ok(None) };
        Ok(Some(AccountInfo {
            balance: account.balance,
            nonce: account.nonce,
            code_hash: account.code_hash,
            account_id: None,
            code: None,
        }))
    }

    fn code_by_hash(&mut self, hash: B256) -> Result<Bytecode, Unavailable> {
        match self.0.get(&Key::Code(hash))? {
            Value::Code(code) => Ok(code),
            // Only a scout's guess or a damaged store lacks an account's code. Running the account
            // as if it had none would turn that into a wrong result.
            _ => Err(Unavailable),
        }
    }

    fn storage(&mut self, address: Address, slot: U256) -> Result<U256, Unavailable> {
        Ok(self.0.get(&Key::Slot(address, slot.into()))?.word())
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.0.block_hash(number)
    }
}

/// A whole state in memory, for tests and small tools. It holds no absent values.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryState(pub BTreeMap<Key, Value>);

impl MemoryState {
    pub fn apply(&mut self, writes: &[Write]) {
        for write in writes {
            if write.new.is_absent() {
                self.0.remove(&write.key);
            } else {
                self.0.insert(write.key, write.new.clone());
            }
        }
    }
}

impl StateView for MemoryState {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        Ok(self.0.get(key).cloned().unwrap_or_default())
    }

    /// The convention of Ethereum's state tests: the hash of the number in decimal.
    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        Ok(keccak256(number.to_string()))
    }
}
