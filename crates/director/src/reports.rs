//! Sessions, and what members say in them.

use std::time::Duration;

use ebb_protocol::control::{
    HEARTBEAT_INTERVAL, HUNG_DISK, Heartbeat, Obstacle, Registration, Report, ShardNews,
};
use ebb_protocol::map::Epoch;
use ebb_protocol::{COPIES, EpochNumber, MemberId, ShardId, Time};

use crate::command::{Start, Step};
use crate::health::Stall;
use crate::knowledge::{FINDING_LASTS, Fault, Holder};
use crate::roster::{Liveness, Session};
use crate::{Action, ClusterMap, Director, SessionId};

/// A process heard from this long after another claimed its place is the one that is alive.
const CONTEST: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);

/// A registration for a member that has a session already, under another boot. Boot ids have no order,
/// and only one process can hold a volume: whichever of the two falls silent is the old one.
pub(crate) struct Contender {
    session: SessionId,
    since: Time,
    registration: Registration,
}

impl Director {
    pub(crate) fn on_report(
        &mut self,
        map: &ClusterMap,
        session: SessionId,
        member: MemberId,
        report: Report,
    ) {
        if let Report::Register(registration) = report {
            return self.on_register(map, session, member, registration);
        }
        let current = self.roster.get_mut(member).and_then(|member| member.session.as_mut());
        let Some(current) = current.filter(|current| current.id == session) else { return };
        current.heard_at = self.now;
        if self.contenders.get(&member).is_some_and(|contender| self.now >= contender.since + CONTEST) {
            self.dismiss_contender(member);
        }
        match report {
            Report::Heartbeat(heartbeat) => self.on_heartbeat(map, member, heartbeat),
            Report::Gateway(address) => self.publisher.note_gateway(member, address),
            Report::Copies(reports) => self.transfers.note_reports(member, reports),
            Report::Present { round } => self.musters.on_present(member, round),
            Report::Shard { shard, epoch, news } if self.roster.is_up(member) && self.exists(shard) => {
                self.on_news(map, member, shard, epoch, news);
                self.dirty.insert(shard);
            }
            _ => {}
        }
    }

    fn exists(&self, shard: ShardId) -> bool {
        usize::from(shard.0) < self.shards.len()
    }

    fn on_register(
        &mut self,
        map: &ClusterMap,
        session: SessionId,
        member: MemberId,
        registration: Registration,
    ) {
        let Some(presence) = self.roster.get(member).filter(|_| registration.member == member) else {
            let why =
                if map.forgotten.contains(&member) { "was removed for good" } else { "is not admitted" };
            return self.refuse(session, format!("member {member} {why}"));
        };
        match &presence.session {
            Some(current) if current.start.boot != registration.boot && presence.is_heard(self.now) => {
                self.dismiss_contender(member);
                self.sessions.insert(session, member);
                self.contenders.insert(member, Contender { session, since: self.now, registration });
            }
            Some(current) if current.id > session && current.start.boot == registration.boot => {
                self.refuse(session, "a newer session is open".into());
            }
            _ => self.open_session(map, session, registration),
        }
    }

    fn refuse(&mut self, session: SessionId, reason: String) {
        self.sessions.remove(&session);
        self.actions.push(Action::Close { session, reason });
    }

    fn dismiss_contender(&mut self, member: MemberId) {
        if let Some(contender) = self.contenders.remove(&member) {
            self.refuse(contender.session, format!("another process is running as member {member}"));
        }
    }

    /// Lets in each contender whose rival has gone, or gone quiet.
    pub(crate) fn settle_contests(&mut self, map: &ClusterMap) {
        let has_won =
            |member: &MemberId, _: &mut Contender| !self.roster.is(*member, |it| it.is_heard(self.now));
        for (member, contender) in self.contenders.extract_if(.., has_won).collect::<Vec<_>>() {
            self.on_register(map, contender.session, member, contender.registration);
        }
    }

