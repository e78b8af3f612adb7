//! The root of Ethereum's trie of a list, with the leaves hashed side by side.
//!
//! Leaves are nine tenths of the hashing. The library is given each one's hash, at the place where
//! the leaf hangs, and builds the branches above them.

use alloy_primitives::B256;
use alloy_rlp::Encodable;
use alloy_trie::nodes::LeafNodeRef;
use alloy_trie::{HashBuilder, Nibbles};
use forewarn_keccak::hash_all;

use crate::scratch::Scratch;

/// `encode` is called for each item in turn, and writes its value.
pub(crate) fn ordered_root<T>(items: &[T], mut encode: impl FnMut(&T, &mut Vec<u8>)) -> B256 {
    let key = |index: usize| Nibbles::unpack(alloy_rlp::encode_fixed_size(&index));
    let mut sorted: Vec<_> = (0..items.len()).map(|index| (key(index), index)).collect();
    sorted.sort_unstable();
    // A leaf hangs just below the deepest branch that it shares with a neighbour.
    let mut depths = vec![0; items.len()];
    for [(left, before), (right, after)] in sorted.array_windows() {
        let depth = left.common_prefix_length(right) + 1;
        depths[*before] = depth.max(depths[*before]);
        depths[*after] = depth;
    }

    let (mut value, mut leaves) = (Vec::new(), Scratch::empty());
    // A leaf that is shorter than a hash may stand in its parent as it is.
    let (mut short, mut spans) = (vec![None; items.len()], Vec::with_capacity(items.len()));
    for (index, item) in items.iter().enumerate() {
        value.clear();
        encode(item, &mut value);
        short[index] = (value.len() < B256::len_bytes()).then(|| value.clone());
        let start = leaves.len();
        LeafNodeRef::new(&key(index).slice(depths[index]..), &value).encode(&mut *leaves);
        spans.push(start..leaves.len());
    }
    let hashes = hash_all(spans.iter().map(|span| &leaves[span.clone()]));
    let mut builder = HashBuilder::default();
    for (key, index) in sorted {
        match &short[index] {
            Some(value) => builder.add_leaf(key, value),
            None => builder.add_branch(key.slice(..depths[index]), hashes[index], false),
        }
    }
    builder.root()
}

#[test]
fn it_agrees_with_the_library_where_keys_change_length() {
    for count in (0..300).chain([4097, 65_540]) {
        let items: Vec<_> =
            (0..count).map(|at| vec![at as u8; (at * 7 + count) % 90 + 1]).collect();
        let root = ordered_root(&items, |item, out| out.extend_from_slice(item));
        assert_eq!(root, alloy_trie::root::ordered_trie_root_encoded(&items), "{count} items");
    }
}
