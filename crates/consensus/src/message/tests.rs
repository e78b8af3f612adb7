use bytes::Bytes;
use forewarn_types::{Member, Members, Payload};
use proptest::collection::vec;
use proptest::option::of;
use proptest::prelude::*;

use super::*;

fn any_number() -> impl Strategy<Value = u64> {
    prop_oneof![0..300u64, 0..NUMBER_MAX]
}

fn any_id() -> impl Strategy<Value = LogId> {
    (any_number(), any_number()).prop_map(|(term, index)| LogId { term, index })
}

fn any_payload() -> impl Strategy<Value = Payload> {
    let member = (any::<NodeId>(), ".{0,12}").prop_map(|(id, address)| Member::new(id, address));
    prop_oneof![
        Just(Payload::NoOp),
        vec(member, 0..4).prop_map(|members| Payload::Members(Members(members))),
        (any::<u64>(), vec(any::<u8>(), 0..40))
            .prop_map(|(number, bytes)| Payload::Block { number, bytes: bytes.into() }),
    ]
}

fn any_message() -> impl Strategy<Value = Message> {
    let fields = (any_id(), any_number(), any::<u64>(), any::<[bool; 4]>(), of(any::<NodeId>()));
    (0..16, fields, vec(any_payload(), 0..4)).prop_map(|(kind, fields, payloads)| {
        let (id, number, nonce, [a, b, c, d], successor) = fields;
        let entry = |(index, payload)| Entry { id: LogId { index, ..id }, payload };
        let entries = (id.index + 1..).zip(payloads).map(entry).collect();
        let body = match kind {
            0 => Body::Append { previous: id, commit: number, entries },
            1 => Body::Commit { commit: number },
            2 => Body::Heartbeat {
                commit: number,
                admission: a.then_some(Admission { nonce, index: id.index }),
            },
            3 => Body::Ack(Ack { nonce, matched: number, durable: id.index, trusted: a, fit: b }),
            4 => Body::Mismatch { nonce, previous: number, hint: id },
            5 => Body::Resign { successor },
            6 => Body::PreVote { last: id },
            7 => Body::Answer(Answer {
                nonce,
                last: id,
                committed: id,
                trusted: a,
                remembered: LogId { index: number, ..id },
                missed: (0..number as NodeId % 4)
                    .map(|it| (it, LogId { term: 1, index: it.into() }))
                    .collect(),
                disk_reports: successor
                    .map(|node| {
                        (node, DiskReport { noted: id, applied: LogId { index: number, ..id } })
                    })
                    .into_iter()
                    .collect(),
                emptied: b,
                unused: a != b,
                led: c,
                member: d,
                unable: c != d,
                origin: [Origin::Unknown, Origin::Original, Origin::Copy, Origin::Settling]
                    [usize::from(a) + 2 * usize::from(c)],
            }),
            8 => Body::RequestVote {
                candidate: nonce,
                last: id,
                muster: a.then_some(!nonce),
                forced: b,
            },
            9 => Body::Vote { candidate: nonce, granted: a, stored: b },
            10 => Body::Outdated,
            11 => Body::ReadIndex { call: number },
            13 => Body::Dismissed,
            14 => Body::Poll { nonce, call: number },
            15 => Body::LogEnd { nonce, call: number, index: id.index },
            _ => Body::Present { call: number },
        };
        Message { term: id.term, body }
    })
}

proptest! {
    #[test]
    fn a_message_survives_encoding(message in any_message()) {
        prop_assert_eq!(Message::from_bytes(&message.to_bytes()), Ok(message));
    }

    #[test]
    fn a_message_cut_short_is_refused(message in any_message(), cut in any::<prop::sample::Index>()) {
        let bytes = message.to_bytes();
        prop_assert!(Message::from_bytes(&bytes.slice(..cut.index(bytes.len()))).is_err());
    }

    #[test]
    fn a_damaged_message_is_refused_or_well_formed(
        message in any_message(),
        damage in vec((any::<prop::sample::Index>(), any::<u8>()), 1..4),
    ) {
        let mut bytes = message.to_bytes().to_vec();
        damage.into_iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = byte);
        if let Ok(decoded) = Message::from_bytes(&bytes.into()) {
            prop_assert_eq!(Message::from_bytes(&decoded.to_bytes()), Ok(decoded));
        }
    }

    #[test]
    fn noise_never_panics(bytes in vec(any::<u8>(), 0..64)) {
        let _ = Message::from_bytes(&bytes.into());
    }
}

#[test]
fn entries_that_would_corrupt_a_log_are_refused() {
    let previous = LogId { term: 2, index: 5 };
    for (term, index) in [(2, 7), (2, 5), (1, 6), (4, 6)] {
        let entries = vec![Entry { id: LogId { term, index }, payload: Payload::NoOp }];
        let message = Message { term: 3, body: Body::Append { previous, commit: 0, entries } };
        let refusal = DecodeError("entries are out of sequence");
        assert_eq!(Message::from_bytes(&message.to_bytes()), Err(refusal));
    }
}

#[test]
fn a_huge_count_is_refused_before_allocating() {
    let mut bytes = vec![1, 0, 0, 0, 0];
    put_varint(&mut bytes, u64::MAX >> 1);
    assert_eq!(Message::from_bytes(&Bytes::from(bytes)), Err(DecodeError("cut short")));
}
