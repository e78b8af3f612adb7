//! A seeded simulation of a whole cluster. One seed gives one run, exactly.
//!
//! | The product's own code | Simulated |
//! |---|---|
//! | The consensus core and its codec | Clocks, the network, and the threads of the driver |
//! | The log, down to its bytes and its repairs | The volume, in memory |
//! | Start-up, recovery and the node's record | Calls to peers, and the store's files: one that names a position |
//! | The floor, trimming, and the copying of history | The archives: a block up to which all is safe |
//! | The applier and the herald | Their threads |
//! | Gateways, warming, the leader, and their codec | Clients, and the threads of their drivers |
//! | The check of a share's transactions, the tally and the escrow | Their threads. Roots are not checked, and no maker examines itself |
//! | The EVM, sealing, the block codec, the cache, and the sums that check witnesses | The state store: a map in memory |
//!
//! `storm` draws a cluster and its faults from a seed. Tests that need a particular story drive a
//! `World` themselves. Either way, every step is checked against each `Promise`. `model` stands
//! apart: it tries every short history instead of a sample of long ones.
//!
//! ```text
//! SEEDS=0..10000 cargo test --release -p forewarn-simulation storms_break -- --nocapture
//! SEEDS=4711..4712 TRACE=1 cargo test -p forewarn-simulation storms_break -- --nocapture
//! ```

#![forbid(unsafe_code)]
#![cfg(test)]

mod bases;
mod checkers;
mod checks;
mod damage;
mod disk;
mod host;
mod model;
mod network;
mod node;
mod payments;
mod record;
mod rivals;
mod start;
mod storm;
mod tests;
mod traffic;
mod upkeep;
mod world;

/// Threads for a long run. More would crowd out the other tests.
fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(8)
}
