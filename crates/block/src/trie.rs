//! The root of Ethereum's trie of a list, built from the leaves up, so that each level is hashed side by side.

use alloy_primitives::{B256, keccak256};
use alloy_rlp::{EMPTY_LIST_CODE, EMPTY_STRING_CODE, Encodable};
use forewarn_keccak::hash_all;

use crate::rlp::{put_header, put_string};
use crate::scratch::Scratch;

/// Leaves are hashed once they fill this, while they are still in the processor's first cache.
const GROUP_BYTES: usize = 16 << 10;

/// The RLP encoding of an index, from the highest byte on. None is the start of another.
#[derive(Clone, Copy)]
struct Path {
    nibbles: u64,
    length: u32,
}

impl Path {
    fn of(index: usize) -> Self {
        let (index, digits) = (index as u64, (usize::BITS - index.leading_zeros()).div_ceil(8));
        let (encoded, bytes) = match index {
            1..0x80 => (index, 1),
            _ => (u64::from(0x80 + digits) << (8 * digits) | index, 1 + digits),
        };
        Self { nibbles: encoded << (64 - 8 * bytes), length: 2 * bytes }
    }

    fn nibble(self, at: u32) -> u8 {
        (self.nibbles << (4 * at) >> 60) as u8
    }

    /// The depth of the branch where the two part.
    fn parting(self, other: Self) -> u32 {
        (self.nibbles ^ other.nibbles).leading_zeros() / 4
    }

    /// Starts a leaf or an extension for these of its nibbles, whose other item has `other_bytes`.
    fn put_pair(self, out: &mut Vec<u8>, [from, to]: [u32; 2], other_bytes: usize) {
        let (is_leaf, odd) = (to == self.length, (to - from) % 2);
        let mut compact = [0; 9];
        compact[0] = u8::from(is_leaf) << 5 | if odd == 1 { 1 << 4 | self.nibble(from) } else { 0 };
        compact[1..].copy_from_slice(&(self.nibbles << (4 * (from + odd))).to_be_bytes());
        let compact = &compact[..1 + (to - from) as usize / 2];
        put_header(out, EMPTY_LIST_CODE, compact.length() + other_bytes);
        put_string(out, compact);
    }
}

/// A finished subtree.
#[derive(Clone, Copy)]
struct Node {
    /// Of any of its leaves.
    path: Path,
    /// As its parent holds it: the RLP of its hash, or itself if that is shorter.
    held: [u8; 33],
    held_bytes: u8,
}

impl Node {
    fn new(path: Path, encoded: &[u8], hash: B256) -> Self {
        let mut node = Self { path, held: [EMPTY_STRING_CODE + 32; 33], held_bytes: 33 };
        node.held[1..].copy_from_slice(hash.as_slice());
        if encoded.len() < B256::len_bytes() {
            node.held[..encoded.len()].copy_from_slice(encoded);
            node.held_bytes = encoded.len() as u8;
        }
        node
    }

    fn held(&self) -> &[u8] {
        &self.held[..self.held_bytes.into()]
    }
}

/// Encoded nodes that wait to be hashed together, each with where it ends.
struct Unhashed(Scratch, Vec<(Path, usize)>);

impl Unhashed {
    fn hash_into(&mut self, nodes: &mut Vec<Node>) {
        let Self(bytes, ends) = self;
        let starts = [0].into_iter().chain(ends.iter().map(|(_, end)| *end));
        let encoded = starts.zip(&*ends).map(|(start, (path, end))| (*path, &bytes[start..*end]));
        let hashes = hash_all(encoded.clone().map(|(_, bytes)| bytes));
        nodes.extend(encoded.zip(hashes).map(|((path, bytes), hash)| Node::new(path, bytes, hash)));
        bytes.clear();
        ends.clear();
    }
}

/// A node hangs just below the deepest branch that it shares with a neighbour.
fn depth_among(path: Path, neighbours: [Option<Path>; 2]) -> u32 {
    neighbours.into_iter().flatten().map(|other| path.parting(other) + 1).max().unwrap_or(0)
}

