//! The audit of a running cluster.

mod halts;
mod makers;
mod messages;
mod replicas;
mod retirements;
#[path = "../support/mod.rs"]
mod support;
mod withdrawals;
