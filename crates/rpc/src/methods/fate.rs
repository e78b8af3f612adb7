//! `forewarn_transactionStatus`: what has become of some signed bytes, whether or not any node was sent them.
//!
//! A final answer is a function of the chain up to one applied block, and no later block can change it: nonces only
//! rise, and so does block time. So any node may give it, however far behind. An applied block is committed and checked.

use alloy_primitives::{Address, B256, U64};
use forewarn_ledger::Ledger;
use forewarn_types::{Key, Transaction};
use serde::Serialize;

use crate::error::{Error, Result};
use crate::json::Json;
use crate::protocol::Params;
use crate::request::Request;

#[derive(Serialize)]
#[serde(tag = "status", rename_all = "lowercase", rename_all_fields = "camelCase")]
enum Fate {
    Applied {
        block_number: U64,
        reverted: bool,
    },
    /// With no transaction, an EIP-7702 authorisation or the account's own code used the nonce.
    Superseded {
        by: Option<B256>,
    },
    Expired,
    /// It may still be applied.
    Pending,
    /// This node cannot catch up with a leader.
    Unknown,
}

pub(super) async fn status(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let raw = params.at_most(1)?.required::<alloy_primitives::Bytes>(0)?;
    if raw.len() == size_of::<B256>() {
        return Err(Error::invalid_params(
            "invalid argument 0: give the signed transaction, not its hash",
        ));
    }
    let look = async |sender: Option<Address>| {
        let (ledger, raw) = (request.ledger()?.clone(), raw.0.clone());
        let job = move || {
            let transaction = Transaction::decode_submitted(raw, ledger.spec().chain_id)
                .map_err(Error::failed)?;
            let sender =
                sender.map_or_else(|| transaction.recover_sender(), Ok).map_err(Error::failed)?;
            Ok((sender, fate(&ledger, &transaction, sender)?))
        };
        request.api.pools.lookups.run(request.client.id, job).await
    };
    let (sender, (mut fate, mut basis)) = look(None).await?;
    if matches!(fate, Fate::Pending) {
        match request.current().await {
            Ok(head) if head <= basis => {}
            Ok(_) => (fate, basis) = look(Some(sender)).await?.1,
            Err(_) => {
                request.hand_back();
                fate = Fate::Unknown;
            }
        }
    }
    request.api.vouch(basis).map(|()| Json::of(fate))
}

/// With the last block that it rests on. May block.
fn fate(ledger: &Ledger, transaction: &Transaction, sender: Address) -> Result<(Fate, u64)> {
    let head = ledger.head();
    let is_used_by = |number| -> forewarn_ledger::Result<bool> {
        let account = ledger.at(number)?.value(&Key::Account(sender))?.account();
        Ok(account.nonce > transaction.nonce())
    };
    let was_used_at = |time_ms| match is_used_by(ledger.block_at_time(time_ms)?) {
        // Nothing says any more which came first. It has expired in any case.
        Err(forewarn_ledger::Error::Thinned { .. }) => Ok(false),
        is_used => is_used,
    };
    let is_used = is_used_by(head.number())?;
    let user =
        if is_used { ledger.transaction_by_nonce(sender, transaction.nonce())? } else { None };
    let user = user.as_ref().map(|(block, index)| (block, block.sound_transaction(*index)));
    if let Some((block, own)) = user.filter(|(_, it)| it.hash == transaction.hash) {
        let applied = Fate::Applied {
            block_number: U64::from(block.number()),
            reverted: !own.outcome.success,
        };
        return Ok((applied, block.number()));
    }
    let deadline_ms = transaction.deadline_ms().map_err(Error::failed)?.unwrap_or(u64::MAX);
    let is_late = head.timestamp_ms > deadline_ms;
    let fate = match user {
        Some((block, rival)) if block.timestamp_ms <= deadline_ms => {
            Fate::Superseded { by: Some(rival.hash) }
        }
        None if is_used && (!is_late || was_used_at(deadline_ms)?) => Fate::Superseded { by: None },
        // Only a block with shares shows that every later one heeds deadlines.
        _ if is_late && head.shares.is_some() => Fate::Expired,
        _ => Fate::Pending,
    };
    Ok((fate, head.number()))
}
