//! Several clusters on shared disks.

use ebb_protocol::admin::{MemberSpec, MemberView, Observation, ShardCounts, Standing};
use ebb_protocol::capacity::{DiskReport, DiskSpace, LOG_RESERVE_BYTES, Usage};

use super::*;

const GIB: u64 = 1 << 30;

struct Fleet {
    story: Story,
    zones: &'static [&'static str],
    /// Each host's capacity in GiB.
    disks: BTreeMap<String, u64>,
}

impl Fleet {
    /// Zones a, b and c, each with hosts of these capacities.
    fn new(capacities: &[u64]) -> Fleet {
        Fleet::in_zones(&["a", "b", "c"], capacities)
    }

    fn in_zones(zones: &'static [&'static str], capacities: &[u64]) -> Fleet {
        let mut fleet = Fleet { story: Story::empty(), zones, disks: BTreeMap::new() };
        (1..).zip(capacities).for_each(|(number, &capacity)| fleet.add_hosts(number, capacity));
        fleet.story.take_lease();
        fleet
    }

    fn add_hosts(&mut self, number: u32, capacity: u64) {
        for zone in self.zones {
            self.story.send(Request::Join(Join::new(&format!("{zone}-{number}"), zone))).unwrap();
            self.disks.insert(format!("{zone}-{number}"), capacity);
        }
        self.report(None);
    }

    /// A settled cluster with a member on the first `hosts` hosts of each zone.
    fn add_cluster(&mut self, name: &str, hosts: u32, gibibytes_each: u64) {
        let count = self.zones.len() as u32 * hosts;
        self.story.apply(name, ClusterSpec { coordinators: 3, ..ClusterSpec::new(count) }).unwrap();
        let places = self.zones.iter().flat_map(|&zone| (1..=hosts).map(move |number| (zone, number)));
        let view = |(id, (zone, number)): (u32, (&str, u32))| MemberView {
            spec: MemberSpec {
                id: MemberId(id),
                zone: zone.into(),
                host: format!("{zone}-{number}"),
                capacity_bytes: 0,
            },
            standing: Standing::Active,
            address: None,
            up: true,
            steady_millis: 60_000,
            config: None,
            bytes: gibibytes_each * GIB,
            largest_shard: 0,
            disk: None,
            replicas: 1,
            primaries: 0,
            drained: false,
        };
        let members = Vec::from_iter((1..).zip(places).map(view));
        let volumes =
            members.iter().map(|it| Write::CreateVolume { member: it.spec.id, host: it.spec.host.clone() });
        let cluster = &self.story.objects().clusters[name];
        let batch = Batch {
            lease: self.story.lease,
            cluster: name.into(),
            cluster_id: cluster.id,
            if_version: Some(cluster.metadata.resource_version),
            writes: volumes.chain([Write::Finish]).collect(),
        };
        self.story.send(Request::Operate(batch)).unwrap();
        let shards = ShardCounts {
            total: 64,
            writable: 64,
            fully_replicated: 64,
            changing: 0,
            by_copies: [0, 0, 0, 64],
        };
        let last_member = MemberId(count);
        self.story
            .observed
            .insert(name.into(), Observation { members, shards, last_member, ..Default::default() });
        self.report(None);
    }

    fn report(&mut self, failed: Option<&str>) {
        for (id, (host, capacity)) in (0..).zip(self.disks.clone()) {
            let mut held = Vec::new();
            for (name, seen) in &self.story.observed {
                let (cluster, here) = (self.story.objects().clusters[name].id, seen.members.iter());
                held.extend(here.filter(|it| it.spec.host == host).map(|it| (cluster, it.spec.id, it.bytes)));
            }
            let usage = Usage { data: held.iter().map(|(.., bytes)| bytes).sum(), ..Usage::default() };
            let size = capacity * GIB + LOG_RESERVE_BYTES;
            let space = DiskSpace { id, size, free: size - usage.data, usage };
            let fault = (failed == Some(&host)).then(|| "Input/output error".into());
            let disk = Some(DiskReport { space, held, fault, ..DiskReport::default() });
            self.story.send(Request::Report(Report { host, disk, ..Default::default() })).unwrap();
        }
    }

    fn scale(&mut self, name: &str, members: u32) -> Result<Preview> {
        let command = Command::Scale { cluster: name.into(), scale: Scale { members, ..Default::default() } };
        Ok(self.story.command(command)?.clusters.remove(0))
    }

    fn hosts_kept(&self, name: &str) -> Vec<&str> {
        self.story.objects().clusters[name]
            .requests
            .claims
            .values()
            .map(|claim| claim.host.as_str())
            .collect()
    }
}

