//! geth's `prestateTracer`: what a transaction read, or what it changed.

use std::collections::BTreeMap;

use alloy_primitives::{Address, B256, Bytes, KECCAK256_EMPTY, U256};
use forewarn_types::{Key, Value};
use revm::context::TxEnv;
use revm::inspector::NoOpInspector;
use revm::state;
use serde::Serialize;

use super::{Traced, write};
use crate::sandbox::{Result, Sandbox};

#[derive(Clone, Copy, Default)]
pub struct PrestateOptions {
    pub diff_mode: bool,
    pub disable_code: bool,
    pub disable_storage: bool,
    pub include_empty: bool,
}

#[derive(Default, PartialEq, Serialize)]
#[serde(rename_all = "camelCase")]
struct Account {
    #[serde(skip_serializing_if = "Option::is_none")]
    balance: Option<U256>,
    #[serde(skip_serializing_if = "Option::is_none")]
    code: Option<Bytes>,
    #[serde(skip_serializing_if = "Option::is_none")]
    code_hash: Option<B256>,
    #[serde(skip_serializing_if = "Option::is_none")]
    nonce: Option<u64>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    storage: BTreeMap<B256, B256>,
}

#[derive(Default, Serialize)]
struct Diff {
    post: BTreeMap<Address, Account>,
    pre: BTreeMap<Address, Account>,
}

impl Sandbox<'_> {
    pub(super) fn trace_prestate(&mut self, tx: TxEnv, options: PrestateOptions) -> Result<Traced> {
        let (ran, mut diff) = (self.inspect(tx, NoOpInspector)?, Diff::default());
        for (&address, touched) in &ran.state {
            let (mut pre, existed) = self.before(address, touched, options)?;
            if options.diff_mode && !touched.is_selfdestructed() {
                let Some(post) = change(&mut pre, touched, options) else { continue };
                self.count(&post)?;
                diff.post.insert(address, post);
            }
            if existed || options.include_empty {
                self.count(&pre)?;
                diff.pre.insert(address, pre);
            }
        }
        let mut text = Vec::new();
        if options.diff_mode {
            write(&mut text, diff)
        } else {
            write(&mut text, diff.pre)
        }
        Ok((text, ran))
    }

    /// With whether it was anything but empty.
    fn before(
        &mut self,
        address: Address,
        touched: &state::Account,
        options: PrestateOptions,
    ) -> Result<(Account, bool)> {
        let old = self.state.read(&Key::Account(address))?.account();
        let mut account = Account {
            balance: Some(old.balance),
            code_hash: old.has_code().then_some(old.code_hash),
            nonce: (old.nonce > 0).then_some(old.nonce),
            ..Account::default()
        };
        if old.has_code()
            && !options.disable_code
            && let Value::Code(code) = self.state.read(&Key::Code(old.code_hash))?
        {
            account.code = Some(code.original_bytes());
        }
        if !options.disable_storage {
            let slots = touched.storage.iter();
            account.storage =
                slots.map(|(&at, it)| (at.into(), it.original_value.into())).collect();
        }
        Ok((account, old.has_code() || old.nonce > 0 || !old.balance.is_zero()))
    }

    fn count(&mut self, account: &Account) -> Result<()> {
        let code_bytes = account.code.as_ref().map_or(0, |code| code.len());
        self.state.meter.traced += 128 + code_bytes + 96 * account.storage.len();
        self.state.meter.check()
    }
}

/// What differs from `pre`, if anything does. Leaves in `pre` only the slots that changed.
fn change(
    pre: &mut Account,
    touched: &state::Account,
    options: PrestateOptions,
) -> Option<Account> {
    let new = &touched.info;
    let recoded = new.code_hash != pre.code_hash.unwrap_or(KECCAK256_EMPTY);
    let code = || new.code.as_ref().map(|code| code.original_bytes()).unwrap_or_default();
    let mut post = Account {
        balance: (pre.balance != Some(new.balance)).then_some(new.balance),
        code: (recoded && !options.disable_code).then(code),
        code_hash: recoded.then_some(new.code_hash),
        nonce: (pre.nonce.unwrap_or(0) != new.nonce).then_some(new.nonce),
        storage: BTreeMap::new(),
    };
    pre.storage.retain(|&slot, old| {
        let new = B256::from(touched.storage[&U256::from_be_bytes(slot.0)].present_value);
        post.storage.extend((new != *old && !new.is_zero()).then_some((slot, new)));
        new != *old && !old.is_zero()
    });
    (post != Account::default() || !pre.storage.is_empty()).then_some(post)
}
