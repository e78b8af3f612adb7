//! How a leader uses its followers' hints, and how a test cluster spoils them.

use serde::{Deserialize, Serialize};

/// How the leader gets cold state into its cache.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Warming {
    /// Warm from the followers' hints, and speculate where one is missing or distrusted.
    #[default]
    Hints,
    /// Ignore hints, and speculate on the leader's spare threads.
    #[serde(rename = "self")]
    #[value(name = "self")]
    Own,
    /// Run in arrival order, and block on each cold read.
    Off,
}

/// A way to spoil a follower's hints, for tests and benchmarks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum HintFault {
    /// No hint at all.
    Missing,
    /// The hint is not ready when the transaction has waited as long as it may.
    Late,
    /// From state 100 or more blocks old.
    Lagging,
    /// Real but unrelated keys.
    Wrong,
    /// 256 cold keys.
    Flood,
    /// The right keys, with witnesses of which half lie about them.
    Forged,
    /// Now and then a false proof of the signature, which spoils the leader's check of a whole batch.
    Proofs,
}