#[test]
fn shrinks_that_fit_one_at_a_time_are_not_all_accepted() {
    // Each host holds 60. A shrink adds 20 to one host of each zone, and the leavers' space isn't back yet.
    let mut fleet = Fleet::new(&[110, 110]);
    ["x", "y", "z"].into_iter().for_each(|name| fleet.add_cluster(name, 2, 20));
    fleet.scale("x", 3).unwrap();
    let second = fleet.scale("y", 3).unwrap();
    assert!(fleet.hosts_kept("x").iter().all(|host| !fleet.hosts_kept("y").contains(host)));
    assert_eq!((second.hosts[0].fullness_after * 110.0).round(), 80.0);
    assert_fails(fleet.scale("z", 3), ErrorKind::Refused, "disk space of");
    assert_fails(fleet.scale("z", 3), ErrorKind::Refused, "--members 6 --zones a=2,b=2,c=2");

    fleet.story.command(Command::Cancel { cluster: "x".into() }).unwrap();
    fleet.scale("z", 3).unwrap();
}

#[test]
fn headroom_counts_the_rebuilds_of_every_cluster_on_a_disk() {
    // With a zone lost, a host that keeps a member of x holds 53 of x, and 27 of y where it had 20.
    let shrink = |capacity| {
        let mut fleet = Fleet::in_zones(&["a", "b", "c", "d"], &[capacity; 2]);
        ["x", "y"].into_iter().for_each(|name| fleet.add_cluster(name, 2, 20));
        fleet.scale("x", 4)
    };
    assert_fails(shrink(85), ErrorKind::Refused, "no headroom");
    let rebuild = shrink(100).unwrap().tolerance_after.unwrap().rebuild.unwrap();
    assert_eq!((rebuild.fullness * 100.0).round(), 80.0);
}

#[test]
fn a_shrink_needs_headroom_though_it_also_retires_hosts() {
    // Four members hold 40 each, and 53 with a zone lost.
    let shrink = |capacity| {
        let mut fleet = Fleet::in_zones(&["a", "b", "c", "d"], &[capacity; 2]);
        fleet.add_cluster("x", 2, 20);
        let retire = Retirement::Hosts(["a-2", "b-2", "c-2", "d-2"].map(String::from).into());
        let resize = Resize { members: Some(4), retire: Some(retire), ..Default::default() };
        fleet.story.command(Command::Each { clusters: Selection::All, action: Action::Scale(resize) })
    };
    assert_fails(shrink(55), ErrorKind::Refused, "no headroom");
    let preview = shrink(100).unwrap().clusters.remove(0);
    let percent = |it: Option<Tolerance>| (it.unwrap().rebuild.unwrap().fullness * 100.0).round();
    assert_eq!([preview.tolerance_before, preview.tolerance_after].map(percent), [27.0, 53.0]);
}

#[test]
fn one_file_with_several_shrinks_is_refused_whole() {
    let mut fleet = Fleet::new(&[110, 110]);
    ["x", "y", "z"].into_iter().for_each(|name| fleet.add_cluster(name, 2, 20));
    let manifests = ["x", "y", "z"]
        .map(|name| Manifest::new(name, ClusterSpec { coordinators: 3, ..ClusterSpec::new(3) }));
    let applied = fleet.story.command(Command::Apply { manifests: manifests.into(), if_generation: None });
    assert_fails(applied, ErrorKind::Refused, "z: the data won't fit");
}

#[test]
fn a_fleet_on_empty_disks_does_not_shrink_onto_the_same_hosts() {
    let mut fleet = Fleet::new(&[1000; 3]);
    let names = ["x", "y", "z"];
    names.into_iter().for_each(|name| fleet.add_cluster(name, 3, 0));
    names.into_iter().for_each(|name| drop(fleet.scale(name, 3).unwrap()));
    let hosts =
        std::collections::BTreeSet::from_iter(names.into_iter().flat_map(|name| fleet.hosts_kept(name)));
    assert_eq!(hosts.len(), 9);
}

