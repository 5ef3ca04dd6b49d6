//! What takes longer than a simulated run.

mod slow_readings;

use ebb_protocol::backup::LoggedTime;
use ebb_protocol::expiry::Deadline;
use ebb_protocol::map::{MapUpdate, Peer};
use ebb_protocol::value::Value;
use ebb_protocol::{BootId, DiskId, Time};
use ebb_storage::{MemoryDisk, MemoryStore};

use super::*;

const DAY: u64 = 86_400;
const START: u64 = 20_000 * DAY;

struct Primary(Local<MemoryStore, ()>, ShardClock);

fn replicas(members: &[u32]) -> Vec<Replica> {
    let replica = |id: &u32| Replica { member: MemberId(*id), boot: BootId(1), disk: DiskId(1), full: true };
    members.iter().map(replica).collect()
}

/// When a machine booted, and how far ahead its time of day is. All times are in seconds.
type Machine = (u64, i64);

impl Primary {
    fn blank() -> Self {
        let store = MemoryStore::open(MemoryDisk::empty(DiskId(1)), None, BootId(1));
        Self(Local::new(MemberId(0), BootId(1), store, Default::default(), Time::ZERO), ShardClock::default())
    }

    fn new() -> Self {
        let mut primary = Self::blank();
        primary.log_at(0, [0; 3], 0);
        primary
    }

    /// Each member of the cluster answers, if it is asked.
    fn read(&mut self, now: u64, members: &[u32], cluster: &[Machine]) -> RequestTime {
        let Self(local, clock) = self;
        local.now = Time::from_secs(now);
        let machines = Vec::from_iter((0..).map(MemberId).zip(cluster).map(|(id, &(kernel_boot, ahead))| {
            let unix = Time::from_secs((START + now).strict_add_signed(ahead));
            (id, MachineClock { kernel_boot, uptime: Time::from_secs(now - kernel_boot), unix })
        }));
        let peer = |id| Peer {
            id: MemberId(id),
            address: None,
            boot: None,
            up: id < cluster.len() as u32,
            leaving: false,
            given_up: false,
            weighs_in: None,
        };
        let peers = (0..5).map(peer).collect();
        local.routing.apply(&MapUpdate { peers, ..MapUpdate::default() });
        local.readings.set_own(machines[0].1, local.now);
        assert!(clock.read(local, &replicas(members)).is_none(), "old readings don't count");
        let round = |_| {
            for &(id, machine) in &machines {
                local.readings.receive(
                    id,
                    BootId(1),
                    ClockMessage::Tell(BootId(1), local.now, machine),
                    local.now,
                );
            }
            clock.read(local, &replicas(members))
        };
        [(); 2].map(round)[1].unwrap()
    }

    /// Returns the shard's age, its offset, and whether it doubts.
    fn log(&mut self, now: u64, cluster: &[Machine]) -> (u64, i64, bool) {
        let instant = self.read(now, &[0, 1, 2], cluster);
        self.1.record(&self.0, (ShardId(0), &replicas(&[0, 1, 2])), instant);
        summary(instant)
    }

    fn log_at(&mut self, now: u64, booted: [u64; 3], ahead: i64) -> (u64, i64, bool) {
        self.log(now, &booted.map(|booted| (booted, ahead)))
    }
}

fn summary(instant: RequestTime) -> (u64, i64, bool) {
    let Now { millis, unix_offset_millis } = instant.now();
    (millis / 1000 - START, unix_offset_millis / 1000, instant.offset.jump.is_some())
}

#[test]
fn after_a_power_cut_the_earliest_clock_that_could_be_right_counts() {
    for fast in 0..0b11111 {
        let cluster = [0, 1, 2, 3, 4].map(|id| (90, 7200 * (fast >> id & 1)));
        let (mut primary, is_doubted) = (Primary::new(), (fast & 0b111_i64).count_ones() > 1);
        assert_eq!(primary.log(100, &cluster), (0, 100, is_doubted), "{fast:b}");
        assert_eq!(primary.log(100 + 2 * DAY, &cluster), (2 * DAY, 100, is_doubted), "{fast:b}");
    }
    assert_eq!(Primary::new().log(100, &[(90, -3600), (90, 0), (90, 0)]), (0, 100, false));
}

