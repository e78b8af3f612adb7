//! The work that is admitted and has not had its turn, summed by how much each sender has of it.

use forewarn_protocol::cost::Cost;

/// Senders are grouped by the highest bit of their share.
const GROUPS: usize = u64::BITS as usize;

pub(crate) struct Backlog {
    total: u64,
    /// Each group's senders, and their shares together.
    groups: [(u64, u64); GROUPS],
}

impl Default for Backlog {
    fn default() -> Self {
        Self { total: 0, groups: [(0, 0); GROUPS] }
    }
}

impl Backlog {
    pub fn total(&self) -> u64 {
        self.total
    }

    /// Changes one sender's `share`.
    pub fn set(&mut self, share: &mut u64, to: u64) {
        if let Some(group) = share.checked_ilog2() {
            let (senders, sum) = &mut self.groups[group as usize];
            (*senders, *sum) = (*senders - 1, *sum - *share);
        }
        if let Some(group) = to.checked_ilog2() {
            let (senders, sum) = &mut self.groups[group as usize];
            (*senders, *sum) = (*senders + 1, *sum + to);
        }
        (self.total, *share) = (self.total - *share + to, to);
    }

    /// A payment's worth of each sender's share.
    pub fn firsts(&self) -> u64 {
        self.up_to(Cost::PAYMENT.0.into())
    }

    /// What is done by the time that each sender has had `amount`, if they take turns.
    pub fn up_to(&self, amount: u64) -> u64 {
        let used = self.total.checked_ilog2().map_or(0, |last| last as usize + 1);
        self.groups[..used]
            .iter()
            .map(|(senders, sum)| senders.saturating_mul(amount).min(*sum))
            .sum()
    }
}

#[test]
fn a_large_share_counts_only_as_far_as_the_amount() {
    let (mut backlog, mut shares) = (Backlog::default(), [0; 4]);
    for (share, to) in shares.iter_mut().zip([100, 100, 5000, 1 << 20]) {
        backlog.set(share, to);
    }
    assert_eq!([50, 100, 9000].map(|it| backlog.up_to(it)), [200, 400, 14_200]);
    backlog.set(&mut shares[3], 0);
    assert_eq!((backlog.up_to(u64::MAX), backlog.total()), (5200, 5200));
}
