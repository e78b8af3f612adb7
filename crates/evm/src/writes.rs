//! Turns what revm touched into net writes with their true old values.
//!
//! The commitment and the history are computed from old values without a read, so a wrong one would
//! corrupt both silently. Where revm assumes an old value instead of reading it, it is read here.

use alloy_primitives::{Address, KECCAK256_EMPTY};
use forewarn_types::{Account, Key, Value, Write};
use revm::state::{self, AccountInfo, EvmState};

use crate::view::{StateView, Unavailable};

/// Sorted by key, so that the result does not depend on a hash map's order.
pub(crate) fn net_writes(
    touched: &EvmState,
    view: &mut impl StateView,
) -> Result<Vec<Write>, Unavailable> {
    let changed = || touched.iter().filter(|(_, account)| account.is_touched());
    let mut writes =
        Vec::with_capacity(changed().map(|(_, account)| 1 + account.storage.len()).sum());
    for (address, account) in changed() {
        push_account(*address, account, view, &mut writes)?;
    }
    writes.sort_unstable_by_key(|write| write.key);
    // Two accounts may have been given the same new code.
    writes.dedup_by(|a, b| a.key == b.key);
    Ok(writes)
}

fn push_account(
    address: Address,
    account: &state::Account,
    view: &mut impl StateView,
    writes: &mut Vec<Write>,
) -> Result<(), Unavailable> {
    let mut push = |key, old: Value, new: Value| {
        if old != new {
            writes.push(Write { key, old, new });
        }
    };
    let old = if account.is_loaded_as_not_existing() {
        Value::Absent
    } else {
        account_value(&account.original_info())
    };
    // EIP-6780 destroys only an account made in this transaction, so none of its slots or code
    // was ever stored. EIP-161 removes an empty account that was touched.
    if account.is_selfdestructed() || account.is_empty() {
        push(Key::Account(address), old, Value::Absent);
        return Ok(());
    }

    let code_hash = account.info.code_hash;
    if code_hash != old.account().code_hash && code_hash != KECCAK256_EMPTY {
        // Code is shared by hash and never removed, so it may be there already.
        let key = Key::Code(code_hash);
        if view.get(&key)?.is_absent() {
            let code = account.info.code.as_ref().expect("revm keeps the code that it set");
            // Copied, because revm's is a slice of the constructor's memory or of the transaction.
            push(key, Value::Absent, Value::code(code.original_byte_slice().to_vec().into()));
        }
    }
    push(Key::Account(address), old, account_value(&account.info));

    for (slot, word) in account.changed_storage_slots() {
        let key = Key::Slot(address, (*slot).into());
        // revm takes a new contract's slots to be zero, but a genesis may have put something there.
        let old =
            if account.is_created() { view.get(&key)? } else { Value::slot(word.original_value) };
        push(key, old, Value::slot(word.present_value));
    }
    Ok(())
}

fn account_value(info: &AccountInfo) -> Value {
    Value::Account(Account { nonce: info.nonce, balance: info.balance, code_hash: info.code_hash })
}
