//! Finds the unsigned records that would change the store, and words them for a person.

use std::collections::{BTreeMap, BTreeSet};

use ebb_api::{ClusterRecord, Join, RecordKey, RequestRecord, RootKey, Subject, words};
use serde_json::Value;

use super::strangers::Places;
use crate::core::Transaction;
use crate::core::provenance::records_in;

#[derive(Default)]
pub(super) struct Differences {
    /// To be adopted, once a person has confirmed the `lines`.
    pub records: Vec<RequestRecord>,
    pub lines: Vec<String>,
    /// Of destructions, which no confirmation makes count. The cluster may hold the only copy of its data.
    pub warnings: Vec<String>,
}

impl Differences {
    /// The `signed` records count as the store's own.
    pub fn find(store: &Transaction, joins: &[&Join], signed: &[RequestRecord]) -> Differences {
        let mut known = BTreeMap::<RecordKey, &RequestRecord>::new();
        for record in store.objects().records.values().chain(signed) {
            let best = known.entry(record.subject.key()).or_insert(record);
            *best = if record.serial > best.serial { record } else { best };
        }
        let is_known_grave = |id| match known.get(&RecordKey::Cluster(id)) {
            Some(record) => matches!(record.subject, Subject::Grave(_)),
            None => store.is_buried(id),
        };

        // Each copy is there once, with the hosts that have it, in an order that doesn't depend on theirs.
        let mut copies = BTreeMap::<RecordKey, BTreeMap<_, (RequestRecord, BTreeSet<&str>)>>::new();
        let mut destroyed = BTreeMap::<_, BTreeSet<&str>>::new();
        for join in joins {
            let mut ids = join.destroyed.clone();
            for mut record in records_in(join).filter(|it| it.signed.is_none()) {
                let is_stale = known.get(&record.subject.key()).is_some_and(|it| it.serial >= record.serial);
                match &mut record.subject {
                    Subject::Upgrade(_) => continue,
                    Subject::Grave(grave) => {
                        ids.extend((!is_stale).then_some(grave.id));
                        continue;
                    }
                    // A cluster's predecessors are taken to be destroyed.
                    Subject::Cluster(it) => {
                        ids.extend(it.predecessors.extract_if(.., |id| !is_known_grave(*id)))
                    }
                    _ => {}
                }
                let place = (record.serial, json(&record.subject).to_string());
                let of_key = copies.entry(record.subject.key()).or_default();
                of_key.entry(place).or_insert((record, BTreeSet::new())).1.insert(&join.host);
            }
            ids.into_iter().for_each(|id| _ = destroyed.entry(id).or_default().insert(&join.host));
        }

        let mut found = Differences::default();
        for (key, copies) in &copies {
            let mut winner = known.get(key).copied();
            for (record, hosts) in copies.values().rev() {
                let is_newest = winner.is_none_or(|it| record.serial > it.serial);
                if is_newest || winner.is_some_and(|it| adds_facts(&record.subject, &it.subject)) {
                    let changes = changes(winner.map(|it| &it.subject), &record.subject);
                    let (title, hosts) = (title(&record.subject), words::list(hosts));
                    found.lines.push(format!("  {}, on {hosts}: {changes}", title.escape_debug()));
                    found.records.push(record.clone());
                    winner = if is_newest { Some(record) } else { winner };
                }
            }
        }
        for (id, hosts) in destroyed {
            let key = RecordKey::Cluster(id);
            let mut records = known.get(&key).copied().into_iter().chain(&found.records);
            if let Some(Subject::Cluster(it)) =
                records.find(|it| it.subject.key() == key).map(|it| &it.subject)
            {
                let (name, hosts) = (it.metadata.name.escape_debug(), words::list(hosts));
                found.warnings.push(format!(
                    "{name} is kept, though it was destroyed according to {hosts}; destroy it again if that is so"
                ));
            }
        }
        found.lines.extend(found.warnings.iter().map(|it| format!("  {it}")));
        found
    }

