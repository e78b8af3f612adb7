//! Gives arbitrary bytes to every decoder here, for a property test and for `fuzz/`. They get past
//! the checksums, which random bytes never would.

use crate::entries::{Entries, Placed, Walk};
use crate::fences::Fences;
use crate::filter::{Probe, Whole};
use crate::legacy;
use crate::manifest::{MAGIC, Manifest};
use crate::prefix::ALL_PREFIXES;

/// Takes `bytes` as each kind of page, and as a manifest. Panics if a decoder does.
pub fn decode(bytes: &[u8], spot: u64) {
    decode_page(bytes);
    let _ = legacy::descend(bytes, (spot, 0), &mut None);
    let _ = legacy::gather(bytes, spot, &mut Vec::new());
    if let Ok(filter) = Whole::decode(bytes) {
        filter.may_hold(Probe { spot, mark: 0 });
        filter.may_hold_any(&ALL_PREFIXES);
        filter.prints().count();
    }
    let mut manifest = [MAGIC, &[1 + (spot % 3) as u8, 0], bytes].concat();
    manifest.extend(crc32fast::hash(&manifest).to_le_bytes());
    if let Ok(encoded) = Manifest::decode(&manifest).map(|it| it.encode()) {
        assert_eq!(Manifest::decode(&encoded).map(|again| again.encode()), Ok(encoded));
    }
}

fn decode_page(payload: &[u8]) {
    let (mut walk, mut key) = (Walk::resume(payload, (0, 0)).ok(), Placed::default());
    while let Some(Ok(entry)) = walk.as_mut().filter(|it| !it.is_finished()).map(Walk::next) {
        key = entry.key();
        Entries::probe(&key);
    }
    for stride in [1, 3] {
        Fences::new(payload, stride).span(&(key.prefix..=u32::MAX));
    }
}
