//! Prometheus metrics. One scrape covers the operator and every member, wherever their addresses have moved:
//! it adds what they have counted to the same fresh status that people see.

use std::collections::BTreeMap;

use ebb_api::{
    ControllerRow, Flag, GatewayName, MemberStatus, OPERATOR_POD, Objects, RolloutState, Safety, Stage,
    State, Status,
};
use ebb_monitor::{Buckets, Sheet, families, rates::median};
use futures::future::join_all;
use jiff::Timestamp;
use serde_json::json;

use crate::{collector::Answers, service::Service, traffic::History};

#[derive(Clone, Copy, PartialEq)]
pub enum Scope {
    All,
    /// Without what hosts serve themselves, so that those who scrape both count nothing twice.
    Control,
}

pub async fn scrape(service: &Service, controllers: &[ControllerRow], scope: Scope) -> String {
    let names: Vec<_> = service.feed.read().objects.clusters.keys().cloned().collect();
    let ask = async |name: String| tokio::join!(service.status(&name), service.collector.members(&name));
    let (fleet, hosts) = tokio::join!(join_all(names.into_iter().map(ask)), service.hosts());

    let mut sheet = Sheet::default();
    installation(&mut sheet, &service.feed.read().objects);
    for host in hosts {
        sheet.labelled(&[("host", &host.name), ("zone", &host.zone)], |sheet| {
            sheet.gauge("host_safe_to_stop", "Whether the host can be switched off now", host.safe_to_stop);
            sheet.gauge("host_members", "Members of all clusters that have a volume there", host.members);
        });
    }
    for ControllerRow { name, leader, ready, .. } in controllers {
        sheet.labelled(&[("controller", name)], |sheet| {
            sheet.gauge("controller_ready", "Whether the controller has caught up, and votes", *ready);
            sheet.gauge("controller_leader", "Whether the controller leads", *leader);
        });
    }
    rollouts(&mut sheet, &service.feed.read().objects);
    if let Some((age, metrics)) = service.collector.operator() {
        families::operator(&mut sheet, age, &metrics);
    }
    let is_served = |gateway: &GatewayName| scope == Scope::All || !matches!(gateway, GatewayName::Host(_));
    for (name, usage) in service.collector.gateway_processes().into_iter().filter(|(name, _)| is_served(name))
    {
        of_gateway(&mut sheet, &service.feed.read().objects, &name, |sheet| {
            families::gateway_process(sheet, &usage)
        });
    }
    for (status, answers) in fleet {
        let Some(status) = status.ok().filter(|status| !status.deleted) else { continue };
        sheet.labelled(&[("cluster", &status.name)], |sheet| {
            let objects = &service.feed.read().objects;
            cluster(sheet, &status);
            removals(sheet, objects, &status);
            // Without the coordinators these are unknown, which is not the same as zero.
            if status.database_up {
                database(sheet, &status);
            }
            status
                .members
                .iter()
                .for_each(|one| member(sheet, objects, one, status.database_up, &answers, scope));
            gateways_up(sheet, objects, &status, &answers);
            gateways(sheet, objects, &status.name, service, is_served);
            traffic(sheet, &status, &service.history);
            round_trips(sheet, objects, &status.name, &answers);
        });
    }
    // A large fleet has megabytes of them.
    tokio::task::spawn_blocking(|| sheet.into_text()).await.expect("a panic ends the process")
}

fn installation(sheet: &mut Sheet, objects: &Objects) {
    let operator = objects
        .pods
        .get(OPERATOR_POD)
        .is_some_and(|pod| pod.status.pid.is_some() && objects.is_attended(pod));
    sheet.gauge("operator_up", "Whether the operator's process is running", operator);
    sheet.gauge(
        "operator_lease",
        "The operator's lease number, which rises at each takeover",
        objects.lease.number as f64,
    );
    for (name, host) in objects.hosts.iter().filter(|(_, host)| !host.forgotten) {
        sheet.labelled(&[("host", name), ("zone", &host.zone)], |sheet| {
            sheet.gauge("host_ready", "Whether the host's agent is reporting", host.ready);
            sheet.gauge("host_retiring", "Whether the host is being vacated", host.retiring);
            let Some(disk) = host.disk.as_ref().filter(|_| host.ready) else { return };
            let (fullness, capacity) = (disk.space.fullness_with(0), disk.space.capacity() as f64);
            sheet.gauge(
                "host_disk_fullness",
                "All clusters' data over its disk's capacity; writes stop at 1",
                fullness,
            );
            sheet.gauge("host_disk_capacity_bytes", "The data at which its disk refuses writes", capacity);
            sheet.gauge("host_disk_failed", "Whether its disk can't be written to", disk.fault.is_some());
        });
    }
}

