//! One account, as a line of the state or an entry of `alloc` gives it.

use std::borrow::Cow;
use std::fmt;

use alloy_primitives::{Address, B256, Bytes, KECCAK256_EMPTY, U256, keccak256};
use forewarn_types::Account;
use serde::Deserialize;
use serde::de::{Deserializer, Error, IgnoredAny, MapAccess, Visitor};
use serde_json::value::RawValue;

use crate::{is_remark, scalar};

/// What geth's dumps and Besu's genesis files put beside the fields that matter.
const REMARKS: [&str; 3] = ["privateKey", "secretKey", "key"];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct AccountFields {
    pub address: Option<Address>,
    pub balance: Option<U256>,
    pub nonce: Option<u64>,
    pub code: Option<Bytes>,
    pub storage: Vec<(B256, U256)>,
    /// What a dump says of the storage and the code.
    pub root: Option<B256>,
    pub code_hash: Option<B256>,
    /// A field that means nothing to us, and so may be a typo.
    pub unknown: Option<String>,
}

impl AccountFields {
    pub fn account(&self) -> Account {
        Account {
            nonce: self.nonce.unwrap_or_default(),
            balance: self.balance.unwrap_or_default(),
            code_hash: self.code.as_ref().map_or(KECCAK256_EMPTY, keccak256),
        }
    }

    /// As Ethereum's trie gives it.
    pub fn storage_root(&self) -> B256 {
        let used = self.storage.iter().filter(|(_, word)| !word.is_zero());
        let mut slots: Vec<_> = used.map(|(slot, word)| (keccak256(slot), *word)).collect();
        slots.sort_unstable();
        // Two values for one slot are refused later.
        slots.dedup_by_key(|(hash, _)| *hash);
        alloy_trie::root::storage_root(slots)
    }

    /// Refuses a field that may be a typo, and an account that its own hashes show is not whole.
    pub fn check(&self) -> Result<(), String> {
        if self.code_hash.is_some_and(|hash| hash != self.account().code_hash) {
            return Err(
                "the code is missing or does not match codeHash: was it dumped with --nocode?"
                    .into(),
            );
        }
        if self.root.is_some_and(|root| root != self.storage_root()) {
            return Err("the storage does not match root, so slots are missing or changed: was it dumped with --nostorage, or without preimages?".into());
        }
        let Some(name) = &self.unknown else { return Ok(()) };
        let name = scalar::quoted(name);
        Err(format!(
            "unknown field {name}: an account has address, balance, nonce, code and storage, and ignores names that start with _"
        ))
    }
}

/// The fields that a mention gives as zero, or as no code. An [`Account`] cannot tell those from
/// fields that are left out.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Zeros(pub [u8; 3]);

impl Zeros {
    pub fn of(fields: &AccountFields) -> Self {
        let has_no_code = fields.code.as_ref().is_some_and(|code| code.is_empty())
            || fields.code_hash == Some(KECCAK256_EMPTY);
        Self(
            [fields.nonce == Some(0), fields.balance == Some(U256::ZERO), has_no_code]
                .map(u8::from),
        )
    }

    /// Names the field to which `account` gives another value.
    pub fn check(self, account: &Account) -> Result<(), String> {
        let Account { nonce, balance, code_hash } = account;
        match self.0 {
            [1, _, _] if *nonce > 0 => Err(format!("two values of nonce, {nonce} and 0")),
            [_, 1, _] if !balance.is_zero() => {
                Err(format!("two values of balance, {balance} and 0"))
            }
            [_, _, 1] if account.has_code() => {
                Err(format!("two values of code, by hash, {code_hash} and none"))
            }
            _ => Ok(()),
        }
    }
}