    /// Stands for exactly these records and strangers, and no host can work it out. `None` if there is nothing to confirm.
    pub fn code(&self, strangers: &Places, key: &RootKey) -> Option<String> {
        let text = format!("conversion {} {} {}", json(&self.records), self.warnings.len(), json(strangers));
        (!self.lines.is_empty() || !strangers.is_empty()).then(|| key.word(&text)[..12].into())
    }
}

/// Some of what a cluster's record says is adopted even if the record loses.
fn adds_facts(loser: &Subject, winner: &Subject) -> bool {
    let (Subject::Cluster(loser), Subject::Cluster(winner)) = (loser, winner) else { return false };
    let ClusterRecord { initialised, lineage, requests, .. } = &**loser;
    *initialised && !winner.initialised
        || *lineage > winner.lineage
        || requests.recoveries > winner.requests.recoveries
        || requests.keeps_found_volumes && !winner.requests.keeps_found_volumes
        || !requests.kept.is_subset(&winner.requests.kept)
}

fn title(subject: &Subject) -> String {
    match subject {
        Subject::Cluster(it) => format!("cluster {}", it.metadata.name),
        Subject::Grave(it) => format!("the destruction of {}", it.name),
        Subject::Roster(cluster, _) => format!("the volumes of cluster {cluster}"),
        Subject::Host(name, _) => format!("requests for host {name}"),
        Subject::Machine(name, _) => format!("the machine of host {name}"),
        Subject::Revocation(name, _) => format!("the certificates of host {name}"),
        Subject::Rollout(name, _) => format!("rollout {name}"),
        Subject::Token(it) => format!("token {}", it.grant.name),
        Subject::Term => "the term".into(),
        Subject::Keepers(_) => "the keepers".into(),
        Subject::Authority(_) => "the authority".into(),
        Subject::Upgrade(_) => "the upgrade".into(),
    }
}

fn json(value: &impl serde::Serialize) -> Value {
    serde_json::to_value(value).expect("a record's keys are strings or numbers")
}

/// Each field that differs, as in `spec.members: 7 -> 5`.
fn changes(before: Option<&Subject>, after: &Subject) -> String {
    let fields = |subject: &Subject| {
        let mut fields = BTreeMap::new();
        // The title has the kind, and the name that some kinds begin with.
        for body in json(subject).as_object().into_iter().flat_map(|it| it.values()) {
            flatten("", body.get(1).unwrap_or(body), &mut fields);
        }
        fields
    };
    let (before, after) = (before.map(fields).unwrap_or_default(), fields(after));
    let names = BTreeSet::from_iter(before.keys().chain(after.keys()));
    let change = |name: &String| {
        let is_secret = name.starts_with("secret") || name.ends_with("erifier") || name == "signature";
        let name_shown = name.escape_debug();
        match (before.get(name), after.get(name)) {
            (old, new) if old == new => None,
            (_, None) => Some(format!("{name_shown} is unset")),
            _ if is_secret => Some(format!("{name_shown} is set")),
            (Some(old), Some(new)) => Some(format!("{name_shown} {old} -> {new}")),
            (None, Some(new)) => Some(format!("{name_shown} {new}")),
        }
    };
    match Vec::from_iter(names.into_iter().filter_map(change)) {
        changes if changes.is_empty() => "a later number".into(),
        changes => changes.join(", ").trim_start().into(),
    }
}

/// Leaves out what is empty or false.
fn flatten(path: &str, value: &Value, fields: &mut BTreeMap<String, Value>) {
    match value {
        Value::Object(object) => {
            for (name, value) in object {
                flatten(format!("{path}.{name}").trim_start_matches('.'), value, fields);
            }
        }
        Value::Null | Value::Bool(false) => {}
        Value::Array(items) if items.is_empty() => {}
        _ => drop(fields.insert(path.into(), value.clone())),
    }
}
