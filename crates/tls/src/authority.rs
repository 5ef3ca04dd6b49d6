//! The certificate authority, whose whole state is the key bundle.
//!
//! A rotation has two steps. In the first, the old key signs the new one, so whoever trusts either accepts the new
//! certificates, and machines may renew in any order. The second stops trusting the old key.

use std::io;
use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose,
    PKCS_ECDSA_P256_SHA256, SanType, date_time_ymd,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};

use crate::error::invalid;
use crate::identity::{Application, SPONSOR_URI};
use crate::json_file::FORMAT;
use crate::names::{API_NAME, OLD_API_NAME, PEER_NAME};
use crate::time::{DAY, Seconds};
use crate::{Certificates, Holder, Identity, Key, Keyring, Trust};

const LIFETIME: Seconds = 7 * DAY;
/// In both directions. It bounds how long clients can connect with no orchestrator, or with a wrong clock.
const LIFETIME_FOR_CLIENTS: Seconds = 365 * DAY;
/// A token file or a client's copy of the authority works through this many rotations.
const MOST_CROSS_CERTIFICATES: usize = 4;

const NAME_PREFIX: &str = "Ebb authority ";

/// The installation of which this is an authority's certificate. Those of earlier releases name none.
pub fn installation_of(certificate: &str) -> Option<u64> {
    let certificate = CertificateDer::from_pem_slice(certificate.as_bytes()).ok()?;
    let subject = webpki::anchor_from_trusted_cert(&certificate).ok()?.subject;
    u64::from_str_radix(String::from_utf8_lossy(&subject).split_once(NAME_PREFIX)?.1.get(..16)?, 16).ok()
}

/// Keys and certificates are in PEM.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Authority {
    format: u32,
    /// No rotation changes these four.
    pub installation: u64,
    pub root_key: [u8; 32],
    pub created: Seconds,
    /// The format of messages and files with which a new or rebuilt machine begins, or 0 for the oldest. Finalizing raises it.
    #[serde(default)]
    pub first_format: u8,
    /// Counts the steps of rotations.
    pub steps: u32,
    /// Differs after each of them. It is 0 before the first.
    pub id: u64,
    /// The lineage and term of the last leader that proposed its key. Of two keys of one step, the later leader's stands.
    #[serde(default)]
    pub ballot: (u64, u64),
    name: String,
    key: String,
    pub certificate: String,
    /// Still trusted, until the rotation is finished.
    previous: Option<String>,
    /// Each key as the one before signed it, newest first.
    cross_certificates: Vec<String>,
}

