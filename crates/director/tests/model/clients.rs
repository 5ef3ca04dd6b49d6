//! Client addresses are placed by load, and move only when that is worth it.

mod slow_hosts;
mod starved_members;

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use ebb_director::Settings;
use ebb_protocol::MemberId;
use ebb_protocol::clients::{ClientNews, ClientTable, Clients, GROUPS, MOST_ADDRESSES, Place, Strain, Usage};
use ebb_protocol::control::Report;
use ebb_protocol::format::{Feature, Features};

use crate::support::{Cluster, MIB, millis, seconds};

/// A cluster whose gateways report their clients, and hand them over as the table says.
struct Served {
    cluster: Cluster,
    /// Each address's gateway, and its requests a second.
    clients: BTreeMap<IpAddr, (MemberId, u32)>,
    /// Their gateways follow no new table.
    lagging: BTreeMap<MemberId, u64>,
    leaving: BTreeSet<IpAddr>,
    /// Connections that have carried requests, and are idle.
    idle: Vec<(IpAddr, MemberId)>,
    min_members: Option<u32>,
    strains: BTreeMap<MemberId, Strain>,
    moves: usize,
}

fn address(number: u32) -> IpAddr {
    Ipv4Addr::from_bits(0x0a00_0000 + number).into()
}

impl Served {
    fn new(zones: &[usize]) -> Self {
        let mut it = Self::of(Cluster::new(zones, 16, MIB));
        it.run_for(seconds(2));
        it
    }

    fn of(cluster: Cluster) -> Self {
        Self {
            cluster,
            clients: BTreeMap::new(),
            lagging: BTreeMap::new(),
            leaving: BTreeSet::new(),
            idle: Vec::new(),
            min_members: None,
            strains: BTreeMap::new(),
            moves: 0,
        }
    }

    fn running(&self) -> Vec<MemberId> {
        self.cluster.members.iter().filter(|(_, it)| it.runs()).map(|(id, _)| *id).collect()
    }

    fn table(&self) -> &ClientTable {
        &self.cluster.process(self.running()[0]).told.clients
    }

    fn place(&self, address: IpAddr) -> Place {
        self.table().entry_for(address).expect("it was placed").1
    }

    fn tell(&mut self, member: MemberId, news: ClientNews) {
        self.cluster.report(member, Report::Clients(news));
    }

    fn report(&mut self) {
        for member in self.running() {
            let (table, mut rates) = (&self.cluster.process(member).told.clients, BTreeMap::new());
            for (&address, (_, rate)) in self.clients.iter().filter(|(_, (at, _))| *at == member) {
                *rates
                    .entry(table.entry_for(address).map_or(Clients::At(address), |it| it.0))
                    .or_default() += rate;
            }
            rates.extend(
                self.idle.iter().filter(|(_, at)| *at == member).map(|(it, _)| (Clients::At(*it), 1)),
            );
            let table_version = self.lagging.get(&member).copied().unwrap_or(table.version);
            let gateway = SocketAddr::from(([10, 1, 0, 0], member.0 as u16));
            self.cluster.report(member, Report::Gateway(Some(gateway.into())));
            let usage = Usage {
                table_version,
                clients: rates.into_iter().collect(),
                other_rate: 0,
                min_members: self.min_members,
                strain: self.strains.get(&member).copied(),
            };
            self.tell(member, ClientNews::Usage(usage));
        }
    }

    fn run_for(&mut self, length: Duration) {
        for _ in 0..length.as_secs() {
            self.report();
            for _ in 0..10 {
                self.cluster.run_for(millis(100));
                self.hand_over();
            }
        }
    }

    fn hand_over(&mut self) {
        let table = self.table().clone();
        for (address, (at, _)) in &mut self.clients {
            let Some((_, place)) = table.entry_for(*address) else { continue };
            if place.former == Some(*at) {
                self.leaving.insert(*address);
            } else if self.leaving.remove(address) {
                (*at, self.moves) = (place.gateway.unwrap(), self.moves + 1);
            }
        }
    }

    /// They all come at once, each to two members.
    fn connect(&mut self, numbers: std::ops::Range<u32>, rate: u32) {
        let addresses = Vec::from_iter(numbers.map(address));
        for member in self.running().into_iter().take(2) {
            self.tell(member, ClientNews::Unplaced(addresses.iter().copied().map(Clients::At).collect()));
        }
        self.cluster.run_for(millis(100));
        for address in addresses {
            self.clients.insert(address, (self.place(address).gateway.unwrap(), rate));
        }
    }

    fn loads(&self) -> BTreeMap<MemberId, u32> {
        let mut loads = BTreeMap::new();
        self.clients.values().for_each(|(at, rate)| *loads.entry(*at).or_default() += rate);
        loads
    }

    fn busiest(&self) -> u32 {
        self.loads().into_values().max().unwrap()
    }

    fn rebalance(&mut self) {
        self.running().into_iter().for_each(|member| self.tell(member, ClientNews::Rebalance));
        self.run_for(seconds(3));
    }

