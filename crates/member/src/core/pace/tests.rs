use ebb_protocol::copy::BulkUse;
use ebb_protocol::waits::Waits;
use ebb_protocol::{MemberId, ShardId};

use super::*;

/// What the disk gives in a second, apart from its cap.
const DISK_SPEED: f64 = 800e6;

/// One that receives all that its pace and its disk's cap allow.
struct Machine {
    pace: Pace,
    now: Time,
    timings: Timings,
    waits: Waits,
    allowance: Allowance,
    cap: f64,
    /// For each heartbeat, the ms for which the disk stalls at any rate.
    hiccups: fn(u64) -> [u64; 2],
}

/// Means over 100 s, after as long to settle.
#[derive(Debug, Default)]
struct Run {
    bytes_per_second: f64,
    /// The part of the time for which the cap stalled the disk.
    stalled: f64,
    share: f64,
}

impl Machine {
    fn restarted(cap: f64) -> Self {
        let (pace, now, timings, waits, allowance) = Default::default();
        Self { pace, now, timings, waits, allowance, cap, hiccups: |_| [0; 2] }
    }

    fn calm_at(millis: u64, cap: f64) -> Self {
        let mut machine = Self::restarted(cap);
        (0..20).for_each(|_| machine.beat(Some(millis), BulkUse::NONE));
        machine.drain(0, None);
        machine
    }

    fn drain(&mut self, calm_millis: u64, bytes_per_second: Option<u64>) {
        let calm = Some(Duration::from_millis(calm_millis));
        self.pace.obey(PaceOrder { bytes_per_second, is_paused: false, calm });
    }

    fn beat(&mut self, millis: Option<u64>, writes: BulkUse) {
        let (took, requests) = (Duration::from_millis(millis.unwrap_or(0)), millis.map_or(0, |_| 100));
        (0..requests).for_each(|request| self.timings.note(request % 10, ShardId(0), Duration::ZERO, took));
        self.now += HEARTBEAT_INTERVAL;
        // Shard n has member n as a follower.
        let replicas = |shard: ShardId| [MemberId(shard.0.into())].into_iter();
        self.pace.observe(self.now, std::mem::take(&mut self.timings).own_part(&self.waits, replicas), None);
        let (syncs, longest_sync) = (requests as u32, writes.longest[0].max(Duration::from_millis(1)));
        self.allowance =
            self.pace.steer(self.now, DiskUse { writes, syncs, longest_sync, ..DiskUse::default() });
    }

    /// `millis` is the clients' latency at a rate.
    fn run(&mut self, millis: impl Fn(f64) -> Option<u64>) -> Run {
        let mut run = Run::default();
        for heartbeat in 0..800 {
            let wanted = self.allowance.disk.writes.unwrap_or(f64::MAX).min(DISK_SPEED);
            let stalled = 1.0 - wanted.min(self.cap) / wanted;
            let hiccups = (self.hiccups)(heartbeat).map(|millis| millis as f64 / 1e3);
            let lost = hiccups.iter().sum::<f64>() / HEARTBEAT_INTERVAL.as_secs_f64();
            let rate = wanted.min(self.cap) * (1.0 - lost);
            let busy = HEARTBEAT_INTERVAL.mul_f64((rate / DISK_SPEED + stalled).min(1.0));
            // The cap hands out its bytes ten times a second.
            let longest = hiccups.map(|it| Duration::from_secs_f64(it.max(0.001 + stalled / 10.0)));
            let bytes = (rate * HEARTBEAT_INTERVAL.as_secs_f64()) as u64;
            self.beat(millis(rate), BulkUse { bytes, busy, longest, waited: HEARTBEAT_INTERVAL - busy });
            if heartbeat >= 400 {
                run.bytes_per_second += rate / 400.0;
                run.stalled += stalled / 400.0;
                run.share += self.pace.share() / 400.0;
            }
        }
        run
    }
}

#[test]
fn it_stays_just_under_the_cap_of_a_disk() {
    for cap in [20e6, 125e6, 250e6, 600e6] {
        let run = Machine::calm_at(2, cap).run(|_| Some(2));
        assert!(run.bytes_per_second > 0.9 * cap && run.stalled < 0.03, "{run:?} under {cap}");
    }
}

