//! What the director costs as clusters grow. `SIZES=90,300,1000` with `--nocapture` prints a table.

use ebb_director::Settings;
use ebb_protocol::admin::{AdminRequest, default_shard_count};

use crate::support::{Cluster, MIB, Totals, millis, seconds};

/// Runs one part of the story, and returns what it cost.
fn measure(cluster: &mut Cluster, name: &str, part: impl FnOnce(&mut Cluster)) -> Totals {
    let start = cluster.now;
    part(cluster);
    let (totals, took) = (std::mem::take(&mut cluster.totals), cluster.now - start);
    println!("{:5} members, {name:12} {took:8.2?} {totals:?}", cluster.members.len());
    totals
}

/// Orders for each shard, over a mass restart, a shrink by 40% and the loss of a zone, and then in the shrink alone.
fn orders_per_shard(members: usize, shard_bytes: u64) -> [f64; 2] {
    let (zones, shards) =
        ([30, 25, 20, 15, 10].map(|percent| members * percent / 100), default_shard_count(members));
    let mut cluster = Cluster::new(&zones, shards, shard_bytes);
    let leavers = cluster.pick(&zones.map(|count| count * 2 / 5));
    if members > 400 {
        // Its last broadcast is still to come.
        measure(&mut cluster, "creation", |cluster| cluster.run_for(seconds(5)));
    }
    let idle = measure(&mut cluster, "idle", |cluster| cluster.run_for(seconds(5)));
    assert_eq!((idle.commands, idle.orders), (0, 0));
    measure(&mut cluster, "observe", |cluster| drop(cluster.observe()));
    let preview = AdminRequest::Preview { exclude: leavers.clone(), add: Vec::new() };
    measure(&mut cluster, "preview", |cluster| drop(cluster.request(preview)));
    let restart = measure(&mut cluster, "mass restart", |cluster| {
        cluster.restart_all(millis(1000));
        cluster.settle();
    });
    let shrink = measure(&mut cluster, "shrink", |cluster| {
        cluster.exclude(&leavers);
        cluster.settle();
    });
    println!("skew {:.2?}, scatter {:.1}", cluster.skew(), cluster.scatter());
    let zone_loss = measure(&mut cluster, "zone loss", |cluster| {
        cluster.in_zone('b').into_iter().for_each(|member| cluster.kill(member));
        cluster.run_until(Cluster::is_writable);
    });
    [restart.orders + shrink.orders + zone_loss.orders, shrink.orders]
        .map(|orders| orders as f64 / f64::from(shards))
}

#[test]
fn messages_grow_no_faster_than_the_cluster() {
    // Only at multiples of 100 does the same share of the members leave.
    let sizes = std::env::var("SIZES").unwrap_or("100,400".into());
    for shard_bytes in [8 * MIB, 64 * MIB] {
        let orders =
            Vec::from_iter(sizes.split(',').map(|size| orders_per_shard(size.parse().unwrap(), shard_bytes)));
        println!("{orders:.2?}, with shards of {shard_bytes} bytes");
        // How many of a shard's three copies begin together differs with the size. See journal/loosened-tests.md.
        let is_flat = orders.iter().all(|larger| larger[0] <= orders[0][0] && larger[1] < orders[0][1] + 1.0);
        assert!(is_flat, "{orders:?}, with shards of {shard_bytes} bytes");
    }
}

#[test]
fn a_mass_restart_costs_each_member_few_bytes_for_each_of_the_others() {
    let bytes_a_member = |members: usize| {
        let mut cluster = Cluster::new(&[members / 5; 5], 4 * members as u32, 8 * MIB);
        cluster.totals = Totals::default();
        let restart = measure(&mut cluster, "mass restart", |cluster| {
            cluster.restart_all(millis(1000));
            cluster.settle();
        });
        restart.order_bytes as usize / members
    };
    // Its address and the routes to its four shards take 10, and its registration may repeat the address.
    let for_each_other = bytes_a_member(200).saturating_sub(bytes_a_member(50)) / 150;
    assert!(for_each_other <= 16, "{for_each_other}");
}

#[test]
#[ignore = "a measurement"]
fn cost_by_shards() {
    for shards in std::env::var("SHARDS").unwrap_or("256,1024,4096,16384".into()).split(',') {
        println!("{shards} shards");
        let shards: u32 = shards.parse().unwrap();
        let mut cluster = Cluster::new(&[3; 5], shards, 4096 * MIB / u64::from(shards));
        measure(&mut cluster, "idle", |cluster| cluster.run_for(seconds(5)));
        measure(&mut cluster, "observe", |cluster| drop(cluster.observe()));
        let zone = cluster.in_zone('b');
        measure(&mut cluster, "zone loss", |cluster| {
            zone.iter().for_each(|member| cluster.kill(*member));
            cluster.run_until(Cluster::is_writable);
        });
        measure(&mut cluster, "zone away", |cluster| cluster.run_for(seconds(5)));
        measure(&mut cluster, "zone return", |cluster| {
            zone.iter().for_each(|member| cluster.start(*member));
            cluster.settle();
        });
        measure(&mut cluster, "shrink", |cluster| {
            let leavers = cluster.pick(&[2, 2, 2, 2, 1]);
            cluster.exclude(&leavers);
            cluster.run_until(|cluster| cluster.bytes_on(&leavers) == 0);
        });
    }
}

#[test]
fn a_machine_at_its_least_pace_gets_copies_in_proportion_to_its_members() {
    for (in_each_zone, expected) in [(10, 6), (50, 15)] {
        let mut cluster = Cluster::empty(1, Settings::default());
        (cluster.has_clients, cluster.pace_percent) = (true, 37);
        let mut cluster = cluster.create(&[in_each_zone; 5], 512, 1024 * MIB);
        cluster.run_for(seconds(1));
        cluster.exclude(&cluster.pick(&[in_each_zone * 2 / 5; 5]));
        cluster.run_for(seconds(2));
        assert_eq!(cluster.map.records().map(|record| record.copies.len()).sum::<usize>(), expected);
    }
}
