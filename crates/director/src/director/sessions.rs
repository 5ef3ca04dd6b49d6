//! Members' sessions, their heartbeats, and whether each is up.

use std::time::Duration;

use ebb_protocol::admin::Standing;
use ebb_protocol::control::{HEARTBEAT_INTERVAL, Heartbeat, Order, Registration, Report, ShardNews};
use ebb_protocol::guard::Guard;
use ebb_protocol::{MemberId, ShardId, Time, lineage};

use super::Director;
use crate::command::{Start, Step};
use crate::facts::Facts;
use crate::health::Health;
use crate::knowledge::Holder;
use crate::roster::{Liveness, Roster, Session};
use crate::sparing::Sparing;
use crate::{Action, ClusterMap, SessionId, health};

/// A process heard from this long after another claimed its place is the one that is alive.
const CONTEST: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);
/// Reports of overdue waits that come within this are judged together.
const OVERDUE_LOOK_GAP: Duration = Duration::from_millis(15);

/// A registration for a member that has a session already, under another boot. Boot ids have no order,
/// and only one process can hold a volume: whichever of the two falls silent is the old one.
pub(super) struct Contender {
    session: SessionId,
    since: Time,
    registration: Registration,
    /// What it has said of its gateway, which it says only once.
    gateway: Option<Report>,
}

impl Director {
    pub(super) fn on_report(
        &mut self,
        map: &ClusterMap,
        session: SessionId,
        member: MemberId,
        report: Report,
    ) {
        if let Report::Register(registration) = report {
            return self.on_register(map, session, member, registration);
        }
        if let Report::Gateway(_) = report
            && let Some(contender) = self.contenders.get_mut(&member).filter(|it| it.session == session)
        {
            contender.gateway = Some(report);
            return;
        }
        let current = self.facts.roster.get_mut(member).and_then(|member| member.session.as_mut());
        let Some(current) = current.filter(|current| current.id == session) else { return };
        current.heard_at = self.facts.now;
        if self.contenders.get(&member).is_some_and(|contender| self.facts.now >= contender.since + CONTEST) {
            self.dismiss_contender(member);
        }
        match report {
            Report::Heartbeat(heartbeat) => self.on_heartbeat(map, member, heartbeat),
            Report::Gateway(address) => {
                self.facts.gateways.note_presence(member, address.is_some());
                self.publisher.note_gateway(member, address)
            }
            Report::Clients(news) => self.on_client_news(member, news),
            Report::Costs(costs) => self.facts.demand.note_costs(&costs),
            Report::Copies(reports) => self.copies.note_reports(member, reports),
            Report::Overdue(waits) => {
                self.facts.health.note_overdue(self.facts.now, member, waits);
                self.look_at_overdue.get_or_insert(self.facts.now + OVERDUE_LOOK_GAP);
            }
            Report::VersionNoted(version) => {
                if let Some(session) = self.facts.roster.get_mut(member).and_then(|it| it.session.as_mut()) {
                    session.noted = session.noted.max(version);
                }
            }
            Report::Unreachable(members) => {
                self.facts.health.note_unreachable(self.facts.now, &self.facts.roster, member, members);
            }
            Report::Pong(pong) => self.pings.on_pong(member, session, pong),
            // All other news is repeated.
            Report::Shard { shard, epoch, news }
                if (self.facts.roster.is_up(member) || matches!(news, ShardNews::Installed { .. }))
                    && self.exists(shard) =>
            {
                if let ShardNews::Prepared { full, .. } = &news {
                    self.facts.health.note_answers(member, full.iter().copied());
                }
                self.on_news(map, member, shard, epoch, news);
                self.dirty.insert(shard);
            }
            _ => {}
        }
    }

    fn exists(&self, shard: ShardId) -> bool {
        usize::from(shard.0) < self.facts.shards.len()
    }

