//! Each kind of row that a release has stored still opens. `rows/` has them as that release's program wrote them.

use ebb_orchestrator::replica::{Rows, edits_of, entries_of};

use super::*;

fn open(rows: &Rows) -> Core {
    Core::restore(entries_of(rows).unwrap(), Settings::default(), 1, Story::empty().now)
}

#[test]
fn every_kind_of_row_of_each_release_opens_and_opens_again_once_converted() {
    for release in ["b02935d", "02cd9fd", "735e710f", "200e88c9"] {
        let file = std::fs::read_to_string(format!("tests/orchestrator/rows/{release}.txt")).unwrap();
        let lines = file.lines().map(|line| line.split_once('\t').unwrap());
        let mut rows = Rows::from_iter(lines.map(|(key, row)| (key.into(), row.to_owned().into())));
        for (key, row) in edits_of(&open(&rows).tick(Story::empty().now)) {
            rows.remove(&key);
            rows.extend(row.map(|row| (key, row)));
        }
        let core = open(&rows);
        let objects = core.objects();
        assert!(objects.records.contains_key(&RecordKey::Cluster(objects.clusters["db"].id)), "{release}");
        assert!(!objects.tombstones.is_empty() && objects.volumes.len() >= 3, "{release}");
        for forgotten in rows.keys().filter_map(|key| key.strip_prefix("former-host/")) {
            let vacancy = Subject::Machine(forgotten.into(), None);
            assert_eq!(objects.subject(&vacancy.key()), Some(&vacancy));
        }
    }
}
