use ebb_protocol::control::HEARTBEAT_INTERVAL;

use super::*;

/// Members 0 and up, dealt out to five zones. No map follows the first, as when the coordinators are down.
struct Cluster {
    leases: Vec<Lease>,
    now: Time,
    messages: usize,
    unrecorded: BTreeSet<u32>,
    links: BTreeSet<(u32, u32)>,
}

impl Cluster {
    fn new(size: u32) -> Self {
        let weights = Weights::new((0..size).map(|id| (MemberId(id), id % 5)));
        let mut leases = Vec::from_iter((0..size).map(|id| Lease::new(MemberId(id), BootId(1))));
        leases.iter_mut().for_each(|it| it.follow_map(Time::ZERO, Some(weights.clone()), Some(MemberId(0))));
        let mut cluster =
            Self { leases, now: Time::ZERO, messages: 0, unrecorded: [].into(), links: BTreeSet::new() };
        cluster.deliver(&|_, _| true);
        assert!(cluster.leases.iter().all(|lease| lease.holds(Time::ZERO)), "a start waits for no timer");
        cluster
    }

    fn deliver(&mut self, connects: &impl Fn(u32, u32) -> bool) {
        while self.leases.iter().any(|lease| !lease.outbox.is_empty()) {
            for from in 0..self.leases.len() as u32 {
                for (MemberId(to), message) in std::mem::take(&mut self.leases[from as usize].outbox) {
                    if connects(from.min(to), from.max(to)) {
                        self.messages += 1;
                        self.links.insert((from.min(to), from.max(to)));
                        self.leases[to as usize].receive(self.now, MemberId(from), BootId(1), message);
                    }
                }
            }
        }
    }

    /// Returns those that were without a lease at some time. `connects` is given the lower id first.
    fn run(&mut self, length: Duration, connects: impl Fn(u32, u32) -> bool) -> BTreeSet<u32> {
        let (end, mut lapsed) = (self.now + length, BTreeSet::new());
        while self.now < end {
            self.now += HEARTBEAT_INTERVAL;
            lapsed.extend(self.leases.iter().filter(|lease| !lease.holds(self.now)).map(|lease| lease.me.0));
            self.leases.iter_mut().for_each(|it| it.renew(self.now, self.unrecorded.contains(&it.me.0)));
            self.deliver(&connects);
        }
        lapsed
    }
}

#[test]
fn a_renewal_costs_four_messages_a_member() {
    let mut cluster = Cluster::new(90);
    cluster.messages = 0;
    assert_eq!(cluster.run(10 * RENEW_AT_AGE, |_, _| true), [].into());
    assert_eq!((cluster.messages, cluster.links.len()), (10 * 4 * 89, 89));
}

#[test]
fn across_every_cut_a_side_keeps_its_leases_if_it_has_most_and_loses_them_if_not() {
    for side in 0..1 << 11 {
        let (mut cluster, is_inside) = (Cluster::new(12), |id: u32| side >> id & 1 == 1);
        let weights = cluster.leases[0].weights.clone();
        let lesser = (0..12).filter(|id| !weights.most(|other| is_inside(other.0) == is_inside(*id)));
        let lesser = BTreeSet::from_iter(lesser);
        for _ in 0..2 {
            assert_eq!(cluster.run(LEASE, |one, other| is_inside(one) == is_inside(other)), lesser);
        }
    }
}

#[test]
fn a_large_cluster_outlives_all_its_usual_pollers_with_few_links() {
    let is_dead = |id: u32| id < 400 || id == 512;
    let mut cluster = Cluster::new(1000);
    let lapsed = cluster.run(3 * LEASE, |one, other| !is_dead(one) && !is_dead(other));
    assert_eq!(lapsed, (0..1000).filter(|id| is_dead(*id)).collect());
    assert!(cluster.links.len() < 10 * 1000, "{}", cluster.links.len());
}

#[test]
fn a_zone_that_reaches_only_one_other_is_passed_a_lease() {
    let zones = |one: u32, other: u32| [(one % 5).min(other % 5), (one % 5).max(other % 5)];
    let lapsed = Cluster::new(90).run(3 * LEASE, |one, other| !matches!(zones(one, other), [0, 2..=4]));
    assert_eq!(lapsed, [].into());
}

