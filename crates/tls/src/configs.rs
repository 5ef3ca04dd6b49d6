//! An identity, as `rustls` takes it.

use std::io;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{
    ClientHello, NoClientAuth, NoServerSessionStorage, ResolvesServerCert, WebPkiClientVerifier,
};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::time_provider::TimeProvider;
use rustls::version::TLS13;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig};

use crate::error::invalid;
use crate::names::OLD_API_NAME;
use crate::time::{DAY, Seconds};
use crate::{Holder, Identity, Refusal, timeless};

/// No certificate for peers begins after this, or ends before it.
const BEFORE_ANY_EXPIRY: Seconds = 10 * 365 * DAY;

#[allow(deprecated, reason = "the other provider needs cmake to build")]
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let cipher_suites = vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
    // Many libraries prefer P-384, which costs more than all the rest of a handshake.
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() })
});

pub struct Configs {
    pub identity: Identity,
    pub to_peers: ClientConfig,
    pub for_peers: ServerConfig,
    pub for_clients: ServerConfig,
    /// For a gateway on an application's machine, which has no certificate.
    pub for_guests: ServerConfig,
    /// For another gateway, which shows its certificate, or for `ebb bench`, which has none.
    pub(crate) for_own_clients: ServerConfig,
    roots: Arc<RootCertStore>,
    peers: Arc<dyn ClientCertVerifier>,
    own_for_clients: Arc<CertifiedKey>,
}

impl Configs {
    /// Clients are shown the `supplied` certificate, if there is one.
    pub(crate) fn new(identity: Identity, supplied: Option<Arc<CertifiedKey>>) -> io::Result<Self> {
        let (own, time) = (&identity.certificates, At(identity.trust.time.max(BEFORE_ANY_EXPIRY)));
        let roots = roots(&own.authorities)?;
        let key = certified(&(own.for_peers.clone() + &identity.key.0))?;
        let own_for_clients = Arc::new(CertifiedKey::new(chain(&own.for_clients)?, key.key.clone()));
        // A guest may have been stopped during rotations, so it gets the cross-certificates that clients do.
        let for_guests = [&key.cert[..1], &own_for_clients.cert[1..]].concat();
        let for_guests = SingleCertAndKey::from(CertifiedKey::new(for_guests, key.key.clone()));
        let shown = Arc::new(SingleCertAndKey::from(key));
        let peers = WebPkiClientVerifier::builder_with_provider(roots.clone(), PROVIDER.clone());
        let anyone = peers.clone().allow_unauthenticated().build().map_err(invalid)?;
        let peers = peers.build().map_err(invalid)?;
        let mut to_peers =
            client(time).with_root_certificates(roots.clone()).with_client_cert_resolver(shown.clone());
        to_peers.resumption = Resumption::disabled();
        let for_clients = SingleCertAndKey::from(supplied.unwrap_or(own_for_clients.clone()));
        Ok(Self {
            to_peers,
            for_peers: server(time, peers.clone(), shown.clone()),
            for_guests: server(time, Arc::new(NoClientAuth), Arc::new(for_guests)),
            for_own_clients: server(time, anyone, shown),
            for_clients: server(time, Arc::new(NoClientAuth), Arc::new(for_clients)),
            identity,
            roots,
            peers,
            own_for_clients,
        })
    }

    /// A host that has the newest key obeys no controller without it, which could undo the rotation.
    pub fn to_api(&self) -> ClientConfig {
        let (mut config, mut roots) = (self.to_peers.clone(), self.roots.clone());
        if self.identity.certificates.holder != Holder::Controller {
            Arc::make_mut(&mut roots).roots.truncate(1);
        }
        config.dangerous().set_certificate_verifier(timeless::verifier(roots, PROVIDER.clone()));
        config
    }

    /// A caller needs no certificate, and may show one that has ended. So each request must be [judged](Self::judge).
    ///
    /// `old` is an earlier release's certificate and key, for those who still have its token file.
    pub fn for_api(&self, old: Option<&str>) -> io::Result<ServerConfig> {
        let callers = WebPkiClientVerifier::builder_with_provider(self.roots.clone(), PROVIDER.clone());
        let callers = callers.allow_unauthenticated().build().map_err(invalid)?;
        let (old, new) = (old.and_then(|pem| certified(pem).ok()), self.own_for_clients.clone());
        Ok(server(At(BEFORE_ANY_EXPIRY), callers, Arc::new(ApiCertificates { old, new })))
    }

