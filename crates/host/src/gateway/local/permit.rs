//! Gets a local gateway's permit from the orchestrator, and keeps it in the gateway's folder.

use std::cell::{Cell, RefCell};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use ebb_api::{
    Client, ControllerList, Credentials, Error, ErrorKind, LocalGatewayCall, LocalGatewayReport, Login,
    Permit, TokenState, validate_name,
};
use ebb_files::checked;
use ebb_protocol::format;
use ebb_protocol::guests::TokenId;
use ebb_protocol::traffic::{Findings, Inquiry};
use ebb_protocol::users::Verifier;
use ebb_tls::Identity;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use tracing::warn;

use super::settings::Settings;
use crate::files;
use crate::runtime::off_thread;

const FILE: &str = "permit.json";
/// With a saved permit, a start waits no longer for the orchestrator.
const FIRST_ANSWER_WITHIN: Duration = Duration::from_secs(2);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Saved {
    machine: String,
    permit: Permit,
}

pub struct Permits {
    client: RefCell<Client>,
    credentials: RefCell<Credentials>,
    cluster: String,
    folder: PathBuf,
    latest: RefCell<Saved>,
    /// The version of the users in the file, and whether all the rest is there too.
    on_disk: Cell<(u64, bool)>,
}

impl Permits {
    /// A successor goes by the file, so that its predecessor doesn't wait for the orchestrator.
    pub async fn open(settings: &Settings, folder: PathBuf, is_a_successor: bool) -> Result<Permits> {
        let Settings { cluster, token_file, .. } = settings;
        if !token_file.exists() {
            let how = format!("ebb token create NAME --role gateway --cluster {cluster} --user USER");
            bail!(Error::invalid(format!(
                "there is no {}; give --token-file the output of `{how}`",
                token_file.display()
            )));
        }
        let mut credentials = Credentials::read(token_file)?;
        let token = TokenId::of(&Verifier::of(&credentials.token));
        let saved = read(&folder).filter(|saved| saved.permit.token == token);
        // The file's may be from before several rotations.
        saved.iter().for_each(|saved| credentials.ca_pem.clone_from(&saved.permit.authorities));
        let client = client(settings, credentials.clone(), &folder)?;

        let is_new = saved.is_none();
        let saved = match saved {
            Some(saved) => saved,
            None => {
                let machine = new_machine_name();
                let call = LocalGatewayCall {
                    cluster: cluster.clone(),
                    machine: machine.clone(),
                    report: None,
                    findings: Vec::new(),
                };
                Saved { machine, permit: client.call_as_local_gateway(call).await.map_err(explain)?.permit }
            }
        };
        let on_disk = (saved.permit.users.version, true).into();
        if is_new || Identity::read(&folder).is_err() {
            save(&folder, &saved)?;
        }
        let (client, credentials, latest) = (client.into(), credentials.into(), saved.clone().into());
        let permits = Permits { client, credentials, cluster: cluster.clone(), folder, latest, on_disk };
        permits.adopt(saved)?;
        if !(is_new || is_a_successor)
            && let Ok(Err(error)) = timeout(FIRST_ANSWER_WITHIN, permits.renew(None, Vec::new())).await
            && permits.says_that_the_token_has_ended(&error)
        {
            bail!(error);
        }
        Ok(permits)
    }

    /// Puts a permit in force, whether it comes from the file or from the orchestrator.
    fn adopt(&self, saved: Saved) -> Result<(), Error> {
        let (Permit { authorities, format, .. }, mut credentials) =
            (&saved.permit, self.credentials.borrow_mut());
        if credentials.ca_pem != *authorities {
            let renewed = Credentials { ca_pem: authorities.clone(), ..credentials.clone() };
            self.client.replace(self.client().with_login(Login::Token(renewed.clone()))?);
            *credentials = renewed;
        }
        if format > format::build().formats.end() {
            warn!(
                "members refuse this program, since a later release was finalized; replace its file, and send SIGUSR2"
            );
        }
        format::commit(*format);
        self.latest.replace(saved);
        Ok(())
    }

    /// Ask again for each call, since the authorities change. All show the same time.
    pub fn client(&self) -> Client {
        self.client.borrow().clone()
    }

