//! Opening a node's ports. `[::]` means every address of both families, on any host.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, ToSocketAddrs, UdpSocket};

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

/// Whether nothing listens on that port. Only this machine's kernel can say, so it is `None` for any other.
pub fn is_vacant(address: &str) -> Option<bool> {
    let is_vacant = |at: SocketAddr| {
        let any: IpAddr = if at.is_ipv4() { [0; 4].into() } else { [0; 16].into() };
        // This sends nothing. A bind would not do, since a machine may let any address be bound.
        let route = UdpSocket::bind((any, 0)).ok()?;
        if !at.ip().is_loopback() && route.connect(at).and(route.local_addr()).ok()?.ip() != at.ip()
        {
            return None;
        }
        // One that does not listen is in the way of no node that starts just now.
        let probe = Socket::new(Domain::for_address(at), Type::STREAM, None).ok()?;
        probe.set_reuse_address(true).ok()?;
        Some(probe.bind(&SocketAddr::new(any, at.port()).into()).is_ok())
    };
    address.to_socket_addrs().ok()?.map(is_vacant).min()?
}

#[test]
fn a_port_is_not_vacant_while_any_address_has_a_listener_on_it() {
    let listener = bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    assert_eq!(is_vacant(&format!("127.0.0.2:{port}")), Some(false));
    assert_eq!(is_vacant("127.0.0.2:0"), Some(true));
}
