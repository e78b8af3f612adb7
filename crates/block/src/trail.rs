//! A block's trail: which transactions wrote each key, and the values that they left on the way.
//!
//! With it and the state before the block, any one transaction can be executed and judged without
//! the others. A block keeps it encoded, and only a checker unfolds it into a [`Trail`].
//!
//! ```text
//! trail    writers, for each write of the write set, in its order
//!          list of the keys that were written and ended as they began: key, value, writers
//! writers  varint (the last writer's index) << 1 | (whether an earlier one follows)
//!          for each earlier one, latest first:
//!            varint (transactions between it and the next writer) << 3 | form << 1 | (the same flag)
//!            the value that it left, in that form of old value, against the next writer's (see `writes`)
//! ```

use std::ops::Range;

use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};
use forewarn_types::{Key, Value, Write, prefetch};

use crate::Block;
use crate::changes::History;
use crate::writes::{fits, put_old, read_old};

/// The places are those of the write set, in its order, and those of the other keys.
pub(crate) fn encode(history: &History, (changed, restored): (&[u32], &[u32])) -> Box<[u8]> {
    let mut out = Vec::with_capacity(6 * (changed.len() + restored.len()));
    changed.iter().for_each(|place| put_writers(&mut out, history, *place));
    let mut restored = Vec::from_iter(restored.iter().map(|place| (history.net(*place), *place)));
    restored.sort_unstable_by_key(|(write, _)| write.key);
    put_varint(&mut out, restored.len() as u64);
    for (write, place) in restored {
        write.key.encode(&mut out);
        write.new.encode(&mut out);
        put_writers(&mut out, history, place);
    }
    out.into()
}

fn put_writers(out: &mut Vec<u8>, history: &History, place: u32) {
    let mut earlier = history.writers(place).peekable();
    let mut next @ (last, _) = earlier.next().expect("each key has a writer");
    put_varint(out, u64::from(last) << 1 | u64::from(earlier.peek().is_some()));
    while let Some((writer, value)) = earlier.next() {
        let form_at = out.len();
        put_varint(out, u64::from(next.0 - writer - 1) << 3 | u64::from(earlier.peek().is_some()));
        let form = put_old(out, value, next.1);
        out[form_at] |= form << 1;
        next = (writer, value);
    }
}

/// What a block claims of each transaction's writes. A key is named by its *place*: its index in
/// [`Block::writes`], or one past those if it ended as it began.
///
/// Every method takes the block that it was unfolded from.
pub struct Trail {
    /// In ascending order of key.
    restored: Vec<Write>,
    /// For each place, where its writers begin, and then where the last one's end.
    starts: Vec<u32>,
    /// Each key's, latest first.
    writers: Vec<u32>,
    /// What each of those left, but for each key's last.
    between: Vec<Value>,
    /// For each transaction, where its places begin, and then where the last one's end.
    written_starts: Vec<u32>,
    written: Vec<u32>,
}

impl Trail {
    /// A block's hash covers its trail, but [`Block::decode`] does not look into it. So an error
    /// here is its maker's.
    pub fn unfold(block: &Block) -> Result<Self, DecodeError> {
        Self::decode(block, &block.trail)
    }

    /// Reads `bytes` as the trail of `block`.
    pub fn decode(block: &Block, bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let (keys, transactions) = (block.writes.len(), block.transactions.len());
        let mut trail = Self {
            restored: Vec::new(),
            starts: Vec::with_capacity(keys + 1),
            writers: Vec::with_capacity(2 * keys),
            between: Vec::with_capacity(keys),
            written_starts: vec![0; transactions + 1],
            written: Vec::new(),
        };
        for write in &block.writes {
            trail.read_writers(&mut reader, write, transactions)?;
        }
        for _ in 0..reader.count()? {
            let (key, new): (Key, Value) = (reader.read()?, reader.read()?);
            let is_next = trail.restored.last().is_none_or(|last| last.key < key);
            if !is_next || !fits(&key, &new) || block.write(&key).is_some() {
                return Err(DecodeError("a trail lists a key out of place"));
            }
            let write = Write { key, old: new.clone(), new };
            trail.read_writers(&mut reader, &write, transactions)?;
            trail.restored.push(write);
        }
        reader.finish()?;
        trail.starts.push(trail.writers.len() as u32);
        trail.list_by_transaction();
        Ok(trail)
    }