    fn open_session(&mut self, map: &ClusterMap, id: SessionId, registration: Registration) {
        let Registration { member, boot, disk, address, config, holdings, sidelined } = registration;
        let (start, committed) = (Start { boot, disk, address }, &map.members[&member]);
        let restarted = committed.start.is_none_or(|committed| committed.boot != boot);
        let session =
            Session { id, start, config, heard_at: self.now, answered: None, copied_bytes: 0, pace: None };
        let Some(presence) = self.roster.get_mut(member) else { return };
        let (replaced, was_up) = (presence.session.replace(session), presence.is_up());
        for shard in presence.shards.clone() {
            let known = self.known_mut(shard);
            known.holders.remove(&member);
            if restarted {
                known.forget_process(member);
            }
        }
        if let Some(replaced) = replaced.filter(|replaced| replaced.id != id) {
            self.refuse(replaced.id, "a newer session is open".into());
        }
        for holding in holdings.iter().filter(|holding| usize::from(holding.shard.0) < map.shards.len()) {
            self.watch(member, holding.shard);
            let holder = Holder { full: holding.full, last: holding.last, ..Holder::default() };
            self.known_mut(holding.shard).holders.insert(member, holder);
            self.note_size(map, member, holding.shard, holding.bytes);
        }
        self.sessions.insert(id, member);
        self.transfers.note_reports(member, Vec::new());
        self.roster.note_registration(self.now, restarted);
        self.health.note_registration(self.now, member, sidelined, restarted);
        if self.health.record(member) != sidelined {
            self.send_verdict(member);
        }
        if restarted {
            self.transfers.note_restart(member);
        }
        if committed.start == Some(start) && !committed.lost {
            return self.come_up(member);
        }
        if was_up {
            self.set_liveness(member, Liveness::Expected);
        }
        self.proposer.push(Step::Register { member, start });
    }

    /// Follows the map: a member is up while its session's boot is the committed one.
    pub(crate) fn match_session(&mut self, map: &ClusterMap, member: MemberId) {
        let Some(presence) = self.roster.get(member) else { return };
        let Some(start) = presence.session.as_ref().map(|session| session.start) else { return };
        let committed = &map.members[&member];
        if committed.start == Some(start) && !committed.lost {
            if !presence.is_up() {
                self.come_up(member);
            }
        } else if presence.is_up() {
            // A step proposed before this session opened has overwritten what it registered.
            self.proposer.push(Step::Register { member, start });
            if committed.start != Some(start) {
                self.set_liveness(member, Liveness::Expected);
            }
        }
    }

    fn come_up(&mut self, member: MemberId) {
        self.set_liveness(member, Liveness::Up);
        self.publisher.newcomers.insert(member);
    }

    pub(crate) fn on_session_closed(&mut self, session: SessionId) {
        let Some(member) = self.sessions.remove(&session) else { return };
        if self.contenders.get(&member).is_some_and(|contender| contender.session == session) {
            self.contenders.remove(&member);
        } else if let Some(presence) = self.roster.get_mut(member) {
            presence.session = None;
            tracing::info!(%member, "a member is down");
            self.set_liveness(member, Liveness::Down);
        }
    }

    pub(crate) fn end_session(&mut self, member: MemberId, reason: &str) {
        if let Some(session) = self.roster.get(member).and_then(|it| it.session.as_ref()).map(|it| it.id) {
            tracing::info!(%member, reason, "closing a session");
            self.on_session_closed(session);
            self.refuse(session, reason.into());
        }
    }

    fn on_heartbeat(&mut self, map: &ClusterMap, member: MemberId, heartbeat: Heartbeat) {
        self.health.note_heartbeat(self.now, &self.roster, member, heartbeat.waits);
        let Some(presence) = self.roster.get_mut(member) else { return };
        self.copies.changed |= presence.disk.replace(heartbeat.disk).is_none();
        let Some(session) = &mut presence.session else { return };
        let copied = heartbeat.copied_bytes.saturating_sub(session.copied_bytes);
        session.copied_bytes = heartbeat.copied_bytes;
        if let Some(earlier) = session.answered.replace(heartbeat.answered) {
            self.pace.sample.answered.add_between(earlier, heartbeat.answered);
            self.pace.sample.copied_bytes += copied;
        }
        if copied > 0 {
            self.proposer.note_copied(member, session.start.boot, heartbeat.copied_bytes);
            self.laggards.note_progress(member, copied);
        }
        for size in heartbeat.sizes.iter().filter(|size| usize::from(size.shard.0) < map.shards.len()) {
            if self.known(size.shard).watchers.contains(&member) {
                self.known_mut(size.shard).holders.entry(member).or_default().backlog_bytes =
                    size.backlog_bytes;
                self.note_size(map, member, size.shard, size.bytes);
            }
        }
    }

    /// The primary's word is taken. Another holder's is better than none.
    fn note_size(&mut self, map: &ClusterMap, member: MemberId, shard: ShardId, bytes: u64) {
        let leads =
            map.shard(shard).record.active.as_ref().is_some_and(|active| active.epoch.primary == member);
        let known = self.known_mut(shard);
        if leads || known.bytes == 0 {
            known.bytes = bytes;
        }
    }