#[test]
fn a_quick_disk_is_found_within_a_second() {
    let mut machine = Machine::calm_at(2, f64::MAX);
    for _ in 0..4 {
        let rate = machine.allowance.disk.writes.unwrap();
        let (bytes, busy) = (rate * HEARTBEAT_INTERVAL.as_secs_f64(), HEARTBEAT_INTERVAL.mul_f64(rate / 2e9));
        machine.beat(Some(2), BulkUse { bytes: bytes as u64, busy, ..BulkUse::NONE });
    }
    assert!(machine.allowance.disk.writes > Some(330e6), "{:?}", machine.allowance);
}

#[test]
fn stalls_that_come_at_any_rate_do_not_pass_for_a_cap() {
    let lone = |heartbeat: u64| [heartbeat % 2 * 30, 0];
    let frequent = |heartbeat: u64| [15 + heartbeat % 3, 10 + heartbeat % 5];
    for (hiccups, least) in [(lone as fn(u64) -> _, 0.9), (frequent, 0.75)] {
        let run = Machine { hiccups, ..Machine::calm_at(2, 400e6) }.run(|_| Some(2));
        assert!(run.bytes_per_second > least * 400e6, "{run:?}");
    }
}

#[test]
fn a_low_share_does_not_pass_for_a_slow_link() {
    let mut machine = Machine::calm_at(2, f64::MAX);
    let round_trip = Duration::from_millis(5);
    let rate = |machine: &Machine| {
        (machine.allowance.window.unwrap().bytes(round_trip) / round_trip.as_secs_f64()).min(500e6)
    };
    for _ in 0..1000 {
        let bytes = (rate(&machine) * HEARTBEAT_INTERVAL.as_secs_f64()) as u64;
        machine.beat(Some(100), BulkUse { bytes, ..BulkUse::NONE });
    }
    assert!(machine.pace.share() == LEAST_PACE && rate(&machine) > LEAST_PACE * 500e6, "{}", rate(&machine));
}

#[test]
fn it_follows_a_cap_that_rises_or_falls() {
    let mut machine = Machine::calm_at(2, 100e6);
    for cap in [100e6, 500e6, 200e6] {
        machine.cap = cap;
        let run = machine.run(|_| Some(2));
        assert!(run.bytes_per_second > 0.9 * cap && run.stalled < 0.1, "{run:?} under {cap}");
    }
}

#[test]
fn it_settles_where_latency_starts_to_suffer() {
    for knee in [400e6, 600e6] {
        let run = Machine::calm_at(20, f64::MAX).run(|rate| Some(if rate > knee { 60 } else { 22 }));
        assert!((0.7..1.1).contains(&(run.bytes_per_second / knee)), "{run:?}, with a knee at {knee}");
    }
}

#[test]
fn latency_that_copies_do_not_cause_slows_them_but_never_stops_them() {
    let run = Machine::calm_at(20, f64::MAX).run(|_| Some(500));
    assert!((0.3..0.4).contains(&(run.bytes_per_second / DISK_SPEED)), "{run:?}");
}

#[test]
fn the_bytes_on_their_way_make_a_queue_that_clients_tolerate() {
    for link in [25e6, 120e6, 600e6] {
        let mut machine = Machine::calm_at(2, link);
        machine.run(|_| Some(2));
        let round_trip = Duration::from_millis(1);
        let seconds = machine.allowance.window.unwrap().bytes(round_trip) / link;
        assert!((0.002..0.003).contains(&seconds), "{seconds} s at {link}");
    }
}

#[test]
fn clients_that_were_slow_before_get_no_longer_queue_than_fills_the_link() {
    let link = 300e6;
    let mut machine = Machine::calm_at(120, link);
    machine.run(|_| Some(120));
    for (round_trip, expected) in [(2, 0.005..0.007), (60, 0.075..0.085)] {
        let seconds = machine.allowance.window.unwrap().bytes(Duration::from_millis(round_trip)) / link;
        assert!(expected.contains(&seconds), "{seconds} s at a round trip of {round_trip} ms");
    }
}

#[test]
fn nothing_is_held_back_without_clients() {
    let mut machine = Machine::calm_at(20, f64::MAX);
    machine.run(|_| None);
    assert!(matches!(
        machine.allowance,
        Allowance { disk: DiskRates { reads: None, writes: None }, window: None }
    ));
}

