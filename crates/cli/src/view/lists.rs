//! Objects, shards and events as tables.

use ebb_api::{ClusterRow, ControllerRow, Event, HostRow, PodRow, ShardRow, VolumeRow};

use super::table;
use super::units::{bytes, or_dash, time, yes_no};

pub fn hosts(hosts: &[HostRow]) -> String {
    let rows = hosts.iter().cloned().map(|host| {
        let is_asked =
            host.retiring || host.maintenance_until.is_some_and(|until| until > jiff::Timestamp::now());
        let why = host.waiting_on.filter(|_| is_asked).map_or(String::new(), |why| format!(": {why}"));
        [
            host.name,
            host.zone,
            or_dash(host.pid),
            yes_no(host.ready),
            if host.cordoned && !host.retiring { "cordoned".into() } else { yes_no(host.retiring) },
            or_dash(host.maintenance_until.map(time)),
            or_dash(host.version),
            host.members.to_string(),
            or_dash(host.clients),
            or_dash(host.disk_bytes.map(bytes)),
            or_dash(host.free_bytes.map(bytes)),
            or_dash((!host.labels.is_empty()).then(|| ebb_api::words::labels(&host.labels))),
            yes_no(host.safe_to_stop) + &why,
        ]
    });
    let header = [
        "NAME",
        "ZONE",
        "PID",
        "READY",
        "RETIRING",
        "MAINTENANCE UNTIL",
        "VERSION",
        "MEMBERS",
        "CLIENTS",
        "DISK",
        "FREE",
        "LABELS",
        "SAFE TO STOP",
    ];
    table(header, rows)
}

pub fn controllers(controllers: &[ControllerRow]) -> String {
    let rows = controllers.iter().cloned().map(|it| {
        [
            it.name,
            it.address.to_string(),
            or_dash(it.pid),
            yes_no(it.leader),
            yes_no(it.ready),
            or_dash(it.version),
        ]
    });
    table(["NAME", "ADDRESS", "PID", "LEADER", "READY", "VERSION"], rows)
}

pub fn pods(pods: &[PodRow]) -> String {
    let rows = pods.iter().cloned().map(|pod| {
        let (pid, address, restarts) = (or_dash(pod.pid), or_dash(pod.address), pod.restarts.to_string());
        [
            pod.name,
            pod.role,
            pod.host,
            pod.zone,
            pid,
            address,
            restarts,
            or_dash(pod.version),
            or_dash(pod.last_exit),
        ]
    });
    table(["NAME", "ROLE", "HOST", "ZONE", "PID", "ADDRESS", "RESTARTS", "VERSION", "LAST EXIT"], rows)
}

pub fn volumes(volumes: &[VolumeRow]) -> String {
    let rows = volumes.iter().cloned().map(|volume| {
        let (size, path) = (bytes(volume.size), volume.path.display().to_string());
        [volume.name, volume.cluster, volume.host, volume.zone, size, path]
    });
    table(["NAME", "CLUSTER", "HOST", "ZONE", "SIZE", "PATH"], rows)
}

pub fn clusters(clusters: &[ClusterRow]) -> String {
    let rows = clusters.iter().map(|cluster| {
        let zones: Vec<_> = cluster.zones.iter().map(|(zone, members)| format!("{zone}={members}")).collect();
        [
            cluster.name.clone(),
            cluster.generation.to_string(),
            cluster.spec.members.to_string(),
            zones.join(","),
            cluster.spec.coordinators.to_string(),
            yes_no(cluster.paused),
        ]
    });
    table(["NAME", "GENERATION", "MEMBERS", "ZONES", "COORDINATORS", "PAUSED"], rows)
}

pub fn shards(shards: &[ShardRow]) -> String {
    let rows = shards.iter().map(|shard| {
        let replicas = shard.replicas.iter().map(|replica| {
            format!("{} ({}{})", replica.member, replica.zone, if replica.full { "" } else { ", not full" })
        });
        [
            shard.id.to_string(),
            format!("{}-{}", shard.slots[0], shard.slots[1]),
            shard.epoch.to_string(),
            or_dash(shard.primary.as_ref()),
            replicas.collect::<Vec<_>>().join(", "),
        ]
    });
    table(["SHARD", "SLOTS", "EPOCH", "PRIMARY", "REPLICAS"], rows)
}

pub fn events(events: &[Event]) -> String {
    table(["TIME", "CLUSTER", "TYPE", "REASON", "MESSAGE"], events.iter().map(event_cells))
}

pub fn event_line(event: &Event) -> String {
    table([""; 5], [event_cells(event)])
}

fn event_cells(event: &Event) -> [String; 5] {
    let kind = if event.warning { "Warning" } else { "Normal" };
    [
        time(event.at),
        or_dash(event.cluster.as_ref()),
        kind.into(),
        event.reason.clone(),
        event.message.clone(),
    ]
}
