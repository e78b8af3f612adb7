//! What operators have ordered, apart from the log that has those orders.
//!
//! An archive's entries may be a day behind, but its head has these at once. A forced start that goes on from
//! its last entry puts them back, so that a key which was ended stays so.

use forewarn_types::{LogId, tagged_wire};

use crate::replicas::Replicas;
use crate::{Access, DisabledPaths, Revision, Sites, Trust};

#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Decrees {
    /// See [`ClusterState::last_decree`](crate::ClusterState::last_decree). Of two, the later holds. An index
    /// would not show that, since those repeat after a forced start.
    #[n(0)]
    pub last: LogId,
    #[n(1)]
    pub(crate) access: Access,
    #[n(2)]
    pub(crate) revisions: Vec<Revision>,
    #[n(3)]
    pub(crate) trust: Trust,
    #[n(4)]
    pub(crate) replicas: Replicas,
    #[n(5)]
    pub(crate) sites: Sites,
    #[n(6)]
    pub(crate) disabled_paths: DisabledPaths,
}

tagged_wire!(Decrees);

impl Decrees {
    pub fn latest(all: impl IntoIterator<Item = Self>) -> Option<Self> {
        all.into_iter().max_by_key(|it| it.last)
    }
}