#[test]
fn new_members_go_where_there_is_room_and_the_disk_works() {
    let mut fleet = Fleet::new(&[100, 100]);
    fleet.add_cluster("x", 2, 70);
    fleet.add_cluster("y", 1, 20);
    fleet.add_hosts(3, 20);
    fleet.add_hosts(4, 200);
    fleet.report(Some("c-4"));
    let joining = fleet.scale("x", 9).unwrap().joining;
    assert_eq!(Vec::from_iter(joining.iter().map(|it| &it.host[..]))[..2], ["a-4", "b-4"]);
    assert_ne!(joining[2].host, "c-4");
}

#[test]
fn a_new_cluster_is_spread_over_hosts_that_have_room_although_one_is_emptier() {
    let mut fleet = Fleet::new(&[100, 100, 100]);
    fleet.add_cluster("old", 2, 10);
    fleet.story.apply("new", ClusterSpec { coordinators: 3, ..ClusterSpec::new(9) }).unwrap();
    let hosts = std::collections::BTreeSet::from_iter(fleet.hosts_kept("new"));
    assert_eq!(hosts.len(), 9, "{hosts:?}");
}

#[test]
fn a_retirement_needs_room_for_every_cluster_on_the_host() {
    let retire = || Command::Retire { hosts: vec!["a-1".into()], undo: false };
    let mut fleet = Fleet::new(&[100, 100]);
    ["x", "y"].into_iter().for_each(|name| fleet.add_cluster(name, 2, 25));
    assert_fails(fleet.story.command(retire()), ErrorKind::Refused, "y: the data won't fit");
    fleet.add_hosts(3, 100);
    fleet.story.command(retire()).unwrap();
}

#[test]
fn default_settings_admit_the_shrink_of_18_terabytes() {
    let mut fleet = Fleet::new(&[600; 30]);
    fleet.add_cluster("x", 30, 187);
    let preview = fleet.scale("x", 54).unwrap();
    assert_eq!((preview.leaving.len(), (preview.hosts[0].fullness_after * 100.0).round()), (36, 52.0));
}

#[test]
fn a_rollout_is_admitted_whole_and_counts_on_the_space_that_earlier_clusters_give_back() {
    let mut fleet = Fleet::new(&[110, 110]);
    ["x", "y", "z", "w", "v", "u"].into_iter().for_each(|name| fleet.add_cluster(name, 2, 10));
    let mut roll_out = |at_once| {
        let action = Action::Scale(Resize { members: Some(3), ..Default::default() });
        let pace = RolloutPace { at_once, soak: Period(Duration::ZERO) };
        fleet.story.command(Command::Rollout {
            command: Command::Each { clusters: Selection::All, action }.into(),
            pace,
        })
    };
    assert_fails(roll_out(6), ErrorKind::Refused, "disk space of");
    let admitted = roll_out(2).unwrap().rollout.unwrap();
    assert_eq!((admitted.summary.total, admitted.summary.bytes_left), (6, 180 * GIB));
    let peak = admitted.fullest_hosts[0].fullness_after * 110.0;
    assert!((69.0..=81.0).contains(&peak), "{peak}");
    assert_fails(roll_out(1), ErrorKind::Refused, "part of rollout-1");
    assert!(fleet.story.objects().clusters.values().all(|cluster| cluster.spec.members == 6));
}

#[test]
fn a_growth_is_refused_if_the_new_members_logs_would_fill_the_disk() {
    let mut fleet = Fleet::new(&[4]);
    fleet.add_cluster("db", 1, 3);
    assert!(fleet.scale("db", 150).unwrap_err().message.contains("won't fit"));
    // These would fit without their mirrors.
    assert!(fleet.scale("db", 90).unwrap_err().message.contains("won't fit"));
    fleet.scale("db", 30).unwrap();
}

fn hosts_freed(fleet: &mut Fleet, members: u32, at_once: u32) -> Vec<String> {
    let resize = Resize { members: Some(members), retire: Some(Retirement::Auto), ..Default::default() };
    let command = Command::Each { clusters: Selection::All, action: Action::Scale(resize) }.into();
    let pace = RolloutPace { at_once, soak: Period(Duration::ZERO) };
    let outcome = fleet.story.command(Command::Rollout { command, pace }).unwrap();
    assert!(outcome.clusters.iter().all(|cluster| cluster.joining.is_empty()));
    outcome.freed_hosts
}

