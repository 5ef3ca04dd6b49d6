//! Stores what people were shown of a recovery, so that it binds the command wherever that is typed.

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_api::{Request, Result, Shown, Status};
use ebb_protocol::admin::{AdminReply, AdminRequest, Hindrance};
use ebb_recovery::{Plan, survey, survey_with_logs};
use tokio::time::timeout;

use crate::Observations;
use crate::service::Service;

/// A person is waiting for `status`.
const ANSWER_WITHIN: Duration = Duration::from_millis(500);

impl Service {
    pub(super) async fn note_shown(&self, name: &str, shown: Option<Shown>) -> Result<()> {
        let request = Request::NoteShown { cluster: name.into(), shown };
        self.writer.submit(request, Observations::new()).await.map(drop)
    }

    /// Comes before a status is shown, since it may say that a recovery loses nothing.
    pub async fn note_promises(&self, status: Status) -> Status {
        let _ = timeout(4 * ANSWER_WITHIN, self.try_to_note_promises(&status)).await;
        status
    }

    async fn try_to_note_promises(&self, Status { name, database_up, converged, .. }: &Status) -> Option<()> {
        let (id, is_bound) = {
            let objects = &self.feed.read().objects;
            (objects.clusters.get(name)?.id, objects.shown.contains_key(name))
        };
        if *converged && is_bound {
            return self.note_shown(name, None).await.ok();
        }
        let seen = self.observer.last_seen(id).filter(|_| *database_up);
        let blockages = seen.iter().flat_map(|it| &it.blocked).filter(|it| it.kind == Hindrance::SoleWitness);
        let promised = BTreeSet::from_iter(blockages.flat_map(|it| it.shards.iter().copied()));
        let promises_all = !database_up && self.observer.recovery_loses_nothing(id);
        if promised.is_empty() && !promises_all {
            return None;
        }
        let snapshot = self.feed.read().objects.snapshot(name)?;
        let (mut client, endpoint) = (self.observer.client(name).ok()?, self.observer.endpoint(name).ok()?);
        client.set_timeout(ANSWER_WITHIN);
        let (answers, impasses) = if promises_all {
            (survey_with_logs(&endpoint, &client, &snapshot, ANSWER_WITHIN).await, None)
        } else {
            let Ok(AdminReply::Impasses(impasses)) = client.request(&AdminRequest::Impasses).await else {
                return None;
            };
            (survey(&endpoint, &snapshot, None, ANSWER_WITHIN).await, Some(impasses))
        };
        let mut plan = Plan::new(&snapshot, &answers, impasses);
        plan.shards.retain(|shard| promises_all || promised.contains(&shard.id));
        self.note_shown(name, Some(Shown { is_partial: true, ..plan.shown() })).await.ok()
    }
}
