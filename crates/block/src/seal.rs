//! Making blocks: a [`Body`] is the work that needs no parent, and [`Tip::seal`] is the rest.

use std::sync::Arc;

use alloy_consensus::Header;
use alloy_primitives::B256;
use bytes::Bytes;
use forewarn_types::{BlockEnv, ChainSpec, Write};

use crate::changes::History;
use crate::checksums::Checksums;
use crate::contents::Contents;
use crate::frame::{Link, Packed};
use crate::gateways::Parties;
use crate::included::Gatherer;
use crate::order::sorted;
use crate::scratch::Scratch;
use crate::{
    Alone, Block, Changes, Hands, Included, Lattice, Roots, Shares, Unsealed, header, trail,
};

/// Followers keep no lattice, so a new leader rebuilds it from the last block that carried one. A
/// block carries it once this many writes, or blocks, have passed: about 8 ms of hashing.
const LATTICE_GAP_WRITES: usize = 8192;
const LATTICE_GAP_BLOCKS: u64 = 128;

/// A block but for its place in the chain.
pub struct Body {
    contents: Contents,
    checksums: Checksums,
    parties: Parties,
    packed: Packed,
    change: Box<Lattice>,
}

#[derive(Default)]
struct Parts {
    transactions: Vec<Unsealed>,
    /// The write set, in order.
    writes: Vec<Write>,
    trail: Box<[u8]>,
    parties: Parties,
    /// If the block is empty, it is no correction.
    is_idle: bool,
}

impl Body {
    /// A block with no gateways, shares or trail. `writes` holds each key at most once, in any order.
    /// Those that change nothing are dropped.
    pub fn new(
        env: BlockEnv,
        timestamp_ms: u64,
        transactions: Vec<Unsealed>,
        writes: Vec<Write>,
    ) -> Self {
        let is_idle = transactions.is_empty() && writes.is_empty();
        let writes = sorted(&writes);
        Self::build(
            env,
            timestamp_ms,
            Parts { transactions, writes, is_idle, ..Parts::default() },
            &Alone,
        )
    }

    /// A block as a leader makes it, which can be checked in shares.
    pub fn shared(
        env: BlockEnv,
        timestamp_ms: u64,
        transactions: Vec<Unsealed>,
        gateways: Vec<u64>,
        shares: Shares,
        changes: Changes,
        hands: &impl Hands,
    ) -> Self {
        assert!(gateways.len() == transactions.len() && gateways.len() == shares.checkers.len());
        let history = History::of(&changes);
        let (writes, places) = history.write_set();
        let trail = trail::encode(&history, places.split_at(writes.len()));
        let parties = Parties { gateways, shares: Some(shares) };
        changes.discard(&writes);
        let parts = Parts { transactions, writes, trail, parties, is_idle: true };
        Self::build(env, timestamp_ms, parts, hands)
    }

    fn build(env: BlockEnv, timestamp_ms: u64, parts: Parts, hands: &impl Hands) -> Self {
        let Parts { transactions, writes, trail, parties, is_idle } = parts;
        let hash_writes = || {
            let mut change = Box::<Lattice>::default();
            change.apply(&writes);
            change
        };
        let pack = || {
            let (transactions, held_bytes) = Gatherer::of(&transactions).finish();
            let (roots, plain) = encode(env, timestamp_ms, &transactions, &writes, &trail, hands);
            (transactions, held_bytes, roots, Packed::new(&plain, env.rules, &parties, is_idle))
        };
        let (change, (transactions, held_bytes, roots, packed)) = hands.both(hash_writes, pack);
        let checksums = Checksums::new(&transactions, &parties.gateways, &writes);
        let contents =
            Contents { env, timestamp_ms, roots, transactions, writes, trail, held_bytes };
        Self { contents, checksums, parties, packed, change }
    }

    pub fn number(&self) -> u64 {
        self.contents.env.number
    }
}