#[test]
fn a_fleets_shrink_frees_small_disks_first_and_only_as_many_hosts_as_leave_room() {
    for (disks, freed) in [([200; 4], 6), ([80; 4], 3), ([70, 70, 200, 200], 6)] {
        let mut fleet = Fleet::new(&disks);
        (0..10).for_each(|number| fleet.add_cluster(&format!("c{number}"), 4, 4));
        assert_eq!(hosts_freed(&mut fleet, 6, 1).len(), freed, "{disks:?}");
    }
}

#[test]
fn clusters_of_90_on_shared_hosts_free_36() {
    let mut fleet = Fleet::new(&[20_000; 30]);
    (0..6).for_each(|number| fleet.add_cluster(&format!("c{number}"), 30, 187));
    assert_eq!(hosts_freed(&mut fleet, 54, 4).len(), 36);
}

#[test]
fn a_shrink_is_refused_if_no_member_has_room_for_two_outsized_shards() {
    for (percent, fits) in [(45, false), (30, true)] {
        let mut fleet = Fleet::new(&[1 << 20; 3]);
        let size = ClusterSpec::new(9).volume_size.0 / GIB * percent / 100;
        fleet.add_cluster("x", 3, size);
        fleet
            .story
            .observed
            .get_mut("x")
            .unwrap()
            .members
            .iter_mut()
            .for_each(|it| it.largest_shard = size * GIB);
        assert_eq!(fleet.scale("x", 6).is_ok(), fits);
    }
}

#[test]
fn a_shrink_is_refused_if_some_member_would_need_a_third_outsized_shard() {
    for (outsized, fits) in [(5, false), (4, true)] {
        let mut fleet = Fleet::new(&[1 << 20; 3]);
        let size = ClusterSpec::new(9).volume_size.0 / GIB * 30 / 100;
        fleet.add_cluster("x", 3, size * outsized / 3);
        let seen = fleet.story.observed.get_mut("x").unwrap();
        seen.members.iter_mut().for_each(|it| it.largest_shard = size * GIB);
        assert!(ebb_plan::has_outsized_shards(seen));
        seen.shard_bytes = (0..64).map(|shard| if shard < outsized { size * GIB } else { 0 }).collect();
        assert_eq!(fleet.scale("x", 6).is_ok(), fits);
    }
}

#[test]
fn a_restore_may_fill_only_disks_that_no_other_cluster_uses() {
    for (is_shared, gibibytes, fits) in
        [(false, 90, true), (false, 110, false), (true, 90, false), (true, 70, true)]
    {
        let mut fleet = Fleet::new(&[100]);
        if is_shared {
            fleet.add_cluster("other", 1, 1);
        }
        let spec = ClusterSpec { coordinators: 3, volume_size: Size(200 * GIB), ..ClusterSpec::new(3) };
        let (cluster, at, bytes) = (Default::default(), fleet.story.now.wall, gibibytes * GIB);
        let restore = Restore { from: "file:///backups".into(), cluster, step: 1, at, hold: None, bytes };
        let outcome = fleet.story.command(Command::Restore {
            manifest: Manifest::new("db", spec).into(),
            restore,
            users: [].into(),
        });
        assert_eq!(outcome.is_ok(), fits, "{gibibytes} GiB: {outcome:?}");
    }
}

/// Five zones of hosts, and clusters with a member on each. Their sets are in cells of six hosts that follow no order.
fn fleet_in_cells(names: &[&str], hosts: u32) -> (Fleet, Vec<Vec<MemberId>>) {
    let mut fleet = Fleet::in_zones(&ZONES, &vec![1000; hosts as usize]);
    let order =
        (0..hosts * 5).map(|turn| MemberId(turn % 5 * hosts + (turn / 5 * 7 + turn % 5 * 5) % hosts + 1));
    let order = Vec::from_iter(order);
    let sets_of = |cell: &[MemberId]| {
        [[0, 1, 2], [0, 3, 4], [5, 1, 3], [5, 2, 4]].map(|set| Vec::from(set.map(|it| cell[it])))
    };
    let sets = Vec::from_iter(order.chunks(6).flat_map(sets_of));
    for name in names {
        fleet.add_cluster(name, hosts, 2);
        let seen = fleet.story.observed.get_mut(*name).unwrap();
        (seen.shard_bytes, seen.shard_members) = (vec![GIB; sets.len()], sets.clone());
    }
    (fleet, sets)
}

