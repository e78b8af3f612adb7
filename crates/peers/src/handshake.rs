//! How two nodes meet: mutual TLS, then a hello from the dialler and an answer.
//!
//! ```text
//! hello    "FWPR", 5, and `Hello` with tagged fields
//! answer   0 (accepted), 1 (not listening for that yet), or 2 and the reason for refusing (text)
//! ```
//!
//! Every later release begins in this way, so any two can say why they do not belong together. Two nodes
//! talk if their ranges of versions overlap. The link has no version of its own: each node accepts all that
//! it supports, and sends what the cluster's version has.

use std::io::{self, ErrorKind};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use alloy_primitives::B256;
use forewarn_types::wire::{DecodeError, Reader, Wire};
use forewarn_types::{NodeId, Versions, tagged};
use parking_lot::Mutex;
use rustls::{AlertDescription, CertificateError};

use crate::certificate::node_name;
use crate::connection::{Connection, Socket};
use crate::rebuff::{Rebuff, introducing};
use crate::{Channel, Credentials, Keyring, SILENCE_MAX, Service};

/// Up to 0.4.0, the last byte was lower.
const MAGIC: [u8; 5] = *b"FWPR\x05";
const HELLO_BYTES_MAX: usize = 1024;
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);

/// This node, as its peers see it.
pub(crate) struct Identity {
    pub id: NodeId,
    pub profile: Mutex<Profile>,
    genesis: B256,
    cluster: String,
    pub keyring: Keyring,
}

/// What a node says of itself when it dials.
#[derive(Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Profile {
    /// Those that its executable supports, from the cluster's version on as far as it knows that.
    #[n(0)]
    pub versions: Versions,
}

