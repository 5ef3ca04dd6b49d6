//! A live copy of the orchestrator's objects.

use std::collections::BTreeSet;

use super::Client;
use crate::{Change, Cursor, Delta, Filter, Objects, Query, Result};

pub struct Watch {
    client: Client,
    filter: Filter,
    cursor: Cursor,
    objects: Objects,
    /// The last step showed no time for credentials. The step that does counts as a change.
    lacks_the_time: bool,
}

/// What a step of a watch changed.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Touched {
    /// The copy was rebuilt, or a host or the lease changed, so any cluster may be affected.
    pub everything: bool,
    pub clusters: BTreeSet<String>,
    pub records: bool,
}

impl Watch {
    pub(super) fn new(client: Client, filter: Filter) -> Self {
        Watch {
            client,
            filter,
            cursor: Cursor::default(),
            objects: Objects::default(),
            lacks_the_time: false,
        }
    }

    /// Empty until the first step succeeds. After an error it is the last good copy.
    pub fn objects(&self) -> &Objects {
        &self.objects
    }

    pub fn cursor(&self) -> Cursor {
        self.cursor
    }

    /// Waits for a change and applies it; the first call returns at once, with everything. It is safe to cancel,
    /// though that costs a connection, and to call again after an error, which deserves a short pause.
    pub async fn next(&mut self) -> Result<Touched> {
        loop {
            let (lacked_the_time, touched) = (self.lacks_the_time, self.step(true).await?);
            if touched != Touched::default() || lacked_the_time && !self.lacks_the_time {
                return Ok(touched);
            }
        }
    }

    /// Applies every change made so far, without waiting for more.
    pub async fn refresh(&mut self) -> Result<Touched> {
        self.step(false).await
    }

    async fn step(&mut self, wait: bool) -> Result<Touched> {
        let query = Query::Changes { filter: self.filter.clone(), after: self.cursor, wait };
        let delta: Delta = self.client.query(query).await?;
        self.client.clock.set(delta.now, delta.credential_clock);
        self.lacks_the_time = delta.credential_clock == crate::CredentialClock::Unknown;
        if delta.reset {
            self.objects = Objects::default();
        }
        let mut touched = Touched { everything: delta.reset, ..Default::default() };
        for change in delta.changes {
            let cluster = match &change {
                Change::Tombstone(uid, None) => {
                    self.objects.tombstones.get(uid).map(|gone| gone.cluster.as_str())
                }
                change => change.cluster(),
            };
            match cluster {
                Some(cluster) => drop(touched.clusters.insert(cluster.into())),
                None if matches!(change, Change::Request(..)) => touched.records = true,
                None => touched.everything = true,
            }
            self.objects.apply(change);
        }
        self.cursor = delta.cursor;
        self.objects.version = delta.cursor.version;
        Ok(touched)
    }
}
