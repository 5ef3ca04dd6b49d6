//! What holds up shards and drains: the cause in words, with the shards and members that it concerns.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::admin::{Blockage, Hindrance};
use ebb_protocol::capacity::Shortage;
use ebb_protocol::control::HUNG_DISK;
use ebb_protocol::{COPIES, MemberId, ShardId};

use crate::knowledge::Fault;
use crate::observe::Observer;
use crate::roster::Presence;
use crate::situation::Situation;
use crate::wording::{blockage, list_members};

/// Any more causes that concern single shards are summed up by their kind.
const CAUSES_AT_MOST: usize = 8;
const NOTES_TAKE_AT_MOST: Duration = Duration::from_secs(10);

impl Situation<'_> {
    /// The absent members that the shard needs. Any holder of its data may end an impasse, unless a forced restart
    /// caused it.
    fn absent(&self, kind: Hindrance) -> impl Iterator<Item = MemberId> {
        let holders = self.replicas().iter().map(|replica| &replica.member).chain(&self.record.former);
        let holders = holders.filter(move |_| matches!(kind, Hindrance::Impasse | Hindrance::Damaged));
        let can_help = kind != Hindrance::Impasse || !self.is_unrecovered() || self.decision.is_some();
        let others = if kind == Hindrance::Impasse { self.awaited_for_the_map() } else { Vec::new() };
        self.home
            .iter()
            .chain(holders)
            .copied()
            .chain(others)
            .filter(move |member| can_help && !self.roster.is_up(*member))
    }

    fn absent_sources(&self) -> impl Iterator<Item = MemberId> {
        let running = self.record.copies.iter().filter(|copy| self.is_running(copy) && !self.is_paused());
        running.map(|copy| copy.from).filter(|source| !self.roster.is_up(*source))
    }

    /// Full replicas that are up, but have let a write or an epoch change time out. Their copies may well be sound.
    fn unresponsive(&self) -> impl Iterator<Item = MemberId> {
        let timed_out = self.known.timeouts > 0 && self.known.attempt.obstacle.is_none();
        let is_late = move |member| self.has_stalled(member) || (timed_out && self.has(member, Fault::Unfit));
        self.sources().filter(move |member| is_late(*member) && !self.is_unrecovered())
    }

    /// The holders that a person may choose against, if the shard waits for that.
    pub fn awaiting_a_choice(&self) -> BTreeSet<MemberId> {
        let waits = matches!(self.hindrance(), Some((Hindrance::Disputed, _)));
        self.best_holders().into_iter().filter(|it| waits && !self.is_overruled(*it)).collect()
    }

    fn hindrance(&self) -> Option<(Hindrance, String)> {
        if let Some(impasse) = self.impasse() {
            if self.unresponsive().next().is_some() {
                let text = "a copy that is needed is on a member that is hung or very slow; check its disk and network";
                return Some((Hindrance::Unresponsive, text.into()));
            }
            return Some((
                if self.has_only_unproved_copies() { Hindrance::SoleWitness } else { Hindrance::Impasse },
                impasse,
            ));
        }
        if self.is_disputed() {
            let text =
                "nothing shows which replica is right, so none is copied until you `ebb replace` the others";
            return Some((Hindrance::Disputed, text.into()));
        }
        if self.live_copies() > 0 && self.senders().next().is_none() {
            let text = format!(
                "every copy that is up is known to differ; bring back {}, or `ebb forget` hosts that are gone for good",
                list_members(&Vec::from_iter(self.best_holders()))
            );
            return Some((Hindrance::MemberDown, text));
        }
        if self.active().is_some_and(|epoch| self.is_best_left(epoch.primary)) {
            if self.unreadable().next().is_some() {
                let text = "no copy that is up can be read in full, but one may be sound, on a disk that fails its \
                            reads; check that disk";
                return Some((Hindrance::Unreadable, text.into()));
            }
            if self.live_copies() > 0 {
                let text = "the only whole copy is known to differ, so keys that the others can't read get an error; if \
                            those can't mend each other, `ebb replace` them to go on from it";
                return Some((Hindrance::Disputed, text.into()));
            }
            let text = "every copy that is up is damaged; keys that none of them can read get an error";
            return Some((Hindrance::Damaged, text.into()));
        }
        let reads_only = self.active().is_some_and(|epoch| !epoch.takes_writes());
        if reads_only && let zones @ ..COPIES = self.usable_zones() {
            let text = format!("reads only: writes need {COPIES} live zones, and there are {zones}");
            return Some((Hindrance::TooFewZones, text));
        }
        if reads_only && self.awaits_coordinators() {
            let text = "reads only, until the other coordinators are seated; if too few members or zones are \
                        left for them, apply a spec with fewer `coordinators` or `coordinatorZones`";
            return Some((Hindrance::TooFewZones, text.into()));
        }
        if reads_only && self.needs_trees() && self.home.len() < COPIES && self.record.copies.is_empty() {
            let text = "reads only, as no live member in a third zone has room for a replica";
            return Some((Hindrance::NoRoom, text.into()));
        }
        if self.absent_right_holders().next().is_some() {
            let text = "a copy that is known to differ only stands in; bring back the member that has the right \
                        rows, or `ebb replace` those that differ";
            return Some((Hindrance::MemberDown, text.into()));
        }
        let is_lost = |member: &MemberId| self.map.members.get(member).is_none_or(|member| member.lost);
        let absent: Vec<MemberId> = self.owed().filter(|member| !self.roster.is_up(*member)).collect();
        let (kind, text) = if reads_only {
            (Hindrance::CatchingUp, "reads only, until a replica in a third zone has caught up")
        } else if absent.iter().any(|member| self.roster.is(*member, |member| member.resting)) {
            (Hindrance::Resting, "a replica is on a member that is restarting or in maintenance")
        } else if self.home.len() < COPIES || absent.iter().any(is_lost) {
            (Hindrance::NoRoom, "a replica is missing, and no live member in a third zone has room for it")
        } else if !absent.is_empty() {
            (
                Hindrance::MemberDown,
                "a member is not answering; its replicas are rebuilt elsewhere if it stays away",
            )
        } else if self.absent_sources().next().is_some() {
            (
                Hindrance::MemberDown,
                "a copy's source is not answering; it starts again from another if that one stays away",
            )
        } else {
            return None;
        };
        Some((kind, text.into()))
    }
}

