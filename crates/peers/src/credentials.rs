//! The keys that make a set of nodes one cluster.
//!
//! A cluster has one certificate authority, made at set-up. A node's certificate names it
//! `node-ID.forewarn`, whatever its host is called, so a node can move without a new certificate.
//! That of a node that is added later also names it `added.forewarn`, so that it never passes for a
//! member whose certificate the log does not name. Only operators' commands need the authority's key.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use alloy_primitives::{B256, hex, keccak256};
use forewarn_types::{AUTHORITY_CERTIFICATE, NODE_CERTIFICATE, NodeId};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};

const AUTHORITY_KEY: &str = "authority.key";
const NODE_KEY: &str = "node.key";

/// Signs the certificates of one cluster's nodes.
pub struct Authority {
    certificate: String,
    key: KeyPair,
}

/// What one node needs to prove who it is and to recognise its peers, as PEM.
#[derive(Clone)]
pub struct Credentials {
    authority: String,
    certificate: String,
    key: String,
}

impl Authority {
    pub fn generate() -> io::Result<Self> {
        let key = KeyPair::generate().map_err(io::Error::other)?;
        let certificate = Self::parameters(&key).self_signed(&key).map_err(io::Error::other)?;
        Ok(Self { certificate: certificate.pem(), key })
    }

    /// For a founder.
    pub fn issue(&self, id: NodeId) -> io::Result<Credentials> {
        self.issue_to(&[node_name(id)])
    }

    pub fn issue_to_newcomer(&self, id: NodeId) -> io::Result<Credentials> {
        self.issue_to(&[node_name(id), newcomer_name()])
    }

    pub(crate) fn issue_to(&self, names: &[ServerName]) -> io::Result<Credentials> {
        let key = KeyPair::generate().map_err(io::Error::other)?;
        let issuer = Issuer::new(Self::parameters(&self.key), &self.key);
        let certificate =
            CertificateParams::new(Vec::from_iter(names.iter().map(|it| it.to_str().into())))
                .and_then(|parameters| parameters.signed_by(&key, &issuer))
                .map_err(io::Error::other)?;
        Ok(Credentials {
            authority: self.certificate.clone(),
            certificate: certificate.pem(),
            key: key.serialize_pem(),
        })
    }

    /// As PEM. It is public, and tells this cluster from any other.
    pub fn certificate(&self) -> &str {
        &self.certificate
    }

    /// Writes `authority.pem` and `authority.key`.
    pub fn save(&self, dir: &Path) -> io::Result<()> {
        write_private(dir, AUTHORITY_CERTIFICATE, &self.certificate)?;
        write_private(dir, AUTHORITY_KEY, &self.key.serialize_pem())
    }

    pub fn load(dir: &Path) -> io::Result<Self> {
        let key = KeyPair::from_pem(&read(dir, AUTHORITY_KEY)?)
            .map_err(|error| unusable(AUTHORITY_KEY, error))?;
        Ok(Self { certificate: read(dir, AUTHORITY_CERTIFICATE)?, key })
    }

    /// The name is drawn from the key, so that another cluster's certificate fails as "unknown
    /// issuer" and can be reported as such.
    fn parameters(key: &KeyPair) -> CertificateParams {
        let fingerprint = hex::encode(&keccak256(key.public_key_raw())[..8]);
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, format!("Forewarn {fingerprint}"));
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters
    }
}

impl Credentials {
    /// See [`Authority::certificate`].
    pub fn authority(&self) -> &str {
        &self.authority
    }

    /// Their holder's [`Member::key`](forewarn_types::Member::key).
    pub fn member_key(&self) -> Option<B256> {
        member_key(&CertificateDer::from_pem_slice(self.certificate.as_bytes()).ok()?)
    }

    /// Writes `authority.pem`, `node.pem` and `node.key`.
    pub fn save(&self, dir: &Path) -> io::Result<()> {
        write_private(dir, AUTHORITY_CERTIFICATE, &self.authority)?;
        write_private(dir, NODE_CERTIFICATE, &self.certificate)?;
        write_private(dir, NODE_KEY, &self.key)
    }

