//! Times what a long ledger costs. Run with `cargo bench -p ebb-orchestrator --bench ledger`.

use std::time::{Duration, Instant};

use ebb_api::*;
use ebb_orchestrator::replica::{Rows, edits_of, entries_of};
use ebb_orchestrator::{Core, Entry, Now, Settings};
use ebb_protocol::{ClusterId, MemberId};

fn main() {
    for records in [0, 10_000, 100_000, 1_000_000] {
        let (id, now) = (ClusterId(1), Now { wall: jiff::Timestamp::now(), monotonic: Duration::ZERO });
        let cluster = Cluster::draft(Metadata::new("db", Uid(1), now.wall), id, ClusterSpec::new(90));
        let record = |index: usize| {
            let member_id = MemberId(index as u32 / 5);
            let record = Record {
                operation: 1,
                member: member_name("db", member_id),
                member_id,
                stage: Stage::Destroyed,
                at: now.wall
                    + Duration::from_nanos(
                        index as u64 * 1_000_000_000 + rand::random_range(0..1_000_000_000),
                    ),
                by: "someone@somewhere".into(),
                reason: "a fresh proof found its 34 shards on 3 full replicas elsewhere".into(),
                lease: 1,
                proof: (index % 5 >= 3).then(|| ProofSummary {
                    nonce: format!("{:016x}", rand::random::<u64>()),
                    shards: 34,
                    witnesses: 54,
                    ticket_age_ms: None,
                }),
                folder_remains_on: None,
            };
            Change::Record(id, index, record)
        };
        let changes = (0..records).map(record).chain([Change::Cluster("db".into(), Some(cluster.into()))]);
        let entries = Vec::from_iter(changes.map(|change| Entry::Change(change.into())));
        let mut rows = Rows::new();
        let restore =
            |rows: &Rows| Core::restore(entries_of(rows).expect("they decode"), Settings::default(), 1, now);
        save(&mut rows, &entries);
        println!("{records} records, {} kB before they are archived", kilobytes(&rows));
        let mut core = time("a start", || restore(&rows));
        time("archiving them all", || while save(&mut rows, &core.tick(now)) {});
        println!("  {} kB after", kilobytes(&rows));
        let core = time("a start, or a change of leader", || restore(&rows));
        time("a snapshot for one decision", || core.objects().snapshot("db"));
        time("the first copy for a watch", || core.objects().as_changes().count());
    }
}

/// Returns whether there was anything to save.
fn save(rows: &mut Rows, entries: &[Entry]) -> bool {
    for (key, row) in edits_of(entries) {
        match row {
            Some(row) => rows.insert(key, row),
            None => rows.remove(&key),
        };
    }
    !entries.is_empty()
}

fn kilobytes(rows: &Rows) -> usize {
    rows.values().map(|row| row.len()).sum::<usize>() / 1000
}

fn time<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = std::hint::black_box(work());
    println!("  {:>9.1?}  {what}", start.elapsed());
    result
}