    pub fn authorities(&self) -> Verifier {
        Verifier::of(&self.latest.borrow().permit.authorities)
    }

    pub fn current(&self) -> Permit {
        self.latest.borrow().permit.clone()
    }

    pub fn saved_users(&self) -> u64 {
        self.on_disk.get().0
    }

    /// Any other refusal may come from a store that was lost or is old, and the members know better.
    pub fn says_that_the_token_has_ended(&self, error: &Error) -> bool {
        let name = &self.latest.borrow().permit.token_name;
        [TokenState::Revoked, TokenState::Expired]
            .iter()
            .any(|end| end.check(name).err().as_ref() == Some(error))
    }

    /// Returns the inquiries that await the gateway.
    pub async fn renew(
        &self,
        report: Option<LocalGatewayReport>,
        findings: Vec<(u64, Findings)>,
    ) -> Result<Vec<(u64, Inquiry)>, Error> {
        let (cluster, machine) = (self.cluster.clone(), self.latest.borrow().machine.clone());
        let answer = self
            .client()
            .call_as_local_gateway(LocalGatewayCall { cluster, machine, report, findings })
            .await;
        if answer.as_ref().is_err_and(|error| self.says_that_the_token_has_ended(error)) {
            let _ = std::fs::remove_file(self.folder.join(FILE));
        }
        let (answer, known) = (answer?, self.latest.borrow().clone());
        // An old store can take nothing back.
        let mut permit = answer.permit;
        permit.users.advance_to(&known.permit.users);
        permit.trust.merge(&known.permit.trust);
        let (latest, (users, is_saved)) = (Saved { permit, ..known.clone() }, self.on_disk.get());
        if latest != known || !is_saved {
            self.adopt(latest.clone())?;
            self.on_disk.set((users, false));
            let (folder, version) = (self.folder.clone(), latest.permit.users.version);
            match off_thread(move || save(&folder, &latest)).await {
                Ok(()) => self.on_disk.set((version, true)),
                Err(error) if is_saved => warn!("{error:#}"),
                Err(_) => {}
            }
        }
        Ok(answer.inquiries)
    }
}

fn client(Settings { home, url, .. }: &Settings, credentials: Credentials, folder: &Path) -> Result<Client> {
    let (login, connected) = (Login::Token(credentials), std::fs::read_to_string(home.remote_file()));
    Ok(match (url, connected) {
        (Some(url), _) => Client::for_url_with(url, login, Some(ControllerList::in_folder(folder)))?,
        (None, Ok(url)) => Client::for_url_with(url.trim(), login, Some(home.controller_list()))?,
        (None, Err(_)) if home.orchestrator_dir().exists() => Client::for_home_with(home, login)?,
        (None, Err(_)) => bail!(Error::invalid("name the orchestrator with --connect https://HOST:PORT")),
    })
}

fn explain(error: Error) -> Error {
    match error.kind {
        ErrorKind::Invalid => Error::refused(format!(
            "the orchestrator is from before 0.6.0; upgrade it, and run `ebb upgrade --finalize` ({error})"
        )),
        _ => error,
    }
}

/// Containers may share a host name, and one machine may have several gateways.
fn new_machine_name() -> String {
    let name = rustix::system::uname().nodename().to_string_lossy().chars().take(40).collect::<String>();
    let name = if validate_name("machine", &name).is_ok() { &name } else { "machine" };
    format!("{name}-{:06x}", rand::random::<u32>() >> 8)
}

fn read(folder: &Path) -> Option<Saved> {
    serde_json::from_slice(&std::fs::read(folder.join(FILE)).ok().filter(|it| !checked::is_damaged(it))?).ok()
}

fn save(folder: &Path, saved: &Saved) -> Result<()> {
    let Permit { authorities, trust, .. } = saved.permit.clone();
    let identity = Identity::of_guest(authorities, trust).and_then(|identity| identity.write(folder));
    identity.with_context(|| format!("cannot write in {}", folder.display()))?;
    files::save(&folder.join(FILE), &checked::with_checksum(&serde_json::to_vec_pretty(saved)?))
}