    fn on_register(
        &mut self,
        map: &ClusterMap,
        session: SessionId,
        member: MemberId,
        registration: Registration,
    ) {
        let holding = registration.holdings.iter().find(|it| map.has_lost_track_of(member, it));
        let commit = registration.commits.iter().find(|(shard, it)| map.has_lost_epoch(*shard, it.epoch));
        let is_newer =
            holding.is_some() || commit.is_some() || self.has_heard_of_lost_commits(map, &registration);
        if is_newer && Guard::OldMapIsNoticed.holds() {
            tracing::error!(%member, ?holding, ?commit, "the coordinators' logs are old copies, so every shard waits");
            self.proposer.push(Step::Disown);
            self.facts.roster.note_registration(self.facts.now, true);
            return self.refuse(session, "the map is older than this member's disk".into());
        }
        if let Some(holding) = registration.holdings.iter().find(|it| map.is_unheard_of(it.last.epoch)) {
            self.proposer.push(Step::HeardOf(lineage::count_of(holding.last.epoch)));
            self.facts.roster.note_registration(self.facts.now, true);
            return self.refuse(session, "the map is taking in a recovery that it never knew of".into());
        }
        if map.is_refuted_by(&registration) {
            tracing::error!(%member, "the coordinators restarted from an old log, so every shard waits");
            self.proposer.push(Step::Disown);
            return self.refuse(session, "the map is older than this member's disk".into());
        }
        let Some(presence) = self.facts.roster.get(member).filter(|_| registration.member == member) else {
            let why =
                if map.forgotten.contains(&member) { "was removed for good" } else { "is not admitted" };
            return self.refuse(session, format!("member {member} {why}"));
        };
        // Only a forced restart of the quorum loses splits. Without them, half of a shard would pass for all of it.
        let count = registration.sharding.count();
        if count > map.shards.len() && Guard::SplitsAreRecovered.holds() {
            self.proposer.push(Step::Split { count: count as u32 });
            self.facts.roster.note_registration(self.facts.now, true);
            return self.refuse(session, "the map is taking in splits that it had lost".into());
        }
        if self.is_needlessly_relayed(map, session, member) {
            return self.refuse(session, "others can take the place of a member that is out of reach".into());
        }
        match &presence.session {
            Some(current) if current.start.boot != registration.boot && presence.is_heard(self.facts.now) => {
                self.dismiss_contender(member);
                self.sessions.insert(session, member);
                self.contenders.insert(
                    member,
                    Contender { session, since: self.facts.now, registration, gateway: None },
                );
            }
            Some(current) if current.id > session && current.start.boot == registration.boot => {
                self.refuse(session, "a newer session is open".into());
            }
            _ => self.open_session(map, session, registration),
        }
    }

    /// Whether an earlier leader sent it a map that this one never had. What is committed since says nothing of that,
    /// though it raises the version. A leap past the version shows that the loss is known.
    fn has_heard_of_lost_commits(&self, map: &ClusterMap, registration: &Registration) -> bool {
        self.inherited_version
            .is_some_and(|inherited| registration.map_version > inherited.max(map.epoch_floor))
            && !self.met.contains(&registration.member)
            && !map.has_unrecovered_shards()
    }

    fn refuse(&mut self, session: SessionId, reason: String) {
        self.sessions.remove(&session);
        self.relays.remove(&session);
        self.actions.push(Action::Close { session, reason });
    }

    fn dismiss_contender(&mut self, member: MemberId) {
        if let Some(contender) = self.contenders.remove(&member) {
            self.refuse(contender.session, format!("another process is running as member {member}"));
        }
    }

    /// Lets in each contender whose rival has gone, or gone quiet.
    pub(super) fn settle_contests(&mut self, map: &ClusterMap) {
        let has_won = |member: &MemberId, _: &mut Contender| {
            !self.facts.roster.is(*member, |it| it.is_heard(self.facts.now))
        };
        for (member, contender) in self.contenders.extract_if(.., has_won).collect::<Vec<_>>() {
            self.on_register(map, contender.session, member, contender.registration);
            if let Some(report) = contender.gateway {
                self.on_report(map, contender.session, member, report);
            }
        }
    }

