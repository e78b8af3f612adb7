//! Hands each test a hundred loopback ports, across threads and test programs alike.

use std::net::TcpListener;

/// Below the range that the kernel gives to outgoing connections.
const FIRST: u16 = 24_000;
const END: u16 = 32_000;

/// Holds its last port, which no node uses, as its claim on all of them.
pub struct Ports {
    base: u16,
    _claim: TcpListener,
}

impl Ports {
    pub fn take() -> Self {
        let bind = |port: u16| TcpListener::bind(("127.0.0.1", port)).ok();
        let claim = |base| {
            let claim = bind(base + 99)?;
            (base..base + 99)
                .all(|port| bind(port).is_some())
                .then_some(Self { base, _claim: claim })
        };
        (FIRST..END).step_by(100).find_map(claim).expect("no hundred free ports")
    }

    pub fn base(&self) -> u16 {
        self.base
    }
}
