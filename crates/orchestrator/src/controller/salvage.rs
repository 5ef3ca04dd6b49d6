//! Brings the ledger and the audit back from the logs that gave way in a recovery.
//!
//! Each leader asks every controller once, for as long as those logs are there, and stores what it lacks. No decision reads
//! that, since the group may have gone another way with the same members.

use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use ebb_api::{
    AuditRow, ControllerRow, Error, Record, Request, Result, Salvage, SeriesTail, version_numbers,
};
use ebb_consensus::io::Disk;
use ebb_protocol::ClusterId;
use tokio::time::{Instant, sleep};

use super::Controller;
use crate::core::{ROWS_PER_SERIES, series};
use crate::replica::{Replica, Rows, entries_of};
use crate::{Entry, feed::Feed, service::Service};

const LOOK_EVERY: Duration = Duration::from_millis(250);
const RETRY: Duration = Duration::from_secs(30);

impl Controller {
    pub async fn salvage(self: Arc<Self>) -> Result<Salvage> {
        let read = move || -> anyhow::Result<_> {
            let mut salvage = Salvage::default();
            for found in Disk::read_set_aside(&self.home.raft_log())? {
                add_history(&Replica::read_committed(self.place, found)?, &mut salvage)?;
            }
            Ok(salvage)
        };
        let read = async { tokio::task::spawn_blocking(read).await? };
        read.await.map_err(|error| Error::failed(format!("cannot read a log that was set aside: {error:#}")))
    }

    /// A controller has set its log aside by the time that it is ready.
    pub(super) async fn gather_salvage(self: Arc<Self>, service: &Service) -> ! {
        let (mut done, mut failed_at) = (BTreeSet::new(), BTreeMap::<_, Instant>::new());
        loop {
            sleep(LOOK_EVERY).await;
            for row in self.rows().into_iter().filter(|it| self.can_ask(it)) {
                let process = (row.address, row.pid);
                if done.contains(&process) || failed_at.get(&process).is_some_and(|it| it.elapsed() < RETRY) {
                    continue;
                }
                match self.keep_salvage_of(&row, service).await {
                    Ok(()) => drop(done.insert(process)),
                    Err(error) => {
                        if failed_at.insert(process, Instant::now()).is_none() {
                            tracing::warn!("cannot look for lost records at {}: {error}", row.name);
                        }
                    }
                }
            }
        }
    }

    /// An earlier release may not know the call.
    fn can_ask(&self, row: &ControllerRow) -> bool {
        let own = version_numbers(&self.settings.release.version);
        row.ready && row.version.as_deref().is_some_and(|it| version_numbers(it) >= own)
    }

    async fn keep_salvage_of(self: &Arc<Self>, row: &ControllerRow, service: &Service) -> Result<()> {
        let salvage = match row.leader {
            true => self.clone().salvage().await?,
            false => self.link_to(row.address)?.salvage().await?,
        };
        if let Some(request) = what_is_lacking(&service.feed, salvage)? {
            service.request(request).await?;
            tracing::info!("the ledger and the audit have what only {} had kept", row.name);
        }
        Ok(())
    }
}

fn add_history(rows: &Rows, salvage: &mut Salvage) -> anyhow::Result<()> {
    for entry in entries_of(rows)? {
        match entry {
            Entry::Audit(entry) => salvage.audit.push(entry.row),
            Entry::Page(page) => {
                salvage.records.extend(page.unpack()?.into_iter().map(|it| (page.cluster, it)))
            }
            Entry::Change(change) => {
                if let ebb_api::Change::Record(cluster, _, record) = *change {
                    salvage.records.push((cluster, record));
                }
            }
            _ => {}
        }
    }
    Ok(())
}

fn what_is_lacking(feed: &Feed, Salvage { records, audit }: Salvage) -> Result<Option<Request>> {
    let mut found = BTreeMap::<ClusterId, Vec<Record>>::new();
    records.into_iter().for_each(|(cluster, record)| found.entry(cluster).or_default().push(record));
    let mut ledgers = Vec::new();
    for (cluster, mut records) in found {
        // The store keeps a record's time to the millisecond.
        let identity = |it: &Record| (it.at.as_millisecond(), it.operation, it.member_id, it.stage);
        let mut known = BTreeSet::from_iter(feed.ledger(cluster)?.iter().map(identity));
        records.retain(|it| known.insert(identity(it)));
        if !records.is_empty() {
            let mut all = [feed.salvaged(cluster)?, records].concat();
            all.sort_by_key(|it| it.at);
            ledgers.push((cluster, all));
        }
    }
    let audit = lacking_rows(feed, audit);
    Ok((!ledgers.is_empty() || !audit.is_empty()).then_some(Request::KeepSalvage { ledgers, audit }))
}

