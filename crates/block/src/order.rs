//! Puts a block's writes in order of key. A write fills four lines of the processor's cache, so
//! numbers are sorted in their stead, and each write is then moved once.

use alloy_primitives::map::AddressMap;
use forewarn_types::{Key, Write};

/// Gives the numbers below `count` in the order of their keys, and how many have one. A write that changes
/// nothing has none, and comes last.
pub(crate) fn order<'a>(count: usize, key: impl Fn(usize) -> Option<&'a Key>) -> (Vec<u32>, usize) {
    let key_of = |rank: &u128| key(*rank as u32 as usize);
    let mut ranks = ranks((0..count).map(&key));
    ranks.sort_unstable();
    for tied in ranks.chunk_by_mut(|a, b| a >> 32 == b >> 32).filter(|tied| tied.len() > 1) {
        tied.sort_unstable_by_key(key_of);
        assert!(tied.is_sorted_by(|a, b| key_of(a) != key_of(b)), "a key is written twice");
    }
    let changed = ranks.partition_point(|rank| (rank >> 96) as u32 != UNCHANGED);
    (ranks.iter().map(|rank| *rank as u32).collect(), changed)
}

/// Those of `writes` that change something, in order.
pub(crate) fn sorted(writes: &[Write]) -> Vec<Write> {
    let key = |at: usize| (writes[at].old != writes[at].new).then_some(&writes[at].key);
    let (places, changed) = order(writes.len(), key);
    places[..changed].iter().map(|place| writes[*place as usize].clone()).collect()
}

const ACCOUNTS: u32 = 0;
const CODE: u32 = u32::MAX - 1;
const UNCHANGED: u32 = u32::MAX;

/// For each write: its group (32 bits), the start of the rest of its key (64), and its index (32).
/// Each contract's slots are a group, since contracts' addresses often differ only at the end.
fn ranks<'a>(keys: impl Iterator<Item = Option<&'a Key>>) -> Vec<u128> {
    let start = |bytes: &[u8]| u64::from_be_bytes(*bytes.first_chunk().expect("a key is longer"));
    let mut contracts = AddressMap::<u32>::default();
    let ranks = (0u32..).zip(keys).map(|(index, key)| {
        let (group, start) = match key {
            None => (UNCHANGED, index.into()),
            Some(Key::Account(address)) => (ACCOUNTS, start(address.as_slice())),
            Some(Key::Slot(address, slot)) => {
                let next = contracts.len() as u32 + 1;
                (*contracts.entry(*address).or_insert(next), start(slot.as_slice()))
            }
            Some(Key::Code(hash)) => (CODE, start(hash.as_slice())),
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
            let ours: Vec<_> = news.into_iter().map(write).collect();
            let mut plain = ours.clone();
            plain.retain(|write| write.old != write.new);
            plain.sort_by_key(|write| write.key);
            prop_assert_eq!(sorted(&ours), plain);
        }
    }
}