    fn open_session(&mut self, map: &ClusterMap, id: SessionId, registration: Registration) {
        let epochs = registration.commits.iter().map(|(_, committed)| committed.epoch);
        self.newest_commit = epochs.fold(self.newest_commit, Ord::max);
        map.step_for_proposals_held(&registration).into_iter().for_each(|step| self.proposer.push(step));
        let Registration { member, boot, disk, address, config, holdings, sharding, sidelined, .. } =
            registration;
        self.met.insert(member);
        map.step_for_return(member, &holdings, sharding)
            .into_iter()
            .for_each(|step| self.proposer.push(step));
        if map.switched_off.contains(&member) {
            let is_away = |other: &MemberId| !self.met.contains(other) && map.may_vote(*other);
            self.facts.roster.last_return = map.switched_off.iter().any(is_away).then_some(self.facts.now);
        }
        let (start, committed) = (Start { boot, disk, address }, &map.members[&member]);
        let restarted = committed.start.is_none_or(|committed| committed.boot != boot);
        self.hearing.is_needed |= restarted;
        let session = Session {
            id,
            start,
            config,
            heard_at: self.facts.now,
            answered: None,
            read_back: Default::default(),
            copied_bytes: 0,
            weights: 0,
            asked_to_note: 0,
            noted: 0,
        };
        let Some(presence) = self.facts.roster.get_mut(member) else { return };
        let (replaced, was_up) = (presence.session.replace(session), presence.is_up());
        for shard in presence.shards.clone() {
            let known = self.facts.known_mut(shard);
            known.holders.remove(&member);
            if restarted {
                known.forget_process(member);
            }
        }
        if let Some(replaced) = replaced.filter(|replaced| replaced.id != id) {
            self.refuse(replaced.id, "a newer session is open".into());
        }
        for holding in holdings.iter().filter(|holding| usize::from(holding.shard.0) < map.shards.len()) {
            // It has yet to hear of the splits that made these.
            let descendants = map.sharding().descendants(holding.shard, sharding.count());
            let shards = Vec::from_iter(descendants.chain([holding.shard]));
            for &shard in &shards {
                self.facts.watch(member, shard);
                if map.is_unrecovered(shard)
                    && holding.last.epoch > self.facts.view(map).situation(shard).ended_below()
                {
                    self.publisher.note_record(shard);
                }
                let holder = Holder { full: holding.full, last: holding.last, ..Holder::default() };
                let known = self.facts.known_mut(shard);
                known.holders.insert(member, holder);
                if holding.full {
                    known.damaged.remove(&member);
                }
                self.note_size(map, member, shard, holding.bytes / shards.len() as u64);
            }
        }
        self.sessions.insert(id, member);
        // Before it hears of any copy: one that it resumes would run with no cap, or in a pause, until the next sweep.
        let pace = self.copies.note_session(member, restarted, &map.policy);
        self.actions.extend(pace.map(|pace| Action::Send { session: id, order: Order::Pace(pace) }));
        self.facts.roster.note_registration(self.facts.now, restarted);
        self.facts.health.note_registration(self.facts.now, member, sidelined, restarted);
        if self.facts.health.record(member) != sidelined {
            self.send_verdict(member);
        }
        if map.is_registered(member, start) {
            return self.come_up(map, member);
        }
        if was_up {
            self.set_liveness(member, Liveness::Expected);
        }
        match map.unconfirmed {
            Some(_) => _ = self.held_registrations.insert(member),
            None => self.proposer.push(Step::Register { member, start }),
        }
    }

    /// Registrations confirm a resumed map, so none is committed until every disk that could refute it has been seen.
    pub(super) fn release_registrations(&mut self, map: &ClusterMap) {
        if !self.held_registrations.is_empty() && map.unheard_witnesses().all(|it| self.met.contains(&it)) {
            for member in std::mem::take(&mut self.held_registrations) {
                if let Some(session) = self.facts.roster.get(member).and_then(|it| it.session.as_ref()) {
                    self.proposer.push(Step::Register { member, start: session.start });
                }
            }
        }
    }

