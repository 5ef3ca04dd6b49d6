//! A model of a member: it follows records as replication does, but keeps sizes instead of data.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_director::SessionId;
use ebb_protocol::admin::MemberSpec;
use ebb_protocol::control::{Holding, Obstacle, ShardNews};
use ebb_protocol::copy::{CopyFailure, CopyReport, CopyStage};
use ebb_protocol::log::Position;
use ebb_protocol::map::{Activation, Epoch, MapUpdate, Proposal, Replica, ShardRecord};
use ebb_protocol::{BootId, DiskId, EpochNumber, MemberId, ShardId, Time};

use super::Cluster;

const STALL: Duration = Duration::from_secs(1);
const REPEAT: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug)]
pub struct Data {
    pub full: bool,
    pub last: Position,
}

pub struct Member {
    pub spec: MemberSpec,
    pub disk: DiskId,
    pub disk_free_bytes: u64,
    pub data: BTreeMap<ShardId, Data>,
    pub process: Option<Process>,
    pub frozen: bool,
    /// Bytes a second, if its disk is slower than the others.
    pub slow_disk: Option<u64>,
    /// Bytes a second, if that limits the copies out of it.
    pub slow_to_send: Option<u64>,
    /// It reaches the coordinators, and no other member.
    pub cut_off: bool,
}

#[derive(Default)]
pub struct Process {
    pub boot: BootId,
    pub session: Option<SessionId>,
    pub heartbeat_at: Time,
    pub leaving: bool,
    pub gateways: BTreeMap<MemberId, Option<std::net::SocketAddr>>,
    pub routes: BTreeMap<ShardId, MemberId>,
    /// Each with when it arrived.
    pub records: BTreeMap<ShardId, (ShardRecord, Time)>,
    pub reported: BTreeMap<ShardId, (EpochNumber, Vec<ShardNews>, Time)>,
    /// Shards that it is to prepare, or has copy orders for.
    pub busy: BTreeSet<ShardId>,
    /// Bytes received of each unfinished copy, and from whom.
    pub incoming: BTreeMap<ShardId, (MemberId, u64)>,
    pub received_at: BTreeMap<ShardId, Time>,
    pub copied_bytes: u64,
    pub pace: Option<u64>,
    pub is_paused: bool,
    pub sidelined: Option<ebb_protocol::waits::Sidelined>,
    pub answered: ebb_protocol::control::Answered,
}

impl Member {
    pub fn runs(&self) -> bool {
        self.process.is_some() && !self.frozen
    }

    pub fn is_full(&self, shard: ShardId) -> bool {
        self.data.get(&shard).is_some_and(|data| data.full)
    }

    pub fn holdings(&self, sizes: &[u64]) -> Vec<Holding> {
        let holding = |(&shard, data): (&ShardId, &Data)| {
            let bytes = if data.full { sizes[usize::from(shard.0)] } else { 0 };
            Holding { shard, last: data.last, full: data.full, bytes }
        };
        self.data.iter().map(holding).collect()
    }

    pub fn learn(&mut self, now: Time, update: MapUpdate) {
        let (me, Some(process)) = (self.spec.id, &mut self.process) else { return };
        if let Some(peer) = update.peers.iter().find(|peer| peer.id == me) {
            process.leaving = peer.leaving;
        }
        process.routes.extend(update.routes);
        process.gateways.extend(update.gateways);
        for record in update.shards {
            if record.copies.iter().all(|copy| copy.to != me) {
                process.incoming.remove(&record.id);
            }
            if record.is_settled() && !record.names(me) && !process.leaving {
                self.data.remove(&record.id);
            }
            process.busy.insert(record.id);
            process.records.insert(record.id, (record, now));
        }
    }
}

impl Cluster {
    fn reaches(&self, from: MemberId, to: MemberId) -> bool {
        let is_connected = |member| self.members.get(&member).is_some_and(|it| it.runs() && !it.cut_off);
        from == to || (is_connected(from) && is_connected(to))
    }

    fn answers(&self, primary: MemberId, replica: &Replica) -> bool {
        let process = self.members[&replica.member].process.as_ref();
        self.reaches(primary, replica.member) && process.is_some_and(|process| process.boot == replica.boot)
    }

    pub(super) fn all_answer(&self, epoch: &Epoch) -> bool {
        epoch.replicas.iter().all(|replica| self.answers(epoch.primary, replica))
    }

