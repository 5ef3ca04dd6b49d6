//! A primary's view of the clock by which its shard's keys expire.
//!
//! **A key never returns.** It counts as gone only once the log has a [`ClockRecord`] past its deadline, and a reply that
//! says so waits for that record's commit. Records only rise, and a store keeps the last wherever the shard's rows go.
//!
//! **A key never goes early.** The shard's time begins at Unix time, and from then on follows no time of day. Each record
//! has the uptimes of the replicas' machines, and the time now is the record's plus what two of them have counted since. So
//! it runs on through failovers and restarts, and no one machine can hurry or stop it. If all those machines have
//! restarted, nothing tells an outage from a jump of their clocks, and the shard goes on from the record. If one is left, the
//! time of day must confirm its count. Failing that, the shard waits a while for a second machine.
//!
//! The primary carries the others' readings forward on its own uptime, so a short jump of that seems shared by all. Hence a
//! key goes only once two machines have themselves shown its time, and a record credits no other machine with such a jump.
//!
//! **The time never runs ahead.** Another machine's count is known only to within a round trip. A new primary takes the lower
//! bound, and its first record pairs the others with their upper bounds, so the time can't catch up later. Each new deadline is
//! logged with the time at which it was given, so no later primary shows a longer life than was set.
//!
//! **No two writes share a time.** Scripts name things after `TIME`, so each request that asks gets a later microsecond than
//! the one before. A write that asks is logged with a record, and the next primary begins a little past the last record.
//!
//! The time of day only translates Unix times in commands, by an offset in the record. That follows the machines' clocks as
//! [`time_of_day`] says, except through a large jump, which is reported. Until that has lasted for a day, or is undone, a
//! Unix time is read by whichever of the two clocks gives the key longer.

mod readings;
mod time_of_day;

use ebb_protocol::expiry::{Bounds, ClockRecord, Micros, Now, Uptime};
use ebb_protocol::guard::Guard;
use ebb_protocol::log::Effect;
use ebb_protocol::map::{Epoch, Replica};
use ebb_protocol::store::Store;
use ebb_protocol::{MemberId, ShardId, Time};

pub use self::readings::MachineClock;
pub(crate) use self::readings::{ClockMessage, Readings};
use self::readings::{LASTS, Reading, SECOND, agreed, micros, second_highest};
use self::time_of_day::{Offset, TimesOfDay};
use crate::local::{Local, Output};
use crate::message::Message;

/// While keys expire, a record is logged this often. Stores give back room by it.
const BUSY_RECORD_GAP: Micros = SECOND;
/// While any key has a deadline, a record is logged this often. A power cut adds this much to their lives at most,
/// beyond its own length.
const RECORD_GAP: Micros = 60 * SECOND;
/// How far a write's unique time may be past the last record. One is logged for each millisecond, and the requests of a
/// batch, which share one reading of the clock, take a microsecond each.
const UNIQUE_TIME_LEAD: Micros = SECOND / 100;
/// How many members beyond a shard are asked before its time of day goes forward.
const OTHER_CLOCKS: usize = 8;
/// A shard gives up this much of a lone machine's count without waiting for a second machine.
const SMALL_LOSS: Micros = 8 * SECOND;
/// How long it waits otherwise. It gives out no time meanwhile, since catching up would cut new lives short.
/// The wait ends before absent replicas are rebuilt, since that new epoch would begin it again.
const WAIT_FOR_A_SECOND_COUNT: Time = Time::from_secs(10);

/// Includes uncommitted entries, so it must not outlive the primary's log.
#[derive(Default)]
pub(crate) struct ShardClock {
    /// The last in the log. `None` until a key gets a deadline.
    record: Option<ClockRecord>,
    /// The index of the record's entry, or 0 if it was committed before this primary served.
    pub index: u64,
    /// Stands in for the record's, once too few of its machines are left. An epoch that takes no writes can log no other.
    restart: Option<Restart>,
    latest: Micros,
    /// No request has had a later unique time, on the shard's clock.
    last_unique: Micros,
    has_recorded: bool,
    /// How far the time of day has jumped, in milliseconds, while that is in doubt.
    pub jump: Option<i64>,
}

/// A time from which the present replicas count.
struct Restart {
    time: Micros,
    uptimes: Vec<Uptime>,
    missed_an_outage: bool,
    /// Until then no request gets a time, and a second of the record's machines makes the restart needless.
    waits_until: Option<Time>,
}

/// The shard's clock as it was read for one request.
#[derive(Clone, Copy)]
pub(crate) struct RequestTime {
    time: Micros,
    confirmed: Micros,
    /// How far `time`, which never goes back, is ahead of the machines' count.
    lead: Bounds,
    offset: Offset,
    /// The last record has this offset, and names the replicas' machines as they run now.
    is_record_current: bool,
    /// Whether this time follows from the last record. If not, a later primary could make more of that record, and so
    /// cut a deadline short.
    follows_from_record: bool,
}

