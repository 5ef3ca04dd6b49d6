//! A controller's copy of the authority, and the identity that it gives itself from that.
//!
//! Neither is in the store, since controllers need them to elect a leader. Only a leader changes the authority, and the
//! others copy the latest that any of them has.

mod duties;
mod founding;
mod last_revocation;

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use ebb_api::{ControllerList, Credentials, Error, Home, Issued, Objects, Result, SharedIdentity};
use ebb_protocol::users::Verifier;
use ebb_tls::{Application, Authority, Holder, Identity, Keyring, Seconds, Trust};

pub use self::duties::Leader;
pub use self::last_revocation::LastRevocation;

/// A file in the home, which names the installation. It is outside the store, which may go back to before any host.
const HAD_HOSTS: &str = "had-hosts";
/// A refused machine tries again and again.
const AUDIT_A_HOST_EVERY: Duration = Duration::from_secs(60);

/// A request that a machine sent just before it renewed has arrived by then.
const OLD_KEY_LASTS: Duration = Duration::from_secs(2);

pub struct Issuer {
    home: Home,
    /// Where this machine serves the clusters' endpoints.
    ip: IpAddr,
    pub keyring: Keyring,
    shared: Mutex<Arc<SharedIdentity>>,
    /// Held while files are written.
    saving: tokio::sync::Mutex<()>,
    /// Since when each host has had a certificate of the newest key, by the authority's id at the time. `None` stands for all
    /// the controllers, whose certificates have no names.
    renewed: Mutex<BTreeMap<(u64, Option<String>), Instant>>,
    /// The provisional certificate with which each host has joined, if it had no other.
    pub admitted: Mutex<BTreeMap<String, Verifier>>,
    pub last_revocation: LastRevocation,
    /// The id of the last authority that most controllers were seen to have saved.
    held_by_most: tokio::sync::watch::Sender<u64>,
    /// When the refusal of each host's certificate was last audited.
    denied_at: Mutex<BTreeMap<String, Instant>>,
    /// Controllers of an earlier release that have yet to fetch the authority, with nothing to show but its token.
    latecomers: Mutex<Vec<SocketAddr>>,
}

fn lock<T>(it: &Mutex<T>) -> MutexGuard<'_, T> {
    it.lock().expect("a panic ends the process")
}

impl Issuer {
    pub fn shared(&self) -> Arc<SharedIdentity> {
        lock(&self.shared).clone()
    }

    /// A controller's own file has the revocations that an old store lacks.
    pub fn trust(&self, objects: &Objects) -> Trust {
        let mut trust = objects.trust();
        trust.merge(&self.shared().trust);
        trust
    }

    pub fn issue(
        &self,
        host: &str,
        sponsor: Option<&Verifier>,
        application: &Application,
        trust: Trust,
        clock: Seconds,
    ) -> Result<Issued> {
        let holder = Holder::Host { name: host.into(), generation: trust.generation_of(host) };
        let certificates =
            self.shared().authority.issue(holder, sponsor.map(Verifier::as_str), application, &trust, clock);
        let certificates =
            certificates.map_err(|error| Error::failed(format!("cannot make a certificate: {error}")))?;
        Ok(Issued { certificates, trust })
    }

    pub fn note_renewed(&self, authority: u64, host: Option<&str>) {
        lock(&self.renewed).entry((authority, host.map(Into::into))).or_insert_with(Instant::now);
    }

    /// While a rotation waits for some machine, the old key speaks for no other.
    pub fn has_renewed(&self, authority: u64, holder: &Holder) -> bool {
        let host = if let Holder::Host { name, .. } = holder { Some(name.clone()) } else { None };
        lock(&self.renewed).get(&(authority, host)).is_some_and(|since| since.elapsed() > OLD_KEY_LASTS)
    }

    /// From now on, a blank store waits for the keepers.
    pub async fn note_hosts(&self) -> Result<()> {
        if self.shared().has_had_hosts {
            return Ok(());
        }
        self.update(|shared| {
            shared.has_had_hosts = true;
            Ok(())
        })
        .await
    }