impl Authority {
    pub fn new(installation: u64, now: Seconds) -> Self {
        let name = format!("{NAME_PREFIX}{installation:016x}-{:08x}", rand::random::<u32>());
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).expect("the system gives random bytes");
        Self {
            format: FORMAT,
            installation,
            root_key: rand::random(),
            created: now,
            first_format: 0,
            steps: 0,
            id: 0,
            ballot: (0, 0),
            certificate: of_authority(&name).self_signed(&key).expect("the key is new").pem(),
            name,
            key: key.serialize_pem(),
            previous: None,
            cross_certificates: Vec::new(),
        }
    }

    pub fn read(file: &Path) -> io::Result<Self> {
        crate::json_file::read_json(file)
    }

    pub fn write(&self, file: &Path) -> io::Result<()> {
        ebb_files::replace(file, &ebb_files::checked::with_checksum(&serde_json::to_vec_pretty(self)?))
    }

    pub fn outranks(&self, other: &Self) -> bool {
        (self.steps, self.ballot, self.id) > (other.steps, other.ballot, other.id)
    }

    pub fn is_rotating(&self) -> bool {
        self.previous.is_some()
    }

    /// Until a rotation is finished, a machine may show a certificate of either key.
    pub fn trusted(&self) -> String {
        self.certificate.clone() + self.previous.as_deref().unwrap_or_default()
    }

    pub fn with_new_key(&self) -> io::Result<Self> {
        assert!(!self.is_rotating(), "hosts may still have only the previous key's certificates");
        let new = Self::new(self.installation, self.created);
        let cross = || of_authority(&new.name).signed_by(new.issuer()?.key(), &self.issuer()?);
        let chain = [cross().map_err(invalid)?.pem()].into_iter().chain(self.cross_certificates.clone());
        Ok(Self {
            name: new.name,
            key: new.key,
            certificate: new.certificate,
            previous: Some(self.certificate.clone()),
            cross_certificates: chain.take(MOST_CROSS_CERTIFICATES).collect(),
            ..self.without_old_key()
        })
    }

    pub fn without_old_key(&self) -> Self {
        Self { steps: self.steps + 1, id: rand::random_range(1..1 << 53), previous: None, ..self.clone() }
    }

    fn issuer(&self) -> Result<Issuer<'static, KeyPair>, rcgen::Error> {
        Ok(Issuer::new(of_authority(&self.name), KeyPair::from_pem(&self.key)?))
    }

    /// They are valid both by the `clock` and by the trust's time, since either may be the wrong one. With a
    /// [`sponsor`](crate::sponsor_of) they are provisional.
    pub fn issue(
        &self,
        holder: Holder,
        sponsor: Option<&str>,
        application: &Application,
        trust: &Trust,
        clock: Seconds,
    ) -> io::Result<Certificates> {
        let time = trust.time.max(self.created);
        let (earliest, issued, ip) = (clock.min(time), clock.max(trust.time), application.ip);
        let at = |seconds| date_time_ymd(1970, 1, 1) + Duration::from_secs(seconds);
        let issue = || {
            let dns = |name: &str| name.try_into().map(SanType::DnsName);
            let (name, mut names) = match &holder {
                Holder::Controller => ("controller".into(), vec![dns(API_NAME)?, dns(OLD_API_NAME)?]),
                Holder::Host { name, .. } => (format!("host {name}"), Vec::new()),
            };
            names.push(SanType::IpAddress(ip));
            if ip.is_loopback() || holder == Holder::Controller {
                names.extend([dns("localhost")?, SanType::IpAddress([127, 0, 0, 1].into())]);
            }
            let mut for_clients = named(&name);
            for_clients.key_usages = vec![KeyUsagePurpose::DigitalSignature];
            let mut for_peers = for_clients.clone();

            (for_clients.subject_alt_names, for_clients.extended_key_usages) = (names, vec![ServerAuth]);
            for_clients.not_before = at(earliest.saturating_sub(LIFETIME_FOR_CLIENTS));
            for_clients.not_after = at(issued.max(time) + LIFETIME_FOR_CLIENTS);

            for_peers.serial_number = Some(rand::random::<u64>().into());
            for_peers.subject_alt_names = vec![dns(PEER_NAME)?, SanType::URI(holder.uri().try_into()?)];
            if let Some(sponsor) = sponsor {
                for_peers.subject_alt_names.push(SanType::URI(format!("{SPONSOR_URI}{sponsor}").try_into()?));
            }
            for_peers.extended_key_usages = vec![ServerAuth, ClientAuth];
            for_peers.not_after = at(issued.max(time) + LIFETIME);

            let issuer = self.issuer()?;
            Ok([
                for_peers.signed_by(application, &issuer)?.pem(),
                for_clients.signed_by(application, &issuer)?.pem(),
            ])
        };
        let [for_peers, for_clients] = issue().map_err(|error: rcgen::Error| invalid(error))?;
        Ok(Certificates {
            holder,
            ip,
            issued: if sponsor.is_some() { 0 } else { issued },
            clock: Some(clock),
            issuer: self.id,
            first_format: self.first_format,
            authorities: self.trusted(),
            for_peers: for_peers + &self.cross_certificates[..self.is_rotating().into()].concat(),
            for_clients: for_clients + &self.cross_certificates.concat(),
        })
    }

    /// For a test that runs a host's parts on loopback, with no orchestrator.
    pub fn keyring(&self, host: &str) -> Keyring {
        let holder = Holder::Host { name: host.into(), generation: 0 };
        let identity = self.identity(holder, [127, 0, 0, 1].into(), Trust::default(), self.created);
        identity.and_then(Keyring::fixed).expect("the authority is sound")
    }

    /// Makes a key and certifies it in one step, for a caller that has the authority at hand.
    pub fn identity(&self, holder: Holder, ip: IpAddr, trust: Trust, clock: Seconds) -> io::Result<Identity> {
        let (key, application) = Key::generate(ip);
        Ok(Identity::new(key, self.issue(holder, None, &application, &trust, clock)?, trust))
    }
}

/// Valid from 1975 on, and for good.
fn named(name: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    params.serial_number = Some(rand::random::<u64>().into());
    params.use_authority_key_identifier_extension = true;
    params
}

fn of_authority(name: &str) -> CertificateParams {
    let mut params = named(name);
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}
