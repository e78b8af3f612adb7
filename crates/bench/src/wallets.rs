//! The benchmark's wallets and their signatures. Every key here is public: never give one money.
//!
//! All but a few multiplications of an ECDSA signature is independent of the message and the key.
//! That part, a presignature, is made ahead and in parallel, and the rest at the moment of sending,
//! when the sender's next nonce is known. Presignatures repeat, which reveals the keys to anyone
//! who cares, and makes no signature cheaper to check.

use alloy_consensus::transaction::RlpEcdsaEncodableTx;
use alloy_consensus::{SignableTransaction, TxEip1559, TxEip7702};
use alloy_eips::eip2930::{AccessList, AccessListItem};
use alloy_eips::eip7702::SignedAuthorization;
use alloy_primitives::{Address, B256, Bytes, Signature, U256, address, keccak256};
use rayon::prelude::*;
use secp256k1::{PublicKey, SecretKey};

/// The order of the secp256k1 group.
const ORDER: U256 = U256::from_be_bytes(secp256k1::constants::CURVE_ORDER);
/// Enough that a repeat is tens of megabytes of blocks away, out of any compressor's reach.
const PRESIGNATURES: usize = 1 << 17;

pub const CHAIN_ID: u64 = 7_357;
pub const BASE_FEE: u64 = 1_000_000_000;
/// Leaves room for a ledger whose base fee moves.
const FEE_MAX: u128 = 100 * BASE_FEE as u128;
/// Nodes refuse a transaction that offers more than one coin in all.
const TOTAL_FEE_MAX: u128 = 10u128.pow(18);

const DEADLINE: Address = address!("0000000000000000000000000000000000004657");
const DEADLINE_GAS: u64 = 4_300;

/// The access list that gives a transaction this deadline, if any.
pub(crate) fn deadline_list(deadline_ms: Option<u64>) -> AccessList {
    let entry =
        |ms| AccessListItem { address: DEADLINE, storage_keys: vec![U256::from(ms).into()] };
    Vec::from_iter(deadline_ms.map(entry)).into()
}

/// What a transaction does, apart from who sends it.
#[derive(Clone, Debug)]
pub struct Call {
    pub to: Address,
    pub value: u64,
    pub input: Bytes,
    pub gas: u64,
}

/// Wallets numbered from zero. Numbers from [`Wallets::count`] up can sign, but own nothing.
pub struct Wallets {
    first_secret: U256,
    addresses: Vec<Address>,
}

impl Wallets {
    pub fn new(seed: u64, count: u32) -> Self {
        let first_secret = first_scalar("wallets", seed);
        let addresses = along_curve(first_secret, count as usize, |_, point| {
            Address::from_raw_public_key(&point.serialize_uncompressed()[1..])
        });
        Self { first_secret, addresses }
    }

    pub fn count(&self) -> u32 {
        self.addresses.len() as u32
    }

    pub fn address(&self, wallet: u32) -> Address {
        self.addresses[wallet as usize]
    }
}

pub struct Signer {
    first_secret: U256,
    presignatures: Vec<Presignature>,
    /// If there is one, each transaction's deadline is this plus its serial number.
    pub first_deadline_ms: Option<u64>,
}

struct Presignature {
    k_inverse: U256,
    r: U256,
    y_is_odd: bool,
}

impl Signer {
    pub fn new(wallets: &Wallets, seed: u64) -> Self {
        let presignatures =
            along_curve(first_scalar("presignatures", seed), PRESIGNATURES, |k, point| {
                let point = point.serialize();
                Presignature {
                    k_inverse: k.inv_mod(ORDER).expect("the order is prime"),
                    r: U256::from_be_slice(&point[1..]),
                    y_is_odd: point[0] == 3,
                }
            });
        Self { first_secret: wallets.first_secret, presignatures, first_deadline_ms: None }
    }

    /// Replaces `raw` with a signed transaction, and returns its hash. It is of EIP-7702 if there
    /// are `delegations`, and otherwise of EIP-1559. The same arguments give the same bytes;
    /// `serial` picks the presignature, so callers count it up.
    pub fn sign(
        &self,
        wallet: u32,
        nonce: u64,
        call: Call,
        delegations: Vec<SignedAuthorization>,
        serial: usize,
        raw: &mut Vec<u8>,
    ) -> B256 {
        self.sign_offering((wallet, nonce), call, None, delegations, serial, raw)
    }