    /// Whether the newest key signed this chain, which must already have been verified.
    pub fn is_by_newest_key(&self, chain: &[CertificateDer]) -> bool {
        let own = chain.first().and_then(|own| webpki::EndEntityCert::try_from(own).ok());
        own.is_some_and(|own| own.issuer() == &*self.roots.roots[0].subject)
    }

    /// For a chain whose key a handshake has proved.
    pub fn judge(&self, chain: &[CertificateDer]) -> Result<Holder, Refusal> {
        let (own, rest) = chain.split_first().ok_or(Refusal::Unknown)?;
        let is_valid_at = |time| self.peers.verify_client_cert(own, rest, At(time).into()).is_ok();
        let is_current = is_valid_at(self.identity.trust.time.max(BEFORE_ANY_EXPIRY));
        let holder = Holder::named_in(own).filter(|_| is_current || is_valid_at(BEFORE_ANY_EXPIRY));
        let holder = holder.ok_or(Refusal::Unknown)?;
        self.identity.trust.check(&holder)?;
        if is_current { Ok(holder) } else { Err(Refusal::Expired(holder)) }
    }
}

/// For a caller that has only a token file, with these authorities in it.
pub fn config_for_api(authorities: &str) -> io::Result<ClientConfig> {
    let verifier = timeless::verifier(roots(authorities)?, PROVIDER.clone());
    Ok(client(At(0)).dangerous().with_custom_certificate_verifier(verifier).with_no_client_auth())
}

fn client(time: At) -> ConfigBuilder<ClientConfig, rustls::WantsVerifier> {
    let builder = ClientConfig::builder_with_details(PROVIDER.clone(), Arc::new(time));
    builder.with_protocol_versions(&[&TLS13]).expect("the suite is of that version")
}

fn server(time: At, callers: Arc<dyn ClientCertVerifier>, own: Arc<dyn ResolvesServerCert>) -> ServerConfig {
    let builder = ServerConfig::builder_with_details(PROVIDER.clone(), Arc::new(time));
    let builder = builder.with_protocol_versions(&[&TLS13]).expect("the suite is of that version");
    let mut config = builder.with_client_cert_verifier(callers).with_cert_resolver(own);
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config
}

fn chain(pem: &str) -> io::Result<Vec<CertificateDer<'static>>> {
    let chain =
        Result::<Vec<_>, _>::from_iter(CertificateDer::pem_slice_iter(pem.as_bytes())).map_err(invalid)?;
    if chain.is_empty() { Err(invalid("there is no certificate")) } else { Ok(chain) }
}

fn roots(pem: &str) -> io::Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    chain(pem)?.into_iter().try_for_each(|root| roots.add(root)).map_err(invalid)?;
    Ok(roots.into())
}

/// A chain, and the key that must be its own.
pub(crate) fn certified(pem: &str) -> io::Result<Arc<CertifiedKey>> {
    let key =
        PrivateKeyDer::from_pem_slice(pem.as_bytes()).map_err(|_| invalid("there is no private key"))?;
    Ok(CertifiedKey::from_der(chain(pem)?, key, &PROVIDER).map_err(invalid)?.into())
}

/// A clock that stands still.
#[derive(Clone, Copy, Debug)]
struct At(Seconds);

impl From<At> for UnixTime {
    fn from(time: At) -> Self {
        UnixTime::since_unix_epoch(Duration::from_secs(time.0))
    }
}

impl TimeProvider for At {
    fn current_time(&self) -> Option<UnixTime> {
        Some((*self).into())
    }
}

#[derive(Debug)]
struct ApiCertificates {
    old: Option<Arc<CertifiedKey>>,
    new: Arc<CertifiedKey>,
}

impl ResolvesServerCert for ApiCertificates {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(
            self.old
                .as_ref()
                .filter(|_| hello.server_name() == Some(OLD_API_NAME))
                .unwrap_or(&self.new)
                .clone(),
        )
    }
}
