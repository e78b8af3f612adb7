//! `eth_fillTransaction`: a call, completed for signing.
//!
//! Fees are fixed here, so equal payments that are prepared at once would be signed as equal bytes.
//! Those pay once, and viem would give each caller the one receipt. So every answer differs a little,
//! in a limit that is not charged: the fee cap, or else the gas. Only if there is neither does a price
//! or a tip differ, which is charged.
//!
//! Where another node might choose the same terms, the answer is first [claimed](super::claims). A payment
//! that has no terms left waits for its sender's next nonce.

use std::time::Duration;

use alloy_consensus::{SignableTransaction, Transaction, TxEnvelope};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, Bytes, Signature, TxKind, U256, keccak256};
use alloy_rpc_types_eth::TransactionRequest;
use forewarn_evm::CallError;
use forewarn_types::{Account, BlockSpec, Key, TRANSACTION_GAS_MAX};
use serde_json::json;
use tokio::time::timeout;

use super::claims::{self, Claimant};
use super::marks::{Mark, Residue, STRIDE, WIDE};
use super::{execute, state};
use crate::error::{Error, Result};
use crate::json::Json;
use crate::protocol::Params;
use crate::request::Request;

/// The most that is added to a fee cap, in wei, and to a gas limit.
const CAP_SPREAD: u128 = 1 << 24;
const GAS_SPREAD: u128 = WIDE;
/// The most that is added to a price that is charged is this, in wei, or else that part of it.
const PRICE_SPREAD: u128 = 1 << 10;
/// How many of one nonce's terms a call tries to claim.
const TRIES_MAX: u128 = 32;
/// How long a payment waits for an equal one to be made.
const NONCE_WAIT: Duration = Duration::from_secs(2);
/// Under viem's timeout, which would be one more failure that it hides.
const FILL_TIMEOUT: Duration = Duration::from_secs(8);
/// That of a revert. After any other code viem prepares the payment by itself, and may sign equal bytes.
const DO_NOT_SIGN: i32 = 3;
/// viem's `fallback` goes by words. Without these it shows only its last node's error, which may be no answer.
const STOPS_FALLBACK: &str = " (reported as execution reverted)";

pub(super) async fn fill(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let call: TransactionRequest = params.at_most(1)?.required(0)?;
    let from = call.from.ok_or_else(|| Error::invalid_params("missing required field \"from\""))?;
    forewarn_evm::check_request(&call, request.ledger()?.spec().chain_id)?;
    let turns = async {
        let mut head = request.current().await?;
        loop {
            let nonce = match fill_at(request, from, head, call.clone()).await? {
                Ok(filled) => return Ok(filled),
                Err(_) if call.nonce.is_some() => return Err(equal()),
                Err(Taken(nonce)) => nonce,
            };
            head = timeout(NONCE_WAIT, past_nonce(request, from, nonce))
                .await
                .map_err(|_| equal())??;
        }
    };
    timeout(FILL_TIMEOUT, turns).await.map_err(|_| Error::limit("server busy: timed out; retry"))?
}

fn equal() -> Error {
    let lifetime = claims::LIFETIME;
    Error::failed(format_args!(
        "an equal transaction was, within {lifetime:?}, and the two would pay once. To repeat that \
         payment, send its signed bytes. To make another, try again later"
    ))
}

/// Whether another node may not fail so. That is not said of a timeout, or one slow call would hold up each in turn.
pub(crate) fn is_the_nodes_failure(error: &Error) -> bool {
    error.is_unavailable() || error.is_limit() || error.is_internal()
}

/// Every failure of a fill is told so, since its cause may be gone by the time viem would prepare the payment.
pub(crate) fn not_filled(error: Error) -> Error {
    if error.code == DO_NOT_SIGN {
        return error;
    }
    // `fallback` must get past a node that serves nothing, and which so refuses viem's own reads too.
    let words = if error.is_unavailable() { "" } else { STOPS_FALLBACK };
    let message = format!("not filled in: {}{words}", error.message);
    Error { code: DO_NOT_SIGN, message, ..error }
}

/// A sender, as block `head` leaves it.
async fn sender_at(request: &Request<'_>, from: Address, head: u64) -> Result<Account> {
    request.api.vouch(head)?;
    Ok(state::read(request, head, Key::Account(from)).await?.account())
}

/// Waits for a head at which the sender has used `nonce`.
async fn past_nonce(request: &Request<'_>, from: Address, nonce: u64) -> Result<u64> {
    let mut heads = request.ledger()?.heads();
    loop {
        let head = *heads.borrow_and_update();
        if sender_at(request, from, head).await?.nonce > nonce {
            return Ok(head);
        }
        heads.changed().await.map_err(Error::internal)?;
    }
}

/// Other calls have been given all the terms that it could have with this nonce.
struct Taken(u64);

