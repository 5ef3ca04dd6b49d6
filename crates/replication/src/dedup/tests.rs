use ebb_protocol::log::{Entry, Position};
use ebb_protocol::{BootId, DiskId};
use ebb_storage::{MemoryDisk, MemoryStore};

use super::*;

const SHARD: ShardId = ShardId(0);

struct Primary {
    store: MemoryStore,
    dedup_records: DedupRecords,
    features: Features,
    now: Time,
    is_stalled: bool,
}

impl Primary {
    fn new() -> Self {
        let store = MemoryStore::open(MemoryDisk::empty(DiskId(1)), None, BootId(1));

        Self {
            store,
            dedup_records: DedupRecords::default(),
            features: Features::default(),
            now: Time::ZERO,
            is_stalled: false,
        }
    }

    fn recall(&mut self, stamp: Stamp) -> Recall {
        self.dedup_records.recall(&mut self.store, SHARD, &stamp).unwrap()
    }

    /// Returns the bytes that the deduplication record adds to its entry.
    fn run(&mut self, stamp: Stamp, dedup_record: Option<DedupRecord>) -> usize {
        assert_eq!(self.recall(stamp), Recall::Due);
        let position = Position { epoch: 1, index: self.store.state(SHARD).log.last().index + 1 };
        let (entry, request) = ((SHARD, position.index), (stamp, stamp.turn.unwrap()));
        let rows = self
            .dedup_records
            .keep(&mut self.store, entry, request, dedup_record.as_ref(), &self.features)
            .unwrap();
        let entry = Entry::with_dedup_records(position, &[], None, &rows);
        self.store.append(SHARD, std::slice::from_ref(&entry));
        entry.size() - Entry::new(position, &[], None).size()
    }

    /// Lets time pass, with all the sweeps that fall in it.
    fn wait(&mut self, length: Duration) {
        for _ in 0..200 {
            self.now += length / 200;
            self.sweep(&|| true);
        }
    }

    fn sweep(&mut self, has_time: &dyn Fn() -> bool) {
        let position = Position { epoch: 1, index: self.store.state(SHARD).log.last().index + 1 };
        if !self.is_stalled {
            self.store.commit(SHARD, position.index - 1);
        }
        let (entry, budget) = ((SHARD, position.index), &mut Budget::new(has_time));
        let rows = self.dedup_records.sweep(&mut self.store, entry, 0..=16_383, self.now, budget);
        self.store.append(SHARD, &[Entry::with_dedup_records(position, &[], None, &rows)]);
    }

    /// Goes on as another primary would, from the tree alone. Returns the tree's size.
    fn fail_over(&mut self) -> u64 {
        self.store.commit(SHARD, u64::MAX);
        self.dedup_records = DedupRecords::default();
        self.store.usage(SHARD).bytes
    }
}

/// Each generation is another gateway's.
fn stamp(generation: u64, number: u64, oldest_open: u64) -> Stamp {
    stamp_of(Session { generation, id: u64::MAX - generation }, number, oldest_open)
}

fn stamp_of(session: Session, number: u64, oldest_open: u64) -> Stamp {
    Stamp { slot: 9000, session, after: 0, turn: Some(Turn { number, oldest_open, ..Turn::default() }) }
}

fn reply(bytes: impl Into<Bytes>) -> Option<DedupRecord> {
    Some(DedupRecord::Reply(bytes.into()))
}

#[test]
fn every_open_request_gets_its_own_reply_before_its_commit_and_after_a_failover() {
    let mut primary = Primary::new();
    let dedup_records = [reply(OK), reply(":7\r\n"), Some(DedupRecord::NoRoom), reply(vec![1; 8 << 20])];
    let numbered = || (1..).zip(dedup_records.iter().cycle()).take(300).filter(|(n, _)| n % 4 > 0 || *n < 9);
    numbered().for_each(|(number, dedup_record)| _ = primary.run(stamp(1, number, 1), dedup_record.clone()));
    for _ in 0..2 {
        for (number, dedup_record) in numbered() {
            assert!(primary.recall(stamp(1, number, 1)) == Recall::Ran(dedup_record.clone().unwrap()));
        }
        // It was given up, and later ones have run.
        assert_eq!(primary.recall(stamp(1, 12, 1)), Recall::Forgotten { newest: 0 });
        primary.fail_over();
    }
}

