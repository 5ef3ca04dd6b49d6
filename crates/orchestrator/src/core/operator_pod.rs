//! Which host runs the operator's pod. No other pod is recreated without it, so no one host may keep it down.

use std::time::Duration;

use ebb_api::{Host, OPERATOR_POD, Pod, PodStatus, Role};

use super::Transaction;

/// How long a host on which the operator failed is tried only after the others.
const FAILURE_COUNTS_FOR: Duration = Duration::from_secs(600);

impl Transaction<'_> {
    /// Moves the pod whenever another host is fitter for it than its own.
    pub(super) fn place_operator(&mut self) {
        let (objects, now) = (self.objects(), self.now);
        let unfitness = |host: &Host, failed_at| {
            (!host.ready, host.fault().is_some(), failed_at, host.is_leaving(), host.in_maintenance(now.wall))
        };
        let pod = objects.pods.get(OPERATOR_POD);
        let is_failing = pod.is_some_and(|pod| pod.status.pid.is_none() && pod.status.crash_loop().is_some());
        // As old a failure as can be, so that it leaves at once only for a host that has none. When it fails on
        // all of them it isn't chased around, but moved each time that it is given up as hung.
        let present = pod.and_then(|pod| objects.hosts.get(&pod.host));
        let present = present.map(|host| unfitness(host, is_failing.then_some(Duration::ZERO)));
        if present == Some(Default::default()) {
            return;
        }
        let failures =
            || self.core.operator_failures.iter().filter(|(_, at)| now.monotonic < **at + FAILURE_COUNTS_FOR);
        let rank = |host: &Host| {
            unfitness(host, failures().find(|(name, _)| **name == host.metadata.name).map(|(_, at)| *at))
        };
        // Only its last host is known to be able to run it, and a zone is often cut off as a whole.
        let doubt = |host: &Host| {
            let is_in_zone = |name| objects.hosts.get(name).is_some_and(|it: &Host| it.zone == host.zone);
            let zone_failed_at = failures().filter(|(name, _)| is_in_zone(*name)).map(|(_, at)| *at).max();
            (self.core.last_operator_host.as_ref() != Some(&host.metadata.name), zone_failed_at)
        };
        let is_other = |host: &&Host| host.ready && pod.is_none_or(|pod| pod.host != host.metadata.name);
        let others = self.core.heard.keys().filter_map(|name| objects.hosts.get(name)).filter(is_other);
        let best = others.min_by_key(|host| (rank(host), doubt(host)));
        let Some(best) = best.filter(|best| present.is_none_or(|present| rank(best) < present)) else {
            return;
        };
        let (host, zone) = (best.metadata.name.clone(), best.zone.clone());
        if is_failing {
            self.note_operator_failure();
        }
        self.remove_operator();
        self.notice(None, "OperatorPlaced", format!("the operator's pod goes on {host}"));
        let metadata = self.new_metadata(OPERATOR_POD);
        self.put_pod(Pod { metadata, host, zone, role: Role::Operator, status: PodStatus::default() });
    }

    /// Its host may be the cause, so the next pod goes on another.
    pub(super) fn note_operator_failure(&mut self) {
        if let Some(pod) = self.core.objects.pods.get(OPERATOR_POD) {
            self.core.operator_failures.insert(pod.host.clone(), self.now.monotonic);
        }
    }

    /// Fences the process at once, because its host may be slow to kill it, or unable to.
    pub(super) fn remove_operator(&mut self) {
        if let Some(pod) = self.core.objects.pods.get(OPERATOR_POD) {
            self.core.last_operator_host = Some(pod.host.clone());
            self.remove_pod(OPERATOR_POD);
            self.advance_lease(0);
        }
    }
}
