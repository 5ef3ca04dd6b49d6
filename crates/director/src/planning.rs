//! Runs placement when the members that can hold data have changed, and commits the new homes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::admin::{MemberSpec, Preview, Standing};
use ebb_protocol::capacity::{DiskSpace, Limit, Purpose};
use ebb_protocol::{COPIES, MemberId, Time};

use crate::balancing::Balancing;
use crate::command::Step;
use crate::copies::Copies;
use crate::facts::View;
use crate::health::grace;
use crate::placement::{Goals, Item, Placed, Reassignment, Rebalance, Site, Slot, Tie, base_weight, place};
use crate::proposer::Proposer;
use crate::room::Rooms;
use crate::scramble;
use crate::situation::Situation;

/// How often to look for what no event announces, such as room on a disk.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// Shards grow unevenly. Their homes are reviewed once one has changed by this much, or by a quarter.
const NOTABLE_GROWTH_BYTES: u64 = 32 << 20;
/// What a request costs a gateway, in parts of what it costs its primary.
const COST_AT_A_GATEWAY: f64 = 0.3;
const REVIEW_INTERVAL: Duration = Duration::from_secs(30);

/// How long planned epoch changes wait for a leader that is about to step down.
const WAIT_FOR_NEXT_LEADER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Planning {
    /// Since when this leader has been leaving, or outside the wanted voters.
    outgoing_since: Option<Time>,
    /// Whether the members may have changed since the homes were last checked against them.
    is_stale: bool,
    in_flight: bool,
    /// Whether the latest plan found no place for some replica.
    left_some_unplaced: bool,
    /// Whether the committed plan leaves some member short until the repairs are over.
    is_provisional: bool,
    reviewed_at: Time,
    balancing: Balancing,
    planned_at: Time,
    /// Each shard's size at that time.
    planned_bytes: Vec<u64>,
    /// Levelling waits until then, so that neither the leavers' proofs nor the end of their operation waits for it.
    level_from: Time,
}

/// Marks a plan that must be made again after its repairs, in a way that a new leader sees too.
fn provisional(basis: u64) -> u64 {
    !basis
}

/// All that placement goes by.
#[derive(Clone, Copy)]
pub(crate) struct Planner<'a> {
    pub view: View<'a>,
    pub rooms: &'a Rooms,
    pub copies: &'a Copies,
}

impl Planning {
    /// The members may have changed, so the homes are to be checked against them.
    pub fn note_change(&mut self) {
        self.is_stale = true;
    }

    pub fn note_applied(&mut self) {
        self.in_flight = false;
    }

    /// Copies have changed their receivers, so the members' balance is to be checked once the moves are over.
    pub fn note_reassignment(&mut self) {
        self.planned_bytes.clear();
    }

    pub fn left_some_unplaced(&self) -> bool {
        self.left_some_unplaced
    }

    pub fn has_more_to_plan(&self) -> bool {
        self.is_outdated() || self.is_provisional
    }

    pub fn is_outdated(&self) -> bool {
        self.is_stale || self.in_flight
    }

    /// A change of primary holds requests until it is activated, so one that meets a change of leader holds them
    /// for that too. A shrink that removes the leader would start both at once.
    pub fn awaits_next_leader(&mut self, view: View) -> bool {
        let is_outgoing = view.roster.is(view.leader, |leader| leader.is_leaving())
            || view.map.voter_target().is_some_and(|voters| !voters.contains(&view.leader));
        self.outgoing_since = is_outgoing.then(|| self.outgoing_since.unwrap_or(view.now));
        self.outgoing_since.is_some_and(|since| view.now < since + WAIT_FOR_NEXT_LEADER)
    }

    /// Called often, and cheap unless there is a reason to plan.
    pub fn review(&mut self, planner: Planner, proposer: &mut Proposer) {
        let view = planner.view;
        let periodic = view.now >= self.reviewed_at + RETRY_INTERVAL;
        // Sizes and holdings are known only once the members have registered.
        let blind = view.roster.registration_deadline().is_some();
        if view.map.shards.is_empty() {
            self.is_stale = false;
        }
        if view.map.shards.is_empty() || blind || self.in_flight || !(self.is_stale || periodic) {
            return;
        }
        self.reviewed_at = view.now;
        let held = view.holds_moves();
        let candidates = planner.present_candidates();
        let basis = candidates.fingerprint(u64::from(held) + u64::from(view.map.policy.paused));
        self.is_provisional = view.map.plan_basis == provisional(basis);
        let is_current = basis == view.map.plan_basis || self.is_provisional && planner.is_repairing();
        let stale = !is_current || self.has_stranded_home(planner, &candidates);
        if stale || self.is_time_to_retry(planner) {
            let rebalance = match (held, stale) {
                (true, _) => Rebalance::Never,
                (false, true) => Rebalance::IfUneven,
                (false, false) => Rebalance::IfFarFromEven,
            };
            self.plan(planner, &candidates, basis, rebalance, proposer);
        }
        if !self.in_flight
            && let Some(homes) = self.balancing.review(planner, &candidates, self.left_some_unplaced)
        {
            self.propose_homes(planner, &candidates, view.map.plan_basis, homes, proposer);
        }
        self.is_stale = false;
    }

