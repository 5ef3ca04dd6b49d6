//! Leaves an event, with the cause, whenever a cluster's state, its safety or its sidelined members change.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_api::{Request, Safety, State, Status};
use futures::future::join_all;
use serde_json::json;

use crate::Observations;
use crate::core::STATE_CHANGED;
use crate::service::Service;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const MOST_CAUSES: usize = 4;

/// The part of an event's message that says what holds. What follows its colon says why.
fn headline(status: &Status) -> String {
    let word = |value: serde_json::Value| value.as_str().unwrap_or_default().to_owned();
    let (name, state, safety) = (&status.name, word(json!(status.state)), word(json!(safety(status))));
    match status.members.iter().filter(|member| member.sidelined).count() {
        0 => format!("{name} is {state}, and its safety is {safety}"),
        sidelined => format!("{name} is {state} with {sidelined} sidelined, and its safety is {safety}"),
    }
}

/// By the leader's word, since the members aren't troubled to confirm it.
fn safety(status: &Status) -> Safety {
    if status.database_up && status.safety == Safety::Unknown { Safety::Safe } else { status.safety }
}

fn message(status: &Status) -> String {
    let blockers = Vec::from_iter(status.blockers.iter().map(|blocker| &blocker.cause));
    let others = status.waiting_on.iter().chain(&status.warnings).filter(|text| !blockers.contains(text));
    let causes = Vec::from_iter(blockers.iter().copied().chain(others).take(MOST_CAUSES).map(String::as_str));
    if causes.is_empty() { headline(status) } else { format!("{}: {}", headline(status), causes.join("; ")) }
}

impl Service {
    pub async fn record_state_changes(&self) -> ! {
        let mut recorded = BTreeMap::new();
        for event in self.feed.read().events.iter().filter(|event| event.reason == STATE_CHANGED) {
            recorded.extend(event.cluster.clone().zip(event.message.split(':').next().map(str::to_owned)));
        }
        let mut seen = BTreeMap::new();
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let names = Vec::from_iter(self.feed.read().objects.clusters.keys().cloned());
            recorded.retain(|name, _| names.binary_search(name).is_ok());
            let statuses = join_all(names.iter().map(|name| self.unconfirmed_status(name))).await;
            let (seen_before, mut notes) = (std::mem::take(&mut seen), Vec::new());
            for status in statuses.into_iter().flatten() {
                let (cluster, headline) = (status.name.clone(), headline(&status));
                seen.insert(cluster.clone(), status.state);
                // One late answer is no change of the cluster.
                let may_be_late =
                    status.state == State::Unreachable && seen_before.get(&cluster) != Some(&status.state);
                if !may_be_late && recorded.insert(cluster.clone(), headline.clone()) != Some(headline) {
                    let is_well = status.deleted || matches!(safety(&status), Safety::Safe | Safety::Empty);
                    let (warning, message) = (!is_well || status.state == State::Blocked, message(&status));
                    notes.push(
                        self.writer
                            .submit(Request::NoteState { cluster, warning, message }, Observations::new()),
                    );
                }
            }
            join_all(notes).await;
        }
    }
}
