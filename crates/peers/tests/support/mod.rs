//! Addresses for the tests of this crate, and of `replication`.

use std::net::{Ipv4Addr, TcpListener};
use std::sync::atomic::{AtomicU8, Ordering};

use forewarn_types::{Member, Members, NodeId};

/// Free ports on a loopback address that is the caller's alone. On a shared one, another test or an
/// outgoing connection could take the port of a node that is not running.
pub fn members(count: NodeId) -> Members {
    static CALLS: AtomicU8 = AtomicU8::new(2);
    let [low, high, ..] = std::process::id().to_le_bytes();
    let host = Ipv4Addr::new(127, high, low, CALLS.fetch_add(1, Ordering::Relaxed));
    let ports: Vec<_> = (0..count).map(|_| TcpListener::bind((host, 0)).unwrap()).collect();
    let address = |port: &TcpListener| port.local_addr().unwrap().to_string();
    Members((0..).zip(&ports).map(|(id, port)| Member::new(id, address(port))).collect())
}
