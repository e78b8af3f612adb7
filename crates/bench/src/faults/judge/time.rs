//! Judges block times by the recorder's own clock, which stands for the majority's.

use super::history::History;
use super::{Promise, Verdict};

/// The 2 s within which clocks agree, and the error of comparing them.
const ERROR_MS_MAX: u64 = 3000;

pub(super) fn blocks(history: &History, verdict: &mut Verdict) {
    let Some(began_ms) = history.opening.began_ms else { return };
    let unix_ms = |at: u64| began_ms + at / 1000;
    let mut parent_ms = 0;
    for (&number, block) in &history.blocks {
        let Some(time_ms) = block.time_ms else { continue };
        let sends = block.ours.iter().map(|(_, id)| history.transactions[id].first_sent());
        let earliest_ms = sends.max().map_or(0, unix_ms).saturating_sub(ERROR_MS_MAX);
        let receipted = history.receipted.reached(number);
        let latest_ms = receipted.map_or(u64::MAX, |at| unix_ms(at) + ERROR_MS_MAX);
        let allowed = earliest_ms.max(parent_ms)..=latest_ms;
        verdict.check(Promise::TrueTime, allowed.contains(&time_ms), || {
            format!("block {number} has the time {time_ms}, which is not in {allowed:?}")
        });
        parent_ms = time_ms;
    }
}