/// The replicas that the proof reads, for each that moves.
fn read_for_each_moved(preview: &Preview, sets: &[Vec<MemberId>]) -> f64 {
    let leaves =
        |id: &&MemberId| preview.leaving.iter().any(|it| it.member == member_name(&preview.name, **id));
    let moved = Vec::from_iter(sets.iter().map(|set| set.iter().filter(leaves).count()));
    (3 * moved.iter().filter(|count| **count > 0).count()) as f64 / moved.iter().sum::<usize>() as f64
}

#[test]
fn a_shrink_takes_whole_replica_sets_and_cuts_one_cell_at_most() {
    for (members, most) in
        [(84, 1.0), (72, 1.0), (60, 1.0), (54, 1.0), (30, 1.0), (77, 1.25), (50, 1.08), (45, 1.08)]
    {
        let (mut fleet, sets) = fleet_in_cells(&["db"], 18);
        let read = read_for_each_moved(&fleet.scale("db", members).unwrap(), &sets);
        assert!(read <= most, "{read} in a shrink to {members}");
    }
}

#[test]
fn a_failing_member_leaves_first_and_its_cell_with_it_and_then_cells_without_clients() {
    let (mut fleet, sets) = fleet_in_cells(&["db"], 18);
    let (failing, with_clients) = (sets[0][0], [4, 28, 44, 56].map(|set| sets[set][0]));
    let seen = fleet.story.observed.get_mut("db").unwrap();
    seen.members[failing.0 as usize - 1].up = false;
    for host in with_clients.map(|id| seen.members[id.0 as usize - 1].spec.host.clone()) {
        let status = GatewayStatus { clients: [("db".into(), 1)].into(), ..Default::default() };
        let ip = fleet.story.objects().hosts[&host].ip;
        fleet.story.send(Request::GatewayStatus { host, ip, status }).unwrap();
    }
    let preview = fleet.scale("db", 54).unwrap();
    let leaves = |id: MemberId| preview.leaving.iter().any(|it| it.member == member_name("db", id));
    assert!(leaves(failing) && !with_clients.into_iter().any(leaves));
    assert_eq!(read_for_each_moved(&preview, &sets), 1.0);
}

#[test]
fn a_fleets_shrink_frees_whole_cells_of_hosts() {
    for retire in [None, Some(Retirement::Auto)] {
        let (mut fleet, sets) = fleet_in_cells(&["x", "y", "z"], 18);
        let action = Action::Scale(Resize { members: Some(54), retire, ..Default::default() });
        let outcome = fleet.story.command(Command::Each { clusters: Selection::All, action }).unwrap();
        let reads = Vec::from_iter(outcome.clusters.iter().map(|it| read_for_each_moved(it, &sets)));
        assert_eq!((outcome.freed_hosts.len(), reads), (36, vec![1.0; 3]));
    }
}

#[test]
fn clusters_on_the_same_hosts_number_them_alike_however_full_they_are() {
    let mut fleet = Fleet::new(&[100, 1000, 1000]);
    fleet.add_cluster("old", 1, 40);
    fleet.story.apply("new", ClusterSpec { coordinators: 3, ..ClusterSpec::new(9) }).unwrap();
    assert_eq!(fleet.hosts_kept("new")[..3], ["a-1", "a-2", "a-3"]);
}

#[test]
fn later_clusters_do_not_change_which_coordinators_a_cluster_chooses() {
    let mut fleet = Fleet::new(&[1000; 3]);
    let salts = |fleet: &Fleet| ["x", "y"].map(|name| fleet.story.objects().snapshot(name).map(|it| it.salt));
    fleet.add_cluster("x", 3, 1);
    let alone = salts(&fleet)[0];
    fleet.add_cluster("y", 3, 1);
    let both = salts(&fleet);
    fleet.add_cluster("z", 3, 1);
    assert_eq!((alone, salts(&fleet)), (both[0], both));
    assert_ne!(both[0], both[1]);
}