    fn on_news(
        &mut self,
        map: &ClusterMap,
        from: MemberId,
        shard: ShardId,
        number: EpochNumber,
        news: ShardNews,
    ) {
        let (now, record) = (self.now, &map.shard(shard).record);
        let leads = |epoch: &&Epoch| {
            let is_that_process = epoch.replica(from).is_some_and(|replica| self.roster.has_stayed(replica));
            epoch.number == number && epoch.primary == from && is_that_process
        };
        let active = record.active.as_ref().map(|active| &active.epoch).filter(leads);
        let proposed = record.proposed.as_ref().map(|proposal| &proposal.epoch).filter(leads);
        // Once a change is proposed, the old primary's replicas are sealed, and of course stall.
        let latest = proposed.or(active.filter(|_| record.proposed.is_none()));
        let known = &mut self.shards[usize::from(shard.0)];
        match news {
            ShardNews::Prepared { activation, full } if proposed.is_some() => {
                // Only a full replica gets this far. Once it leads, nobody else can report it filled.
                known.damaged.remove(&from);
                known.attempt.prepared = Some((activation, full));
            }
            ShardNews::Stuck(obstacle) if proposed.is_some() => {
                match obstacle {
                    Obstacle::PrimaryUnfit => known.mark(from, Fault::Unfit, now + FINDING_LASTS),
                    Obstacle::Unconnected(member) => {
                        known.mark(member, Fault::Unconnected, now + FINDING_LASTS)
                    }
                    Obstacle::NoWitness { .. } => {}
                }
                known.attempt.obstacle = Some(obstacle);
            }
            ShardNews::Stalled(member) if latest.is_some_and(|epoch| epoch.replica(member).is_some()) => {
                self.health.note_stall(now, Stall { shard, epoch: number, primary: from, late: member });
            }
            ShardNews::Filled { member, boot } if active.is_some() => {
                let is_that_process = self.roster.session(member).is_some_and(|it| it.start.boot == boot);
                if is_that_process && record.copies.iter().any(|copy| copy.to == member) {
                    known.filled.insert(member);
                    known.damaged.remove(&member);
                    known.holders.entry(member).or_default().full = true;
                    known.unmark(|marked, fault| marked == member && !matches!(fault, Fault::Stalled { .. }));
                }
            }
            ShardNews::Damaged => {
                known.damaged.insert(from);
                known.filled.remove(&from);
                let holder = known.holders.entry(from).or_default();
                (holder.full, holder.has_installed) = (false, false);
            }
            ShardNews::Installed { last } if known.watchers.contains(&from) => {
                known.damaged.remove(&from);
                let holder = known.holders.entry(from).or_default();
                (holder.has_installed, holder.last) = (true, last);
            }
            ShardNews::Proved { nonce } => {
                active.into_iter().for_each(|epoch| self.proofs.on_proved(shard, epoch, nonce));
            }
            _ => {}
        }
    }

    /// Believes the primary, unless it has now blamed two members that seem well.
    pub(crate) fn on_overdue_stall(&mut self, map: &ClusterMap, stall: Stall, lasted: Duration) {
        let (now, Stall { shard, epoch, primary, late: accused }) = (self.now, stall);
        let (active, proposed) = self.known(shard).epochs;
        if proposed.or(active) != Some(epoch) {
            return;
        }
        self.known_mut(shard).attempt.abandoned |= accused == primary;
        let situation = self.situation(map, shard);
        let is_well = |it| self.roster.is(it, |it| it.is_heard(now)) && !self.health.waits_for_its_disk(it);
        let blamed_another = situation.known.accused_by(primary).any(|it| it != accused && is_well(it));
        let culprit = if blamed_another && is_well(accused) { primary } else { accused };

        // A member that is only late must not cost the shard its second full copy.
        let is_cleared = |it| culprit == primary && situation.has(it, Fault::Stalled { of: primary });
        let others = situation.sources().chain(situation.known.filled.iter().copied());
        let others =
            others.filter(|&it| it != culprit && (!situation.has_stalled(it) || is_cleared(it))).count();
        let is_needed = situation.sources().any(|it| it == culprit) && others < COPIES - 1;
        if is_needed && lasted < HUNG_DISK && self.roster.is(culprit, |it| it.is_heard(now)) {
            return;
        }
        let until = self.health.blame(now, culprit);
        let known = self.known_mut(shard);
        if culprit == primary {
            known.unmark(|_, fault| fault == Fault::Stalled { of: primary });
        }
        known.filled.remove(&culprit);
        known.mark(culprit, Fault::Stalled { of: primary }, until);
    }
}
