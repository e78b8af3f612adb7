//! The input as one witness's body, bare or of a bucket, and as all that a transaction brings.
#![no_main]

use bytes::Bytes;
use forewarn_types::wire::{Reader, Wire};
use forewarn_types::{Family, Key, Testimony, Value, Witness, Witnesses};

/// Reads a body as the leader does.
fn hear(key: &Key, body: &[u8]) {
    let (family, own) = Family::of(key).unwrap();
    if let Some(bytes) = Witness::bare_value(body) {
        let Ok(value) = Reader::new(bytes).read::<Value>() else { return };
        let mut again = Witnesses::default();
        again.push(Witness::bare(0, own, &value));
        assert_eq!(again.of(key, 0).and_then(Witness::bare_value), Some(&value.to_bytes()[..]));
    } else if let Ok(testimony) = Testimony::parse(body) {
        assert!(testimony.closed.is_sorted_by(|a, b| a < b));
        assert!(testimony.opened().is_sorted_by(|a, b| a.0 < b.0));
        for (member, bytes) in testimony.opened() {
            assert!(family.key(member).is_none_or(|key| family.member(&key) == Some(member)));
            let _ = Reader::new(bytes).read::<Value>();
        }
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let all = Witnesses::from_bytes(&Bytes::copy_from_slice(input)).unwrap_or_default();
    for key in [Key::Account([1; 20].into()), Key::Slot([1; 20].into(), [32; 32].into())] {
        hear(&key, input);
        all.of(&key, 0).inspect(|body| hear(&key, body));
    }
});