#[test]
fn a_new_request_does_without_dedup_records_in_a_hole_and_none_that_ran_runs_again() {
    for keeps_the_list in [false, true] {
        let mut primary = Primary::new();
        let repeat = |gateway, number| {
            let first = stamp(gateway, number, 1);
            Stamp { turn: first.turn.map(|turn| Turn { is_repeat: true, ..turn }), ..first }
        };
        for (gateway, number) in [(1, 1), (1, 2), (1, 3), (2, 1)] {
            primary.run(stamp(gateway, number, 1), reply(OK));
        }
        primary.fail_over();
        if keeps_the_list {
            primary.recall(stamp(3, 1, 1));
        }
        let ranks = ebb_protocol::slots::first_rank(9000)..ebb_protocol::slots::first_rank(9001);
        primary.store.damage_ranks(SHARD, ranks.clone());
        primary.store.scrub();
        assert!(primary.dedup_records.recall(&mut primary.store, SHARD, &repeat(1, 3)).is_err());
        assert_eq!(
            [stamp(1, 4, 1), repeat(1, 3)].map(|it| primary.recall(it)),
            [Recall::Due, Recall::Unknown]
        );
        primary.run(stamp(1, 4, 1), reply("fourth"));

        // A mend brings the old rows back, beneath the new ones.
        primary.store.undo_damage(&((ranks.start, Bytes::new())..(ranks.end, Bytes::new())));
        for _ in 0..2 {
            assert_eq!(
                [1, 2, 3].map(|number| primary.recall(repeat(1, number))),
                [const { Recall::Forgotten { newest: 0 } }; 3]
            );
            assert_eq!(primary.recall(repeat(1, 4)), Recall::Ran(reply("fourth").unwrap()));
            assert_ne!(primary.recall(repeat(2, 1)), Recall::Due);
            primary.fail_over();
        }
    }
}

#[test]
fn a_read_finds_its_predecessor_among_inherited_entries() {
    let mut primary = Primary::new();
    primary.run(stamp(1, 1, 1), reply(OK));
    primary.dedup_records = DedupRecords::default();
    primary.dedup_records.inherit(primary.store.entries(SHARD, 1, 0).unwrap()[0].dedup_records());
    let read_after = |after| Stamp { after, turn: None, ..stamp(1, 0, 0) };
    assert_eq!([1, 2].map(|after| primary.recall(read_after(after))), [Recall::Due, Recall::Early]);
}

#[test]
fn a_plain_write_costs_nine_bytes_of_log_and_none_of_the_tree() {
    let mut primary = Primary::new();
    primary.run(stamp(1, 5000, 5000), reply(OK));
    let size = primary.fail_over();
    for number in 5001..6000 {
        assert_eq!(primary.run(stamp(1, number, number), reply(OK)), 9);
    }
    assert_eq!(primary.fail_over(), size);
}

#[test]
fn large_replies_go_when_their_gateway_says_so() {
    let mut primary = Primary::new();
    (1..=20).for_each(|number| _ = primary.run(stamp(1, number, 1), reply(vec![1; 100_000])));
    assert!(primary.fail_over() > 2_000_000);
    primary.run(stamp(1, 21, 21), None);
    assert!(primary.fail_over() < 200);
    assert_eq!(primary.recall(stamp(1, 3, 1)), Recall::Forgotten { newest: 0 });
}