#[test]
fn a_clock_that_boots_slow_counts_only_until_it_is_set() {
    let mut primary = Primary::new();
    assert_eq!(primary.log(100, &[(90, 0), (90, 0), (90, -60)]), (0, 40, true));
    let offset = primary.read(110, &[0, 1, 2], &[(90, 0); 5]).offset;
    assert!(offset.millis.abs_diff(100_000) <= 1 && offset.jump.is_none());
}

#[test]
fn the_orchestrators_clock_counts_when_all_machines_boot_fast_even_if_it_is_heard_late() {
    for (error, expected) in [(0, 100), (-7200, 7300), (7195, 7300), (DAY as i64, 7300)] {
        let mut primary = Primary::new();
        primary.log(100, &[(90, 7200); 5]);
        primary.0.readings.booted_at = Some(Time::from_secs((START + 90).strict_add_signed(error)));
        for now in [110, 2 * DAY] {
            let offset = primary.log(now, &[(90, 7200); 5]).1;
            assert!((expected - 1..=expected).contains(&offset), "{error}: {offset}");
        }
    }
}

/// An open bug. Every clock shows what it would after a longer outage.
#[test]
#[should_panic(expected = "new deadlines come early")]
fn fast_clocks_are_doubted_though_no_right_one_can_be_heard() {
    assert_eq!(Primary::new().log(100, &[(90, 7200); 5]).1, 100, "new deadlines come early");
}

#[test]
fn a_first_deadline_goes_by_most_of_the_cluster() {
    for errors in [[7200, 7200, 0, 0, 0], [-7200, 0, 0, 0, 0], [0, 0, 0, -7200, -7200]] {
        assert_eq!(Primary::blank().log(0, &errors.map(|ahead| (0, ahead))), (0, 0, false));
    }
}

#[test]
fn a_doubt_outlasts_the_absence_of_the_clock_that_raised_it() {
    let (mut primary, cluster) = (Primary::new(), [7200, 7200, 7200, 7200, 0].map(|ahead| (90, ahead)));
    for (now, up) in [(100, 5), (110, 4), (120, 5)] {
        assert_eq!(primary.log(now, &cluster[..up]), (now - 100, 100, true));
    }
}

#[test]
fn a_doubt_outlasts_a_power_cut() {
    let mut primary = Primary::new();
    assert_eq!(primary.log_at(10, [0; 3], 5000), (10, 0, true));
    assert_eq!(primary.log_at(30, [20; 3], 5000), (10, 0, true));
}

#[test]
fn two_clocks_take_the_time_of_day_back_but_only_all_take_it_forward() {
    let mut primary = Primary::new();
    assert_eq!(primary.log(10, &[(0, 0), (0, -1), (0, -1)]), (10, -1, false));
    assert_eq!(primary.log(20, &[(0, 8), (0, 8), (0, -1)]), (20, -1, false));
    assert_eq!(primary.log_at(30, [0; 3], 8), (30, 8, false));
}

#[test]
fn a_life_that_began_while_the_shard_lagged_the_time_of_day_is_no_shorter_in_a_backup() {
    for (ahead, has_begun, added) in [([1, 1, 1], true, 1001), ([1, 1, 1], false, 0), ([1, 0, 0], true, 0)] {
        let (mut primary, cluster) = (Primary::new(), ahead.map(|it| (0, it)));
        primary.log(10, &cluster);
        if has_begun {
            let mut instant = primary.1.read(&mut primary.0, &replicas(&[0, 1, 2])).unwrap();
            instant.note_lag();
            assert_eq!(primary.1.is_record_due(instant), added > 0);
            primary.1.record(&primary.0, (ShardId(0), &replicas(&[0, 1, 2])), instant);
        }
        assert_eq!(primary.log(20, &cluster), (20, 0, false), "`EXPIRETIME` stays as it was");
        let backed_up = LoggedTime::of(primary.1.last_record())
            .in_unix_time(Value::new("v".into(), Deadline::new(1 << 50)));
        assert_eq!(backed_up.unwrap().header.deadline, Deadline::new((1 << 50) + added));
    }
}

