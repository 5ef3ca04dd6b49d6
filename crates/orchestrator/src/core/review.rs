//! What follows from the measurements that the orchestrator takes every few seconds.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_api::{Autoscale, Cluster, Measured, Resize, Result};
use ebb_plan::{AUTOSCALER, Resizing, Steering};
use ebb_protocol::{Time, format::Feature};

use super::{Observations, Transaction, specs::Asker};

/// An autoscaler that can't do what it should tries again this often, and says so less often.
const RETRY_INTERVAL: Duration = Duration::from_secs(60);
const WARNING_INTERVAL: Duration = Duration::from_hours(1);

#[derive(Clone, Copy)]
pub(super) struct Failure {
    bounds: Autoscale,
    tried_at: Time,
    warned_at: Time,
}

fn is_steered(cluster: &Cluster) -> bool {
    let may_have_an_objective = cluster.requests.origin.is_some() && cluster.has_limits();
    !cluster.requests.deleted && (may_have_an_objective || cluster.state.throttle.is_some())
}

impl Transaction<'_> {
    pub(super) fn review(
        &mut self,
        measured: BTreeMap<String, Measured>,
        observed: &Observations,
    ) -> Result<()> {
        self.check_ready_for_requests()?;
        if !self.has_feature(Feature::Planning) {
            return Ok(());
        }
        let demands = self.sample_demands();
        for (name, measured) in measured {
            if self.objects().clusters.contains_key(&name) {
                self.note_usage(
                    &name,
                    &measured,
                    observed.get(&name),
                    demands.get(&name).copied().unwrap_or_default(),
                );
                self.steer_drain(&name, &measured, observed);
                self.autoscale(&name, observed);
            }
        }
        Ok(())
    }

    /// It asks as a person would, and never forces.
    fn autoscale(&mut self, name: &str, observed: &Observations) -> Option<()> {
        let (autoscale, now) = (self.objects().clusters[name].spec.autoscale?, self.now.monotonic);
        let stuck = self.core.autoscale_failures.get(name).copied().filter(|it| it.bounds == autoscale);
        if stuck.is_some_and(|it| now < it.tried_at + RETRY_INTERVAL) {
            return None;
        }
        self.check_no_request_is_missed().ok()?;
        let (snapshot, hours) = (self.objects().snapshot(name)?, self.objects().hours_of(name));
        let why = match ebb_plan::autoscale(&snapshot, observed.get(name)?, hours, self.now.wall)? {
            Resizing::Stuck(why) => why,
            Resizing::To(members, why) => {
                let resize = Resize { members: Some(members), ..Resize::default() };
                let asked = self.attempt(|attempt| {
                    attempt.notice(Some(name), "Autoscaled", format!("to {members} members: {why}"));
                    attempt.scale(name, &resize, Asker::new(AUTOSCALER, observed))
                });
                format!("a scale to {members} members is refused: {}", asked.err()?)
            }
        };
        let warned_at = stuck.map(|it| it.warned_at).filter(|at| now < *at + WARNING_INTERVAL);
        if warned_at.is_none() {
            self.warn(Some(name), "AutoscaleFailed", why);
        }
        let failure = Failure { bounds: autoscale, tried_at: now, warned_at: warned_at.unwrap_or(now) };
        self.core.autoscale_failures.insert(name.into(), failure).map(drop)
    }

    fn steer_drain(&mut self, name: &str, measured: &Measured, observed: &Observations) -> Option<()> {
        self.objects().clusters.get(name).filter(|it| is_steered(it))?;
        let (mut snapshot, p99) =
            (self.objects().snapshot(name)?, measured.p99_micros.map(Duration::from_micros));
        let Steering { throttle, event } =
            ebb_plan::steer(&snapshot, observed.get(name)?, p99, self.now.wall)?;
        snapshot.cluster.state.throttle = throttle;
        self.put_cluster(snapshot.cluster);
        event.map(|(warning, reason, message)| self.event(Some(name), warning, reason, message))
    }
}