#[derive(Clone, Copy, Debug, PartialEq, minicbor::Encode, minicbor::Decode)]
pub(crate) enum Purpose {
    #[n(0)]
    Link(#[n(0)] Channel),
    #[n(1)]
    Call(#[n(0)] Service),
}

#[derive(Debug, PartialEq, minicbor::Encode, minicbor::Decode)]
pub(crate) struct Hello {
    #[n(0)]
    pub profile: Profile,
    #[n(1)]
    pub from: NodeId,
    #[n(2)]
    pub purpose: Purpose,
    #[cbor(n(3), with = "tagged::bytes")]
    genesis: B256,
    /// The dialler's own. Empty if it is no member.
    #[n(4)]
    pub address: String,
    /// As its trust names it. Two clusters may have been given one authority.
    #[n(5)]
    cluster: Option<String>,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Answer {
    Accepted,
    NotReady,
    Refused(String),
}

impl Identity {
    pub fn new(id: NodeId, genesis: B256, credentials: &Credentials) -> io::Result<Self> {
        let keyring = Keyring::new(id, credentials.clone())?;
        let profile = Profile { versions: Versions::SUPPORTED }.into();
        Ok(Self { id, profile, genesis, cluster: keyring.roots().trust.cluster, keyring })
    }

    /// Fails with [`ErrorKind::PermissionDenied`] when the two nodes do not belong together, or
    /// `admit` gives a reason against the one that answers.
    pub fn dial(
        &self,
        to: NodeId,
        address: &str,
        purpose: Purpose,
        own_address: String,
        admit: impl FnOnce(&Connection) -> Result<bool, String>,
    ) -> io::Result<Connection> {
        let issued = self.keyring.subject().validity.issued;
        let tls = introducing(&self.keyring.tls().client, (to, issued), &self.cluster);
        let tls = rustls::ClientConnection::new(tls, node_name(to)).map_err(io::Error::other)?;
        // Anybody who holds that address can send an alert before it has shown a certificate.
        let unproven =
            |it: io::Error| if Rebuff::of(&it).is_some() { refused(it.to_string()) } else { it };
        let opened = Connection::open(tls.into(), connect(address)?, SILENCE_MAX);
        let mut connection = opened.map_err(explain).map_err(unproven)?;
        self.keyring.watch(&connection)?;
        if !admit(&connection).map_err(refused)? {
            return Err(io::Error::other("too many calls with replicas are open"));
        }
        let profile = *self.profile.lock();
        let hello = Hello {
            profile,
            from: self.id,
            purpose,
            genesis: self.genesis,
            address: own_address,
            cluster: Some(self.cluster.clone()),
        };
        // A node that refuses the certificate hangs up, but has said why.
        let (sent, is_member) =
            (connection.send(&[hello.to_bytes()]), !connection.peer()?.is_replica);
        match receive(&mut connection)
            .map_err(|error| Rebuff::given_by(explain(error), is_member))?
        {
            Answer::Accepted => sent.map(|()| connection),
            Answer::NotReady => {
                Err(io::Error::other("it is still starting, or has no room for that"))
            }
            Answer::Refused(reason) => Err(refused(reason)),
        }
    }

    /// A dialler's hello, or the reason for refusing it. The caller sends the [`Answer`].
    pub fn hear_hello(&self, connection: &mut Connection) -> io::Result<Result<Hello, String>> {
        let versions = self.profile.lock().versions;
        Ok(match receive::<Hello>(connection) {
            Err(error) if error.kind() == ErrorKind::InvalidData => Err(error.to_string()),
            Err(error) => return Err(error),
            Ok(hello) if !connection.peer()?.is_node(hello.from) => {
                Err(format!("the certificate was not issued to node {}", hello.from))
            }
            Ok(hello) if hello.cluster.as_ref().is_some_and(|it| *it != self.cluster) => {
                Err("another cluster: the two nodes' authority.pem differ".into())
            }
            Ok(hello) if hello.genesis != self.genesis => Err(format!(
                "another genesis: node {} has {}, and node {} has {}",
                hello.from, hello.genesis, self.id, self.genesis
            )),
            // Members that were lost before an upgrade must still learn that the cluster has gone on.
            Ok(hello) if hello.purpose == Purpose::Call(Service::News) => Ok(hello),
            Ok(hello) if hello.profile.versions.shared_with(versions).is_none() => {
                if hello.profile.versions.oldest > versions.newest {
                    self.keyring.note_rebuff();
                }
                Err(format!(
                    "no common cluster version: node {} runs at {}, and node {} at {versions}",
                    hello.from, hello.profile.versions, self.id
                ))
            }
            Ok(hello) => Ok(hello),
        })
    }
}

/// Resolves the name afresh, since a replaced machine keeps its name and changes its address.
pub(crate) fn connect(address: &str) -> io::Result<Socket> {
    let mut failure = io::Error::other(format!("{address} resolves to no address"));
    for candidate in address.to_socket_addrs()? {
        match TcpStream::connect_timeout(&candidate, CONNECT_TIMEOUT) {
            Ok(stream) => return Ok(Socket(stream.into())),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

fn receive<T: Wire>(connection: &mut Connection) -> io::Result<T> {
    let frame = connection.receive_frame(HELLO_BYTES_MAX)?.unwrap_or_default();
    T::from_bytes(&frame).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
}

pub(crate) fn refused(reason: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::PermissionDenied, reason.into())
}

/// Puts a failed TLS handshake in an operator's terms.
pub(crate) fn explain(error: io::Error) -> io::Error {
    use rustls::Error::{AlertReceived, InvalidCertificate};
    match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(
            InvalidCertificate(CertificateError::UnknownIssuer | CertificateError::BadSignature)
            | AlertReceived(AlertDescription::UnknownCA),
        ) => refused(
            "another cluster: the two nodes' keys come from different authorities, or from one that has been replaced",
        ),
        Some(InvalidCertificate(CertificateError::Revoked)) => {
            refused("its certificate has been replaced or revoked")
        }
        Some(AlertReceived(AlertDescription::CertificateRevoked)) => Rebuff::error(),
        Some(InvalidCertificate(cause @ CertificateError::NotValidForNameContext { .. })) => {
            refused(format!("another node answers at that address: {cause}"))
        }
        _ => error,
    }
}

impl Wire for Hello {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&MAGIC);
        tagged::put(out, self);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        if reader.array()? != MAGIC {
            return Err(DecodeError("the nodes speak different versions of the peer protocol"));
        }
        tagged::read(reader)
    }
}

impl Wire for Answer {
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Accepted => out.push(0),
            Self::NotReady => out.push(1),
            Self::Refused(reason) => {
                out.push(2);
                reason.encode(out);
            }
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        match reader.byte()? {
            0 => Ok(Self::Accepted),
            1 => Ok(Self::NotReady),
            2 => Ok(Self::Refused(reader.read()?)),
            _ => Err(DecodeError("unknown answer to a hello")),
        }
    }
}

/// Takes `bytes` as a hello and as an answer. Panics unless what is accepted round-trips.
#[cfg(any(test, feature = "fuzzing"))]
pub fn fuzz_handshake(bytes: &[u8]) {
    fn check<T: Wire + PartialEq + std::fmt::Debug>(bytes: Vec<u8>) {
        if let Ok(decoded) = T::from_bytes(&bytes.into()) {
            assert_eq!(T::from_bytes(&decoded.to_bytes()), Ok(decoded));
        }
    }
    check::<Hello>([&MAGIC[..], bytes].concat());
    check::<Answer>(bytes.into());
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_hello_round_trips_and_survives_damage(
            from: NodeId, channel in 0..=Channel::ALL.len(), address: String, at: usize, byte: u8,
        ) {
            let link = Channel::ALL.get(channel).copied().map(Purpose::Link);
            let purpose = link.unwrap_or(Purpose::Call(Service::Orders));
            let profile = Profile { versions: Versions::SUPPORTED };
            let hello = Hello { profile, from, purpose, genesis: B256::repeat_byte(from as u8), address, cluster: None };
            let mut bytes = hello.to_bytes().to_vec();
            prop_assert_eq!(Hello::from_bytes(&bytes.clone().into()), Ok(hello));
            let at = at % bytes.len();
            bytes[at] = byte;
            let _ = Hello::from_bytes(&bytes.clone().into());
            prop_assert!(Hello::from_bytes(&bytes[..at].to_vec().into()).is_err());
        }

        #[test]
        fn any_bytes_are_refused_or_round_trip(bytes in prop::collection::vec(0..3u8, 0..40)) {
            fuzz_handshake(&bytes);
        }
    }
}
