//! A sealed block in memory.

use alloy_consensus::Header;
use alloy_primitives::B256;
use forewarn_types::wire::DecodeError;
use forewarn_types::{BlockEnv, ChainSpec, Key, Rules, Value, Write, free_unread, prefetch};

use crate::checksums::{self, Checksums, damaged};
use crate::contents::Contents;
use crate::frame::Frame;
use crate::gateways::Parties;
use crate::{Included, Lattice, Shares, gateways, header};

/// How many transactions ahead a pass over a block fetches. Another core has usually written them.
const AHEAD: usize = 4;

/// What the transactions before one in its block add up to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Preceding {
    pub gas_used: u64,
    pub logs: usize,
}

impl Preceding {
    pub(crate) fn each(transactions: &[Included]) -> impl Iterator<Item = Self> {
        let mut total = Self::default();
        transactions.iter().map(move |Included { outcome, .. }| {
            let before = total;
            total.gas_used += outcome.gas_used;
            total.logs += outcome.logs.len();
            before
        })
    }
}

/// What a client will see must come from the methods named `sound_…`, or from [`Self::write`]. They compare it
/// with a checksum, and panic if a bit has flipped since the block was made or decoded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    pub header: Header,
    pub hash: B256,
    /// When the leader cut the block, in milliseconds since the Unix epoch.
    pub timestamp_ms: u64,
    /// `None` for the genesis's.
    pub rules: Option<Rules>,
    pub transactions: Vec<Included>,
    /// For each transaction, the run of the gateway whose copy was applied. Empty if that is not known.
    pub gateways: Vec<u64>,
    /// Only a block that has these has a [`Trail`](crate::Trail). Any other is checked whole.
    pub shares: Option<Shares>,
    /// The block's net changes, in ascending order of key.
    pub writes: Vec<Write>,
    /// The lattice after this block. Only some blocks carry it.
    pub lattice: Option<Box<Lattice>>,
    /// The size of its encoding.
    pub encoded_bytes: usize,
    /// An archive has dropped its write set, so `writes` is empty.
    pub is_thin: bool,
    pub(crate) trail: Box<[u8]>,
    /// If it is empty, it only marks the time.
    is_idle: bool,
    preceding: Vec<Preceding>,
    checksums: Checksums,
    head_checksum: u32,
    memory_bytes: usize,
}

impl Block {
    /// Decodes a block of the chain `spec`, and checks every byte of it against its hash. Whether
    /// the hash is the chain's is for its child to say.
    pub fn decode(spec: &ChainSpec, bytes: &[u8]) -> Result<Self, DecodeError> {
        let frame = Frame::parse(bytes)?;
        let contents = Contents::decode(&frame)?;
        let header = header::build(spec, &contents, frame.digest(), &frame.link);
        let parties =
            gateways::decode(frame.gateways, contents.transactions.len(), frame.has_shares)?;
        let sums = Checksums::new(&contents.transactions, &parties.gateways, &contents.writes);
        let block = Self::assemble(
            header,
            contents,
            sums,
            parties,
            frame.is_idle,
            frame.lattice,
            bytes.len(),
        );
        if !block.hash.starts_with(&frame.hash_prefix) {
            return Err(DecodeError("a block does not match its hash"));
        }
        if block.lattice.as_ref().is_some_and(|lattice| lattice.digest() != frame.link.state_root) {
            return Err(DecodeError("a block's lattice does not match its state root"));
        }
        Ok(block)
    }

    /// The size of an encoded block's contents, which may be thousands of times its own.
    pub fn plain_bytes(bytes: &[u8]) -> Result<usize, DecodeError> {
        Ok(Frame::parse(bytes)?.plain_bytes)
    }

    /// Whether the encoded block `child` names `parent` as its parent, as far as their frames show.
    pub fn follows(child: &[u8], parent: &[u8]) -> Result<bool, DecodeError> {
        Ok(Frame::parse(child)?.link.parent_hash.starts_with(&Frame::parse(parent)?.hash_prefix))
    }

