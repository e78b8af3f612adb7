//! Opening a node's ports. `[::]` means every address of both families, on any host.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, ToSocketAddrs};

use socket2::{Domain, Socket, Type};

/// Where a listener on `address` would be. Without IPv6, every address is every one of IPv4.
pub fn listen_addresses(address: &str) -> io::Result<Vec<SocketAddr>> {
    let lacks_ipv6 = || {
        let made = Socket::new(Domain::IPV6, Type::STREAM, None);
        made.is_err_and(|error| error.raw_os_error() == Some(libc::EAFNOSUPPORT))
    };
    let usable = |at: SocketAddr| match at.ip() == Ipv6Addr::UNSPECIFIED && lacks_ipv6() {
        true => (Ipv4Addr::UNSPECIFIED, at.port()).into(),
        false => at,
    };
    Ok(address.to_socket_addrs()?.map(usable).collect())
}

pub fn bind(address: &str) -> io::Result<TcpListener> {
    match listen_addresses(address)?[..] {
        [at] if at.ip() == Ipv6Addr::UNSPECIFIED => {
            let socket = Socket::new(Domain::IPV6, Type::STREAM, None)?;
            socket.set_only_v6(false)?;
            socket.set_reuse_address(true)?;
            socket.bind(&at.into())?;
            // As many as the kernel allows.
            socket.listen(i32::MAX)?;
            Ok(socket.into())
        }
        ref others => TcpListener::bind(others),
    }
}
