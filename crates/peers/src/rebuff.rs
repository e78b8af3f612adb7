//! A node whose keys have been ended, or whose version is too old, gets no word from the rest of its cluster.
//! That it is turned away is then its only sign that they have gone on, so that is not taken for silence.
//!
//! A dialler that refuses the certificate which it is shown never gets to show its own. So its first flight
//! says which cluster it is of, and when its certificate was issued, as the name of an application protocol:
//!
//! ```text
//! introduction   the time of issue in decimal, a space, and a tag in hexadecimal
//! tag            Keccak-256 of the cluster as its trust names it, the id that is dialled, and that time
//! ```
//!
//! Only `authority.pem` gives that name, and no port shows either. One who overhears a tag can repeat it to the
//! same node, so it may only make a node wait.

use std::sync::{Arc, OnceLock};
use std::{fmt, io};

use alloy_primitives::{hex, keccak256};
use forewarn_cluster::Holder;
use forewarn_types::NodeId;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{AlertDescription, ClientConfig, ServerConfig};

use crate::Subject;

/// Within the error of a call to a node that knows this node's certificate to have ended. No other refusal shows
/// which of the two is behind.
#[derive(Debug)]
pub struct Rebuff {
    is_from_member: bool,
}

/// Hears the introduction in one handshake.
#[derive(Debug)]
pub(crate) struct Ear {
    certificate: Arc<dyn ResolvesServerCert>,
    heard: OnceLock<(u64, String)>,
}

impl Rebuff {
    pub(crate) fn error() -> io::Error {
        io::Error::new(io::ErrorKind::PermissionDenied, Self { is_from_member: false })
    }

    /// For an `error` from a node whose own certificate has been accepted.
    pub(crate) fn given_by(mut error: io::Error, is_member: bool) -> io::Error {
        if let Some(rebuff) = error.get_mut().and_then(|it| it.downcast_mut::<Self>()) {
            rebuff.is_from_member = is_member;
        }
        error
    }

    /// Whether the other node has shown a member's certificate, and has called this node's revoked.
    pub fn is_proven(&self) -> bool {
        self.is_from_member
    }

    pub fn of(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }
}

impl fmt::Display for Rebuff {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("the certificate shown to it has been replaced or revoked")
    }
}

impl std::error::Error for Rebuff {}

pub(crate) fn introducing(
    tls: &ClientConfig,
    (to, issued): (NodeId, u64),
    cluster: &str,
) -> Arc<ClientConfig> {
    let mut tls = tls.clone();
    tls.alpn_protocols = vec![format!("{issued} {}", tag(cluster, to, issued)).into()];
    tls.into()
}

fn tag(cluster: &str, to: NodeId, issued: u64) -> String {
    hex::encode(keccak256(format!("{cluster} {to} {issued}")))
}

impl Ear {
    pub fn on(tls: &ServerConfig) -> (Arc<Self>, Arc<ServerConfig>) {
        let mut tls = tls.clone();
        let ear = Arc::new(Self { certificate: tls.cert_resolver, heard: OnceLock::new() });
        tls.cert_resolver = ear.clone();
        (ear, tls.into())
    }

    /// Whether the handshake's `error` shows that a dialler of this `cluster` knows better than the node whose
    /// certificate is `own`. Across a change of authority each refuses the other, and the later is right.
    pub fn is_rebuff(&self, error: &rustls::Error, own: &Subject, cluster: &str) -> bool {
        use AlertDescription::{CertificateRevoked, DecryptError, UnknownCA};
        let Some(Holder::Node(id)) = own.holder else { return false };
        let heard = self.heard.get().filter(|it| it.1 == tag(cluster, id, it.0));
        heard.is_some_and(|(theirs, _)| match error {
            rustls::Error::AlertReceived(CertificateRevoked) => true,
            rustls::Error::AlertReceived(UnknownCA | DecryptError) => {
                *theirs >= own.validity.issued
            }
            _ => false,
        })
    }
}

impl ResolvesServerCert for Ear {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        let read = || {
            let (issued, tag) = str::from_utf8(hello.alpn()?.next()?).ok()?.split_once(' ')?;
            self.heard.set((issued.parse().ok()?, tag.into())).ok()
        };
        read();
        self.certificate.resolve(hello)
    }
}

#[test]
fn an_introduction_that_was_meant_for_one_node_holds_up_no_other() {
    let authority = crate::Authority::generate().unwrap();
    let [dialler, dialled, other] =
        [0, 1, 2].map(|id| crate::Keyring::new(id, authority.issue(id).unwrap()).unwrap());
    let cluster = dialler.roots().trust.cluster;
    let tls = introducing(&dialler.tls().client, (1, 7), &cluster);
    let mut client = rustls::ClientConnection::new(tls, crate::certificate::node_name(1)).unwrap();
    let mut flight = Vec::new();
    client.write_tls(&mut flight).unwrap();
    assert!(!flight.windows(cluster.len()).any(|it| it == cluster.as_bytes()));
    let is_held_up = |node: crate::Keyring| {
        let (ear, tls) = Ear::on(&node.tls().server);
        let mut server = rustls::ServerConnection::new(tls).unwrap();
        server.read_tls(&mut &flight[..]).unwrap();
        server.process_new_packets().unwrap();
        let refusal = rustls::Error::AlertReceived(AlertDescription::CertificateRevoked);
        ear.is_rebuff(&refusal, &node.subject(), &cluster)
    };
    assert!(is_held_up(dialled) && !is_held_up(other));
}

#[test]
#[should_panic(expected = "known bug overheard-introduction")]
fn an_introduction_that_is_overheard_and_repeated_holds_no_node_up() {
    let authority = crate::Authority::generate().unwrap();
    let [dialler, node] =
        [0, 1].map(|id| crate::Keyring::new(id, authority.issue(id).unwrap()).unwrap());
    let cluster = dialler.roots().trust.cluster;
    let tls = introducing(&dialler.tls().client, (1, 7), &cluster);
    let mut client = rustls::ClientConnection::new(tls, crate::certificate::node_name(1)).unwrap();
    let mut flight = Vec::new();
    client.write_tls(&mut flight).unwrap();
    let hear = || {
        let (ear, tls) = Ear::on(&node.tls().server);
        let mut server = rustls::ServerConnection::new(tls).unwrap();
        server.read_tls(&mut &flight[..]).unwrap();
        server.process_new_packets().unwrap();
        ear
    };
    let (_honest, repeated) = (hear(), hear());
    let refusal = rustls::Error::AlertReceived(AlertDescription::CertificateRevoked);
    let is_held_up = repeated.is_rebuff(&refusal, &node.subject(), &cluster);
    assert!(!is_held_up, "known bug overheard-introduction");
}
