//! A block's transactions in memory.
//!
//! Their raw bytes and logs lie end to end in one allocation. A block is kept for seconds, so small
//! allocations would be cold when freed, and would scatter every short-lived object among them.
//!
//! ```text
//! log   address, byte count of topics, u32 length of data, the topics, the data
//! ```

use std::fmt;

use alloy_primitives::{Address, B256, Log};
use bytes::Bytes;
use forewarn_types::{Outcome, prefetch};

use crate::scratch::Scratch;

/// A transaction that has its place in a block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Included<L = Logs> {
    /// The EIP-2718 encoding.
    pub raw: Bytes,
    pub hash: B256,
    pub sender: Address,
    pub outcome: Outcome<L>,
}

/// A transaction as execution leaves it.
pub type Unsealed = Included<Vec<Log>>;

impl Included {
    /// Starts fetching its raw bytes and its logs, or their starts.
    #[inline]
    pub fn prefetch_bytes(&self) {
        prefetch_start(&self.outcome.logs.bytes);
        prefetch_start(&self.raw);
    }

    pub fn to_unsealed(&self) -> Unsealed {
        let Outcome { success, gas_used, ref logs } = self.outcome;
        let owned = |log: LogRef| {
            Log::new_unchecked(*log.address, log.topics.to_vec(), log.data.to_vec().into())
        };
        let outcome = Outcome { success, gas_used, logs: logs.iter().map(owned).collect() };
        Included { raw: self.raw.clone(), hash: self.hash, sender: self.sender, outcome }
    }
}

/// One transaction's logs.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Logs {
    count: usize,
    bytes: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogRef<'a> {
    pub address: &'a Address,
    pub topics: &'a [B256],
    pub data: &'a [u8],
}

const HEAD_BYTES: usize = Address::len_bytes() + 1 + size_of::<u32>();

impl Logs {
    pub fn len(&self) -> usize {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = LogRef<'_>> + Clone {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let (head, later) = rest.split_first_chunk::<HEAD_BYTES>()?;
            let [ref address @ .., topics, a, b, c, d] = *head;
            let (topics, later) = later.split_at(usize::from(topics) * B256::len_bytes());
            let data;
            (data, rest) = later.split_at(u32::from_le_bytes([a, b, c, d]) as usize);
            let topics: *const [[u8; 32]] = topics.as_chunks().0;
            // SAFETY: a `B256` is a transparent wrapper of 32 bytes.
            let topics = unsafe { &*(topics as *const [B256]) };
            Some(LogRef { address: address.into(), topics, data })
        })
    }
}

impl fmt::Debug for Logs {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

#[inline]
fn prefetch_start(bytes: &[u8]) {
    /// Past this, the processor notices a run of reads by itself.
    const START_BYTES: usize = 512;
    prefetch(&bytes[..bytes.len().min(START_BYTES)]);
}

/// Lays transactions out, each after its logs.
pub(crate) struct Gatherer {
    bytes: Scratch,
    transactions: Vec<Included>,
    /// Where each one's logs end, and then its raw bytes.
    ends: Vec<[usize; 2]>,
    logs: usize,
}

impl Gatherer {
    pub fn with_capacity(count: usize) -> Self {
        let (transactions, ends) = (Vec::with_capacity(count), Vec::with_capacity(count));
        Self { bytes: Scratch::empty(), transactions, ends, logs: 0 }
    }

    #[inline]
    pub fn push_log(&mut self, LogRef { address, topics, data }: LogRef) {
        let count = u8::try_from(topics.len()).expect("a log has at most four topics");
        let length = u32::try_from(data.len()).expect("a block is smaller");
        self.bytes.extend_from_slice(address.as_slice());
        self.bytes.push(count);
        self.bytes.extend_from_slice(&length.to_le_bytes());
        topics.iter().for_each(|topic| self.bytes.extend_from_slice(topic.as_slice()));
        self.bytes.extend_from_slice(data);
        self.logs += 1;
    }

    /// Its logs are those pushed since the last transaction.
    #[inline]
    pub fn push(&mut self, raw: &[u8], hash: B256, sender: Address, success: bool, gas_used: u64) {
        self.ends.push([self.bytes.len(), self.bytes.len() + raw.len()]);
        self.bytes.extend_from_slice(raw);
        let logs = Logs { count: std::mem::take(&mut self.logs), bytes: Bytes::new() };
        let outcome = Outcome { success, gas_used, logs };
        self.transactions.push(Included { raw: Bytes::new(), hash, sender, outcome });
    }

    /// Also returns the size of the allocation that they share.
    pub fn finish(mut self) -> (Vec<Included>, usize) {
        let (bytes, mut start) = (Bytes::copy_from_slice(&self.bytes), 0);
        for (included, [middle, end]) in self.transactions.iter_mut().zip(self.ends) {
            included.outcome.logs.bytes = bytes.slice(start..middle);
            (included.raw, start) = (bytes.slice(middle..end), end);
        }
        (self.transactions, bytes.len())
    }

    /// Other cores made each transaction, in half a dozen allocations. They are fetched a group and
    /// a level at a time, so that their misses overlap.
    pub fn of(transactions: &[Unsealed]) -> Self {
        const GROUP: usize = 16;
        let mut gatherer = Self::with_capacity(transactions.len());
        for group in transactions.chunks(GROUP) {
            let first_logs = || group.iter().flat_map(|it| it.outcome.logs.iter().take(GROUP));
            first_logs().for_each(prefetch);
            group.iter().for_each(|included| prefetch_start(&included.raw));
            first_logs().for_each(|log| {
                prefetch(log.topics());
                prefetch_start(&log.data.data);
            });
            for Included { raw, hash, sender, outcome } in group {
                for Log { address, data } in &outcome.logs {
                    gatherer.push_log(LogRef { address, topics: data.topics(), data: &data.data });
                }
                gatherer.push(raw, *hash, *sender, outcome.success, outcome.gas_used);
            }
        }
        gatherer
    }
}