/// Joins two mentions of one account, or names the field on which they disagree. A zero counts as
/// left out here, and is checked by [`Zeros`].
pub(crate) fn merge(a: &Account, b: &Account) -> Result<Account, String> {
    fn field<T: Copy + Eq + fmt::Display>(name: &str, a: T, b: T, unset: T) -> Result<T, String> {
        match (a, b) {
            (a, b) if a == b || b == unset => Ok(a),
            (a, b) if a == unset => Ok(b),
            (a, b) => Err(format!("two values of {name}, {a} and {b}")),
        }
    }
    Ok(Account {
        nonce: field("nonce", a.nonce, b.nonce, 0)?,
        balance: field("balance", a.balance, b.balance, U256::ZERO)?,
        code_hash: field("code, by hash", a.code_hash, b.code_hash, KECCAK256_EMPTY)?,
    })
}

/// A string that is borrowed unless it has escapes.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'de> Deserialize<'de> for AccountFields {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for AccountFields {
    type Value = Self;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("an account, as a JSON object")
    }

    fn visit_map<M: MapAccess<'de>>(mut self, mut map: M) -> Result<Self, M::Error> {
        while let Some(Text(name)) = map.next_key()? {
            // Go matches field names in any letter case, so geth's users have written them so.
            let is = |known: &str| name.eq_ignore_ascii_case(known);
            if is("storage") {
                self.storage
                    .append(&mut map.next_value::<Option<Storage>>()?.unwrap_or_default().0);
            } else if is("address") {
                set(&mut self.address, "address", &mut map, scalar::address)?;
            } else if is("balance") {
                set(&mut self.balance, "balance", &mut map, scalar::quantity)?;
            } else if is("nonce") {
                set(&mut self.nonce, "nonce", &mut map, scalar::small_quantity)?;
            } else if is("code") {
                set(&mut self.code, "code", &mut map, scalar::bytes)?;
            } else if is("root") {
                set(&mut self.root, "root", &mut map, scalar::word)?;
            } else if is("codeHash") {
                set(&mut self.code_hash, "codeHash", &mut map, scalar::word)?;
            } else {
                map.next_value::<IgnoredAny>()?;
                if !is_remark(&name) && !REMARKS.into_iter().any(is) {
                    self.unknown = Some(name.into_owned());
                }
            }
        }
        // Clients that keep no trie write zeros.
        self.root.take_if(|root| root.is_zero());
        self.code_hash.take_if(|hash| hash.is_zero());
        Ok(self)
    }
}

/// Reads one field's value. A null leaves the field out.
fn set<'de, M: MapAccess<'de>, T>(
    field: &mut Option<T>,
    name: &str,
    map: &mut M,
    parse: fn(&str) -> Result<T, String>,
) -> Result<(), M::Error> {
    let Some(json) = map.next_value::<Option<&RawValue>>()? else { return Ok(()) };
    let value =
        parse(scalar::contents(json)).map_err(|why| M::Error::custom(format!("{name}: {why}")))?;
    match field.replace(value) {
        Some(_) => Err(M::Error::custom(format!("{name} is given twice"))),
        None => Ok(()),
    }
}

#[derive(Default)]
struct Storage(Vec<(B256, U256)>);

impl<'de> Deserialize<'de> for Storage {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for Storage {
    type Value = Self;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("storage, as an object from slots to values")
    }

    fn visit_map<M: MapAccess<'de>>(mut self, mut map: M) -> Result<Self, M::Error> {
        while let Some((Text(slot), json)) = map.next_entry::<_, &RawValue>()? {
            let key = scalar::word(&slot)
                .map_err(|why| M::Error::custom(format!("storage slot: {why}")))?;
            // A string is hex, as in geth. A bare JSON number can only be decimal.
            let value = if json.get().starts_with('"') {
                scalar::word(scalar::contents(json)).map(Into::into)
            } else {
                scalar::quantity(json.get())
            };
            self.0.push((
                key,
                value.map_err(|why| M::Error::custom(format!("storage value: {why}")))?,
            ));
        }
        Ok(self)
    }
}
