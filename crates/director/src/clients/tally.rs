//! The load that each gateway has or is about to get, and so the best gateway for some clients.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::MemberId;
use ebb_protocol::clients::{Clients, Place, Strain, rank};
use ebb_protocol::seniority::{usual_size, usual_stayers};

use crate::facts::View;

/// What an address weighs for having a connection, in requests a second. It may get busy at any time.
pub(super) const CONNECTED: u64 = 50;
/// A busy gateway would slow a coordinator down, so its host loses ties.
const COORDINATING: u64 = 10;

/// A host's gateway that can be given clients.
#[derive(Clone, Copy)]
pub(super) struct Gateway {
    pub member: MemberId,
    pub host: usize,
    zone: usize,
    /// The usual shrink keeps its host.
    pub stays: bool,
    pub coordinates: bool,
    /// Its host is short of processors, so it gets clients only if no other can.
    pub is_slow: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Among {
    Stayers,
    /// The members with a higher id than this one.
    After(MemberId),
    /// The stayers, and all with a higher id.
    StayersOrAfter(MemberId),
    All,
}

/// The clients of one entry, at the gateway that serves most of their requests. A hand-over may leave an idle connection
/// at another.
#[derive(Clone, Copy)]
pub(super) struct Served {
    pub clients: Clients,
    pub weight: u64,
}

/// Hosts and zones go by the roster's numbers.
#[derive(Clone, Default)]
pub(super) struct Tally {
    pub gateways: Vec<Gateway>,
    /// Those that [can't keep up](super::coping). Their members may be sidelined.
    pub behind: Vec<(Gateway, Strain)>,
    /// The heaviest first.
    pub served: BTreeMap<usize, Vec<Served>>,
    /// What clients are taken to weigh until they have been measured.
    pub typical: u64,
    loads: BTreeMap<usize, u64>,
    zone_loads: BTreeMap<usize, u64>,
    /// What each would get if the gateways that it stands by for were away.
    standby_loads: BTreeMap<usize, u64>,
}

impl Tally {
    pub fn take(view: View, is_new: impl Fn(Clients) -> bool) -> Self {
        let mut gateways = gateways(view);
        let behind = gateways.iter().filter(|it| view.gateways.is_behind(it.host));
        let behind = behind.filter_map(|it| Some((*it, view.gateways.of(it.host)?.strain?))).collect();
        gateways.retain(|it| !view.health.is_kept_out(it.member));
        let mut tally = Self { gateways, behind, ..Self::default() };
        let host = |member: Option<MemberId>| Some(view.roster.get(member?)?.host);
        let (mut weights, mut mostly_at) = (BTreeMap::<Clients, u64>::new(), BTreeMap::new());
        for (at, usage) in view.gateways.all() {
            let load = tally.loads.entry(at).or_insert(usage.other_rate.into());
            for &(clients, rate) in usage.clients.iter().filter(|(_, rate)| *rate > 0) {
                let weight = CONNECTED + u64::from(rate);
                *load += weight;
                *weights.entry(clients).or_default() += weight;
                let is_home =
                    view.map.clients.places.get(&clients).is_some_and(|it| host(it.gateway) == Some(at));
                let most = mostly_at.entry(clients).or_default();
                *most = (weight, is_home, at).max(*most);
            }
            tally.served.insert(at, Vec::new());
        }
        for (clients, (weight, _, at)) in mostly_at {
            tally.served.entry(at).or_default().push(Served { clients, weight });
        }
        tally.served.values_mut().for_each(|served| served.sort_by_key(|it| std::cmp::Reverse(it.weight)));
        tally.typical = weights.values().sum::<u64>().checked_div(weights.len() as u64).unwrap_or(CONNECTED);
        for (clients, place) in &view.map.clients.places {
            let measured = weights.get(clients).copied().unwrap_or(0);
            // An entry that nobody uses only breaks ties.
            let weight = measured.max(if is_new(*clients) { tally.typical } else { 1 });
            host(place.gateway).inspect(|it| *tally.loads.entry(*it).or_default() += weight - measured);
            host(place.standby).inspect(|it| *tally.standby_loads.entry(*it).or_default() += weight);
        }
        for it in &tally.gateways {
            *tally.zone_loads.entry(it.zone).or_default() += tally.loads.get(&it.host).unwrap_or(&0);
            *tally.loads.entry(it.host).or_default() += if it.coordinates { COORDINATING } else { 0 };
        }
        tally
    }

    /// Counts clients at the gateways that their entries name, and leaves out of `served` all that may be elsewhere.
    pub fn send_strays_home(&mut self, view: View) {
        for from in self.gateways.clone() {
            for served in self.served.insert(from.host, Vec::new()).unwrap_or_default() {
                let member = view.map.clients.places.get(&served.clients).and_then(|it| it.gateway);
                match member.and_then(|it| self.on(view.roster.get(it)?.host)) {
                    Some(home) if home.host == from.host => {
                        self.served.entry(from.host).or_default().push(served)
                    }
                    Some(home) => {
                        self.take_away(served.weight, from);
                        self.add(served.weight, home);
                    }
                    None => {}
                }
            }
        }
    }