/// The latest that each series has room for, so that none pushes out a row which is there.
fn lacking_rows(feed: &Feed, mut rows: Vec<AuditRow>) -> Vec<SeriesTail> {
    let (mut present, mut known, mut versions) =
        (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new(), BTreeMap::new());
    let identity = |it: &AuditRow| (it.at, series(it), it.cluster.clone(), it.detail.clone());
    for entry in feed.read().audit.values() {
        present.entry(series(&entry.row)).or_default().push(entry.clone());
        known.insert(identity(&entry.row));
        versions.insert(entry.row.at, entry.version);
    }
    let place = |row: &AuditRow| versions.range(..=row.at).next_back().map_or(0, |(_, version)| *version);
    let mut lacking = BTreeMap::<_, Vec<_>>::new();
    rows.sort_by_key(|it| std::cmp::Reverse(it.at));
    for row in rows.into_iter().filter(|row| known.insert(identity(row))) {
        lacking.entry(series(&row)).or_default().push((place(&row), row));
    }
    let tail = |(series, mut rows): (String, Vec<(u64, AuditRow)>)| {
        let mut own = present.remove(&series).unwrap_or_default();
        own.sort_by_key(|it| it.number);
        let count = own.last().map_or(0, |it| it.number + 1);
        rows.truncate(ROWS_PER_SERIES.saturating_sub(count) as usize);
        let oldest = rows.last()?.1.at;
        let later = Vec::from_iter(own.into_iter().skip_while(|it| it.row.at <= oldest));
        let first = later.first().map_or(count, |it| it.number);
        rows.extend(later.into_iter().map(|it| (it.version, it.row)));
        rows.sort_by_key(|(version, row)| (*version, row.at));
        Some(SeriesTail { replaces: first..count, rows })
    };
    lacking.into_iter().filter_map(tail).collect()
}

#[cfg(test)]
mod tests {
    use ebb_api::{AuditOutcome, Change, Need, Right, Stage};
    use ebb_protocol::MemberId;

    use super::*;
    use crate::replica::edits_of;
    use crate::{Core, Now, Observations};

    fn at(second: i64) -> Now {
        Now { wall: jiff::Timestamp::from_second(second).unwrap(), monotonic: Duration::ZERO }
    }

    #[derive(Clone, Default)]
    struct Store(Rows);

    impl Store {
        fn open(&self) -> (Core, Feed) {
            let entries = entries_of(&self.0).unwrap();
            let core = Core::restore(entries.clone(), Default::default(), 0, at(0));
            let feed = Feed::new(core.objects().clone(), entries, 0, Default::default());
            (core, feed)
        }

        fn save(&mut self, entries: &[Entry]) {
            self.0.extend(edits_of(entries).into_iter().filter_map(|(key, row)| Some((key, row?))));
        }

        fn send(&mut self, request: Request, second: i64) {
            self.save(&self.open().0.handle(request, &Observations::new(), at(second)).unwrap().1);
        }

        /// Writes a record of the ledger and a row of the audit.
        fn note(&mut self, stage: Stage, second: i64) {
            let record = Record {
                operation: 1,
                member: "db-1".into(),
                member_id: MemberId(1),
                stage,
                at: at(second).wall,
                by: "ana".into(),
                reason: String::new(),
                lease: 1,
                proof: None,
                folder_remains_on: None,
            };
            let index = self.open().0.objects().ledger(ClusterId::default()).len();
            self.save(&[Entry::Change(Change::Record(ClusterId::default(), index, record).into())]);
            self.audit(second);
        }

        fn audit(&mut self, second: i64) {
            let need = Need::new(Right::Operate, "scale").on("db");
            self.send(Request::Audit { who: "ana".into(), need, outcome: AuditOutcome::Ok }, second);
        }

        fn lacking(&self, other: &Store) -> Option<Request> {
            let mut salvage = Salvage::default();
            add_history(&other.0, &mut salvage).unwrap();
            what_is_lacking(&self.open().1, salvage).unwrap()
        }
    }

    #[test]
    fn a_series_with_salvaged_rows_loses_its_oldest_first() {
        let mut kept = Store::default();
        kept.audit(1);
        let mut late = kept.clone();
        late.audit(2);
        kept.audit(3);
        let stale = kept.lacking(&late).unwrap();
        kept.audit(4);
        assert!(kept.open().0.handle(stale, &Observations::new(), at(4)).is_err());
        kept.send(kept.lacking(&late).unwrap(), 4);

        let (mut core, last) = (kept.open().0, ROWS_PER_SERIES as i64 + 2);
        for second in 5..=last {
            let need = Need::new(Right::Operate, "scale").on("db");
            let request = Request::Audit { who: "ana".into(), need, outcome: AuditOutcome::Ok };
            kept.save(&core.handle(request, &Observations::new(), at(second)).unwrap().1);
        }
        assert!(kept.open().1.audit_rows(None).iter().map(|it| it.at.as_second()).eq(3..=last));
        assert!(kept.lacking(&late).is_none());
    }

    #[test]
    fn salvaged_records_are_shown_once_and_in_order_and_decide_nothing() {
        let mut kept = Store::default();
        kept.note(Stage::Marked, 1);
        let (mut late, mut later) = (kept.clone(), kept.clone());
        late.note(Stage::Excluded, 2);
        later.note(Stage::Drained, 4);
        kept.note(Stage::Cancelled, 3);
        for other in [&later, &late] {
            kept.send(kept.lacking(other).unwrap(), 9);
        }
        assert!(kept.lacking(&late).is_none() && kept.lacking(&later).is_none());

        let (core, feed) = kept.open();
        let seconds = feed.ledger(ClusterId::default()).unwrap().into_iter().map(|it| it.at.as_second());
        assert_eq!(Vec::from_iter(seconds), [1, 2, 3, 4]);
        assert_eq!(Vec::from_iter(feed.audit_rows(None).iter().map(|it| it.at.as_second())), [1, 2, 3, 4]);
        let decisive = core.objects().ledger(ClusterId::default()).iter().map(|it| it.stage);
        assert_eq!(Vec::from_iter(decisive), [Stage::Marked, Stage::Cancelled]);
    }
}
