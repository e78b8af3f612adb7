//! A seeded simulation of a whole cluster. The deciding code is the product's own; clocks, disks,
//! the network and the threads between them are simulated. One seed gives one run, exactly.
//!
//! [`run`] draws a cluster and a storm of faults from a seed. Tests that need a particular story
//! drive a [`World`] themselves. Either way, every step is checked against each [`Promise`].

mod checkers;
mod disk;
mod network;
mod node;
mod storm;
mod world;

pub use checkers::{Promise, Violation};
pub use disk::Image;
pub use network::Weather;
pub use storm::{Report, run};
pub use world::{Crash, Setup, World};
