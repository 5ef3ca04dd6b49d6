//! A table repairs itself, with no other replica's help, and takes little room for that.

use std::fs;
use std::path::Path;

use bytes::Bytes;
use ebb_protocol::ShardId;
use ebb_protocol::store::Store;
use ebb_storage::Limits;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::support::{Home, Running, SHARD, at, copy, flip_bit, noise, put, spoil_table};

const SECTOR_BYTES: usize = 512;

type Spoiler = fn(&mut [u8]);

fn fill(running: &mut Running, shard: ShardId, rows: u64, mut value: impl FnMut(u64) -> Bytes) {
    running.store.hold_log(shard, false);
    let entry = |index| put(at(1, index), format!("key:{index:08}"), Some(value(index)));
    running.store.append(shard, &Vec::from_iter((1..=rows).map(entry)));
    running.store.commit(shard, rows);
    running.flush(shard, rows);
}

fn random_value(index: u64) -> Bytes {
    noise(index, 256).into()
}

/// All the other keys have their values.
#[track_caller]
fn count_errors(running: &mut Running, shard: ShardId, rows: u64) -> usize {
    let fails = |index: &u64| {
        let found = running.store.get(shard, format!("key:{index:08}").as_bytes());
        found.map(|found| assert_eq!(found, Some(random_value(*index)))).is_err()
    };
    (1..=rows).filter(fails).count()
}

/// Each shard has the same table, and loses another sector of it.
#[test]
fn a_last_copy_loses_no_key_whichever_sector_is_zeroed_or_flipped() {
    const ROWS: u64 = 100;
    let shards = || (0..80).map(ShardId);
    let spoilers: [(usize, Spoiler); 4] = [
        (SECTOR_BYTES, |sector| sector.fill(0)),
        (SECTOR_BYTES, |sector| sector[sector.len() / 2] ^= 4),
        (SECTOR_BYTES, |sector| sector.iter_mut().for_each(|byte| *byte = !*byte)),
        (4096, |sector| sector.fill(0)),
    ];
    for (size, spoil) in spoilers {
        let home = Home::in_memory();
        let mut running = home.open(Limits::default());
        shards().for_each(|shard| fill(&mut running, shard, ROWS, random_value));
        drop(running);
        let contents = || Vec::from_iter(home.files("table").iter().map(|table| fs::read(table).unwrap()));
        let sound = contents();
        assert!(sound.len() * size >= sound[0].len(), "there is a table for each sector");
        for (sector, (table, mut bytes)) in home.files("table").into_iter().zip(sound.clone()).enumerate() {
            bytes.chunks_mut(size).nth(sector).into_iter().for_each(spoil);
            fs::write(table, bytes).unwrap();
        }

        // The scrub finds what no read needs.
        let mut running =
            home.open(Limits { tick: std::time::Duration::from_millis(5), ..Limits::default() });
        assert!(shards().map(|shard| count_errors(&mut running, shard, ROWS)).sum::<usize>() > 0);
        running.until(|store| contents() == sound && shards().all(|shard| !store.has_holes(shard)));
        shards().for_each(|shard| assert_eq!(count_errors(&mut running, shard, ROWS), 0));
    }
}

fn damaged(home: &Home, spoil: impl Fn(&Path)) -> Running {
    fill(&mut home.open(Limits::default()), SHARD, 2000, random_value);
    spoil(&home.files("table")[0]);
    let mut running = home.open(Limits::default());
    assert!(count_errors(&mut running, SHARD, 2000) > 0);
    running
}

#[test]
fn a_table_that_was_copied_with_its_damage_is_repaired_at_the_receiver() {
    let (home, target_home) = (Home::in_memory(), Home::in_memory());
    let mut source = damaged(&home, |table| flip_bit(table, 100, 0));
    let mut target = target_home.open(Limits::default());
    let copy = copy(&mut source, &mut target, SHARD);
    target.store.install(SHARD, copy);
    assert!(target.store.has_holes(SHARD));
    target.until(|store| !store.has_holes(SHARD));
    assert_eq!(count_errors(&mut target, SHARD, 2000), 0);
}

#[test]
fn a_bad_index_and_a_bad_header_are_repaired_beside_a_block_that_is_beyond_repair() {
    let home = Home::in_memory();
    let mut running = damaged(&home, |table| {
        flip_bit(table, crate::support::end_of_rows(table) + 50, 0);
        flip_bit(table, 10, 0);
        spoil_table(table, 100_000);
    });
    running.until(|store| !store.holes(SHARD).is_empty());
    assert!((1..=4096 / 256).contains(&count_errors(&mut running, SHARD, 2000)));
}

fn stored_over_written(mut value: impl FnMut(u64) -> Bytes) -> f64 {
    let (home, mut written) = (Home::in_memory(), 0);
    fill(&mut home.open(Limits::default()), SHARD, 16_000, |index| {
        let value = value(index);
        written += "key:00000000".len() + value.len();
        value
    });
    let stored: u64 = home.files("table").iter().map(|table| table.metadata().unwrap().len()).sum();
    println!("{stored} bytes for {written}");
    stored as f64 / written as f64
}

#[test]
fn records_take_about_half_their_bytes_and_random_values_little_more_than_theirs() {
    let mut rng = SmallRng::seed_from_u64(1);
    let payment = |_| {
        let (id, customer) =
            (Alphanumeric.sample_string(&mut rng, 24), Alphanumeric.sample_string(&mut rng, 14));
        let [amount, created, last4, month, order] =
            [500_000, 10_000_000, 10_000, 12, 100_000_000].map(|end| rng.random_range(1..end));
        let choices = [
            ["usd", "eur", "jpy"],
            ["succeeded", "pending", "failed"],
            ["visa", "mastercard", "amex"],
            ["US", "DE", "JP"],
        ];
        let [currency, status, brand, country] = choices.map(|words| words[rng.random_range(0..3)]);
        let card =
            format!(r#""brand":"{brand}","last4":"{last4:04}","exp_month":{month},"country":"{country}""#);
        let head = format!(
            r#""id":"pay_{id}","amount":{amount},"currency":"{currency}","customer":"cus_{customer}""#
        );
        format!(r#"{{{head},"status":"{status}","created":179{created:07},"card":{{{card}}},"description":"Order {order}"}}"#).into()
    };
    assert!(stored_over_written(payment) < 0.6);
    // Ranks, the index and the filter take 7.4% without compression or parity.
    assert!(stored_over_written(random_value) < 1.074 * 1.03);
}
