//! Whose certificates the cluster accepts.
//!
//! Links are needed before the log can be read, so every node and operator also keeps a copy in a file. Copies
//! only [`Trust::merge`], which takes the later of each part. So neither an old log nor an old copy can bring
//! back a key, in whatever order they are met.

use std::collections::BTreeMap;
use std::fmt;

use forewarn_types::{NodeId, tagged_wire};

use crate::{Orderer, Outcome};

/// Every save of the store carries these.
const HOLDERS_MAX: usize = 2048;
/// One, its successor, and successors whose keys were lost halfway.
const AUTHORITIES_MAX: usize = 8;
const NAME_BYTES_MAX: usize = 32;

/// All that is known, or one change to it. Times are Unix seconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Trust {
    /// Names the cluster by its first authority. A restored cluster has another, and so inherits nothing.
    #[n(0)]
    pub cluster: String,
    /// Counts the changes of `authorities`.
    #[n(1)]
    pub epoch: u64,
    /// Oldest first. Empty means the first authority alone.
    #[n(2)]
    pub authorities: Vec<Anchor>,
    /// Each one's newest certificate. Those issued before it are refused.
    #[n(3)]
    pub holders: BTreeMap<Holder, Grant>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, minicbor::Encode, minicbor::Decode)]
pub struct Anchor {
    /// As DER.
    #[cbor(n(0), with = "minicbor::bytes")]
    pub certificate: Vec<u8>,
    /// What it issued earlier is refused: that was for another cluster, which may have revoked it.
    #[n(1)]
    pub since: u64,
    /// From version 6: the word of the authority before it, without which nobody takes it from the log.
    #[cbor(n(2), with = "minicbor::bytes")]
    pub endorsement: Option<Vec<u8>>,
}

impl Anchor {
    pub fn new(certificate: Vec<u8>, since: u64) -> Self {
        Self { certificate, since, endorsement: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, minicbor::Encode, minicbor::Decode)]
pub enum Holder {
    #[n(0)]
    Node(#[n(0)] NodeId),
    #[n(1)]
    Operator(#[n(0)] String),
}

/// Of two, the greater holds.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, minicbor::Encode, minicbor::Decode,
)]
pub struct Grant {
    #[n(0)]
    pub issued: u64,
    #[n(1)]
    pub is_revoked: bool,
    /// This and the role are only for lists. The certificate decides.
    #[n(2)]
    pub ends: u64,
    #[n(3)]
    pub role: Option<OperatorRole>,
}

/// Each may do all that those before it may.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, minicbor::Encode, minicbor::Decode,
)]
pub enum OperatorRole {
    #[n(0)]
    Read,
    #[n(1)]
    Backup,
    #[n(2)]
    Admin,
}

tagged_wire!(Trust);

impl Trust {
    /// The change that gives `holder` this grant.
    pub fn granting(&self, holder: Holder, grant: Grant) -> Self {
        Self { cluster: self.cluster.clone(), holders: [(holder, grant)].into(), ..Self::default() }
    }

    /// The change that makes these the authorities.
    pub fn anchoring(&self, authorities: Vec<Anchor>) -> Self {
        let (cluster, epoch) = (self.cluster.clone(), self.epoch.saturating_add(1));
        Self { cluster, epoch, authorities, ..Self::default() }
    }

    /// Takes nothing from another cluster's.
    pub fn merge(&mut self, other: &Self) {
        if other.cluster != self.cluster {
            return;
        }
        if (other.epoch, &other.authorities) > (self.epoch, &self.authorities) {
            (self.epoch, self.authorities) = (other.epoch, other.authorities.clone());
        }
        for (holder, grant) in &other.holders {
            let own = self.holders.entry(holder.clone()).or_insert(*grant);
            *own = *grant.max(own);
        }
    }

