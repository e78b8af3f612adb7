//! Puts a block's writes in order of key. A write fills four lines of the processor's cache, so
//! numbers are sorted in their stead, and each write is then moved once.

use alloy_primitives::map::AddressMap;
use forewarn_types::{Key, Write};

/// Sorts `writes`, with those that change nothing last, in no order. Returns where each was, and
/// how many do change something.
pub(crate) fn sort_changes(writes: &mut [Write]) -> (Vec<u32>, usize) {
    let index = |rank: &u128| *rank as u32 as usize;
    let mut ranks = ranks(writes);
    ranks.sort_unstable();
    for tied in ranks.chunk_by_mut(|a, b| a >> 32 == b >> 32).filter(|tied| tied.len() > 1) {
        tied.sort_unstable_by(|a, b| writes[index(a)].key.cmp(&writes[index(b)].key));
        let is_distinct = tied.is_sorted_by(|a, b| writes[index(a)].key != writes[index(b)].key);
        assert!(is_distinct, "a key is written twice");
    }
    let mut sources: Vec<_> = ranks.iter().map(index).collect();
    for start in 0..sources.len() {
        let mut at = start;
        while sources[at] != start {
            let source = std::mem::replace(&mut sources[at], at);
            writes.swap(at, source);
            at = source;
        }
        sources[at] = at;
    }
    let changed = ranks.partition_point(|rank| (rank >> 96) as u32 != UNCHANGED);
    (ranks.iter().map(|rank| *rank as u32).collect(), changed)
}

const ACCOUNTS: u32 = 0;
const CODE: u32 = u32::MAX - 1;
const UNCHANGED: u32 = u32::MAX;

/// For each write: its group (32 bits), the start of the rest of its key (64), and its index (32).
/// Each contract's slots are a group, since contracts' addresses often differ only at the end.
fn ranks(writes: &[Write]) -> Vec<u128> {
    let start = |bytes: &[u8]| u64::from_be_bytes(*bytes.first_chunk().expect("a key is longer"));
    let mut contracts = AddressMap::<u32>::default();
    let ranks = (0u32..).zip(writes).map(|(index, Write { key, old, new })| {
        let (group, start) = match key {
            _ if old == new => (UNCHANGED, index.into()),
            Key::Account(address) => (ACCOUNTS, start(address.as_slice())),
            Key::Slot(address, slot) => {
                let next = contracts.len() as u32 + 1;
                (*contracts.entry(*address).or_insert(next), start(slot.as_slice()))
            }
            Key::Code(hash) => (CODE, start(hash.as_slice())),
        };
        u128::from(group) << 96 | u128::from(start) << 32 | u128::from(index)
    });
    let mut ranks: Vec<_> = ranks.collect();

    // Contracts were numbered as they came.
    let mut contracts = Vec::from_iter(contracts);
    contracts.sort_unstable();
    let mut groups = vec![ACCOUNTS; contracts.len() + 1];
    (1..).zip(contracts).for_each(|(group, (_, number))| groups[number as usize] = group);
    for rank in &mut ranks {
        if let Some(&group) = groups.get((*rank >> 96) as usize) {
            *rank = u128::from(group) << 96 | *rank & u128::MAX >> 32;
        }
    }
    ranks
}

#[cfg(test)]
mod tests {
    use alloy_primitives::{Address, B256, U256};
    use forewarn_types::Value;
    use proptest::prelude::*;

    use super::*;

    /// Of a few values at each end, so that keys often share their start.
    fn bytes<const N: usize>() -> impl Strategy<Value = [u8; N]> {
        (0..3u8, 0..3u8).prop_map(|(first, last)| {
            let mut bytes = [0; N];
            (bytes[0], bytes[N - 1]) = (first * 127, last * 127);
            bytes
        })
    }

    fn key() -> impl Strategy<Value = Key> {
        prop_oneof![
            bytes().prop_map(|address| Key::Account(Address::new(address))),
            (bytes(), bytes()).prop_map(|(at, slot)| Key::Slot(Address::new(at), B256::new(slot))),
            bytes().prop_map(|hash| Key::Code(B256::new(hash))),
        ]
    }

    proptest! {
        #[test]
        fn it_agrees_with_a_plain_sort(news in prop::collection::hash_map(key(), 0..4u8, 0..60)) {
            let write = |(key, new)| Write { key, old: Value::Absent, new: Value::slot(U256::from(new)) };
            let mut ours: Vec<_> = news.into_iter().map(write).collect();
            let mut plain = ours.clone();
            plain.retain(|write| write.old != write.new);
            plain.sort_by_key(|write| write.key);
            let (_, changed) = sort_changes(&mut ours);
            ours.truncate(changed);
            prop_assert_eq!(ours, plain);
        }
    }
}