    pub fn awaits_recount(&self, view: View) -> bool {
        self.balancing.awaits_recount(view)
    }

    /// A stand-in may have been adopted, or a member retired, under a plan that was on its way. Or a leaver has lost
    /// its files since.
    fn has_stranded_home(&self, planner: Planner, candidates: &Candidates) -> bool {
        let view = planner.view;
        let stranded = |it: Situation| {
            let is_no_use =
                |member: &MemberId| !candidates.index.contains_key(member) || it.is_dead_end(*member);
            it.home.len() < COPIES || it.home.iter().any(is_no_use)
        };
        view.now >= self.planned_at + RETRY_INTERVAL
            && view.map.records().any(|record| stranded(view.situation(record.id)))
    }

    fn is_time_to_retry(&mut self, planner: Planner) -> bool {
        let view = planner.view;
        let age = view.now.saturating_sub(self.planned_at);
        let is_staying = |member| view.map.standing(member) == Some(Standing::Active);
        let lacks_room = !planner.copies.short_of_space().is_empty() || planner.rooms.tight().any(is_staying);
        if age >= RETRY_INTERVAL && lacks_room {
            return true;
        }
        if view.map.members.values().any(|member| member.standing == Standing::Excluded) {
            self.level_from = view.now + REVIEW_INTERVAL;
        }
        if age < REVIEW_INTERVAL || view.now < self.level_from || !view.unfinished.is_empty() {
            return false;
        }
        self.planned_at = view.now;
        self.planned_bytes.resize(view.map.shards.len(), 0);
        let mut sizes = view.shards.iter().zip(&self.planned_bytes);
        sizes.any(|(known, before)| known.bytes.abs_diff(*before) > NOTABLE_GROWTH_BYTES.max(before / 4))
    }

    fn plan(
        &mut self,
        planner: Planner,
        candidates: &Candidates,
        basis: u64,
        rebalance: Rebalance,
        proposer: &mut Proposer,
    ) {
        let view = planner.view;
        let Placed { homes: placed, awaits_repairs } = planner.run_placement(candidates, rebalance);
        let basis = if awaits_repairs { provisional(basis) } else { basis };
        self.is_provisional = awaits_repairs;
        self.left_some_unplaced = placed.iter().any(|sites| sites.len() < COPIES);
        self.planned_at = view.now;
        self.planned_bytes = view.shards.iter().map(|known| known.bytes).collect();
        self.propose_homes(planner, candidates, basis, placed, proposer);
    }

    pub fn propose_homes(
        &mut self,
        planner: Planner,
        candidates: &Candidates,
        basis: u64,
        placed: Vec<Vec<usize>>,
        proposer: &mut Proposer,
    ) {
        let view = planner.view;
        let changed = view.map.shards.iter().zip(placed).filter_map(|(shard, sites)| {
            let mut home: Vec<MemberId> = sites.into_iter().map(|site| candidates.members[site]).collect();
            planner.keep_unplaced(view.situation(shard.record.id), &mut home);
            let same = home.first() == shard.home.first()
                && home.len() == shard.home.len()
                && home.iter().all(|member| shard.home.contains(member));
            (!same).then_some((shard.record.id, home))
        });
        let homes: Vec<_> = changed.collect();
        if basis != view.map.plan_basis || !homes.is_empty() {
            tracing::info!(shards = homes.len(), "planned new homes");
            self.in_flight = true;
            proposer.push(Step::Plan { basis, calm_micros: planner.copies.traffic().calm_micros(), homes });
        }
    }
}

/// The members that may hold replicas, as placement is to see them.
#[derive(Default)]
pub(crate) struct Candidates {
    pub members: Vec<MemberId>,
    pub sites: Vec<Site>,
    pub index: BTreeMap<MemberId, usize>,
    zones: BTreeMap<String, usize>,
}

