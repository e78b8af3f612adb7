//! Ages the nodes' stores by real payments, before anything is timed. docs/ageing.md says what that changes.

use anyhow::{Context, Result, ensure};

use super::Run;
use crate::load::Phase;

/// An age is in minutes of this rate on a node with this cache. Filters, prints and buffers are all shares of the cache,
/// so a smaller one gets as far in as many times fewer payments.
const RATE: f64 = 40_000.0;
const CACHE_BYTES: f64 = (4u64 << 30) as f64;
const ROUNDS_MAX: usize = 30;

impl Run<'_> {
    pub(super) fn age(&mut self, minutes: u32) -> Result<()> {
        let (options, first) = (self.options, self.probe.sample());
        let cache_bytes = first.cache_bytes().context("--age needs the leader's metrics")? as f64;
        let payments = f64::from(minutes) * 60.0 * RATE * cache_bytes / CACHE_BYTES;
        let rate =
            f64::from(if options.fill_cache > 0 { options.fill_cache } else { options.rate });
        println!(
            "  ageing the stores by {payments:.0} payments, which takes {:.0} s",
            (payments / rate).ceil()
        );
        let (mut applied, mut last) = (0.0, self.probe.sample());
        // Those that a slow cluster refuses are made up for.
        for _ in 0..ROUNDS_MAX {
            if applied >= payments {
                break;
            }
            let seconds = ((payments - applied) / rate).ceil() as u64;
            self.load.run(
                &[Phase { name: Phase::FILL, workload: options.workload, rate, seconds }],
                |_| (),
            )?;
            last = self.probe.sample();
            let each = |at| last.moved(&first, at, "forewarn_transactions_applied_total", "");
            applied = last.answering().map(each).fold(applied, f64::max);
        }
        ensure!(applied >= payments, "only {applied} of those were applied; age at a lower rate");
        let each =
            |name| Vec::from_iter(last.answering().map(|at| last.moved(&first, at, name, "")));
        let written = each("forewarn_store_written_bytes_total");
        // 0.6.0 counts neither.
        if written.iter().any(|bytes| *bytes > 0.0) {
            let kb = written.iter().sum::<f64>() / written.len() as f64 / applied / 1e3;
            let rewrites = each("forewarn_store_rewrites_total");
            println!(
                "  each store wrote {kb:.2} KB a payment; rewrites of its oldest run: {rewrites:?}"
            );
        }
        Ok(())
    }
}
