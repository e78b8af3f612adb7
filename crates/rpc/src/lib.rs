//! A node's public port: Ethereum's JSON-RPC over HTTP and WebSocket, metrics, health and the
//! status page.
//!
//! ```text
//! server/    sockets, HTTP routes, WebSocket      bytes
//! clients/   keys, roles and quotas               a client
//! protocol   JSON-RPC framing                     calls
//! args/      arguments, as geth reads them
//! request/   one body: its height and its budget
//! methods/   one file for each family of methods  from memory, or through `pool`
//! objects    blocks, receipts and logs as JSON
//! reply      the answers, wrapped and sent
//! ```
//!
//! The threads that run [`serve`] carry payments, so nothing on them blocks or runs long. Whatever
//! is not in memory goes to a bounded, low-priority pool, and is refused at once when that is full.
//! A connection with much to parse or send leaves those threads meanwhile (`seat`).

#![deny(unsafe_code)]

mod api;
mod args;
mod attempt;
mod backend;
mod backlog;
mod bloom;
mod budget;
mod clients;
mod error;
mod fitness;
mod json;
mod leader_head;
mod limits;
mod methods;
mod objects;
mod pool;
mod postage;
mod process;
mod prometheus;
mod protocol;
mod read_queue;
mod relay;
mod reply;
mod request;
mod room;
mod seat;
mod server;
mod shape;
mod warming;

#[cfg(feature = "fuzzing")]
pub use args::fuzzing::read_queries;
pub use backend::{Backend, NodeStatus, PeerHandler, Role, Status};
pub use fitness::Lateness;
pub use forewarn_gateway::{Answer, Arrival, Batch, SubmitError};
pub use limits::Limits;
#[cfg(feature = "fuzzing")]
pub use methods::live_claims;
pub use pool::tidy_pools_with;
pub use postage::MAIL_PER_SECOND_MAX;
pub use prometheus::install_metrics;
#[cfg(feature = "fuzzing")]
pub use server::fuzzing::Fuzzed;
pub use server::serve;
