//! Writes the audit.
//!
//! Rows never expire, but each *series* of like rows keeps only its latest. So a token that repeats a call for ever can
//! neither fill the store nor push out the record of anything else.

use ebb_api::{AuditOutcome, AuditRow, Error, Extent, Need, Objects, Result, Selection, SeriesTail};
use serde::{Deserialize, Serialize};

use super::{Entry, Transaction, select};

pub const ROWS_PER_SERIES: u64 = 1000;
/// Of a call that didn't succeed, whose names may be made up.
const MOST_CLUSTERS: usize = 100;
const LONGEST_NAME: usize = 100;
const LONGEST_DETAIL: usize = 500;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AuditEntry {
    pub row: AuditRow,
    /// The store's.
    pub version: u64,
    /// How many rows its series had before.
    pub number: u64,
}

impl AuditEntry {
    pub fn key(&self) -> String {
        format!("audit/{}/{}", series(&self.row), self.number % ROWS_PER_SERIES)
    }
}

pub fn series(AuditRow { who, action, cluster, outcome, .. }: &AuditRow) -> String {
    let cluster = cluster.as_deref().filter(|_| *outcome == AuditOutcome::Ok).unwrap_or_default();
    format!("{who}/{action}/{outcome}/{cluster}")
}

/// Without repeats. A name that stands for no cluster is given as it is.
pub fn clusters_in(objects: &Objects, extent: &Extent) -> Vec<String> {
    let resolve = |name: &String| {
        let found = select(objects, &Selection::Named(vec![name.clone()]));
        found.ok().filter(|it| !it.is_empty()).unwrap_or_else(|| vec![name.clone()])
    };
    let mut names = match extent {
        Extent::Installation | Extent::Filtered => Vec::new(),
        Extent::Clusters(Selection::Named(names)) => names.iter().flat_map(resolve).collect(),
        Extent::Clusters(selection) => select(objects, selection).unwrap_or_default(),
        Extent::Specs(specs) => specs.iter().map(|(name, _)| name.clone()).collect(),
    };
    names.sort();
    names.dedup();
    names
}

impl super::Core {
    pub(super) fn count_audit_entry(&mut self, entry: &AuditEntry) {
        let count = self.audit_counts.entry(series(&entry.row)).or_default();
        *count = (entry.number + 1).max(*count);
    }
}

impl Transaction<'_> {
    /// A full series loses its rows in the order of their numbers, so those that follow a salvaged one get new numbers.
    pub(super) fn add_earlier_rows(&mut self, tails: Vec<SeriesTail>) -> Result<()> {
        let count = |row| self.core.audit_counts.get(&series(row)).copied().unwrap_or(0);
        if tails.iter().any(|it| it.rows.first().is_some_and(|(_, row)| count(row) != it.replaces.end)) {
            return Err(Error::conflict("the audit has grown meanwhile"));
        }
        for SeriesTail { replaces, rows } in tails {
            for (number, (version, row)) in (replaces.start..).zip(rows) {
                self.save(Entry::Audit(AuditEntry { row, version, number }));
            }
        }
        Ok(())
    }

    /// One row for each cluster that the call concerns, or else one for the call.
    pub(super) fn audit(&mut self, who: &str, need: &Need, outcome: AuditOutcome) {
        let cut = |text: &str, most| String::from_iter(text.chars().take(most));
        let names = clusters_in(self.objects(), &need.extent);
        let most = if outcome == AuditOutcome::Ok { usize::MAX } else { MOST_CLUSTERS };
        let mut clusters = Vec::from_iter(names.iter().take(most).map(|name| Some(cut(name, LONGEST_NAME))));
        if clusters.is_empty() {
            clusters.push(None);
        }
        for (index, cluster) in (0..).zip(clusters) {
            let (action, detail) = (need.action.clone(), cut(&need.detail, LONGEST_DETAIL));
            let row = AuditRow {
                at: self.now.wall,
                who: who.into(),
                action,
                cluster,
                cluster_id: None,
                outcome,
                detail,
            };
            let stored = self.core.audit_counts.get(&series(&row)).copied().unwrap_or(0);
            let number = if outcome == AuditOutcome::Ok { stored } else { stored + index };
            self.save(Entry::Audit(AuditEntry { row, version: self.version(), number }));
        }
    }
}