impl RequestTime {
    pub fn confirmed_millis(self) -> u64 {
        self.confirmed as u64 / 1000
    }

    /// Call this when a key gets a time to live, whose end in Unix time would be early by as much as the offset lags.
    pub fn note_lag(&mut self) {
        if self.offset.note_lag() {
            self.follows_from_record = false;
        }
    }

    pub fn now(self) -> Now {
        Now { millis: self.time as u64 / 1000, unix_offset_millis: self.offset.for_new_deadlines() }
    }
}

impl ShardClock {
    pub fn new(committed: Option<ClockRecord>) -> Self {
        let last_unique = committed.as_ref().map_or(0, |record| record.time + UNIQUE_TIME_LEAD);
        Self { record: committed, last_unique, ..Self::default() }
    }

    /// Takes in the hidden rows of an entry of an earlier primary.
    pub fn inherit(&mut self, index: u64, rows: &[Effect]) {
        if rows.iter().any(|row| ClockRecord::advance(&mut self.record, row)) {
            *self = Self { index, ..Self::new(self.record.take()) };
        }
    }

    pub fn last_record(&self) -> Option<&ClockRecord> {
        self.record.as_ref()
    }

    pub fn logged_millis(&self) -> u64 {
        self.record.as_ref().map_or(0, ClockRecord::millis)
    }

    /// `None` until the other machines have said what their clocks show.
    pub fn read<S: Store, R>(
        &mut self,
        local: &mut Local<S, R>,
        replicas: &[Replica],
    ) -> Option<RequestTime> {
        let members = || replicas.iter().map(|replica| replica.member);
        let recorded = || self.record.iter().flat_map(|record| &record.uptimes).map(|then| then.member);
        ask_for_readings(local, members().chain(recorded()));
        let (readings, now) = (&local.readings, local.now);
        let is_up = |member| local.routing.peer(member).is_some_and(|peer| peer.up);
        let oldest = oldest_reading(local, replicas)?;
        let reading = |member| readings.of(member, now).filter(|it| member == local.me || it.asked >= oldest);
        if recorded().any(|it| reading(it).is_none() && readings.is_awaited(it, now) && is_up(it)) {
            return None;
        }
        let unix_times = Vec::from_iter(members().filter_map(|member| Some(readings.of(member, now)?.unix)));
        let unix = TimesOfDay { own: readings.of(local.me, now)?.unix.least, replicas: unix_times };
        let Some(record) = &self.record else {
            let (time, offset) =
                unix.start(other_clocks(local, replicas)?, local.readings.of_orchestrator(now));
            return Some(RequestTime {
                time,
                confirmed: 0,
                lead: Bounds::default(),
                offset,
                is_record_current: false,
                follows_from_record: false,
            });
        };

        let counted_by = |then: &Uptime| {
            let reading = reading(then.member).filter(|it| it.kernel_boot == then.kernel_boot)?;
            Some(reading.uptime.plus(-then.micros))
        };
        let may_return =
            |member| reading(member).is_none() && local.routing.peer(member).is_some_and(|it| !it.given_up);
        let may_get_a_count = recorded().any(may_return);
        if let Some(restart) = &mut self.restart
            && let Some(until) = restart.waits_until
        {
            if record.uptimes.iter().filter_map(counted_by).count() > 1 {
                self.restart = None;
            } else if may_get_a_count && now < until {
                return None;
            } else {
                restart.waits_until = None;
            }
        }
        let (start, uptimes) =
            self.restart.as_ref().map_or((record.time, &record.uptimes), |it| (it.time, &it.uptimes));
        let counts = || uptimes.iter().filter_map(counted_by);
        let own = uptimes.iter().find(|then| then.member == local.me).and_then(counted_by);
        let by_time_of_day =
            unix.reached_by_two() - (record.unix_offset_millis + record.jump_millis()) * 1000 - start;
        let by_two = second_highest(counts());
        // This machine's count alone is exact, so it goes as far toward that as two machines allow.
        let counted = by_two.map(|Bounds { least, most }| match own {
            Some(own) if !Guard::TwoClocksAgree.holds() => own.least,
            Some(own) => own.least.clamp(least, most),
            None => least,
        });
        let elapsed = counted.or_else(|| Some(counts().next()?.least.min(by_time_of_day)));
        let elapsed = if Guard::ExpiryGoesByUptime.holds() { elapsed } else { Some(by_time_of_day) };
        let time = self.latest.max(start + elapsed.unwrap_or(0).max(0));
        self.latest = time;
        let loses_a_count = counts().any(|count| start + count.least > time + SMALL_LOSS);
        let lead_over =
            |count: Option<Micros>| count.map_or(0, |it| (time - start - it).min(2 * micros(LASTS)));
        let shown_by =
            |then: &Uptime| Some(readings.shown_uptime(then.member, then.kernel_boot, now)? - then.micros);
        let shown = agreed(None, uptimes.iter().filter_map(shown_by).map(Bounds::exactly));
        let is_guarded = Guard::TwoClocksAgree.holds() && Guard::ExpiryGoesByUptime.holds();
        let shown = if is_guarded { shown.map_or(0, |shown| time.min(start + shown)) } else { time };

        let machines = members().map(|member| Some((member, readings.of(member, now)?.kernel_boot)));
        let has_same_machines = machines.eq(uptimes.iter().map(|it| Some((it.member, it.kernel_boot))));
        let missed_an_outage =
            elapsed.is_none() || self.restart.as_ref().is_some_and(|it| it.missed_an_outage);
        let offset = unix.offset(record, (time, missed_an_outage), |needs_all| {
            other_clocks(local, replicas)
                .filter(|heard| !needs_all || is_nobody_silent(local, replicas, heard))
        })?;
        let offset = offset.checked_by(local.readings.of_orchestrator(now), time);
        let is_record_current =
            has_same_machines && self.restart.is_none() && offset.is_in(record, &local.features);
        let instant = RequestTime {
            time,
            confirmed: record.confirmed.max(shown),
            lead: Bounds { least: lead_over(counted), most: lead_over(by_two.map(|it| it.least)) },
            offset,
            is_record_current,
            follows_from_record: is_record_current && own == Some(Bounds::exactly(time - start)),
        };
        if counted.is_none() && !has_same_machines {
            let uptimes = self.uptimes_at(time, local, replicas, instant.lead);
            let waits = loses_a_count && may_get_a_count && self.restart.is_none();
            let waits_until = waits.then_some(now + WAIT_FOR_A_SECOND_COUNT);
            self.restart = Some(Restart { time, uptimes, missed_an_outage, waits_until });
            if waits {
                return None;
            }
        }
        Some(instant)
    }