    /// Whether the member's log connects: the others keep theirs for as long as the record lists it.
    fn connects(&self, record: &ShardRecord, member: MemberId) -> bool {
        let Some(active) = &record.active else { return true };
        let data = self.members[&member].data.get(&record.id);
        let is_listed = record.former.contains(&member) || active.epoch.replica(member).is_some();
        data.is_some_and(|data| {
            data.last > Position::default() && (is_listed || data.last >= active.activation.start)
        })
    }

    /// Does a primary's work on one shard. Returns its news, or `None` if it has nothing to look after.
    fn lead(&mut self, me: MemberId, shard: ShardId) -> Option<(EpochNumber, Vec<ShardNews>)> {
        let (record, since) = self.process(me).records[&shard].clone();
        let epoch =
            record.proposed.as_ref().map(|it| &it.epoch).or(record.active.as_ref().map(|it| &it.epoch))?;
        if epoch.primary != me || !self.answers(me, epoch.replica(me)?) {
            return None;
        }
        let timing = self.timing.as_ref().filter(|_| record.proposed.is_some());
        if timing.is_some_and(|it| epoch.replicas.iter().any(|replica| it.hung.contains_key(&replica.member)))
        {
            return None;
        }
        let silent = epoch.replicas.iter().filter(|replica| !self.answers(me, replica));
        let stalled: Vec<ShardNews> = silent.map(|replica| ShardNews::Stalled(replica.member)).collect();
        let news = match &record.proposed {
            _ if !stalled.is_empty() && self.now < since.max(self.last_fault) + STALL => Vec::new(),
            _ if !stalled.is_empty() => stalled,
            Some(proposal) => vec![self.prepare(&record, proposal)],
            None if record.copies.is_empty() => return None,
            None if self.process(me).is_paused && record.is_settled() => Vec::new(),
            None => self.drive_copies(&record, epoch),
        };
        Some((epoch.number, news))
    }

    fn prepare(&mut self, record: &ShardRecord, proposal: &Proposal) -> ShardNews {
        let (shard, epoch) = (record.id, &proposal.epoch);
        let (me, fresh) = (epoch.primary, record.active.is_none() || proposal.forced);
        let has_data = |member: MemberId| self.members[&member].data.contains_key(&shard);
        let is_fit = self.members[&me].is_full(shard) && (fresh || self.connects(record, me));
        if !(is_fit || (fresh && !has_data(me))) {
            return ShardNews::Stuck(Obstacle::PrimaryUnfit);
        }
        if let Some(old) = record.active.as_ref().filter(|_| !proposal.forced) {
            let (heard, silent): (Vec<&Replica>, Vec<_>) =
                old.epoch.replicas.iter().partition(|replica| self.reaches(me, replica.member));
            let witnesses =
                heard.iter().filter(|it| has_data(it.member) && self.members[&it.member].disk == it.disk);
            let enough = match witnesses.collect::<Vec<_>>()[..] {
                [] => false,
                [only] => !old.epoch.takes_writes() || self.answers(me, only),
                _ => true,
            };
            if !enough {
                let silent = silent.iter().map(|replica| replica.member).collect();
                return ShardNews::Stuck(Obstacle::NoWitness { silent });
            }
        }
        let start = Position { epoch: epoch.number, index: 1 };
        let members = || epoch.replicas.iter().map(|replica| replica.member);
        if let Some(member) = members().find(|&it| it != me && has_data(it) && !self.connects(record, it)) {
            return ShardNews::Stuck(Obstacle::Unconnected(member));
        }
        // The log is held for a learner that has been following it.
        for learner in record.copies.iter().map(|copy| copy.to) {
            if self.members[&learner].is_full(shard)
                && self.reaches(me, learner)
                && self.connects(record, learner)
                && members().all(|it| it != learner)
                && !record.former.contains(&learner)
            {
                self.member(learner).data.insert(shard, Data { full: true, last: start });
            }
        }
        for member in members() {
            let new = Data { full: record.active.is_none() || member == me, last: start };
            self.member(member).data.entry(shard).or_insert(new).last = start;
        }
        let full = members().filter(|member| self.members[member].is_full(shard)).collect();
        ShardNews::Prepared { activation: Activation { start, inherited: None }, full }
    }

