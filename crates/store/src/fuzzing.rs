//! Gives arbitrary bytes to every decoder here, for a property test and for `fuzz/`. They get past
//! the checksums, which random bytes never would.

use crate::entries::Entries;
use crate::filter::{Probe, Whole};
use crate::manifest::{MAGIC, Manifest};
use crate::postings::Postings;
use crate::table::{ALL_PREFIXES, Table};

/// Takes `bytes` as each kind of page, and as a manifest. Panics if a decoder does.
pub fn decode(bytes: &[u8], spot: u64) {
    decode_page::<Entries>(bytes);
    decode_page::<Postings>(bytes);
    if let Ok(filter) = Whole::decode(bytes) {
        filter.may_hold(Probe { spot, mark: 0 });
        filter.may_hold_any(&ALL_PREFIXES);
        filter.prints().count();
    }
    let mut manifest = [MAGIC, bytes].concat();
    manifest.extend(crc32fast::hash(&manifest).to_le_bytes());
    if let Ok(encoded) = Manifest::decode(&manifest).map(|it| it.encode()) {
        assert_eq!(Manifest::decode(&encoded).map(|again| again.encode()), Ok(encoded));
    }
}

fn decode_page<T: Table>(payload: &[u8]) {
    let (mut at, mut key) = (0, T::Key::default());
    while let Ok(Some(value)) = T::decode(payload, &mut at, &mut key) {
        assert!(payload.get(value).is_some());
        T::probe(&key);
    }
    T::span(payload, 0, &(T::prefix(&key)..=u32::MAX));
}