#[test]
fn one_clock_of_two_moves_nothing() {
    for errors in [[-3600, 0], [0, -3600], [3600, 0], [0, 3600]] {
        let instant = Primary::new().read(10, &[0, 1], &errors.map(|ahead| (0, ahead)));
        assert_eq!(summary(instant), (10, 0, false));
    }
}

#[test]
fn time_runs_on_though_no_record_can_be_logged() {
    let (mut primary, fast) = (Primary::new(), (90, 7200));
    primary.read(100, &[0, 1], &[fast; 2]);
    assert_eq!(summary(primary.read(180, &[0, 1], &[fast; 2])).0, 80);
    assert_eq!(primary.log(200, &[fast, fast, (190, 0)]), (100, 100, true));
}

#[test]
fn a_record_is_due_once_a_replica_restarts_or_is_replaced() {
    let is_current = |members, booted: [u64; 4]| {
        Primary::new().read(10, members, &booted.map(|booted| (booted, 0))).is_record_current
    };
    assert!(is_current(&[0, 1, 2], [0, 0, 0, 5]));
    assert!(!is_current(&[0, 1, 2], [0, 0, 5, 0]));
    assert!(!is_current(&[0, 1, 2], [0, 5, 5, 0]));
    assert!(!is_current(&[0, 1, 3], [0; 4]));
}

#[test]
fn a_jump_is_believed_after_a_day_and_even_then_ages_no_key() {
    let mut primary = Primary::new();
    assert_eq!(primary.log_at(10, [0; 3], 5000), (10, 0, true));
    assert_eq!(primary.log_at(DAY, [0; 3], 5000), (DAY, 0, true));
    assert_eq!(primary.log_at(DAY + 10, [0; 3], 5000), (DAY + 10, 5000, false));
}

#[test]
fn an_outage_counts_only_if_a_machine_has_stayed_up() {
    let mut primary = Primary::new();
    assert_eq!(primary.log_at(1000, [990, 990, 0], 0), (1000, 0, false));
    assert_eq!(primary.log_at(3000, [2990; 3], 0), (1000, 2000, false));
    assert_eq!(primary.log_at(3010, [2990; 3], 0), (1010, 2000, false));
}

#[test]
fn a_short_jump_of_the_primarys_uptime_ages_no_key() {
    const JUMP: u64 = 4;
    let replica = |id| Replica { member: MemberId(id), boot: BootId(1), disk: DiskId(1), full: true };
    let replicas = [0, 1, 2].map(replica);
    // In each of three rounds, any of the followers answer, and then a record is logged. Both answer in the fourth.
    for answers in 0b1100_0000..=0b1111_1111_u8 {
        let Primary(local, clock) = &mut Primary::new();
        for (round, passed) in [0, 0, 0, 6].into_iter().enumerate() {
            let passed = Time::from_secs(passed) + Time::from_millis(250) * round as u32;
            local.now = passed + Time::from_secs(JUMP);
            clock.read(local, &replicas);
            let shown =
                MachineClock { kernel_boot: 0, uptime: passed, unix: Time::from_secs(START) + passed };
            for id in [1, 2].into_iter().filter(|id| answers >> (2 * round) & id != 0) {
                let tell = ClockMessage::Tell(BootId(1), local.now, shown);
                local.readings.receive(MemberId(id.into()), BootId(1), tell, local.now);
            }
            let instant = clock.read(local, &replicas).unwrap();
            clock.record(local, (ShardId(0), &replicas), instant);
            let age = Time::from_millis(clock.logged_millis().saturating_sub(1000 * START));
            assert!(age <= passed, "{answers:b}: {age:?} after {passed:?}");
        }
        assert!(clock.logged_millis() > 1000 * (START + 2), "{answers:b}: expiry goes on");
    }
}
