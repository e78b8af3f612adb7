//! Timers and limits.

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Config {
    /// How often a leader shows that it lives, and an unanswered pre-vote or probe is repeated.
    pub heartbeat_ms: u64,
    /// A follower stands after this much silence, and then its turn.
    pub election_ms: u64,
    /// Followers stand in turn, this far apart.
    pub turn_ms: u64,
    /// A leader resigns after hearing no majority for this long.
    pub quorum_ms: u64,
    /// A disk that finishes no waiting write for this long is stalled.
    pub stall_ms: u64,
    /// A leader that applies nothing for this long hands over, if a follower is doing better.
    pub apply_stall_ms: u64,
    /// How long a muster listens for nodes that it does not know to wait for. One that runs asks
    /// at every heartbeat. A driver adds the time that a link may take to come up.
    pub patience_ms: u64,
    /// The same for a forced one.
    pub forced_patience_ms: u64,
    /// No muster is held for this long after the start, or until [`end_canvass`](crate::Core::end_canvass).
    pub canvass_ms: u64,
    /// A node being added is given up after this much silence.
    pub learner_silence_ms: u64,
    /// Bytes sent to one follower and not yet durable there. One message may overshoot it.
    pub window_bytes: u64,
    /// Bytes of entries in one message. One entry may overshoot it.
    pub message_bytes: u64,
    /// A node this many entries behind is a poor choice of leader.
    pub lag_entries_max: u64,
    /// The node only [learns](crate::Core::learn) what others have committed.
    pub is_learner: bool,
    #[cfg(feature = "planted-bugs")]
    pub bug: Option<Bug>,
}

/// Mistakes that the simulation and the model check must catch.
#[cfg(feature = "planted-bugs")]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Bug {
    CommitBeforeLeaderFlush,
    AckBeforeFlush,
    VoteTwice,
    RecoveringNodeVotes,
    RecoveringAckCounts,
    AdmitBeforeBarrierCommits,
    MusterOfMajority,
    MusterWithoutLateNodes,
    MusterWithoutRemovedNode,
    MusterOfFounders,
    MusterOfFoundersAndLearner,
    MusterPastRememberedEntry,
    MusterPastStranger,
    ForceOfMajority,
    ForceOfOldMembers,
    ForceOfRival,
    DismissBeforeCommit,
    LearnerCommitsItsAddition,
    GrowWithMembersBehind,
    OutgrowEarlierMembers,
    OutgrowUnawareNode,
    /// In the driver: it starts the core on a log that is cut at its damage.
    VoteWithCutLog,
    ConfirmWithoutReadIndex,
    PollOfMinority,
    PollOfOldMembers,
    PollTakesOldAnswers,
    RecoveringNodeAnswersPoll,
    DecideUnmatched,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            heartbeat_ms: 50,
            election_ms: 300,
            turn_ms: 15,
            quorum_ms: 600,
            stall_ms: 1_500,
            apply_stall_ms: 3_000,
            patience_ms: 120,
            forced_patience_ms: 3_000,
            canvass_ms: 0,
            learner_silence_ms: 10_000,
            window_bytes: 16 << 20,
            message_bytes: 1 << 20,
            lag_entries_max: 128,
            is_learner: false,
            #[cfg(feature = "planted-bugs")]
            bug: None,
        }
    }
}