    pub fn load(dir: &Path) -> io::Result<Self> {
        Ok(Self {
            authority: read(dir, AUTHORITY_CERTIFICATE)?,
            certificate: read(dir, NODE_CERTIFICATE)?,
            key: read(dir, NODE_KEY)?,
        })
    }

    /// Fails unless these are usable keys of node `id`.
    pub fn check(&self, id: NodeId) -> io::Result<()> {
        self.tls(&node_name(id)).map(drop)
    }

    /// TLS 1.3 settings for dialling and for accepting as `name`.
    pub(crate) fn tls(&self, name: &ServerName) -> io::Result<(ClientConfig, ServerConfig)> {
        let authority = CertificateDer::from_pem_slice(self.authority.as_bytes())
            .map_err(|error| unusable(AUTHORITY_CERTIFICATE, error))?;
        let certificate = CertificateDer::from_pem_slice(self.certificate.as_bytes())
            .map_err(|error| unusable(NODE_CERTIFICATE, error))?;
        let key = PrivateKeyDer::from_pem_slice(self.key.as_bytes())
            .map_err(|error| unusable(NODE_KEY, error))?;
        if !names(&certificate, name) {
            let holder = name.to_str().trim_end_matches(".forewarn").replace('-', " ");
            return Err(unusable(NODE_CERTIFICATE, format!("it was not issued to {holder}")));
        }
        let mut roots = RootCertStore::empty();
        roots.add(authority).map_err(|error| unusable(AUTHORITY_CERTIFICATE, error))?;
        let roots = Arc::new(roots);

        let mut provider = aws_lc_rs::default_provider();
        provider.cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
        let provider = Arc::new(provider);
        let versions = [&rustls::version::TLS13];

        let client = ClientConfig::builder_with_details(provider.clone(), Arc::new(AnyTime))
            .with_protocol_versions(&versions)
            .map_err(io::Error::other)?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())
            .map_err(|error| unusable(NODE_KEY, error))?;
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone())
            .build()
            .map_err(io::Error::other)?;
        let mut server = ServerConfig::builder_with_details(provider, Arc::new(AnyTime))
            .with_protocol_versions(&versions)
            .map_err(io::Error::other)?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![certificate], key)
            .map_err(|error| unusable(NODE_KEY, error))?;
        server.send_tls13_tickets = 0;
        Ok((client, server))
    }
}

/// Our certificates are valid from 1975 to 4096, and so are judged at a fixed time in between. By
/// its own clock, a machine that booted in 1970 would refuse every peer.
#[derive(Debug)]
struct AnyTime;

impl rustls::time_provider::TimeProvider for AnyTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(std::time::Duration::from_secs(2_000_000_000)))
    }
}

pub(crate) fn node_name(id: NodeId) -> ServerName<'static> {
    format!("node-{id}.forewarn").try_into().expect("a valid DNS name")
}

fn newcomer_name() -> ServerName<'static> {
    "added.forewarn".try_into().expect("a valid DNS name")
}

pub(crate) fn member_key(certificate: &CertificateDer) -> Option<B256> {
    names(certificate, &newcomer_name()).then(|| keccak256(certificate))
}

pub(crate) fn names(certificate: &CertificateDer, name: &ServerName) -> bool {
    ParsedCertificate::try_from(certificate)
        .and_then(|parsed| rustls::client::verify_server_name(&parsed, name))
        .is_ok()
}

fn unusable(file: &str, cause: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{file} is unusable: {cause}"))
}

fn read(dir: &Path, name: &str) -> io::Result<String> {
    let path = dir.join(name);
    fs::read_to_string(&path).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()))
    })
}

fn write_private(dir: &Path, name: &str, text: &str) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    let mut options = OpenOptions::new();
    let mut file =
        options.write(true).create(true).truncate(true).mode(0o600).open(dir.join(name))?;
    file.write_all(text.as_bytes())?;
    file.sync_all()
}
