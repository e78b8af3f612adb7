//! Connections from an operator to a node's admin port.
//!
//! They use the cluster's mutual TLS, but the client's certificate must name `operator.forewarn`.
//! Only the holder of the authority's key can make one, so a node's keys administer nothing.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;

use forewarn_types::NodeId;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection};

use crate::credentials::node_name;
use crate::door::accept_until;
use crate::handshake::{connect, explain, refused};
use crate::{Authority, Connection, Credentials, SILENCE_MAX};

/// The right to administer a cluster. Its certificate lives only in memory.
#[derive(Clone)]
pub struct Operator(Arc<ClientConfig>);

impl Operator {
    pub fn new(authority: &Authority) -> io::Result<Self> {
        Ok(Self(authority.issue_to(&[operator_name()])?.tls(&operator_name())?.0.into()))
    }

    /// Fails unless node `id` of this cluster is what answers at `address`.
    pub fn connect(&self, id: NodeId, address: &str) -> io::Result<Connection> {
        let tls = ClientConnection::new(self.0.clone(), node_name(id)).map_err(io::Error::other)?;
        Connection::open(tls.into(), connect(address)?, SILENCE_MAX).map_err(explain)
    }
}

/// Serves each operator's connection on a thread of its own, for the life of the process.
pub fn serve_operators(
    listener: TcpListener,
    id: NodeId,
    credentials: &Credentials,
    serve: impl Fn(Connection) -> io::Result<()> + Clone + Send + 'static,
) -> io::Result<()> {
    let config = Arc::new(credentials.tls(&node_name(id))?.1);
    listener.set_nonblocking(true)?;
    let serve = move |connection: Connection| match connection.is_peer_named(&operator_name()) {
        true => serve(connection),
        false => Err(refused("the admin port takes only an operator's certificate")),
    };
    crate::spawn("admin-accept".into(), move || accept_until(&listener, &config, || false, serve))
}

fn operator_name() -> ServerName<'static> {
    "operator.forewarn".try_into().expect("a valid DNS name")
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    #[test]
    fn only_this_clusters_operator_is_served() {
        let (authority, listener) =
            (Authority::generate().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let address = listener.local_addr().unwrap().to_string();
        let greet = |mut connection: Connection| connection.send(&[b"welcome"]);
        serve_operators(listener, 1, &authority.issue(1).unwrap(), greet).unwrap();
        let visit = |operator: Operator, id| operator.connect(id, &address)?.receive();

        assert_eq!(visit(Operator::new(&authority).unwrap(), 1).unwrap(), "welcome");
        assert!(visit(Operator::new(&authority).unwrap(), 2).is_err());
        assert!(visit(Operator::new(&Authority::generate().unwrap()).unwrap(), 1).is_err());
        let node = authority.issue(2).unwrap().tls(&node_name(2)).unwrap().0;
        assert!(visit(Operator(node.into()), 1).is_err());

        let (mut plain, mut reply) = (std::net::TcpStream::connect(&address).unwrap(), Vec::new());
        plain.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
        let _ = plain.read_to_end(&mut reply);
        assert!(!reply.ends_with(b"welcome"));
    }
}