    pub fn is_denial_news(&self, host: &str) -> bool {
        let mut denied_at = lock(&self.denied_at);
        denied_at.retain(|_, at| at.elapsed() < AUDIT_A_HOST_EVERY);
        !denied_at.contains_key(host) && denied_at.insert(host.into(), Instant::now()).is_none()
    }

    pub fn is_latecomer(&self, source: IpAddr) -> bool {
        lock(&self.latecomers).iter().any(|it| is_from(source, it.ip()))
    }

    /// Whatever else is due is done too, such as renewing this controller's certificates.
    async fn update(&self, change: impl FnOnce(&mut SharedIdentity) -> std::io::Result<()>) -> Result<()> {
        let _turn = self.saving.lock().await;
        let update = async {
            let (known, mut shared) = (self.shared(), SharedIdentity::clone(&self.shared()));
            change(&mut shared)?;
            let is_due = self.keyring.last().identity.is_due(shared.authority.id, self.ip, ebb_tls::now());
            if shared != *known || is_due {
                let (home, ip) = (self.home.clone(), self.ip);
                let saved =
                    tokio::task::spawn_blocking(move || save(&home, ip, &shared).map(|()| shared)).await??;
                self.keyring.current();
                *lock(&self.shared) = saved.into();
            }
            // The old token gets no key that was made to replace what it has had.
            if self.shared().is_old_token_revoked || self.shared().authority.steps > 0 {
                self.keep_latecomers(|_| false);
            }
            std::io::Result::Ok(())
        };
        update
            .await
            .map_err(|error| Error::failed(format!("cannot save this controller's certificates: {error}")))
    }

    fn keep_latecomers(&self, stays: impl Fn(&SocketAddr) -> bool) {
        let mut latecomers = lock(&self.latecomers);
        if latecomers.extract_if(.., |it| !stays(it)).count() > 0 {
            // If this fails, the next run finds the same out again.
            let _ = latecomers_file(&self.home).write(&latecomers);
        }
    }
}

/// Whether a connection's source is the machine that is known by this address.
pub fn is_from(source: IpAddr, known: IpAddr) -> bool {
    source.to_canonical() == known || source.to_canonical().is_loopback() && known.is_loopback()
}

fn has_had_hosts(home: &Home, authority: &Authority) -> bool {
    std::fs::read_to_string(home.root().join(HAD_HOSTS))
        .is_ok_and(|it| it == authority.installation.to_string())
}

fn latecomers_file(home: &Home) -> ControllerList {
    ControllerList::in_folder(&home.orchestrator_dir())
}

/// Writes only what differs, so that a controller starts on a full disk. The other files follow from the key bundle.
fn save(
    home: &Home,
    ip: IpAddr,
    shared @ SharedIdentity { authority, trust, .. }: &SharedIdentity,
) -> std::io::Result<()> {
    // A person may have copied it here.
    let is_exposed = home.key_bundle().metadata().is_ok_and(|it| it.mode() & 0o077 != 0);
    if is_exposed || Authority::read(&home.key_bundle()).ok().as_ref() != Some(authority) {
        authority.write(&home.key_bundle())?;
    }
    let is_current = |it: &Identity| {
        it.certificates.authorities.starts_with(&authority.certificate)
            && !it.is_due(authority.id, ip, ebb_tls::now())
    };
    let kept = Keyring::of_controller(home.root()).ok().map(|keyring| keyring.last().identity.clone());
    let identity = match kept.clone().map(|it| it.with_trust(trust.clone())).filter(is_current) {
        Some(identity) => identity,
        None => authority.identity(Holder::Controller, ip, trust.clone(), ebb_tls::now())?,
    };
    if kept.as_ref() != Some(&identity) {
        identity.write(home.root())?;
    }
    let first = Credentials::first_of(authority);
    if Credentials::read(&home.token_file()).as_ref() != Ok(&first) {
        first.write(&home.token_file())?;
    }
    if shared.has_had_hosts && !has_had_hosts(home, authority) {
        ebb_files::replace(&home.root().join(HAD_HOSTS), authority.installation.to_string().as_bytes())?;
    }
    Ok(())
}
