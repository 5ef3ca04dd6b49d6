//! Gives records to the labels and stores of releases that had none.
//!
//! Those ordered requests by version vectors, or in the first release by generation alone. The sum of them all rises
//! with each request, so it serves as the sequence of term 0.

use ebb_protocol::ClusterId;
use serde::{Deserialize, de::Error};
use serde_json::{Result, Value, json};

use super::{ClusterRecord, Grave, HostRequests, Machine, RequestRecord, Serial, Subject};
use crate::{Cluster, Host, Metadata, Requests, Secret, Uid, Volume, VolumeLabel};

fn edits(history: &Value) -> u64 {
    history.as_object().into_iter().flat_map(|runs| runs.values()).filter_map(Value::as_u64).sum()
}

/// Only a new generation undoes a deletion.
fn cluster_serial(record: &ClusterRecord, requests: &Value) -> Serial {
    let of_spec = 2 * record.metadata.generation + u64::from(record.requests.deleted);
    Serial::new(0, of_spec + edits(&requests["spec_history"]) + edits(&requests["pause_history"]))
}

fn host_records(old: &Value) -> Result<Vec<RequestRecord>> {
    let (host, serial) = (Host::deserialize(old)?, Serial::new(0, edits(&old["history"])));
    let name = || host.metadata.name.clone();
    let subjects =
        [Subject::Host(name(), HostRequests::of(&host)), Subject::Machine(name(), Some(Machine::of(&host)))];
    Ok(subjects.map(|subject| RequestRecord::unsigned(serial, subject)).into())
}

fn or_default<T: Default + for<'a> Deserialize<'a>>(value: &Value) -> Result<T> {
    Ok(Option::deserialize(value)?.unwrap_or_default())
}

/// Reads a label of format 1.
pub fn migrate_label(mut old: Value) -> Result<VolumeLabel> {
    let volume = Volume::deserialize(&old["volume"])?;
    let ClusterId(id) = volume.cluster_id;
    let requests = old["requests"].take();
    old["id"] = json!(volume.cluster_id);
    old["requests"] =
        json!(Requests { deleted: bool::deserialize(&old["deleted"])?, ..or_default(&requests)? });
    old["metadata"] = json!(Metadata {
        generation: u64::deserialize(&old["generation"])?,
        labels: or_default(&old["labels"])?,
        annotations: or_default(&old["annotations"])?,
        ..Metadata::new(&volume.cluster, Uid(id), volume.metadata.creation_timestamp)
    });
    let cluster = ClusterRecord::deserialize(&old)?;

    let mut hosts = if old["host"].is_null() { Vec::new() } else { host_records(&old["host"])? };
    for asked in requests["hosts"].as_object().into_iter().flat_map(|hosts| hosts.values()) {
        let (serial, wanted) = (Serial::new(0, edits(&asked["history"])), HostRequests::deserialize(asked)?);
        // A forgotten host's name may be another machine's by now.
        if let Some(name) = asked["name"].as_str().filter(|name| !name.is_empty() && !wanted.forgotten) {
            hosts.push(RequestRecord::unsigned(serial, Subject::Host(name.into(), wanted)));
        }
    }
    Ok(VolumeLabel { volume, serial: cluster_serial(&cluster, &requests), cluster, signed: None, hosts })
}

/// The records that stand for one row of an old store.
pub fn records_of_old_row(
    row: &Value,
    secret_of: impl Fn(&str) -> Option<Secret>,
) -> Result<Vec<RequestRecord>> {
    let (serial, subject) = if let Some(host) = row.pointer("/Change/Host/1") {
        return host_records(host);
    } else if let Some(old) = row.pointer("/Change/Cluster/1") {
        let cluster = Cluster::deserialize(old)?;
        let secret = secret_of(cluster.name()).ok_or_else(|| Error::custom("the cluster has no secret"))?;
        let record = ClusterRecord::of(&cluster, &secret);
        (cluster_serial(&record, &old["requests"]), Subject::Cluster(record.into()))
    } else if let Some(former) = row.get("FormerHost") {
        (Serial::new(0, edits(&former[1])), Subject::Machine(String::deserialize(&former[0])?, None))
    } else if let Some(grave) = row.get("Grave") {
        (Serial::default(), Subject::Grave(Grave::deserialize(grave)?))
    } else {
        return Ok(Vec::new());
    };
    Ok(vec![RequestRecord::unsigned(serial, subject)])
}

#[test]
fn old_labels_are_ordered_as_their_requests_were() {
    let spec = crate::ClusterSpec::new(3);
    let cluster = Cluster::draft(Metadata::new("db", Uid(1), Default::default()), ClusterId(1), spec.clone());
    let volume =
        Volume::new(&cluster, Default::default(), &Host::new("a-1", "a"), Uid(2), Default::default());
    let label = |generation: u64, deleted: bool, requests: Value| {
        let label = json!({
            "volume": volume, "secret": {"password": "", "peerKey": ""}, "generation": generation, "spec": spec,
            "layout": cluster.layout, "deleted": deleted, "initialised": true, "requests": requests,
        });
        migrate_label(label).unwrap()
    };
    let retired = json!({"02": {"name": "a-2", "retiring": true, "history": {"01": 1}}});
    let labels = [
        label(1, false, Value::Null),
        label(1, true, Value::Null),
        label(2, false, Value::Null),
        label(2, false, json!({"paused": true, "pause_history": {"01": 1}})),
        label(2, false, json!({"pause_history": {"01": 1, "02": 1}, "hosts": retired})),
    ];
    assert!(labels.is_sorted_by(|earlier, later| earlier.serial < later.serial));
    assert!(labels[1].cluster.requests.deleted && labels[3].cluster.requests.paused);
    assert!(matches!(&labels[4].hosts[0].subject, Subject::Host(name, it) if name == "a-2" && it.retiring));
}
