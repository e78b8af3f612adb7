//! Signed transactions, and the checks that hold or fail in any state.

use std::sync::OnceLock;

use alloy_consensus::{SignableTransaction, Transaction as _, TxEnvelope, TxLegacy, TxType};
use alloy_eips::eip2718::Decodable2718;
use alloy_primitives::{Address, B256, Log, Signature, keccak256};
use bytes::Bytes;
use forewarn_keccak::{Inputs, hash_all};
use forewarn_signatures::{Proof, Signed, check_all, prove_all, recover, recover_all};

use crate::Refusal;

/// The largest encoded transaction, as in geth's pool.
pub const TRANSACTION_BYTES_MAX: usize = 128 << 10;
/// The gas that one transaction may ask for, on every fork.
pub const TRANSACTION_GAS_MAX: u64 = 1 << 24;

/// A well-formed transaction. Its signature is checked apart, by [`Self::recover_sender`].
#[derive(Clone, Debug)]
pub struct Transaction {
    /// The EIP-2718 encoding, as the client sent it.
    pub raw: Bytes,
    pub hash: B256,
    pub envelope: TxEnvelope,
    authorities: OnceLock<Box<[Option<Address>]>>,
}

/// What [`Transaction::check_senders`] found.
#[derive(Debug)]
pub struct Senders {
    pub senders: Vec<Result<Address, Refusal>>,
    /// Some proof was wrong, which an honest follower's never is.
    pub spoiled: bool,
}

/// What running a transaction produced, besides its writes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome<L = Vec<Log>> {
    pub success: bool,
    pub gas_used: u64,
    pub logs: L,
}

impl Transaction {
    /// Decodes a transaction of a supported type, whatever chain it is for.
    pub fn decode(raw: Bytes) -> Result<Self, Refusal> {
        Self::decode_hashed(keccak256(&raw), raw)
    }

    pub(crate) fn decode_hashed(hash: B256, raw: Bytes) -> Result<Self, Refusal> {
        let decoded = match raw.first() {
            None => return Err(invalid("rlp: the transaction is empty")),
            Some(&kind) if kind == TxType::Eip4844 as u8 => {
                return Err(invalid("transaction type not supported: blob transactions"));
            }
            // Type 0 behind a type byte would give one signed transaction two hashes.
            Some(kind @ (0 | 5..0xc0)) => {
                return Err(invalid(format!("transaction type not supported: {kind:#04x}")));
            }
            // The envelope would report any fault in a legacy transaction as an unexpected type.
            Some(0xc0..) => {
                alloy_consensus::Signed::<TxLegacy>::decode_2718_exact(&raw).map(TxEnvelope::from)
            }
            Some(_) => TxEnvelope::decode_2718_exact(&raw),
        };
        let envelope =
            decoded.map_err(|error| invalid(format!("rlp: malformed transaction: {error}")))?;
        Ok(Self { hash, raw, envelope, authorities: OnceLock::new() })
    }

    /// Decodes what a client sent to the chain `chain_id`.
    pub fn decode_submitted(raw: Bytes, chain_id: u64) -> Result<Self, Refusal> {
        Self::decode_all_submitted(&[raw], chain_id).next().expect("one for each")
    }

    /// [`Self::decode_submitted`] for each, which hashes them together.
    pub fn decode_all_submitted(
        raws: &[Bytes],
        chain_id: u64,
    ) -> impl Iterator<Item = Result<Self, Refusal>> {
        let hashes = hash_all(raws.iter().map(|raw| &raw[..raw.len().min(TRANSACTION_BYTES_MAX)]));
        (raws.iter().zip(hashes))
            .map(move |(raw, hash)| Self::accept_submitted(hash, raw.clone(), chain_id))
    }

    fn accept_submitted(hash: B256, raw: Bytes, chain_id: u64) -> Result<Self, Refusal> {
        if raw.len() > TRANSACTION_BYTES_MAX {
            let size = raw.len();
            return Err(invalid(format!(
                "oversized data: transaction size {size}, limit {TRANSACTION_BYTES_MAX}"
            )));
        }
        let transaction = Self::decode_hashed(hash, raw)?;
        match transaction.envelope.chain_id() {
            None => {
                return Err(invalid(
                    "only replay-protected (EIP-155) transactions allowed over RPC",
                ));
            }
            Some(have) if have != chain_id => {
                return Err(invalid(format!(
                    "invalid sender: invalid chain id for signer: have {have} want {chain_id}"
                )));
            }
            Some(_) => {}
        }
        let gas = transaction.envelope.gas_limit();
        if gas > TRANSACTION_GAS_MAX {
            return Err(invalid(format!(
                "transaction gas limit too high (cap: {TRANSACTION_GAS_MAX}, tx: {gas})"
            )));
        }
        Ok(transaction)
    }

