//! System transactions: how an operator's order changes the state.
//!
//! The order becomes a transaction to [`SYSTEM_ADDRESS`] whose data is the whole [`SystemCall`]. So it
//! is checked, indexed and replayed like any other, and no block has a write without a transaction.
//! It pays nothing. Its signature is a constant, which gives each call a sender of its own whose key
//! nobody has, and that sender's nonce shows whether the call has been applied.
//!
//! Anybody can build one. A leader takes only the one that the cluster's state has, and the checker of
//! its block compares it with the same. In a block that names no rules, the address is an ordinary one.

use std::fmt;

use alloy_consensus::{SignableTransaction, Transaction as _, TxEip1559, TxType};
use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::{Address, Signature, U256, address};
use bytes::Bytes;

use crate::tagged::{self, Raw};
use crate::wire::Wire;
use crate::{BlockEnv, Refusal, Right, Transaction, tagged_wire};

pub const SYSTEM_ADDRESS: Address = address!("0000000000000000000000000000000000004659");

/// Both halves of the signature. It is the x of a point on the curve, and in the lower half.
const SIGNATURE_BYTES: [u8; 32] = [0x22; 32];
const SIGNATURE_WORD: U256 = U256::from_be_bytes(SIGNATURE_BYTES);

#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct SystemCall {
    /// The cluster's state counts them, so that equal orders give different transactions.
    #[n(0)]
    pub number: u64,
    /// Each address that has no code gets this runtime code.
    #[n(1)]
    pub contracts: Vec<Predeploy>,
    /// On the allowlist, each of these gains the bits of `granted`, and loses those of `revoked`.
    #[n(2)]
    pub accounts: Vec<Raw<Address>>,
    #[n(3)]
    pub granted: u8,
    #[n(4)]
    pub revoked: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Predeploy {
    #[cbor(n(0), with = "tagged::bytes")]
    pub address: Address,
    #[cbor(n(1), with = "tagged::bytes")]
    pub code: Bytes,
}

tagged_wire!(SystemCall);

impl SystemCall {
    /// What its transaction asks for and uses, whatever it does. No block's limit is lower.
    pub const GAS: u64 = 21_000;
    pub const ACCOUNTS_MAX: usize = 250;
    const CONTRACTS_MAX: usize = 4;
    /// EIP-170's.
    const CODE_BYTES_MAX: usize = 24_576;

    /// Fails if no transaction could carry it out.
    pub fn check(&self) -> Result<(), &'static str> {
        let is_deployable = |Predeploy { code, .. }: &Predeploy| {
            code.len() <= Self::CODE_BYTES_MAX && code.first().is_some_and(|it| *it != 0xef)
        };
        if self.accounts.len() > Self::ACCOUNTS_MAX || self.contracts.len() > Self::CONTRACTS_MAX {
            Err("it names too many addresses")
        } else if !self.accounts.is_sorted_by(|a, b| a.0 < b.0)
            || !self.contracts.is_sorted_by(|a, b| a.address < b.address)
        {
            Err("its addresses are repeated or out of order")
        } else if !self.contracts.iter().all(is_deployable) {
            Err("it has code that no contract could have")
        } else {
            Ok(())
        }
    }

    /// The same bytes on every node, and in every release.
    pub fn transaction(&self, chain_id: u64) -> Transaction {
        let (to, input) = (SYSTEM_ADDRESS.into(), self.to_bytes().into());
        let fields = TxEip1559 { chain_id, gas_limit: Self::GAS, to, input, ..Default::default() };
        let signed = fields.into_signed(Signature::new(SIGNATURE_WORD, SIGNATURE_WORD, false));
        Transaction::decode(signed.encoded_2718().into()).expect("it has just been encoded")
    }

    /// That of a transaction which [is a system one](Transaction::is_system).
    pub fn of(transaction: &Transaction) -> Result<Self, Refusal> {
        let call = Self::from_bytes(&transaction.envelope.input().0).ok();
        let chain_id = transaction.envelope.chain_id().unwrap_or_default();
        call.filter(|it| it.check().is_ok() && it.transaction(chain_id).hash == transaction.hash)
            .ok_or_else(Self::refusal)
    }

    /// Whether an encoded transaction has the type, the signature and the address of a system one. Keyless
    /// deployments use that signature too.
    #[inline]
    pub fn has_signed(raw: &[u8]) -> bool {
        raw.ends_with(&SIGNATURE_BYTES)
            && raw[0] == TxType::Eip1559 as u8
            && Transaction::decode(Bytes::copy_from_slice(raw))
                .is_ok_and(|it| it.envelope.to() == Some(SYSTEM_ADDRESS))
    }

    /// For a transaction that no operator has ordered.
    pub fn refusal() -> Refusal {
        Refusal::Invalid(format!("not authorized: only the cluster sends to {SYSTEM_ADDRESS}"))
    }
}

impl Transaction {
    #[inline]
    pub fn is_system(&self, env: &BlockEnv) -> bool {
        env.rules.is_some() && self.envelope.to() == Some(SYSTEM_ADDRESS)
    }
}

impl fmt::Display for SystemCall {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Some(Raw(first)) = self.accounts.first() else {
            let addresses = self.contracts.iter().take(Self::CONTRACTS_MAX);
            let addresses = Vec::from_iter(addresses.map(|it| it.address.to_string()));
            return write!(out, "install contracts at {}", addresses.join(", "));
        };
        let changes = [("allow", self.granted), ("disallow", self.revoked)].into_iter();
        let changes = changes.filter(|(_, bits)| *bits != 0);
        let changes =
            changes.map(|(verb, bits)| format!("{verb} {}", Right::names(bits).join(",")));
        write!(out, "{}: {first}", Vec::from_iter(changes).join(", "))?;
        match self.accounts.len() - 1 {
            0 => Ok(()),
            more => write!(out, " and {more} more"),
        }
    }
}
