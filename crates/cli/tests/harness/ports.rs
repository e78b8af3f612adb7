//! Hands each test a hundred loopback ports, across threads and test executables alike.

use std::net::{SocketAddr, TcpListener};

use socket2::{Domain, Socket, Type};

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
        let claim = |base| {
            let claim = TcpListener::bind(("127.0.0.1", base + 99)).ok()?;
            (base..base + 99).all(is_free).then_some(Self { base, _claim: claim })
        };
        (FIRST..END).step_by(100).find_map(claim).expect("no hundred free ports")
    }

    pub fn base(&self) -> u16 {
        self.base
    }
}

/// It does not listen. A process that another test is starting holds a copy of each open socket for
/// a moment, and a listening one would then keep a node off its port.
fn is_free(port: u16) -> bool {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.set_reuse_address(true).unwrap();
    socket.bind(&SocketAddr::from(([127, 0, 0, 1], port)).into()).is_ok()
}
