//! Primaries delete the keys in which the first release kept deduplication records, and nothing else.

use std::time::Duration;

use ebb_protocol::format::{Feature, Features};
use ebb_protocol::old_dedup::old_dedup_key;
use ebb_protocol::operation::Outcome::Done;
use ebb_protocol::store::Store;

use crate::support::{Cluster, Op, SHARD};

const KEYS: u64 = 2000;

fn sweeping(features: Features) -> Cluster {
    let mut cluster = Cluster::with_features(features);
    cluster.once_window = Some(Duration::from_secs(3600));
    cluster
}

/// Dedup records in lanes that lie far apart, among many pages of the user's keys in the same slot.
fn plant(cluster: &mut Cluster, primary: u32) {
    let dedup_records = [2, 3, 500, u32::MAX].map(|lane| old_dedup_key(0, lane));
    let users = (0..KEYS as u32).map(|lane| old_dedup_key(0, lane)[1..].to_vec());
    let keys = users.chain(dedup_records).map(Into::into).collect();
    assert_eq!(cluster.ask(primary, Op::Set(keys)), Some(Done(0)));
}

fn counts(cluster: &mut Cluster) -> [u64; 3] {
    cluster.wait_seconds(3);
    [1, 2, 3].map(|member| cluster.store(member).usage(SHARD).keys)
}

#[test]
fn a_slot_is_scanned_once_and_then_noted() {
    let mut cluster = sweeping(Features::default());
    plant(&mut cluster, 1);
    cluster.store(1).miss_after(3);
    cluster.wait_seconds(1);
    cluster.store(1).finish_reads();
    assert_eq!(counts(&mut cluster), [KEYS; 3]);
    // No client can write these, so they show that nobody looks again.
    plant(&mut cluster, 1);
    assert!(cluster.change_epoch(&[2, 1, 3]));
    assert_eq!(counts(&mut cluster), [KEYS + 4; 3]);
}

#[test]
fn before_the_finalize_they_are_deleted_too_but_nothing_is_noted() {
    let features = Features::unfinalized();
    let mut cluster = sweeping(features.clone());
    for members in [[2, 1, 3], [3, 1, 2]] {
        plant(&mut cluster, members[0] - 1);
        assert!(cluster.change_epoch(&members));
        assert_eq!(counts(&mut cluster), [KEYS; 3]);
    }
    let last = cluster.state(3).log.last().index;
    features.commit(Feature::FORMAT);
    cluster.wait_seconds(3);
    assert_eq!(cluster.state(3).log.last().index, last + 1);
}
