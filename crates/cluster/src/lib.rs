//! What a cluster agrees on besides its blocks. It is a function of the committed log, and does no I/O.
//!
//! ```text
//! an operator, or a node --Command--> the leader --Order, in the log--> every node's ClusterState
//! ```
//!
//! The ledger applies each order in its place among the blocks, and saves the state with the store. So
//! a start replays no history, and whatever copies a store copies the state.
//!
//! To add a command:
//!
//! 1. Give its subject a module with a type of its own, as `versions.rs` has, and give that a field of
//!    [`ClusterState`] with a new number and `#[cbor(default)]`. Bound its size.
//! 2. Add a variant of [`Command`] with a new number. The compiler then asks who may order it, how it
//!    reads, what a restore does with it, and what it does.
//! 3. If a release has been made without it, have [`Command::since`] name the next version.
//!
//! Applying may depend on nothing but the state and the order: not on a clock, a setting or the executable.
//! It must be safe to repeat, since an orderer that hears no answer asks again.

#![forbid(unsafe_code)]

mod access;
pub mod archives;
mod bars;
mod command;
mod decrees;
mod leaves;
mod nodes;
mod paths;
mod periods;
mod replicas;
mod rules;
mod sites;
mod state;
mod sweep;
mod trust;
mod versions;

pub use access::{Access, AccessChange, ClientRole, KeyHash, Terms, TermsChange};
pub use bars::Bars;
pub use command::{Command, Order, Orderer};
pub use decrees::Decrees;
pub use leaves::Leaves;
pub use nodes::Nodes;
pub use paths::{DisabledPaths, PathId, Progress, Reason};
pub use periods::Periods;
pub use rules::{Head, Revision, RuleChange, Rulebook};
pub use sites::Sites;
pub use state::{ClusterState, LastBackup, Outcome, Record, Stamp};
pub use sweep::Sweep;
pub use trust::{Anchor, Grant, Holder, OperatorRole, Trust};