#[test]
fn a_silent_gateways_replies_go_and_its_requests_never_run_again() {
    for fails_over in [false, true] {
        let mut primary = Primary::new();
        for (gateway, number) in (1..=2).flat_map(|gateway| (1..=20).map(move |number| (gateway, number))) {
            primary.run(stamp(gateway, number, 1), reply(vec![1; 100_000]));
        }
        if fails_over {
            primary.fail_over();
        }
        primary.wait(SILENCE * 3 / 4);
        primary.recall(stamp(2, 1, 1));
        primary.wait(SILENCE * 3 / 4);
        assert!((2_000_000..2_001_000).contains(&primary.fail_over()));
        assert!(matches!(primary.recall(stamp(2, 7, 1)), Recall::Ran(_)));
        primary.wait(2 * SILENCE);
        assert!(primary.fail_over() < 200);
        assert_eq!(
            [7, 20].map(|number| primary.recall(stamp(1, number, 1))),
            [const { Recall::Forgotten { newest: 0 } }; 2]
        );
        primary.run(Stamp { after: 20, ..stamp(1, 21, 1) }, reply(OK));
    }
}

#[test]
fn replies_outlast_any_time_in_which_nothing_commits() {
    let mut primary = Primary { is_stalled: true, ..Primary::new() };
    primary.run(stamp(1, 1, 1), reply(vec![1; 256]));
    primary.wait(3 * SILENCE);
    primary.is_stalled = false;
    primary.wait(SILENCE / 2);
    assert_eq!(primary.recall(stamp(1, 1, 1)), Recall::Ran(reply(vec![1; 256]).unwrap()));
}

#[test]
fn a_sweep_on_a_slow_disk_stops_when_its_time_is_up_and_the_next_goes_on() {
    let mut primary = Primary::new();
    primary.run(stamp(1, 1, 1), reply(vec![1; 100_000]));
    primary.fail_over();
    primary.dedup_records.listened = 2 * SILENCE;
    for sweeps in 1..=5000 {
        let steps = std::cell::Cell::new(0);
        primary.sweep(&|| steps.replace(steps.get() + 1) < 2);
        assert!(primary.dedup_records.searched <= 2 * sweeps);
    }
    assert!(primary.fail_over() < 200);
}

#[test]
fn a_thousand_live_gateways_keep_their_dedup_records_among_many_dead_ones() {
    let mut primary = Primary::new();
    let (mut dead, mut sizes) = (1000.., Vec::new());
    for round in 1..=10 {
        let generation = round * RENEWAL_SECONDS;
        let live = |id| stamp_of(Session { generation: generation + id % 7, id }, round, round);
        (0..1000).for_each(|id| _ = primary.run(live(id), reply(format!(":{id}"))));
        for id in dead.by_ref().take(200) {
            primary.run(stamp_of(Session { generation: generation + 10, id }, 1, 1), reply(OK));
        }
        sizes.push(primary.fail_over());
        for id in 0..1000 {
            assert_eq!(primary.recall(live(id)), Recall::Ran(reply(format!(":{id}")).unwrap()));
        }
    }
    assert!(sizes[9] == sizes[7], "{sizes:?}");
}

#[test]
fn two_thousand_gateways_renew_their_seats_in_a_few_bytes_once_an_upgrade_is_final() {
    let bytes_of_a_renewal = |features| {
        let mut primary = Primary { features, ..Primary::new() };
        let mut round = |round| -> usize {
            let session = |id: u64| Session { generation: (1 << 30) + round * RENEWAL_SECONDS, id: !id };
            (0..2000).map(|id| primary.run(stamp_of(session(id), round, round), reply(OK))).sum()
        };
        round(1);
        round(2) / 2000
    };
    let (before, after) =
        (bytes_of_a_renewal(Features::unfinalized()), bytes_of_a_renewal(Features::default()));
    assert!(before > 1000 && after < 80, "{before} and {after} bytes");
}

