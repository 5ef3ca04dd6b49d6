//! Backups and restores, as people ask for them and as `status` shows them.

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_protocol::backup::Location;
use ebb_protocol::{ClusterId, Lineage};
use jiff::Timestamp;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Period;

/// A backup that is this far behind gets a warning and an event.
pub const BACKUP_IS_LATE_AFTER: Duration = Duration::from_secs(15);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct BackupSpec {
    /// `s3://BUCKET/PREFIX`, or `file:///FOLDER` if every host reaches that.
    pub to: String,
    /// How often new tables are uploaded. A restore replays the log since then.
    #[serde(default = "default_every")]
    pub every: Period,
    /// How far back it can be restored.
    #[serde(default = "default_keep")]
    pub keep: Period,
}

fn default_every() -> Period {
    Period(Duration::from_hours(6))
}

fn default_keep() -> Period {
    Period(Duration::from_hours(35 * 24))
}

impl BackupSpec {
    /// What is wrong with the spec, and the key that the error should point at.
    pub(crate) fn problem(&self) -> Option<(&'static str, String)> {
        let short =
            [("every", self.every), ("keep", self.keep)].into_iter().find(|(_, it)| it.0.as_secs() == 0);
        let short = short.map(|(key, period)| (key, format!("backup.{key} is {period}; give at least 1s")));
        Location::parse(&self.to).err().map(|why| ("to", format!("backup.to is no good: {why}"))).or(short)
    }
}

impl std::fmt::Display for BackupSpec {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "to {} every {}, keep {}", self.to, self.every, self.keep)
    }
}

/// An `ebb backup create`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BackupRequest {
    pub number: u64,
    pub to: String,
    pub outcome: Option<BackupOutcome>,
    #[serde(default, rename = "takesOver", skip_serializing_if = "std::ops::Not::not")]
    pub takes_over: bool,
}

impl BackupSpec {
    pub fn why_a_copy_lacks_it(&self, cluster: &str) -> String {
        format!(
            "{cluster} is not backed up, since {} is its original's; if that is gone for good, run \
             `ebb backup create {cluster} --take-over`",
            self.to
        )
    }
}

/// Where a cluster has begun backups.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub struct BackupPlaces {
    /// The latest last, each with the lineages in which the cluster wrote there. A copy has none for its original's.
    begun: Vec<(String, BTreeSet<Lineage>)>,
    pub is_copy: bool,
    /// The copy of the installation in which these rights hold.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub judged_in: Option<CopyId>,
}

/// Drawn when an installation is started with `--from-copy`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyId(pub u64);

impl crate::Objects {
    /// The installation is a copy, and the cluster's rights to its places are from before that.
    pub fn is_inherited(&self, cluster: &crate::Cluster) -> bool {
        self.lease.copy.is_some() && self.lease.copy != cluster.requests.backup_places.judged_in
    }
}

impl BackupPlaces {
    /// Besides the spec's, since a script may name a new place each day.
    const MOST: usize = 16;

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn lineages(&self, to: &str) -> Option<&BTreeSet<Lineage>> {
        self.begun.iter().find(|(own, _)| own == to).map(|(_, lineages)| lineages)
    }

    pub fn note(&mut self, to: &str, lineages: BTreeSet<Lineage>, spec: Option<&BackupSpec>) {
        let to = to.trim_end_matches('/');
        self.begun.retain(|(own, _)| own != to);
        self.begun.push((to.into(), lineages));
        let old = ..self.begun.len().saturating_sub(Self::MOST);
        let is_spare = |to: &str| spec.is_none_or(|it| it.to.trim_end_matches('/') != to);
        self.begun.extract_if(old, |(to, _)| is_spare(to)).for_each(drop);
    }

    /// The cluster is a copy, so they are all its original's.
    pub fn disown(&mut self, spec: Option<&BackupSpec>) {
        self.is_copy = true;
        self.begun.iter_mut().for_each(|(_, lineages)| lineages.clear());
        spec.iter().for_each(|it| self.note(&it.to, BTreeSet::new(), spec));
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum BackupOutcome {
    AsOf(Timestamp),
    Failed(String),
}

/// The consistent snapshot from which a cluster is being filled.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Restore {
    pub from: String,
    pub cluster: ClusterId,
    pub step: u64,
    pub at: Timestamp,
    /// Names its hold on the snapshot, if the store took one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hold: Option<u64>,
    /// About how much one copy of its data takes.
    #[serde(default)]
    pub bytes: u64,
}

impl Restore {
    /// No backup has this step, so no member loads anything more.
    const FAILED: u64 = u64::MAX;

    /// For one that an earlier release began. It never finishes.
    pub fn fail(&mut self) {
        self.step = Self::FAILED;
    }

    pub fn has_failed(&self) -> bool {
        self.step == Self::FAILED
    }

    pub fn why_it_failed(cluster: &str) -> String {
        format!(
            "the restore of {cluster} has failed, since an earlier release began it and may have loaded old values; \
             destroy {cluster}, and restore it again"
        )
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct BackupStatus {
    pub to: String,
    /// The last instant that can be restored. `None` if there is none, or the store hasn't been read yet.
    pub latest: Option<Timestamp>,
    /// Since then, or else since the operator began to try.
    pub lag_seconds: f64,
    /// Some of the log was missed, so it can go on only from new tables.
    pub gap: bool,
    /// How many gaps there have been since the operator started.
    pub gaps: u64,
    /// While tables are being uploaded.
    pub uploaded_percent: Option<u8>,
    pub trouble: Option<String>,
    /// What has been failing for a while, though snapshots may go on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub neglect: Option<String>,
}

impl BackupStatus {
    pub fn warning(&self) -> Option<String> {
        let BackupStatus { to, lag_seconds, .. } = self;
        let cause = self
            .trouble
            .as_ref()
            .map_or(String::new(), |why| format!(": {why}").replacen(&format!(": {to}:"), ":", 1));
        match self.latest {
            Some(latest) if self.gap => Some(format!(
                "the backup to {to} has a gap from {latest:.0}, until its tables are uploaded again{cause}"
            )),
            Some(_) if *lag_seconds >= BACKUP_IS_LATE_AFTER.as_secs_f64() => {
                Some(format!("the backup to {to} is {lag_seconds:.0} s behind{cause}"))
            }
            None if self.trouble.is_some() => Some(format!("nothing is being backed up to {to}{cause}")),
            _ => self.neglect.as_ref().map(|what| format!("the backup to {to} {what}")),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RestoreStatus {
    pub percent: u8,
    pub trouble: Option<String>,
    /// An object is missing or damaged. The restore goes on if that is put right.
    pub failed: bool,
}
