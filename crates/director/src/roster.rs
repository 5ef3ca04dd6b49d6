//! Which members are up, as this leader sees it. Only liveness depends on these judgements.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::admin::Standing;
use ebb_protocol::capacity::{DiskSpace, LOG_RESERVE_BYTES};
use ebb_protocol::control::HEARTBEAT_INTERVAL;
use ebb_protocol::map::Replica;
use ebb_protocol::{MemberConfig, MemberId, ShardId, Time};

use crate::command::Start;
use crate::health::is_widespread;
use crate::{ClusterMap, SessionId, scramble};

/// A live member is heard from more often than this.
pub(crate) const QUIET: Duration = HEARTBEAT_INTERVAL.saturating_mul(5).checked_div(2).unwrap();
/// A new leader waits this long after the latest registration for the next: longer after a restart,
/// because processes start more unevenly than they reconnect.
const WAIT_AFTER_RECONNECT: Duration = Duration::from_millis(200);
const WAIT_AFTER_RESTART: Duration = Duration::from_millis(1000);
/// Until most members have found it, a new leader blames their absence on the search.
const WAIT_FOR_MOST: Duration = Duration::from_secs(3);
/// However members trickle in, nobody is waited for longer than this.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Liveness {
    /// The member hasn't been heard from in this term, and isn't judged yet.
    Expected,
    /// The member is in session, with its boot committed.
    Up,
    Down,
}

#[derive(Debug)]
pub(crate) struct Session {
    pub id: SessionId,
    pub start: Start,
    pub config: MemberConfig,
    pub heard_at: Time,
    /// The counts that the member last reported.
    pub answered: Option<ebb_protocol::control::Answered>,
    pub copied_bytes: u64,
    pub read_back: ebb_protocol::read_back::ReadBackReport,
    /// The digest of the weights that the member goes by.
    pub weights: u64,
    /// The latest versions of the map that it was asked to sync a note of, and has.
    pub asked_to_note: u64,
    pub noted: u64,
}

#[derive(Debug)]
pub(crate) struct Presence {
    pub zone: usize,
    pub host: usize,
    pub standing: Standing,
    pub resting: bool,
    pub liveness: Liveness,
    /// When it last came up or ceased to be up, or else when this leader first knew of it.
    pub since: Time,
    pub session: Option<Session>,
    /// Its round trip, as `health` has measured it. Every wait for the member allows for that.
    pub delay: Duration,
    pub disk: Option<DiskSpace>,
    /// Its next sync may hang for lack of space, and others can stand in for it.
    pub is_out_of_disk: bool,
    pub clock_jump: Option<i64>,
    /// The shards whose records it is sent.
    pub shards: BTreeSet<ShardId>,
    /// How many shards it leads, or is about to.
    pub leads: usize,
}

pub(crate) struct Roster {
    pub members: BTreeMap<MemberId, Presence>,
    /// Zones and hosts, numbered.
    labels: BTreeMap<String, usize>,
    /// Members that are up, in an order that mixes zones.
    up: BTreeSet<(u64, MemberId)>,
    up_by_zone: BTreeMap<usize, usize>,
    elected_at: Time,
    registration_deadline: Option<Time>,
    last_restart: Option<Time>,
    /// When a member that was said to be switched off last came back, while others were still away.
    pub last_return: Option<Time>,
    /// The member that gathers the lease for all, for as long as it is up.
    gatherer: Option<MemberId>,
    /// Most of the weight has registered with this leader.
    pub has_met_most: bool,
    /// The latest version of the map of which most are known to have synced a note.
    pub noted_by_most: u64,
    pub awaits_notes_since: Option<Time>,
    /// So many members have told this leader what they know that the map can't be old, and their commits are recorded.
    pub has_heard_enough: bool,
}

impl Presence {
    pub fn is_up(&self) -> bool {
        self.liveness == Liveness::Up
    }

    pub fn is_leaving(&self) -> bool {
        self.standing != Standing::Active
    }

    pub fn live_session(&self) -> Option<&Session> {
        self.session.as_ref().filter(|_| self.is_up())
    }

