//! What a node or an operator needs to prove who it is, and to recognise the others.
//!
//! ```text
//! authority.pem        the first authority's certificate. It names the cluster, so it never changes
//! trust                "FWTRST\0" and 1, a `Trust` in CBOR, CRC-32 of both; absent until that first changes
//! node.pem, node.key   a node's, as they were deployed
//! renewed.key          a key that the node made itself, and its certificate. The newer of the two is used
//! operator.key         a named operator's key and certificate
//! ```
//!
//! A key and its certificate share a file wherever a crash could otherwise part them.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use alloy_primitives::{B256, hex, keccak256};
use forewarn_cluster::{Anchor, ClusterState, Trust};
use forewarn_types::{AUTHORITY_CERTIFICATE, NODE_CERTIFICATE, NodeId, Versions, tagged};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{CertificateError, Error};

use crate::Subject;
use crate::verifier::{Tls, Verifier};

const NODE_KEY: &str = "node.key";
pub(crate) const RENEWED_KEY: &str = "renewed.key";
pub(crate) const OPERATOR_KEY: &str = "operator.key";
const TRUST: &str = "trust";
const TRUST_MAGIC: &[u8; 8] = b"FWTRST\0\x01";

/// The public part: which cluster this is, and whom it accepts.
#[derive(Clone)]
pub struct Roots {
    /// As PEM.
    first: String,
    first_der: Vec<u8>,
    pub trust: Trust,
}

/// The certificate and the key are PEM.
#[derive(Clone)]
pub struct Credentials {
    pub(crate) roots: Roots,
    pub(crate) certificate: String,
    pub(crate) key: String,
}

impl Roots {
    pub(crate) fn new(first: String) -> io::Result<Self> {
        let first_der = parse(&first, AUTHORITY_CERTIFICATE)?.to_vec();
        let trust =
            Trust { cluster: hex::encode(&keccak256(&first_der)[..16]), ..Trust::default() };
        Ok(Self { first, first_der, trust })
    }

    pub fn load(dir: &Path) -> io::Result<Self> {
        let mut roots = Self::new(read(dir, AUTHORITY_CERTIFICATE)?)?;
        roots.merge_saved(dir).map(|()| roots)
    }

    /// A damaged file is an error, since doing without it would bring back what it revokes.
    fn merge_saved(&mut self, dir: &Path) -> io::Result<()> {
        let path = dir.join(TRUST);
        let name = path.display().to_string();
        if let Some(file) = if_present(fs::read(&path)).map_err(|it| unusable(&name, it))? {
            let damaged = |_| unusable(&name, "it is damaged. Copy that of another node over it");
            self.trust.merge(&tagged::unseal(TRUST_MAGIC, &file).map_err(damaged)?);
        }
        Ok(())
    }

    pub fn save_trust(&self, dir: &Path) -> io::Result<()> {
        write_private(dir, TRUST, tagged::seal(TRUST_MAGIC, &self.trust))
    }

    /// Refuses a folder that has another cluster's keys, and keeps what this one's has revoked.
    pub(crate) fn save(&self, dir: &Path) -> io::Result<()> {
        match if_present(read(dir, AUTHORITY_CERTIFICATE))?.and_then(|it| Self::new(it).ok()) {
            Some(there) if there.first_der == self.first_der => {}
            Some(_) => {
                let dir = dir.display();
                return Err(io::Error::other(format!("{dir} has the keys of another cluster")));
            }
            None => write_private(dir, AUTHORITY_CERTIFICATE, &self.first)?,
        }
        let mut all = self.clone();
        // A damaged one is replaced.
        let _ = all.merge_saved(dir);
        match all.trust.is_of_holders() && all.trust.holders.is_empty() {
            true => Ok(()),
            false => all.save_trust(dir),
        }
    }

    /// The first authority's certificate, as PEM. It tells this cluster from any other.
    pub fn cluster(&self) -> &str {
        &self.first
    }

    /// Those that are trusted now, oldest first.
    pub fn authorities(&self) -> Vec<Anchor> {
        match self.trust.authorities.is_empty() {
            true => vec![Anchor::new(self.first_der.clone(), 0)],
            false => self.trust.authorities.clone(),
        }
    }

    /// The log's trust, without its authorities if one of them is new here, and no present one has endorsed it.
    /// A node's stolen key may come to lead, and would otherwise outlast its renewal.
    pub fn vet(&self, state: &ClusterState) -> Trust {
        let (mut logged, own) = (state.trust().clone(), self.authorities());
        let is_vouched = |new: &Anchor| {
            let name = self.name_of(new);
            let endorsed = || self.verifier().ok()?.judge(&new.endorsement.as_deref()?.into()).ok();
            own.iter().any(|it| self.name_of(it) == name)
                || endorsed() == Some(Subject::authority(Some(name)))
        };
        let is_sound = !logged.authorities.is_empty() && logged.authorities.iter().all(is_vouched);
        if state.version() >= Versions::SIXTH && !is_sound {
            (logged.epoch, logged.authorities) = Default::default();
        }
        logged
    }

    pub(crate) fn name_of(&self, Anchor { certificate, since, .. }: &Anchor) -> B256 {
        keccak256([self.trust.cluster.as_bytes(), &since.to_le_bytes(), certificate].concat())
    }

    pub(crate) fn verifier(&self) -> io::Result<Verifier> {
        Verifier::new(&self.trust, self.authorities())
            .map_err(|error| unusable(AUTHORITY_CERTIFICATE, error))
    }
}

impl Credentials {
    /// See [`Roots::cluster`].
    pub fn authority(&self) -> &str {
        self.roots.cluster()
    }

