//! The token, the CA and the certificate, generated at the first start.

use std::sync::Arc;

use anyhow::{Context, Result};
use ebb_api::{Credentials, Home, SERVER_NAME};
use rand::distr::{Alphanumeric, SampleString};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        crypto::ring,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    },
};

pub struct Identity {
    pub token: String,
    /// Opens only the web page and metrics, so it may sit in a browser's history or a scraper's config.
    pub viewer_key: String,
    pub tls: TlsAcceptor,
}

impl Identity {
    pub fn load_or_create(home: &Home) -> Result<Identity> {
        if !(home.token_file().exists() && home.tls_file().exists()) {
            generate(home).context("cannot create the token and certificate")?;
        }
        let token = Credentials::read(&home.token_file())?.token;
        anyhow::ensure!(!token.is_empty(), "the token file holds no token; remove it and run `ebb up`");
        let tls = acceptor(&std::fs::read(home.tls_file())?).with_context(|| {
            format!("{} is damaged; remove it and run `ebb up`", home.tls_file().display())
        })?;
        Ok(Identity { token, viewer_key: viewer_key(home)?, tls })
    }
}

fn random_key() -> String {
    Alphanumeric.sample_string(&mut rand::rng(), 43)
}

fn viewer_key(home: &Home) -> Result<String> {
    let kept = std::fs::read_to_string(home.viewer_key_file()).unwrap_or_default();
    if !kept.trim().is_empty() {
        return Ok(kept.trim().into());
    }
    let key = random_key();
    ebb_files::replace(&home.viewer_key_file(), key.as_bytes())?;
    Ok(key)
}

/// The CA signs one certificate, and its key is then thrown away.
fn generate(home: &Home) -> Result<()> {
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, "Ebb CA");
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate()?)?;
    let mut server = CertificateParams::new([SERVER_NAME, "localhost", "127.0.0.1"].map(String::from))?;
    server.distinguished_name.push(DnType::CommonName, SERVER_NAME);
    let key = KeyPair::generate()?;
    let certificate = server.signed_by(&key, &authority)?;

    // The certificate goes last, so that a crash in between starts this over.
    let _ = std::fs::remove_file(home.tls_file());
    let token = random_key();
    Credentials { token, ca_pem: authority.pem() }.write(&home.token_file())?;
    Ok(ebb_files::replace(&home.tls_file(), (certificate.pem() + &key.serialize_pem()).as_bytes())?)
}

#[allow(deprecated, reason = "the other provider needs cmake to build")]
fn acceptor(pem: &[u8]) -> Result<TlsAcceptor> {
    let config = ServerConfig::builder_with_provider(Arc::new(ring::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(vec![CertificateDer::from_pem_slice(pem)?], PrivateKeyDer::from_pem_slice(pem)?)?;
    Ok(Arc::new(config).into())
}