async fn fill_at(
    request: &Request<'_>,
    from: Address,
    head: u64,
    mut call: TransactionRequest,
) -> Result<std::result::Result<Json, Taken>> {
    let (api, spec) = (request.api, spec_to_pay(request)?);
    let has_one_price = call.gas_price.is_some()
        || call.transaction_type.is_some_and(|kind| kind < 2) && !call.has_eip1559_fields();
    let tip = call.max_priority_fee_per_gas.unwrap_or(0);
    let given_price = call.gas_price.or(call.max_fee_per_gas);
    let price = given_price.unwrap_or(tip.saturating_add(spec.base_fee.into()));
    if tip > price {
        return Err(Error::from(CallError::Failed(format!(
            "max priority fee per gas higher than max fee per gas: maxPriorityFeePerGas: {tip}, maxFeePerGas: {price}"
        ))));
    }
    // With no price, the estimate would show a contract a price and a base fee of zero.
    match has_one_price {
        true => call.gas_price = Some(price),
        false => call.max_fee_per_gas = Some(price),
    }
    call.authorization_list.take_if(|list| list.is_empty());
    let gas = match call.gas {
        Some(gas) => gas,
        None => execute::estimate_now(request, head, call.clone()).await?,
    };
    // After the estimate, which has read the account together with its other keys.
    let sender = sender_at(request, from, head).await?;
    let nonce = *call.nonce.get_or_insert(sender.nonce);
    let funds = sender.balance.saturating_sub(call.value.unwrap_or_default()).saturating_to();
    // Libraries add to what they are told.
    let wei = api.limits.fee_max().map_or(funds, |most| most.min(funds)) / 2;
    // Earlier payments that are on their way may spend nearly all of the funds.
    let is_ahead = nonce > sender.nonce;
    // With the fifth that viem adds, this is under twice the fee.
    let wei_ahead = price.saturating_mul(gas.into()).saturating_mul(8) / 5;
    let charged_spread = |price: u128| PRICE_SPREAD.max(price / PRICE_SPREAD).min(price);
    let room = Room {
        wei: if is_ahead { wei.min(wei_ahead) } else { wei },
        gas_max: call.gas.unwrap_or(TRANSACTION_GAS_MAX.min(spec.block_gas_limit)),
        price_spread: match (given_price, call.gas) {
            (Some(_), _) => 0,
            (None, Some(_)) if has_one_price => charged_spread(price),
            (None, None) if has_one_price || price == 0 => 0,
            (None, _) => CAP_SPREAD,
        },
        tip_spread: match call.max_priority_fee_per_gas {
            None if !has_one_price => charged_spread(price.min(spec.base_fee.into())),
            _ => 0,
        },
        is_price_charged: has_one_price,
    };
    // As they will be signed, so that a field which is left out counts with its default.
    let (to, value) = (call.to.unwrap_or(TxKind::Create), call.value.unwrap_or_default());
    let input = call.input.input().cloned().unwrap_or_default();
    // A payer's own code may spend nearly all of its funds, once the gas has been bought.
    let has_code = sender.has_code() || call.authorization_list.is_some();
    let mut nodes = api.backend.members();
    nodes.extend(request.ledger()?.cluster().replicas().ids());
    let residue = api.marks.residue(api.id, nodes, claims::are_complete(api));
    let claimant = Claimant { ticket: rand::random(), attempt: request.attempt };
    (call.to, call.chain_id) = (Some(to), Some(spec.chain_id));
    for tried in 1..=TRIES_MAX {
        let mark = api.marks.next((from, nonce, to, value, &input));
        let mark = if is_ahead || has_code { mark.lowest_first() } else { mark };
        let Varied { terms, spread, is_private } = room.vary((gas, price, tip), mark, residue);
        let (raw, filled) = complete(call.clone(), terms, spec.base_fee)?;
        // viem's `estimateGas` is a fill too. The payment that then gives this gas is no second one.
        let has_raised_gas = u8::from(terms.0 > gas);
        let digest = keccak256([from.as_slice(), &[has_raised_gas], &raw].concat());
        let digest = U256::from_be_bytes(digest.0).wrapping_to();
        let is_new = match is_private {
            // Only thousands of equal payments bring a number round, so a full table need not stop it.
            true => api.claims.note(digest, claimant).unwrap_or(true),
            false => claims::claim(api, digest, claimant).await?,
        };
        if is_new || tried >= spread {
            return Ok(is_new.then_some(filled).ok_or(Taken(nonce)));
        }
    }
    Ok(Err(Taken(nonce)))
}

/// The head's rules, with the next block's base fee if that is higher. The estimate goes by that one.
fn spec_to_pay(request: &Request) -> Result<BlockSpec> {
    let ledger = request.ledger()?;
    let (spec, head) = (ledger.spec_now(), ledger.head_rules());
    let time_ms = request.api.backend.time_ms().unwrap_or_default().max(head.time_ms);
    let next = ledger.rules_after(Some(head.rules), time_ms).unwrap_or(head.rules);
    Ok(BlockSpec { base_fee: spec.base_fee.max(next.base_fee), ..spec })
}