    /// The request's instant in Unix time, or the microsecond after the last request's.
    pub fn unique_time(&mut self, instant: RequestTime) -> Micros {
        // Until its first record, a shard goes by the time of day, which may have been set back by any amount.
        let was_set_back = self.last_unique > instant.time + SECOND;
        self.last_unique = if was_set_back { instant.time } else { instant.time.max(self.last_unique + 1) };
        self.last_unique + 1000 * instant.now().unix_offset_millis
    }

    /// Whether an entry that gives a key a deadline must have a new record. One is enough for each millisecond.
    pub fn is_record_due(&self, instant: RequestTime) -> bool {
        !self.has_recorded || self.is_older_than(instant.time % 1000 + 1, instant)
    }

    fn is_older_than(&self, gap: Micros, instant: RequestTime) -> bool {
        !instant.follows_from_record || self.record.as_ref().is_none_or(|it| instant.time - it.time >= gap)
    }

    /// The row must go into the log's next entry.
    pub fn record<S: Store, R>(
        &mut self,
        local: &Local<S, R>,
        (shard, replicas): (ShardId, &[Replica]),
        instant: RequestTime,
    ) -> Effect {
        let time = instant.time.max(self.record.as_ref().map_or(0, |last| last.time + 1));
        let record = ClockRecord {
            time,
            confirmed: instant.confirmed,
            unix_offset_millis: instant.offset.millis,
            skew: instant.offset.skew(&local.features),
            uptimes: self.uptimes_at(time, local, replicas, instant.lead),
        };
        (self.index, self.restart, self.has_recorded) = (local.log(shard).last().index + 1, None, true);
        self.record.insert(record).row()
    }

    /// The uptime at which each replica's machine is to vouch for `time`.
    fn uptimes_at<S, R>(
        &self,
        time: Micros,
        local: &Local<S, R>,
        replicas: &[Replica],
        lead: Bounds,
    ) -> Vec<Uptime> {
        let oldest = oldest_reading(local, replicas);
        let uptime = |&Replica { member, .. }: &Replica| {
            let Reading { kernel_boot, uptime, asked, .. } = local.readings.of(member, local.now)?;
            // No machine may stay ahead of the count by which this primary dates keys.
            let level = lead.least + if self.has_recorded { uptime.least } else { uptime.most };
            // The count may include a jump that came before this reading, and after an older one.
            let anew = uptime.most + lead.most + micros(asked.saturating_sub(oldest?));
            // Pairing anew loses a round trip, which would add up.
            let carried = self.record.as_ref().and_then(|last| {
                let then =
                    last.uptimes.iter().find(|it| (it.member, it.kernel_boot) == (member, kernel_boot))?;
                Some(then.micros + time - last.time)
            });
            let micros =
                if member == local.me { level } else { level.max(carried.unwrap_or(anew).min(anew)) };
            Some(Uptime { member, kernel_boot, micros })
        };
        replicas.iter().filter_map(uptime).collect()
    }