    pub fn subject(&self) -> Option<Subject> {
        Subject::of(&parse(&self.certificate, NODE_CERTIFICATE).ok()?)
    }

    /// Their holder's [`Member::key`](forewarn_types::Member::key).
    pub fn member_key(&self) -> Option<B256> {
        self.subject()?.member_key
    }

    /// As a node's.
    pub fn save(&self, dir: &Path) -> io::Result<()> {
        self.roots.save(dir)?;
        write_private(dir, NODE_CERTIFICATE, &self.certificate)?;
        write_private(dir, NODE_KEY, &self.key)
    }

    /// As a node's next. A `node.pem` that is there stays, since the node's data is labelled with it.
    pub fn save_renewed(&self, dir: &Path) -> io::Result<()> {
        let holder = |pem: &str| Subject::of(&parse(pem, NODE_CERTIFICATE).ok()?)?.holder;
        match if_present(read(dir, NODE_CERTIFICATE))?.and_then(|it| holder(&it)) {
            None => self.save(dir)?,
            there if there == holder(&self.certificate) => self.roots.save(dir)?,
            Some(other) => {
                return Err(io::Error::other(format!("{} has the keys of {other}", dir.display())));
            }
        }
        // So that the same files are to be copied after a first renewal.
        Roots::load(dir)?.save_trust(dir)?;
        self.save_as(dir, RENEWED_KEY)
    }

    pub fn save_for_operator(&self, dir: &Path) -> io::Result<()> {
        self.roots.save(dir)?;
        self.save_as(dir, OPERATOR_KEY)
    }

    pub(crate) fn save_as(&self, dir: &Path, name: &str) -> io::Result<()> {
        write_private(dir, name, format!("{}\n{}", self.certificate, self.key))
    }

    pub(crate) fn load_from(dir: &Path, name: &str, roots: &Roots) -> io::Result<Option<Self>> {
        let both = if_present(read(dir, name))?;
        Ok(both.map(|it| Self { roots: roots.clone(), certificate: it.clone(), key: it }))
    }

    /// A node's. It also keeps its trust in the folder above, where no deployment puts back an old one.
    pub fn load(dir: &Path) -> io::Result<Self> {
        let mut roots = Roots::load(dir)?;
        dir.parent().map_or(Ok(()), |above| roots.merge_saved(above))?;
        let renewed = Self::load_from(dir, RENEWED_KEY, &roots)?;
        let deployed =
            Self { roots, certificate: read(dir, NODE_CERTIFICATE)?, key: read(dir, NODE_KEY)? };
        // Another node's may be left in a folder that these keys were copied over.
        let is_newer = |renewed: &Self| {
            let (new, old) = (renewed.accepted().ok()?, deployed.subject()?);
            let is_later = new.validity.issued > old.validity.issued;
            Some(new.holder == old.holder && is_later)
        };
        Ok(renewed.filter(|it| is_newer(it) == Some(true)).unwrap_or(deployed))
    }

    /// Fails unless these are usable keys of node `id`, as far as their own trust knows.
    pub fn check(&self, id: NodeId) -> io::Result<Subject> {
        self.tls()?;
        if !self.subject().is_some_and(|it| it.is_node(id)) {
            return Err(unusable(NODE_CERTIFICATE, format!("it was not issued to node {id}")));
        }
        self.accepted().map_err(|why| {
            let remedy = format!("`forewarn renew-keys {id} --out DIR` makes new keys");
            unusable(NODE_CERTIFICATE, format!("{why}. {remedy}"))
        })
    }

    pub(crate) fn accepted(&self) -> io::Result<Subject> {
        let verdict = self.roots.verifier()?.judge(&parse(&self.certificate, NODE_CERTIFICATE)?);
        verdict.map_err(|error| match error {
            Error::InvalidCertificate(CertificateError::Revoked) => {
                io::Error::other("it has been replaced or revoked")
            }
            Error::InvalidCertificate(CertificateError::UnknownIssuer) => {
                io::Error::other("it is not from the cluster's present authority")
            }
            error => io::Error::other(error),
        })
    }

    pub(crate) fn tls(&self) -> io::Result<Tls> {
        let certificate = parse(&self.certificate, NODE_CERTIFICATE)?;
        let key = PrivateKeyDer::from_pem_slice(self.key.as_bytes())
            .map_err(|error| unusable(NODE_KEY, error))?;
        self.roots.verifier()?.tls(certificate, key).map_err(|error| unusable(NODE_KEY, error))
    }
}

/// The first certificate in `pem`.
pub(crate) fn parse(pem: &str, file: &str) -> io::Result<CertificateDer<'static>> {
    CertificateDer::from_pem_slice(pem.as_bytes()).map_err(|error| unusable(file, error))
}

pub(crate) fn unusable(file: &str, cause: impl std::fmt::Display) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("{file} is unusable: {cause}"))
}

pub(crate) fn if_present<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    match read {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => read.map(Some),
    }
}

pub(crate) fn read(dir: &Path, name: &str) -> io::Result<String> {
    let path = dir.join(name);
    fs::read_to_string(&path).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()))
    })
}

/// Atomically and durably.
pub(crate) fn write_private(dir: &Path, name: &str, text: impl AsRef<[u8]>) -> io::Result<()> {
    let (path, draft) = (dir.join(name), dir.join(format!("{name}.new")));
    let write = || {
        fs::create_dir_all(dir)?;
        let mut options = OpenOptions::new();
        let mut file = options.write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(text.as_ref())?;
        file.sync_all()?;
        fs::rename(&draft, &path)?;
        File::open(dir)?.sync_all()
    };
    write().map_err(|error| {
        io::Error::new(error.kind(), format!("cannot write {}: {error}", path.display()))
    })
}