/// The transaction's bytes, and the answer that has them.
fn complete(
    mut call: TransactionRequest,
    (gas, price, tip): Terms,
    base_fee: u64,
) -> Result<(Bytes, Json)> {
    if call.gas_price.is_some() {
        call.gas_price = Some(price);
        if call.transaction_type == Some(1) {
            call.access_list.get_or_insert_default();
        }
    } else {
        (call.max_fee_per_gas, call.max_priority_fee_per_gas) = (Some(price), Some(tip));
    }
    call.gas = Some(gas);
    let given_type = call.transaction_type.take();
    let tx = call
        .build_typed_tx()
        .map_err(|_| Error::invalid_params("its fields fit no type of transaction"))?;
    let fitting = u8::from(tx.tx_type());
    if let Some(given) = given_type.filter(|&given| given != fitting) {
        return Err(Error::invalid_params(format_args!(
            "invalid argument 0: type: the other fields make it {fitting:#x}, not {given:#x}; change them, or leave it out"
        )));
    }
    // As in geth, the bytes have a signature of zeros.
    let blank = Signature::new(U256::ZERO, U256::ZERO, false);
    let raw = Bytes::from(TxEnvelope::from(tx.clone().into_signed(blank)).encoded_2718());
    let mut filled = json!({"raw": raw, "tx": tx});
    // The specification gives every type the price that it will pay.
    filled["tx"]["gasPrice"] = json!(U256::from(tx.effective_gas_price(Some(base_fee))));
    Ok((raw, Json::of(filled)))
}

/// How far a transaction's limits may be raised, with no risk that it is refused for that.
struct Room {
    /// For its gas times its price.
    wei: u128,
    gas_max: u64,
    /// The most that may be added to its price.
    price_spread: u128,
    is_price_charged: bool,
    /// The same for its tip, which needs no more funds.
    tip_spread: u128,
}

/// A transaction's gas, its price or fee cap, and its tip.
type Terms = (u64, u128, u128);

struct Varied {
    terms: Terms,
    /// How many others there are, about.
    spread: u128,
    /// See [`Mark::is_private`].
    is_private: bool,
}

impl Room {
    fn vary(&self, (gas, price, tip): Terms, mark: Mark, residue: Residue) -> Varied {
        let spread = |limit: u128, other: u128, most: u128| {
            self.wei.checked_div(other).map_or(most, |top| top.saturating_sub(limit).min(most))
        };
        let prices = spread(price, gas.into(), self.price_spread);
        let gases =
            spread(gas.into(), price, GAS_SPREAD).min(self.gas_max.saturating_sub(gas).into());
        let varied = |spread, is_charged, terms: &dyn Fn(u128) -> Terms| {
            let mark = if is_charged { mark.lowest_first() } else { mark };
            let terms = terms(mark.within(spread, residue));
            Varied { terms, spread, is_private: mark.is_private(spread, residue) }
        };
        if prices.max(gases) < self.tip_spread.min(STRIDE * STRIDE) {
            varied(self.tip_spread, true, &|more| (gas, price, tip + more))
        } else if prices >= gases {
            varied(prices, self.is_price_charged, &|more| (gas, price.saturating_add(more), tip))
        } else {
            varied(gases, false, &|more| (gas + more as u64, price, tip))
        }
    }
}

#[test]
fn where_gas_is_free_a_payer_with_no_ether_gets_different_gas_limits() {
    let (wei, gas_max, price_spread) = (0, 1 << 24, CAP_SPREAD);
    let room = Room { wei, gas_max, price_spread, is_price_charged: false, tip_spread: 0 };
    let (marks, terms) = (super::Marks::default(), (21_000, 0, 0));
    let vary = |room: &Room| {
        room.vary(terms, marks.next("a").lowest_first(), Residue::of(4, vec![])).terms
    };
    assert_eq!([vary(&room), vary(&room)], [(21_005, 0, 0), (21_021, 0, 0)]);
    assert_eq!(vary(&Room { gas_max: 21_000, ..room }), terms);
}

#[test]
fn every_failure_has_the_code_of_a_revert_and_keeps_its_words() {
    let own = [CallError::Failed("funds".into()), CallError::BadRequest("type".into())];
    let nodes = [CallError::TimedOut, CallError::NoRoom, CallError::Unavailable];
    for error in own.into_iter().chain(nodes).map(Error::from).chain([equal()]) {
        let message = format!("not filled in: {}{STOPS_FALLBACK}", error.message);
        assert_eq!(not_filled(error), Error::new(DO_NOT_SIGN, message));
    }
    let revert = Error::from(CallError::Reverted([1].into()));
    assert_eq!(not_filled(revert.clone()), revert);
}
