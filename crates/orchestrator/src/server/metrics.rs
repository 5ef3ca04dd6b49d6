//! Prometheus metrics. They come from the same fresh status that people see, so one scrape covers the operator
//! and every member, wherever their addresses have moved.

use std::{collections::BTreeMap, sync::atomic::AtomicU64};

use ebb_api::{MemberStatus, OPERATOR_POD, Objects, Stage, Status};
use jiff::Timestamp;
use prometheus_client::{
    metrics::{family::Family, gauge::Gauge},
    registry::Registry,
};

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Labels = Vec<(&'static str, String)>;

#[derive(Default)]
struct Gauges {
    registry: Registry,
    families: BTreeMap<&'static str, Family<Labels, Gauge<f64, AtomicU64>>>,
    /// Of the gauges set next.
    labels: Labels,
}

impl Gauges {
    fn set(&mut self, name: &'static str, help: &'static str, value: impl Into<f64>) {
        let family = self.families.entry(name).or_insert_with(|| {
            let family = Family::default();
            self.registry.register(format!("ebb_{name}"), help, family.clone());
            family
        });
        family.get_or_create(&self.labels).set(value.into());
    }

    fn labelled(&mut self, labels: &[(&'static str, &str)], set: impl FnOnce(&mut Self)) {
        let outer = self.labels.len();
        self.labels.extend(labels.iter().map(|&(key, value)| (key, value.to_owned())));
        set(self);
        self.labels.truncate(outer);
    }
}

pub fn render(objects: &Objects, fleet: &[Status]) -> String {
    let mut gauges = Gauges::default();
    let operator = objects.pods.get(OPERATOR_POD).is_some_and(|pod| pod.status.pid.is_some());
    gauges.set("operator_up", "Whether the operator's process is running", operator);
    gauges.set(
        "operator_lease",
        "The operator's lease number, which rises at each takeover",
        objects.lease.number as f64,
    );
    for (name, host) in objects.hosts.iter().filter(|(_, host)| !host.forgotten) {
        gauges.labelled(&[("host", name), ("zone", &host.zone)], |gauges| {
            gauges.set("host_ready", "Whether the host's agent is reporting", host.ready);
            gauges.set("host_retiring", "Whether the host is being vacated", host.retiring);
        });
    }
    for status in fleet.iter().filter(|status| !status.deleted) {
        gauges.labelled(&[("cluster", &status.name)], |gauges| {
            cluster(gauges, status);
            removals(gauges, objects, status);
            // While the database is down these are unknown, which is not the same as zero.
            if status.database_up {
                database(gauges, status);
                status.members.iter().for_each(|member_status| member(gauges, objects, member_status));
            }
        });
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &gauges.registry).expect("a string takes any text");
    text
}

fn cluster(gauges: &mut Gauges, status: &Status) {
    gauges.set("cluster_up", "Whether the coordinators answer", status.database_up);
    gauges.set("cluster_converged", "Whether the newest spec is met in full", status.converged);
    gauges.set("cluster_paused", "Whether drains, restarts and removals are held", status.paused);
    gauges.set(
        "cluster_rolled_back",
        "Whether the newest spec is one that undid a failed change",
        status.rollback.is_some(),
    );
    gauges.set("cluster_generation", "The generation of the newest spec", status.generation as f64);
    gauges.set("cluster_members", "Members that have a volume", status.members.len() as f64);
    gauges.set("cluster_members_desired", "Members in the newest spec", status.desired_members);
}

fn removals(gauges: &mut Gauges, objects: &Objects, status: &Status) {
    let mut open = 0;
    for stage in [Stage::Marked, Stage::Excluded, Stage::Drained, Stage::Verified] {
        let count = status.members.iter().filter(|member| member.stage == Some(stage)).count() as u32;
        open += count;
        gauges.labelled(&[("stage", &stage.to_string())], |gauges| {
            gauges.set("removals", "Members leaving, by stage", count)
        });
    }
    let newest = objects.clusters.get(&status.name).and_then(|cluster| objects.ledger(cluster.id).last());
    let idle = newest
        .filter(|_| open > 0)
        .map_or(0.0, |record| Timestamp::now().duration_since(record.at).as_secs_f64());
    gauges.set("removal_idle_seconds", "Time since the last ledger record, while any removal is open", idle);
}

fn database(gauges: &mut Gauges, status: &Status) {
    let Status { shards, coordinator_health: coordinators, drain, load, .. } = status;
    gauges.set("shards", "Shards in all", shards.total);
    gauges.set("shards_writable", "Shards that take writes", shards.writable);
    gauges.set("shards_fully_replicated", "Shards with 3 full replicas in 3 zones", shards.fully_replicated);
    for (copies, count) in shards.by_copies.into_iter().enumerate() {
        gauges.labelled(&[("copies", &copies.to_string())], |gauges| {
            gauges.set("shards_by_copies", "Shards by their number of full live copies", count);
        });
    }
    gauges.set(
        "survivable_zone_losses",
        "Zones that could be lost with no data lost",
        status.survives_zone_losses,
    );
    gauges.set("coordinators_up", "Voters that are up", coordinators.up);
    gauges.set("coordinators_desired", "Voters in the newest spec", coordinators.desired);
    gauges.set("coordinator_zones", "Zones that the voters span", coordinators.zones);
    gauges.set("coordinator_zones_required", "Zones that the voters must span", coordinators.required_zones);
    gauges.set(
        "drain_moved_bytes",
        "Copied between members since the operation began",
        drain.bytes_moved as f64,
    );
    gauges.set("drain_left_bytes", "Still to be copied", drain.bytes_left as f64);
    gauges.set("drain_bytes_per_second", "The recent rate of copying", drain.bytes_per_second as f64);
    gauges.set("requests_per_second", "The recent rate of client requests", load.requests_per_second as f64);
    gauges.set(
        "request_mean_seconds",
        "Their mean time inside members",
        load.mean_request_micros as f64 / 1e6,
    );
}

fn member(gauges: &mut Gauges, objects: &Objects, member: &MemberStatus) {
    let restarts = objects.pods.get(&member.name).map_or(0, |pod| pod.status.restarts);
    gauges.labelled(&[("member", &member.name), ("host", &member.host), ("zone", &member.zone)], |gauges| {
        gauges.set("member_up", "Whether the coordinators hear from the member", member.up);
        gauges.set("member_coordinator", "Whether it is a voter", member.coordinator);
        gauges.set("member_data_bytes", "Its shard data, without its log", member.bytes as f64);
        gauges.set("member_free_bytes", "Room left on its volume", member.free_bytes as f64);
        gauges.set("member_replicas", "Shard replicas that it holds or is receiving", member.replicas);
        gauges.set("member_primaries", "Shards that it leads", member.primaries);
        gauges.set("member_restarts", "Times that its present pod was restarted after an exit", restarts);
    });
}
