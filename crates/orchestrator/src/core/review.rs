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
    /// It only waits, so it looks again at every review.
    is_held: bool,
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
        if stuck.is_some_and(|it| !it.is_held && now < it.tried_at + RETRY_INTERVAL) {
            return None;
        }
        self.check_no_request_is_missed().ok()?;
        let snapshot = self.objects().snapshot(name)?;
        let hours = (self.objects().hours_of(name), self.core.meters.watched_since_the_save(name));
        let (why, is_held) = match ebb_plan::autoscale(&snapshot, observed.get(name)?, hours, self.now.wall)?
        {
            Resizing::Stuck(why) => (why, false),
            Resizing::Held(why) => (why, true),
            Resizing::To(members, why) => {
                let resize = Resize { members: Some(members), ..Resize::default() };
                let asked = self.attempt(|attempt| {
                    attempt.notice(Some(name), "Autoscaled", format!("to {members} members: {why}"));
                    attempt.scale(name, &resize, Asker::new(AUTOSCALER, observed))?;
                    attempt.keep_growth_from_cancel(name);
                    Ok(())
                });
                (format!("a scale to {members} members is refused: {}", asked.err()?), false)
            }
        };
        let same = stuck.filter(|it| it.is_held == is_held);
        let warned_at = same.map(|it| it.warned_at).filter(|at| now < *at + WARNING_INTERVAL);
        if warned_at.is_none() {
            self.warn(Some(name), "AutoscaleFailed", why);
        }
        let failure =
            Failure { bounds: autoscale, is_held, tried_at: now, warned_at: warned_at.unwrap_or(now) };
        self.core.autoscale_failures.insert(name.into(), failure).map(drop)
    }

    /// Whoever cancels their own change hasn't asked to undo a growth that joined it.
    fn keep_growth_from_cancel(&mut self, name: &str) {
        let mut cluster = self.objects().clusters[name].clone();
        let is_its_own = self.objects().history_of(name).last().is_some_and(|it| it.by == AUTOSCALER);
        let (members, zones) = (cluster.spec.members, cluster.spec.zones.clone());
        if let Some(origin) =
            cluster.requests.origin.as_mut().filter(|it| !is_its_own && it.spec.members < members)
        {
            (origin.spec.members, origin.spec.zones, origin.layout) =
                (members, zones, cluster.layout.clone());
            self.put_cluster(cluster);
        }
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
