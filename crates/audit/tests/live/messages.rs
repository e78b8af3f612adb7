//! The auditors' messages.

use bytes::Bytes;
use forewarn_audit::Message;
use forewarn_types::wire::Wire;
use proptest::prelude::*;

proptest! {
    #[test]
    fn any_bytes_are_refused_or_are_a_message(kind in 0..13u8, rest in prop::collection::vec(0..3u8, 0..60)) {
        let bytes = Bytes::from([vec![kind], rest].concat());
        if let Ok(message) = Message::from_bytes(&bytes) {
            prop_assert_eq!(Message::from_bytes(&message.to_bytes()), Ok(message));
        }
    }
}
