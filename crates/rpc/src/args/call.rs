//! A call, and the overrides of its state and its block.

use std::collections::BTreeMap;

use alloy_eips::eip2930::{AccessList, AccessListItem};
use alloy_eips::eip7702::{Authorization, SignedAuthorization};
use alloy_primitives::{Address, B256, TxKind, U256};
use alloy_rpc_types_eth::state::{AccountOverride, StateOverride};
use alloy_rpc_types_eth::{BlockOverrides, TransactionInput, TransactionRequest};

use super::{Arg, Count, Entries, Fields, Read};

impl Arg<'_> for TransactionRequest {
    fn read(json: &str) -> Read<Self> {
        Fields::read(json, |fields| {
            for name in
                ["blobVersionedHashes", "maxFeePerBlobGas", "blobs", "commitments", "proofs"]
            {
                fields.refuse(name, "this chain has no blobs")?;
            }
            // As in geth, the other fields decide the type of a call.
            let kind = fields.take("type")?.map(|Count(kind)| kind);
            if let Some(kind @ (3 | 5..)) = kind {
                return Err(format!("transaction type not supported: {kind:#x}"));
            }
            let input =
                TransactionInput { input: fields.take("input")?, data: fields.take("data")? };
            if input.input().is_none() {
                fields.refuse("calldata", "name it input")?;
            }
            Ok(Self {
                from: fields.take("from")?,
                to: fields.take("to")?.map(TxKind::Call),
                gas: fields.take_any(&["gas", "gasLimit"])?,
                gas_price: fields.take("gasPrice")?,
                max_fee_per_gas: fields.take("maxFeePerGas")?,
                max_priority_fee_per_gas: fields.take("maxPriorityFeePerGas")?,
                value: fields.take("value")?,
                nonce: fields.take("nonce")?,
                input,
                transaction_type: kind.map(|kind| kind as u8),
                access_list: fields.take("accessList")?.map(AccessList),
                chain_id: fields.take("chainId")?,
                authorization_list: fields.take("authorizationList")?,
                ..Self::default()
            })
        })
    }
}

impl Arg<'_> for AccessListItem {
    fn read(json: &str) -> Read<Self> {
        Fields::read(json, |fields| {
            let storage_keys = fields.take("storageKeys")?.unwrap_or_default();
            Ok(Self { address: fields.require("address")?, storage_keys })
        })
    }
}

impl Arg<'_> for SignedAuthorization {
    fn read(json: &str) -> Read<Self> {
        Fields::read(json, |fields| {
            let authorization = Authorization {
                chain_id: fields.require("chainId")?,
                address: fields.require("address")?,
                nonce: fields.require("nonce")?,
            };
            let parity = match (fields.take::<u64>("yParity")?, fields.take::<u64>("v")?) {
                (Some(parity), _) | (None, Some(parity @ (0 | 1))) => parity,
                _ => return Err("missing required field \"yParity\"".into()),
            };
            let parity = parity.try_into().map_err(|_| "yParity: hex number > 8 bits")?;
            Ok(Self::new_unchecked(
                authorization,
                parity,
                fields.require("r")?,
                fields.require("s")?,
            ))
        })
    }
}

impl Arg<'_> for StateOverride {
    fn read(json: &str) -> Read<Self> {
        Ok(Entries::<Address, AccountOverride>::read(json)?.0.into_iter().collect())
    }
}

impl Arg<'_> for AccountOverride {
    fn read(json: &str) -> Read<Self> {
        Fields::read_all(json, |fields| {
            let slots = |slots: Entries<B256, B256>| slots.0.into_iter().collect();
            Ok(Self {
                balance: fields.take("balance")?,
                nonce: fields.take("nonce")?,
                code: fields.take("code")?,
                state: fields.take("state")?.map(slots),
                state_diff: fields.take("stateDiff")?.map(slots),
                move_precompile_to: fields.take("movePrecompileToAddress")?,
            })
        })
    }
}

/// Each second name is an older geth's, or alloy's.
impl Arg<'_> for BlockOverrides {
    fn read(json: &str) -> Read<Self> {
        Fields::read_all(json, |fields| {
            fields.refuse("difficulty", "contracts see prevRandao in its place")?;
            for name in ["beaconRoot", "withdrawals"] {
                fields.refuse(name, "no system contract is called")?;
            }
            let hashes = |hashes: Entries<Count, B256>| {
                BTreeMap::from_iter(hashes.0.into_iter().map(|(Count(at), hash)| (at, hash)))
            };
            Ok(Self {
                number: fields.take_any::<u64>(&["number", "blockNumber"])?.map(U256::from),
                time: fields.take_any(&["time", "timestamp"])?,
                gas_limit: fields.take("gasLimit")?,
                coinbase: fields.take_any(&["feeRecipient", "coinbase"])?,
                random: fields.take_any(&["prevRandao", "random"])?,
                base_fee: fields.take_any::<u64>(&["baseFeePerGas", "baseFee"])?.map(U256::from),
                blob_base_fee: fields.take::<u128>("blobBaseFee")?.map(U256::from),
                block_hash: fields.take("blockHash")?.map(hashes),
                ..Self::default()
            })
        })
    }
}