/// The roots come first in the contents, but are filled in last, so that encoding need not wait.
fn encode(
    env: BlockEnv,
    timestamp_ms: u64,
    transactions: &[Included],
    writes: &[Write],
    trail: &[u8],
    hands: &impl Hands,
) -> (Roots, Scratch) {
    let mut plain = Scratch::empty();
    let ((receipts, bloom), root) = hands.both(
        || Roots::of_receipts(transactions),
        || {
            plain.extend(Contents::encode_head(env, timestamp_ms, &Roots::default()));
            Contents::encode_rest(&mut plain, transactions, writes);
            plain.extend_from_slice(trail);
            Roots::of_transactions(transactions)
        },
    );
    let roots = Roots { transactions: root, receipts, bloom };
    let head = Contents::encode_head(env, timestamp_ms, &roots);
    plain[..head.len()].copy_from_slice(&head);
    (roots, plain)
}

/// The newest block of a chain that is being extended.
#[derive(Clone, Debug)]
pub struct Tip {
    pub header: Header,
    pub hash: B256,
    pub timestamp_ms: u64,
    pub lattice: Lattice,
    spec: ChainSpec,
    /// Since a block last carried the lattice.
    gap_writes: usize,
    gap_blocks: u64,
}

impl Tip {
    /// `lattice` is the lattice after `block`.
    pub fn new(spec: &ChainSpec, block: &Block, lattice: Lattice) -> Self {
        assert_eq!(lattice.digest(), block.header.state_root, "the lattice is not the block's");
        Self::after(spec, block, lattice)
    }

    fn after(spec: &ChainSpec, block: &Block, lattice: Lattice) -> Self {
        Self {
            header: block.header.clone(),
            hash: block.hash,
            timestamp_ms: block.timestamp_ms,
            lattice,
            spec: spec.clone(),
            gap_writes: 0,
            // How long ago a block carried it is not known here, so the next one does.
            gap_blocks: if block.lattice.is_some() { 0 } else { LATTICE_GAP_BLOCKS },
        }
    }

    /// Makes `body` the next block, and returns it with its encoding.
    pub fn seal(&mut self, body: Body) -> (Arc<Block>, Bytes) {
        assert_eq!(body.number(), self.header.number + 1, "bodies are sealed in order");
        let Body { contents, checksums, parties, packed, change } = body;
        self.lattice.merge(&change);
        self.gap_writes += contents.writes.len();
        self.gap_blocks += 1;
        let due = self.gap_writes >= LATTICE_GAP_WRITES || self.gap_blocks >= LATTICE_GAP_BLOCKS;
        if due {
            (self.gap_writes, self.gap_blocks) = (0, 0);
        }
        let carried = due.then(|| Box::new(self.lattice.clone()));

        let link = Link { parent_hash: self.hash, state_root: self.lattice.digest() };
        self.header = header::build(&self.spec, &contents, packed.digest, &link);
        let encoded_bytes = packed.finished_bytes(carried.as_deref());
        let block = Block::assemble(
            self.header.clone(),
            contents,
            checksums,
            parties,
            packed.is_idle,
            carried,
            encoded_bytes,
        );
        (self.hash, self.timestamp_ms) = (block.hash, block.timestamp_ms);
        let bytes = packed.finish(&link, &block.hash, block.lattice.as_deref());
        (Arc::new(block), bytes)
    }
}

/// The child of `parent` whose [`Block::correction`] is `lattice`, encoded.
pub fn seal_correction(spec: &ChainSpec, parent: &Block, lattice: Lattice) -> Bytes {
    let env = BlockEnv { number: parent.number() + 1, ..parent.env() };
    let mut tip = Tip { gap_blocks: LATTICE_GAP_BLOCKS, ..Tip::after(spec, parent, lattice) };
    tip.seal(Body::build(env, parent.timestamp_ms, Parts::default(), &Alone)).1
}