    /// Follows the map: a member is up while its session's boot is the committed one.
    fn match_session(&mut self, map: &ClusterMap, member: MemberId) {
        let Some(presence) = self.facts.roster.get(member) else { return };
        let Some(start) = presence.session.as_ref().map(|session| session.start) else { return };
        let committed = &map.members[&member];
        if map.is_registered(member, start) {
            if !presence.is_up() {
                self.come_up(map, member);
            }
        } else if presence.is_up() {
            // A step proposed before this session opened has overwritten what it registered.
            self.proposer.push(Step::Register { member, start });
            if committed.start != Some(start) {
                self.set_liveness(member, Liveness::Expected);
            }
        }
    }

    fn come_up(&mut self, map: &ClusterMap, member: MemberId) {
        self.set_liveness(member, Liveness::Up);
        self.send_client_table(map, member);
        self.publisher.note_newcomer(member);
    }

    pub(super) fn on_session_closed(&mut self, session: SessionId) {
        self.relays.remove(&session);
        let Some(member) = self.sessions.remove(&session) else { return };
        if self.contenders.get(&member).is_some_and(|contender| contender.session == session) {
            self.contenders.remove(&member);
        } else if let Some(presence) = self.facts.roster.get_mut(member) {
            presence.session = None;
            tracing::info!(%member, "a member is down");
            self.set_liveness(member, Liveness::Down);
        }
    }

    pub(super) fn end_session(&mut self, member: MemberId, reason: &str) {
        if let Some(session) =
            self.facts.roster.get(member).and_then(|it| it.session.as_ref()).map(|it| it.id)
        {
            tracing::info!(%member, reason, "closing a session");
            self.on_session_closed(session);
            self.refuse(session, reason.into());
        }
    }

    fn on_heartbeat(&mut self, map: &ClusterMap, member: MemberId, heartbeat: Heartbeat) {
        self.hearing.heard.insert(member);
        self.facts.starvation.note_load(member, heartbeat.waits.load);
        self.facts.health.note_heartbeat(self.facts.now, &self.facts.roster, member, heartbeat.waits);
        let Some(presence) = self.facts.roster.get_mut(member) else { return };
        presence.clock_jump = heartbeat.clock_jump;
        if presence.disk.replace(heartbeat.disk).is_none() {
            self.copies.look_again();
        }
        let Some(session) = &mut presence.session else { return };
        let copied = heartbeat.copied_bytes.saturating_sub(session.copied_bytes);
        (session.copied_bytes, session.weights) = (heartbeat.copied_bytes, heartbeat.weights);
        session.read_back = heartbeat.read_back;
        let earlier = session.answered.replace(heartbeat.answered);
        self.copies.note_heartbeat(
            member,
            heartbeat.pace_percent,
            copied,
            earlier.map(|earlier| (earlier, heartbeat.answered)),
        );
        if copied > 0 {
            self.proposer.note_copied(member, session.start.boot, heartbeat.copied_bytes);
        }
        for &(shard, committed) in
            heartbeat.commits.iter().filter(|it| map.is_later_commit(it.0, it.1.position))
        {
            self.proposer.note_commit(shard, committed);
        }
        self.facts.demand.note(self.facts.now, &heartbeat.requests);
        for size in heartbeat.sizes.iter().filter(|size| map.sharding().depth(size.shard) == Some(size.depth))
        {
            if self.facts.known(size.shard).watchers.contains(&member) {
                self.facts.known_mut(size.shard).holders.entry(member).or_default().backlog_bytes =
                    size.backlog_bytes;
                self.note_size(map, member, size.shard, size.bytes);
            } else if map.shard(size.shard).record.is_settled()
                && self.facts.roster.is(member, |it| !it.is_leaving())
            {
                // It was released, but needs the latest record to free its copy. That releases it again.
                self.facts.watch(member, size.shard);
                self.publisher.note_record(size.shard);
            }
        }
    }

    /// The primary's word is taken. Another holder's is better than none.
    fn note_size(&mut self, map: &ClusterMap, member: MemberId, shard: ShardId, bytes: u64) {
        let leads =
            map.shard(shard).record.active.as_ref().is_some_and(|active| active.epoch.primary == member);
        let known = self.facts.known_mut(shard);
        if leads || known.bytes == 0 {
            known.bytes = bytes;
        }
    }

