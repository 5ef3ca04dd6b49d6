use ebb_protocol::copy::BulkUse;

use super::*;

/// What the disk gives in a second, apart from its cap.
const DISK_SPEED: f64 = 800e6;

/// One that receives all that its pace and its disk's cap allow.
struct Machine {
    pace: Pace,
    now: Time,
    answered: Answered,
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

/// From counts of requests, each with the milliseconds that they took.
fn answered(requests: &[(u64, u64)]) -> Answered {
    let mut sum = Answered::default();
    for &(count, millis) in requests {
        let squares = u128::from(count) * Answered::square_of(Duration::from_millis(millis));
        sum.add_between(Answered::default(), Answered::new(count, count * millis * 1000, squares));
    }
    sum
}

impl Machine {
    fn restarted(cap: f64) -> Self {
        let (pace, now, answered, allowance) = Default::default();
        Self { pace, now, answered, allowance, cap, hiccups: |_| [0; 2] }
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
        let requests = millis.map_or(0, |_| 100);
        self.answered.add_between(Answered::default(), answered(&[(requests, millis.unwrap_or(0))]));
        self.now += HEARTBEAT_INTERVAL;
        self.pace.observe(self.now, self.answered, None);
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

/// Besides 100 requests of 20 ms, each heartbeat has `more`.
fn share_with(calm: Duration, more: &[(u64, u64)]) -> f64 {
    let mut machine = Machine::restarted(f64::MAX);
    machine.drain(calm.as_millis() as u64, None);
    for _ in 0..40 {
        machine.answered.add_between(Answered::default(), answered(more));
        machine.beat(Some(20), BulkUse::NONE);
    }
    machine.pace.share()
}

#[test]
fn it_yields_when_a_tenth_of_the_requests_take_half_a_second() {
    assert_eq!(share_with(Duration::from_millis(60), &[(11, 500)]), LEAST_PACE);
}

#[test]
fn it_yields_when_a_few_requests_take_seconds() {
    for took in [1_000, 3_000, 30_000] {
        assert_eq!(share_with(Duration::from_millis(60), &[(2, took)]), LEAST_PACE, "{took} ms");
    }
}

#[test]
fn hiccups_elsewhere_before_the_drain_do_not_excuse_three_times_the_latency() {
    let calm = answered(&[(998, 20), (2, 600)]).tail();
    assert_eq!(share_with(calm, &[(1, 20)]), 1.0);
    assert_eq!(share_with(calm, &[(900, 70)]), LEAST_PACE);
}

#[test]
fn it_leaves_clients_seconds_to_work_off_a_restarts_backlog() {
    let mut machine = Machine::restarted(f64::MAX);
    machine.drain(60, None);
    (0..3).for_each(|_| machine.beat(Some(700), BulkUse::NONE));
    assert_eq!(machine.pace.share(), LEAST_PACE);
    let shares = Vec::from_iter((0..13).map(|_| {
        machine.beat(Some(60), BulkUse::NONE);
        machine.pace.share()
    }));
    assert!(shares[7] < 0.8 && shares[12] == 1.0, "{shares:?}");
}
