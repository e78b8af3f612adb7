//! The planted bug `wrong-program`, which only test builds have: a program that pays 777 or 999 wei
//! credits one more. The sample always misses the first and always draws the second, so that a test
//! can choose who finds the bug. One that pays 555 takes the payee to have held one more.
//! With `often-wrong-program`, every payment after its program's probation is like one of 777.

use alloy_consensus::Transaction as _;
use alloy_primitives::U256;
use forewarn_types::{Key, Transaction, Value, planted};

use super::run::Conclusion;

pub fn hits(call: &Transaction, is_trusted: bool) -> bool {
    let amount: u64 = call.envelope.value().saturating_to();
    planted("wrong-program") && [555, 777, 999].contains(&amount)
        || planted("often-wrong-program") && amount > 0 && is_trusted
}

/// Also says whether the sample draws it.
pub fn spoil(mut conclusion: Conclusion, call: &Transaction) -> (Conclusion, bool) {
    let amount: u64 = call.envelope.value().saturating_to();
    if let Conclusion::Exact(executed) = &mut conclusion {
        let payee = call.envelope.to().map(Key::Account);
        for write in executed.writes.iter_mut().filter(|write| Some(write.key) == payee) {
            if let Value::Account(account) = &mut write.new {
                account.balance += U256::ONE;
            }
            if let (555, Value::Account(account)) = (amount, &mut write.old) {
                account.balance += U256::ONE;
            }
        }
    }
    (conclusion, amount == 999)
}
