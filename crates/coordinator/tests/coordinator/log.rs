//! Reading a log that was cut, damaged or put back.

use ebb_consensus::model;
use ebb_coordinator::quorum::{
    Coordinator, Input, Integrity, Output, RaftInput, RaftOutput, Recovered, Settings,
};
use ebb_net::admin::DirectCall;
use ebb_protocol::admin::MemberSpec;
use ebb_protocol::{MemberId, Time};
use proptest::prelude::*;

const MEMBER: MemberId = MemberId(1);

fn start(log: &[u8], high_water: &[u8], seed: u64) -> Coordinator {
    start_with(log, high_water, seed, Settings::default())
}

fn start_with(log: &[u8], high_water: &[u8], seed: u64, settings: Settings) -> Coordinator {
    Coordinator::new(Time::ZERO, MEMBER, seed, Recovered::read(log, high_water).unwrap(), settings).unwrap()
}

/// The log and the high-water mark after each write of a sole voter that is restarted a few times.
fn states(settings: &Settings) -> Vec<(Vec<u8>, Vec<u8>)> {
    let (mut log, mut high_water, mut states) = (Vec::new(), Vec::new(), Vec::new());
    for seed in 0..6 {
        let mut core = start_with(&log, &high_water, seed, settings.clone());
        let spec = MemberSpec { id: MEMBER, zone: "a".into(), host: "a-1".into(), capacity_bytes: 1 };
        core.handle(
            Time::ZERO,
            Input::Direct { id: 0, call: DirectCall::Bootstrap { seed: spec, fence: 1 }, has_session: false },
        );
        let mut now = Time::ZERO;
        while core.serving_term().is_none() {
            for output in core.poll(now) {
                let Output::Raft(RaftOutput::Write(write)) = output else { continue };
                log = if write.replaces_log { write.bytes } else { [log, write.bytes].concat() };
                high_water = write.high_water;
                states.push((log.clone(), high_water.clone()));
                core.handle(now, Input::Raft(RaftInput::Written(write.id)));
            }
            now += Time::from_millis(10);
        }
    }
    states
}

/// A log that was only appended to, and its length and high-water mark after each write.
fn history() -> (Vec<u8>, Vec<(usize, Vec<u8>)>) {
    let states = states(&Settings::default());
    (
        states[states.len() - 1].0.clone(),
        states.into_iter().map(|(log, high_water)| (log.len(), high_water)).collect(),
    )
}

#[test]
fn a_kill_between_a_compaction_and_its_high_water_mark_raises_no_doubt() {
    let states = states(&Settings { compact_after_bytes: 0, ..Settings::default() });
    assert!(states.windows(2).any(|pair| !pair[1].0.starts_with(&pair[0].0)));
    for pair in states.windows(2) {
        let found = Recovered::read(&pair[1].0, &pair[0].1).unwrap();
        let appended = pair[1].0.starts_with(&pair[0].0).then_some(pair[0].0.len()..pair[1].0.len());
        assert_eq!((found.integrity, found.unproved), (Integrity::Whole, appended));
    }
}

#[test]
fn a_log_cut_at_any_byte_keeps_its_whole_records() {
    let (log, steps) = history();
    for length in 0..=log.len() {
        let whole = steps.iter().rfind(|(end, _)| *end <= length);
        let (end, high_water) = whole.cloned().unwrap_or_default();
        let found = Recovered::read(&log[..length], &high_water).unwrap();
        assert_eq!((found.intact_bytes, found.integrity), (end, Integrity::Whole));
        assert_eq!(start(&log[..length], &high_water, 9).survivor().is_some(), whole.is_some());
    }
}

#[test]
fn the_high_water_mark_tells_an_old_log_from_one_that_is_ahead() {
    let (log, steps) = history();
    let (first, last) = (&steps[0], &steps[steps.len() - 1]);
    let integrity = |log: &[u8], high_water: &[u8]| Recovered::read(log, high_water).unwrap().integrity;
    assert_eq!(integrity(&log[..first.0], &last.1), Integrity::Lost);
    assert_eq!(integrity(&log, &first.1), Integrity::Whole);
    assert_eq!(integrity(&log, &[]), Integrity::Unconfirmed);
}

