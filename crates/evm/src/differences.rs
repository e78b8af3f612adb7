//! Says how a claimed result differs from the one that revm gives.

use forewarn_types::{Key, Outcome, Value, Write};

pub fn name_key(key: &Key) -> String {
    match key {
        Key::Account(address) => format!("account {address}"),
        Key::Slot(address, slot) => format!("slot {slot} of {address}"),
        Key::Code(hash) => format!("code {hash}"),
    }
}

pub fn name_value(value: &Value) -> String {
    match value {
        Value::Absent => "nothing".into(),
        Value::Account(account) if account.has_code() => format!(
            "(nonce {}, balance {}, code {})",
            account.nonce, account.balance, account.code_hash
        ),
        Value::Account(account) => {
            format!("(nonce {}, balance {})", account.nonce, account.balance)
        }
        Value::Slot(word) => format!("{word:#x}"),
        Value::Code(code) => format!("{} bytes of code", code.len()),
    }
}

/// `claimant` is the sentence's subject, such as "the block".
pub fn check_outcome(claimant: &str, claimed: &Outcome, executed: &Outcome) -> Result<(), String> {
    if claimed == executed {
        return Ok(());
    }
    let summary = |Outcome { success, gas_used, logs }: &Outcome| {
        let status = if *success { "success" } else { "failure" };
        format!("{status}, {gas_used} gas and {} logs", logs.len())
    };
    let (said, got) = (summary(claimed), summary(executed));
    if said != got {
        return Err(format!("{claimant} records {said}, but execution gives {got}"));
    }
    let same = claimed.logs.iter().zip(&executed.logs).take_while(|(said, got)| said == got);
    Err(format!("log {} is not the one that execution gives", same.count()))
}

/// Names the first key that differs. Both lists are in ascending order of key.
pub fn check_writes(claimant: &str, claimed: &[Write], executed: &[Write]) -> Result<(), String> {
    let same = claimed.iter().zip(executed).take_while(|(said, got)| said == got).count();
    let (said, got) = (claimed.get(same), executed.get(same));
    let Some(key) = said.into_iter().chain(got).map(|write| write.key).min() else { return Ok(()) };
    let (said, got) = (name_change(said, &key), name_change(got, &key));
    Err(format!("{}: {claimant} {said}, but execution {got}", name_key(&key)))
}

fn name_change(write: Option<&Write>, key: &Key) -> String {
    match write.filter(|write| write.key == *key) {
        Some(Write { old, new, .. }) => {
            format!("changes it from {} to {}", name_value(old), name_value(new))
        }
        None => "leaves it unchanged".into(),
    }
}
