//! What a host or a controller shows to others, and what it judges them by.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use rcgen::{KeyPair, PKCS_ECDSA_P256_SHA256, PublicKeyData, SignatureAlgorithm};
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

use crate::json_file::FORMAT;
use crate::time::{DAY, Seconds};

const RENEW_AFTER: Seconds = DAY;
pub(crate) const SPONSOR_URI: &str = "ebb://sponsor/";

/// The hash of the token for which a provisional certificate was given.
pub fn sponsor_of(certificate: &CertificateDer) -> Option<String> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    certificate.valid_uri_names().find_map(|uri| uri.strip_prefix(SPONSOR_URI)).map(Into::into)
}

/// Whom a certificate names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Holder {
    Controller,
    /// Its generation is how often the name had been forgotten when the host joined.
    Host {
        name: String,
        generation: u64,
    },
}

impl Holder {
    pub(crate) fn uri(&self) -> String {
        match self {
            Holder::Controller => "ebb://controller".into(),
            Holder::Host { name, generation } => format!("ebb://host/{name}/{generation}"),
        }
    }

    pub(crate) fn named_in(certificate: &CertificateDer) -> Option<Holder> {
        match webpki::EndEntityCert::try_from(certificate).ok()?.valid_uri_names().next()? {
            "ebb://controller" => Some(Holder::Controller),
            uri => {
                let (name, generation) = uri.strip_prefix("ebb://host/")?.rsplit_once('/')?;
                Some(Holder::Host { name: name.into(), generation: generation.parse().ok()? })
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the certificate is not from this installation's authority")]
    Unknown,
    #[error("the certificate has expired")]
    Expired(Holder),
    #[error("host {0} was forgotten, which ended its identity")]
    Forgotten(String),
}

/// Which of the authority's certificates still count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trust {
    /// Certificates expire by this. It follows the orchestrator's clock, but never leaps.
    pub time: Seconds,
    /// For each name that has been forgotten, the least generation that counts.
    pub generations: BTreeMap<String, u64>,
}

impl Trust {
    /// How long an orchestrator leads between two steps of the time.
    pub const STEP_EVERY: Seconds = 3600;
    /// After a long stop or a clock's jump, hosts so have a day to renew.
    const LONGEST_STEP: Seconds = 6 * Self::STEP_EVERY;

    pub fn next_time(&self, clock: Seconds) -> Seconds {
        clock.clamp(self.time, self.time + Self::LONGEST_STEP)
    }

    pub fn generation_of(&self, host: &str) -> u64 {
        self.generations.get(host).copied().unwrap_or(0)
    }

    pub fn check(&self, holder: &Holder) -> Result<(), Refusal> {
        match holder {
            Holder::Host { name, generation } if *generation < self.generation_of(name) => {
                Err(Refusal::Forgotten(name.clone()))
            }
            _ => Ok(()),
        }
    }

    /// Afterwards it refuses whatever either did.
    pub fn merge(&mut self, other: &Trust) {
        self.time = self.time.max(other.time);
        for (host, generation) in &other.generations {
            self.generations.insert(host.clone(), self.generation_of(host).max(*generation));
        }
    }
}

/// The authority's answer to an [`Application`]. All certificates are in PEM.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Certificates {
    pub holder: Holder,
    pub ip: IpAddr,
    /// 0 for provisional ones, which are so renewed at once.
    pub issued: Seconds,
    /// What the issuer's clock read, which clients' clocks must be near.
    #[serde(default)]
    pub clock: Option<Seconds>,
    /// The [`Authority::id`](crate::Authority::id).
    pub issuer: u64,
    /// The [`Authority::first_format`](crate::Authority::first_format), which a host so knows before its first pod.
    #[serde(default)]
    pub first_format: u8,
    /// Those that the holder is to trust.
    pub authorities: String,
    pub for_peers: String,
    /// It names only an address, and lasts long, since clients judge it by their own clocks.
    pub for_clients: String,
}

/// A private key, in PEM. It never leaves its machine.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key(pub(crate) String);

impl Key {
    /// A new one, for the machine at this address.
    pub fn generate(ip: IpAddr) -> (Key, Application) {
        let pair = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).expect("the system gives random bytes");
        (Key(pair.serialize_pem()), Application { public_key: pair.der_bytes().into(), ip })
    }
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    format: u32,
    pub(crate) key: Key,
    pub certificates: Certificates,
    pub trust: Trust,
}

impl Identity {
    pub fn new(key: Key, certificates: Certificates, trust: Trust) -> Self {
        Self { format: FORMAT, key, certificates, trust }
    }

    /// For a machine that only judges others. Its own certificates are signed by a key that is thrown away, so they
    /// open nothing.
    pub fn of_guest(authorities: String, trust: Trust) -> io::Result<Self> {
        let (holder, now) = (Holder::Host { name: "guest".into(), generation: 0 }, crate::now());
        let mut identity =
            crate::Authority::new(0, now).identity(holder, [127, 0, 0, 1].into(), trust, now)?;
        identity.certificates.authorities = authorities;
        Ok(identity)
    }

    pub fn with_trust(self, trust: Trust) -> Self {
        Self { trust, ..self }
    }

    /// `folder` is a host's, or a controller's home.
    pub fn file_in(folder: &Path) -> PathBuf {
        folder.join("identity.json")
    }

    pub fn read(folder: &Path) -> io::Result<Self> {
        crate::json_file::read_json(&Self::file_in(folder))
    }

    pub fn write(&self, folder: &Path) -> io::Result<()> {
        ebb_files::replace_even_if_full(&Self::file_in(folder), &serde_json::to_vec_pretty(self)?)
    }

    /// `clock` is the orchestrator's, and may have gone back.
    pub fn is_due(&self, issuer: u64, ip: IpAddr, clock: Seconds) -> bool {
        let own = &self.certificates;
        (own.issuer, own.ip) != (issuer, ip)
            || own.clock.unwrap_or(own.issued).saturating_sub(clock) >= RENEW_AFTER
            || own.issued.abs_diff(clock.max(self.trust.time)) >= RENEW_AFTER
    }
}

/// What a machine asks to have certified.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Application {
    /// A point of P-256.
    pub(crate) public_key: Vec<u8>,
    pub ip: IpAddr,
}

impl PublicKeyData for Application {
    fn der_bytes(&self) -> &[u8] {
        &self.public_key
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &PKCS_ECDSA_P256_SHA256
    }
}