fn rollouts(sheet: &mut Sheet, objects: &Objects) {
    let open =
        Vec::from_iter(objects.rollouts.values().filter(|it| it.is_open()).map(|it| objects.summary_of(it)));
    let states = [
        ("running", RolloutState::Running),
        ("paused", RolloutState::Paused),
        ("halted", RolloutState::Halted),
    ];
    for (label, state) in states {
        let count = open.iter().filter(|rollout| rollout.state == state).count() as u32;
        sheet.labelled(&[("state", label)], |sheet| {
            sheet.gauge("rollouts", "Rollouts that have not ended", count)
        });
    }
    for rollout in open {
        sheet.labelled(&[("rollout", &rollout.name)], |sheet| {
            sheet.gauge("rollout_clusters", "Clusters in the rollout", rollout.total);
            sheet.gauge("rollout_clusters_done", "Those that it has changed", rollout.done);
            sheet.gauge("rollout_left_bytes", "Still to be copied in all of them", rollout.bytes_left as f64);
            if let Some(seconds) = rollout.eta_seconds {
                sheet.gauge("rollout_left_seconds", "The time that it is expected to take from now", seconds);
            }
        });
    }
}

fn cluster(sheet: &mut Sheet, status: &Status) {
    sheet.gauge("cluster_up", "Whether the coordinators answer", status.database_up);
    for state in State::ALL.into_iter().filter(|state| *state != State::Deleted) {
        sheet.labelled(&[("state", json!(state).as_str().unwrap_or_default())], |sheet| {
            sheet.gauge("cluster_state", "1 for the state that `ebb status` shows", status.state == state);
        });
    }
    sheet.gauge(
        "cluster_at_risk",
        "Whether `ebb status` calls its data at risk",
        status.safety == Safety::AtRisk,
    );
    sheet.gauge("cluster_converged", "Whether the newest spec is met in full", status.converged);
    sheet.gauge(
        "cluster_clock_jumped",
        "Whether the time of day has jumped on several hosts",
        status.clock_jump_seconds != 0,
    );
    if let Some(backup) = &status.backup {
        sheet.gauge(
            "backup_lag_seconds",
            "The age of the last instant that can be restored",
            backup.lag_seconds,
        );
        sheet.gauge(
            "backup_failing",
            "Whether some of the backup's work keeps failing, though cuts may go on",
            backup.neglect.is_some(),
        );
        sheet.counter("backup_gaps", "How often the backup missed some of the log", backup.gaps);
    }
    sheet.gauge(
        "cluster_replicas_differ",
        "Whether a comparison has found replicas with different rows",
        !status.comparison.mismatches.is_empty(),
    );
    sheet.gauge("cluster_paused", "Whether drains, restarts and removals are held", status.paused);
    sheet.gauge(
        "cluster_rolled_back",
        "Whether the newest spec is one that undid a failed change",
        status.rollback.is_some(),
    );
    sheet.gauge("cluster_generation", "The generation of the newest spec", status.generation as f64);
    sheet.gauge("cluster_members", "Members that have a volume", status.members.len() as f64);
    sheet.gauge("cluster_members_desired", "Members in the newest spec", status.desired_members);
}