    /// Whether its disk is well clear of running out. True until it has said.
    pub fn has_room_for_logs(&self) -> bool {
        self.disk.is_none_or(|disk| disk.free >= LOG_RESERVE_BYTES / 2)
    }

    fn silent_for(&self, now: Time) -> Option<Duration> {
        self.session.as_ref().map(|session| now.saturating_sub(session.heard_at + self.delay / 2))
    }

    pub fn is_heard(&self, now: Time) -> bool {
        self.silent_for(now).is_some_and(|silence| silence < QUIET)
    }
}

impl Roster {
    pub fn new(now: Time, map: &ClusterMap) -> Self {
        let mut roster = Self {
            members: BTreeMap::new(),
            labels: BTreeMap::new(),
            up: BTreeSet::new(),
            up_by_zone: BTreeMap::new(),
            elected_at: now,
            registration_deadline: Some(now + WAIT_AFTER_RECONNECT),
            last_restart: None,
            last_return: None,
            gatherer: None,
            has_met_most: false,
            noted_by_most: 0,
            awaits_notes_since: None,
            has_heard_enough: map.shards.is_empty(),
        };
        for (&id, member) in &map.members {
            roster.refresh(now, map, id);
            if member.start.is_some() && !member.lost && member.standing != Standing::Retired {
                roster.set_liveness(now, id, Liveness::Expected);
            }
        }
        roster
    }

    /// Takes in what the map now says of a member.
    pub fn refresh(&mut self, now: Time, map: &ClusterMap, id: MemberId) {
        let Some(member) = map.members.get(&id) else { return };
        let (zone, host) = (self.label(&member.spec.zone), self.label(&member.spec.host));
        let presence = self.members.entry(id).or_insert_with(|| Presence {
            zone,
            host,
            standing: member.standing,
            resting: false,
            liveness: Liveness::Down,
            since: now,
            session: None,
            delay: Duration::ZERO,
            disk: None,
            is_out_of_disk: false,
            clock_jump: None,
            shards: BTreeSet::new(),
            leads: 0,
        });
        presence.standing = member.standing;
        presence.resting = map.policy.resting.contains(&id);
    }

    fn label(&mut self, name: &str) -> usize {
        let next = self.labels.len();
        *self.labels.entry(name.to_owned()).or_insert(next)
    }

    pub fn label_of(&self, number: usize) -> &str {
        self.labels.iter().find(|(_, it)| **it == number).map_or("", |(name, _)| name)
    }

    pub fn get(&self, member: MemberId) -> Option<&Presence> {
        self.members.get(&member)
    }

    pub fn get_mut(&mut self, member: MemberId) -> Option<&mut Presence> {
        self.members.get_mut(&member)
    }

    pub fn is(&self, member: MemberId, test: impl FnOnce(&Presence) -> bool) -> bool {
        self.get(member).is_some_and(test)
    }

    pub fn is_up(&self, member: MemberId) -> bool {
        self.is(member, Presence::is_up)
    }

    pub fn session(&self, member: MemberId) -> Option<&Session> {
        self.get(member)?.live_session()
    }

    /// Whether the very process that the epoch names is up.
    pub fn has_stayed(&self, replica: &Replica) -> bool {
        self.session(replica.member).is_some_and(|session| session.start.boot == replica.boot)
    }

    pub fn set_liveness(&mut self, now: Time, member: MemberId, liveness: Liveness) {
        let Some(presence) = self.members.get_mut(&member) else { return };
        let before = std::mem::replace(&mut presence.liveness, liveness);
        if (before == Liveness::Up) == (liveness == Liveness::Up) {
            return;
        }
        presence.since = now;
        let (key, in_zone) = ((scramble(0, member.0.into()), member), self.up_by_zone.entry(presence.zone));
        if liveness == Liveness::Up {
            self.up.insert(key);
            *in_zone.or_default() += 1;
        } else {
            self.up.remove(&key);
            *in_zone.or_default() -= 1;
        }
        self.gatherer = self.gatherer.filter(|it| self.is_up(*it)).or_else(|| self.up_from(0).next());
    }