    pub(crate) fn assemble(
        header: Header,
        contents: Contents,
        checksums: Checksums,
        Parties { gateways, shares }: Parties,
        is_idle: bool,
        lattice: Option<Box<Lattice>>,
        encoded_bytes: usize,
    ) -> Self {
        let Contents { env, timestamp_ms, transactions, writes, trail, held_bytes, .. } = contents;
        let (hash, preceding) = (header.hash_slow(), Preceding::each(&transactions).collect());
        // Code sorts last.
        let codes = writes.iter().rev().take_while(|write| matches!(write.key, Key::Code(_)));
        let code_bytes =
            codes.flat_map(|write| [&write.old, &write.new]).map(|value| match value {
                Value::Code(code) => code.len(),
                _ => 0,
            });
        let memory_bytes = size_of::<Self>()
            + held_bytes
            + lattice.as_ref().map_or(0, |_| Lattice::BYTES)
            + transactions.capacity() * (size_of::<Included>() + size_of::<Preceding>())
            + size_of_val(&*gateways)
            + shares.as_ref().map_or(0, |shares| shares.checkers.len())
            + trail.len()
            + checksums.memory_bytes()
            + writes.capacity() * size_of::<Write>()
            + code_bytes.sum::<usize>();
        Self {
            head_checksum: checksums::of_head(&header, &hash, timestamp_ms, env.rules),
            checksums,
            hash,
            header,
            timestamp_ms,
            rules: env.rules,
            transactions,
            gateways,
            shares,
            writes,
            trail,
            lattice,
            encoded_bytes,
            is_thin: false,
            is_idle,
            preceding,
            memory_bytes,
        }
    }

    pub fn number(&self) -> u64 {
        self.header.number
    }

    /// What its transactions saw of it.
    pub fn env(&self) -> BlockEnv {
        BlockEnv { number: self.header.number, timestamp: self.header.timestamp, rules: self.rules }
    }

    /// The totals before transaction `index`, which its receipt needs.
    pub fn preceding(&self, index: usize) -> Preceding {
        self.preceding[index]
    }

    /// What this block did to `key`, if anything.
    pub fn write(&self, key: &Key) -> Option<&Write> {
        match self.writes.binary_search_by(|write| write.key.cmp(key)) {
            Ok(index) => Some(self.sound_write(index)),
            Err(gap) => {
                // A search that a damaged key misled ends beside that key.
                let beside = gap.saturating_sub(1)..self.writes.len().min(gap + 1);
                beside.for_each(|index| _ = self.sound_write(index));
                None
            }
        }
    }

    /// For its header, hash, time and rules.
    pub fn sound_head(&self) -> &Self {
        let Self { header, hash, timestamp_ms, rules, .. } = self;
        self.compare(checksums::of_head(header, hash, *timestamp_ms, *rules), self.head_checksum);
        self
    }

    /// Covers its gateway and what is [`Self::preceding`] too.
    #[inline]
    pub fn sound_transaction(&self, index: usize) -> &Included {
        let it = &self.transactions[index];
        let now = checksums::of_transaction(it, self.preceding[index], self.gateways.get(index));
        self.compare(now, self.checksums.transactions[index]);
        it
    }

    pub fn sound_transactions(&self) -> impl ExactSizeIterator<Item = &Included> + Clone {
        (0..self.checksums.transactions.len()).map(|index| {
            self.transactions.get(index + 2 * AHEAD).inspect(|it| prefetch(*it));
            self.transactions.get(index + AHEAD).inspect(|it| it.prefetch_bytes());
            self.sound_transaction(index)
        })
    }

    pub fn sound_writes(&self) -> impl Iterator<Item = &Write> {
        (0..self.checksums.writes.len()).map(|index| {
            self.writes.get(index + 4 * AHEAD).inspect(|it| prefetch(*it));
            self.sound_write(index)
        })
    }

    #[inline]
    fn sound_write(&self, index: usize) -> &Write {
        let write = &self.writes[index];
        self.compare(checksums::of_write(write), self.checksums.writes[index]);
        write
    }

    #[inline]
    fn compare(&self, now: u32, at_first: u32) {
        if now != at_first {
            damaged(self.number())
        }
    }

    /// A block with nothing in it but a lattice sets the state root to that, which a scan gave,
    /// whatever its parent's root was. The genesis looks the same, but has no parent to correct.
    /// So may an idle block, but its frame says what it is.
    pub fn correction(&self) -> Option<&Lattice> {
        let is_empty = self.transactions.is_empty() && self.writes.is_empty();
        self.lattice.as_deref().filter(|_| is_empty && !self.is_idle && self.number() > 0)
    }

    /// Frees it without reading each write, which by now is far from the processor.
    pub fn discard(mut self) {
        // Code sorts last, and no other value owns anything.
        while self.writes.pop_if(|write| matches!(write.key, Key::Code(_))).is_some() {}
        free_unread(self.writes);
    }

    /// About how much memory it keeps alive.
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }
}
