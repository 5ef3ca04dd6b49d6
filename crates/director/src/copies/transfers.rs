//! What receivers say of their copies, and what follows when one gets no further.
//!
//! A copy that changes its source starts again, since replicas' files differ. So a source is waited for, the longer
//! the more it has sent. Then each other source has a turn. A receiver is given up on when none of them does better,
//! or when the fault is plainly its own, and its copies are placed elsewhere. A link that has failed one copy is tried
//! last for all others, and isn't waited for.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::copy::{CopyFailure, CopyReport, CopyStage, End};
use ebb_protocol::map::CopyOrder;
use ebb_protocol::{MemberId, ShardId, Time};

use crate::situation::Situation;

/// How long a source is waited for. It gets a second more for each `BYTES_WORTH_A_SECOND` that would be lost.
const WAIT_FOR_SOURCE: Duration = Duration::from_secs(10);
const BYTES_WORTH_A_SECOND: u64 = 256 << 20;
/// A shard with one copy left waits only long enough to tell a loss from a restart.
pub(crate) const WAIT_WITH_ONE_COPY: Duration = Duration::from_secs(2);
/// A receiver that fails this often by its own fault, with no progress in between, is given up on.
const OWN_FAILURES: u32 = 5;
/// A receiver is also given up on if it is idle for this long and names no fault.
const STUCK_AFTER: Duration = Duration::from_secs(30);
/// A copy that is slow from every source must still end.
const MOST_SLOW_SOURCES: u32 = 3;
/// A source that is trimming a shard's files says so twice in this time.
const SILENT_AFTER: Duration = Duration::from_secs(1);
const BARRED_FOR: Duration = Duration::from_secs(30);
/// A link that may have healed costs one more wait after this.
const DEAD_FOR: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(crate) struct Transfers {
    reports: BTreeMap<MemberId, Vec<CopyReport>>,
    running: BTreeMap<(ShardId, MemberId), Running>,
    /// Receivers that are given no copies: until when, and why.
    barred: BTreeMap<MemberId, (Time, String)>,
    /// Until when the link from the first member to the second counts as dead.
    dead_links: BTreeMap<(MemberId, MemberId), Time>,
}

struct Running {
    from: MemberId,
    since: Time,
    failed_sources: BTreeSet<MemberId>,
    is_slow: bool,
    /// How often it has left a source for being slow.
    slow_sources: u32,
}

impl Transfers {
    pub fn note_reports(&mut self, receiver: MemberId, reports: Vec<CopyReport>) {
        self.reports.remove(&receiver);
        self.reports.extend((!reports.is_empty()).then_some((receiver, reports)));
    }

    /// A restart may have cured it.
    pub fn note_restart(&mut self, member: MemberId) {
        self.barred.remove(&member);
        self.dead_links.retain(|(from, to), _| *from != member && *to != member);
    }

    pub fn report(&self, shard: ShardId, order: CopyOrder) -> Option<&CopyReport> {
        self.reports.get(&order.to)?.iter().find(|report| (report.shard, report.from) == (shard, order.from))
    }

    pub fn stage(&self, situation: Situation, order: CopyOrder) -> CopyStage {
        if situation.known.filled.contains(&order.to) {
            return CopyStage::Ready;
        }
        self.report(situation.record.id, order).map_or(CopyStage::Waiting, |report| report.stage)
    }

    pub fn bytes_left(&self, situation: Situation, order: CopyOrder) -> u64 {
        let bytes = situation.known.bytes;
        match self.report(situation.record.id, order) {
            _ if self.stage(situation, order) >= CopyStage::CatchingUp => 0,
            Some(report) if report.total_bytes > 0 => {
                report.total_bytes.saturating_sub(report.held_bytes).min(bytes)
            }
            Some(report) => bytes.saturating_sub(report.held_bytes),
            None => bytes,
        }
    }

    /// Whether every byte has crossed, and the receiver is only reading them back. After a restart that takes seconds.
    pub fn has_crossed(&self, shard: ShardId, order: CopyOrder) -> bool {
        let has_all = |it: &CopyReport| it.total_bytes > 0 && it.held_bytes >= it.total_bytes;
        self.report(shard, order).is_some_and(|it| it.stage == CopyStage::Shipping && has_all(it))
    }

    /// Whether the source has yet to offer its files, and is still at work on them.
    pub fn awaits_offer(&self, shard: ShardId, order: CopyOrder) -> bool {
        self.report(shard, order).is_some_and(|it| it.total_bytes == 0 && it.idle < SILENT_AFTER)
    }

    pub fn is_getting_on(&self, shard: ShardId, order: CopyOrder) -> bool {
        let is_well = |it: &CopyReport| it.failure.is_none() && it.total_bytes > 0 && it.idle < SILENT_AFTER;
        self.report(shard, order).is_some_and(|it| it.stage == CopyStage::Shipping && is_well(it))
    }

    /// The copy is to have another source, unless it has had too many.
    pub fn note_slow_source(&mut self, shard: ShardId, order: CopyOrder) {
        let running = self.running.get_mut(&(shard, order.to)).filter(|running| running.from == order.from);
        running.into_iter().for_each(|running| running.is_slow = running.slow_sources < MOST_SLOW_SOURCES);
    }

