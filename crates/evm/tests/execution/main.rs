//! Execution, on states held in memory.

mod estimates;
mod refusals;
mod rehearsals;
mod repeats;
mod rules;
mod supervision;
mod writes;

use alloy_consensus::{SignableTransaction, Signed, TxEip1559, TxEnvelope};
use alloy_eips::eip2718::Encodable2718;
use alloy_eips::eip7702::{Authorization, SignedAuthorization};
use alloy_primitives::{Address, Signature, TxKind, U256, hex, keccak256};
use forewarn_evm::{Checks, Executed, Failure, Machine, MemoryState, StateView};
use forewarn_types::{Account, BlockEnv, BlockSpec, ChainSpec, Fork, Key, Transaction, Value};
use secp256k1::ecdsa::RecoverableSignature;
use secp256k1::{Message, PublicKey, SecretKey};

const SPEC: ChainSpec = BlockSpec {
    chain_id: 7,
    fork: Fork::Osaka,
    base_fee: 10,
    block_gas_limit: 10_000_000,
    coinbase: Address::repeat_byte(0xc0),
}
.into_chain();
const ENV: BlockEnv = BlockEnv { number: 300, timestamp: 1_800_000_000, rules: None };
const SENDER: Address = Address::repeat_byte(0x5e);
const CONTRACT: Address = Address::repeat_byte(0xcc);
const FUNDS: u64 = 1_000_000_000_000;

/// Follows a chain of slots from slot 1 to the first zero, and stores the last link in slot 0.
const CHASE: [u8; 20] = hex!("6001 5b 80 54 80 15 600f 57 90 50 6002 56 5b 50 5f 55 00");

/// A funded [`SENDER`], and `code` at [`CONTRACT`].
fn state_with(code: &[u8]) -> MemoryState {
    let mut state = MemoryState::default();
    let sender = Account { balance: U256::from(FUNDS), ..Account::default() };
    state.0.insert(Key::Account(SENDER), Value::Account(sender));
    install(&mut state, CONTRACT, code);
    state
}

fn install(state: &mut MemoryState, address: Address, code: &[u8]) {
    let account = Account { nonce: 1, code_hash: keccak256(code), ..Account::default() };
    state.0.insert(Key::Account(address), Value::Account(account));
    state.0.insert(Key::Code(account.code_hash), Value::code(code.to_vec().into()));
}

/// [`CHASE`], with a chain from slot 1 to slot `length`.
fn chain_of(length: u64) -> MemoryState {
    let mut state = state_with(&CHASE);
    state.0.extend((1..length).map(|link| (slot(CONTRACT, link), word(link + 1))));
    state
}

fn slot(address: Address, index: u64) -> Key {
    Key::Slot(address, U256::from(index).into())
}

fn word(value: u64) -> Value {
    Value::slot(U256::from(value))
}

fn call(to: impl Into<TxKind>) -> TxEip1559 {
    TxEip1559 {
        chain_id: SPEC.chain_id,
        gas_limit: 5_000_000,
        max_fee_per_gas: 20,
        to: to.into(),
        ..TxEip1559::default()
    }
}

/// Execution is told the sender, so any signature will do.
fn encoded<T: SignableTransaction<Signature>>(transaction: T) -> Transaction
where
    TxEnvelope: From<Signed<T>>,
{
    let signed = transaction.into_signed(Signature::new(U256::ONE, U256::ONE, false));
    Transaction::decode(TxEnvelope::from(signed).encoded_2718().into()).unwrap()
}

/// An account whose key is known, so that it can delegate.
fn authority(seed: u8) -> (Address, SecretKey) {
    let key = SecretKey::from_secret_bytes([seed; 32]).unwrap();
    let public = PublicKey::from_secret_key(&key).serialize_uncompressed();
    (Address::from_raw_public_key(&public[1..]), key)
}

fn authorization(key: &SecretKey, address: Address, nonce: u64) -> SignedAuthorization {
    let authorization = Authorization { chain_id: U256::ZERO, address, nonce };
    let message = Message::from_digest(authorization.signature_hash().0);
    let (id, compact) =
        RecoverableSignature::sign_ecdsa_recoverable(message, key).serialize_compact();
    authorization.into_signed(Signature::from_bytes_and_parity(&compact, id.to_u8() == 1))
}

fn execute(view: &mut dyn StateView, transaction: &Transaction) -> Result<Executed, Failure> {
    Machine::new(&SPEC).execute(view, &ENV, transaction, SENDER, Checks::All)
}

/// Executes and applies, checking what every write set promises.
fn commit(state: &mut MemoryState, transaction: &Transaction) -> Executed {
    let executed = execute(state, transaction).unwrap();
    assert!(executed.writes.is_sorted_by(|a, b| a.key < b.key));
    for write in &executed.writes {
        assert_eq!(write.old, state.get(&write.key).unwrap(), "old value of {:?}", write.key);
        assert_ne!(write.old, write.new);
    }
    state.apply(&executed.writes);
    executed
}
