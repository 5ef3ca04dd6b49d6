//! What the controllers agree on: the core's entries, and who the controllers are.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
};

use anyhow::Context;
use bytes::Bytes;
use ebb_api::{Change, ControllerPlace, RequestRecord, Subject, records_of_old_row};
use ebb_consensus::{Machine, Respondent};
use ebb_protocol::MemberId;
use serde::{Deserialize, Serialize};

use crate::{Entry, core::RECORDS};

/// Of a checkpoint. A log is read only together with one, so it stands for the steps too.
const VERSION: u8 = 1;

/// How the keys of the fourth release's forgotten hosts begin. They become records, and no entry stands for them.
const FORMER_HOSTS: &str = "former-host/";

/// The newest entry for each [`Entry::key`], as JSON, which lets objects gain fields.
pub type Rows = BTreeMap<String, Bytes>;
/// `None` removes a row.
pub type Edits = Vec<(String, Option<Bytes>)>;

pub fn edits_of<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Edits {
    let encode = |entry| serde_json::to_vec(entry).expect("an entry is plain data").into();
    entries.into_iter().map(|entry| (entry.key(), (!entry.is_removal()).then(|| encode(entry)))).collect()
}

/// As [`Core::restore`](crate::Core::restore) takes them.
pub fn entries_of(rows: &Rows) -> anyhow::Result<Vec<Entry>> {
    let decode =
        |(key, row): (_, &Bytes)| serde_json::from_slice(row).with_context(|| format!("entry {key}"));
    let current = rows.iter().filter(|(key, _)| !key.starts_with(FORMER_HOSTS));
    let mut entries = current.map(decode).collect::<anyhow::Result<Vec<Entry>>>()?;
    if !rows.keys().any(|key| key.starts_with(RECORDS)) {
        let records = records_of_old_store(rows, &entries)?.into_iter();
        entries.extend(
            records.map(|it| Entry::Change(Change::Request(it.subject.key(), Some(it.into())).into())),
        );
    }
    Ok(entries)
}

/// Of two with one key, the later counts: a host's row comes after that of its forgotten namesake.
fn records_of_old_store(rows: &Rows, entries: &[Entry]) -> anyhow::Result<Vec<RequestRecord>> {
    let secret_of = |cluster: &str| {
        entries.iter().find_map(|entry| match entry {
            Entry::Change(change) => match &**change {
                Change::Secret(name, secret) if name == cluster => secret.clone(),
                _ => None,
            },
            _ => None,
        })
    };
    let mut records = Vec::new();
    for (key, row) in rows {
        let row = serde_json::from_slice(row)?;
        records.extend(records_of_old_row(&row, secret_of).with_context(|| format!("entry {key}"))?);
    }
    // A cluster that was restored has a grave too.
    records.sort_by_key(|record| !matches!(record.subject, Subject::Grave(_)));
    Ok(records)
}

/// It follows from the address, so a controller with an empty disk knows which one it is.
pub fn id_of(address: SocketAddr) -> MemberId {
    MemberId(xxhash_rust::xxh3::xxh3_64(address.to_string().as_bytes()) as u32 | 1)
}

pub fn name_of(number: u32) -> String {
    format!("controller-{number}")
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Enrolled {
    /// The number in the controller's name. No number is used twice.
    pub number: u32,
    pub place: ControllerPlace,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct State {
    pub rows: Rows,
    pub controllers: BTreeMap<MemberId, Enrolled>,
    last_number: u32,
    /// The keys of `controllers`.
    ids: BTreeSet<MemberId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Step {
    Save(Edits),
    Add(ControllerPlace),
    Remove(MemberId),
}

impl State {
    /// With this controller as the only one.
    pub fn led_by(mut self, place: ControllerPlace) -> State {
        self.controllers.retain(|_, enrolled| enrolled.place.address == place.address);
        self.apply(Step::Add(place));
        self
    }

    pub fn of(rows: Rows) -> State {
        State { rows, ..State::default() }
    }

    pub fn ids(&self) -> &BTreeSet<MemberId> {
        &self.ids
    }

    pub fn addresses(&self) -> Vec<SocketAddr> {
        let addresses = BTreeSet::from_iter(self.controllers.values().map(|enrolled| enrolled.place.address));
        addresses.into_iter().collect()
    }
}

impl Machine for State {
    type Command = Step;
    type Outcome = ();
    const LAST_RESORT: &'static str = "ebb up --recover-controllers";

    fn apply(&mut self, step: Step) {
        match step {
            Step::Save(edits) => edits.into_iter().for_each(|(key, row)| match row {
                Some(row) => drop(self.rows.insert(key, row)),
                None => drop(self.rows.remove(&key)),
            }),
            Step::Add(place) => {
                self.controllers.entry(id_of(place.address)).or_insert_with(|| {
                    self.last_number += 1;
                    Enrolled { number: self.last_number, place }
                });
            }
            Step::Remove(id) if self.controllers.len() > 1 => drop(self.controllers.remove(&id)),
            Step::Remove(_) => {}
        }
        self.ids = self.controllers.keys().copied().collect();
    }

    fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![VERSION]).expect("it has no map of unknown length")
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes.strip_prefix(&[VERSION])?).ok()
    }

    fn voter_target(&self) -> Option<&BTreeSet<MemberId>> {
        Some(&self.ids)
    }

    fn members(&self) -> BTreeSet<MemberId> {
        self.ids.clone()
    }

    /// No controller is ever given up, so this is asked only once all voters have sound logs, as in a change of voters.
    /// A sole voter's log may be from before the others joined.
    fn may_resume(&self, respondents: &BTreeMap<MemberId, Respondent>) -> bool {
        self.ids.len() > 1 && self.ids.iter().all(|id| respondents.get(id).is_some_and(|it| it.has_log))
    }
}

#[cfg(test)]
ebb_pins::pin! {
    postcard: State, Step;
    json: Entry;
}