    /// The same, with that fee cap instead of a generous one.
    pub fn sign_offering(
        &self,
        (wallet, nonce): (u32, u64),
        mut call: Call,
        fee_max: Option<u64>,
        delegations: Vec<SignedAuthorization>,
        serial: usize,
        raw: &mut Vec<u8>,
    ) -> B256 {
        let deadline_ms = self.first_deadline_ms.map(|first| first + serial as u64);
        call.gas += deadline_ms.map_or(0, |_| DEADLINE_GAS);
        let transaction = TxEip1559 {
            chain_id: CHAIN_ID,
            nonce,
            gas_limit: call.gas,
            max_fee_per_gas: fee_max
                .map_or_else(|| FEE_MAX.min(TOTAL_FEE_MAX / u128::from(call.gas)), u128::from),
            max_priority_fee_per_gas: 0,
            to: call.to.into(),
            value: U256::from(call.value),
            input: call.input,
            access_list: deadline_list(deadline_ms),
        };
        if delegations.is_empty() {
            return self.seal(&transaction, wallet, serial, raw);
        }
        let TxEip1559 { chain_id, gas_limit, max_fee_per_gas, value, input, access_list, .. } =
            transaction;
        let transaction = TxEip7702 {
            chain_id,
            nonce,
            gas_limit,
            max_fee_per_gas,
            to: call.to,
            value,
            input,
            access_list,
            authorization_list: delegations,
            ..Default::default()
        };
        self.seal(&transaction, wallet, serial, raw)
    }

    fn seal(
        &self,
        transaction: &(impl SignableTransaction<Signature> + RlpEcdsaEncodableTx),
        wallet: u32,
        serial: usize,
        raw: &mut Vec<u8>,
    ) -> B256 {
        raw.clear();
        transaction.encode_for_signing(raw);
        let signature = self.sign_digest(wallet, keccak256(&raw), serial);
        raw.clear();
        transaction.eip2718_encode(&signature, raw);
        keccak256(raw)
    }

    pub fn sign_digest(&self, wallet: u32, digest: B256, serial: usize) -> Signature {
        let digest = U256::from_be_bytes(digest.0);
        let Presignature { k_inverse, r, y_is_odd } = self.presignatures[serial % PRESIGNATURES];
        let secret = self.first_secret + U256::from(wallet);
        let s = r.mul_mod(secret, ORDER).add_mod(digest, ORDER).mul_mod(k_inverse, ORDER);
        Signature::new(r, s, y_is_odd).normalized_s()
    }
}

/// Low enough that counting up from it never reaches the group's order.
fn first_scalar(purpose: &str, seed: u64) -> U256 {
    U256::from_be_bytes(keccak256(format!("forewarn bench {purpose} {seed}")).0) >> 1
}

/// Maps `count` consecutive scalars and their points. Adding the generator to one point gives the
/// next at a tenth of the cost of multiplying.
fn along_curve<T: Send>(
    first: U256,
    count: usize,
    map: impl Fn(U256, &PublicKey) -> T + Sync,
) -> Vec<T> {
    const STRETCH: usize = 4_096;
    let point_of = |scalar: U256| {
        SecretKey::from_secret_bytes(scalar.to_be_bytes()).expect("within the order").public_key()
    };
    let (generator, map) = (point_of(U256::ONE), &map);
    (0..count.div_ceil(STRETCH))
        .into_par_iter()
        .flat_map_iter(|stretch| {
            let start = stretch * STRETCH;
            let mut point = point_of(first + U256::from(start));
            (start..count.min(start + STRETCH)).map(move |offset| {
                let item = map(first + U256::from(offset), &point);
                point = point.combine(&generator).expect("not the point at infinity");
                item
            })
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use alloy_consensus::transaction::RlpEcdsaDecodableTx;
    use secp256k1::Message;
    use secp256k1::ecdsa::{RecoverableSignature, RecoveryId};

    use super::*;

    #[test]
    fn libsecp256k1_recovers_each_sender() {
        let wallets = Wallets::new(1, 5_000);
        let signer = Signer::new(&wallets, 2);
        let mut raw = Vec::new();
        for wallet in (0..5_000).step_by(13) {
            let call = Call { to: Address::ZERO, value: 1, input: Bytes::new(), gas: 21_000 };
            let hash = signer.sign(wallet, 7, call, Vec::new(), wallet as usize * 31, &mut raw);
            let signed = TxEip1559::eip2718_decode(&mut &raw[..]).unwrap();
            let signature = signed.signature();
            assert_eq!(*signed.hash(), hash);
            assert!(signature.normalize_s().is_none());
            let id = if signature.v() { RecoveryId::One } else { RecoveryId::Zero };
            let key = RecoverableSignature::from_compact(&signature.as_bytes()[..64], id)
                .and_then(|it| it.recover(Message::from_digest(signed.signature_hash().0)))
                .unwrap();
            let sender = Address::from_raw_public_key(&key.serialize_uncompressed()[1..]);
            assert_eq!(sender, wallets.address(wallet));
        }
    }
}