#[test]
fn a_seat_that_was_renewed_is_kept_through_a_failover_and_leaves_a_floor_above_its_renewal() {
    let (mut primary, gateways) = (Primary::new(), 0..3 * SESSIONS as u64);
    let at = |generation, id, number| stamp_of(Session { generation, id }, number, number);
    for (generation, number) in [(0, 1), (2 * UNUSED_SECONDS, 2)] {
        gateways.clone().for_each(|id| _ = primary.run(at(generation, id, number), reply(OK)));
    }
    let last_write = |id| repeat(at(2 * UNUSED_SECONDS, id, 2));
    for (wave, generation) in [(1, 2 * UNUSED_SECONDS), (2, 4 * UNUSED_SECONDS)] {
        primary.fail_over();
        (0..(3 * SESSIONS + WITNESSES) as u64)
            .for_each(|id| _ = primary.run(at(generation, 1000 * wave + id, 1), reply(OK)));
        primary.fail_over();
        let expected = match wave {
            1 => Recall::Ran(reply(OK).unwrap()),
            _ => Recall::Forgotten { newest: generation },
        };
        gateways.clone().for_each(|id| assert_eq!(primary.recall(last_write(id)), expected, "{id}"));
    }
}

#[test]
fn no_request_runs_twice_among_many_gateways_that_come_and_go_through_failovers() {
    let mut draws = (0u64..).map(|count| ebb_protocol::slots::rank_of(&count.to_le_bytes()));
    let mut draw = |limit: u64| draws.next().unwrap() % limit;
    let (mut primary, mut last_writes) = (Primary::new(), std::collections::BTreeMap::<u64, Stamp>::new());
    for now in 0..20_000 {
        // About 300 are alive at a time.
        let id = now / 20 + draw(300);
        let number = last_writes.get(&id).map_or(1, |it| it.turn.unwrap().number + 1);
        let write = stamp_of(Session { generation: now, id }, number, number);
        if primary.recall(write) == Recall::Due {
            primary.run(write, reply(OK));
            last_writes.insert(id, write);
        }
        if draw(200) == 0 {
            primary.fail_over();
        }
        if let Some((_, old)) = last_writes.range(draw(now / 20 + 300)..).next() {
            let (recall, is_live) = (primary.recall(*old), now - old.session.generation <= UNUSED_SECONDS);
            assert!(
                matches!(recall, Recall::Ran(_)) || !is_live && recall != Recall::Due,
                "{recall:?} at {now}"
            );
        }
    }
}

#[test]
fn a_slot_gives_unused_seats_away_and_never_takes_a_forgotten_session_back() {
    let mut primary = Primary::new();
    let (generation, last) = (|gateway: u64| gateway * UNUSED_SECONDS, 10 * SESSIONS as u64);
    for gateway in 1..=last {
        (1..=3).for_each(|number| _ = primary.run(stamp(generation(gateway), number, 1), reply(OK)));
    }
    assert!(primary.fail_over() < 32 * SESSIONS as u64);
    let oldest = last + 1 - SESSIONS as u64;
    assert_eq!(primary.recall(stamp(generation(oldest), 2, 1)), Recall::Ran(reply(OK).unwrap()));
    let forgotten = |number| stamp(generation(oldest - 1), number, number);
    for number in [1, 4] {
        assert_eq!(primary.recall(forgotten(number)), Recall::Forgotten { newest: generation(last) });
    }
    let renewed = Session { generation: generation(last + 1), ..forgotten(1).session };
    primary.run(stamp_of(renewed, 1, 1), reply(OK));
    primary.fail_over();
    assert_eq!(primary.recall(stamp_of(renewed, 2, 1)), Recall::Due);
    assert!(matches!(primary.recall(forgotten(3)), Recall::Forgotten { .. }));
}

#[test]
fn the_rows_of_the_first_format_are_read_and_swept() {
    let mut primary = Primary::new();
    let row = |key: &[u8], value: Vec<u8>| Effect {
        key: [b"\x23\x28", key].concat().into(),
        value: Some(value.into()),
    };
    let list = [0, 64].into_iter().chain((10..74).flat_map(|session| [session, session])).collect();
    // Number 5, with a reply, and with the bit that once flagged an epoch of too few replicas.
    let rows = [row(&[0xff], list), row(&[3], [&[5 << 3 | 4 | 1][..], &[b'x'; 9000]].concat())];
    primary
        .store
        .append(SHARD, &[Entry::with_dedup_records(Position { epoch: 1, index: 1 }, &[], None, &rows)]);
    primary.fail_over();
    let of = |id, number| stamp_of(Session { generation: id, id }, number, 1);
    assert!(primary.recall(of(13, 5)) == Recall::Ran(reply(vec![b'x'; 9000]).unwrap()));
    primary.run(of(80, 1), reply(OK));
    primary.wait(2 * SILENCE);
    assert!(primary.fail_over() < 2000);
    let recalls = [of(9, 1), of(13, 5), of(80, 1)].map(|stamp| primary.recall(stamp));
    assert_eq!(
        recalls,
        [Recall::Forgotten { newest: 80 }, Recall::Forgotten { newest: 12 }, Recall::Ran(reply(OK).unwrap())]
    );
}

