//! Whether the sender can afford a copy for every follower, which saves each block a hop.

/// 100 MB/s, which a 1 Gbit/s link still carries: about 25,000 payments a second on nine members.
const BYTES_PER_US: u64 = 100;
/// How far the copies may run ahead of that.
const BURST_US: u64 = 20_000;
/// A relayed message counts as if it had been copied, so that a burst has no copies at all. This
/// bounds how long they take to start again after one.
const DEBT_MAX_US: u64 = 80_000;
/// Strain this soon after a copy is put down to it, and halves the allowance.
const BLAME_US: u64 = 500_000;
const HALVINGS_MAX: u32 = 8;
/// One halving is undone after this long.
const FORGIVEN_US: u64 = 300_000_000;

#[derive(Default)]
pub struct Allowance {
    /// When all that was counted will have been paid for.
    paid_at_us: u64,
    blamed_until_us: u64,
    halvings: u32,
    forgiven_at_us: u64,
}

impl Allowance {
    #[cfg(test)]
    pub fn none() -> Self {
        Self { halvings: 32, forgiven_at_us: u64::MAX, ..Self::default() }
    }

    /// Counts copies of `bytes` in all, and says whether to send them.
    pub fn covers(&mut self, now_us: u64, bytes: usize, is_strained: bool) -> bool {
        if is_strained && now_us < std::mem::take(&mut self.blamed_until_us) {
            self.halvings = HALVINGS_MAX.min(self.halvings + 1);
            self.forgiven_at_us = now_us + FORGIVEN_US;
        } else if now_us >= self.forgiven_at_us {
            self.halvings = self.halvings.saturating_sub(1);
            self.forgiven_at_us = now_us + FORGIVEN_US;
        }
        let cost_us = ((bytes as u64) << self.halvings) / BYTES_PER_US;
        let debt_us = self.paid_at_us.saturating_sub(now_us) + cost_us;
        self.paid_at_us = now_us + debt_us.min(DEBT_MAX_US);
        let covers = debt_us <= BURST_US && !is_strained;
        if covers {
            self.blamed_until_us = now_us + BLAME_US;
        }
        covers
    }
}
