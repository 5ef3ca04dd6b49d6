//! The token, the CA and the certificate.
//!
//! The CA's key is derived from the token. So the token file, of which every agent has a copy, is enough to give a
//! new control machine a certificate that they all trust.

use std::sync::Arc;

use anyhow::{Context, Result};
use ebb_api::{Credentials, Home, SERVER_NAME, SharedIdentity};
use rand::distr::{Alphanumeric, SampleString};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, PKCS_ED25519, PublicKeyData,
};
use ring::hmac;
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig, crypto,
        pki_types::{CertificateDer, PrivateKeyDer, PrivatePkcs8KeyDer, pem::PemObject},
    },
};

pub struct Identity {
    pub credentials: Credentials,
    pub shared: SharedIdentity,
    pub tls: TlsAcceptor,
}

impl Identity {
    pub fn load_or_create(home: &Home) -> Result<Identity> {
        if !home.token_file().try_exists()? {
            let token = random_key();
            let credentials = Credentials { ca_pem: authority(&token)?.pem(), token };
            credentials.write(&home.token_file()).context("cannot create the token")?;
        }
        let Credentials { token, ca_pem } = Credentials::read(&home.token_file())?;
        anyhow::ensure!(!token.is_empty(), "the token file holds no token; remove it and run `ebb up`");
        if let Some(pem) = issue_certificate(&token, &ca_pem)? {
            ebb_files::replace(&home.tls_file(), pem.as_bytes())?;
        }
        let pem = std::fs::read_to_string(home.tls_file()).map_err(Into::into);
        let tls = pem.and_then(|pem| anyhow::Ok((acceptor(pem.as_bytes())?, pem)));
        let (tls, tls_pem) = tls.with_context(|| {
            format!(
                "the token is from an earlier release, so it needs its {}; restore that too, or remove the token \
                 and give every other machine the new one that `ebb up` then creates",
                home.tls_file().display()
            )
        })?;
        let shared = SharedIdentity { viewer_key: viewer_key(home)?, tls_pem };
        Ok(Identity { credentials: Credentials { token, ca_pem }, shared, tls })
    }
}

fn random_key() -> String {
    Alphanumeric.sample_string(&mut rand::rng(), 43)
}

/// It opens only the web page and metrics, so it may sit in a browser's history or a scraper's config.
fn viewer_key(home: &Home) -> Result<String> {
    let kept = std::fs::read_to_string(home.viewer_key_file()).unwrap_or_default();
    if !kept.trim().is_empty() {
        return Ok(kept.trim().into());
    }
    let key = random_key();
    ebb_files::replace(&home.viewer_key_file(), key.as_bytes())?;
    Ok(key)
}

fn authority(token: &str) -> Result<CertifiedIssuer<'static, KeyPair>> {
    /// What comes before an Ed25519 seed in PKCS #8 (RFC 8410).
    const HEADER: [u8; 16] = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];
    let seed = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, token.as_bytes()), b"ebb certificate authority");
    let key = PrivatePkcs8KeyDer::from([&HEADER, seed.as_ref()].concat());
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, "Ebb CA");
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    Ok(CertifiedIssuer::self_signed(authority, KeyPair::from_pkcs8_der_and_sign_algo(&key, &PKCS_ED25519)?)?)
}

/// A certificate and its key. `None` if the token's CA was not derived from it.
fn issue_certificate(token: &str, ca_pem: &str) -> Result<Option<String>> {
    let (authority, trusted) = (authority(token)?, CertificateDer::from_pem_slice(ca_pem.as_bytes())?);
    let public_key = authority.key().der_bytes();
    if !trusted.windows(public_key.len()).any(|bytes| bytes == public_key) {
        return Ok(None);
    }
    let mut server = CertificateParams::new([SERVER_NAME, "localhost", "127.0.0.1"].map(String::from))?;
    server.distinguished_name.push(DnType::CommonName, SERVER_NAME);
    let key = KeyPair::generate()?;
    let certificate = server.signed_by(&key, &authority)?;
    Ok(Some(certificate.pem() + &key.serialize_pem()))
}

#[allow(deprecated, reason = "the other provider needs cmake to build")]
fn acceptor(pem: &[u8]) -> Result<TlsAcceptor> {
    let mut config = ServerConfig::builder_with_provider(Arc::new(crypto::ring::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(vec![CertificateDer::from_pem_slice(pem)?], PrivateKeyDer::from_pem_slice(pem)?)?;
    config.alpn_protocols = vec![super::listen::HTTP2.into(), b"http/1.1".into()];
    Ok(Arc::new(config).into())
}
