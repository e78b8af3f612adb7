//! Connections from an operator to a node's admin port.
//!
//! They use the cluster's mutual TLS, but the client's certificate must be an operator's. Only the holder of the
//! authority's key can make one, so a node's keys administer nothing.

use std::io;
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;

use forewarn_types::NodeId;
use rustls::{ClientConfig, ClientConnection};

use crate::certificate::node_name;
use crate::credentials::{OPERATOR_KEY, unusable};
use crate::door::accept_until;
use crate::handshake::{connect, explain, refused};
use crate::{Authority, Connection, Credentials, Keyring, Roots, SILENCE_MAX, Subject};

/// The right to use a cluster's admin ports.
#[derive(Clone)]
pub struct Operator {
    credentials: Credentials,
    tls: Arc<ClientConfig>,
}

impl Operator {
    /// As the holder of the authority's key. Its certificate lives only in memory.
    pub fn new(authority: &Authority) -> io::Result<Self> {
        Self::with(authority.own_credentials()?)
    }

    /// The named operator whose keys are in `dir`, or else the holder of the authority's key there.
    pub fn load(dir: &Path, roots: &Roots) -> io::Result<Self> {
        match Credentials::load_from(dir, OPERATOR_KEY, roots)? {
            Some(own) => Self::with(own)
                .map_err(|_| unusable(OPERATOR_KEY, "it must hold a certificate and its key")),
            None => Self::new(&Authority::load(dir)?),
        }
    }

    /// The same operator, who judges nodes by `roots`.
    pub fn trusting(&self, roots: Roots) -> io::Result<Self> {
        Self::with(Credentials { roots, ..self.credentials.clone() })
    }

    fn with(credentials: Credentials) -> io::Result<Self> {
        Ok(Self { tls: credentials.tls()?.client, credentials })
    }

    pub fn subject(&self) -> Option<Subject> {
        self.credentials.subject()
    }

    /// Fails unless node `id` of this cluster is what answers at `address`.
    pub fn connect(&self, id: NodeId, address: &str) -> io::Result<Connection> {
        let tls =
            ClientConnection::new(self.tls.clone(), node_name(id)).map_err(io::Error::other)?;
        Connection::open(tls.into(), connect(address)?, SILENCE_MAX).map_err(explain)
    }
}

/// Serves each operator's connection on a thread of its own, for the life of the process.
pub fn serve_operators(
    listener: TcpListener,
    keyring: Keyring,
    serve: impl Fn(Connection) -> io::Result<()> + Clone + Send + 'static,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let serve = move |connection: Connection| match connection.peer()?.role {
        Some(_) => serve(connection),
        None => Err(refused("the admin port takes only an operator's certificate")),
    };
    crate::spawn("admin-accept".into(), move || accept_until(&listener, &keyring, || false, serve))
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
        serve_operators(listener, Keyring::new(1, authority.issue(1).unwrap()).unwrap(), greet)
            .unwrap();
        let visit = |operator: Operator, id| operator.connect(id, &address)?.receive();

        assert_eq!(visit(Operator::new(&authority).unwrap(), 1).unwrap(), "welcome");
        assert!(visit(Operator::new(&authority).unwrap(), 2).is_err());
        assert!(visit(Operator::new(&Authority::generate().unwrap()).unwrap(), 1).is_err());
        let node = Operator::with(authority.issue(2).unwrap()).unwrap();
        assert!(visit(node, 1).is_err());

        let (mut plain, mut reply) = (std::net::TcpStream::connect(&address).unwrap(), Vec::new());
        plain.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
        let _ = plain.read_to_end(&mut reply);
        assert!(!reply.ends_with(b"welcome"));
    }
}
