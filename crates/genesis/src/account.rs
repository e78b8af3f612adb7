//! One account, as a line of the state or an entry of `alloc` gives it.

use std::borrow::Cow;
use std::cell::Cell;
use std::fmt;
use std::marker::PhantomData;
use std::ops::Deref;

use alloy_primitives::{Address, B256, Bytes, KECCAK256_EMPTY, U256, keccak256};
use forewarn_types::Account;
use serde::Deserialize;
use serde::de::{DeserializeSeed, Deserializer, Error, IgnoredAny, MapAccess, Visitor};
use serde_json::value::RawValue;

use crate::slots::Slots;
use crate::{is_remark, scalar};

/// What geth's dumps and Besu's genesis files put beside the fields that matter.
const REMARKS: [&str; 3] = ["privateKey", "secretKey", "key"];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct AccountFields {
    pub address: Option<Address>,
    pub balance: Option<U256>,
    pub nonce: Option<u64>,
    pub code: Option<Bytes>,
    pub storage: Slots,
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

    /// Refuses a field that may be a typo, and an account that its own hashes show is not whole.
    pub fn check(&self) -> Result<(), String> {
        if self.code_hash.is_some_and(|hash| hash != self.account().code_hash) {
            return Err(
                "the code is missing or does not match codeHash: was it dumped with --nocode?"
                    .into(),
            );
        }
        if let Some(root) = self.root
            && root != self.storage.root().map_err(|error| error.to_string())?
        {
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
        Parser::<&RawValue>::new(Slots::default(), &Cell::new(0)).deserialize(deserializer)
    }
}

/// A value's own text. It is borrowed from a line in memory, and boxed from one that streams.
pub(crate) trait Raw<'de>: Deserialize<'de> + Deref<Target = RawValue> {}

impl<'de, T: Deserialize<'de> + Deref<Target = RawValue>> Raw<'de> for T {}

pub(crate) struct Parser<'a, R> {
    fields: AccountFields,
    slots_read: &'a Cell<u64>,
    raw: PhantomData<R>,
}

impl<'a, R> Parser<'a, R> {
    pub fn new(storage: Slots, slots_read: &'a Cell<u64>) -> Self {
        Self {
            fields: AccountFields { storage, ..Default::default() },
            slots_read,
            raw: PhantomData,
        }
    }
}

impl<'de, R: Raw<'de>> DeserializeSeed<'de> for Parser<'_, R> {
    type Value = AccountFields;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Self::Value, D::Error> {
        deserializer.deserialize_map(self)
    }
}

impl<'de, R: Raw<'de>> Visitor<'de> for Parser<'_, R> {
    type Value = AccountFields;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("an account, as a JSON object")
    }

    fn visit_map<M: MapAccess<'de>>(mut self, mut map: M) -> Result<Self::Value, M::Error> {
        while let Some(Text(name)) = map.next_key()? {
            // Go matches field names in any letter case, so geth's users have written them so.
            let is = |known: &str| name.eq_ignore_ascii_case(known);
            if is("storage") {
                map.next_value_seed(Storage(&mut self))?;
            } else if is("address") {
                set(
                    &mut self.fields.address,
                    "address",
                    map.next_value::<Option<R>>()?,
                    scalar::address,
                )?;
            } else if is("balance") {
                set(
                    &mut self.fields.balance,
                    "balance",
                    map.next_value::<Option<R>>()?,
                    scalar::quantity,
                )?;
            } else if is("nonce") {
                set(
                    &mut self.fields.nonce,
                    "nonce",
                    map.next_value::<Option<R>>()?,
                    scalar::small_quantity,
                )?;
            } else if is("code") {
                set(&mut self.fields.code, "code", map.next_value::<Option<R>>()?, scalar::bytes)?;
            } else if is("root") {
                set(&mut self.fields.root, "root", map.next_value::<Option<R>>()?, scalar::word)?;
            } else if is("codeHash") {
                set(
                    &mut self.fields.code_hash,
                    "codeHash",
                    map.next_value::<Option<R>>()?,
                    scalar::word,
                )?;
            } else {
                map.next_value::<IgnoredAny>()?;
                if !is_remark(&name) && !REMARKS.into_iter().any(is) {
                    self.fields.unknown = Some(name.into_owned());
                }
            }
        }
        // Clients that keep no trie write zeros.
        self.fields.root.take_if(|root| root.is_zero());
        self.fields.code_hash.take_if(|hash| hash.is_zero());
        Ok(self.fields)
    }
}

/// Reads one field's value. A null leaves the field out.
fn set<T, E: Error>(
    field: &mut Option<T>,
    name: &str,
    json: Option<impl Deref<Target = RawValue>>,
    parse: fn(&str) -> Result<T, String>,
) -> Result<(), E> {
    let Some(json) = json else { return Ok(()) };
    let value =
        parse(scalar::contents(&json)).map_err(|why| E::custom(format!("{name}: {why}")))?;
    match field.replace(value) {
        Some(_) => Err(E::custom(format!("{name} is given twice"))),
        None => Ok(()),
    }
}

/// Adds the slots of a `storage` to its account. A null has none.
struct Storage<'p, 'a, R>(&'p mut Parser<'a, R>);

impl<'de, R: Raw<'de>> DeserializeSeed<'de> for Storage<'_, '_, R> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de, R: Raw<'de>> Visitor<'de> for Storage<'_, '_, R> {
    type Value = ();

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("storage, as an object from slots to values")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<(), M::Error> {
        let Parser { fields, slots_read, .. } = self.0;
        while let Some((Text(slot), json)) = map.next_entry::<_, R>()? {
            let key = scalar::word(&slot)
                .map_err(|why| M::Error::custom(format!("storage slot: {why}")))?;
            // A string is hex, as in geth. A bare JSON number can only be decimal.
            let value = if json.get().starts_with('"') {
                scalar::word(scalar::contents(&json)).map(Into::into)
            } else {
                scalar::quantity(json.get())
            };
            let value = value.map_err(|why| M::Error::custom(format!("storage value: {why}")))?;
            fields.storage.push(key, value).map_err(M::Error::custom)?;
            slots_read.set(slots_read.get() + 1);
        }
        Ok(())
    }
}
