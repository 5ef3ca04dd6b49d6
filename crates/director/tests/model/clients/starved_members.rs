//! Others lead the shards of a member whose host is short of processors.

use ebb_protocol::MemberId;

use crate::support::{Cluster, MIB, millis, seconds};

const VICTIM: MemberId = MemberId(4);
/// In milliseconds of each heartbeat, a member's event loop runs and waits for a core.
const SOUND: [u64; 2] = [60, 100];
const STARVED: [u64; 2] = [50, 190];

fn give(cluster: &mut Cluster, members: impl IntoIterator<Item = MemberId>, processors: [u64; 2]) {
    let timing = cluster.hardware.timing.get_or_insert_default();
    timing.processors.extend(members.into_iter().map(|it| (it, processors)));
}

fn busy(mut cluster: Cluster, processors: [u64; 2]) -> Cluster {
    cluster = cluster.create(&[2; 5], 64, MIB);
    give(&mut cluster, (1..=10).map(MemberId), processors);
    cluster.run_for(seconds(5));
    cluster
}

fn separate() -> Cluster {
    let mut cluster = Cluster::empty(0, Default::default());
    cluster.on_one_machine = false;
    cluster
}

fn leads(cluster: &Cluster, member: MemberId) -> usize {
    cluster.epochs().filter(|it| it.primary == member).count()
}

#[test]
fn a_starved_member_leads_nothing_until_it_has_been_sound_for_minutes_and_no_data_moves() {
    let mut cluster = busy(separate(), SOUND);
    let (led, changes) = (leads(&cluster, VICTIM), cluster.epoch_changes());
    give(&mut cluster, [VICTIM], STARVED);
    cluster.run_for(seconds(5));
    assert!(led > 0 && leads(&cluster, VICTIM) == 0 && cluster.is_whole());
    for processors in [SOUND, STARVED, SOUND] {
        give(&mut cluster, [VICTIM], processors);
        cluster.run_for(seconds(200));
    }
    assert_eq!(cluster.epoch_changes(), changes + led as u64);
    cluster.run_for(seconds(110));
    assert_eq!((leads(&cluster, VICTIM), cluster.observe().copied_bytes), (led, 0));
}

#[test]
fn a_fifth_of_the_members_are_relieved_at_most() {
    let mut cluster = busy(separate(), SOUND);
    give(&mut cluster, (1..=4).map(MemberId), STARVED);
    cluster.run_for(seconds(20));
    assert_eq!((1..=10).filter(|it| leads(&cluster, MemberId(*it)) == 0).count(), 2);
}

#[test]
fn no_primary_moves_for_a_hiccup_for_busy_shards_or_on_a_shared_machine() {
    let one_machine = Cluster::empty(0, Default::default());
    for (cluster, usual, own, length) in [
        (separate(), SOUND, STARVED, 2),
        (separate(), [20, 5], [110, 140], 30),
        (separate(), [5, 120], [5, 240], 30),
        (one_machine, SOUND, STARVED, 30),
    ] {
        let mut cluster = busy(cluster, usual);
        let changes = cluster.epoch_changes();
        for (processors, length) in [(own, length), (usual, 10)] {
            give(&mut cluster, [VICTIM], processors);
            cluster.run_for(seconds(length));
        }
        assert_eq!(cluster.epoch_changes(), changes, "{own:?} beside {usual:?}");
    }
}

#[test]
fn an_emptied_member_is_tried_and_filled_while_another_is_relieved() {
    // Waits for a processor would excuse the slow disk.
    let (mut cluster, slow) = (busy(separate(), [60, 0]), MemberId(7));
    let serves = |cluster: &Cluster| cluster.epochs().any(|epoch| epoch.replica(slow).is_some());
    give(&mut cluster, [VICTIM], STARVED);
    cluster.run_for(seconds(5));
    cluster.hardware.timing.get_or_insert_default().disks.insert(slow, millis(80));
    cluster.run_for(seconds(25));
    assert!(cluster.is_whole() && !serves(&cluster));
    cluster.hardware.timing.get_or_insert_default().disks.clear();
    cluster.run_for(seconds(90));
    assert!(serves(&cluster));
    assert_eq!(leads(&cluster, VICTIM), 0);
}
