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
    /// Admission refuses a job that the executor has, without waiting to hear that it will not run.
    RefuseLent,
}

/// Whether this thread has the bug. Each simulation has a thread to itself, and a node names its
/// bug in the environment.
#[inline]
pub fn has(bug: Bug) -> bool {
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
