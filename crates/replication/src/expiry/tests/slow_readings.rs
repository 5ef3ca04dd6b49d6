//! A primary that the last record doesn't name knows the time only to within a round trip. Every clock here is right, and
//! all times are in milliseconds since the shard's first record. See `journal/bugs/new-primary-runs-ahead.md`.

use ebb_protocol::operation::Keys;

use super::*;
use crate::overlay::{Overlay, View};

const QUICK: u64 = 0;
const SLOW: u64 = 400;

fn age(millis: u64) -> u64 {
    millis - 1000 * START
}

fn machine(at: u64) -> MachineClock {
    let uptime = Time::from_millis(at);
    MachineClock { kernel_boot: 0, uptime, unix: Time::from_secs(START) + uptime }
}

impl Primary {
    fn hand_over(&self, to: u32) -> Self {
        let store = MemoryStore::open(MemoryDisk::empty(DiskId(1)), None, BootId(1));
        let clock = ShardClock::new(self.1.last_record().cloned());
        Self(Local::new(MemberId(to), BootId(1), store, Default::default(), Time::ZERO), clock)
    }

    /// Logs a record after answers that arrive at `now`. Each has its member, and how long each way took.
    fn hear(&mut self, now: u64, members: &[u32], answers: &[(u32, u64, u64)]) -> RequestTime {
        let Self(local, clock) = self;
        local.now = Time::from_millis(now);
        local.readings.set_own(machine(now), local.now);
        for &(id, there, back) in answers {
            let asked = Time::from_millis(now - back - there);
            local.readings.due(MemberId(id), asked);
            let tell = ClockMessage::Tell(BootId(1), asked, machine(now - back));
            local.readings.receive(MemberId(id), BootId(1), tell, local.now);
            assert_eq!(local.readings.of(MemberId(id), local.now).unwrap().asked, asked, "not yet due");
        }
        let instant = clock.read(local, &replicas(members)).unwrap();
        clock.record(local, (ShardId(0), &replicas(members)), instant);
        instant
    }
}

/// Member 3 takes over from member 0, at 10 s.
fn stand_in(there: u64, back: u64) -> (Primary, RequestTime) {
    let mut primary = Primary::new().hand_over(3);
    let instant = primary.hear(10_000, &[3, 0, 1], &[0, 1, 2].map(|id| (id, there, back)));
    (primary, instant)
}

fn check_remaining_life(there: u64, back: u64) {
    let ahead = age(stand_in(there, back).1.now().millis).saturating_sub(10_000);
    assert_eq!(ahead, 0, "a remaining life is too short");
}

fn check_two_changes_of_primary(there: u64, back: u64) {
    let (mut second, members) = (stand_in(there, back).0.hand_over(4), [4, 3, 0]);
    second.hear(10_500, &members, &[(0, there, back), (1, there, back), (3, QUICK, QUICK)]);
    let instant = second.hear(20_000, &members, &[3, 0].map(|id| (id, QUICK, QUICK)));
    assert_eq!(age(instant.confirmed_millis()).saturating_sub(20_000), 0, "keys go early");
}

fn check_backed_up_deadline(there: u64, back: u64) {
    let (mut primary, deadline) = (stand_in(there, back).0, 1000 * START + 60_000);
    let next_round = 11_000 - there - back;
    primary.hear(next_round - 1, &[3, 0, 1], &[]);
    primary.hear(next_round, &[3, 0, 1], &[0, 1].map(|id| (id, QUICK, QUICK)));
    let value = Value::new("v".into(), Deadline::new(deadline));
    let backed_up = LoggedTime::of(primary.1.last_record()).in_unix_time(value).unwrap();
    assert_eq!(deadline.saturating_sub(backed_up.header.deadline.unwrap().get()), 0, "a backup cuts a life");
}

#[test]
fn no_life_is_cut_short_if_questions_arrive_at_once() {
    for back in [QUICK, SLOW] {
        check_remaining_life(QUICK, back);
        check_two_changes_of_primary(QUICK, back);
        check_backed_up_deadline(QUICK, back);
    }
}

#[test]
fn a_remaining_life_is_no_longer_than_the_last_primary_just_made_it() {
    for (there, back) in [(QUICK, SLOW), (SLOW, QUICK)] {
        let mut old = Primary::new();
        old.log_at(9, [0; 3], 0);
        old.0.now = Time::from_millis(9_980);
        let set = old.start_a_life();
        let read = old.hand_over(3).hear(10_000, &[3, 0, 1], &[0, 1, 2].map(|id| (id, there, back)));
        assert_eq!(set.millis.saturating_sub(read.now().millis), 0, "a remaining life is too long");
    }
}

