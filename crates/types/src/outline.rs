//! The fields of a signed transaction that the payment path needs, read in place. A whole decode
//! copies the input and the access list, and parses the signature.

use alloy_primitives::{Address, U256};
use alloy_rlp::{Decodable, EMPTY_LIST_CODE, Header};

#[derive(Debug, PartialEq, Eq)]
pub struct Outline {
    pub kind: u8,
    pub nonce: u64,
    pub gas_limit: u64,
    pub price_max: u128,
    /// `None` in a transaction that names one price.
    pub tip_max: Option<u128>,
    pub to: Option<Address>,
    pub value: U256,
    /// The first four bytes of its input.
    pub selector: Option<[u8; 4]>,
}

impl Outline {
    /// `None` only for what is no transaction. It does not check the rest.
    pub fn of(raw: &[u8]) -> Option<Self> {
        let (kind, mut rest) = match raw.split_first()? {
            (EMPTY_LIST_CODE.., _) => (0, raw),
            (&kind @ (1 | 2 | 4), rest) => (kind, rest),
            _ => return None,
        };
        let fields = &mut Header::decode_bytes(&mut rest, true).ok()?;
        if kind > 0 {
            let _chain_id = u64::decode(fields).ok()?;
        }
        let nonce = u64::decode(fields).ok()?;
        let tip_max = if kind > 1 { Some(u128::decode(fields).ok()?) } else { None };
        let (price_max, gas_limit) = (u128::decode(fields).ok()?, u64::decode(fields).ok()?);
        let to = Address::try_from(Header::decode_bytes(fields, false).ok()?).ok();
        let value = U256::try_from_be_slice(Header::decode_bytes(fields, false).ok()?)?;
        let selector = Header::decode_bytes(fields, false).ok()?.first_chunk().copied();
        Some(Self { kind, nonce, gas_limit, price_max, tip_max, to, value, selector })
    }

    /// What it pays for each unit of gas.
    pub fn price(&self, base_fee: u64) -> u128 {
        let offered = self.tip_max.map(|tip| tip.saturating_add(base_fee.into()));
        offered.map_or(self.price_max, |offered| offered.min(self.price_max))
    }
}

#[cfg(test)]
mod tests {
    use alloy_consensus::{
        SignableTransaction, Transaction, TxEip1559, TxEip2930, TxEip7702, TxEnvelope, TxLegacy,
        Typed2718,
    };
    use alloy_eips::Encodable2718;
    use alloy_primitives::Signature;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn reads_what_a_whole_decode_reads(
            kind in 0..4, nonce: u64, gas_limit: u64, prices: [u128; 2], shift in 0..128u32,
            to: Option<[u8; 20]>, base_fee: u64, wei in 0..3u64, input: Vec<u8>,
        ) {
            let (value, selector) = (U256::from(127 * wei), input.first_chunk().copied());
            let input = input.into();
            let [gas_price, tip] = prices.map(|price| price >> shift);
            let (to, signature) = (to.map(Address::from), Signature::test_signature());
            macro_rules! signed {
                ($kind:ident { $($fields:tt)* }) => {
                    $kind { nonce, gas_limit, value, input, $($fields)*, ..Default::default() }
                        .into_signed(signature)
                        .into()
                };
            }
            let tx: TxEnvelope = match kind {
                0 => signed!(TxLegacy { gas_price, to: to.into() }),
                1 => signed!(TxEip2930 { gas_price, to: to.into() }),
                2 => signed!(TxEip1559 {
                    max_fee_per_gas: gas_price, max_priority_fee_per_gas: tip, to: to.into()
                }),
                _ => signed!(TxEip7702 {
                    max_fee_per_gas: gas_price, max_priority_fee_per_gas: tip,
                    to: to.unwrap_or_default()
                }),
            };
            let outline = Outline::of(&tx.encoded_2718()).unwrap();
            prop_assert_eq!(outline.price(base_fee), tx.effective_gas_price(Some(base_fee)));
            let (kind, price_max, tip_max) = (tx.ty(), gas_price, tx.max_priority_fee_per_gas());
            let to = tx.to();
            let expected = Outline { kind, nonce, gas_limit, price_max, tip_max, to, value, selector };
            prop_assert_eq!(outline, expected);
        }
    }
}
