//! Gateway messages survive their encoding, and no bytes make the decoder panic.

use alloy_primitives::{Address, B256, U256};
use bytes::Bytes;
use forewarn_protocol::cost::{Cost, Function};
use forewarn_protocol::{
    Downward, Forward, HINT_KEYS_MAX, Hint, Hinting, Letter, Message, Recall, Reply, Round,
    Stranded, Upward, Wishes, Word,
};
use forewarn_types::wire::Wire;
use forewarn_types::{Key, Proof, Refusal, Value, Witness};
use proptest::prelude::*;

fn messages(number: u64, hash: B256, raw: Vec<u8>, keys: usize) -> [Message; 6] {
    let round = Round { term: number, boot: !number, number: number / 3 };
    let (sender, flag) = (Address::from_word(hash), |bit: u8| number >> bit & 1 == 1);
    let kinds = [Key::Account(sender), Key::Slot(sender, hash), Key::Code(hash)];
    let keys = kinds.into_iter().cycle().take(keys).collect();
    let proof = flag(0).then_some(Proof([hash[0]; 96]));
    let mut hint = Hint { cost: Cost(number as u32), unfunded: flag(1), keys, ..Hint::default() };
    (hint.inputs.bytes, hint.inputs.gas) = (number.to_le_bytes().into(), number as u32);
    let opened = &mut [(3, &Value::slot(U256::from(number | 1)))];
    hint.witnesses.push(Witness::new(number, 24, opened, &mut [[hash[1]; _]]).unwrap());
    let replies = [
        Reply::Admitted,
        Reply::Judged(Refusal::NonceTooHigh { sender, nonce: number, expected: 1 }, number),
        Reply::Judged(Refusal::Invalid(String::from_utf8_lossy(&raw).into()), 0),
        Reply::Dropped(Refusal::Overloaded),
        Reply::Dropped(Refusal::TooLong),
        Reply::Dropped(Refusal::Stranded),
    ];
    let wishes = Wishes {
        hints: flag(3),
        witness_bits: flag(4).then_some(24),
        horizon: !number,
        is_wary: flag(5),
        capacity: number as u32,
        asks_max: (number >> 32) as u32,
        line_ms: (number >> 32) as u16,
        head: number.rotate_left(7),
    };
    let hinting = [Hinting::No, Hinting::Begun, Hinting::IfAdmitted][number as usize % 3];
    let (ticket, nonce, function, raw) = (!number, number, Function(number / 7), raw.into());
    let tag = flag(6).then_some(number);
    let forwards = vec![Forward { ticket, sender, nonce, function, proof, hinting, tag, raw }];
    let stranded = vec![Stranded { ticket, sender, nonce, missing: number / 2 }];
    let recalls = vec![Recall { ticket, sender, nonce }];
    let word = [Word::Ask, Word::Give, Word::Deny][number as usize % 3];
    let letter = || {
        vec![Letter {
            from: number,
            to: !number,
            block: number / 9,
            hash,
            word,
            hops: number as u8,
        }]
    };
    let (hints, replies) = (vec![(ticket, hint)], replies.map(|it| (number, it)).into());
    [
        Message::Upward(Upward {
            round,
            sequence: number / 5,
            forwards,
            hints,
            stranded,
            recalls,
            letters: letter(),
        }),
        Message::Downward(Downward {
            term: number,
            wishes,
            round,
            sequence: !number,
            replies,
            letters: letter(),
        }),
        Message::AskHead { term: number, question: !number },
        Message::Head { question: !number, number },
        Message::Cue(forewarn_protocol::Cue {
            id: number,
            raw: vec![2, 3].into(),
            timestamp: !number,
            values: vec![(Key::Code(<_>::default()), <_>::default())],
        }),
        Message::Rehearsed { id: number },
    ]
}

proptest! {
    #[test]
    fn messages_round_trip_and_damage_never_panics(number: u64, hash: [u8; 32], raw: Vec<u8>, keys in 0..9usize, at: prop::sample::Index, byte: u8) {
        for message in messages(number, hash.into(), raw.clone(), keys) {
            let bytes = message.to_bytes();
            prop_assert_eq!(Message::from_bytes(&bytes), Ok(message));
            prop_assert!(Message::from_bytes(&bytes.slice(..at.index(bytes.len()))).is_err());
            let mut damaged = bytes.to_vec();
            *at.get_mut(&mut damaged) = byte;
            let _ = Message::from_bytes(&Bytes::from(damaged));
        }
    }
}

#[test]
fn a_hint_over_the_limit_is_malformed() {
    let forward = |keys| messages(1, B256::ZERO, vec![1], keys)[0].to_bytes();
    assert!(Message::from_bytes(&forward(HINT_KEYS_MAX)).is_ok());
    assert!(Message::from_bytes(&forward(HINT_KEYS_MAX + 1)).is_err());
}

#[test]
fn so_is_a_message_with_more_items_than_a_gateway_sends() {
    let hints = vec![(0, Hint::default()); 4097];
    let replies = vec![(0, Reply::Admitted); 4097];
    let upward = Message::Upward(Upward { hints, ..Upward::default() });
    for message in [upward, Message::Downward(Downward { replies, ..Downward::default() })] {
        assert!(Message::from_bytes(&message.to_bytes()).is_err());
    }
}