#[test]
fn whoever_still_has_a_lease_has_heard_what_most_have_revoked() {
    let mut cluster = Cluster::new(10);
    cluster.leases[4..].iter_mut().for_each(|lease| lease.revoked.below = 7);
    assert_eq!(cluster.run(LEASE, |one, other| one > 0 || other == 1), [].into());
    assert!(cluster.leases.iter().all(|lease| lease.revoked.below == 7));
}

#[test]
fn members_whose_commits_go_unrecorded_serve_on_only_if_their_warning_reaches_most() {
    let lapsed = |side: u32| {
        let (mut cluster, is_inside) = (Cluster::new(10), |id: u32| side >> id & 1 == 1);
        cluster.unrecorded = (0..10).filter(|id| is_inside(*id)).collect();
        let connects = |one, other| is_inside(one) == is_inside(other);
        let at_first = cluster.run(WARN_WITHIN + 2 * HEARTBEAT_INTERVAL, connects);
        cluster.run(2 * PATIENCE, connects);
        let has_most = cluster.leases[0].weights.most(|member| is_inside(member.0));
        let later = cluster.run(LEASE, connects);
        (has_most, at_first == cluster.unrecorded, later.is_disjoint(&cluster.unrecorded))
    };
    for side in 1..1 << 10 {
        let (has_most, stops_at_once, goes_on) = lapsed(side);
        assert!(if has_most { goes_on } else { stops_at_once }, "{side:b}");
    }
    Guard::switch_off(Some(Guard::UnrecordedCommitsAreKnown));
    assert!(!lapsed(0b111).1);
}

#[test]
fn one_poll_warns_for_all_or_for_a_few_and_stops_nobody() {
    for unrecorded in [0..90, 70..73] {
        let mut cluster = Cluster::new(90);
        (cluster.messages, cluster.unrecorded) = (0, unrecorded.collect());
        assert_eq!(cluster.run(RENEW_AT_AGE / 2, |_, _| true), [].into());
        assert!((2 * 89..=4 * 89).contains(&cluster.messages), "{}", cluster.messages);
        assert_eq!(cluster.run(3 * LEASE, |_, _| true), [].into());
        assert_eq!(cluster.links.len(), 89);
    }
}

#[test]
fn a_warning_goes_round_a_dead_gatherer() {
    for (unrecorded, millis) in [(1..90, 750), (70..73, 1500)] {
        let mut cluster = Cluster::new(90);
        cluster.unrecorded = unrecorded.collect();
        cluster.run(Duration::from_millis(millis), |one, _| one > 0);
        assert_eq!(cluster.run(2 * LEASE, |one, _| one > 0), [0].into());
    }
}

#[test]
fn members_that_start_before_their_gatherer_wait_for_no_timer() {
    let mut cluster = Cluster::new(10);
    let weights = cluster.leases[0].weights.clone();
    for id in (0..10).rev() {
        cluster.leases[id] = Lease::new(MemberId(id as u32), BootId(1));
        cluster.leases[id].follow_map(Time::ZERO, Some(weights.clone()), Some(MemberId(0)));
        cluster.deliver(&|lower, _| lower >= id as u32);
    }
    assert!(cluster.leases.iter().all(|lease| lease.holds(Time::ZERO)));
}

#[test]
fn a_new_process_whose_ask_is_lost_asks_again_at_the_next_tick() {
    let mut cluster = Cluster::new(10);
    let weights = cluster.leases[0].weights.clone();
    cluster.leases[5] = Lease::new(MemberId(5), BootId(1));
    cluster.leases[5].follow_map(Time::ZERO, Some(weights), Some(MemberId(0)));
    cluster.deliver(&|_, _| false);
    cluster.now += crate::TICK;
    cluster.leases[5].tick(cluster.now);
    cluster.deliver(&|_, _| true);
    assert!(cluster.leases[5].holds(cluster.now));
}
