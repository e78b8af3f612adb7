//! The sandbox's state: overrides and replayed writes over a view, and every value read so far, so
//! that an estimate's many runs pay for each cold read once.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Instant;

use alloy_primitives::map::{AddressSet, HashMap};
use alloy_primitives::{Address, B256, U256, keccak256};
use alloy_rpc_types_eth::state::AccountOverride;
use forewarn_types::{Key, Value};
use revm::bytecode::Bytecode;
use revm::state::AccountInfo;
use revm::{Database, DatabaseRef};

use super::{CallError, Result};
use crate::view::{StateView, Unavailable, ViewDatabase};

type Read<T> = std::result::Result<T, Unavailable>;

pub(super) struct Overlay<'v> {
    view: &'v mut dyn StateView,
    values: HashMap<Key, Value>,
    /// Accounts whose storage was replaced whole.
    wiped: AddressSet,
    pub block_hashes: BTreeMap<u64, B256>,
    deadline: Instant,
}

impl<'v> Overlay<'v> {
    pub fn new(view: &'v mut dyn StateView, deadline: Instant) -> Self {
        let (values, wiped, block_hashes) = Default::default();
        Self { view, values, wiped, block_hashes, deadline }
    }

    pub fn read(&mut self, key: &Key) -> Result<Value> {
        self.get(key).map_err(|Unavailable| self.failure())
    }

    pub fn extend(&mut self, values: impl IntoIterator<Item = (Key, Value)>) {
        self.values.extend(values);
    }

    pub fn set(&mut self, address: Address, changes: AccountOverride) -> Result<()> {
        let bad = |cause| Err(CallError::BadRequest(format!("account {address} {cause}")));
        if changes.move_precompile_to.is_some() {
            return bad("has 'movePrecompileToAddress', which is not supported");
        }
        if changes.state.is_some() && changes.state_diff.is_some() {
            return bad("has both 'state' and 'stateDiff'");
        }
        let mut account = self.read(&Key::Account(address))?.account();
        account.balance = changes.balance.unwrap_or(account.balance);
        account.nonce = changes.nonce.unwrap_or(account.nonce);
        if let Some(code) = changes.code {
            account.code_hash = keccak256(&code);
            self.values.insert(Key::Code(account.code_hash), Value::code(code));
        }
        self.values.insert(Key::Account(address), Value::Account(account));
        if changes.state.is_some() {
            self.wiped.insert(address);
        }
        for (slot, word) in changes.state.or(changes.state_diff).unwrap_or_default() {
            self.values.insert(Key::Slot(address, slot), Value::slot(word.into()));
        }
        Ok(())
    }

    pub fn check_deadline(&self) -> Result<()> {
        if Instant::now() < self.deadline { Ok(()) } else { Err(CallError::TimedOut) }
    }

    /// Why a read has just failed.
    pub fn failure(&self) -> CallError {
        self.check_deadline().err().unwrap_or(CallError::Unavailable)
    }
}

impl StateView for Overlay<'_> {
    fn get(&mut self, key: &Key) -> Read<Value> {
        if let Some(value) = self.values.get(key) {
            return Ok(value.clone());
        }
        if matches!(key, Key::Slot(address, _) if self.wiped.contains(address)) {
            return Ok(Value::Absent);
        }
        self.check_deadline().map_err(|_| Unavailable)?;
        let value = self.view.get(key)?;
        self.values.insert(*key, value.clone());
        Ok(value)
    }

    fn block_hash(&mut self, number: u64) -> Read<B256> {
        self.block_hashes.get(&number).copied().map_or_else(|| self.view.block_hash(number), Ok)
    }
}

/// A view behind a shared reference, which is how the tracers ask for one.
pub(super) struct Shared<V>(RefCell<ViewDatabase<V>>);

impl<V> Shared<V> {
    pub fn new(view: V) -> Self {
        Self(RefCell::new(ViewDatabase(view)))
    }
}

impl<V: StateView> DatabaseRef for Shared<V> {
    type Error = Unavailable;

    fn basic_ref(&self, address: Address) -> Read<Option<AccountInfo>> {
        self.0.borrow_mut().basic(address)
    }

    fn code_by_hash_ref(&self, hash: B256) -> Read<Bytecode> {
        self.0.borrow_mut().code_by_hash(hash)
    }

    fn storage_ref(&self, address: Address, slot: U256) -> Read<U256> {
        self.0.borrow_mut().storage(address, slot)
    }

    fn block_hash_ref(&self, number: u64) -> Read<B256> {
        self.0.borrow_mut().block_hash(number)
    }
}
