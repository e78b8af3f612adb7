//! `forewarn pay`: one signed payment and its receipt, to try a cluster without a wallet.

use std::time::Duration;

use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::utils::{ParseUnits, parse_units};
use alloy_primitives::{Address, B256, Signature, U64, U128, U256, hex};
use anyhow::{Context, Result, anyhow, ensure};
use forewarn_genesis::DEVELOPMENT_KEY;
use secp256k1::ecdsa::RecoverableSignature;
use secp256k1::{Message, PublicKey, SecretKey};
use serde_json::{Value, json};

use crate::client::{Client, Endpoint};
use crate::process::{print, say};

const KEY_VARIABLE: &str = "FOREWARN_KEY";

#[derive(clap::Args)]
#[command(
    after_help = "The payer's private key is read from FOREWARN_KEY, in hex. Without it, the built-in genesis's first account pays."
)]
pub struct Args {
    #[command(flatten)]
    endpoint: Endpoint,
    /// The payee
    #[arg(long, value_name = "ADDRESS")]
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

    let client = Client::new(&endpoint.rpc, Duration::from_secs(60));
    let number = |method, params| client.call::<U64>(method, params).map(|number| number.to());
    let transaction = TxEip1559 {
        chain_id: number("eth_chainId", json!([]))?,
        nonce: number("eth_getTransactionCount", json!([from, "pending"]))?,
        gas_limit: number("eth_estimateGas", json!([{"from": from, "to": to, "value": value}]))?,
        max_fee_per_gas: client.call::<U128>("eth_gasPrice", json!([]))?.to(),
        to: (*to).into(),
        value: *value,
        ..TxEip1559::default()
    };
    let digest = Message::from_digest(transaction.signature_hash().0);
    let (parity, compact) =
        RecoverableSignature::sign_ecdsa_recoverable(digest, &key).serialize_compact();
    let signed = TxEnvelope::from(
        transaction.into_signed(Signature::from_bytes_and_parity(&compact, parity.to_u8() == 1)),
    );

    let started = std::time::Instant::now();
    let receipt = client
        .call("eth_sendRawTransactionSync", json!([hex::encode_prefixed(signed.encoded_2718())]));
    let mut receipt: Value =
        receipt.with_context(|| format!("no receipt for {}", signed.hash()))?;
    let elapsed = started.elapsed();
    // 512 digits that would bury the rest.
    receipt.as_object_mut().map(|fields| fields.remove("logsBloom"));
    print(format_args!("{receipt:#}"));
    ensure!(receipt["status"] == "0x1", "the payee's contract rejected the payment");
    let block: U64 = serde_json::from_value(receipt["blockNumber"].take())?;
    say(format_args!("durable in block {block}, {elapsed:.1?} after it was sent"));
    Ok(())
}

fn parse_amount(text: &str) -> Result<U256> {
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let (number, unit) = (number.trim(), if unit.is_empty() { "wei" } else { unit });
    let places =
        number.split_once('.').map_or(0, |(_, fraction)| fraction.trim_end_matches('0').len());
    let unit: alloy_primitives::utils::Unit = unit.parse()?;
    ensure!(places <= unit.get().into(), "that is not a whole number of wei");
    match parse_units(number, unit.get())? {
        ParseUnits::U256(wei) if !number.is_empty() => Ok(wei),
        _ => Err(anyhow!("expected an amount of zero or more")),
    }
}