    pub(super) fn review_health(&mut self, map: &ClusterMap) {
        let Facts { now, roster, health, starvation, .. } = &mut self.facts;
        for member in [health.review(*now, roster), starvation.review(*now, roster)].concat() {
            self.dirty.extend(self.facts.roster.get(member).iter().flat_map(|member| &member.shards));
        }
        for (member, presence) in &mut self.facts.roster.members {
            presence.delay = self.facts.health.delay(*member);
        }
        self.remedy(map, |health, now, roster, sparing| health.remedies(now, roster, sparing));
    }

    /// Sidelines overdue members between sweeps, since writes are waiting.
    pub(super) fn review_overdue(&mut self, map: &ClusterMap) {
        if self.look_at_overdue.take_if(|at| self.facts.now >= *at).is_some() {
            self.remedy(map, |health, now, roster, sparing| health.sideline_overdue(now, roster, sparing));
        }
    }

    fn remedy(
        &mut self,
        map: &ClusterMap,
        decide: impl FnOnce(&Health, Time, &Roster, &Sparing) -> Vec<health::Change>,
    ) {
        // Until the members have registered, nobody knows who could be spared.
        if self.facts.roster.registration_deadline().is_some() {
            return;
        }
        let sparing = Sparing { planner: self.planner(map), planning: &self.planning };
        for change in decide(&self.facts.health, self.facts.now, &self.facts.roster, &sparing) {
            let member = change.member;
            if self.facts.health.apply(self.facts.now, change) {
                self.dirty.extend(&self.facts.roster.members[&member].shards);
                self.planning.note_change();
                self.send_verdict(member);
            }
        }
    }

    fn send_verdict(&mut self, member: MemberId) {
        let order = Order::Sidelined(self.facts.health.record(member));
        let session = self.facts.roster.get(member).and_then(|member| member.session.as_ref());
        self.actions.extend(session.map(|session| Action::Send { session: session.id, order }));
    }

    pub(super) fn give_up_on_absent_members(&mut self, map: &ClusterMap) {
        for (&id, presence) in
            self.facts.roster.members.iter().filter(|(_, it)| it.liveness == Liveness::Down)
        {
            let (member, away) = (&map.members[&id], self.facts.now.saturating_sub(presence.since));
            let settled = member.lost || member.standing == Standing::Retired || presence.session.is_some();
            if settled || away < self.facts.settings.repair_grace {
                continue;
            }
            let bytes: u64 = presence.shards.iter().map(|shard| self.facts.known(*shard).bytes).sum();
            if away >= health::grace(self.facts.settings.repair_grace, bytes) {
                tracing::warn!(member = %id, "a member has been away for too long");
                self.proposer.push(Step::Lost(id));
            }
        }
    }

    pub(super) fn set_liveness(&mut self, member: MemberId, liveness: Liveness) {
        let live_zones = self.facts.roster.live_zones();
        self.facts.roster.set_liveness(self.facts.now, member, liveness);
        self.touch(member);
        if self.facts.roster.live_zones() > live_zones {
            self.dirty.extend(&self.facts.unfinished);
        }
        if liveness != Liveness::Up {
            for shard in self.facts.roster.get(member).iter().flat_map(|member| &member.shards) {
                self.facts.shards[usize::from(shard.0)].filled.remove(&member);
            }
        }
    }

    fn touch(&mut self, member: MemberId) {
        self.publisher.note_change(member);
        self.dirty.extend(self.facts.roster.get(member).iter().flat_map(|member| &member.shards));
    }

    pub(super) fn absorb_member(&mut self, map: &ClusterMap, member: MemberId) {
        self.touch(member);
        if map.members.contains_key(&member) {
            self.facts.roster.refresh(self.facts.now, map, member);
            return self.match_session(map, member);
        }
        self.end_session(member, "it was removed for good");
        if self.facts.roster.members.remove(&member).is_some() {
            for known in &mut self.facts.shards {
                known.watchers.remove(&member);
                known.holders.remove(&member);
            }
        }
    }
}