    pub fn load(&self, host: usize) -> u64 {
        self.loads.get(&host).copied().unwrap_or(0)
    }

    /// The gateways of slow hosts are only among all.
    pub fn among(&self, among: Among) -> impl Iterator<Item = Gateway> {
        self.gateways.iter().copied().filter(move |it| match among {
            Among::All => true,
            _ if it.is_slow => false,
            Among::Stayers => it.stays,
            Among::After(member) => it.member > member,
            Among::StayersOrAfter(member) => it.stays || it.member > member,
        })
    }

    pub fn least_loaded(&self, clients: Clients, among: Among) -> Option<Gateway> {
        let burden = |it: &Gateway| (it.is_slow, self.load(it.host));
        let least = self.among(among).map(|it| burden(&it)).min()?;
        self.among(among).filter(|it| burden(it) == least).min_by_key(|it| {
            (!it.stays, self.zone_loads[&it.zone], self.standby_load(it), rank(clients, it.member))
        })
    }

    pub fn best_for(&self, clients: Clients) -> Option<Gateway> {
        [Among::Stayers, Among::All].into_iter().find_map(|it| self.least_loaded(clients, it))
    }

    /// Chooses the standby, and counts the clients at both.
    pub fn place(&mut self, Served { clients, weight }: Served, gateway: Gateway) -> Place {
        self.add(weight, gateway);
        Place {
            gateway: Some(gateway.member),
            standby: self.add_standby(clients, weight, gateway),
            former: None,
        }
    }

    pub fn add_standby(&mut self, clients: Clients, weight: u64, gateway: Gateway) -> Option<MemberId> {
        let standby = self.among(Among::All).filter(|it| it.host != gateway.host).min_by_key(|it| {
            let load = self.load(it.host) + self.standby_load(it);
            (it.zone == gateway.zone, it.is_slow, !it.stays, load, rank(clients, it.member))
        })?;
        *self.standby_loads.entry(standby.host).or_default() += weight;
        Some(standby.member)
    }

    pub fn add(&mut self, weight: u64, gateway: Gateway) {
        *self.loads.entry(gateway.host).or_default() += weight;
        *self.zone_loads.entry(gateway.zone).or_default() += weight;
    }

    pub fn take_away(&mut self, weight: u64, gateway: Gateway) {
        self.loads.entry(gateway.host).and_modify(|load| *load -= weight);
        // A gateway whose member is sidelined adds nothing to its zone.
        self.zone_loads.entry(gateway.zone).and_modify(|load| *load = load.saturating_sub(weight));
    }

    pub fn serving_hosts(&self) -> BTreeMap<Clients, usize> {
        self.served.iter().flat_map(|(host, served)| served.iter().map(|it| (it.clients, *host))).collect()
    }

    pub fn on(&self, host: usize) -> Option<Gateway> {
        self.gateways.binary_search_by_key(&host, |it| it.host).ok().map(|place| self.gateways[place])
    }

    fn standby_load(&self, gateway: &Gateway) -> u64 {
        self.standby_loads.get(&gateway.host).copied().unwrap_or(0)
    }
}

/// One for each host, in the order of the hosts.
fn gateways(view: View) -> Vec<Gateway> {
    let stayers = stayers(view);
    let coordinators =
        Vec::from_iter(view.map.voters.iter().filter_map(|it| Some(view.roster.get(*it)?.host)));
    let is_fit = |id: &MemberId| view.gateways.is_fit(view.roster, *id);
    // An idle gateway shows nothing of its host.
    let starved =
        BTreeSet::from_iter(view.starvation.starved().filter_map(|it| Some(view.roster.get(it)?.host)));
    let gateway = |member| {
        let presence = &view.roster.members[&member];
        let (stays, coordinates) = (stayers.contains(&member), coordinators.contains(&presence.host));
        let is_slow = starved.contains(&presence.host) || view.gateways.was_lately_behind(presence.host);
        Gateway { member, host: presence.host, zone: presence.zone, stays, coordinates, is_slow }
    };
    let mut gateways = Vec::from_iter(view.map.active_members().filter(is_fit).map(gateway));
    gateways.sort_by_key(|it| (it.host, view.health.is_kept_out(it.member), !it.stays, it.member));
    gateways.dedup_by_key(|it| it.host);
    gateways
}

/// No shrink leaves fewer members than there are coordinators. Gateways may have specs of different ages.
fn stayers(view: View) -> BTreeSet<MemberId> {
    let active = Vec::from_iter(view.map.active_members().map(|id| &view.map.members[&id].spec));
    let sizes =
        view.gateways.all().map(|(_, it)| it.min_members.map_or(usual_size(active.len()), |it| it as usize));
    let size = sizes.fold(view.map.voters.len(), usize::max);
    usual_stayers(active, Some(size))
}