    pub fn has_failed(&self, shard: ShardId, CopyOrder { to, from }: CopyOrder) -> bool {
        self.running
            .get(&(shard, to))
            .is_some_and(|it| it.failed_sources.contains(&from) || (it.is_slow && it.from == from))
    }

    pub fn is_dead(&self, CopyOrder { to, from }: CopyOrder) -> bool {
        self.dead_links.contains_key(&(from, to))
    }

    pub fn is_barred(&self, member: MemberId) -> bool {
        self.barred.contains_key(&member)
    }

    /// The barred members, each with the cause.
    pub fn barred(&self) -> impl Iterator<Item = (MemberId, &str)> {
        self.barred.iter().map(|(member, (_, cause))| (*member, cause.as_str()))
    }

    /// Judges the copies that could be at work. Returns whether the receivers that are barred have changed.
    pub fn review<'a>(
        &mut self,
        now: Time,
        orders: impl Iterator<Item = (Situation<'a>, CopyOrder)>,
    ) -> bool {
        let mut has_changed = self.barred.extract_if(.., |_, (until, _)| now >= *until).count() > 0;
        self.dead_links.retain(|_, until| now < *until);
        let (mut earlier, mut live_links) = (std::mem::take(&mut self.running), Vec::new());
        for (situation, order) in orders {
            let key = (situation.record.id, order.to);
            let fresh = Running {
                from: order.from,
                since: now,
                failed_sources: BTreeSet::new(),
                is_slow: false,
                slow_sources: 0,
            };
            let mut running = match earlier.remove(&key) {
                Some(running) if running.from == order.from => running,
                Some(Running { failed_sources, is_slow, slow_sources, .. }) => {
                    Running { failed_sources, slow_sources: slow_sources + u32::from(is_slow), ..fresh }
                }
                None => fresh,
            };
            let (link, report) = ((order.from, order.to), self.report(key.0, order));
            let verdict = running.judge(situation, report, self.is_dead(order));
            if self.is_getting_on(key.0, order) {
                live_links.push(link);
            } else if running.failed_sources.contains(&order.from)
                && situation.senders().any(|it| it == order.from)
            {
                self.dead_links.entry(link).or_insert(now + DEAD_FOR);
            }
            if let Some(cause) = verdict
                && !self.is_barred(order.to)
            {
                tracing::warn!(member = %order.to, shard = %key.0, cause, "a member can't take copies");
                self.barred.insert(order.to, (now + BARRED_FOR, cause));
                has_changed = true;
                (running.since, running.failed_sources) = (now, BTreeSet::new());
            }
            self.running.insert(key, running);
        }
        // Then it was the shard that failed.
        live_links.iter().for_each(|link| _ = self.dead_links.remove(link));
        has_changed
    }
}

impl Running {
    /// Notes a source that has failed. Returns why the receiver is to be given up on, if it is.
    fn judge(&mut self, situation: Situation, report: Option<&CopyReport>, is_dead: bool) -> Option<String> {
        let age = situation.now.saturating_sub(self.since);
        let idle = report.map_or(age, |report| report.idle.min(age));
        let is_source_away = !situation.senders().any(|source| source == self.from);
        let failure = report.and_then(|report| report.failure.as_ref());
        let held_bytes = report.map(|report| report.held_bytes);
        // Nothing keeps its log up to date any more, so it can finish a stream but can't begin another.
        // A former replica may be about to return, unless it is up and has stayed behind.
        let is_behind = failure.is_some_and(|(it, _)| it.cause.contains(CopyFailure::SOURCE_IS_BEHIND));
        let is_source_dropped = situation.replica(self.from).is_none()
            && (is_behind || !situation.record.former.contains(&self.from));
        let patience = match held_bytes {
            _ if is_source_dropped && failure.is_some() => Duration::ZERO,
            _ if is_source_away && situation.live_copies() <= 1 => WAIT_WITH_ONE_COPY,
            _ => WAIT_FOR_SOURCE + Duration::from_secs(held_bytes.unwrap_or(0) / BYTES_WORTH_A_SECOND),
        };
        let has_nothing_to_lose =
            report.is_some_and(|it| it.stage == CopyStage::Waiting && it.held_bytes == 0);
        // With nobody to send, another receiver would do no better.
        let has_tried_all = |failed: &BTreeSet<MemberId>| {
            situation.senders().next().is_some() && situation.senders().all(|source| failed.contains(&source))
        };
        match failure {
            Some((failure, count)) if failure.end == End::Receiver => {
                (*count >= OWN_FAILURES && idle >= WAIT_WITH_ONE_COPY).then(|| failure.cause.clone())
            }
            _ if is_source_away && (has_nothing_to_lose || idle >= patience) => {
                self.failed_sources.insert(self.from);
                (idle >= patience + STUCK_AFTER && has_tried_all(&self.failed_sources))
                    .then(|| "no source is left to try".into())
            }
            Some((failure, _)) if idle >= patience => {
                self.failed_sources.insert(self.from);
                has_tried_all(&self.failed_sources).then(|| format!("no source gets through ({failure})"))
            }
            Some(_) if is_dead && held_bytes == Some(0) => {
                self.failed_sources.insert(self.from);
                None
            }
            None if idle >= STUCK_AFTER && !is_source_away => {
                Some(format!("nothing arrived for {STUCK_AFTER:?}"))
            }
            _ => {
                self.failed_sources.remove(&self.from);
                None
            }
        }
    }
}
