//! A controller's start: reading the authority, or making one for a new home or for that of an earlier release.
//!
//! Earlier releases derived their authority from a token that every machine had, so it is not carried over. Of several
//! controllers, the one with the lowest address makes the new one, and the others fetch it.

use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ebb_api::{ControllerPlace, Credentials, Home, Link, Login, OldSecrets, SharedIdentity};
use ebb_protocol::format;
use ebb_tls::rustls::pki_types::PrivatePkcs8KeyDer;
use ebb_tls::{Authority, Identity, Keyring, installation_of};
use futures::FutureExt;
use rand::distr::{Alphanumeric, SampleString};
use rcgen::{CertificateParams, DnType, KeyPair, PKCS_ED25519};
use ring::hmac;
use tokio::time::sleep;

use crate::{Issuer, LastRevocation, has_had_hosts, latecomers_file, save};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);

impl Issuer {
    pub async fn start(home: &Home, place: ControllerPlace) -> Result<Issuer> {
        let token = home.token_file().try_exists()?.then(|| Credentials::read(&home.token_file()));
        let others =
            Vec::from_iter(home.controller_list().read().into_iter().filter(|it| *it != place.address));
        let old = token.clone().and_then(Result::ok).filter(Credentials::is_old);
        if let Some(old) = &old {
            keep_old_secrets(home, old)?;
            latecomers_file(home).write(&others)?;
        }
        let authority = match (token, old) {
            _ if home.key_bundle().try_exists()? => Authority::read(&home.key_bundle())?,
            (None, _) => {
                let mut authority = Authority::new(rand::random(), ebb_tls::now());
                authority.first_format = *format::build().formats.end();
                authority
            }
            (_, Some(old)) if others.iter().all(|other| *other > place.address) => {
                Authority::new(old.installation(), ebb_tls::now())
            }
            (_, Some(old)) => fetch(&others, &Login::Token(old)).await?,
            (Some(token), None) => {
                token?;
                bail!(
                    "this home has a token but no {}; put your copy of that file there. If there is none, and no other \
                     controller either, remove the token to start a new installation",
                    home.key_bundle().display()
                )
            }
        };
        format::commit(authority.first_format);
        let is_ours =
            |it: &Identity| installation_of(&it.certificates.authorities) == Some(authority.installation);
        let trust = Identity::read(home.root()).ok().filter(is_ours).map(|it| it.trust);
        let has_identity = trust.is_some();
        let old = [home.old_token_file(), home.tls_file()].map(|file| std::fs::read_to_string(file).ok());
        let shared = SharedIdentity {
            has_had_hosts: has_had_hosts(home, &authority),
            is_old_token_revoked: false,
            authority,
            trust: trust.unwrap_or_default(),
            viewer_key: viewer_key(home)?,
            old: if let [Some(token), Some(tls_pem)] = old {
                Some(OldSecrets { token, tls_pem })
            } else {
                None
            },
        };
        // With a full disk it goes on with what it has, and tries again later.
        save(home, place.endpoint_ip, &shared)
            .or_else(|error| if has_identity { Ok(()) } else { Err(error) })?;
        Ok(Issuer {
            home: home.clone(),
            ip: place.endpoint_ip,
            keyring: Keyring::of_controller(home.root())?,
            shared: Mutex::new(shared.into()),
            saving: Default::default(),
            renewed: Default::default(),
            admitted: Default::default(),
            last_revocation: LastRevocation::read(home),
            held_by_most: Default::default(),
            denied_at: Default::default(),
            latecomers: Mutex::new(latecomers_file(home).read()),
        })
    }
}

async fn fetch(others: &[std::net::SocketAddr], login: &Login) -> Result<Authority> {
    let links = others.iter().map(|other| Link::to(*other, login)).collect::<Result<Vec<_>, _>>()?;
    tracing::warn!(
        "waiting for the controller at {} to make the new authority; if it is lost for good, run `ebb down` and \
         `ebb up --recover-controllers` on one of the others",
        others.iter().min().context("there is no other controller")?
    );
    loop {
        match futures::future::select_ok(links.iter().map(|link| link.share().boxed())).await {
            Ok((shared, _)) => return Ok(shared.authority),
            Err(_) => sleep(ASK_AGAIN_AFTER).await,
        }
    }
}

/// People's token files and kubeconfigs go on working with these, until the token is revoked.
fn keep_old_secrets(home: &Home, old: &Credentials) -> Result<()> {
    ensure!(!old.token.is_empty(), "the token file holds no token; remove it and run `ebb up`");
    if !home.tls_file().try_exists()? {
        ebb_files::replace(&home.tls_file(), old_certificate(&old.token)?.as_bytes())?;
    }
    Ok(ebb_files::replace(&home.old_token_file(), old.token.as_bytes())?)
}

/// With its key, as the third release made it from the token.
fn old_certificate(token: &str) -> Result<String> {
    /// What comes before an Ed25519 seed in PKCS #8 (RFC 8410).
    const HEADER: [u8; 16] = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];
    let seed = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, token.as_bytes()), b"ebb certificate authority");
    let seed = PrivatePkcs8KeyDer::from([&HEADER, seed.as_ref()].concat());
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, "Ebb CA");
    let authority =
        rcgen::Issuer::new(authority, KeyPair::from_pkcs8_der_and_sign_algo(&seed, &PKCS_ED25519)?);
    let mut server = CertificateParams::new([ebb_tls::OLD_API_NAME.to_owned()])?;
    server.distinguished_name.push(DnType::CommonName, ebb_tls::OLD_API_NAME);
    let key = KeyPair::generate()?;
    Ok(server.signed_by(&key, &authority)?.pem() + &key.serialize_pem())
}

/// It opens only the web page and metrics, so it may sit in a browser's history or a scraper's config.
fn viewer_key(home: &Home) -> Result<String> {
    let kept = std::fs::read_to_string(home.viewer_key_file()).unwrap_or_default();
    if !kept.trim().is_empty() {
        return Ok(kept.trim().into());
    }
    let key = Alphanumeric.sample_string(&mut rand::rng(), 43);
    ebb_files::replace(&home.viewer_key_file(), key.as_bytes())?;
    Ok(key)
}
