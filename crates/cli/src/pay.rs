//! `forewarn pay`: one signed payment and its receipt, to try a cluster without a wallet.

use std::hash::{BuildHasher, RandomState};
use std::thread;
use std::time::{Duration, Instant};

use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::utils::Unit;
use alloy_primitives::{Address, B256, Signature, U64, U128, U256, hex};
use anyhow::{Context, Result, ensure};
use forewarn_genesis::DEVELOPMENT_KEY;
use secp256k1::ecdsa::RecoverableSignature;
use secp256k1::{Message, PublicKey, SecretKey};
use serde_json::{Value, json};

use crate::client::{CallError, Client, Endpoint};
use crate::process::{print, say};

const KEY_VARIABLE: &str = "FOREWARN_KEY";
/// The codes with which a node says that a call has changed nothing. Any other may be a gateway's.
const REFUSALS: [i64; 6] = [5, 6, 4100, -32000, -32002, -32005];
const RESEND_PAUSE: Duration = Duration::from_millis(500);
const RESEND_FOR: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
#[command(
    after_help = "The payer's private key is read from FOREWARN_KEY, in hex. Without it, the built-in genesis's first account pays."
)]
pub struct Args {
    #[command(flatten)]
    endpoint: Endpoint,
    /// The payee
    #[arg(long, value_name = "ADDRESS", value_parser = crate::address::parse_address)]
    to: Address,
    /// Wei, or an amount with its unit, such as 0.5ether or 20gwei
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount)]
    value: U256,
}

pub fn run(Args { endpoint, to, value }: &Args) -> Result<()> {
    let secret = std::env::var(KEY_VARIABLE)
        .map_or(Some(DEVELOPMENT_KEY), |text| text.trim().parse::<B256>().ok());
    let key = secret.and_then(|secret| SecretKey::from_secret_bytes(secret.0).ok());
    let key =
        key.with_context(|| format!("{KEY_VARIABLE} is not a private key of 64 hex digits"))?;
    let from = Address::from_raw_public_key(
        &PublicKey::from_secret_key(&key).serialize_uncompressed()[1..],
    );

    let client = Client::new(&endpoint.rpc, Duration::from_secs(60))?;
    let number = |method, params| client.call::<U64>(method, params).map(|number| number.to());
    let price = client.call::<U128>("eth_gasPrice", json!([]))?;
    let terms = json!([{"from": from, "to": to, "value": value, "maxFeePerGas": price}]);
    let transaction = TxEip1559 {
        chain_id: number("eth_chainId", json!([]))?,
        nonce: number("eth_getTransactionCount", json!([from, "pending"]))?,
        gas_limit: number("eth_estimateGas", terms)?,
        max_fee_per_gas: price.to(),
        to: (*to).into(),
        value: *value,
        ..TxEip1559::default()
    };
    let digest = Message::from_digest(transaction.signature_hash().0);
    // A random signature, or two runs at once would sign the same bytes and share one receipt.
    let salt = U256::from(RandomState::new().hash_one(())).to_be_bytes();
    let (parity, compact) =
        RecoverableSignature::sign_ecdsa_recoverable_with_noncedata(digest, &key, &salt)
            .serialize_compact();
    let signed = TxEnvelope::from(
        transaction.into_signed(Signature::from_bytes_and_parity(&compact, parity.to_u8() == 1)),
    );

    let started = Instant::now();
    let mut receipt = send(&client, &signed)?;
    let elapsed = started.elapsed();
    // 512 digits that would bury the rest.
    receipt.as_object_mut().map(|fields| fields.remove("logsBloom"));
    print(format_args!("{receipt:#}"));
    ensure!(receipt["status"] == "0x1", "the payee's contract rejected the payment");
    let block: U64 = serde_json::from_value(receipt["blockNumber"].take())?;
    say(format_args!("durable in block {block}, {elapsed:.1?} after it was sent"));
    Ok(())
}

/// Sends the same bytes until they have a receipt, or can never have one.
fn send(client: &Client, signed: &TxEnvelope) -> Result<Value> {
    let (hash, raw) = (signed.hash(), hex::encode_prefixed(signed.encoded_2718()));
    let receipt = |method, params| {
        let answer: Value = client.call(method, params)?;
        ensure!(answer["transactionHash"] == json!(hash), "{method} gave no receipt for it");
        Ok(answer)
    };
    let mut unsure_since = None;
    loop {
        let error = match receipt("eth_sendRawTransactionSync", json!([raw])) {
            Ok(receipt) => return Ok(receipt),
            Err(error) => error,
        };
        // A refusal is of one call. After a call with no verdict, only a used nonce is final.
        let is_final = error.downcast_ref().is_some_and(|CallError { code, message }| {
            message.starts_with("nonce too low")
                || code.is_some_and(|it| REFUSALS.contains(&it)) && unsure_since.is_none()
        });
        if is_final {
            return Err(error.context("nothing was paid"));
        }
        let since = *unsure_since.get_or_insert_with(|| {
            say(format_args!(
                "no verdict yet on {hash}, so it is being sent again. Do not run this command \
                 again, which could pay twice. These signed bytes pay once, however often they go \
                 to eth_sendRawTransactionSync: {raw}"
            ));
            Instant::now()
        });
        if let Ok(receipt) = receipt("eth_getTransactionReceipt", json!([hash])) {
            return Ok(receipt);
        }
        if since.elapsed() > RESEND_FOR {
            let advice = "do not run this command again, but send the signed bytes above";
            return Err(error.context(format!("{hash} may still be applied: {advice}")));
        }
        thread::sleep(RESEND_PAUSE);
    }
}

/// Decimal digits with at most one point, and perhaps a unit.
pub fn parse_amount(text: &str) -> Result<U256> {
    const FORM: &str = "write digits with at most one point, and perhaps a unit, as in 0.5ether";
    let text = text.trim();
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let (whole, fraction) = number.trim_end().split_once('.').unwrap_or((number.trim_end(), ""));
    let has_only_digits = whole.bytes().chain(fraction.bytes()).all(|it| it.is_ascii_digit());
    ensure!(has_only_digits && whole.len() + fraction.len() > 0, FORM);
    let unit = if unit.is_empty() { Unit::WEI } else { unit.parse().ok().context(FORM)? };
    let (fraction, places) = (fraction.trim_end_matches('0'), usize::from(unit.get()));
    ensure!(fraction.len() <= places, "that is not a whole number of wei");
    let wei = U256::from_str_radix(&format!("0{whole}{fraction:0<places$}"), 10);
    wei.ok().context("that does not fit in 256 bits")
}
