//! Passes the keys of one consistent snapshot from the members to `ebb export`, a page at a time.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use ebb_api::{Error, Result};
use ebb_backup::wire::{Answer, Ask};
use ebb_backup::{Connection, Members};
use ebb_net::{Endpoint, OPERATOR};
use ebb_protocol::BootId;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use crate::lookup;
use crate::service::Service;

const SNAPSHOT_WITHIN: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// Members keep the snapshot's tables until then.
const ABANDONED_AFTER: Duration = Duration::from_mins(5);

type PageWanted = (u64, oneshot::Sender<Result<Option<String>>>);

#[derive(Default)]
pub struct Exports(Mutex<HashMap<(String, u64), mpsc::Sender<PageWanted>>>);

impl Service {
    /// Returns the export's id.
    pub async fn begin_export(&self, name: &str, pattern: Option<String>) -> Result<u64> {
        let snapshot = async {
            loop {
                if let Some(snapshot) = self.members_of(name)?.snapshot_for_export().await {
                    return Result::Ok(snapshot);
                }
                sleep(RETRY_AFTER).await;
            }
        };
        let late = |_| {
            Error::failed(format!(
                "an export needs every shard of {name} to take writes, and to commit them within a second; see `ebb status {name}`"
            ))
        };
        let snapshot = timeout(SNAPSHOT_WITHIN, snapshot).await.map_err(late)??;
        let (id, (sender, wanted)) = (rand::random_range(1..1 << 53), mpsc::channel(1));
        tokio::spawn(serve(snapshot.connections, Ask::Rows { pattern: pattern.map(Into::into) }, wanted));
        let mut open = self.exports.0.lock().expect("a panic ends the process");
        open.retain(|_, sender| !sender.is_closed());
        open.insert((name.into(), id), sender);
        Ok(id)
    }

    fn members_of(&self, name: &str) -> Result<Members> {
        let objects = &self.feed.read().objects;
        let cluster = lookup::whole_cluster(objects, name)?;
        let members = Members::new(Endpoint::new(
            cluster.id,
            OPERATOR,
            BootId(0),
            &objects.secrets[name].peer_key,
            &self.issuer.keyring,
        ));
        members.set_addresses(&objects.directory(name).members);
        Ok(members)
    }

    pub async fn export_page(&self, name: String, id: u64, page: u64) -> Result<Option<String>> {
        let export = self.exports.0.lock().expect("a panic ends the process").get(&(name, id)).cloned();
        let (reply, answer) = oneshot::channel();
        let answer = async {
            export?.send((page, reply)).await.ok()?;
            answer.await.ok()
        };
        answer.await.unwrap_or_else(|| Err(Error::failed("the orchestrator has lost track of the export")))
    }
}

async fn serve(mut members: Vec<Connection>, ask: Ask, mut wanted: mpsc::Receiver<PageWanted>) {
    let mut pinged = std::time::Instant::now();
    for due in 0.. {
        // A page that was lost on its way can't be had again.
        let Ok(Some((_, reply))) =
            timeout(ABANDONED_AFTER, wanted.recv()).await.map(|it| it.filter(|it| it.0 == due))
        else {
            return;
        };
        if pinged.elapsed() > ABANDONED_AFTER / 5 {
            futures::future::join_all(members.iter_mut().map(|member| member.call(&Ask::Ping))).await;
            pinged = std::time::Instant::now();
        }
        let page = next_page(&mut members, &ask).await;
        let has_more = page.as_ref().is_ok_and(Option::is_some);
        if reply.send(page).is_err() || !has_more {
            return;
        }
    }
}

async fn next_page(members: &mut Vec<Connection>, ask: &Ask) -> Result<Option<String>> {
    while let Some(member) = members.last_mut() {
        let answer = timeout(ABANDONED_AFTER, member.call(ask)).await;
        match answer.map_err(|_| Error::failed("a member doesn't answer"))? {
            Ok(Answer::Done) => drop(members.pop()),
            Ok(Answer::Rows(rows)) => return Ok(Some(BASE64_STANDARD.encode(rows))),
            Ok(_) => return Err(crate::observer::unexpected_reply()),
            Err(error) => return Err(Error::failed(error.to_string())),
        }
    }
    Ok(None)
}