    pub fn gatherer(&self) -> Option<MemberId> {
        self.gatherer
    }

    pub fn live_members(&self) -> usize {
        self.up.len()
    }

    pub fn live_zones(&self) -> usize {
        self.up_by_zone.values().filter(|members| **members > 0).count()
    }

    /// Every member that is up, starting from a place that `seed` picks.
    pub fn up_from(&self, seed: u64) -> impl Iterator<Item = MemberId> {
        let start = (seed, MemberId(0));
        self.up.range(start..).chain(self.up.range(..start)).map(|(_, member)| *member)
    }

    pub fn note_registration(&mut self, now: Time, restarted: bool) {
        if restarted {
            self.last_restart = Some(now);
        }
        if let Some(until) = &mut self.registration_deadline {
            let wait = if restarted { WAIT_AFTER_RESTART } else { WAIT_AFTER_RECONNECT };
            // Where the first were slow to come, the last will be too.
            let wait = wait.max(now.saturating_sub(self.elected_at) / 2);
            *until = (*until).max(now + wait).min(self.elected_at + LONGEST_WAIT);
        }
    }

    pub fn registration_deadline(&self) -> Option<Time> {
        self.registration_deadline
    }

    /// Whether a member that isn't up yet has had too little time to find this leader.
    pub fn may_still_hear_from_someone(&self, now: Time) -> bool {
        let is_missing = |member: &Presence| !member.is_up() && member.standing != Standing::Retired;
        now < self.elected_at + LONGEST_WAIT && self.members.values().any(is_missing)
    }

    /// Ends the wait for members to find a new leader, if it is time. Returns those that haven't.
    pub fn end_registration(&mut self, now: Time) -> Vec<MemberId> {
        let Some(until) = self.registration_deadline else { return Vec::new() };
        let expected = self.members.iter().filter(|(_, member)| member.liveness == Liveness::Expected);
        let absent: Vec<MemberId> = expected.map(|(id, _)| *id).collect();
        if now < until && !absent.is_empty() {
            return Vec::new();
        }
        if absent.len() > self.up.len() && now < self.elected_at + WAIT_FOR_MOST
            || is_widespread(&absent, self) && now < self.elected_at + LONGEST_WAIT
        {
            self.registration_deadline = Some(now + WAIT_AFTER_RECONNECT);
            return Vec::new();
        }
        self.registration_deadline = None;
        absent
    }

    /// Whether a member that is away is likely to register in a moment, as others are doing.
    pub fn may_be_restarting(&self, now: Time, member: MemberId) -> bool {
        let others_are = self.last_restart.is_some_and(|at| now < at + WAIT_AFTER_RESTART);
        self.is(member, |member| match member.liveness {
            Liveness::Up => false,
            Liveness::Expected => true,
            Liveness::Down => others_are && now < member.since + LONGEST_WAIT,
        })
    }

    pub fn are_members_returning(&self, now: Time) -> bool {
        self.last_return.is_some_and(|at| now < at + LONGEST_WAIT)
    }

    /// The leader itself didn't run for a while, so that time is held against nobody.
    pub fn excuse(&mut self, pause: Duration) {
        for session in self.members.values_mut().filter_map(|member| member.session.as_mut()) {
            session.heard_at += pause;
        }
        if let Some(until) = &mut self.registration_deadline {
            *until += pause;
            self.elected_at += pause;
        }
    }

    pub fn clock_jump(&self) -> Option<i64> {
        let up = self.members.values().filter(|member| member.is_up());
        up.filter_map(|member| member.clock_jump).max_by_key(|millis| millis.unsigned_abs())
    }

    /// Members that have been silent for this long.
    pub fn silent(&self, now: Time, limit: Duration) -> Vec<MemberId> {
        let silent = self.members.iter().filter(|(_, member)| member.silent_for(now) >= Some(limit));
        silent.map(|(id, _)| *id).collect()
    }
}
