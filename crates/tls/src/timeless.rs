//! Checks a controller's certificate in all but its dates. A controller has the authority's key, so an expiry would take
//! nothing from it, and a caller with a wrong clock must still get through.

use std::sync::Arc;

use rustls::CertificateError::{ExpiredContext, NotValidYetContext};
use rustls::Error::{self, InvalidCertificate};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, RootCertStore, SignatureScheme};

#[derive(Debug)]
struct Timeless(Arc<WebPkiServerVerifier>);

pub fn verifier(roots: Arc<RootCertStore>, provider: Arc<CryptoProvider>) -> Arc<dyn ServerCertVerifier> {
    let usual = WebPkiServerVerifier::builder_with_provider(roots, provider).build();
    Arc::new(Timeless(usual.expect("there is a root")))
}

impl ServerCertVerifier for Timeless {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        rest: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verify = |time| self.0.verify_server_cert(own, rest, name, ocsp, time);
        match verify(UnixTime::now()) {
            Err(InvalidCertificate(
                ExpiredContext { not_after: time, .. } | NotValidYetContext { not_before: time, .. },
            )) => verify(time),
            verdict => verdict,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}
