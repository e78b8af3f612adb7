//! A running node's credentials. Both its ports use them, and they change with no restart.
//!
//! A connection lasts only while the certificate that opened it is accepted, or a later one that has vouched for it.

use std::collections::BTreeSet;
use std::io;
use std::net::TcpStream;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Instant;

use forewarn_cluster::{Holder, Trust};
use forewarn_types::NodeId;
use parking_lot::{Mutex, MutexGuard};
use rcgen::{KeyPair, PublicKeyData};
use rustls::pki_types::CertificateDer;

use crate::connection::Socket;
use crate::credentials::{RENEWED_KEY, parse};
use crate::handshake::{explain, refused};
use crate::verifier::Tls;
use crate::{Connection, Credentials, Roots, Subject};

#[derive(Clone)]
pub struct Keyring(Arc<Shared>);

struct Shared {
    id: NodeId,
    /// Handshakes need it, so it is never held while the disk is used.
    current: Mutex<Current>,
    /// Held first, and through each write.
    files: Mutex<Files>,
}

struct Current {
    credentials: Credentials,
    subject: Subject,
    tls: Tls,
    open: Vec<Open>,
    /// The peers have yet to hear of the certificate.
    is_renewing: bool,
    rebuffed: Option<Instant>,
}

#[derive(Clone)]
struct Open {
    id: [u8; 32],
    holder: Option<Holder>,
    certificate: CertificateDer<'static>,
    stream: Weak<TcpStream>,
}

struct Files {
    saved: Trust,
    /// As PEM. It awaits its certificate.
    next_key: String,
}

impl Keyring {
    pub fn new(id: NodeId, credentials: Credentials) -> io::Result<Self> {
        let (subject, tls) = (credentials.check(id)?, credentials.tls()?);
        let files =
            Files { saved: credentials.roots.trust.clone(), next_key: String::new() }.into();
        let current = Current {
            credentials,
            subject,
            tls,
            open: Vec::new(),
            is_renewing: false,
            rebuffed: None,
        }
        .into();
        Ok(Self(Arc::new(Shared { id, current, files })))
    }

    /// Of the certificate in use.
    pub fn subject(&self) -> Subject {
        self.0.current.lock().subject.clone()
    }

    /// The same, once ending the one before it would break no link.
    pub fn settled_subject(&self) -> Option<Subject> {
        let current = self.0.current.lock();
        (!current.is_renewing).then(|| current.subject.clone())
    }

    /// The one in use, as DER.
    pub fn certificate(&self) -> io::Result<Vec<u8>> {
        Ok(parse(&self.0.current.lock().credentials.certificate, RENEWED_KEY)?.to_vec())
    }

    /// Of a certificate that this node would accept. That does not show who has its key.
    pub fn judge(&self, certificate: &[u8]) -> Option<Subject> {
        self.tls().verifier.judge(&certificate.into()).ok()
    }

    /// When a dialler last gave this node a [rebuff](crate::Rebuff).
    pub fn rebuffed(&self) -> Option<Instant> {
        self.0.current.lock().rebuffed
    }

    pub(crate) fn note_rebuff(&self) {
        self.0.current.lock().rebuffed = Some(Instant::now());
    }

    pub fn roots(&self) -> Roots {
        self.0.current.lock().credentials.roots.clone()
    }

    /// Merges `trust` into its own, and ends the connections that are no longer accepted.
    pub fn learn(&self, trust: &Trust) -> io::Result<()> {
        let mut current = self.0.current.lock();
        let mut credentials = current.credentials.clone();
        credentials.roots.trust.merge(trust);
        if credentials.roots.trust == current.credentials.roots.trust {
            return Ok(());
        }
        (current.tls, current.credentials) = (credentials.tls()?, credentials);
        let (verifier, mut open) = (current.tls.verifier.clone(), current.open.clone());
        drop(current);
        // A peer has a dozen connections, and one certificate.
        open.sort_by(|a, b| a.certificate.cmp(&b.certificate));
        let holders = open.chunk_by(|a, b| a.certificate == b.certificate);
        let refused = holders.filter(|it| verifier.judge(&it[0].certificate).is_err()).flatten();
        refused.filter_map(|it| it.stream.upgrade()).for_each(|it| Socket(it).close());
        Ok(())
    }