    /// Keeps the clock going with no client. This or [`Self::sweep`] is due with each heartbeat.
    pub fn tick<S: Store, R>(
        &mut self,
        local: &mut Local<S, R>,
        replicas: &[Replica],
    ) -> Option<RequestTime> {
        self.record.as_ref()?;
        let instant = self.read(local, replicas)?;
        self.jump = instant.offset.jump.map(|(_, millis)| millis).or(instant.offset.denied);
        Some(instant)
    }

    /// A tick in an epoch that takes writes. The row must go into the log's next entry.
    pub fn sweep<S: Store, R>(
        &mut self,
        local: &mut Local<S, R>,
        (shard, replicas): (ShardId, &[Replica]),
    ) -> Option<Effect> {
        let instant = self.tick(local, replicas)?;
        let is_due = match local.store.next_deadline(shard) {
            Some(next) if next < instant.now().millis => self.is_older_than(BUSY_RECORD_GAP, instant),
            None if instant.offset.jump.is_none() => !instant.is_record_current,
            _ => self.is_older_than(RECORD_GAP, instant),
        };
        (self.index <= local.committed(shard) && is_due)
            .then(|| self.record(local, (shard, replicas), instant))
    }
}

/// Asks for the clocks of an epoch that is about to serve, so that no request has to wait for them.
pub(crate) fn prepare<S: Store, R>(local: &mut Local<S, R>, shard: ShardId, epoch: &Epoch) {
    if let Some(record) = local.store.clock(shard) {
        let recorded = Vec::from_iter(record.uptimes.iter().map(|then| then.member));
        ask_for_readings(local, epoch.replicas.iter().map(|replica| replica.member).chain(recorded));
    }
}

fn ask_for_readings<S, R>(local: &mut Local<S, R>, members: impl Iterator<Item = MemberId>) {
    for member in members {
        local.readings.due(member, local.now).into_iter().for_each(|member| ask(local, member));
    }
}

/// The times of day on some members beyond the shard. `None` while one may still answer.
fn other_clocks<S, R>(local: &mut Local<S, R>, replicas: &[Replica]) -> Option<Vec<Bounds>> {
    // Each member asks those that follow it, so that none is asked by all.
    let up = local.routing.peers_after(local.me).filter(|peer| peer.up).map(|peer| peer.id);
    let others = up.filter(|id| replicas.iter().all(|replica| replica.member != *id));
    let others = Vec::from_iter(others.take(OTHER_CLOCKS));
    ask_for_readings(local, others.iter().copied());
    let unix = |id: &MemberId| Some(local.readings.of(*id, local.now)?.unix);
    let is_awaited = |id: &MemberId| unix(id).is_none() && local.readings.is_awaited(*id, local.now);
    (!others.iter().any(is_awaited)).then(|| others.iter().filter_map(unix).collect())
}

fn is_nobody_silent<S, R>(local: &Local<S, R>, replicas: &[Replica], heard: &[Bounds]) -> bool {
    let others = local.routing.peers().filter(|peer| peer.up).count().saturating_sub(replicas.len());
    heard.len() >= others.min(OTHER_CLOCKS) && local.routing.peers().all(|peer| peer.up || peer.given_up)
}

/// Asks the replicas for their clocks again, since a request has met a key whose time seems to have come.
pub(crate) fn ask_to_confirm<S, R>(local: &mut Local<S, R>, replicas: &[Replica]) {
    for replica in replicas {
        if local.readings.ask_again(replica.member, local.now) {
            ask(local, replica.member);
        }
    }
}

fn ask<S, R>(local: &mut Local<S, R>, member: MemberId) {
    local.outputs.push(Output::Send(member, Message::about_clocks(ClockMessage::Ask(local.now))));
}

/// When the oldest of the other replicas' readings was asked for. `None` if one is missing.
fn oldest_reading<S, R>(local: &Local<S, R>, replicas: &[Replica]) -> Option<Time> {
    let mut others = replicas.iter().filter(|replica| replica.member != local.me);
    others.try_fold(local.now, |oldest, it| Some(oldest.min(local.readings.of(it.member, local.now)?.asked)))
}

#[cfg(test)]
mod tests;