impl Candidates {
    fn add(&mut self, spec: &MemberSpec, takes: bool, disk: Option<DiskSpace>, rooms: &Rooms) {
        let next_zone = self.zones.len();
        let zone = *self.zones.entry(spec.zone.clone()).or_insert(next_zone);
        self.index.insert(spec.id, self.sites.len());
        self.members.push(spec.id);
        let repair_limit = rooms.volume_limit(spec.capacity_bytes, Purpose::Repair);
        self.sites.push(Site {
            zone,
            volume_size: spec.capacity_bytes,
            repair_limit,
            disk,
            takes,
            other_requests: 0,
        });
    }

    fn fingerprint(&self, seed: u64) -> u64 {
        let facts = self.members.iter().zip(&self.sites);
        facts.flat_map(|(id, site)| [id.0.into(), site.volume_size, site.takes.into()]).fold(seed, scramble)
    }
}

impl Planner<'_> {
    /// The homes as they are, for a change that leaves most of them alone.
    pub fn as_planned<'c>(&self, candidates: &'c Candidates) -> Reassignment<'c> {
        Reassignment::new(&candidates.sites, self.planned_items(candidates))
    }

    pub fn planned_items(&self, candidates: &Candidates) -> Vec<Item> {
        let items = self.view.map.shards.iter().zip(self.view.shards).map(|(shard, known)| {
            let incumbents =
                Vec::from_iter(shard.home.iter().filter_map(|member| candidates.index.get(member).copied()));
            Item {
                bytes: known.bytes,
                base_weight: base_weight(self.view.map.sharding(), shard.record.id),
                requests: self.view.demand.of(shard.record.id),
                cost: self.view.demand.cost_of(shard.record.id),
                slots: incumbents.iter().map(|&site| Slot { site, tie: Tie::Planned }).collect(),
                incumbents,
                ..Item::default()
            }
        });
        items.collect()
    }

    fn is_repairing(&self) -> bool {
        let mut unfinished = self.view.unfinished.iter().map(|shard| self.view.situation(*shard));
        unfinished.any(|it| (1..COPIES).contains(&it.live_copies()) && it.owed().next().is_some())
    }

    /// A replica that has nowhere to go stays where it is, or was.
    fn keep_unplaced(&self, situation: Situation, home: &mut Vec<MemberId>) {
        let mut former = situation.record.former.clone();
        former.retain(|member| !situation.is_dead_end(*member));
        former.sort_by_key(|member| !situation.home.contains(member));
        for member in situation.full_replicas().chain(former) {
            let zone = |member: MemberId| self.view.roster.get(member).map(|member| member.zone);
            if home.len() < COPIES && home.iter().all(|other| zone(*other) != zone(member)) {
                home.push(member);
            }
        }
    }

    pub fn present_candidates(&self) -> Candidates {
        let held = self.view.holds_moves();
        self.candidates(|member| {
            self.view.health.must_be_emptied(member, || {
                grace(self.view.settings.repair_grace, self.view.bytes_on(member))
            }) || (!held && self.view.map.standing(member) != Some(Standing::Active))
        })
    }

    fn candidates(&self, must_empty: impl Fn(MemberId) -> bool) -> Candidates {
        let mut candidates = Candidates::default();
        let creating = self.view.map.epoch_floor == 0
            && self.view.map.shards.first().is_some_and(|shard| shard.home.is_empty());
        for (&id, member) in &self.view.map.members {
            let presence = &self.view.roster.members[&id];
            if must_empty(id) || member.standing == Standing::Retired || (member.lost && !presence.resting) {
                continue;
            }
            let works = member.start.is_some() && !member.lost && !self.copies.transfers().is_barred(id);
            // New shards need a home even on full disks.
            let disk = presence.disk.filter(|disk| !creating || disk.room(Limit::Move) > 0);
            candidates.add(
                &member.spec,
                member.standing == Standing::Active && (creating || works),
                disk,
                self.rooms,
            );
        }
        self.add_gateways(&mut candidates);
        candidates
    }

    /// A host's members share its gateway's work. Where all are on one machine, moving a primary would relieve nothing.
    fn add_gateways(&self, candidates: &mut Candidates) {
        let (view, mut on_host) = (self.view, BTreeMap::<_, f64>::new());
        let machines =
            BTreeSet::from_iter(candidates.members.iter().filter_map(|it| Copies::machine_of(view, *it)));
        if machines.len() <= 1 {
            return;
        }
        let host = |member: &MemberId| view.roster.members[member].host;
        candidates.members.iter().for_each(|member| *on_host.entry(host(member)).or_default() += 1.0);
        for (member, site) in candidates.members.iter().zip(&mut candidates.sites) {
            let requests = view.gateway_rate(*member) as f64 * view.demand.seconds(view.now);
            site.other_requests = (requests * COST_AT_A_GATEWAY / on_host[&host(member)]) as u64;
        }
    }

    fn run_placement(&self, candidates: &Candidates, rebalance: Rebalance) -> Placed {
        let items =
            self.view.map.records().map(|record| self.item(self.view.situation(record.id), candidates));
        let goals = Goals { scatter_width: self.view.settings.scatter_width, rebalance };
        place(&candidates.sites, items.collect(), goals)
    }

    /// Starts from where the data really is, so that a move that hasn't begun is forgotten.
    fn item(&self, situation: Situation, candidates: &Candidates) -> Item {
        let Situation { map, record, home, .. } = situation;
        let at_home =
            |test: &dyn Fn(MemberId) -> bool| home.iter().copied().filter(|it| test(*it)).collect::<Vec<_>>();
        // One without disk may keep up as a learner, but joins no epoch, so its replica is rebuilt elsewhere.
        let works = |member| {
            !self.copies.transfers().is_barred(member) && !situation.roster.is(member, |it| it.is_out_of_disk)
        };
        let under_way = |member| record.names(member) || record.former.contains(&member);
        let returning = record.former.iter().copied().filter(|it| situation.is_returning(*it) && works(*it));

        let claims = [
            (Tie::Held, at_home(&|member| situation.is_full_replica(member))),
            (Tie::Pinned, returning.filter(|_| situation.live_copies() < COPIES).collect()),
            (
                Tie::Pinned,
                at_home(&|member| under_way(member) && works(member) && !situation.is_dead_end(member)),
            ),
            (Tie::Held, situation.full_replicas().collect()),
        ];
        let mut slots: Vec<Slot> = Vec::new();
        for (tie, members) in claims {
            for &site in members.iter().filter_map(|member| candidates.index.get(member)) {
                let zone = |site: usize| candidates.sites[site].zone;
                if slots.len() < COPIES && slots.iter().all(|slot| zone(slot.site) != zone(site)) {
                    slots.push(Slot { site, tie });
                }
            }
        }
        let primaries = home.first().into_iter().chain(situation.active().map(|epoch| &epoch.primary));
        let incumbents = primaries.filter_map(|member| candidates.index.get(member).copied()).collect();
        let needs_repair = record.active.is_some() && situation.live_copies() < COPIES;
        let live =
            situation.sources().filter_map(|member| candidates.zones.get(&map.members[&member].spec.zone));
        Item {
            bytes: situation.known.bytes,
            base_weight: base_weight(map.sharding(), record.id),
            requests: self.view.demand.of(record.id),
            cost: self.view.demand.cost_of(record.id),
            slots,
            needs_repair,
            live_zones: live.copied().collect(),
            incumbents,
            home: home.iter().filter_map(|member| candidates.index.get(member).copied()).collect(),
            origin: home.iter().fold(0, |sum, member| sum ^ scramble(0, member.0.into())),
        }
    }

    /// What placement would do if exactly these members were excluded, and those added.
    pub fn preview(&self, exclude: &BTreeSet<MemberId>, add: &[MemberSpec]) -> Preview {
        let mut candidates = self.candidates(|member| exclude.contains(&member));
        for (member, site) in candidates.members.iter().zip(&mut candidates.sites) {
            let member = &self.view.map.members[member];
            site.takes |= member.standing == Standing::Excluded || member.start.is_none();
        }
        for spec in add
            .iter()
            .filter(|spec| !self.view.map.members.contains_key(&spec.id) && !exclude.contains(&spec.id))
        {
            candidates.add(spec, true, None, self.rooms);
        }
        let bytes_after = candidates.members.iter().map(|member| (*member, 0)).collect();
        let mut preview = Preview { bytes_after, ..Preview::default() };
        let held = BTreeSet::from_iter(exclude.iter().flat_map(|leaver| self.view.map.shards_held(*leaver)));
        let mut unread = BTreeMap::new();
        for (record, sites) in
            self.view.map.records().zip(self.run_placement(&candidates, Rebalance::IfUneven).homes)
        {
            let situation = self.view.situation(record.id);
            let bytes = situation.known.bytes;
            preview.unplaced_bytes += (COPIES - sites.len()) as u64 * bytes;
            for site in sites {
                preview.bytes_after[site].1 += bytes;
                if held.contains(&record.id) {
                    *unread.entry(candidates.members[site]).or_default() += bytes;
                }
                if !situation.is_full_replica(candidates.members[site]) {
                    preview.bytes_to_move += bytes;
                }
            }
        }
        Preview { read_back: crate::read_back::preview(self.view, &unread), ..preview }
    }
}
