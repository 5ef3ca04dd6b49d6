//! `ebb up --convert`: the one way to start a home that is too old for a live upgrade.
//!
//! It leaves a note in each controller's home, and the orchestrator does the rest. Any step may be repeated.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use ebb_api::{Client, Conversion, Error, ErrorKind, Home, Reply, Request, UpgradeStage};
use ebb_files::stamp::Origin;
use ebb_host::host_dir::{HostDir, children};
use ebb_host::process::{Found, Role};
use ebb_protocol::launch::DATA;
use ebb_release::{Programs, is_converting, own};
use ebb_tls::Identity;
use tokio::time::sleep;

use super::{Installation, UpOptions};
use crate::awaited::{Awaited, PATIENCE};

const ASK_EVERY: Duration = Duration::from_millis(100);

/// Releases before 0.4.0 gave a host no identity, and its volumes no stamps. So nothing shows whether it is a backup.
fn is_unstamped(host: &HostDir) -> bool {
    !Identity::file_in(&host.0).exists()
        && host.origins().any(|(volume, origin)| origin == Origin::Unstamped && volume.join(DATA).exists())
}

pub(super) fn refuse_unstamped(host: &HostDir) -> Result<()> {
    ensure!(
        !is_unstamped(host),
        Error::refused(format!(
            "{} is from a release before 0.4.0, so nothing shows whether it is an old backup, which lacks whatever \
             was written since. If it is the latest, run `ebb up --convert` in its home, which can't be undone",
            host.0.display()
        ))
    );
    Ok(())
}

impl Installation {
    fn all_controller_homes(&self) -> Result<Vec<Home>> {
        let further = children(&self.home.controllers_dir()).map(Home::new);
        Ok([Ok(self.home.clone())].into_iter().chain(further).collect::<Result<_, _>>()?)
    }

    /// Whether the home has followed an upgrade to this release, or to a later one.
    pub(super) fn has_reached_this_release(&self) -> bool {
        Programs::of(&self.home).upgrade().is_some_and(|it| it.has_reached(own()))
    }

    /// For a control machine that is started without the flag. It changes nothing.
    pub(super) fn refuse_an_old_home(&self) -> Result<()> {
        for home in self.all_controller_homes()? {
            ensure!(
                !is_converting(&home),
                Error::refused(format!(
                    "the conversion of {} is unfinished; run `ebb up --convert` again",
                    self.home.root().display()
                ))
            );
            ebb_release::check_format(&home)?;
        }
        self.hosts().try_for_each(|host| refuse_unstamped(&host))
    }

    /// An agent of this release may be waiting already, but nothing of another may run.
    pub(super) fn check_earlier_release_is_stopped(&self, running: &[Found]) -> Result<()> {
        let is_in_the_way = |it: &Found| {
            it.role == Role::Orchestrator && !self.home.conversion_note().exists()
                || it.process.program_hash().is_ok_and(|hash| hash != own().hash)
        };
        ensure!(
            self.has_reached_this_release() || !running.iter().any(is_in_the_way),
            Error::refused("a conversion needs Ebb stopped; run `ebb down` on every machine first")
        );
        Ok(())
    }

    /// Returns whether there is anything to convert.
    pub(super) fn begin_conversion(&self) -> Result<bool> {
        let homes = self.all_controller_homes()?;
        if self.has_reached_this_release() && !homes.iter().any(is_converting)
            || self.home.first_format().is_none() && !self.hosts().any(|host| is_unstamped(&host))
        {
            return Ok(false);
        }
        for home in homes {
            let programs = Programs::of(&home);
            if programs.upgrade().is_none_or(|it| !it.has_reached(own())) {
                programs.drop_note()?;
            }
            ebb_breakpoint::reach("convert-dropped");
            home.create()?;
            ebb_files::replace(&home.conversion_note(), b"").context("cannot begin the conversion")?;
        }
        ebb_breakpoint::reach("convert-begun");
        Ok(true)
    }

    /// Returns once the installation writes this release's newest format, with what a person should know.
    pub(super) async fn convert(
        &self,
        client: &Client,
        options: &UpOptions,
        agents: &[Awaited],
    ) -> Result<Vec<String>> {
        let asked = Conversion {
            started: agents.iter().map(|it| it.name.clone()).collect(),
            without: options.without.iter().cloned().collect(),
            confirmed: options.confirm.clone(),
        };
        let mut warnings =
            until_done(agents, async || match client.request(Request::Convert(asked.clone())).await? {
                Reply::Outcome(outcome) => Ok(outcome.warnings),
                _ => Err(Error::failed("the orchestrator's answer makes no sense")),
            })
            .await?;
        ebb_breakpoint::reach("convert-signed");

        let homes = self.all_controller_homes()?;
        until_done(agents, async || {
            let upgrade =
                client.upgrade().await?.ok_or_else(|| Error::conflict("the store has yet to record it"))?;
            if upgrade.stage == UpgradeStage::Finalizing {
                return Err(Error::conflict(upgrade.waiting_on.unwrap_or("it is being finalized".into())));
            }
            let is_saved = |home: &Home| {
                let noted = Programs::of(home).upgrade();
                !is_converting(home) && noted.is_some_and(|it| home.first_format() >= Some(it.format))
            };
            let unsaved = || Error::conflict("a controller here has yet to save the new format");
            homes
                .iter()
                .filter(|it| it.conversion_note().exists())
                .all(is_saved)
                .then_some(())
                .ok_or_else(unsaved)
        })
        .await?;
        ebb_breakpoint::reach("convert-finalized");

        for note in homes.iter().map(Home::conversion_note).filter(|it| it.exists()) {
            std::fs::remove_file(&note).and_then(|()| ebb_files::sync_folder_of(&note))?;
        }
        warnings.push(format!(
            "the conversion has rewritten {}; copy it again",
            self.home.key_bundle().display()
        ));
        Ok(warnings)
    }
}

/// Repeats a step for as long as it only waits for something, or for a leader.
async fn until_done<T>(agents: &[Awaited], step: impl AsyncFn() -> ebb_api::Result<T>) -> Result<T> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match step().await {
            Err(error)
                if matches!(
                    error.kind,
                    ErrorKind::Conflict | ErrorKind::NotLeader | ErrorKind::Unreachable
                ) =>
            {
                if Instant::now() > deadline {
                    bail!("the conversion is unfinished, and goes on when you repeat the command: {error}");
                }
            }
            outcome => return Ok(outcome?),
        }
        agents
            .iter()
            .try_for_each(|it| it.check(&format!("the agent of host {}", it.name), deadline + PATIENCE))?;
        sleep(ASK_EVERY).await;
    }
}
