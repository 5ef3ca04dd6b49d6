//! What takes longer than a simulated run.

mod slow_readings;

use ebb_protocol::backup::LoggedTime;
use ebb_protocol::expiry::Deadline;
use ebb_protocol::format::{Feature, Features};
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
        self.try_read(now, members, cluster, &[]).unwrap()
    }

    fn try_read(
        &mut self,
        now: u64,
        members: &[u32],
        cluster: &[Machine],
        down: &[u32],
    ) -> Option<RequestTime> {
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
            up: id < cluster.len() as u32 && !down.contains(&id),
            leaving: false,
            given_up: false,
            weighs_in: None,
        };
        let peers = (0..5).map(peer).collect();
        local.routing.apply(&MapUpdate { peers, ..MapUpdate::default() });
        local.readings.set_own(machines[0].1, local.now);
        assert!(clock.read(local, &replicas(members)).is_none(), "old readings don't count");
        let round = |_| {
            for &(id, machine) in machines.iter().filter(|(id, _)| !down.contains(&id.0)) {
                local.readings.receive(
                    id,
                    BootId(1),
                    ClockMessage::Tell(BootId(1), local.now, machine),
                    local.now,
                );
            }
            clock.read(local, &replicas(members))
        };
        [(); 2].map(round)[1]
    }

    /// Returns the shard's age, its offset, and whether it doubts.
    fn log(&mut self, now: u64, cluster: &[Machine]) -> (u64, i64, bool) {
        let instant = self.read(now, &[0, 1, 2], cluster);
        self.1.record(&self.0, (ShardId(0), &replicas(&[0, 1, 2])), instant);
        summary(instant)
    }

    /// As a `SET` with `PX` does.
    fn start_a_life(&mut self) -> Now {
        let (Self(local, clock), replicas) = (self, replicas(&[0, 1, 2]));
        let mut instant = clock.read(local, &replicas).unwrap();
        instant.note_lag();
        if clock.is_record_due(instant) {
            clock.record(local, (ShardId(0), &replicas), instant);
        }
        instant.now()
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

/// Every clock shows what it would after a longer outage, so new Unix times go by them.
#[test]
fn clocks_that_all_boot_fast_age_no_key_and_count_only_until_they_are_set() {
    let mut primary = Primary::new();
    assert_eq!(primary.log(100, &[(90, 7200); 5]), (0, 7300, false));
    assert_eq!(primary.log(110, &[(90, 0); 5]), (10, 100, true));
}

#[test]
fn a_first_deadline_goes_by_the_earliest_clock_until_all_agree() {
    for (fast, ahead) in (0..0b11111).flat_map(|fast| [(fast, 5), (fast, 7200)]) {
        let cluster = [0, 1, 2, 3, 4].map(|id| (0, ahead * (fast >> id & 1)));
        let is_doubted = ahead > 10 && (fast & 0b111_i64).count_ones() > 1;
        let mut primary = Primary::blank();
        for now in [0, 10, 2 * DAY] {
            assert_eq!(primary.log(now, &cluster), (now, 0, is_doubted), "{fast:b} by {ahead} s");
        }
        assert_eq!(primary.log(2 * DAY + 10, &[(0, 0); 5]), (2 * DAY + 10, 0, false));
    }
}

#[test]
fn a_clock_that_is_slow_at_a_first_deadline_counts_only_until_it_is_set() {
    let mut primary = Primary::blank();
    assert_eq!(primary.log(100, &[0, 0, 0, 0, -60].map(|ahead| (0, ahead))), (40, 0, true));
    assert_eq!(primary.log(110, &[(0, 0); 5]), (50, 60, false));
}

#[test]
fn a_first_deadline_goes_by_no_clock_that_was_never_set() {
    let cluster = [0, 0, -(START as i64), 0, 0].map(|ahead| (0, ahead));
    assert_eq!(Primary::blank().log(10, &cluster), (10, 0, false));
}

#[test]
fn a_first_deadline_goes_by_the_orchestrators_clock_if_every_members_is_fast() {
    let mut primary = Primary::blank();
    primary.0.readings.booted_at = Some(Time::from_secs(START));
    assert_eq!(primary.log(0, &[(0, 7200); 5]), (0, 0, true));
    assert_eq!(primary.log(10, &[(0, 7200); 5]), (10, 0, false));
    primary.1.tick(&mut primary.0, &replicas(&[0, 1, 2]));
    assert_eq!(primary.1.jump, Some(7_200_000), "`status` warns");
}

#[test]
fn a_lone_uptime_counts_though_the_clocks_were_set_back() {
    for steps in [&[-600][..], &[-600, -1200], &[600]] {
        let mut primary = Primary::new();
        for (now, &ahead) in [10, 20].into_iter().zip(steps) {
            let instant = primary.read(now, &[0, 1, 2], &[(0, ahead); 3]);
            assert!(!instant.is_record_current, "each step is logged at once");
            primary.1.record(&primary.0, (ShardId(0), &replicas(&[0, 1, 2])), instant);
        }
        assert_eq!(primary.log_at(50, [0, 40, 40], steps[steps.len() - 1]).0, 50, "{steps:?}");
    }
}

#[test]
fn a_lone_uptime_that_has_jumped_ages_no_key_though_the_clocks_were_set_forward() {
    let mut primary = Primary::new();
    primary.log_at(10, [0; 3], 600);
    // At 50 s, the primary's clocks are 100 s ahead, and the other two machines have restarted.
    assert_eq!(primary.log(150, &[(0, 600), (140, 500), (140, 500)]).0, 50);
}

/// The shard's age at each of these times, beside two stand-ins. Members 1 and 2 are down until `back`.
fn ages_beside_stand_ins<const N: usize>(
    cluster: [Machine; 5],
    back: u64,
    times: [u64; N],
) -> [Option<u64>; N] {
    let mut primary = Primary::new();
    times.map(|now| {
        let down: &[u32] = if now < back { &[1, 2] } else { &[] };
        primary.try_read(now, &[0, 3, 4], &cluster, down).map(|instant| summary(instant).0)
    })
}

#[test]
fn a_lone_uptime_that_the_time_of_day_denies_waits_for_a_second() {
    assert_eq!(ages_beside_stand_ins([(0, -600); 5], 35, [25, 31, 37]), [None, None, Some(37)]);
    assert_eq!(
        ages_beside_stand_ins([(0, 0); 5], 35, [25, 31, 37]),
        [25, 31, 37].map(Some),
        "no step, no wait"
    );
}

#[test]
fn the_wait_for_a_second_uptime_ends_if_the_others_have_restarted() {
    let cluster = [0, 20, 20, 0, 0].map(|booted| (booted, -600));
    assert_eq!(ages_beside_stand_ins(cluster, 30, [25, 31]), [None, Some(6)]);
}

/// A key that was dated at 43 s would otherwise lose 25 s.
#[test]
fn a_shard_that_has_stopped_waiting_for_a_second_uptime_never_catches_up() {
    assert_eq!(ages_beside_stand_ins([(0, -600); 5], 45, [25, 43, 49]), [None, Some(18), Some(24)]);
}

#[test]
#[should_panic(expected = "lives are too long")]
fn an_unlogged_step_lengthens_no_life_though_two_replicas_stay_away() {
    assert_eq!(ages_beside_stand_ins([(0, -600); 5], 100, [25, 50])[1], Some(50), "lives are too long");
}

#[test]
fn a_jumps_size_is_logged_only_once_the_upgrade_is_finalized() {
    let (mut primary, features) = (Primary::new(), Features::unfinalized());
    primary.0.features = features.clone();
    primary.log_at(10, [0; 3], -600);
    assert_eq!(primary.1.last_record().unwrap().jump_millis(), 0);
    assert!(primary.read(20, &[0, 1, 2], &[(0, -600); 3]).is_record_current);
    features.commit(Feature::FORMAT);
    assert!(!primary.read(30, &[0, 1, 2], &[(0, -600); 3]).is_record_current);
    primary.log_at(40, [0; 3], -600);
    assert_eq!(primary.1.last_record().unwrap().jump_millis(), -600_000);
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

/// The shard lags the time of day by a second, as after slow failovers, but for the clocks that deny it.
#[test]
fn a_life_that_began_while_the_shard_lagged_is_no_shorter_in_unix_time() {
    let cases = [
        ([1, 1, 1], true, 1000, 1000),
        ([1, 1, 1], false, 0, 0),
        ([1, 1, 0], true, 0, 1001),
        ([1, 0, 0], true, 0, 0),
    ];
    for (ahead, has_begun, reported, added) in cases {
        let (mut primary, cluster) = (Primary::new(), ahead.map(|it| (0, it)));
        primary.log(10, &cluster);
        if has_begun {
            assert_eq!(primary.start_a_life().unix_offset_millis, reported, "{ahead:?}");
        }
        assert_eq!(primary.log(20, &cluster), (20, reported / 1000, false), "{ahead:?}");
        let backed_up = LoggedTime::of(primary.1.last_record())
            .in_unix_time(Value::new("v".into(), Deadline::new(1 << 50)));
        assert_eq!(backed_up.unwrap().header.deadline, Deadline::new((1 << 50) + added), "{ahead:?}");
    }
}

#[test]
fn the_offset_makes_up_a_lifes_lag_once_every_clock_agrees() {
    let mut primary = Primary::new();
    primary.log(10, &[1, 1, 1, 0].map(|ahead| (0, ahead)));
    assert_eq!(primary.start_a_life().unix_offset_millis, 0);
    primary.log(20, &[(0, 1); 4]);
    let record = primary.1.last_record().unwrap();
    assert!(record.unix_offset_millis.abs_diff(1000) <= 1 && record.skew.is_none(), "{record:?}");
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
