//! Signs a cluster's certificates. Only operators' commands have its key.
//!
//! ```text
//! authority.key        its key, after its certificate unless it is the cluster's first
//! next-authority.key   the same for its successor, until every node has a certificate from that
//! ```

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::time::Duration;

use alloy_primitives::{hex, keccak256};
use forewarn_cluster::{Anchor, Trust};
use forewarn_types::{NodeId, NodeRole};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, PublicKeyData, SigningKey,
    SubjectPublicKeyInfo,
};
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use x509_parser::asn1_rs::{Any, FromDer};

use crate::certificate::NEWCOMER;
use crate::credentials::{if_present, parse, read, unusable, write_private};
use crate::verifier::Verifier;
use crate::{Connection, Credentials, Roots, Subject, Validity};

const KEY: &str = "authority.key";
const NEXT_KEY: &str = "next-authority.key";
const SEQUENCE: u8 = 0x30;
const BIT_STRING: u8 = 3;

pub struct Authority {
    /// What it issues comes with these.
    roots: Roots,
    /// As DER.
    certificate: Vec<u8>,
    issuer: Issuer<'static, KeyPair>,
    file: String,
}

impl Authority {
    /// Whether that folder has an authority's key.
    pub fn is_in(dir: &Path) -> io::Result<bool> {
        Ok(dir.join(KEY).try_exists()? || dir.join(NEXT_KEY).try_exists()?)
    }

    /// That of a new cluster.
    pub fn generate() -> io::Result<Self> {
        let [certificate, key] = Self::generate_pem()?;
        Self::parse(Roots::new(certificate)?, key, KEY)
    }

