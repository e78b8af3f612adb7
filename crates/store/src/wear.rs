//! Counts what the store writes to its disk.

use metrics::counter;

#[derive(Clone, Copy)]
pub enum Work {
    Flush,
    /// Of newer runs.
    Merge,
    /// Of the oldest run.
    Rewrite,
}

impl Work {
    pub fn count(self, bytes: u64) {
        let by = match self {
            Self::Flush => "flush",
            Self::Merge => "merge",
            Self::Rewrite => "rewrite",
        };
        counter!("forewarn_store_written_bytes_total", "by" => by).increment(bytes);
    }
}

pub fn count_rewrites(count: u64) {
    counter!("forewarn_store_rewrites_total").increment(count);
}

/// So that a scrape has them all before the first of each.
pub fn register() {
    [Work::Flush, Work::Merge, Work::Rewrite].into_iter().for_each(|work| work.count(0));
    count_rewrites(0);
}
