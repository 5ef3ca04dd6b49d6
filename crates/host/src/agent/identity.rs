//! The host's identity: trading a token for it, renewing it, and noting in it whom its processes are to trust.

use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use ebb_api::{Credentials, Error, ErrorKind, Home, Issued, Login, Result};
use ebb_tls::{Identity, Key, Keyring};
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

use super::shared::{Agent, CONTEST_PATIENCE, RECONNECT};
use crate::host_dir::{HostDir, children};
use crate::runtime::off_thread;
use crate::{Settings, Setup, files};

const LOOK_EVERY: Duration = Duration::from_secs(5);

/// Returns once the host has an identity. No pod can run without one.
pub(super) async fn obtain(settings: &Settings, home: &Home, dir: &HostDir) -> anyhow::Result<()> {
    let (mut last_error, mut contested_since) = (None, None);
    while Keyring::of_host(&dir.0).is_err() {
        let Err(error) = enrol(settings, home, dir).await else { continue };
        contested_since =
            (error.kind == ErrorKind::Conflict).then(|| contested_since.unwrap_or_else(Instant::now));
        // A host with data waits, since a restarted orchestrator may only have yet to learn that its token is good.
        let is_hopeless = matches!(error.kind, ErrorKind::Unauthorized | ErrorKind::Refused)
            || contested_since.is_some_and(|since| since.elapsed() > CONTEST_PATIENCE);
        if error.kind == ErrorKind::Invalid || is_hopeless && dir.pods().next().is_none() {
            return Err(error).context("cannot join");
        }
        if last_error.as_ref() != Some(&error) {
            warn!("{error}; this host has no identity yet, so no pod starts meanwhile");
        }
        sleep(if is_hopeless { LOOK_EVERY } else { RECONNECT }).await;
        last_error = Some(error);
    }
    Ok(())
}

async fn enrol(settings: &Settings, home: &Home, dir: &HostDir) -> Result<()> {
    let login = match (&settings.url, &settings.token_file) {
        (None, _) => Login::of_home(home)?,
        (_, Some(file)) => Login::Token(Credentials::read(file)?),
        (_, None) => {
            return Err(Error::invalid("this host has lost its identity; give `ebb agent` a new token"));
        }
    };
    let client = settings.client_with(&dir.settings(), login).map_err(failed)?;
    let (key, application) = Key::generate(settings.ip);
    let Issued { certificates, trust } = client.enrol(&settings.name, application).await?;
    save(dir, Identity::new(key, certificates, trust)).await
}

async fn renew(agent: &Agent) -> Result<()> {
    let (key, application) = Key::generate(agent.settings.ip);
    let Issued { certificates, trust } = agent.client.renew(&agent.settings.name, application).await?;
    save(&agent.dir, Identity::new(key, certificates, trust)).await?;
    info!("renewed this host's certificates");
    Ok(())
}

async fn save(dir: &HostDir, identity: Identity) -> Result<()> {
    let folder = dir.0.clone();
    off_thread(move || identity.write(&folder).context("cannot save this host's identity"))
        .await
        .map_err(failed)
}

fn failed(error: anyhow::Error) -> Error {
    error.downcast().unwrap_or_else(|error| Error::failed(format!("{error:#}")))
}

/// For when the orchestrator has refused the host's certificate. A host of its own home needs no token.
pub(super) async fn restore(agent: &Agent) -> Result<()> {
    let _turn = agent.renewal.turn.lock().await;
    let has_token = agent.settings.token_file.as_ref().is_some_and(|file| file.exists());
    let may_enrol = agent.settings.url.is_none() || has_token && !agent.renewal.is_token_spent.load(Relaxed);
    match renew(agent).await {
        Err(error) if error.kind == ErrorKind::Unauthorized && may_enrol => {
            enrol(&agent.settings, &agent.home, &agent.dir).await
        }
        outcome => outcome,
    }
}

pub(super) async fn keep_current(agent: &Agent) -> ! {
    let keyring = agent.client.keyring().expect("an agent shows its host's identity");
    let (mut news, mut last_error) = (agent.renewal.published.subscribe(), None);
    loop {
        let _ = timeout(LOOK_EVERY, news.changed()).await;
        let Some((authority, trust)) = news.borrow_and_update().clone() else { continue };
        let (_turn, configs) = (agent.renewal.turn.lock().await, keyring.current());
        let (wanted, clock) =
            (configs.identity.clone().with_trust(trust), agent.client.now().as_second().max(0) as u64);
        let outcome = match wanted.is_due(authority, agent.settings.ip, clock) {
            true => renew(agent).await,
            false if wanted != configs.identity => save(&agent.dir, wanted).await,
            false => Ok(()),
        };
        let error = outcome.err();
        if let Some(error) = error.as_ref().filter(|_| error != last_error) {
            warn!("{error}");
        }
        last_error = error;
    }
}

/// Due once the agent has joined. From then on, nothing in the home can make this host an identity anew.
pub(super) async fn spend_token(agent: &Agent) {
    let (settings, home, dir) = (agent.settings.clone(), agent.home.clone(), agent.dir.clone());
    let Some(file) = settings.token_file.clone().filter(|_| settings.url.is_some()) else { return };
    let spend = move || {
        let is_spent =
            |settings| files::update_json(&dir.settings(), &Settings { token_file: None, ..settings });
        // Of two hosts that share the file, the later to do this sees that the other has.
        erase(&home, &dir, &file)
            .and_then(|()| is_spent(settings))
            .and_then(|()| erase(&home, &dir, &file))?;
        if file.exists() {
            info!("this host no longer needs {}; delete it unless something else does", file.display());
        }
        Ok(())
    };
    if !agent.renewal.is_token_spent.swap(true, Relaxed)
        && let Err(error) = off_thread(spend).await
    {
        warn!("cannot erase the token: {error:#}");
    }
}

/// A file outside the home is its owner's business. One inside may be needed by another host, or by `ebb` itself.
fn erase(home: &Home, own: &HostDir, file: &Path) -> anyhow::Result<()> {
    let Ok(real) = file.canonicalize() else { return Ok(()) };
    let others = children(&home.hosts_dir()).map(HostDir).filter(|other| other != own);
    let mut others = others.flat_map(|other| files::read_json::<Settings>(&other.settings()));
    let is_for_commands =
        real == home.token_file() && (Setup::file(home).exists() || home.remote_file().exists());
    if real.starts_with(home.root())
        && !is_for_commands
        && !others.any(|it| it.token_file.as_deref() == Some(file))
    {
        std::fs::remove_file(&real)?;
        ebb_files::sync_folder_of(&real)?;
    }
    Ok(())
}
