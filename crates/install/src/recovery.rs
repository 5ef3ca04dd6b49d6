//! `ebb up --recover-controllers`: going on from the best log that any controller within reach has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use ebb_api::{Client, ControllerList, ControllerLog, Copied, Error, ErrorKind, Home, Login};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Installation;
use crate::awaited::{Awaited, PATIENCE, POLL};
use crate::controllers::note_copy;

/// Long enough for an election among controllers that have just started, or for one on another machine to answer.
const SEARCH: Duration = Duration::from_secs(3);

impl Installation {
    /// `started` are the processes of these homes. Returns what a person should know of the outcome.
    /// With a leader it does nothing, and returns `None`.
    pub(super) async fn recover_controllers(
        &self,
        homes: &[&Home],
        started: &[Awaited],
        copied: Option<Copied>,
    ) -> Result<Option<Vec<String>>> {
        // One that has just started, or was dropped, may not know of a leader that there is.
        if timeout(SEARCH, self.await_leader(&[])).await.is_ok() {
            return Ok(None);
        }
        let (mut logs, mut asked) = (BTreeMap::new(), BTreeSet::new());
        for (home, process) in homes.iter().zip(started) {
            let (client, log) = own_log(home, process).await?;
            if let Some(&address) = log.controllers.first() {
                asked.insert(address);
                logs.insert(address, (log, client));
            } else if log.has_leader {
                return Ok(None);
            }
        }
        let own = asked.clone();
        // Each answer may name more of them.
        loop {
            let named = logs.values().flat_map(|(log, _)| log.controllers.clone());
            let mut calls = JoinSet::new();
            for address in named.chain(self.home.controller_list().read()).filter(|it| asked.insert(*it)) {
                let client = Client::for_url_with(&address.to_string(), Login::of_home(&self.home)?, None)?;
                calls.spawn(async move {
                    Some((address, (timeout(SEARCH, client.controller_log()).await.ok()?.ok()?, client)))
                });
            }
            if calls.is_empty() {
                break;
            }
            logs.extend(calls.join_all().await.into_iter().flatten());
        }
        if logs.values().any(|(log, _)| log.has_leader) {
            return Ok(None);
        }
        let highest = logs.values().map(|(log, _)| log.lineage).max().unwrap_or(0);
        // Among equals, one of this machine.
        let Some((best, (_, client))) =
            logs.iter().max_by_key(|(address, (log, _))| (log.last, own.contains(address)))
        else {
            bail!(Error::failed("no controller answers"));
        };
        // They may have been started without the flag.
        homes.iter().try_for_each(|home| note_copy(home, copied))?;
        client.recover_controllers(highest).await?;

        let mut notes = vec![format!(
            "the controllers go on from the log of {best}; each keeps its earlier log in `orchestrator/raft`, as \
             `log.before-*`"
        )];
        let silent = Vec::from_iter(asked.into_iter().filter(|address| !logs.contains_key(address)));
        notes.extend(
            (!silent.is_empty()).then(|| {
                format!("{} gave no answer, so no log there counts", ControllerList::format(&silent))
            }),
        );
        Ok(Some(notes))
    }
}

/// It may have just been started.
async fn own_log(home: &Home, process: &Awaited) -> Result<(Client, ControllerLog)> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let ask = async {
            let client = Client::for_home(home)?;
            client.controller_log().await.map(|log| (client, log))
        };
        match ask.await {
            Err(error) if error.kind == ErrorKind::Unreachable => process.check(&process.name, deadline)?,
            outcome => return Ok(outcome?),
        }
        sleep(POLL).await;
    }
}