    #[track_caller]
    fn assert_all_agree(&self) {
        for member in self.running() {
            assert_eq!(self.cluster.process(member).told.clients.places, self.table().places);
        }
    }
}

#[test]
fn addresses_get_a_gateway_each_on_hosts_that_the_usual_shrink_keeps() {
    let mut it = Served::new(&[18; 5]);
    it.connect(0..9, 10_000);
    for number in 9..18 {
        it.connect(number..number + 1, 10_000);
        it.run_for(seconds(1));
    }
    it.assert_all_agree();
    assert_eq!(it.busiest(), 10_000);
    let leavers = it.cluster.pick(&[7; 5]);
    for place in it.table().places.values() {
        let [gateway, standby] = [place.gateway, place.standby].map(|it| it.unwrap());
        assert!(!leavers.contains(&gateway) && !leavers.contains(&standby));
        assert_ne!(it.cluster.members[&gateway].spec.zone, it.cluster.members[&standby].spec.zone);
    }
    let before = it.table().places.clone();
    it.cluster.exclude(&leavers);
    it.cluster.restart_all(millis(500));
    it.run_for(seconds(60));
    assert_eq!(it.table().places, before);
    it.assert_all_agree();
}

#[test]
fn min_members_says_how_many_hosts_stay() {
    for size in [10, 25] {
        let mut it = Served::new(&[6; 5]);
        it.min_members = Some(size);
        it.run_for(seconds(1));
        it.connect(0..100, 1);
        assert_eq!(it.loads().len(), size as usize);
    }
}

#[test]
fn a_new_address_goes_by_load_and_not_by_count() {
    let mut it = Served::new(&[1; 5]);
    it.connect(0..1, 900);
    it.run_for(seconds(12));
    it.connect(1..3, 10);
    for number in 3..12 {
        it.run_for(seconds(12));
        it.connect(number..number + 1, 10);
    }
    assert_eq!(it.busiest(), 900);
}

#[test]
fn a_crowd_is_spread_evenly_in_a_table_of_bounded_size() {
    let mut it = Served::new(&[6; 5]);
    for thousand in 0..100 {
        it.connect(thousand * 1000..(thousand + 1) * 1000, 1);
        if thousand == 1 {
            assert!(it.busiest() <= 2000 / 18 + 2);
        }
    }
    assert_eq!(it.table().places.len(), MOST_ADDRESSES + usize::from(GROUPS));
    assert!(postcard::to_stdvec(it.table()).unwrap().len() < 50_000);
    assert!(it.loads().len() == 18 && it.busiest() < 100_000 / 18 * 11 / 10);
}

#[test]
fn entries_that_nobody_uses_make_room() {
    let mut it = Served::new(&[1; 5]);
    it.connect(0..2000, 1);
    it.clients.retain(|it, _| *it < address(3));
    it.run_for(seconds(605));
    assert!(it.table().places.keys().copied().eq((0..3).map(|it| Clients::At(address(it)))));
}

#[test]
fn the_finalize_leaves_every_address_where_it_is_being_served() {
    let features = Features::unfinalized();
    let settings = Settings { features: features.clone(), ..Settings::default() };
    let mut it = Served::of(Cluster::empty(0, settings).create(&[2; 5], 16, MIB));
    it.clients.extend((0..3000).map(|number| (address(number), (MemberId(number % 2 + 9), 1))));
    it.run_for(seconds(2));
    assert!(!it.table().is_open());
    features.commit(Feature::FORMAT);
    it.tell(MemberId(1), ClientNews::Unplaced(vec![Clients::At(address(0))]));
    it.run_for(seconds(2));
    for (address, (at, _)) in &it.clients {
        assert!(it.place(*address).gateway.is_none_or(|it| it == *at));
    }
}

#[test]
fn a_new_leader_places_nobody_until_it_knows_who_is_being_served() {
    let mut it = Served::new(&[2; 5]);
    it.cluster.lose_leader(seconds(5));
    it.clients.insert(address(0), (MemberId(10), 100));
    it.cluster.run_for(seconds(6));
    it.tell(MemberId(1), ClientNews::Unplaced(vec![Clients::At(address(0))]));
    it.cluster.run_for(millis(100));
    it.run_for(seconds(2));
    assert_eq!(it.place(address(0)).gateway, Some(MemberId(10)));
}

/// Two busy addresses share a gateway, and the others are idle.
fn lopsided(rate: u32) -> (Served, MemberId) {
    let mut it = Served::new(&[2; 5]);
    it.connect(0..12, 1);
    let gateway = it.clients[&address(0)].0;
    it.clients.values_mut().filter(|(at, _)| *at == gateway).for_each(|client| client.1 = rate);
    assert_eq!(it.busiest(), 2 * rate);
    (it, gateway)
}

