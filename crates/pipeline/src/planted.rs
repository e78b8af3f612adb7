//! Mistakes that the simulation and the fault run must catch. Only test builds can make them.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// A verdict leaves when its block is cut, not when that commits.
    RefuseAtOnce,
    /// A gateway passes on "overloaded" for a transaction that it forwarded in an earlier round.
    ForgetCopies,
    /// The leader goes on with the copies of a round that is over.
    KeepWithdrawn,
    /// The executor believes a pack that is older than the writes it remembers.
    TrustOldPacks,
    /// The copies of a round that is over stay in the queue, and are dropped only once they are warm.
    QueueWithdrawn,
    /// A hold ends on time even though its sender is making progress.
    IgnoreProgress,
    /// A gateway lets a call succeed although another gateway's copy was applied.
    CreditAnyCopy,
    /// A gateway hands over a credit that it has spent.
    GiveSpentCredit,
    /// A gateway takes every block for news, though its node may have known it before a restart.
    ForgetEarlierRuns,
    /// A job waits for as long as the thread, the read or the turn that it needs does not come.
    WaitForEver,
    /// The executor runs a transaction after its deadline.
    IgnoreDeadlines,
}

/// Whether this thread has the bug. Each simulation has a thread to itself, and a node names its
/// bug in the environment.
#[inline]
pub(crate) fn has(bug: Bug) -> bool {
    #[cfg(feature = "planted-bugs")]
    if PLANTED.get() == Some(bug)
        || bug == Bug::RefuseAtOnce && forewarn_types::planted("uncommitted-refusal")
        || bug == Bug::IgnoreDeadlines && forewarn_types::planted("ignore-deadlines")
        || bug == Bug::CreditAnyCopy && forewarn_types::planted("credit-any-copy")
    {
        return true;
    }
    let _ = bug;
    false
}

#[cfg(feature = "planted-bugs")]
thread_local! {
    pub static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) };
}

/// With `flipped-bit`, spoils the gas of every 300th transaction that this process seals. With
/// `wrong-call`, that of every one to the address of twenty bytes 0x77.
#[cfg(feature = "planted-bugs")]
pub(crate) fn flip_bit(mut all: Vec<forewarn_block::Unsealed>) -> Vec<forewarn_block::Unsealed> {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
    static SEALED: AtomicU64 = AtomicU64::new(1);
    if forewarn_types::planted("flipped-bit") {
        let hit = all.iter_mut().filter(|_| SEALED.fetch_add(1, Relaxed).is_multiple_of(300));
        hit.for_each(|it| it.outcome.gas_used ^= 1);
    }
    if forewarn_types::planted("wrong-call") {
        let hit = all.iter_mut().filter(|it| it.raw.windows(20).any(|it| it == [0x77; 20]));
        hit.for_each(|it| it.outcome.gas_used ^= 1);
    }
    all
}
