//! Leaves an event, with the cause, whenever a cluster's state, its safety or its sidelined members change.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_api::{Request, Safety, State, Status};
use futures::stream::{FuturesUnordered, StreamExt};
use serde_json::json;
use tokio::time::sleep;

use crate::Observations;
use crate::core::STATE_CHANGED;
use crate::service::Service;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const MOST_CAUSES: usize = 4;

/// The part of an event's message that says what holds. What follows its colon says why.
fn headline(status: &Status) -> String {
    let word = |value: serde_json::Value| {
        let spaced =
            |letter: char| letter.is_uppercase().then_some(' ').into_iter().chain(letter.to_lowercase());
        String::from_iter(value.as_str().unwrap_or_default().chars().flat_map(spaced))
    };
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
        // Each cluster has a loop of its own, so that a silent one holds up no other's events.
        let (mut followed, mut followers) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            let names = Vec::from_iter(self.feed.read().objects.clusters.keys().cloned());
            for name in names.into_iter().filter(|name| followed.insert(name.clone())) {
                let last = recorded.remove(&name);
                followers.push(async move {
                    self.record_states_of(&name, last).await;
                    name
                });
            }
            tokio::select! {
                Some(gone) = followers.next() => drop(followed.remove(&gone)),
                () = sleep(LOOK_EVERY) => {}
            }
        }
    }

    /// Until the cluster is gone. `recorded` is the headline of its last event.
    async fn record_states_of(&self, name: &str, mut recorded: Option<String>) {
        let mut state = None;
        while self.feed.read().objects.clusters.contains_key(name) {
            if let Ok(status) = self.unconfirmed_status(name).await {
                // One late answer is no change of the cluster.
                let is_new = state.replace(status.state) != Some(status.state);
                let (may_be_late, headline) =
                    (is_new && status.state == State::Unreachable, headline(&status));
                if !may_be_late && recorded.replace(headline.clone()) != Some(headline) {
                    let is_well = status.deleted || matches!(safety(&status), Safety::Safe | Safety::Empty);
                    let (warning, message) = (!is_well || status.state == State::Blocked, message(&status));
                    let note = Request::NoteState { cluster: name.into(), warning, message };
                    let _ = self.writer.submit(note, Observations::new()).await;
                }
            }
            sleep(LOOK_EVERY).await;
        }
    }
}