#[test]
fn a_member_that_has_restarted_goes_by_the_clusters_calm_latency() {
    let mut machine = Machine::restarted(f64::MAX);
    machine.drain(40, None);
    assert!(machine.run(|_| Some(50)).share > 0.99);
}

#[test]
fn a_member_that_has_restarted_begins_at_the_rates_that_it_had_found() {
    let mut machine = Machine::calm_at(2, 500e6);
    machine.run(|_| Some(2));
    let saved = postcard::to_extend(&machine.pace, Vec::new()).unwrap();
    let mut machine = Machine { pace: postcard::from_bytes(&saved).unwrap(), ..Machine::restarted(500e6) };
    machine.beat(Some(2), BulkUse::NONE);
    let Allowance { disk, window } = machine.allowance;
    assert!(disk.writes > Some(450e6) && window.unwrap().bytes_per_second > 450e6, "{disk:?} {window:?}");
}

#[test]
fn a_fixed_rate_is_not_reduced() {
    let mut machine = Machine::calm_at(20, f64::MAX);
    machine.drain(0, Some(1 << 20));
    assert!(machine.run(|_| Some(500)).share > 0.99 && machine.allowance.disk.writes.is_none());
}

#[test]
fn a_throttle_leaves_the_members_own_limits_in_force() {
    for (spec, throttle) in [(None, Some(200_000_000)), (Some(200_000_001), None)] {
        let mut machine = Machine::calm_at(2, 50e6);
        machine.drain(0, PaceOrder::cap(spec, throttle));
        let run = machine.run(|_| Some(2));
        assert_eq!(run.stalled < 0.03, throttle.is_some(), "{run:?}");
    }
}

/// Besides 100 requests of 20 ms, each heartbeat has one for each of `more`: its gateway, its shard, and its ms at each.
fn share_with(more: &[(u64, u16, u64, u64)], waits_for_followers: &[u64]) -> f64 {
    let (mut machine, millis) = (Machine::calm_at(60, f64::MAX), Duration::from_millis);
    for (follower, wait) in (0..).zip(waits_for_followers) {
        machine.waits.followers.entry(MemberId(follower)).or_default().record(millis(*wait), 100);
    }
    for _ in 0..40 {
        for &(link, shard, age, took) in more {
            machine.timings.note(link, ShardId(shard), millis(age), millis(took));
        }
        machine.beat(Some(20), BulkUse::NONE);
    }
    machine.pace.share()
}

#[test]
fn it_yields_when_a_tenth_of_the_requests_take_half_a_second() {
    assert_eq!(share_with(&[(0, 0, 0, 500); 11], &[]), LEAST_PACE);
}

#[test]
fn it_yields_when_a_few_requests_take_seconds() {
    for took in [1_000, 3_000, 30_000] {
        assert_eq!(share_with(&[(0, 0, 0, took); 2], &[]), LEAST_PACE, "{took} ms");
    }
}

#[test]
fn slow_gateways_lower_the_pace_only_if_most_are_slow() {
    let slow_gateways = |count| Vec::from_iter((0..count).map(|link| (link, 0, 3_000, 20)));
    assert_eq!(share_with(&slow_gateways(2).repeat(10), &[]), 1.0);
    assert_eq!(share_with(&slow_gateways(6), &[]), LEAST_PACE);
}

#[test]
fn a_slow_follower_explains_only_the_waits_of_its_own_shards() {
    assert_eq!(share_with(&[(0, 2, 0, 500); 30], &[10, 10, 400]), 1.0);
    assert_eq!(share_with(&[(0, 2, 0, 100); 30], &[14, 14, 35]), 1.0);
    assert_eq!(share_with(&[(0, 1, 0, 500); 30], &[10, 10, 400]), LEAST_PACE);
    // The member's own link makes all its followers slow.
    assert_eq!(share_with(&[(0, 2, 0, 500); 30], &[300, 300, 400]), LEAST_PACE);
}

#[test]
fn it_is_back_at_its_full_pace_a_second_after_a_restarts_backlog() {
    let mut machine = Machine::restarted(f64::MAX);
    machine.drain(60, None);
    (0..3).for_each(|_| machine.beat(Some(700), BulkUse::NONE));
    assert_eq!(machine.pace.share(), LEAST_PACE);
    (0..4).for_each(|_| machine.beat(Some(60), BulkUse::NONE));
    assert_eq!(machine.pace.share(), 1.0);
}