#[test]
fn the_cells_of_a_list_that_was_given_up_do_not_pass_for_a_newcomers() {
    let mut primary = Primary::new();
    (7..10).for_each(|number| _ = primary.run(stamp(1, number, 0), reply("old")));
    let (position, loss) = (Position { epoch: 1, index: 4 }, Effect { key: page_key(9000, 0), value: None });
    primary.store.append(SHARD, &[Entry::with_dedup_records(position, &[], None, &[loss])]);
    primary.fail_over();
    primary.run(stamp(2, 1, 0), reply("new"));
    primary.fail_over();
    assert_eq!(primary.recall(stamp(2, 8, 0)), Recall::Due);
}

fn repeat(stamp: Stamp) -> Stamp {
    Stamp { turn: stamp.turn.map(|turn| Turn { is_repeat: true, ..turn }), ..stamp }
}

#[test]
fn a_restarted_list_runs_no_request_again_and_takes_up_no_row_that_was_left() {
    let (mut primary, sessions) = (Primary::new(), 2..3 + PAGE_SEATS as u64);
    (7..10).for_each(|number| _ = primary.run(stamp(1, number, 0), reply("old")));
    sessions.clone().for_each(|session| _ = primary.run(stamp(session, 1, 0), reply("old")));
    let position = Position { epoch: 1, index: primary.store.state(SHARD).log.last().index + 1 };
    let rows = [Effect { key: cell_key(9000, 0, 0), value: None }, restart(9000)];
    primary.store.append(SHARD, &[Entry::with_dedup_records(position, &[], None, &rows)]);
    primary.fail_over();
    assert_eq!(primary.recall(repeat(stamp(1, 7, 0))), Recall::Unknown);

    (100..100 + PAGE_SEATS as u64).for_each(|session| _ = primary.run(stamp(session, 1, 0), reply("new")));
    primary.fail_over();
    assert_eq!(primary.recall(repeat(stamp(100, 1, 0))), Recall::Ran(reply("new").unwrap()));
    assert_eq!(primary.recall(repeat(stamp(100, 8, 0))), Recall::Due);
    assert!(sessions.into_iter().all(|it| primary.recall(repeat(stamp(it, 1, 0))) == Recall::Unknown));
}

#[test]
#[ignore = "an open bug: docs/known-issues.md"]
fn long_after_its_restart_a_list_takes_a_first_write_that_a_failover_left_in_doubt() {
    let mut primary = Primary::new();
    let position = Position { epoch: 1, index: 1 };
    primary.store.append(SHARD, &[Entry::with_dedup_records(position, &[], None, &[restart(9000)])]);
    primary.fail_over();
    (1..10).for_each(|gateway| _ = primary.run(stamp(gateway * UNUSED_SECONDS, 1, 0), reply(OK)));
    primary.fail_over();
    assert_eq!(primary.recall(repeat(stamp(10 * UNUSED_SECONDS, 1, 0))), Recall::Due);
}

#[test]
fn a_gateway_whose_clock_is_far_ahead_evicts_no_live_ones_dedup_record() {
    let (mut primary, live) = (Primary::new(), 1..=SESSIONS as u64);
    live.clone().for_each(|gateway| _ = primary.run(stamp(gateway, 1, 0), reply(OK)));
    primary.run(stamp(10 * UNUSED_SECONDS, 1, 0), reply(OK));
    for gateway in live {
        assert_eq!(primary.recall(repeat(stamp(gateway, 1, 0))), Recall::Ran(reply(OK).unwrap()));
    }
}
