//! `ebb gateway`: the process around a [`Gateway`] on an application's machine, for one cluster.
//!
//! It has a token and no identity. The orchestrator gives it a [`Permit`](ebb_api::Permit), which it keeps in a file
//! (`permit.rs`), so it serves on and starts again while that is down. `upgrade.rs` replaces its program.

mod permit;
mod settings;
mod signals;
mod upgrade;

use std::collections::BTreeMap;
use std::fs::File;

use anyhow::{Context, Result};
use ebb_api::{Error, LocalGatewayReport};
use ebb_gateway::server::{Access, Entrance, Gateway, Limits, Members, Role, Service};
use ebb_protocol::format;
use ebb_protocol::traffic::Inquiry;
use ebb_tls::Keyring;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use self::permit::Permits;
pub use self::settings::Settings;
use self::signals::Signals;
use self::upgrade::Predecessor;
use super::logins::Logins;
use super::{REPORT_EVERY, stop};
use crate::{files, limits};

struct Local {
    settings: Settings,
    permits: Permits,
    logins: Logins,
    gateway: Gateway,
    /// Only its cluster's.
    services: BTreeMap<String, Service>,
    /// Keeps a second one from using its folder.
    lock: File,
}

/// Returns after `SIGTERM`, or with an error once its token has ended.
pub fn run(settings: Settings) -> Result<()> {
    limits::raise();
    signals::block()?;
    crate::block_on(async {
        let (signals, mut predecessor) = (Signals::watch()?, Predecessor::find()?);
        // A successor has clients to answer before it stops.
        let is_first = predecessor.is_none();
        let local = tokio::select! {
            local = Local::start(settings, predecessor.as_mut()) => local?,
            () = signals.until_stopped(), if is_first => return Ok(()),
        };
        let serve = async {
            if let Some(predecessor) = predecessor
                && local.succeed(predecessor, &signals).await?.is_break()
            {
                return Ok(());
            }
            loop {
                tokio::select! {
                    biased;
                    () = signals.until_stopped() => break,
                    asked = signals.next_upgrade() => asked?,
                }
                let failure = local.upgrade(&signals).await?;
                warn!("going on with this program: {failure:#}");
            }
            stop(&local.services).await;
            Ok(())
        };
        let meters = watch::Sender::new([(local.settings.cluster.clone(), local.service().meter())].into());
        let client = local.permits.client();
        tokio::select! {
            stopped = serve => stopped,
            ended = local.follow() => Err(ended.into()),
            never = local.logins.end_overlaps(&client, meters.subscribe()) => never,
            never = local.logins.keep_certificate(&local.settings.home) => never,
        }
    })
}

impl Local {
    async fn start(settings: Settings, mut predecessor: Option<&mut Predecessor>) -> Result<Local> {
        let folder = settings.folder();
        let (listener, lock) = match predecessor.as_mut().and_then(|it| it.port.take()) {
            Some(inherited) => inherited,
            None => {
                files::create_private_dir(settings.home.root())?;
                settings.check()?;
                let listener = settings.bind()?;
                files::create_private_dir(&folder)?;
                (listener, files::lock_soon(&folder.join("lock"))?.context("it is already running")?)
            }
        };
        let logins = Logins::new(&folder);
        let permits = Permits::open(&settings, folder.clone(), predecessor.is_some()).await?;
        logins.hear(&permits.client());
        let permit = permits.current();
        let why = format!("{} has `tls: {{clients: required}}`", settings.cluster);
        settings.need_tls_if(permit.users.need_tls && predecessor.is_none(), &why)?;

        let keyring = Keyring::open(&folder, settings.home.root())?;
        tokio::spawn(keyring.clone().keep_current());
        let limits =
            Limits { loops: settings.threads, loops_for_a_crowd: settings.threads, ..Limits::of_process() };
        let mut gateway = Gateway::start(Role::Local(permit.token), limits, &folder, &keyring)
            .context("cannot start a thread")?;
        logins.time_of_day().into_iter().for_each(|now| gateway.set_time_of_day(now));
        predecessor.iter().for_each(|it| gateway.number_connections_from(it.first_connection));
        listener.set_nonblocking(true)?;
        let (address, members) = (listener.local_addr()?, members(&settings, &permits));
        // The port must not take an ended password even for a moment, but must know it in case it overlaps after all.
        let users = members.users.clone().without(&logins.ended(&settings.cluster, &members.users));
        let service = gateway.serve(
            Access { cluster: permit.cluster, peer_key: permit.key },
            Entrance { address, listeners: vec![listener], is_sealed: false, is_first: false },
            Members { users, ..members.clone() },
        );
        service.set_members(members);
        service.set_divided(predecessor.is_some());
        info!("serving {} at {address}, with ebb {}", settings.cluster, format::build().version);
        let services = [(settings.cluster.clone(), service)].into();
        Ok(Local { settings, permits, logins, gateway, services, lock })
    }

    fn service(&self) -> &Service {
        &self.services[&self.settings.cluster]
    }

    /// Reports, and takes in what has changed. Returns once the token has ended.
    async fn follow(&self) -> Error {
        let (meter, mut findings, mut last_error) = (self.service().meter(), Vec::new(), None);
        loop {
            let (began, users) = (Instant::now(), self.permits.saved_users().min(meter.users_version()));
            let authorities = self.permits.authorities();
            let report = meter.read().await.zip(meter.inquire(&Inquiry::Traffic).await);
            let report = report.map(|(metrics, found)| LocalGatewayReport {
                metrics,
                traffic: found.traffic,
                users,
                certificate_problem: self.logins.certificate_problem.borrow().clone(),
                newest_format: *format::build().formats.end(),
                authorities: Some(authorities.clone()),
            });
            match self.permits.renew(report, std::mem::take(&mut findings)).await {
                Ok(inquiries) => {
                    last_error = None;
                    self.logins.reported_at.set(Some(Instant::now()));
                    self.logins.hear(&self.permits.client());
                    self.service().set_members(members(&self.settings, &self.permits));
                    for (id, inquiry) in inquiries {
                        findings.extend(meter.inquire(&inquiry).await.map(|found| (id, found)));
                    }
                }
                Err(error) if self.permits.says_that_the_token_has_ended(&error) => return error,
                Err(error) if last_error.replace(error.clone()).as_ref() != Some(&error) => {
                    warn!("serving on without the orchestrator: {error}")
                }
                Err(_) => {}
            }
            // A command waits for findings, and for news of the users or the key that it has changed.
            if findings.is_empty()
                && self.permits.saved_users() == users
                && self.permits.authorities() == authorities
            {
                sleep(REPORT_EVERY.mul_f64(rand::random_range(0.75..1.0)).saturating_sub(began.elapsed()))
                    .await;
            }
        }
    }
}

fn members(settings: &Settings, permits: &Permits) -> Members {
    let ebb_api::Permit { members, mut users, .. } = permits.current();
    users.need_tls |= !settings.listen.ip().is_loopback();
    Members { addresses: members, users, ..Members::default() }
}