    /// A certificate newer than any known is good: this copy may be behind.
    pub fn has_revoked(&self, holder: &Holder, issued: u64) -> bool {
        self.holders.get(holder).is_some_and(|it| (issued, false) < (it.issued, it.is_revoked))
    }

    /// Whether `change` dates an operator's certificate no later than the last. Both would then be accepted.
    pub fn has_date_of(&self, change: &Self) -> bool {
        let is_taken = |(holder, new): (&Holder, &Grant)| {
            matches!(holder, Holder::Operator(_))
                && !new.is_revoked
                && self.holders.get(holder).is_some_and(|it| it.issued >= new.issued)
        };
        self.cluster == change.cluster && change.holders.iter().any(is_taken)
    }

    pub(crate) fn apply(&mut self, change: &Self, by: &Orderer) -> Outcome {
        if let Orderer::Node(id) = by
            && !(change.is_of_holders() && change.holders.keys().eq([&Holder::Node(*id)]))
        {
            return Err("a node may note only its own certificate".into());
        }
        if change.cluster != self.cluster {
            *self = Self { cluster: change.cluster.clone(), ..Self::default() };
        }
        if !change.is_of_holders() {
            if !(1..=AUTHORITIES_MAX).contains(&change.authorities.len()) {
                return Err(format!("a cluster has from 1 to {AUTHORITIES_MAX} authorities"));
            } else if change.epoch <= self.epoch && change.authorities != self.authorities {
                return Err("another command has changed the authorities meanwhile".into());
            }
        }
        self.merge(change);
        match self.holders.len() > HOLDERS_MAX {
            true => Err(format!("at most {HOLDERS_MAX} nodes and operators can have certificates")),
            false => Ok(()),
        }
    }

    /// Whether this change leaves the authorities alone.
    pub fn is_of_holders(&self) -> bool {
        self.epoch == 0 && self.authorities.is_empty()
    }
}

impl Grant {
    /// For a removed node. Its id is never used again, and keys may have been written that it never started with.
    pub const NEVER_AGAIN: Self = Self { issued: u64::MAX, is_revoked: true, ends: 0, role: None };
}

impl Holder {
    /// The name is one label of a DNS name, in the certificate.
    pub fn operator(name: &str) -> Outcome<Self> {
        let is_allowed = |it: char| it.is_ascii_lowercase() || it.is_ascii_digit() || it == '-';
        let is_label = name.starts_with(|it: char| it.is_ascii_lowercase()) && !name.ends_with('-');
        if name == "operator" {
            Err("logs give that name to the holder of the authority's key".into())
        } else if is_label && name.len() <= NAME_BYTES_MAX && name.chars().all(is_allowed) {
            Ok(Self::Operator(name.into()))
        } else {
            Err(format!(
                "a name has up to {NAME_BYTES_MAX} of a-z, 0-9 and inner hyphens, and begins with a letter"
            ))
        }
    }
}

impl std::str::FromStr for OperatorRole {
    type Err = String;

    fn from_str(text: &str) -> Outcome<Self> {
        let mut all = [Self::Read, Self::Backup, Self::Admin].into_iter();
        all.find(|it| it.to_string() == text).ok_or("the roles are admin, backup and read".into())
    }
}

impl fmt::Display for OperatorRole {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.pad(match self {
            Self::Read => "read",
            Self::Backup => "backup",
            Self::Admin => "admin",
        })
    }
}

impl fmt::Display for Holder {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Node(id) => out.pad(&format!("node {id}")),
            Self::Operator(name) => out.pad(name),
        }
    }
}

/// As a change.
impl fmt::Display for Trust {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match (self.holders.first_key_value(), self.authorities.len()) {
            (Some((holder, it)), 0) if it.is_revoked => write!(out, "revoke {holder:.64}"),
            (Some((holder, _)), 0) => write!(out, "note a new certificate of {holder:.64}"),
            (_, 1) => write!(out, "trust only the new authority"),
            _ => write!(out, "trust a new authority too"),
        }
    }
}
