//! Every shared type survives its encoding, and no damage to one makes its decoder panic.

use std::fmt::Debug;

use alloy_primitives::{Address, B256, KECCAK256_EMPTY, U256, hex};
use bytes::Bytes;
use forewarn_types::wire::{Reader, Wire, put_erratic_varint, put_varint};
use forewarn_types::{
    Account, Entry, Key, LogId, Member, Members, Payload, Refusal, Transaction, Value,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

type Damage = Vec<(Index, u8)>;

fn damage() -> impl Strategy<Value = Damage> {
    vec(any::<(Index, u8)>(), 1..4)
}

fn damaged(bytes: &[u8], damage: &Damage) -> Bytes {
    let mut bytes = bytes.to_vec();
    damage.iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
    bytes.into()
}

fn check<T: Wire + PartialEq + Debug>(value: &T, damage: &Damage) {
    let bytes = value.to_bytes();
    assert_eq!(T::from_bytes(&bytes).as_ref(), Ok(value));
    assert!((0..bytes.len()).all(|end| T::from_bytes(&bytes.slice(..end)).is_err()));
    assert!(T::from_bytes(&[&bytes[..], &[0]].concat().into()).is_err());
    if let Ok(other) = T::from_bytes(&damaged(&bytes, damage)) {
        assert_eq!(T::from_bytes(&other.to_bytes()), Ok(other));
    }
}

fn number() -> impl Strategy<Value = u64> {
    (any::<u64>(), 0..64).prop_map(|(number, shift)| number >> shift)
}

fn key() -> impl Strategy<Value = Key> {
    (0..3, any::<[u8; 20]>(), any::<[u8; 32]>()).prop_map(|(kind, address, word)| match kind {
        0 => Key::Account(address.into()),
        1 => Key::Slot(address.into(), word.into()),
        _ => Key::Code(word.into()),
    })
}

fn value() -> impl Strategy<Value = Value> {
    let parts = (0..5, number(), any::<[u8; 32]>(), 0..=256usize, vec(any::<u8>(), 1..40));
    parts.prop_map(|(kind, nonce, bytes, shift, code)| {
        let word = U256::from_be_bytes(bytes) >> shift;
        match kind {
            0 => Value::slot(word),
            1 => Value::Account(Account { nonce, balance: word, code_hash: KECCAK256_EMPTY }),
            2 => Value::Account(Account { nonce, balance: word, code_hash: bytes.into() }),
            3 => Value::code(code.into()),
            _ => Value::code([&hex!("ef0100")[..], &bytes[..20]].concat().into()),
        }
    })
}

fn entry() -> impl Strategy<Value = Entry> {
    let node = || prop_oneof![0..=256u16, any::<u16>()];
    let member = (node(), ".{0,12}", any::<Option<[u8; 32]>>())
        .prop_map(|(id, address, key)| Member { id, address, key: key.map(Into::into) });
    let payload = prop_oneof![
        Just(Payload::NoOp),
        node().prop_map(Payload::Bar),
        vec(member.clone(), 0..9).prop_map(|members| Payload::Members(Members(members))),
        any::<u64>().prop_map(|through| Payload::Pass { through }),
        any::<u64>().prop_map(|kept| Payload::Withdraw { kept }),
        any::<Vec<u8>>().prop_map(|bytes| Payload::Command(bytes.into())),
        (number(), vec(any::<u8>(), 0..200))
            .prop_map(|(number, bytes)| Payload::Block { number, bytes: bytes.into() }),
    ];
    (number(), number(), payload)
        .prop_map(|(term, index, payload)| Entry { id: LogId { term, index }, payload })
}

fn refusal() -> impl Strategy<Value = Refusal> {
    let sender = Address::repeat_byte(7);
    (0..4, ".{0,30}", number(), number()).prop_map(
        move |(kind, text, nonce, expected)| match kind {
            0 => Refusal::Invalid(text),
            1 => Refusal::NonceTooLow { sender, nonce, expected },
            2 => Refusal::NonceTooHigh { sender, nonce, expected },
            _ => Refusal::Overloaded,
        },
    )
}

/// The example in EIP-155.
const SIGNED: [u8; 110] = hex!(
    "f86c098504a817c800825208943535353535353535353535353535353535353535880de0b6b3a76400008025a028ef"
    "61340bd939bc2195fe537567866003e1a15d3c71ff63e1590620aa636276a067cbe9d8997f761aecb703304b3800cc"
    "f555c9f3dc64214b297fb1966a3b6d83"
);

proptest! {
    #[test]
    fn erratic_varints_are_ordinary_ones(number in number(), after in vec(any::<u8>(), 0..12)) {
        let (mut plain, mut erratic) = (vec![7], vec![7]);
        put_varint(&mut plain, number);
        put_erratic_varint(&mut erratic, number);
        prop_assert_eq!(&plain, &erratic);
        for bytes in [&[&plain[1..], &after].concat(), &after] {
            let (mut plain, mut erratic) = (Reader::new(bytes), Reader::new(bytes));
            prop_assert_eq!(plain.varint(), erratic.erratic_varint());
            prop_assert_eq!(plain.remaining(), erratic.remaining());
        }
    }

    #[test]
    fn keys_and_values(key in key(), value in value(), damage in damage()) {
        check(&key, &damage);
        check(&value, &damage);
    }

    #[test]
    fn entries(entry in entry(), damage in damage()) {
        check(&entry, &damage);
    }

    #[test]
    fn refusals(refusal in refusal(), damage in damage()) {
        check(&refusal, &damage);
    }

    #[test]
    fn a_damaged_transaction_is_refused_or_is_someone_elses(damage in damage()) {
        let sender = |raw| Transaction::decode(raw)?.recover_sender();
        let raw = damaged(&SIGNED, &damage);
        prop_assert_eq!(sender(raw.clone()) == sender(SIGNED.to_vec().into()), raw == SIGNED[..]);
    }
}

#[test]
fn lengths_and_numbers_beyond_their_limits_are_refused() {
    let mut huge = Vec::new();
    put_varint(&mut huge, u64::MAX);
    assert_eq!(Reader::new(&huge).varint(), Ok(u64::MAX));
    assert!(Reader::new(&huge).list::<Key>(usize::MAX).is_err());
    assert!(Reader::new(&huge).bytes().is_err());
    *huge.last_mut().unwrap() = 2;
    assert!(Reader::new(&huge).varint().is_err());
    assert!(Reader::new(&[33; 40]).word().is_err());
    let keys = vec![Key::Account(Address::ZERO); 3].to_bytes();
    assert!(Reader::new(&keys).list::<Key>(2).is_err());
}

#[test]
fn a_malformed_legacy_transaction_is_refused_for_its_own_fault() {
    let refusal = Transaction::decode(SIGNED[..100].to_vec().into()).unwrap_err().to_string();
    assert!(refusal.contains("too short"), "{refusal}");
}

/// State roots hash these bytes, so a change would orphan every existing chain.
#[test]
fn the_encodings_of_state_are_unchanged() {
    let (address, hash) = (Address::repeat_byte(0xaa), B256::repeat_byte(0xbb));
    let (address_hex, hash_hex) = (hex::encode(address), hex::encode(hash));
    let account = Account { nonce: 300, balance: U256::from(0x1234), ..Account::default() };
    let pinned = [
        (Key::Account(address).to_bytes(), format!("00{address_hex}")),
        (Key::Slot(address, hash).to_bytes(), format!("01{address_hex}{hash_hex}")),
        (Key::Code(hash).to_bytes(), format!("02{hash_hex}")),
        (Value::Absent.to_bytes(), "00".into()),
        (Value::slot(U256::from(0x100)).to_bytes(), "01020100".into()),
        (Value::Account(account).to_bytes(), "02ac02021234".into()),
        (
            Value::Account(Account { code_hash: hash, ..account }).to_bytes(),
            format!("03ac02021234{hash_hex}"),
        ),
        (Value::code([0x60, 0].into()).to_bytes(), "04026000".into()),
    ];
    pinned.iter().for_each(|(bytes, expected)| assert_eq!(&hex::encode(bytes), expected));
}
