//! The cluster's version: one number for all that nodes send each other and store.
//!
//! An executable supports a range. It accepts anything in that range at any time, but sends and stores
//! only what the cluster's version has. So every member can go back to an earlier executable until an
//! operator raises that version.

use std::fmt;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

pub type Version = u32;

/// The versions at which an executable can take part in a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode, Serialize, Deserialize)]
pub struct Versions {
    #[n(0)]
    pub oldest: Version,
    #[n(1)]
    pub newest: Version,
}

impl Versions {
    /// That of a cluster whose log names none. The numbers before it were those of peer protocols,
    /// between which a cluster had to stop.
    pub const FIRST: Version = 5;
    /// The one that 0.6.0 adds.
    pub const SIXTH: Version = 6;
    /// The one that 0.7.0 adds.
    pub const SEVENTH: Version = 7;
    /// The one that the feature `next-version` adds, for tests.
    pub const NEXT: Version = 8;
    /// This executable's. It also opens the data of a cluster before these, which serves nobody until it has risen.
    pub const SUPPORTED: Self = Self {
        oldest: Self::SIXTH,
        newest: Self::NEXT - !cfg!(feature = "next-version") as Version,
    };

    pub fn contains(self, version: Version) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// Those that are left once the cluster has reached `version`.
    pub fn since(self, version: Version) -> Self {
        Self { oldest: self.oldest.max(version), ..self }
    }

    /// Those that both have.
    pub fn shared_with(self, other: Self) -> Option<Self> {
        let (oldest, newest) = (self.oldest.max(other.oldest), self.newest.min(other.newest));
        (oldest <= newest).then_some(Self { oldest, newest })
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self { oldest, newest } if oldest == newest => write!(out, "version {newest}"),
            Self { oldest, newest } => write!(out, "versions {oldest} to {newest}"),
        }
    }
}
