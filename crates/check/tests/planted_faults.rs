//! Both checkers must pass a cluster that is only unreliable, and fail one that gives wrong answers.

mod support;

use std::thread;
use std::time::{Duration, Instant};

use ebb_check::history::{Recorder, Summary};
use ebb_check::{Bench, Pace, Report, Workload};
use support::{FakeCluster, Fault};

fn workload(mix: &str) -> Workload {
    let pace = Pace::Closed { clients: 8, pipeline: 4 };
    Workload {
        keys: 200,
        counters: 20,
        mix: mix.parse().unwrap(),
        pace,
        threads: Some(2),
        ..Workload::default()
    }
}

fn wait_until(condition: impl Fn() -> bool) {
    let started = Instant::now();
    while !condition() {
        assert!(started.elapsed() < Duration::from_secs(60), "the load made no progress");
        thread::sleep(Duration::from_millis(5));
    }
}

fn answer_more(bench: &Bench, requests: u64) {
    let answered = || bench.progress().counts.reads + bench.progress().counts.writes;
    let target = answered() + requests;
    wait_until(|| answered() >= target);
}

fn bench(fault: Fault, workload: Workload) -> Report {
    let bench = Bench::connect(&FakeCluster::start(Some(fault)).url(), workload).unwrap();
    bench.preload().unwrap();
    bench.start("load");
    answer_more(&bench, 10_000);
    bench.finish().unwrap()
}

fn record(fault: Fault) -> anyhow::Result<Summary> {
    let recorder = Recorder::start(&FakeCluster::start(Some(fault)).url(), 1).unwrap();
    wait_until(|| recorder.answered() >= 1_500);
    recorder.finish()
}

#[test]
fn the_bench_passes_a_cluster_that_is_only_unreliable() {
    for value_bytes in [1, 256] {
        let report =
            bench(Fault::Unreliable, Workload { value_bytes, ..workload("get=4,set=4,del,incr,mget,mset") });
        assert!(report.passed(), "{:#?}", report.violations);
        assert!(report.counts.uncertain > 0 && report.counts.retries > 0, "{:?}", report.counts);
        assert_eq!(report.read_back.keys, 220);
    }
}

#[test]
fn a_crowd_of_inserts_is_read_back_and_a_lost_one_is_caught() {
    let crowd = Workload { pace: Pace::Open { rate: 20_000 }, connections: Some(8), ..workload("insert") };
    let sound = bench(Fault::Unreliable, crowd.clone());
    assert!(sound.passed(), "{:#?}", sound.violations);
    assert!(sound.read_back.keys >= 200 + sound.counts.writes, "{sound:?}");
    assert!(bench(Fault::LostWrite, crowd).read_back.wrong > 0);
}

#[test]
fn the_bench_catches_each_planted_fault() {
    for (fault, mix, symptom) in [
        (Fault::StaleRead, "get,set", "the latest acknowledged state is version"),
        (Fault::StaleRead, "mget,mset", "the latest acknowledged state is version"),
        (Fault::LostWrite, "get,set", "the latest acknowledged state is version"),
        (Fault::LostWrite, "incr", "lost"),
        (Fault::DoubledWrite, "incr", "increments can have taken effect"),
        (Fault::DeletedKeyReturns, "get,set,del", "the latest acknowledged state is no value"),
        (Fault::DeletedKeyReturns, "set,del", "a delete found a value"),
        (Fault::RefusedButApplied, "get,set", "version"),
        (Fault::RefusedButApplied, "incr", "increments can have taken effect"),
        (Fault::FlippedBit, "get,set", "never written"),
    ] {
        let report = bench(fault, workload(mix));
        assert!(!report.passed(), "{fault:?} under {mix} went unnoticed");
        assert!(
            report.violations.iter().any(|text| text.contains(symptom)),
            "{fault:?}: {:#?}",
            report.violations
        );
    }
}

#[test]
fn reading_back_finds_one_lost_key_among_all_that_were_preloaded() {
    let cluster = FakeCluster::start(None);
    let bench = Bench::connect(&cluster.url(), Workload { keys: 50_000, ..workload("get") }).unwrap();
    bench.preload().unwrap();
    cluster.lose_one_key();
    let report = bench.finish().unwrap();
    assert_eq!((report.read_back.keys, report.read_back.wrong, report.passed()), (50_000, 1, false));
}

#[test]
fn an_open_loop_follows_moved_shards_and_new_addresses_with_few_map_fetches() {
    let cluster = FakeCluster::start(None);
    let workload = Workload { pace: Pace::Open { rate: 10_000 }, ..Workload::default() };
    let bench = Bench::connect(&cluster.url(), workload).unwrap();
    bench.start("before");
    answer_more(&bench, 1_000);
    bench.begin_phase("moved");
    cluster.move_every_shard();
    answer_more(&bench, 2_000);
    bench.begin_phase("new addresses");
    cluster.move_to_new_addresses();
    answer_more(&bench, 2_000);

    let report = bench.finish().unwrap();
    assert!(report.passed() && report.counts.failed == 0 && report.counts.retries > 0, "{report:#?}");
    assert_eq!(report.phases.iter().filter(|phase| phase.interval.writes.count > 0).count(), 3);
    assert!(cluster.maps_served() as f64 <= 3.0 + 25.0 * (report.seconds + report.read_back.seconds));
}

#[test]
fn a_probe_writes_one_key_in_every_slot() {
    let cluster = FakeCluster::start(None);
    ebb_check::probe(&cluster.url(), &Vec::from_iter(0..16_384), Duration::from_secs(60)).unwrap();
    assert_eq!(cluster.key_count(), 16_384);
}

#[test]
fn a_wrong_password_is_reported() {
    let url = FakeCluster::start(None).url().replace("secret", "guess");
    let error = Bench::connect(&url, Workload::default()).err().unwrap();
    assert!(format!("{error:#}").contains("WRONGPASS"), "{error:#}");
}

#[test]
fn the_history_of_a_cluster_that_is_only_unreliable_is_linearizable() {
    assert!(record(Fault::Unreliable).unwrap().uncertain > 0);
}

#[test]
fn the_history_shows_each_planted_fault() {
    let faults = [
        Fault::StaleRead,
        Fault::LostWrite,
        Fault::DoubledWrite,
        Fault::DeletedKeyReturns,
        Fault::RefusedButApplied,
    ];
    for (fault, check) in faults.map(|fault| (fault, thread::spawn(move || record(fault)))) {
        let error = check.join().unwrap().expect_err(&format!("{fault:?} went unnoticed"));
        assert!(error.to_string().contains("is not linearizable"), "{fault:?}: {error:#}");
    }
}