    /// Makes what it has learnt durable, for [`Credentials::load`] of `dir`.
    pub fn save_trust(&self, dir: &Path) -> io::Result<()> {
        let (mut files, roots) = (self.0.files.lock(), self.roots());
        if files.saved != roots.trust {
            roots.save_trust(dir.parent().unwrap_or(dir))?;
            // So that a copy of the keys is whole by itself. They may be read-only.
            let _ = roots.save_trust(dir);
            files.saved = roots.trust;
        }
        Ok(())
    }

    /// Returns the public half of a new key. The private half never leaves the node.
    pub fn make_key(&self) -> io::Result<Vec<u8>> {
        let key = KeyPair::generate().map_err(io::Error::other)?;
        self.0.files.lock().next_key = key.serialize_pem();
        Ok(key.subject_public_key_info())
    }

    /// Goes over to the key last made. It is saved in `dir` before anyone sees it, since the old one may be
    /// revoked from then on.
    pub(crate) fn install(
        &self,
        certificate: String,
        dir: &Path,
        tell_peers: impl FnOnce(),
    ) -> io::Result<()> {
        let (files, old) = (self.0.files.lock(), self.subject());
        let mut new = Credentials { roots: self.roots(), certificate, key: files.next_key.clone() };
        // The next start will judge it by this.
        new.roots.trust = files.saved.clone();
        let subject = new.check(self.0.id)?;
        if subject.member_key != old.member_key || subject.validity.issued <= old.validity.issued {
            return Err(io::Error::other("the certificate does not follow the one in use"));
        }
        // A replacement that has seen this node's certificate may end all other authorities at any moment.
        new.roots.trust.authorities = Vec::from_iter(new.roots.authorities().pop());
        new.accepted().map_err(|_| {
            refused("the authority that signed is being replaced: let `replace-authority` finish")
        })?;
        new.save_as(dir, RENEWED_KEY)?;
        let mut current = self.0.current.lock();
        new.roots = current.credentials.roots.clone();
        (current.tls, current.credentials, current.subject) = (new.tls()?, new, subject);
        current.is_renewing = true;
        MutexGuard::unlocked(&mut current, tell_peers);
        current.is_renewing = false;
        Ok(())
    }

    /// The nodes that have a connection with this one.
    pub(crate) fn connected(&self) -> BTreeSet<NodeId> {
        let node = |it: &Open| match it.holder {
            Some(Holder::Node(id)) if it.stream.strong_count() > 0 => Some(id),
            _ => None,
        };
        self.0.current.lock().open.iter().filter_map(node).collect()
    }

    pub(crate) fn connections_with(&self, peer: NodeId) -> Vec<[u8; 32]> {
        let (current, peer) = (self.0.current.lock(), Some(Holder::Node(peer)));
        current.open.iter().filter(|it| it.holder == peer).map(|it| it.id).collect()
    }

    /// From now on, the caller's connections with these ids are judged by the certificate of `call`.
    pub(crate) fn carry_over(&self, ids: &[[u8; 32]], call: &Connection) -> io::Result<()> {
        let Open { holder, certificate, .. } = Open::of(call)?;
        let mut current = self.0.current.lock();
        let vouched =
            current.open.iter_mut().filter(|it| it.holder == holder && ids.contains(&it.id));
        vouched.for_each(|it| it.certificate = certificate.clone());
        Ok(())
    }

    pub(crate) fn tls(&self) -> Tls {
        self.0.current.lock().tls.clone()
    }

    /// For each new connection. Its handshake may have begun before a revocation.
    pub(crate) fn watch(&self, connection: &Connection) -> io::Result<()> {
        let open = Open::of(connection)?;
        let mut current = self.0.current.lock();
        current.open.retain(|it| it.stream.strong_count() > 0);
        current.open.push(open.clone());
        let verifier = current.tls.verifier.clone();
        drop(current);
        verifier.judge(&open.certificate).map(drop).map_err(|it| explain(io::Error::other(it)))
    }
}

impl Open {
    fn of(connection: &Connection) -> io::Result<Self> {
        let certificate = connection.peer_certificate().ok_or_else(|| refused("no certificate"))?;
        Ok(Self {
            id: connection.id()?,
            holder: connection.peer()?.holder,
            certificate: certificate.clone(),
            stream: Arc::downgrade(&connection.socket().0),
        })
    }
}
