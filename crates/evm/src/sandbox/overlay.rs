//! The sandbox's state: overrides and replayed writes over a view, and every value read so far, so
//! that an estimate's many runs pay for each cold read once.

use std::collections::BTreeMap;
use std::time::Duration;

use alloy_primitives::map::{AddressSet, HashMap};
use alloy_primitives::{Address, B256, keccak256};
use alloy_rpc_types_eth::state::AccountOverride;
use forewarn_types::{Key, Value};

use super::meter::Meter;
use super::{CallError, Result};
use crate::Digests;
use crate::view::{StateView, Unavailable};

/// A value here, and again in revm, in tables that grow by doubling.
const VALUE_BYTES: usize = 768;

type Read<T> = std::result::Result<T, Unavailable>;

pub(super) struct Overlay<'v> {
    view: &'v mut dyn StateView,
    values: HashMap<Key, Value>,
    /// Accounts whose storage was replaced whole.
    wiped: AddressSet,
    pub block_hashes: BTreeMap<u64, B256>,
    /// The view's block.
    height: u64,
    /// Whether the blocks after it are ones to come, whose hashes will not be zero.
    pub foresees: bool,
    digests: Digests,
    pub meter: Meter<'v>,
}

impl<'v> Overlay<'v> {
    pub fn new(view: &'v mut dyn StateView, height: u64, meter: Meter<'v>) -> Self {
        let (values, wiped, block_hashes, digests) = Default::default();
        Self { view, values, wiped, block_hashes, height, foresees: false, digests, meter }
    }

    pub fn read(&mut self, key: &Key) -> Result<Value> {
        self.get(key).map_err(|Unavailable| self.failure())
    }

    pub fn extend(&mut self, values: impl IntoIterator<Item = (Key, Value)>) {
        let values = values.into_iter();
        self.values.reserve(values.size_hint().0);
        values.for_each(|(key, value)| self.insert(key, value));
    }

    /// Returns what [`Self::extend`] needs to undo it.
    pub fn replace(&mut self, values: &[(Key, Value)]) -> Result<Vec<(Key, Value)>> {
        let old = values.iter().map(|(key, _)| Ok((*key, self.read(key)?)));
        let old = old.collect::<Result<_>>()?;
        self.extend(values.iter().cloned());
        Ok(old)
    }

    fn insert(&mut self, key: Key, value: Value) {
        let code_bytes = if let Value::Code(code) = &value { code.len() } else { 0 };
        if self.values.insert(key, value).is_none() {
            // With a bit for each byte, to mark where it may jump.
            self.meter.kept += VALUE_BYTES + code_bytes + code_bytes / 8;
        }
    }

    /// Makes these accounts' slots zero, whatever the view or a replay put there.
    pub fn wipe(&mut self, accounts: AddressSet) {
        self.values
            .retain(|key, _| !matches!(key, Key::Slot(owner, _) if accounts.contains(owner)));
        self.wiped.extend(accounts);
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
            self.insert(Key::Code(account.code_hash), Value::code(code));
        }
        self.insert(Key::Account(address), Value::Account(account));
        for (slot, word) in changes.state.or(changes.state_diff).unwrap_or_default() {
            self.insert(Key::Slot(address, slot), Value::slot(word.into()));
        }
        Ok(())
    }

    /// Why a read has just failed.
    pub fn failure(&self) -> CallError {
        self.meter.stopped().unwrap_or(CallError::Unavailable)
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
        self.meter.check().map_err(|_| Unavailable)?;
        let value = self.view.get(key)?;
        self.insert(*key, value.clone());
        Ok(value)
    }

    fn time_left(&mut self) -> Option<Duration> {
        Some(self.meter.time_left())
    }

    fn digests(&mut self) -> Option<&mut Digests> {
        Some(&mut self.digests)
    }

    fn block_hash(&mut self, number: u64) -> Read<B256> {
        match self.block_hashes.get(&number) {
            Some(hash) => Ok(*hash),
            None if number > self.height && self.foresees => Ok(keccak256(number.to_be_bytes())),
            // An overridden number makes blocks that do not exist look recent.
            None if number > self.height => Ok(B256::ZERO),
            None => self
                .meter
                .check()
                .map_err(|_| Unavailable)
                .and_then(|()| self.view.block_hash(number)),
        }
    }
}
