//! Transactions that are decoded and recovered together give what each gives alone.

use alloy_consensus::{
    SignableTransaction, TxEip1559, TxEip2930, TxEip7702, TxEnvelope, TxLegacy, TypedTransaction,
};
use alloy_eips::eip2718::Encodable2718;
use alloy_eips::eip7702::Authorization;
use alloy_primitives::{Address, Signature, U256, keccak256};
use bytes::Bytes;
use forewarn_types::Transaction;

/// About half of these made-up signatures have a signer.
fn signed(nonce: u64) -> Bytes {
    let (chain_id, input) = (7, vec![nonce as u8; 23 * nonce as usize].into());
    let transaction: TypedTransaction = match nonce % 4 {
        0 => TxLegacy { chain_id: Some(chain_id), nonce, input, ..Default::default() }.into(),
        1 => TxEip2930 { chain_id, nonce, input, ..Default::default() }.into(),
        2 => TxEip1559 { chain_id, nonce, input, ..Default::default() }.into(),
        _ => TxEip7702 { chain_id, nonce, input, ..Default::default() }.into(),
    };
    let r = U256::from_be_bytes(keccak256(nonce.to_be_bytes()).0);
    let signature = Signature::new(r, r >> 2, nonce.is_multiple_of(3));
    TxEnvelope::from(transaction.into_signed(signature)).encoded_2718().into()
}

#[test]
fn hashes_and_senders_are_the_same_in_a_batch_for_every_type() {
    let raws: Vec<_> = (0..75).map(signed).collect();
    let decoded: Vec<_> = Transaction::decode_all_submitted(&raws, 7).map(Result::unwrap).collect();
    assert!(decoded.iter().map(|it| it.hash).eq(raws.iter().map(keccak256)));
    let alone: Vec<_> = decoded.iter().map(Transaction::recover_sender).collect();
    assert!(alone.iter().flatten().count() > 20);
    assert_eq!(Transaction::recover_senders(&Vec::from_iter(&decoded)), alone);
}

#[test]
fn authorities_are_the_same_when_recovered_singly() {
    let authorize = |nonce: u64| {
        let r = U256::from_be_bytes(keccak256(nonce.to_be_bytes()).0);
        // Some have a high `s`, which EIP-7702 forbids.
        let signature = Signature::new(r, r >> (nonce % 4), nonce.is_multiple_of(3));
        Authorization { chain_id: U256::ZERO, address: Address::ZERO, nonce }.into_signed(signature)
    };
    let authorization_list = (0..75).map(authorize).collect();
    let transaction = TxEip7702 { authorization_list, ..Default::default() };
    let envelope = TxEnvelope::from(transaction.into_signed(Signature::test_signature()));
    let [together, alone] =
        [(); 2].map(|()| Transaction::decode(envelope.encoded_2718().into()).unwrap());
    assert!(alone.recover_authorities_singly().iter().flatten().count() > 20);
    assert_eq!(alone.unrecovered_authorities(), 0);
    assert_eq!(together.authorities(), alone.authorities());
}
