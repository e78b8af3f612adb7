//! `penniless`, `authorizations`, `gapped` and `cold-code`: transactions that are hard on a node
//! before or beside their execution. The contract is `Payout`, in contracts/Till.sol.

use alloy_eips::eip7702::{Authorization, SignedAuthorization};
use alloy_primitives::{Address, Bytes, U256};
use rand::RngExt;
use rand::rngs::SmallRng;
use secp256k1::constants::GENERATOR_X;

use super::burden::GAS_MAX;
use super::solidity::{Abi, bytecode, word};
use super::{Kind, Payment, Scale, Table, Workload};
use crate::model::Effects;
use crate::wallets::{CHAIN_ID, Call};

const AUTHORIZATIONS: u64 = 600;
const GAPPED_TURN: u16 = 8;
const TRANSFER_GAS: u64 = 21_000;
/// The method of the transfer that has too little gas.
const INVALID: u8 = 1;
const PAYEES_EACH: u64 = 12;
const PAYEES_MAX: u64 = 12_000;
/// A payee's code is a stop, a push of its number, and this many pushes that never run.
const PADDING: usize = 12_000;
const CODE_BYTES: u64 = 34 + 2 * PADDING as u64;

pub(super) struct Awkward {
    address: Address,
    kind: Kind,
    payees: u64,
}

impl Awkward {
    pub fn new(address: Address, scale: Scale, kind: Kind) -> Self {
        let payees = (scale.slots / 200).clamp(PAYEES_EACH, PAYEES_MAX);
        Self { address, kind, payees: if kind == Kind::ColdCode { payees } else { 0 } }
    }

    /// Consecutive numbers give consecutive addresses.
    fn payee(&self, number: u64) -> Address {
        let mut payee = self.address;
        payee[12..].copy_from_slice(&number.to_be_bytes());
        payee
    }

    fn delegates(&self) -> bool {
        matches!(self.kind, Kind::Authorizations | Kind::AuthorizationsUnfunded)
    }
}

impl Workload for Awkward {
    fn contracts(&self) -> Vec<(Address, &'static str)> {
        vec![(self.address, bytecode!("Payout"))]
    }

    fn made_contracts(&self) -> Box<dyn Iterator<Item = (Address, String)> + '_> {
        let code = |number| format!("007f{number:064x}{}", "6001".repeat(PADDING));
        Box::new((0..self.payees).map(move |number| (self.payee(number), code(number))))
    }

    fn tables(&self) -> Vec<Table> {
        Vec::new()
    }

    fn turn(&self) -> u16 {
        if self.kind == Kind::Gapped { GAPPED_TURN } else { 1 }
    }

    fn senders_are_funded(&self) -> bool {
        !matches!(self.kind, Kind::Penniless | Kind::AuthorizationsUnfunded)
    }

    fn draw(&self, payment: Payment, step: u16, random: &mut SmallRng) -> Payment {
        let method = if self.kind == Kind::Gapped && step == 0 { INVALID } else { 0 };
        let first = random.random_range(0..=self.payees.saturating_sub(PAYEES_EACH)) as u32;
        Payment { method, targets: [first, 0], reference: random.random(), ..payment }
    }

    fn call(&self, payment: &Payment) -> Call {
        if self.kind == Kind::ColdCode {
            let arguments = [self.payee(payment.targets[0].into()).into_word(), word(PAYEES_EACH)];
            return Abi::of("payOut(uint160,uint160)").call(self.address, &arguments);
        }
        let gas = match self.delegates() {
            true => GAS_MAX,
            false => TRANSFER_GAS - u64::from(payment.method == INVALID),
        };
        // No code is there. It differs, so that no two turns have the same bytes.
        let to = Address::from_word(word(payment.reference | 1 << 63));
        Call { to, value: 0, input: Bytes::new(), gas }
    }

    /// With a point's x for `r`, each `s` is the valid signature of some key that nobody has.
    fn delegations(&self, payment: &Payment) -> Vec<SignedAuthorization> {
        let terms =
            Authorization { chain_id: U256::from(CHAIN_ID), address: self.address, nonce: 0 };
        let signed = |number| {
            let s = U256::from_limbs([number, payment.reference, 0, 1 << 58]);
            SignedAuthorization::new_unchecked(
                terms.clone(),
                0,
                U256::from_be_bytes(GENERATOR_X),
                s,
            )
        };
        (0..AUTHORIZATIONS * u64::from(self.delegates())).map(signed).collect()
    }

    fn apply(&self, _: &Payment, effects: &mut Effects) {
        if self.kind == Kind::ColdCode {
            effects.log(self.address, &[Abi::of("Paid(uint256)").0], &[PAYEES_EACH * CODE_BYTES]);
        }
    }
}