#[test]
fn a_write_logs_the_time_if_it_gives_a_deadline_but_not_if_it_keeps_one() {
    let (Primary(mut local, clock), mut overlay) = (Primary::new(), Overlay::default());
    overlay.clock = clock;
    let epoch = Epoch { number: 1, primary: MemberId(0), replicas: replicas(&[0, 1, 2]) };
    for (now, life, is_logged) in
        [(1, Some(900), true), (1, Some(800), false), (2, None, false), (3, Some(900), true)]
    {
        local.now = Time::from_millis(now);
        let mut view = View::new(ShardId(0), &epoch, &mut local, &mut overlay);
        let kept = view.value(b"k").unwrap().and_then(|it| it.header.deadline);
        let given = life.and_then(|life| Deadline::new(view.start_of_life().unwrap().millis + life));
        view.put("k".into(), Some(Value::new("v".into(), given.or(kept))));
        let (effects, _, _, record) = view.finish();
        assert_eq!(record.is_some(), is_logged, "{life:?} at {now}");
        overlay.add(1, effects);
    }
}

#[test]
fn each_write_has_a_later_time_than_the_last_even_if_another_primary_ran_that() {
    let (Primary(mut local, clock), mut overlay) = (Primary::new(), Overlay::default());
    overlay.clock = clock;
    let epoch = Epoch { number: 1, primary: MemberId(0), replicas: replicas(&[0, 1, 2]) };
    let mut times = Vec::new();
    // The second primary's clock is behind the first's, as after a slow reading.
    for (micros, is_new_primary) in [(50_300, false), (50_999, false), (50_400, true)] {
        local.now = Time::from_micros(micros);
        if is_new_primary {
            overlay.clock = ShardClock::new(overlay.clock.last_record().cloned());
        }
        for _ in 0..1500 {
            let mut view = View::new(ShardId(0), &epoch, &mut local, &mut overlay);
            times.push(view.unique_time().unwrap());
            assert_eq!(view.unique_time().ok().as_ref(), times.last(), "it stands still in a request");
            view.put("k".into(), None);
            view.finish();
        }
    }
    assert!(times.is_sorted_by(|earlier, later| earlier < later));
    assert_eq!(times[0] % SECOND, 50_300);
    assert!(times[times.len() - 1] - times[0] < SECOND / 50);
}

#[test]
fn a_remaining_life_is_no_longer_than_a_stand_in_just_made_it() {
    let (first, set) = stand_in(QUICK, SLOW);
    let read = first.hand_over(0).hear(10_020, &[0, 3, 1], &[3, 1].map(|id| (id, QUICK, QUICK)));
    assert_eq!(set.now().millis.saturating_sub(read.now().millis), 0, "a remaining life is too long");
}

#[test]
fn one_change_of_primary_ends_no_stored_key_early() {
    let (mut primary, first) = stand_in(SLOW, QUICK);
    assert_eq!(age(first.confirmed_millis()), 10_000);
    for (now, there) in [(11_000, SLOW), (12_000, QUICK), (14_000, SLOW), (15_000, QUICK)] {
        let instant = primary.hear(now, &[3, 0, 1], &[0, 1].map(|id| (id, there, QUICK)));
        assert!((now - SLOW..=now).contains(&age(instant.confirmed_millis())), "at {now}");
    }
}

#[test]
fn slow_questions_shorten_no_remaining_life() {
    check_remaining_life(SLOW, QUICK);
}

/// A key is dated by one new primary, and read at it or at a second. Each of the rounds is quick or slow, either way.
#[test]
fn no_remaining_life_is_above_what_was_set_or_below_what_is_left() {
    const WAYS: [(u64, u64); 4] = [(QUICK, QUICK), (QUICK, SLOW), (SLOW, QUICK), (SLOW, SLOW)];
    for code in 0..4_usize.pow(6) {
        let way = |digit: usize| WAYS[code >> (2 * digit) & 3];
        let (mut primary, mut members) = (stand_in(way(0).0, way(0).1).0, [3, 0, 1]);
        let mut dated = Vec::new();
        for (round, now) in (1..6).zip([12_000, 14_000, 14_020, 16_000, 18_000]) {
            if round == 3 {
                members = [0, 3, 1];
                primary = primary.hand_over(0);
            }
            let (there, back) = way(round);
            // The second follower is quick in every other round.
            let second = if round % 2 == 0 { (QUICK, QUICK) } else { (there, back) };
            let answers = [(members[1], there, back), (members[2], second.0, second.1)];
            let time = primary.hear(now, &members, &answers).now().millis;
            for &(then, set) in &dated {
                assert!(time >= set, "{code:o}: too long at {now}");
                assert!(time - set <= now - then, "{code:o}: a life from {then} is too short at {now}");
            }
            dated.push((now, time));
        }
    }
}

/// If each new primary recorded its own machine as ahead, two would agree.
#[test]
fn slow_questions_at_two_changes_of_primary_end_no_key_early() {
    check_two_changes_of_primary(SLOW, QUICK);
}

/// The shard's lead must not be taken for a step back of the time of day.
#[test]
fn slow_questions_shorten_no_life_in_a_backup() {
    check_backed_up_deadline(SLOW, QUICK);
}