    /// A certificate and its key. The name is drawn from the key, so that another authority's certificates
    /// fail as "unknown issuer" and can be reported as such.
    pub fn generate_pem() -> io::Result<[String; 2]> {
        let key = KeyPair::generate().map_err(io::Error::other)?;
        let fingerprint = hex::encode(&keccak256(key.public_key_raw())[..8]);
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, format!("Forewarn {fingerprint}"));
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        Ok([parameters.self_signed(&key).map_err(io::Error::other)?.pem(), key.serialize_pem()])
    }

    /// A successor for the cluster of `roots`. Fails unless nodes could accept what it issues.
    pub fn from_pem(roots: Roots, pem: &[String; 2]) -> io::Result<Self> {
        let [certificate, key] = pem.each_ref().map(|it| it.trim_start_matches('\u{feff}'));
        let der = parse(certificate, "the certificate")?;
        if !x509_parser::parse_x509_certificate(&der).is_ok_and(|(_, it)| it.is_ca()) {
            return Err(unusable("the certificate", "it is not an authority's (CA:TRUE)"));
        }
        let authority = Self::parse(roots, format!("{certificate}\n{key}"), "the key")?;
        authority.own_credentials().map(|_| authority)
    }

    fn parse(roots: Roots, file: String, name: &str) -> io::Result<Self> {
        let key = PrivateKeyDer::from_pem_slice(file.as_bytes())
            .map_err(|_| unusable(name, "it holds no private key as PEM without a passphrase"))?;
        let key = KeyPair::try_from(&key).map_err(|error| unusable(name, error))?;
        let own = if file.contains("BEGIN CERTIFICATE") { &file } else { roots.cluster() };
        let certificate = parse(own, name)?;
        // Its name is put in afterwards.
        let issuer = Issuer::new(CertificateParams::default(), key);
        Ok(Self { roots, certificate: certificate.to_vec(), issuer, file })
    }

    /// For a founder.
    pub fn issue(&self, id: NodeId) -> io::Result<Credentials> {
        self.issue_to(&Subject::node(id, None, Validity::ALWAYS))
    }

    /// Its second name keeps it from passing for a member whose certificate the log does not name.
    pub fn issue_to_newcomer(&self, id: NodeId, role: NodeRole) -> io::Result<Credentials> {
        let issued = Validity::ALWAYS.issued.max(self.anchor().map_or(0, |it| it.since));
        let subject = Subject::node(id, None, Validity { issued, ..Validity::ALWAYS });
        let subject = Subject { is_replica: role == NodeRole::Replica, ..subject };
        self.issue_named([subject.names(), vec![NEWCOMER.into()]].concat(), subject.validity)
    }

    /// With a new key.
    pub fn issue_to(&self, subject: &Subject) -> io::Result<Credentials> {
        self.issue_named(subject.names(), subject.validity)
    }

    /// A certificate, as PEM, for a key that stays with its holder.
    pub fn certify(&self, subject: &Subject, public_key: &[u8]) -> io::Result<String> {
        let key = SubjectPublicKeyInfo::from_der(public_key).map_err(io::Error::other)?;
        self.sign(subject.names(), subject.validity, &key)
    }

    pub(crate) fn own_credentials(&self) -> io::Result<Credentials> {
        self.issue_to(&Subject::authority(None))
    }

    /// An [`Anchor::endorsement`]: a certificate that names the successor by its hash, and whose key nobody keeps.
    pub fn endorse(&self, successor: &Anchor) -> io::Result<Vec<u8>> {
        let issued = self.issue_to(&Subject::authority(Some(self.roots.name_of(successor))))?;
        Ok(parse(&issued.certificate, KEY)?.to_vec())
    }

    fn issue_named(&self, names: Vec<String>, validity: Validity) -> io::Result<Credentials> {
        let key = KeyPair::generate().map_err(io::Error::other)?;
        let certificate = self.sign(names, validity, &key)?;
        Ok(Credentials { roots: self.roots.clone(), certificate, key: key.serialize_pem() })
    }

    fn sign(
        &self,
        names: Vec<String>,
        Validity { issued, ends }: Validity,
        key: &impl PublicKeyData,
    ) -> io::Result<String> {
        let mut parameters = CertificateParams::new(&names[..]).map_err(io::Error::other)?;
        parameters.distinguished_name.push(DnType::CommonName, &names[0]);
        [parameters.not_before, parameters.not_after] = [issued, ends].map(|it| {
            rcgen::date_time_ymd(1970, 1, 1) + Duration::from_secs(it.min(Validity::ALWAYS.ends))
        });
        let draft = parameters.signed_by(key, &self.issuer).map_err(io::Error::other)?;
        let der = self.rename_issuer(draft.der()).ok_or_else(|| {
            unusable("the authority's certificate", "nothing can be issued in its name")
        })?;
        let alone = Anchor::new(self.certificate.clone(), 0);
        Verifier::new(&Trust::default(), vec![alone])?.judge(&der[..].into()).map_err(|error| {
            let name = &names[0];
            io::Error::other(format!(
                "the key is not the certificate's, or may not sign for {name}: {error}"
            ))
        })?;
        let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
        Ok(pem::encode_config(&pem::Pem::new("CERTIFICATE", der), config))
    }

    /// Signs `draft` again, with the very bytes of this authority's name. rcgen cannot write every name: it keeps
    /// one value of each attribute.
    fn rename_issuer(&self, draft: &[u8]) -> Option<Vec<u8>> {
        let (_, own) = x509_parser::parse_x509_certificate(&self.certificate).ok()?;
        let [body, algorithm, _] = fields(draft)?.try_into().ok()?;
        let mut body = fields(body)?;
        // After the version, the serial number and the algorithm.
        *body.get_mut(3)? = own.subject().as_raw();
        let body = encode(SEQUENCE, &body);
        let signature = encode(BIT_STRING, &[&[0], &self.issuer.key().sign(&body).ok()?]);
        Some(encode(SEQUENCE, &[&body, algorithm, &signature]))
    }

    /// Its own, as DER.
    pub fn certificate(&self) -> &[u8] {
        &self.certificate
    }

    pub fn roots(&self) -> &Roots {
        &self.roots
    }

    /// `None` unless the cluster trusts it.
    pub fn anchor(&self) -> Option<Anchor> {
        self.roots.authorities().into_iter().find(|it| it.certificate == self.certificate)
    }

    /// Whether it signed the other side's certificate.
    pub fn has_certified(&self, connection: &Connection) -> bool {
        connection.peer_certificate().is_some_and(|it| self.verify(it).is_ok())
    }

    fn verify(&self, certificate: &rustls::pki_types::CertificateDer) -> io::Result<()> {
        let untrusted = || Anchor::new(self.certificate.clone(), 0);
        let alone =
            Verifier::new(&self.roots.trust, vec![self.anchor().unwrap_or_else(untrusted)])?;
        alone.judge(certificate).map(drop).map_err(io::Error::other)
    }

    pub fn save(&self, dir: &Path) -> io::Result<()> {
        self.roots.save(dir)?;
        write_private(dir, KEY, &self.file)
    }

    pub fn load(dir: &Path) -> io::Result<Self> {
        let file = read(dir, KEY)?;
        Self::parse(Roots::load(dir)?, file, KEY)
    }

    pub fn save_as_next(&self, dir: &Path) -> io::Result<()> {
        write_private(dir, NEXT_KEY, &self.file)
    }

    pub fn load_next(dir: &Path) -> io::Result<Option<Self>> {
        let file = if_present(read(dir, NEXT_KEY))?;
        file.map(|it| Self::parse(Roots::load(dir)?, it, NEXT_KEY)).transpose()
    }

    /// Puts the next one's key in place of the present one's.
    pub fn promote_next(dir: &Path) -> io::Result<()> {
        fs::rename(dir.join(NEXT_KEY), dir.join(KEY))?;
        File::open(dir)?.sync_all()
    }
}

/// Those of a DER sequence, each whole.
fn fields(sequence: &[u8]) -> Option<Vec<&[u8]>> {
    let (mut rest, mut fields) = (Any::from_der(sequence).ok()?.1.data, Vec::new());
    while !rest.is_empty() {
        let after = Any::from_der(rest).ok()?.0;
        fields.push(rest.split_off(..rest.len() - after.len())?);
    }
    Some(fields)
}

/// One DER value.
fn encode(tag: u8, parts: &[&[u8]]) -> Vec<u8> {
    let content = parts.concat();
    let digits = content.len().to_be_bytes();
    let digits = &digits[content.len().leading_zeros() as usize / 8..];
    match content.len() {
        short @ ..128 => [&[tag, short as u8], &content[..]].concat(),
        _ => [&[tag, 0x80 | digits.len() as u8], digits, &content].concat(),
    }
}
