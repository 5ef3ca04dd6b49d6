//! What a gateway and a member say on [`Channel::Map`](ebb_net::Channel::Map). Each question gets one answer.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ebb_protocol::clients::{ClientNews, ClientTable};
use ebb_protocol::map::GatewayAddress;
use ebb_protocol::metrics::GatewayMetrics;
use ebb_protocol::sharding::Sharding;
use ebb_protocol::{Lineage, MemberId};
use serde::{Deserialize, Serialize};

use crate::ranking::{Candidate, Gateways, Homes, Ranking};

/// The longest that a member keeps [`Question::Map`] waiting for a change.
pub const LONGEST_POLL: Duration = Duration::from_millis(300);
/// Clients that the table doesn't place are sent to the gateways of this many members, the first [by seniority](View::by_seniority).
pub const CLIENT_GATEWAYS: usize = 15;
/// Each carries all of a local gateway's letters.
const POST_OFFICES: usize = 2;
/// The gap between two of [`Question::CheckIn`].
pub const CHECK_IN_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// Answered by [`News`] of [`ViewChanges`], once the member has any that this connection hasn't been sent.
    Map,
    /// The gateway of the member's host is alive. One that is leaving is to be in no map. Answered by [`Welcome`].
    CheckIn { address: GatewayAddress, metrics: GatewayMetrics, is_leaving: bool },
    /// No longer asked.
    Keys,
    /// Answered by a [`ShardCount`] for each shard that the member leads.
    KeysByShard,
    /// These are up, and can't be dialled, even through others. Answered by `()`.
    Unreachable(BTreeSet<MemberId>),
    /// From format 3. As [`Map`](Self::Map), but the answer is a pair, with any changes to the table of clients.
    MapAndClients,
    /// From format 3, for the coordinators. Answered by `()`.
    Clients(ClientNews),
    /// From a local gateway, and only to a member that [offers](ViewChanges::offers_post) it. It gets no answer, and the
    /// connection then carries the mail of that process.
    Post { process: u32 },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Welcome {
    /// No longer read.
    pub keys: KeyCount,
    /// The member is sidelined because its answers reach the others late.
    pub is_slow: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShardCount {
    pub first_slot: u16,
    pub last_slot: u16,
    pub count: KeyCount,
}

/// Estimates, of one copy.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct KeyCount {
    pub keys: u64,
    pub expiring: u64,
    pub bytes: u64,
}

