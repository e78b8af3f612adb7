//! The encoding of a block's write set, which is in strictly ascending order of key.
//!
//! ```text
//! write   byte (form of key) | (form of old value) << 2, the key, the new value, the old value
//! key     0 account   address
//!         1 slot      address, word
//!         2 slot      byte n, 32 - n bytes: in the previous write's account, sharing n bytes
//!                     with its slot
//!         3 code      32 bytes
//! new     as `Value` encodes itself
//! old     0 absent
//!         1 as `Value` encodes itself
//!         2 less than the new one by a word; for an account, whose code is unchanged, the word
//!           is of the balance, and a varint follows: how much lower the nonce was
//!         3 the same, but more by the word
//! ```

use alloy_primitives::{B256, U256};
use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint, put_word};
use forewarn_types::{Account, Key, Value, Write};

use crate::contents::{AddressDecoder, AddressEncoder, RESERVED_MAX};

const KEY_ACCOUNT: u8 = 0;
const KEY_SLOT: u8 = 1;
const KEY_NEXT_SLOT: u8 = 2;
const KEY_CODE: u8 = 3;

const OLD_ABSENT: u8 = 0;
const OLD_WHOLE: u8 = 1;
const OLD_LESS: u8 = 2;
const OLD_MORE: u8 = 3;

pub(crate) fn encode(out: &mut Vec<u8>, addresses: &mut AddressEncoder, writes: &[Write]) {
    put_varint(out, writes.len() as u64);
    let mut previous = None;
    for write in writes {
        let forms_at = out.len();
        out.push(0);
        let key_form = put_key(out, addresses, &write.key, previous);
        write.new.encode(out);
        out[forms_at] = key_form | put_old(out, &write.old, &write.new) << 2;
        previous = Some(&write.key);
    }
}

pub(crate) fn decode(
    reader: &mut Reader,
    addresses: &mut AddressDecoder,
) -> Result<Vec<Write>, DecodeError> {
    let count = reader.count()?;
    let mut writes: Vec<Write> = Vec::with_capacity(count.min(RESERVED_MAX));
    for _ in 0..count {
        let forms = reader.byte()?;
        // Values go straight to their place: a write is too large to be moved cheaply.
        writes.push(Write { key: Key::Code(B256::ZERO), old: Value::Absent, new: Value::Absent });
        let (write, before) = writes.split_last_mut().expect("one was pushed");
        read_key(reader, addresses, forms & 3, before.last().map(|it| &it.key), &mut write.key)?;
        write.new = Value::decode(reader)?;
        read_old(reader, forms >> 2, &write.new, &mut write.old)?;
        if !fits(&write.key, &write.old) || !fits(&write.key, &write.new) {
            return Err(DecodeError("a value is of the wrong kind for its key"));
        }
    }
    match writes.is_sorted_by(|a, b| a.key < b.key) {
        true => Ok(writes),
        false => Err(DecodeError("a block's writes are out of order")),
    }
}

pub(crate) fn fits(key: &Key, value: &Value) -> bool {
    matches!(
        (key, value),
        (_, Value::Absent)
            | (Key::Account(_), Value::Account(_))
            | (Key::Slot(..), Value::Slot(_))
            | (Key::Code(_), Value::Code(_))
    )
}

fn put_key(
    out: &mut Vec<u8>,
    addresses: &mut AddressEncoder,
    key: &Key,
    previous: Option<&Key>,
) -> u8 {
    match (key, previous) {
        (Key::Account(address), _) => {
            addresses.put(out, *address);
            KEY_ACCOUNT
        }
        (Key::Slot(address, slot), Some(Key::Slot(same, before))) if address == same => {
            let shared = slot.iter().zip(before).take_while(|(ours, its)| ours == its).count();
            out.push(shared as u8);
            out.extend_from_slice(&slot[shared..]);
            KEY_NEXT_SLOT
        }
        (Key::Slot(address, slot), _) => {
            addresses.put(out, *address);
            put_word(out, &U256::from_be_bytes(slot.0));
            KEY_SLOT
        }
        (Key::Code(hash), _) => {
            out.extend_from_slice(hash.as_slice());
            KEY_CODE
        }
    }
}

#[inline]
fn read_key(
    reader: &mut Reader,
    addresses: &mut AddressDecoder,
    form: u8,
    previous: Option<&Key>,
    key: &mut Key,
) -> Result<(), DecodeError> {
    match (form, previous) {
        (KEY_ACCOUNT, _) => *key = Key::Account(addresses.read(reader)?),
        (KEY_SLOT, _) => *key = Key::Slot(addresses.read(reader)?, B256::from(reader.word()?)),
        (KEY_NEXT_SLOT, Some(previous @ Key::Slot(..))) => {
            *key = *previous;
            let Key::Slot(_, slot) = key else { unreachable!("it was just copied") };
            let rest = (slot.0.get_mut(reader.byte()?.into()..))
                .ok_or(DecodeError("slots share over 32 bytes"))?;
            rest.copy_from_slice(reader.take(rest.len())?);
        }
        (KEY_CODE, _) => *key = Key::Code(reader.array()?.into()),
        _ => return Err(DecodeError("a slot has no account")),
    }
    Ok(())
}

pub(crate) fn put_old(out: &mut Vec<u8>, old: &Value, new: &Value) -> u8 {
    match (old, new) {
        (Value::Absent, _) => OLD_ABSENT,
        (Value::Slot(old), Value::Slot(new)) => put_difference(out, *old, *new),
        (Value::Account(old), Value::Account(new)) if old.code_hash == new.code_hash => {
            let form = put_difference(out, old.balance, new.balance);
            put_varint(out, new.nonce.wrapping_sub(old.nonce));
            form
        }
        _ => {
            old.encode(out);
            OLD_WHOLE
        }
    }
}

fn put_difference(out: &mut Vec<u8>, old: U256, new: U256) -> u8 {
    put_word(out, &old.abs_diff(new));
    if old < new { OLD_LESS } else { OLD_MORE }
}

#[inline]
pub(crate) fn read_old(
    reader: &mut Reader,
    form: u8,
    new: &Value,
    old: &mut Value,
) -> Result<(), DecodeError> {
    let shift = |new: U256, difference| match form {
        OLD_LESS => new.wrapping_sub(difference),
        _ => new.wrapping_add(difference),
    };
    match (form, new) {
        (OLD_ABSENT, _) => *old = Value::Absent,
        (OLD_WHOLE, _) => *old = reader.read()?,
        (OLD_LESS | OLD_MORE, Value::Slot(new)) => *old = Value::slot(shift(*new, reader.word()?)),
        (OLD_LESS | OLD_MORE, Value::Account(new)) => {
            *old = Value::Account(Account {
                balance: shift(new.balance, reader.word()?),
                nonce: new.nonce.wrapping_sub(reader.varint()?),
                code_hash: new.code_hash,
            });
        }
        _ => return Err(DecodeError("unknown form of old value")),
    }
    Ok(())
}
