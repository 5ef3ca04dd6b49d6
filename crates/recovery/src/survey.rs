//! Speaks to the members directly, since their coordinators may be lost.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_api::{Snapshot, Volume};
use ebb_net::admin::AdminClient;
use ebb_net::lineage::Highest;
use ebb_net::{Channel, Endpoint, FrameReader};
use ebb_protocol::lease::Revoked;
use ebb_protocol::recovery::Survey;
use ebb_protocol::{Lineage, MemberId};
use futures::future::{join, join_all};
use tokio::time::timeout;

use crate::plan::{Answer, Answers};

/// With no leader, a member counts only if it also says what coordinator's log it has.
pub async fn survey_with_logs(
    endpoint: &Endpoint,
    client: &AdminClient,
    snapshot: &Snapshot,
    limit: Duration,
) -> Answers {
    let (mut answers, mut logs) = join(survey(endpoint, snapshot, None, limit), client.inspect()).await;
    answers.retain(|member, _| logs.contains_key(member) || !snapshot.volumes.contains_key(member));
    answers.iter_mut().for_each(|(member, answer)| answer.log = logs.remove(member).flatten());
    let holders = answers.iter_mut().filter(|(_, answer)| answer.log.is_some());
    if let Some((member, best)) = holders.max_by(|(_, one), (_, other)| one.log.cmp(&other.log)) {
        best.map = client.read_map(*member).await;
    }
    answers
}

/// Asks everyone who has a folder, retired or not, which copies it holds. Each is first told the leader's `lineage`, so
/// that none whose answer counts goes on to serve for coordinators that were only cut off.
pub async fn survey(
    endpoint: &Endpoint,
    snapshot: &Snapshot,
    lineage: Option<Lineage>,
    limit: Duration,
) -> Answers {
    let ask = async |volume: &Volume| {
        if let Some(lineage) = lineage {
            let highest = Highest::default();
            highest.raise(lineage);
            highest.compare(endpoint.clone(), (volume.member, volume.address?)).await.ok()?;
        }
        let (_, stream) = endpoint.dial(volume.member, volume.address?, Channel::Survey).await.ok()?;
        let mut frames = FrameReader::new(stream);
        let survey: Survey = frames.next().await.ok()?;
        let survey = Survey { undated: frames.next().await.unwrap_or_default(), ..survey };
        Some((volume.member, Answer { survey, log: None, map: None }))
    };
    let folders = Vec::from_iter(snapshot.tombstones.iter().chain(snapshot.volumes.values()));
    let mut asks = Vec::new();
    for volume in folders {
        asks.push(timeout(limit, ask(volume)));
    }
    join_all(asks).await.into_iter().flatten().flatten().collect()
}

/// Tells everyone who has answered, and returns for how long each has kept that.
pub async fn revoke(
    endpoint: &Endpoint,
    snapshot: &Snapshot,
    answers: &Answers,
    revoked: &Revoked,
    limit: Duration,
) -> BTreeMap<MemberId, Duration> {
    let tell = async |volume: &Volume| {
        let (_, stream) = endpoint.dial(volume.member, volume.address?, Channel::Revoke).await.ok()?;
        let (mut reader, mut writer) = endpoint.framed(volume.member, stream);
        writer.send(revoked).await.ok()?;
        Some((volume.member, reader.next().await.ok()?))
    };
    let mut calls = Vec::new();
    for volume in snapshot.tombstones.iter().chain(snapshot.volumes.values()) {
        calls.extend(answers.contains_key(&volume.member).then(|| timeout(limit, tell(volume))));
    }
    join_all(calls).await.into_iter().flatten().flatten().collect()
}
