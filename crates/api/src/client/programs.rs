//! Carrying programs to the controllers, and from there to the machines.

use std::time::Duration;

use reqwest::Method;
use tokio::time::timeout;

use super::exchange::decode;
use super::{Client, Link};
use crate::{Error, ErrorKind, PROGRAMS_PATH, Query, Release, Result, UpgradeRow};

const SILENCE: Duration = Duration::from_secs(20);
const SLOWEST_BYTES_PER_SECOND: u64 = 1 << 20;

impl Client {
    /// `None` if there has never been one.
    pub async fn upgrade(&self) -> Result<Option<UpgradeRow>> {
        self.query(Query::Upgrade).await
    }

    /// Refused if a host of this version may not be part of the installation.
    pub async fn check_version(&self, version: &str) -> Result<()> {
        self.query(Query::CheckVersion(version.into())).await.map_err(|error| match error.kind {
            ErrorKind::Invalid => Error::refused(format!(
                "this is ebb {version}, and the orchestrator is from before 0.4.0; start this host with the \
                 orchestrator's program"
            )),
            _ => error,
        })
    }

    /// The release that the leading controller runs.
    pub async fn leaders_version(&self) -> Result<String> {
        let leader = self.controllers().await?.into_iter().find(|it| it.leader);
        leader.and_then(|it| it.version).ok_or_else(Error::lost_lead)
    }

    pub async fn wants_program(&self, release: &Release) -> Result<bool> {
        self.query(Query::WantsProgram(release.hash.clone())).await
    }

    /// Has the leader check a program, and unless `dry_run` has every controller in reach keep it.
    pub async fn send_program(&self, program: Vec<u8>, dry_run: bool) -> Result<Release> {
        let (controllers, program) = (self.controllers().await?, bytes::Bytes::from(program));
        let method = if dry_run { Method::POST } else { Method::PUT };
        let send =
            async |link: &Link| upload::<Release>(link, method.clone(), PROGRAMS_PATH, program.clone()).await;
        let release = send(&self.transport.finder.leader().await?.link).await?;
        for follower in controllers.iter().filter(|it| it.ready && !it.leader && !dry_run) {
            // One that misses it fetches it from the others.
            let _ = send(&self.transport.link_to(follower.address)?).await;
        }
        Ok(release)
    }

    /// For a leader that [wants](Self::wants_program) it. The other controllers fetch it there.
    pub async fn return_program(&self, release: &Release, program: Vec<u8>) -> Result<()> {
        let path = format!("{PROGRAMS_PATH}/{}", release.hash);
        upload(&self.transport.finder.leader().await?.link, Method::PUT, &path, program.into()).await
    }

    /// From any controller that has it. The caller checks the hash.
    pub async fn fetch_program(&self, release: &Release) -> Result<Vec<u8>> {
        let known = self.known_controllers().into_iter().map(|address| self.transport.link_to(address));
        let mut links = known.collect::<Result<Vec<_>>>()?;
        // Machines begin at different controllers.
        let first = std::process::id() as usize % links.len().max(1);
        links.rotate_left(first);
        for link in links.iter().chain(&self.transport.finder.given) {
            if let Some(program) = fetch(link, &release.hash).await {
                return Ok(program);
            }
        }
        Err(Error::failed(format!(
            "no controller gives it {release}; `ebb upgrade --to` that file sends it again"
        )))
    }
}

async fn upload<T: serde::de::DeserializeOwned>(
    link: &Link,
    method: Method,
    path: &str,
    program: bytes::Bytes,
) -> Result<T> {
    let limit = SILENCE + Duration::from_secs(program.len() as u64 / SLOWEST_BYTES_PER_SECOND);
    let exchange = async {
        let response = link.request(method, path).body(program).timeout(limit).send().await?;
        Ok((response.status().is_success(), response.bytes().await?))
    };
    match exchange.await.map_err(|error| link.explain(&error))? {
        (true, body) => decode(&body),
        (false, body) => Err(decode(&body)?),
    }
}

async fn fetch(link: &Link, hash: &str) -> Option<Vec<u8>> {
    let request = link.request(Method::GET, &format!("{PROGRAMS_PATH}/{hash}")).send();
    let (mut response, mut program) =
        (timeout(SILENCE, request).await.ok()?.ok()?.error_for_status().ok()?, Vec::new());
    while let Some(chunk) = timeout(SILENCE, response.chunk()).await.ok()?.ok()? {
        program.extend_from_slice(&chunk);
    }
    Some(program)
}