#[test]
fn only_a_lasting_overload_moves_an_address_and_only_once() {
    let (mut it, _) = lopsided(5000);
    let busy = it.clients.clone();
    for _ in 0..5 {
        it.clients = busy.clone();
        it.run_for(seconds(10));
        it.clients.values_mut().for_each(|client| client.1 = 1);
        it.run_for(seconds(3));
    }
    assert_eq!(it.moves, 0);
    it.clients = busy;
    it.run_for(seconds(200));
    assert!(it.moves == 1 && it.busiest() < 5010);
}

#[test]
fn a_light_load_moves_only_on_request() {
    let (mut it, _) = lopsided(400);
    it.run_for(seconds(60));
    assert_eq!(it.moves, 0);
    it.rebalance();
    assert!(it.busiest() < 410);
}

#[test]
fn no_hand_over_begins_until_the_old_gateway_has_the_table_that_moves_its_client() {
    let (mut it, gateway) = lopsided(5000);
    it.lagging.insert(gateway, it.table().version);
    it.run_for(seconds(20));
    it.cluster.change_leader();
    it.run_for(seconds(20));
    assert!(it.moves == 0 && it.table().places.values().any(|it| it.former == Some(gateway)));
    it.lagging.clear();
    it.run_for(seconds(2));
    assert_eq!(it.moves, 1);
}

#[test]
fn an_idle_connection_at_an_overloaded_gateway_moves_nobody() {
    let (mut it, gateway) = lopsided(5000);
    let elsewhere = it.clients.iter().filter(|(_, (at, _))| *at != gateway).map(|(address, _)| *address);
    it.idle.extend(elsewhere.map(|address| (address, gateway)));
    it.clients.values_mut().filter(|(at, _)| *at == gateway).for_each(|client| client.1 = 550);
    let before = Vec::from_iter(it.idle.iter().map(|(address, _)| it.place(*address)));
    it.run_for(seconds(60));
    assert!(it.idle.iter().map(|(address, _)| it.place(*address)).eq(before));
}

#[test]
fn a_lone_address_stays_however_busy_it_is() {
    let mut it = Served::new(&[2; 5]);
    it.connect(0..1, 200_000);
    it.run_for(seconds(60));
    it.rebalance();
    assert_eq!(it.moves, 0);
}

#[test]
fn busy_gateways_use_a_growth_by_themselves_and_swamped_ones_all_of_it() {
    for (rate, gateways) in [(1000, 9..10), (10_000, 10..16)] {
        let mut it = Served::new(&[1; 5]);
        it.connect(0..45, rate);
        it.cluster.grow(&[2; 5]);
        it.run_for(seconds(300));
        assert!(gateways.contains(&it.loads().len()), "{:?}", it.loads());
        assert!(it.busiest() <= 6 * rate && it.moves < 45, "{:?} after {}", it.loads(), it.moves);
    }
}

#[test]
fn a_rebalance_after_a_growth_moves_a_lone_address_once() {
    let mut it = Served::new(&[1; 5]);
    it.connect(0..1, 10);
    let newcomers = it.cluster.grow(&[2; 5]);
    it.run_for(seconds(30));
    assert_eq!(it.moves, 0);
    for _ in 0..2 {
        it.rebalance();
        it.run_for(seconds(30));
        assert!(it.moves == 1 && newcomers.contains(&it.clients[&address(0)].0));
    }
}

#[test]
fn the_standby_inherits_the_clients_of_a_member_that_is_retired() {
    let mut it = Served::new(&[2; 5]);
    it.connect(0..1, 10);
    let before = it.place(address(0));
    let leavers = BTreeSet::from_iter(before.gateway);
    it.cluster.exclude(&leavers);
    it.run_for(seconds(5));
    assert_eq!(it.place(address(0)), before);
    it.cluster.settle();
    it.cluster.prove_and_retire(&leavers);
    it.run_for(seconds(2));
    let after = it.place(address(0));
    assert!(after.gateway == before.standby && after.standby.is_some_and(|it| !leavers.contains(&it)));
}

#[test]
fn an_address_that_keeps_asking_for_maps_and_never_connects_tries_a_few_other_gateways() {
    let mut it = Served::new(&[2; 5]);
    it.connect(0..3, 10);
    let [blocked, connected, brief] = [0, 1, 2].map(address);
    let before = [blocked, connected, brief].map(|address| it.place(address));
    it.clients.remove(&blocked);
    let (brief_client, mut tried) = (it.clients[&brief], vec![before[0].gateway]);
    for second in 0..300 {
        it.tell(MemberId(1), ClientNews::Unplaced([blocked, connected, brief].map(Clients::At).into()));
        it.clients.remove(&brief);
        it.clients.extend((second % 3 == 0).then_some((brief, brief_client)));
        it.run_for(seconds(1));
        tried.push(it.place(blocked).gateway);
        tried.dedup();
        assert!(second < 10 || tried.len() > 1);
    }
    assert_eq!((tried[1], tried.len(), BTreeSet::from_iter(&tried).len()), (before[0].standby, 4, 4));
    assert_eq!([connected, brief].map(|address| it.place(address)), before[1..]);
}