    fn read_writers(
        &mut self,
        reader: &mut Reader,
        write: &Write,
        transactions: usize,
    ) -> Result<(), DecodeError> {
        const STRAY: DecodeError = DecodeError("a trail names a writer that its block lacks");
        self.starts.push(self.writers.len() as u32);
        let (mut code, first_between) = (reader.varint()?, self.between.len());
        let mut writer = Some(code >> 1).filter(|it| *it < transactions as u64).ok_or(STRAY)?;
        self.writers.push(writer as u32);
        while code & 1 == 1 {
            code = reader.varint()?;
            writer = writer.checked_sub((code >> 3) + 1).ok_or(STRAY)?;
            let next = self.between[first_between..].last().unwrap_or(&write.new);
            let mut value = Value::Absent;
            read_old(reader, (code >> 1) as u8 & 3, next, &mut value)?;
            if !fits(&write.key, &value) {
                return Err(DecodeError("a value is of the wrong kind for its key"));
            }
            self.writers.push(writer as u32);
            self.between.push(value);
        }
        Ok(())
    }

    /// A counting sort.
    fn list_by_transaction(&mut self) {
        self.writers.iter().for_each(|writer| self.written_starts[*writer as usize] += 1);
        let mut end = 0;
        for count in &mut self.written_starts {
            end += *count;
            *count = end;
        }
        self.written = vec![0; self.writers.len()];
        for place in (0..self.starts.len() - 1).rev() {
            for step in self.steps(place) {
                let start = &mut self.written_starts[self.writers[step] as usize];
                *start -= 1;
                self.written[*start as usize] = place as u32;
            }
        }
    }

    fn steps(&self, place: usize) -> Range<usize> {
        self.starts[place] as usize..self.starts[place + 1] as usize
    }

    /// Starts fetching what [`Self::prefetch_writers`] reads.
    #[inline]
    pub fn prefetch_place(&self, place: usize) {
        prefetch(&self.starts[place..place + 2]);
    }

    /// Starts fetching what [`Self::left_before`] reads first.
    #[inline]
    pub fn prefetch_writers(&self, place: usize) {
        let steps = self.steps(place);
        prefetch(&self.writers[steps.start.midpoint(steps.end)]);
    }

    /// The place of a key that was written, but is not in the write set.
    #[inline]
    pub fn place_of_restored(&self, block: &Block, key: &Key) -> Option<usize> {
        Some(block.writes.len() + self.restored.binary_search_by(|it| it.key.cmp(key)).ok()?)
    }

    /// What the whole block did to the key at `place`.
    #[inline]
    pub fn net<'a>(&'a self, block: &'a Block, place: usize) -> &'a Write {
        block.writes.get(place).unwrap_or_else(|| &self.restored[place - block.writes.len()])
    }

    /// What the last of the transactions before this one to write the key left, if any did.
    #[inline]
    pub fn left_before<'a>(
        &'a self,
        block: &'a Block,
        place: usize,
        transaction: usize,
    ) -> Option<&'a Value> {
        let steps = self.steps(place);
        match self.writers[steps.clone()].partition_point(|it| *it as usize >= transaction) {
            0 => Some(&self.net(block, place).new),
            later if later == steps.len() => None,
            later => Some(&self.between[steps.start - place + later - 1]),
        }
    }

    /// The places of the keys that a transaction wrote, in ascending order.
    #[inline]
    pub fn written_by(&self, transaction: usize) -> impl Iterator<Item = usize> {
        let [start, end] = [0, 1].map(|next| self.written_starts[transaction + next] as usize);
        self.written[start..end].iter().map(|place| *place as usize)
    }

    /// A transaction's net changes in ascending order of key, as its execution should give them.
    pub fn writes_of(&self, block: &Block, transaction: usize) -> Vec<Write> {
        let mut writes = Vec::from_iter(self.written_by(transaction).map(|place| {
            let net = self.net(block, place);
            let before = |it| self.left_before(block, place, it).unwrap_or(&net.old).clone();
            Write { key: net.key, old: before(transaction), new: before(transaction + 1) }
        }));
        if !self.restored.is_empty() {
            writes.sort_unstable_by_key(|write| write.key);
        }
        writes
    }
}
