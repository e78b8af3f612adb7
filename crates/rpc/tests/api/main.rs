//! The API as a client sees it, over real sockets and real ledgers, with consensus played by the
//! test. `tests/clients` runs the client libraries against a real cluster.

mod archived;
mod arguments;
mod balancer;
mod chain;
mod clients;
mod cluster;
mod crowded;
mod deliveries;
mod equals;
mod execute;
mod fates;
mod fill;
mod filters;
mod freshness;
mod halts;
mod handovers;
mod holders;
mod http;
mod listeners;
mod logs;
mod memory;
mod pages;
mod polls;
mod precompiles;
mod resumption;
mod server;
mod simulate;
mod stale;
mod statements;
mod submit;
mod subscriptions;
mod traces;
mod waiting;
mod websocket;