    fn drive_copies(&mut self, record: &ShardRecord, epoch: &Epoch) -> Vec<ShardNews> {
        let (shard, last) = (record.id, Position { epoch: epoch.number, index: 1 });
        let mut news = Vec::new();
        for copy in &record.copies {
            if !self.reaches(epoch.primary, copy.to) {
                continue;
            }
            let can_fetch = self.reaches(copy.to, copy.from) && self.members[&copy.from].is_full(shard);
            let received = self.process(copy.to).incoming.get(&shard).filter(|(from, _)| *from == copy.from);
            let is_in = received.is_some_and(|(_, bytes)| *bytes >= self.sizes[usize::from(shard.0)]);
            if is_in || (self.members[&copy.to].is_full(shard) && self.connects(record, copy.to)) {
                self.member(copy.to).data.insert(shard, Data { full: true, last });
                self.process_mut(copy.to).incoming.remove(&shard);
                news.push(ShardNews::Filled { member: copy.to, boot: self.process(copy.to).boot });
            } else if can_fetch && received.is_none() {
                self.process_mut(copy.to).incoming.insert(shard, (copy.from, 0));
            }
        }
        news
    }

    /// The news that hasn't been sent lately.
    pub(super) fn work(&mut self, me: MemberId) -> Vec<(ShardId, EpochNumber, ShardNews)> {
        let (now, mut reports) = (self.now, Vec::new());
        for shard in std::mem::take(&mut self.process_mut(me).busy) {
            let Some((epoch, news)) = self.lead(me, shard) else { continue };
            let process = self.process_mut(me);
            process.busy.insert(shard);
            let is_repeat = |(old_epoch, old, at): &(_, Vec<_>, Time)| {
                (*old_epoch, old) == (epoch, &news) && now < *at + REPEAT
            };
            if !process.reported.get(&shard).is_some_and(is_repeat) {
                reports.extend(news.iter().map(|news| (shard, epoch, news.clone())));
                process.reported.insert(shard, (epoch, news, now));
            }
        }
        reports
    }

    pub(super) fn copy_reports(&self, me: MemberId) -> Vec<CopyReport> {
        let process = self.process(me);
        let report = |(record, _): &(ShardRecord, Time)| {
            let (shard, from) = (record.id, record.copies.iter().find(|copy| copy.to == me)?.from);
            let received = process.incoming.get(&shard).filter(|(source, _)| *source == from);
            Some(CopyReport {
                shard,
                from,
                stage: if received.is_some() { CopyStage::Shipping } else { CopyStage::Waiting },
                held_bytes: received.map_or(0, |(_, bytes)| *bytes),
                total_bytes: self.sizes[usize::from(shard.0)],
                idle: self.now - process.received_at.get(&shard).copied().unwrap_or_default(),
                failure: (!self.reaches(me, from)).then(|| (CopyFailure::at_source("no answer"), 1)),
            })
        };
        process.records.values().filter_map(report).collect()
    }

    /// For each of the member's outgoing copies, if it is slow to send.
    fn sent_in_a_step(&self, source: MemberId, to: MemberId) -> Option<u64> {
        if !self.reaches(to, source) {
            return Some(0);
        }
        let rate = self.members[&source].slow_to_send?;
        let processes = self.members.values().filter_map(|member| member.process.as_ref());
        let copies =
            processes.flat_map(|it| it.incoming.values()).filter(|(from, _)| *from == source).count();
        Some(rate / super::steps_per_second() / copies as u64)
    }

    /// Shares `bytes` among the member's unfinished copies, and returns how many it used.
    pub(super) fn receive(&mut self, me: MemberId, bytes: u64) -> u64 {
        let sources = self.process(me).incoming.values().map(|(from, _)| *from);
        let limits: BTreeMap<_, _> =
            sources.filter_map(|from| Some((from, self.sent_in_a_step(from, me)?))).collect();
        let (sizes, Some(process)) = (&self.sizes, &mut self.members.get_mut(&me).unwrap().process) else {
            return 0;
        };
        let (share, before) = (bytes / process.incoming.len().max(1) as u64, process.copied_bytes);
        for (shard, (from, received)) in &mut process.incoming {
            if process.is_paused && process.records.get(shard).is_some_and(|(record, _)| record.is_settled())
            {
                continue;
            }
            let share = limits.get(from).map_or(share, |limit| share.min(*limit));
            let taken = share.min(sizes[usize::from(shard.0)] - *received);
            *received += taken;
            process.received_at.extend((taken > 0).then_some((*shard, self.now)));
            process.copied_bytes += taken;
        }
        process.copied_bytes - before
    }
}
