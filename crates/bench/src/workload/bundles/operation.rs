//! A user operation of ERC-4337 0.7, signed by its account's owner and perhaps by the paymaster.

use alloy_primitives::{Address, B256, U256, eip191_hash_message, keccak256};

use super::contracts::{Contracts, NEW, SPONSOR};
use crate::wallets::{BASE_FEE, CHAIN_ID, Signer};
use crate::workload::solidity::{Abi, Argument, encode, hash_words, word};

/// The most that an operation offers for gas, which is also what it pays.
pub(super) const GAS_PRICE: u64 = BASE_FEE + BASE_FEE / 10;
pub(super) const GAS_BEFORE: u64 = 25_000;
const GAS_TO_VERIFY: u64 = 100_000;
const GAS_TO_CREATE: u64 = 250_000;
const GAS_TO_CALL: u64 = 80_000;
const GAS_TO_SPONSOR: u64 = 50_000;
const VALID_UNTIL: u64 = 1 << 33;
/// One account in this many pays for its gas from a deposit of its own.
pub(super) const UNSPONSORED_ONE_IN: u64 = 5;

#[derive(Clone, Copy)]
pub(super) struct Operation {
    pub account: u64,
    /// Its nonce is the first of this key, so that bundles are valid in any order.
    pub key: u32,
    pub payee: u64,
    pub amount: u64,
}

pub(super) struct Packed {
    pub sender: B256,
    pub hash: B256,
    /// As an element of `handleOps`' first argument.
    pub encoded: Vec<u8>,
}

pub(super) struct Packer {
    signer: Signer,
    execute: Abi,
    transfer: Abi,
    create: Abi,
}

impl Operation {
    pub fn creates(&self) -> bool {
        self.account & NEW != 0
    }

    pub fn is_sponsored(&self) -> bool {
        self.creates() || !self.account.is_multiple_of(UNSPONSORED_ONE_IN)
    }

    pub fn nonce(&self) -> B256 {
        U256::from_limbs([0, self.key.into(), 0, 0]).into()
    }

    fn gas_to_verify(&self) -> u64 {
        GAS_TO_VERIFY + u64::from(self.creates()) * GAS_TO_CREATE
    }

    pub fn gas_max(&self) -> u64 {
        let sponsoring = u64::from(self.is_sponsored()) * GAS_TO_SPONSOR;
        GAS_BEFORE + self.gas_to_verify() + GAS_TO_CALL + sponsoring
    }
}

fn halves(high: u64, low: u64) -> B256 {
    U256::from_limbs([low, 0, high, 0]).into()
}

impl Packer {
    pub fn new(contracts: &Contracts) -> Self {
        Self {
            signer: Signer::new(&contracts.scale.wallets, contracts.scale.noise(41).at(0)),
            execute: Abi::of("execute(address,uint256,bytes)"),
            transfer: Abi::of("transfer(address,uint256)"),
            create: Abi::of("createAccount(address,uint256)"),
        }
    }

    fn sign(&self, wallet: u32, hash: B256) -> [u8; 65] {
        let serial = u32::from_le_bytes([hash[0], hash[1], hash[2], 0]) as usize;
        self.signer.sign_digest(wallet, eip191_hash_message(hash), serial).as_bytes()
    }

    pub fn pack(&self, contracts: &Contracts, operation: &Operation) -> Packed {
        let (sender, owner) =
            (contracts.address(operation.account), contracts.owner(operation.account));
        let mut creation = Vec::new();
        if operation.creates() {
            let arguments = [contracts.scale.address(owner), word(operation.account)];
            creation = [&contracts.factory[..], &self.create.input(&arguments.map(Argument::Word))]
                .concat();
        }
        let payment = [contracts.address(operation.payee), word(operation.amount)];
        let payment = self.transfer.call(Address::ZERO, &payment).input;
        let [token, value] = [contracts.token.into_word(), word(0)].map(Argument::Word);
        let call = self.execute.input(&[token, value, Argument::Bytes(&payment)]);

        let (limits, before) = (halves(operation.gas_to_verify(), GAS_TO_CALL), word(GAS_BEFORE));
        let (fees, chain) = (halves(BASE_FEE, GAS_PRICE), word(CHAIN_ID));
        let terms = [sender, operation.nonce(), keccak256(&creation), keccak256(&call), limits];
        let mut sponsorship = Vec::new();
        if operation.is_sponsored() {
            let (paymaster, gas) = (contracts.paymaster, halves(GAS_TO_SPONSOR, 0));
            let (until, after) = (word(VALID_UNTIL), word(0));
            let more = [gas, before, fees, chain, paymaster.into_word(), until, after];
            let signature = self.sign(SPONSOR, hash_words(&[&terms[..], &more].concat()));
            sponsorship = [&paymaster[..], &gas[..], &until[..], &after[..], &signature].concat();
        }
        let inner = hash_words(&[&terms[..], &[before, fees, keccak256(&sponsorship)]].concat());
        let hash = hash_words(&[inner, contracts.entry_point.into_word(), chain]);
        let encoded = encode(&[
            Argument::Word(sender),
            Argument::Word(operation.nonce()),
            Argument::Bytes(&creation),
            Argument::Bytes(&call),
            Argument::Word(limits),
            Argument::Word(before),
            Argument::Word(fees),
            Argument::Bytes(&sponsorship),
            Argument::Bytes(&self.sign(owner, hash)),
        ]);
        Packed { sender, hash, encoded }
    }
}