impl Observer<'_> {
    pub fn blocked(&self) -> Vec<Blockage> {
        if self.view.roster.registration_deadline().is_some() {
            let text = "the coordinators have a new leader, and members are still registering";
            return Vec::from_iter(
                [blockage(Hindrance::Registering, text)].into_iter().chain(self.blocked_commits()),
            );
        }
        let mut blocked = self.rooms.blocked_writes(self.view);
        blocked.extend(self.blocked_leases().or_else(|| self.blocked_notes()));
        blocked.extend(self.blocked_commits());
        blocked.extend(self.blocked_shards());
        blocked.extend(self.blocked_drain());
        blocked.extend(self.blocked_copies());
        blocked.extend(self.blocked_proofs());
        blocked.extend(self.view.health.blockages(self.view.roster));
        blocked
    }

    /// Voters whose disks hang still confirm the lead, so the leader answers though it can change nothing.
    fn blocked_commits(&self) -> Option<Blockage> {
        let view = self.view;
        self.proposer.waiting_since().filter(|since| view.now >= *since + HUNG_DISK)?;
        let all = view.map.records().map(|record| record.id);
        let is_stuck = |it: Situation| !it.is_at_rest() || !it.condition(&BTreeSet::new()).is_writable;
        let shards = Vec::from_iter(all.filter(|shard| is_stuck(view.situation(*shard))));
        let members = view.map.voters.iter().copied().filter(|voter| view.health.waits_for_its_disk(*voter));
        let text =
            "no failover or repair can begin, as the coordinators are slow to save it; check their disks";
        Some(Blockage { shards, members: members.collect(), ..blockage(Hindrance::Unresponsive, text) })
    }

    fn blocked_proofs(&self) -> Option<Blockage> {
        let view = self.view;
        view.roster.members.values().find(|member| member.is_leaving())?;
        let waits =
            |it: Situation| it.compares_sources() && it.is_fully_replicated() && it.has_uncompared_twins();
        let shards = Vec::from_iter(view.map.copied_shards().filter(|shard| waits(view.situation(*shard))));
        let text = "two replicas have their rows from one, so all three are being compared";
        (!shards.is_empty()).then(|| Blockage { shards, ..blockage(Hindrance::Comparing, text) })
    }

    fn blocked_leases(&self) -> Option<Blockage> {
        let view = self.view;
        let text = "half of the cluster or more is down, so the rest stops serving; bring members back, or `ebb forget` \
                    hosts that are gone for good";
        (!view.has_most_members()).then(|| Blockage {
            shards: view.map.records().map(|record| record.id).collect(),
            members: view.map.weights().members().filter(|member| !view.roster.is_up(*member)).collect(),
            ..blockage(Hindrance::Minority, text)
        })
    }

    fn blocked_notes(&self) -> Option<Blockage> {
        let view = self.view;
        let since = view.roster.awaits_notes_since?;
        if view.map.have_noters_noted(|member| view.roster.is_up(member)) {
            let is_silent =
                |it: &MemberId| view.roster.session(*it).is_some_and(|it| it.noted < it.asked_to_note);
            let silent = Vec::from_iter(view.map.noters().filter(is_silent));
            let text = format!(
                "new members, and shards with two replicas, wait for {} to write the file `map-version`; check the disk",
                list_members(&silent)
            );
            return (view.now >= since + NOTES_TAKE_AT_MOST && !silent.is_empty()).then(|| Blockage {
                members: silent.into_iter().collect(),
                ..blockage(Hindrance::Unresponsive, text)
            });
        }
        let text = "new members, and shards with two replicas, wait for more of the earlier members; bring those back, or \
                    `ebb forget` hosts that are gone for good";
        Some(Blockage {
            shards: view.unfinished.iter().copied().collect(),
            members: view.map.noters().filter(|member| !view.roster.is_up(*member)).collect(),
            ..blockage(Hindrance::Minority, text)
        })
    }

    fn blocked_shards(&self) -> Vec<Blockage> {
        let mut by_cause: BTreeMap<(Hindrance, String), Blockage> = BTreeMap::new();
        // The plan that is on its way may end any other.
        let stands = |(kind, _): &(Hindrance, String)| {
            use Hindrance::{Damaged, Impasse, SoleWitness, Unreadable, Unresponsive};
            !self.planning.is_outdated()
                || matches!(kind, Impasse | SoleWitness | Unresponsive | Damaged | Unreadable)
        };
        for &shard in self.view.unfinished {
            let situation = self.view.situation(shard);
            let Some(mut cause) = situation.hindrance().filter(stands) else { continue };
            // Only an impasse names members in its text, so only it has many texts.
            if cause.0 == Hindrance::Impasse
                && by_cause.len() >= CAUSES_AT_MOST
                && !by_cause.contains_key(&cause)
            {
                cause.1 = "too few copies of further shards are on members that are up".into();
            }
            let entry = by_cause.entry(cause).or_insert_with_key(|(kind, text)| blockage(*kind, text));
            entry.shards.push(shard);
            match entry.kind {
                Hindrance::Unresponsive => entry.members.extend(situation.unresponsive()),
                Hindrance::Unreadable => entry.members.extend(situation.unreadable()),
                Hindrance::Damaged => {
                    entry.members.extend(situation.absent(entry.kind).chain(situation.senders()))
                }
                Hindrance::MemberDown => {
                    entry.members.extend(situation.absent(entry.kind).chain(situation.absent_sources()));
                    entry.members.extend(situation.absent_right_holders());
                    if situation.senders().next().is_none() {
                        entry.members.extend(situation.best_holders());
                    }
                }
                Hindrance::Disputed => entry.members.extend(situation.awaiting_a_choice()),
                kind => entry.members.extend(situation.absent(kind)),
            }
        }
        by_cause.into_values().collect()
    }

    fn blocked_drain(&self) -> Option<Blockage> {
        if self.view.map.shards.is_empty() || self.planning.is_outdated() {
            return None;
        }
        let is_leaving = |member: &MemberId| self.view.roster.is(*member, Presence::is_leaving);
        let stranded = |situation: Situation<'_>| {
            let held = situation.full_replicas().filter(|_| situation.is_paused());
            situation.home.iter().copied().chain(held).filter(is_leaving).collect::<Vec<_>>()
        };
        let all = self.view.map.records().map(|record| (record.id, stranded(self.view.situation(record.id))));
        let (shards, members): (Vec<ShardId>, Vec<_>) = all.filter(|(_, it)| !it.is_empty()).unzip();
        let awaited: Vec<MemberId> = self.view.awaited().collect();
        if !awaited.is_empty() {
            let text = format!("moves wait for {} to start", list_members(&awaited));
            return Some(Blockage {
                shards,
                members: awaited.into_iter().collect(),
                ..blockage(Hindrance::Awaited, text)
            });
        }
        let cause = match self.view.map.policy.paused {
            _ if shards.is_empty() => return None,
            true => blockage(Hindrance::Paused, "the drain is paused"),
            false => blockage(
                Hindrance::NoRoom,
                "the drain waits for space, as no live member in a free zone has room",
            ),
        };
        Some(Blockage { shards, members: members.into_iter().flatten().collect(), ..cause })
    }

    fn blocked_copies(&self) -> impl Iterator<Item = Blockage> {
        let about = |kind, members: Vec<MemberId>, text: fn(String) -> String| {
            let is_owed =
                |shard: &ShardId| self.view.situation(*shard).owed().any(|it| members.contains(&it));
            (!members.is_empty()).then(|| Blockage {
                shards: self.view.unfinished.iter().copied().filter(is_owed).collect(),
                members: members.iter().copied().collect(),
                ..blockage(kind, text(list_members(&members)))
            })
        };
        let mut short = Vec::from_iter(self.copies.short_of_space().iter().copied());
        short.retain(|member| self.view.roster.is(*member, |member| member.disk.is_some()));
        let is_for_space =
            |cause: &str| [Shortage::Volume, Shortage::Disk].iter().any(|it| cause.contains(&it.to_string()));
        let (full, faulty): (Vec<_>, Vec<_>) =
            self.copies.transfers().barred().partition(|it| is_for_space(it.1));
        let is_leaving = |member: &MemberId| self.view.roster.is(*member, Presence::is_leaving);
        let has_work = !self.view.unfinished.is_empty()
            || self.view.map.shards.iter().flat_map(|it| &it.home).any(is_leaving);
        short.extend(full.into_iter().filter(|_| has_work).map(|(member, _)| member));
        short.sort_unstable();
        short.dedup();
        let space = about(Hindrance::NoRoom, short, |names| format!("copies wait for space on {names}"));
        let barred = faulty.into_iter().filter(move |_| has_work).map(|(member, cause)| {
            let text =
                format!("{} can't take copies: {cause}; check its disk and network", list_members(&[member]));
            Blockage { members: [member].into(), ..blockage(Hindrance::SlowCopies, text) }
        });
        space.into_iter().chain(barred)
    }
}
