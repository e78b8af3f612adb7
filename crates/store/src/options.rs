//! The store's limits, and how its memory is shared out.
//!
//! The indexes come first. Of what they leave when the store opens:
//!
//! ```text
//! 1/3   the chunks that merges read and write; in what is left, three write buffers (one active,
//!       two waiting for the disk)
//! 2/3   the directory of flushed runs, the oldest run's larger chunks and the indexes' growth, then filters in what is left
//! ```

use crate::fences::Fences;
use crate::page::BLOCK_BYTES;

/// Full write buffers that may wait for the disk. With one more, `apply` blocks.
pub(crate) const FROZEN_MAX: usize = 2;

/// A buffer is flushed after this many log entries however small, since each is replayed after
/// a crash.
pub(crate) const BUFFER_APPLIES_MAX: usize = 16_384;

/// About 300,000 writes, or a second of a burst.
pub(crate) const BUFFER_BYTES_MAX: usize = 28 << 20;

/// Merges at once.
pub(crate) const MERGES_MAX: usize = 4;

/// The chunks that a merge's inputs and its batch share. Its output has one more.
pub(crate) const INPUT_CHUNKS: usize = 4;

/// The most that rewrite the oldest run.
pub(crate) const BULK_THREADS: usize = 3;

/// A look-up then reads 128 KiB.
const STRIDE_MAX: usize = 32;

#[derive(Clone, Debug)]
pub struct Options {
    /// Write buffers, indexes, filters and merge buffers together. Only three things can exceed
    /// it: a block larger than a write buffer, the indexes of a state of over 8,000 times this,
    /// and under 4 MiB the merges' 80 KiB each.
    pub memory_bytes: usize,
    /// The size at which a merge starts a new file, and frees the input that it has passed.
    pub part_bytes: u64,
    /// It merges as a store would whose state and memory were so many times larger. Only for the benchmark that ages
    /// one in minutes (journal/ageing-benchmark.md), since its chunks keep their full size, and so exceed its memory.
    pub shrunk_by: usize,
}

impl Default for Options {
    fn default() -> Self {
        Self { memory_bytes: 256 << 20, part_bytes: 64 << 20, shrunk_by: 1 }
    }
}

impl Options {
    /// The largest state whose index is kept whole, in half of the memory. Past it, reads grow longer.
    pub fn state_bytes_max(&self) -> u64 {
        (self.memory_bytes / 2 / size_of::<u32>()) as u64 * BLOCK_BYTES as u64
    }

    /// For the fences of a state of this size.
    pub(crate) fn stride(&self, state_bytes: u64) -> usize {
        match state_bytes <= self.state_bytes_max() {
            true => 1,
            false => Fences::stride(state_bytes, self.memory_bytes / 3).min(STRIDE_MAX),
        }
    }
}

/// The shares of [`Options::memory_bytes`].
pub(crate) struct Budget {
    /// At the full size.
    pub options: Options,
    /// For buffers and chunks.
    writing_bytes: usize,
}

impl Budget {
    pub fn new(options: Options, index_bytes: u64) -> Self {
        let options = Options { memory_bytes: options.memory_bytes * options.shrunk_by, ..options };
        let index_bytes = (index_bytes as usize * options.shrunk_by).min(options.memory_bytes / 2);
        Self { writing_bytes: (options.memory_bytes - index_bytes) / 3, options }
    }

    /// How much smaller than at the full size a buffer is. Less than a few blocks' worth would not fill evenly.
    pub fn buffers_shrunk_by(&self) -> usize {
        self.options.shrunk_by.min(128)
    }

    pub fn buffer_bytes(&self) -> usize {
        let chunks = MERGES_MAX * (INPUT_CHUNKS + 1) * self.chunk_bytes();
        let room = self.writing_bytes - chunks.min(self.writing_bytes / 3);
        (room / (1 + FROZEN_MAX)).clamp(BLOCK_BYTES, BUFFER_BYTES_MAX) / self.buffers_shrunk_by()
    }

    /// About twelve cells for each key of a flush.
    pub fn directory_bytes(&self) -> usize {
        self.buffer_bytes() / 4
    }

    /// The size of a sequential read or write.
    pub fn chunk_bytes(&self) -> usize {
        (self.writing_bytes / 64 / BLOCK_BYTES).clamp(4, 128) * BLOCK_BYTES
    }

    /// The same for the merge that rewrites the oldest run, which mostly waits for the disk.
    pub fn bulk_chunk_bytes(&self) -> usize {
        (self.options.memory_bytes / 96 / BLOCK_BYTES).clamp(4, 512) * BLOCK_BYTES
    }

    /// The least size of a large merge's parts. A part's filter is built whole, so it must be small
    /// beside memory.
    pub fn merged_part_bytes(&self) -> u64 {
        let bytes = self.options.part_bytes.min(self.options.memory_bytes.max(16 << 20) as u64);
        // Each part costs a save, which takes as long at any size.
        bytes / self.options.shrunk_by.min(4) as u64
    }

    pub fn filter_bytes(&self, index_bytes: u64) -> u64 {
        let bulk_bytes =
            BULK_THREADS * INPUT_CHUNKS * (self.bulk_chunk_bytes() - self.chunk_bytes());
        let rest = self.options.memory_bytes - self.writing_bytes - bulk_bytes;
        // With no filters, a cold key would take a read from every run.
        let shrunk_by = self.options.shrunk_by as u64;
        let index_bytes = (index_bytes * shrunk_by).min(self.options.memory_bytes as u64 / 2);
        let directory_bytes = (self.directory_bytes() * self.buffers_shrunk_by()) as u64;
        (rest as u64).saturating_sub(directory_bytes + index_bytes) / shrunk_by
    }
}
