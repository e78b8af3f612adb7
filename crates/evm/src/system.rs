//! Executes a [system transaction](SystemCall). Whether an operator ordered it is not judged here.

use std::collections::BTreeMap;

use alloy_primitives::{Address, KECCAK256_EMPTY, Log, U256, keccak256};
use alloy_sol_types::{SolEvent, sol};
use forewarn_types::tagged::Raw;
use forewarn_types::{
    ALLOWLIST_ADDRESS, Account, Key, Outcome, Predeploy, Refusal, Right, SystemCall, Transaction,
    Value, Write,
};

use crate::machine::{Executed, Failure};
use crate::view::StateView;

sol! {
    /// As `contracts/Allowlist.sol` logs it, so that one filter shows every change to the list.
    event RightsChanged(address indexed account, address indexed by, uint256 rights);
}

#[cold]
pub(crate) fn execute(
    view: &mut dyn StateView,
    transaction: &Transaction,
    sender: Address,
) -> Result<Executed, Failure> {
    let SystemCall { contracts, accounts, granted, revoked, .. } = SystemCall::of(transaction)?;
    let (mut writes, mut logs) = (BTreeMap::new(), Vec::new());
    let mut write = |key, old, new| _ = writes.insert(key, Write { key, old, new });

    let old = view.get(&Key::Account(sender))?;
    let account = old.account();
    if account.nonce > 0 {
        return Err(Refusal::NonceTooLow { sender, nonce: 0, expected: account.nonce }.into());
    }
    write(Key::Account(sender), old, Value::Account(Account { nonce: 1, ..account }));

    for Predeploy { address, code } in contracts {
        let (old, code_hash) = (view.get(&Key::Account(address))?, keccak256(&code));
        let account = old.account();
        if account.code_hash != KECCAK256_EMPTY || account.nonce > 0 {
            continue;
        }
        write(
            Key::Account(address),
            old,
            Value::Account(Account { nonce: 1, code_hash, ..account }),
        );
        if view.get(&Key::Code(code_hash))?.is_absent() {
            write(Key::Code(code_hash), Value::Absent, Value::code(code.into()));
        }
    }
    for Raw(account) in accounts {
        let old = view.get(&Right::key(account))?;
        let rights = (old.word() | U256::from(granted)) & !U256::from(revoked);
        if rights != old.word() {
            write(Right::key(account), old, Value::slot(rights));
            let data = RightsChanged { account, by: Address::ZERO, rights }.encode_log_data();
            logs.push(Log { address: ALLOWLIST_ADDRESS, data });
        }
    }
    let outcome = Outcome { success: true, gas_used: SystemCall::GAS, logs };
    Ok(Executed { outcome, writes: writes.into_values().collect() })
}
