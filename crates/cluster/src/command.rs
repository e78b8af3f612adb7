//! What can be ordered, and by whom.

use std::fmt;

use forewarn_types::tagged::Raw;
use forewarn_types::{Fork, Member, NodeId, SystemCall, Version, Versions, tagged_wire};

use crate::archives::{Finding, Inheritance, Job, Reach};
use crate::{
    AccessChange, Decrees, DisabledPaths, Head, KeyHash, PathId, Progress, RuleChange, Terms,
    TermsChange, Trust,
};

/// The contents of a [`Payload::Command`](forewarn_types::Payload::Command).
#[derive(Clone, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Order {
    /// By the certificate that the leader saw.
    #[n(0)]
    pub by: Orderer,
    /// Unix time, by the leader's clock.
    #[n(1)]
    pub at_ms: u64,
    #[n(2)]
    pub command: Command,
}

#[derive(Clone, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub enum Orderer {
    /// A holder of the authority's key.
    #[n(0)]
    Operator,
    #[n(1)]
    Node(#[n(0)] NodeId),
    /// An operator with a certificate of their own.
    #[n(2)]
    Named(#[n(0)] String),
}

#[derive(Clone, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub enum Command {
    /// The executable of the node that orders this supports these versions.
    #[n(0)]
    Announce(#[n(0)] Versions),
    /// Ends an upgrade. No executable without this version can run in the cluster again.
    #[n(1)]
    RaiseVersion(#[n(0)] Version),
    /// Adds to those that are disabled.
    #[n(2)]
    DisablePaths(#[n(0)] Box<DisabledPaths>),
    #[n(3)]
    NoteSweep(#[n(0)] Box<Progress>),
    /// An operator has seen the alarm about these. They stay disabled.
    #[n(4)]
    AcknowledgePaths(#[n(0)] Vec<Raw<PathId>>),
    /// Lets all the disabled paths, which are these, be used again.
    #[n(70)]
    RevivePaths(#[n(0)] Vec<Raw<PathId>>),
    /// From the next block on, a period of history ends at so many bytes of blocks.
    #[n(8)]
    SetPeriod(#[n(0)] u64),
    /// The node that orders this reaches these archives, and no others.
    #[n(20)]
    ReachArchives(#[n(0)] Reach),
    #[n(21)]
    NotePeriod(#[n(0)] Job, #[n(1)] Finding),
    /// Only `restore` orders this, just before it founds the new cluster.
    #[n(22)]
    Bequeath(#[n(0)] Inheritance),
    /// A backup holds the chain up to this block, and took so many milliseconds.
    #[n(23)]
    NoteBackup(#[n(0)] u64, #[n(1)] u64),
    /// The archives may drop the write sets of the blocks up to this one.
    #[n(27)]
    DropWriteSets(#[n(0)] u64),
    /// No archive can be repaired for this period.
    #[n(28)]
    AcceptLoss(#[n(0)] u64),
    /// No node and no archive has the blocks before this.
    #[n(29)]
    BeginHistory(#[n(0)] crate::archives::Beginning),
    /// No node and no archive has these periods, nor the seals from there on.
    #[n(26)]
    BridgeHistory(#[n(0)] crate::archives::Bridge),
    #[n(10)]
    AddClient(#[n(0)] String, #[n(1)] KeyHash, #[n(2)] Terms),
    #[n(11)]
    ChangeClient(#[n(0)] String, #[n(1)] Terms),
    /// Takes the place of that, so that two at once lose neither's change.
    #[n(16)]
    AmendClient(#[n(0)] String, #[n(1)] TermsChange),
    #[n(12)]
    RemoveClient(#[n(0)] String),
    #[n(13)]
    SetAccess(#[n(0)] AccessChange),
    /// Puts back what a forced start or a restore gave up with the entries after an archive's last.
    #[n(14)]
    Reinstate(#[n(0)] Box<Decrees>),
    /// In place of that, if a forced start gave up no order. Nodes serve nobody until one of the two has come.
    #[n(15)]
    EndForcedStart,
    /// The node that orders this is about to restart. Has a number for that leave, and the members that
    /// the leader has found able to carry the cluster.
    #[n(30)]
    TakeLeave(#[n(0)] u64, #[n(1)] Vec<NodeId>),
    #[n(31)]
    EndLeave(#[n(0)] u64),
    /// For one that is listed with the same key, it changes the address.
    #[n(35)]
    AddReplica(#[n(0)] Member),
    #[n(36)]
    RemoveReplica(#[n(0)] NodeId),
    /// Names the site of these nodes, or takes its name away.
    #[n(45)]
    SetSite(#[n(0)] Vec<NodeId>, #[n(1)] Option<String>),
    /// Names the site to which the lead returns.
    #[n(46)]
    PreferSite(#[n(0)] Option<String>),
    #[n(40)]
    ChangeTrust(#[n(0)] Trust),
    /// From this block time, in Unix milliseconds, or else at once.
    #[n(60)]
    ChangeRules(#[n(0)] RuleChange, #[n(1)] Option<u64>, #[n(2)] Head),
    /// Calls off the changes that are to come after the head.
    #[n(61)]
    CancelRules(#[n(0)] Head),
    /// The state gives the call its number.
    #[n(62)]
    CallSystem(#[n(0)] SystemCall, #[n(1)] Head),
    #[cfg(feature = "next-version")]
    #[n(32)]
    SetLabel(#[n(0)] u32),
}

tagged_wire!(Order, Command);

impl Command {
    /// The most that one may take, encoded.
    pub const BYTES_MAX: usize = 256 << 10;

    /// The first version of the cluster that has it. An earlier executable could not read it, so a leader
    /// proposes none before.
    pub fn since(&self) -> Version {
        match self {
            Self::Announce(_) | Self::RaiseVersion(_) => Versions::FIRST,
            Self::DisablePaths(_) | Self::NoteSweep(_) | Self::AcknowledgePaths(_) => {
                Versions::FIRST
            }
            Self::RevivePaths(_) | Self::EndForcedStart | Self::AmendClient(..) => Versions::SIXTH,
            Self::TakeLeave(..) | Self::EndLeave(_) => Versions::FIRST,
            Self::AddReplica(_) | Self::RemoveReplica(_) => Versions::FIRST,
            Self::SetSite(..) | Self::PreferSite(_) => Versions::FIRST,
            Self::ChangeTrust(_) | Self::Reinstate(_) => Versions::FIRST,
            // An executable that lacks a fork would read the order without it.
            Self::ChangeRules(RuleChange { fork, .. }, ..) => match fork {
                None | Some(Fork::Cancun | Fork::Prague | Fork::Osaka) => Versions::FIRST,
            },
            Self::CancelRules(_) | Self::CallSystem(..) => Versions::FIRST,
            #[cfg(feature = "next-version")]
            Self::SetLabel(_) => Versions::NEXT,
            Self::SetPeriod(_) | Self::DropWriteSets(_) | Self::AcceptLoss(_) => Versions::FIRST,
            Self::ReachArchives(_) | Self::NotePeriod(..) => Versions::FIRST,
            Self::Bequeath(Inheritance { gaps: Some(_), .. }) => Versions::SIXTH,
            Self::BridgeHistory(_) => Versions::SIXTH,
            Self::Bequeath(_) | Self::NoteBackup(..) | Self::BeginHistory(_) => Versions::FIRST,
            Self::AddClient(..)
            | Self::ChangeClient(..)
            | Self::RemoveClient(_)
            | Self::SetAccess(_) => Versions::FIRST,
        }
    }

    /// Whether a node's keys are enough to order it.
    pub fn is_for_nodes(&self) -> bool {
        match self {
            Self::Announce(_) | Self::DisablePaths(_) | Self::NoteSweep(_) => true,
            Self::RaiseVersion(_) | Self::AcknowledgePaths(_) | Self::RevivePaths(_) => false,
            Self::SetPeriod(_) => true,
            Self::EndForcedStart => false,
            Self::TakeLeave(..) | Self::EndLeave(_) => true,
            Self::AddReplica(_) | Self::RemoveReplica(_) => false,
            Self::SetSite(..) | Self::PreferSite(_) => false,
            Self::ChangeTrust(_) => true,
            Self::ChangeRules(..) | Self::CancelRules(_) | Self::CallSystem(..) => false,
            #[cfg(feature = "next-version")]
            Self::SetLabel(_) => true,
            Self::DropWriteSets(_) | Self::AcceptLoss(_) | Self::BridgeHistory(_) => false,
            Self::ReachArchives(_) | Self::NotePeriod(..) => true,
            Self::Bequeath(_) | Self::NoteBackup(..) | Self::BeginHistory(_) => false,
            Self::AddClient(..)
            | Self::ChangeClient(..)
            | Self::AmendClient(..)
            | Self::RemoveClient(_)
            | Self::Reinstate(_)
            | Self::SetAccess(_) => false,
        }
    }

    /// Whether it holds in a cluster that is restored to a block before it.
    pub fn outlives_its_blocks(&self) -> bool {
        match self {
            // The restore itself raises the version, as far as the old cluster had.
            Self::Announce(_) | Self::RaiseVersion(_) => false,
            Self::DisablePaths(_) | Self::AcknowledgePaths(_) => true,
            Self::NoteSweep(_) | Self::RevivePaths(_) | Self::EndForcedStart => false,
            Self::TakeLeave(..) | Self::EndLeave(_) => false,
            // A restored cluster has a new authority, and accepts no key of the old one.
            Self::ChangeTrust(_) | Self::AddReplica(_) | Self::RemoveReplica(_) => false,
            Self::SetSite(..) | Self::PreferSite(_) => false,
            // Going back must not lift a restriction. The allowlist is state, so its part is in `Bars`.
            Self::ChangeRules(..) | Self::CancelRules(_) => true,
            Self::CallSystem(..) => false,
            #[cfg(feature = "next-version")]
            Self::SetLabel(_) => false,
            Self::SetPeriod(_) | Self::DropWriteSets(_) | Self::AcceptLoss(_) => false,
            Self::ReachArchives(_) | Self::NotePeriod(..) | Self::BridgeHistory(_) => false,
            Self::Bequeath(_) | Self::NoteBackup(..) | Self::BeginHistory(_) => false,
            // A key that has been ended stays so, and those in use go on working.
            Self::AddClient(..)
            | Self::ChangeClient(..)
            | Self::AmendClient(..)
            | Self::RemoveClient(_)
            | Self::Reinstate(_)
            | Self::SetAccess(_) => true,
        }
    }

    /// Whether it comes so often that its records would crowd out the others. It is never refused.
    pub fn is_routine(&self) -> bool {
        matches!(
            self,
            Self::NoteSweep(_)
                | Self::EndLeave(_)
                | Self::ReachArchives(_)
                | Self::NotePeriod(..)
                | Self::NoteBackup(..)
        )
    }
}

/// For operators and the nodes' logs, so it shows nothing secret.
impl fmt::Display for Command {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Announce(versions) => write!(out, "announce support for {versions}"),
            Self::RaiseVersion(version) => write!(out, "raise the cluster's version to {version}"),
            Self::DisablePaths(all) => write!(out, "retire programs, {} in all", all.iter().len()),
            Self::NoteSweep(_) => write!(out, "note the check of retired programs' calls"),
            Self::AcknowledgePaths(_) => write!(out, "end the alarm about retired programs"),
            Self::RevivePaths(all) => write!(out, "revive programs, {} in all", all.len()),
            Self::TakeLeave(..) => write!(out, "take leave to restart"),
            Self::EndLeave(_) => write!(out, "end a leave"),
            Self::AddReplica(replica) => write!(out, "add node {} as a replica", replica.id),
            Self::RemoveReplica(id) => write!(out, "remove the replica {id}"),
            Self::SetSite(nodes, site) => {
                // A record is kept in the state, even of a refusal.
                let nodes = format!("{nodes:?}");
                match site {
                    Some(site) => write!(out, "put the nodes {nodes:.200} in site {site:.32}"),
                    None => write!(out, "give the nodes {nodes:.200} no site"),
                }
            }
            Self::PreferSite(Some(site)) => write!(out, "prefer site {site:.32}"),
            Self::PreferSite(None) => write!(out, "prefer no site"),
            Self::ChangeTrust(change) => change.fmt(out),
            Self::ChangeRules(change, None, _) => write!(out, "set the rules: {change}"),
            Self::ChangeRules(change, Some(at_ms), _) => {
                write!(out, "set the rules from Unix time {}: {change}", at_ms / 1000)
            }
            Self::CancelRules(_) => write!(out, "cancel the scheduled rules"),
            Self::CallSystem(call, _) => call.fmt(out),
            #[cfg(feature = "next-version")]
            Self::SetLabel(label) => write!(out, "set a node's label to {label}"),
            Self::SetPeriod(bytes) => write!(out, "end periods of history at {bytes} bytes"),
            Self::DropWriteSets(block) => write!(out, "drop the write sets up to block {block}"),
            Self::AcceptLoss(period) => write!(out, "accept the loss of period {period}"),
            Self::BridgeHistory(it) => {
                let (first, last) = (it.periods().start, it.periods().end.saturating_sub(1));
                write!(out, "accept the loss of periods {first} to {last}")
            }
            Self::BeginHistory(it) => {
                write!(out, "accept the loss of blocks 1 to {}", it.after.block)
            }
            Self::ReachArchives(_) => write!(out, "note which archives a node reaches"),
            Self::NotePeriod(job, _) => write!(out, "note period {} of an archive", job.period),
            Self::Bequeath(_) => write!(out, "leave the restored history in its archives"),
            Self::NoteBackup(block, _) => write!(out, "note a backup up to block {block}"),
            Self::AddClient(name, _, terms) => write!(out, "add the client {name:.64}: {terms}"),
            Self::ChangeClient(name, terms) => write!(out, "change the client {name:.64}: {terms}"),
            Self::AmendClient(name, change) => {
                write!(out, "change the client {name:.64}: {change}")
            }
            Self::RemoveClient(name) => write!(out, "remove the client {name:.64}"),
            Self::Reinstate(_) => write!(out, "put back the orders after an archive's last block"),
            Self::EndForcedStart => write!(out, "end a forced start"),
            Self::SetAccess(change) => write!(out, "set access: {change}"),
        }
    }
}

impl fmt::Display for Orderer {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Operator => out.pad("operator"),
            Self::Named(name) => out.pad(name),
            Self::Node(id) => out.pad(&format!("node {id}")),
        }
    }
}