fn removals(sheet: &mut Sheet, objects: &Objects, status: &Status) {
    let mut open = 0;
    for stage in [Stage::Marked, Stage::Excluded, Stage::Drained, Stage::Verified] {
        let count = status.members.iter().filter(|member| member.stage == Some(stage)).count() as u32;
        open += count;
        sheet.labelled(&[("stage", &stage.to_string())], |sheet| {
            sheet.gauge("removals", "Members leaving, by stage", count)
        });
    }
    let newest = objects.clusters.get(&status.name).and_then(|cluster| objects.ledger(cluster.id).last());
    let is_held = status.drain.held_until > Some(status.observed_at);
    let idle = newest
        .filter(|_| open > 0 && !is_held)
        .map_or(0.0, |record| Timestamp::now().duration_since(record.at).as_secs_f64());
    sheet.gauge(
        "removal_idle_seconds",
        "Time since the last ledger record, while a removal is open and waits for no window or hold",
        idle,
    );
}

fn database(sheet: &mut Sheet, status: &Status) {
    let Status { shards, coordinator_health: coordinators, drain, load, .. } = status;
    sheet.gauge("shards", "Shards in all", shards.total);
    sheet.gauge("shards_writable", "Shards that take writes", shards.writable);
    sheet.gauge("shards_fully_replicated", "Shards with 3 full replicas in 3 zones", shards.fully_replicated);
    for (copies, count) in shards.by_copies.into_iter().enumerate() {
        sheet.labelled(&[("copies", &copies.to_string())], |sheet| {
            sheet.gauge("shards_by_copies", "Shards by their number of full live copies", count);
        });
    }
    sheet.gauge(
        "survivable_zone_losses",
        "Zones that could be lost with a copy of every shard and a majority of the coordinators left",
        status.survives_zone_losses,
    );
    if let Some(rebuild) = &status.rebuild {
        sheet.gauge(
            "zone_loss_fullness",
            "Of the fullest volume or disk, once the worst zone is lost and rebuilt",
            rebuild.fullness,
        );
        sheet.gauge(
            "headroom_outgrown",
            "1 if the spec asks for room to rebuild a lost zone, and there is none",
            u8::from(rebuild.required && !rebuild.fits),
        );
    }
    sheet.gauge("coordinators_up", "Voters that are up", coordinators.up);
    sheet.gauge("coordinators_desired", "Voters in the newest spec", coordinators.desired);
    sheet.gauge("coordinator_zones", "Zones that the voters span", coordinators.zones);
    sheet.gauge("coordinator_zones_required", "Zones that the voters must span", coordinators.required_zones);
    sheet.gauge(
        "drain_moved_bytes",
        "Copied between members since the operation began",
        drain.bytes_moved as f64,
    );
    sheet.gauge("drain_left_bytes", "Still to be copied", drain.bytes_left as f64);
    sheet.gauge("drain_bytes_per_second", "The recent rate of copying", drain.bytes_per_second as f64);
    sheet.gauge("requests_per_second", "The recent rate of client requests", load.requests_per_second as f64);
    sheet.gauge(
        "request_mean_seconds",
        "Their mean time inside members",
        load.mean_request_micros as f64 / 1e6,
    );
}

/// Each member says whether it hears from its host's gateway.
fn gateways_up(sheet: &mut Sheet, objects: &Objects, status: &Status, answers: &Answers) {
    let mut hosts = BTreeMap::<_, bool>::new();
    // No gateway serves a cluster that is being restored.
    for (member, volume) in objects.volumes_of(&status.name).filter(|_| status.restore.is_none()) {
        if let Some(answer) = answers.get(&member) {
            *hosts.entry((&volume.host, &volume.zone)).or_default() |= answer.value.metrics.gateway.is_some();
        }
    }
    for ((host, zone), is_up) in hosts {
        sheet.labelled(&[("host", host), ("zone", zone)], |sheet| {
            sheet.gauge("gateway_up", "Whether the host's members hear from its gateway", is_up)
        });
    }
}

fn gateways(
    sheet: &mut Sheet,
    objects: &Objects,
    cluster: &str,
    service: &Service,
    is_served: impl Fn(&GatewayName) -> bool,
) {
    let endpoint = objects.clusters.get(cluster).and_then(|cluster| cluster.endpoint);
    if let Some(is_up) = endpoint.and_then(|address| service.collector.endpoint_is_up(address)) {
        sheet.gauge("endpoint_up", "Whether the process behind `ebb endpoint` is reporting", is_up);
    }
    let times = service.history.times_by_gateway(cluster);
    for (name, metrics) in service.collector.gateways(cluster).into_iter().filter(|(name, _)| is_served(name))
    {
        of_gateway(sheet, objects, &name, |sheet| families::gateway(sheet, &metrics, times.get(&name)));
    }
}