    pub fn nonce(&self) -> u64 {
        self.envelope.nonce()
    }

    pub fn recover_sender(&self) -> Result<Address, Refusal> {
        self.accept_signer(recover(&(*self.envelope.signature(), self.envelope.signature_hash())))
    }

    /// [`Self::recover_sender`] for each, several times faster for eight or more.
    pub fn recover_senders(transactions: &[&Self]) -> Vec<Result<Address, Refusal>> {
        let signed: Vec<_> = Self::signed(transactions.iter().copied()).collect();
        (transactions.iter().zip(recover_all(&signed)))
            .map(|(transaction, signer)| transaction.accept_signer(signer))
            .collect()
    }

    /// [`Self::recover_senders`], with the proofs that make [`Self::check_senders`] cheap.
    pub fn prove_senders(transactions: &[&Self]) -> Vec<Result<(Address, Proof), Refusal>> {
        let signed: Vec<_> = Self::signed(transactions.iter().copied()).collect();
        (transactions.iter().zip(prove_all(&signed)))
            .map(|(transaction, proven)| transaction.accept_signer(proven))
            .collect()
    }

    /// [`Self::recover_senders`], whatever the proofs are, and faster if they are right.
    pub fn check_senders(transactions: &[(&Self, Option<Proof>)]) -> Senders {
        let signed = Self::signed(transactions.iter().map(|(transaction, _)| *transaction));
        let claims: Vec<_> = signed.zip(transactions.iter().map(|(_, proof)| *proof)).collect();
        let checked = check_all(&claims);
        let senders = (transactions.iter().zip(checked.signers))
            .map(|((transaction, _), signer)| transaction.accept_signer(signer))
            .collect();
        Senders { senders, spoiled: checked.spoiled }
    }

    /// Each one's signature and signing hash.
    fn signed<'a>(
        transactions: impl ExactSizeIterator<Item = &'a Self> + Clone,
    ) -> impl Iterator<Item = Signed> {
        let mut payloads = Inputs::with_capacity(transactions.len(), 256);
        transactions.clone().for_each(|it| payloads.push(|out| it.encode_for_signing(out)));
        transactions.map(|transaction| *transaction.envelope.signature()).zip(payloads.hashes())
    }

    fn encode_for_signing(&self, out: &mut Vec<u8>) {
        match &self.envelope {
            TxEnvelope::Legacy(signed) => signed.tx().encode_for_signing(out),
            TxEnvelope::Eip2930(signed) => signed.tx().encode_for_signing(out),
            TxEnvelope::Eip1559(signed) => signed.tx().encode_for_signing(out),
            TxEnvelope::Eip4844(signed) => signed.tx().encode_for_signing(out),
            TxEnvelope::Eip7702(signed) => signed.tx().encode_for_signing(out),
        }
    }

    fn accept_signer<T>(&self, signer: Option<T>) -> Result<T, Refusal> {
        signer
            .filter(|_| is_canonical(self.envelope.signature()))
            .ok_or_else(|| invalid("invalid sender: invalid transaction v, r, s values"))
    }

    /// Who signed each EIP-7702 authorization; `None` where the signature is bad. The first call
    /// recovers them, which may take milliseconds.
    pub fn authorities(&self) -> &[Option<Address>] {
        self.authorities_by(recover_all)
    }

    /// Makes the first call of [`Self::authorities`] with libsecp256k1 alone, for a check that must
    /// not share the leader's batched arithmetic.
    pub fn recover_authorities_singly(&self) -> &[Option<Address>] {
        self.authorities_by(|signed| signed.iter().map(recover).collect())
    }

    fn authorities_by(
        &self,
        recover_all: fn(&[Signed]) -> Vec<Option<Address>>,
    ) -> &[Option<Address>] {
        let Some(list) = self.envelope.authorization_list() else { return &[] };
        self.authorities.get_or_init(|| {
            let signed = list.iter().map(|item| {
                Some((item.signature().ok().filter(is_canonical)?, item.signature_hash()))
            });
            let signed: Vec<_> = signed.collect();
            let mut signers =
                recover_all(&Vec::from_iter(signed.iter().flatten().copied())).into_iter();
            signed.iter().map(|signed| signed.and_then(|_| signers.next()?)).collect()
        })
    }

    /// The signatures that the next call of [`Self::authorities`] would have to recover.
    pub fn unrecovered_authorities(&self) -> usize {
        let list = self.envelope.authorization_list().filter(|_| self.authorities.get().is_none());
        list.map_or(0, <[_]>::len)
    }
}

/// EIP-2: the mirrored signature would give one signed transaction two hashes.
fn is_canonical(signature: &Signature) -> bool {
    signature.normalize_s().is_none()
}

fn invalid(message: impl Into<String>) -> Refusal {
    Refusal::Invalid(message.into())
}