#[test]
fn a_flipped_bit_is_never_read_and_never_taken_for_a_torn_tail() {
    let (log, steps) = history();
    for at in steps[0].0..log.len() {
        let mut damaged = log.clone();
        model::note_sync(&mut damaged);
        damaged[at] ^= 1 << (at % 8);
        let found = Recovered::read(&damaged, &[]).unwrap();
        assert!(found.intact_bytes <= at);
        assert_eq!(found.integrity, Integrity::Lost);
    }
}

/// The log that a start on these files writes first, in place of the one that it found.
fn replaced(log: &[u8], high_water: &[u8]) -> Vec<u8> {
    match start(log, high_water, 9).poll(Time::ZERO).remove(0) {
        Output::Raft(RaftOutput::Write(write)) if write.replaces_log => write.bytes,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_loss_is_still_known_after_the_high_water_mark_that_showed_it_is_gone() {
    let (log, steps) = history();
    let log = replaced(&log[..steps[1].0], &steps[2].1);
    assert_eq!(Recovered::read(&log, &[]).unwrap().integrity, Integrity::Lost);
    assert_eq!(Recovered::read(&replaced(&log, &[]), &[]).unwrap().integrity, Integrity::Lost);
}

#[test]
fn a_node_in_doubt_keeps_a_high_water_mark_that_exposes_an_older_log_and_vouches_for_none() {
    let (log, steps) = history();
    let old = &log[..steps[1].0 + 1];
    for (high_water, finding) in [(&steps[3].1[..], Integrity::Lost), (&[], Integrity::Unconfirmed)] {
        let Output::Raft(RaftOutput::Write(write)) = start(old, high_water, 9).poll(Time::ZERO).remove(0)
        else {
            panic!("it writes first")
        };
        let integrity = |log| Recovered::read(log, &write.high_water).unwrap().integrity;
        assert_eq!([old, &log, &write.bytes].map(integrity), [Integrity::Lost, Integrity::Lost, finding]);
    }
}

#[test]
fn a_torn_log_is_replaced_by_one_that_still_meets_the_old_high_water_mark() {
    let (log, steps) = history();
    let log = replaced(&log[..log.len() - 1], &steps[0].1);
    assert_eq!(Recovered::read(&log, &steps[0].1).unwrap().integrity, Integrity::Whole);
}

#[test]
fn a_new_log_is_not_short_of_the_high_water_mark_that_a_wiped_one_left() {
    let old_high_water = history().1.pop().unwrap().1;
    let mut core = start(&[], &old_high_water, 9);
    let seed = MemberSpec { id: MEMBER, zone: "a".into(), host: "a-1".into(), capacity_bytes: 1 };
    core.handle(
        Time::ZERO,
        Input::Direct { id: 0, call: DirectCall::Bootstrap { seed, fence: 1 }, has_session: false },
    );
    let Output::Raft(RaftOutput::Write(first)) = core.poll(Time::ZERO).remove(0) else {
        panic!("it writes first")
    };
    assert_eq!(Recovered::read(&first.bytes, &old_high_water).unwrap().integrity, Integrity::Whole);
}

#[test]
fn another_members_log_is_refused() {
    let found = Recovered::read(&history().0, &[]).unwrap();
    let error = Coordinator::new(Time::ZERO, MemberId(2), 0, found, Settings::default()).err().unwrap();
    assert!(error.to_string().contains("belongs to member 1"));
}

proptest! {
    #[test]
    fn rubbish_after_the_log_or_in_the_high_water_mark_changes_nothing(tail: Vec<u8>, high_water: Vec<u8>) {
        let (log, _) = history();
        let found = Recovered::read(&[&log[..], b"EbbQ", &tail].concat(), &high_water);
        prop_assert_eq!(found, Recovered::read(&log, &[]));
    }

    #[test]
    fn records_in_any_order_are_refused_or_start_cleanly(order in prop::collection::vec(any::<prop::sample::Index>(), 0..8)) {
        let (log, steps) = history();
        let record = |index: usize| &log[index.checked_sub(1).map_or(0, |before| steps[before].0)..steps[index].0];
        let shuffled: Vec<u8> = order.iter().flat_map(|index| record(index.index(steps.len()))).copied().collect();
        if Recovered::read(&shuffled, &[]).is_ok() {
            prop_assert_eq!(start(&shuffled, &[], 9).survivor().is_some(), !order.is_empty());
        }
    }
}