fn of_gateway(sheet: &mut Sheet, objects: &Objects, name: &GatewayName, add: impl FnOnce(&mut Sheet)) {
    let host = name.to_string();
    let zone = objects.hosts.get(&host).map_or("", |host| &host.zone);
    sheet.labelled(&[("host", &host), ("zone", zone)], add);
}

/// Each command's times are summed over the gateways, or their series would outnumber all others.
fn traffic(sheet: &mut Sheet, status: &Status, history: &History) {
    for (command, times) in history.times_by_command(&status.name) {
        let help =
            "Time from a request's arrival at a gateway until its reply, unless it was refused for overload";
        sheet.labelled(&[("command", &command)], |sheet| {
            sheet.histogram("gateway_request_duration_seconds", help, Buckets::Fine, &times)
        });
    }
    let overload = history.overload(&status.name);
    let help = "Members that are sent more than they can serve";
    sheet.gauge(
        "cluster_overloaded_members",
        help,
        overload.by_reads.union(&overload.by_writes).count() as f64,
    );
    for flag in Flag::ALL {
        sheet.labelled(&[("flag", json!(flag).as_str().unwrap_or_default())], |sheet| {
            sheet.gauge(
                "cluster_flagged",
                "1 for each flag that `ebb status` shows for its clients",
                status.serving.has(flag),
            );
        });
    }
}

fn round_trips(sheet: &mut Sheet, objects: &Objects, cluster: &str, answers: &Answers) {
    let zones =
        BTreeMap::from_iter(objects.volumes_of(cluster).map(|(member, volume)| (member, &volume.zone)));
    let mut pairs = BTreeMap::<_, Vec<u64>>::new();
    for (member, answer) in answers {
        for (peer, micros) in answer.value.vitals.iter().flat_map(|it| &it.round_trip_micros) {
            if let Some((one, other)) = zones.get(member).zip(zones.get(peer)) {
                pairs.entry((one.min(other), one.max(other))).or_default().push(*micros);
            }
        }
    }
    for ((zone, peer_zone), micros) in pairs {
        sheet.labelled(&[("zone", zone), ("peer_zone", peer_zone)], |sheet| {
            let seconds = median(micros).unwrap_or(0) as f64 / 1e6;
            sheet.gauge(
                "zone_round_trip_seconds",
                "The median of the links between two zones' members",
                seconds,
            );
        });
    }
}

fn member(
    sheet: &mut Sheet,
    objects: &Objects,
    member: &MemberStatus,
    is_known: bool,
    answers: &Answers,
    scope: Scope,
) {
    let restarts = objects.pods.get(&member.name).map_or(0, |pod| pod.status.restarts);
    let answer = objects.volumes.get(&member.name).and_then(|volume| answers.get(&volume.member));
    sheet.labelled(&[("member", &member.name), ("host", &member.host), ("zone", &member.zone)], |sheet| {
        sheet.gauge("member_restarts", "Times that its present pod was restarted after an exit", restarts);
        if scope == Scope::All {
            families::member(sheet, answer.map(|it| &it.value));
        }
        if !is_known {
            return;
        }
        sheet.gauge("member_up", "Whether the coordinators hear from the member", member.up);
        sheet.gauge(
            "member_sidelined",
            "Whether it is kept out of the epochs for being slow",
            member.sidelined,
        );
        sheet.gauge("member_coordinator", "Whether it is a voter", member.coordinator);
        sheet.gauge("member_data_bytes", "Its shard data, without its log", member.bytes as f64);
        sheet.gauge(
            "member_free_bytes",
            "What it can take before writes are refused",
            member.free_bytes as f64,
        );
        sheet.gauge("member_replicas", "Shard replicas that it holds or is receiving", member.replicas);
        sheet.gauge("member_primaries", "Shards that it leads", member.primaries);
    });
}