impl std::iter::Sum for KeyCount {
    fn sum<I: Iterator<Item = Self>>(counts: I) -> Self {
        counts.fold(Self::default(), |sum, it| Self {
            keys: sum.keys + it.keys,
            expiring: sum.expiring + it.expiring,
            bytes: sum.bytes + it.bytes,
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct News<V = View> {
    /// The highest that the member has heard of.
    pub lineage: Lineage,
    /// The member hears nothing from the coordinators.
    pub is_cut_off: bool,
    /// `None` if nothing has changed, or the member has no map yet.
    pub view: Option<V>,
}

/// What a gateway knows of a cluster, and each of its event loops copies.
#[derive(Clone, Default)]
pub struct Outlook {
    pub view: View,
    /// There has been a view with every slot in it.
    pub is_ready: bool,
    pub is_cut_off: bool,
    pub endpoint: Option<SocketAddr>,
    pub users: ebb_protocol::users::Users,
    /// Gateways for which no member vouches, and which have failed a probe.
    pub unfit: BTreeSet<SocketAddr>,
    /// Those that have left the view stay, since a scan may go on there.
    pub with_side_ports: BTreeSet<SocketAddr>,
    /// This gateway is to be in no map.
    pub is_leaving: bool,
    pub clients: Arc<ClientTable>,
}

impl Outlook {
    pub fn hear(&mut self, news: News) {
        self.is_cut_off = news.is_cut_off;
        if let Some(view) = news.view {
            self.is_ready = self.is_ready || view.is_whole();
            for member in &view.members {
                match member.gateway {
                    Presence::At(it) if it.has_side_ports => self.with_side_ports.insert(it.main),
                    Presence::At(it) => self.with_side_ports.remove(&it.main),
                    Presence::Unknown | Presence::Absent => continue,
                };
            }
            self.view = view;
        }
    }

    pub fn homes(&self, myself: SocketAddr) -> Homes {
        let members = if self.clients.is_open() { &self.view.members[..] } else { &[] };
        let live = || members.iter().filter_map(|it| Some((it, self.live_gateway(it, myself)?)));
        let staying =
            BTreeSet::from_iter(live().filter(|(it, _)| !it.is_leaving).map(|(_, gateway)| gateway));
        let by_member = live().filter(|(_, gateway)| staying.contains(gateway));
        let by_member = by_member.map(|(it, gateway)| {
            (it.id, Candidate { member: it.id, gateway, zone: it.zone, is_leaving: false })
        });
        let gateways = Gateways { hashed: self.ranking(myself), by_member: by_member.collect() };
        Homes { gateways, table: self.clients.clone() }
    }

    /// The gateways of the oldest members of each zone, whose hosts a shrink keeps. A member keeps its place while its
    /// gateway is away, so that only that gateway's clients move. The next members come in only if that leaves no standby.
    pub fn ranking(&self, myself: SocketAddr) -> Ranking {
        self.rank(|member| self.live_gateway(member, myself))
    }

    /// The same for notes of watches. A failed probe counts only if the coordinators have that member down too. Otherwise a
    /// gateway that is cut off would choose its quorums from its own side.
    pub fn holders(&self, myself: SocketAddr) -> Ranking {
        self.rank(|member| match member.is_up {
            true => member.gateway.address().filter(|it| *it != myself || !self.is_leaving),
            false => self.live_gateway(member, myself),
        })
    }

    fn rank(&self, gateway_of: impl Fn(&MemberView) -> Option<SocketAddr>) -> Ranking {
        let leaving = Vec::from_iter(self.view.members.iter().filter(|it| it.is_leaving));
        let candidate = |it: &&MemberView| {
            let gateway = gateway_of(it)?;
            Some(Candidate { member: it.id, gateway, zone: it.zone, is_leaving: it.is_leaving })
        };
        let mut candidates: Vec<Candidate> = Vec::new();
        for members in self.view.by_seniority().chunks(CLIENT_GATEWAYS).chain([&leaving[..]]) {
            if candidates.iter().all(|it| it.gateway == candidates[0].gateway) {
                candidates.extend(members.iter().filter_map(candidate));
            }
        }
        Ranking { candidates, endpoint: self.endpoint }
    }

    /// Whether any client's map may name this gateway.
    pub fn sends_clients_to(&self, homes: &Homes, gateway: SocketAddr) -> bool {
        let placed =
            self.clients.places.values().flat_map(|it| [it.gateway, it.standby, it.former]).flatten();
        let placed = placed.filter_map(|member| self.view.member(member)?.gateway.address());
        homes.gateways.hashed.candidates.iter().map(|it| it.gateway).chain(placed).any(|it| it == gateway)
    }

    /// All from which a client can start.
    pub fn gateways(&self, myself: SocketAddr) -> BTreeSet<SocketAddr> {
        self.view.members.iter().filter_map(|member| self.live_gateway(member, myself)).collect()
    }

    fn live_gateway(&self, member: &MemberView, myself: SocketAddr) -> Option<SocketAddr> {
        let gateway = member.gateway.address()?;
        let is_out = self.unfit.contains(&gateway) || gateway == myself && self.is_leaving;
        (!is_out).then_some(gateway)
    }
}

/// The latest that a gateway has heard, by which it judges news.
#[derive(Default)]
pub struct Latest {
    lineage: Lineage,
    pub view: View,
}

impl Latest {
    /// Returns what to act on. A member of an earlier lineage counts as cut off, and its view as nothing.
    pub fn take_in(&mut self, mut news: News) -> News {
        if news.lineage < self.lineage {
            return News { lineage: self.lineage, is_cut_off: true, view: None };
        }
        if std::mem::replace(&mut self.lineage, news.lineage) == news.lineage {
            news.view.take_if(|view| news.is_cut_off && view.version < self.view.version);
        } else if news.view.is_none() && !self.view.primaries.is_empty() {
            // The primaries that it knew may still serve, and be out of date.
            news.view = Some(View { primaries: vec![None; self.view.primaries.len()], ..self.view.clone() });
        }
        if let Some(view) = &mut news.view {
            // A member that has just started knows of no gateway, which is no news of them.
            for member in view.members.iter_mut().filter(|member| member.gateway == Presence::Unknown) {
                member.gateway = self.view.member(member.id).map_or(Presence::Unknown, |known| known.gateway);
            }
            self.view.clone_from(view);
        }
        news
    }
}

/// A member's copy of the map. It directs requests, and decides nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub version: u64,
    pub sharding: Sharding,
    /// By the shards' ids.
    pub primaries: Vec<Option<MemberId>>,
    /// In the order of their ids.
    pub members: Vec<MemberView>,
}

/// How a view differs from the one before it on a connection. The first is told from an empty one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ViewChanges {
    version: u64,
    sharding: Sharding,
    /// Of runs of shards, each with its first.
    primaries: Vec<(u16, Vec<Option<MemberId>>)>,
    members: Vec<MemberView>,
    forgotten: BTreeSet<MemberId>,
}

impl ViewChanges {
    /// Says that the member takes [`Question::Post`]. It forgets an id that no member has, which does nothing in any release.
    pub fn offering_post(mut self) -> Self {
        self.forgotten.insert(ebb_net::GATEWAY);
        self
    }

    pub(super) fn offers_post(&self) -> bool {
        self.forgotten.contains(&ebb_net::GATEWAY)
    }
}

impl View {
    /// The members that carry local gateways' letters, with their addresses. They are the oldest that are up.
    pub(super) fn post_offices(&self) -> Vec<(MemberId, Option<SocketAddr>)> {
        let mut all = self.by_seniority();
        all.extend(self.members.iter().filter(|it| it.is_leaving));
        all.sort_by_key(|it| !it.is_up);
        all.into_iter().take(POST_OFFICES).map(|it| (it.id, it.address)).collect()
    }

    /// The members that are some shard's primary.
    pub fn leaders(&self) -> BTreeSet<MemberId> {
        self.primaries.iter().flatten().copied().collect()
    }

    pub(super) fn member(&self, id: MemberId) -> Option<&MemberView> {
        self.members.get(self.members.binary_search_by_key(&id, |member| member.id).ok()?)
    }

    /// Becomes `next`, and returns what that has changed.
    pub fn advance_to(&mut self, next: View) -> ViewChanges {
        let old = std::mem::replace(self, next);
        let has_changed = |shard: &usize| old.primaries.get(*shard) != self.primaries.get(*shard);
        let shards = Vec::from_iter((0..self.primaries.len()).filter(has_changed));
        let runs = shards.chunk_by(|before, shard| before + 1 == *shard);
        ViewChanges {
            version: self.version,
            sharding: self.sharding,
            primaries: runs
                .map(|run| (run[0] as u16, self.primaries[run[0]..][..run.len()].into()))
                .collect(),
            members: self.members.iter().filter(|it| old.member(it.id) != Some(it)).copied().collect(),
            forgotten: old.members.iter().map(|it| it.id).filter(|id| self.member(*id).is_none()).collect(),
        }
    }

    /// Takes in a connection's news, and returns it with the whole view.
    pub fn follow(&mut self, News { lineage, is_cut_off, view }: News<ViewChanges>) -> News {
        let Some(ViewChanges { version, sharding, primaries, members, forgotten }) = view else {
            return News { lineage, is_cut_off, view: None };
        };
        (self.version, self.sharding) = (version, sharding);
        self.primaries.resize(sharding.count(), None);
        for (first, run) in primaries {
            self.primaries.iter_mut().skip(first.into()).zip(run).for_each(|(known, new)| *known = new);
        }
        self.members.retain(|member| !forgotten.contains(&member.id));
        for member in members {
            match self.members.binary_search_by_key(&member.id, |known| known.id) {
                Ok(place) => self.members[place] = member,
                Err(place) => self.members.insert(place, member),
            }
        }
        News { lineage, is_cut_off, view: Some(self.clone()) }
    }

    /// The members that aren't leaving: the oldest of each zone, then the second oldest of each, and so on.
    pub fn by_seniority(&self) -> Vec<&MemberView> {
        let mut staying = Vec::from_iter(self.members.iter().filter(|member| !member.is_leaving));
        staying.sort_by_key(|member| (member.zone, member.id));
        let zones = staying.chunk_by(|one, other| one.zone == other.zone);
        let mut placed = Vec::from_iter(zones.flat_map(|zone| zone.iter().copied().enumerate()));
        placed.sort_by_key(|&(place, member)| (member.zone.is_none(), place, member.id));
        placed.into_iter().map(|(_, member)| member).collect()
    }

    /// Whether each shard has a primary, which has said where its gateway is unless it is down.
    fn is_whole(&self) -> bool {
        let known = self.members.iter().filter(|member| !member.is_up || member.gateway != Presence::Unknown);
        let known = BTreeSet::from_iter(known.map(|member| Some(member.id)));
        !self.primaries.is_empty() && self.primaries.iter().all(|primary| known.contains(primary))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberView {
    pub id: MemberId,
    pub address: Option<SocketAddr>,
    /// Only good for comparing with those of the same view. `None` if it has never started, or is gone.
    pub zone: Option<u32>,
    pub is_up: bool,
    pub is_leaving: bool,
    pub gateway: Presence,
}

/// What a member has said of its host's gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presence {
    Unknown,
    Absent,
    At(GatewayAddress),
}

impl Presence {
    pub fn address(self) -> Option<SocketAddr> {
        if let Self::At(gateway) = self { Some(gateway.main) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_rebuilds_each_view_from_changes_whose_size_is_their_own() {
        let view = |shards, members: std::ops::Range<u32>| {
            let member = |id| MemberView {
                id,
                address: None,
                zone: None,
                is_up: true,
                is_leaving: false,
                gateway: Presence::Absent,
            };
            let ids = members.map(MemberId);
            let primaries = ids.clone().map(Some).cycle().take(shards).collect();
            View {
                version: 1,
                sharding: Sharding::even(shards),
                primaries,
                members: ids.map(member).collect(),
            }
        };
        let (mut sent, mut received) = (View::default(), View::default());
        let mut bytes_to_send = |next: &View| {
            let news = News { lineage: 0, is_cut_off: false, view: Some(sent.advance_to(next.clone())) };
            let mut bytes = Vec::new();
            ebb_net::frame::encode(&news, &mut bytes).unwrap();
            assert_eq!(received.follow(news).view.as_ref(), Some(next));
            bytes.len()
        };
        let mut large = view(8192, 1..1000);
        [view(64, 5..20), view(128, 1..9), large.clone()].iter().for_each(|it| _ = bytes_to_send(it));
        (large.members[7].is_up, large.primaries[7], large.primaries[8191]) =
            (false, None, Some(MemberId(1)));
        assert!(bytes_to_send(&large) < 64);
        bytes_to_send(&view(16, 990..1010));
    }

    #[test]
    fn a_failed_probe_ends_a_holder_only_if_its_member_is_down() {
        let gateway = |id: u32| SocketAddr::from(([10, 0, 0, id as u8], 1));
        let member = |id| MemberView {
            id: MemberId(id),
            address: None,
            zone: Some(id),
            is_up: id != 3,
            is_leaving: false,
            gateway: Presence::At(GatewayAddress { main: gateway(id), has_side_ports: false }),
        };
        let view = View { members: (1..=3).map(member).collect(), ..View::default() };
        let outlook = Outlook { view, unfit: (1..=3).map(gateway).collect(), ..Outlook::default() };
        assert_eq!(outlook.ranking(gateway(9)).candidates, []);
        assert!(outlook.holders(gateway(9)).candidates.iter().map(|it| it.gateway).eq([1, 2].map(gateway)));
    }

    #[test]
    fn once_a_lineage_is_heard_of_no_earlier_primary_is_used() {
        let led_by = |member| View { primaries: vec![Some(MemberId(member))], ..View::default() };
        let mut latest = Latest::default();
        let mut hear = |lineage, view| {
            let news = latest.take_in(News { lineage, is_cut_off: false, view });
            (news.is_cut_off, news.view.map(|view| view.primaries[0]))
        };
        assert_eq!(hear(0, Some(led_by(1))), (false, Some(Some(MemberId(1)))));
        assert_eq!(hear(7, None), (false, Some(None)));
        assert_eq!(hear(7, Some(led_by(2))), (false, Some(Some(MemberId(2)))));
        assert_eq!(hear(0, Some(led_by(1))), (true, None));
    }
}
