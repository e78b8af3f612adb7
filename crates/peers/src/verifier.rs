//! Judges certificates by the cluster's [`Trust`], and by no clock.
//!
//! By its own clock, a machine that booted in 1970 would refuse every peer. So a certificate is checked as of
//! its own first second, and ends when it is replaced or revoked.

use std::io;
use std::sync::Arc;

use forewarn_cluster::{Anchor, Trust};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, RootCertStore, ServerConfig, SignatureScheme,
};

use crate::Subject;

#[derive(Debug)]
pub(crate) struct Verifier {
    trust: Trust,
    /// Each with its [`Anchor::since`].
    authorities: Vec<(Arc<dyn ClientCertVerifier>, u64)>,
    provider: Arc<CryptoProvider>,
}

/// TLS 1.3 settings for dialling and for accepting.
#[derive(Clone)]
pub(crate) struct Tls {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    pub verifier: Arc<Verifier>,
}

impl Verifier {
    pub fn new(trust: &Trust, authorities: Vec<Anchor>) -> io::Result<Self> {
        let mut provider = aws_lc_rs::default_provider();
        provider.cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
        let provider = Arc::new(provider);
        let prepare = |Anchor { certificate, since, .. }| {
            let mut roots = RootCertStore::empty();
            roots.add(certificate.into()).map_err(io::Error::other)?;
            let builder =
                WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone());
            Ok((builder.build().map_err(io::Error::other)?, since))
        };
        let authorities = authorities.into_iter().map(prepare).collect::<io::Result<_>>()?;
        Ok(Self { trust: trust.clone(), authorities, provider })
    }

    pub fn judge(&self, certificate: &CertificateDer) -> Result<Subject, Error> {
        let subject = Subject::of(certificate).ok_or(CertificateError::NotValidForName)?;
        let (issued, mut failure) =
            (subject.validity.issued, CertificateError::UnknownIssuer.into());
        let at = UnixTime::since_unix_epoch(std::time::Duration::from_secs(issued));
        for (authority, since) in &self.authorities {
            let is_revoked = |holder| issued < *since || self.trust.has_revoked(holder, issued);
            match authority.verify_client_cert(certificate, &[], at) {
                Ok(_) if subject.holder.as_ref().is_some_and(is_revoked) => {
                    return Err(CertificateError::Revoked.into());
                }
                Ok(_) => return Ok(subject),
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    /// Fails unless `key` is the certificate's.
    pub fn tls(
        self,
        certificate: CertificateDer<'static>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Tls, Error> {
        let (provider, verifier) = (self.provider.clone(), Arc::new(self));
        let versions = [&rustls::version::TLS13];
        let client = ClientConfig::builder_with_details(provider.clone(), Arc::new(NoClock))
            .with_protocol_versions(&versions)?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
        let mut server = ServerConfig::builder_with_details(provider, Arc::new(NoClock))
            .with_protocol_versions(&versions)?
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(vec![certificate], key)?;
        server.send_tls13_tickets = 0;
        Ok(Tls { client: client.into(), server: server.into(), verifier })
    }
}

/// The library's own would panic before 1970.
#[derive(Debug)]
struct NoClock;

impl rustls::time_provider::TimeProvider for NoClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(std::time::Duration::ZERO))
    }
}

/// Both sides' traits have these.
macro_rules! handshake_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &self.provider.signature_verification_algorithms;
            verify_tls13_signature(message, certificate, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.provider.signature_verification_algorithms.supported_schemes()
        }
    };
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        _: &[CertificateDer],
        name: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.judge(certificate)?;
        rustls::client::verify_server_name(&ParsedCertificate::try_from(certificate)?, name)?;
        Ok(ServerCertVerified::assertion())
    }

    handshake_signatures!();
}

impl ClientCertVerifier for Verifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.judge(certificate).map(|_| ClientCertVerified::assertion())
    }

    handshake_signatures!();
}