/// `encode` is called for each item in turn, and writes its value.
pub(crate) fn ordered_root<T>(items: &[T], mut encode: impl FnMut(&T, &mut Vec<u8>)) -> B256 {
    let Some(last) = items.len().checked_sub(1) else { return keccak256([EMPTY_STRING_CODE]) };
    // In the order of paths, the first item comes after the 128th.
    let firsts_place = last.min(0x7f);
    let mut indexes = Vec::from_iter(0..items.len());
    let mut places = indexes.clone();
    indexes[..=firsts_place].rotate_left(1);
    places[..=firsts_place].rotate_right(1);

    let (mut value, mut unhashed) = (Vec::new(), Unhashed(Scratch::empty(), Vec::new()));
    let mut nodes = Vec::with_capacity(items.len());
    for (index, (item, place)) in items.iter().zip(places).enumerate() {
        let at = |place: usize| indexes.get(place).copied().map(Path::of);
        let path = Path::of(index);
        let depth = depth_among(path, [at(place.wrapping_sub(1)), at(place + 1)]);
        value.clear();
        encode(item, &mut value);
        path.put_pair(&mut unhashed.0, [depth, path.length], value[..].length());
        put_string(&mut unhashed.0, &value);
        unhashed.1.push((path, unhashed.0.len()));
        if index == last || unhashed.0.len() >= GROUP_BYTES && unhashed.1.len().is_multiple_of(32) {
            unhashed.hash_into(&mut nodes);
        }
    }
    nodes[..=firsts_place].rotate_left(1);
    while let Some(depth) = nodes.array_windows().map(|[a, b]| a.path.parting(b.path)).max() {
        nodes = join(&nodes, depth, &mut unhashed);
    }
    B256::try_from(&nodes[0].held()[1..]).unwrap_or_else(|_| keccak256(nodes[0].held()))
}

/// Replaces the children of each branch at `depth`, which is the deepest that is left, with that branch.
fn join(nodes: &[Node], depth: u32, unhashed: &mut Unhashed) -> Vec<Node> {
    let families = Vec::from_iter(nodes.chunk_by(|a, b| a.path.parting(b.path) == depth));
    for children in families.iter().filter(|children| children.len() > 1) {
        let out = &mut *unhashed.0;
        let held_bytes: usize = children.iter().map(|child| child.held().len()).sum();
        put_header(out, EMPTY_LIST_CODE, held_bytes + 17 - children.len());
        let mut rest = children.iter().peekable();
        for nibble in 0..17 {
            let child = rest.next_if(|child| child.path.nibble(depth) == nibble);
            out.extend_from_slice(child.map_or(&[EMPTY_STRING_CODE], Node::held));
        }
        unhashed.1.push((children[0].path, out.len()));
    }
    let mut branches = Vec::new();
    unhashed.hash_into(&mut branches);
    let mut branches = branches.into_iter();
    let join = |(place, children): (usize, &&[Node])| {
        let Some(branch) = (children.len() > 1).then(|| branches.next()).flatten() else {
            return children[0];
        };
        let at = |place: usize| families.get(place).map(|nodes| nodes[0].path);
        let from = depth_among(branch.path, [at(place.wrapping_sub(1)), at(place + 1)]);
        if from == depth {
            return branch;
        }
        let mut extension = Vec::new();
        branch.path.put_pair(&mut extension, [from, depth], branch.held().len());
        extension.extend_from_slice(branch.held());
        Node::new(branch.path, &extension, keccak256(&extension))
    };
    families.iter().enumerate().map(join).collect()
}

#[test]
fn it_agrees_with_the_library_where_keys_change_length() {
    for count in (0..300).chain([4097, 65_540]) {
        for longest in [1, 90] {
            let items: Vec<_> =
                (0..count).map(|at| vec![at as u8; (at * 7 + count) % longest + 1]).collect();
            let root = ordered_root(&items, |item, out| out.extend_from_slice(item));
            assert_eq!(root, alloy_trie::root::ordered_trie_root_encoded(&items), "{count} items");
        }
    }
}
