//! Which shards can't go on without a person, and why.

use std::collections::BTreeSet;

use ebb_protocol::admin::Refusal;
use ebb_protocol::control::Obstacle;
use ebb_protocol::log::Position;
use ebb_protocol::map::{Activation, PassedOver, Replica};
use ebb_protocol::recovery::{Decision, Impasse, Impasses};
use ebb_protocol::{EpochNumber, MemberId, lineage};

use crate::facts::View;
use crate::knowledge::Fault;
use crate::map::named;
use crate::situation::Situation;
use crate::wording::list_members;

impl Situation<'_> {
    /// Whether the map has lost track of it, so that only what members hold says where it is.
    pub fn is_unrecovered(&self) -> bool {
        self.map.is_unrecovered(self.record.id)
    }

    /// An unrecovered shard's members serve on as they were, but not in an epoch below this, since another has taken its place.
    pub fn ended_below(&self) -> EpochNumber {
        let latest = self.known.holders.values().map(|holder| holder.last.epoch).max().unwrap_or(0);
        if self.map.rival.is_some() { self.map.epoch_floor - 1 } else { latest.min(self.map.epoch_floor - 1) }
    }

    /// The last epoch in the member's log, if it is up.
    fn epoch_held_by(&self, member: MemberId) -> Option<EpochNumber> {
        self.known.holders.get(&member).filter(|_| self.roster.is_up(member)).map(|holder| holder.last.epoch)
    }

    fn best_copy(&self) -> Option<MemberId> {
        let holders = self.known.holders.iter();
        let usable = holders.filter(|(member, _)| self.has_files(**member) && self.map.may_vote(**member));
        usable.max_by_key(|(_, holder)| holder.last).map(|(member, _)| *member)
    }

    /// Whether its log reaches the epoch of the best full copy.
    pub fn is_abreast(&self, member: MemberId) -> bool {
        self.best_copy().is_some_and(|best| self.epoch_held_by(member) >= self.epoch_held_by(best))
    }

    /// Whether the primary found too few witnesses, though no replica is awaited and some have the files and the log.
    pub fn has_only_unproved_copies(&self) -> bool {
        let Some(active) = &self.record.active else { return false };
        let is_witness = |replica: &Replica| {
            self.roster.session(replica.member).is_some_and(|session| session.start.disk == replica.disk)
                && self.is_current(replica.member)
                && !self.has_holes(replica.member)
        };
        matches!(self.known.attempt.obstacle, Some(Obstacle::NoWitness { .. }))
            && self.roster.has_heard_enough
            && self.awaited_replicas().next().is_none()
            && active.epoch.replicas.iter().any(is_witness)
            && self.spoilt_replicas().next().is_some()
            && !self.has_only_old_witnesses()
    }

    /// Where its log ended when it registered, if it is up and still has the disk with which it joined the active epoch.
    fn witnessed(&self, replica: &Replica) -> Option<Position> {
        let start = self.record.active.as_ref()?.activation.start;
        self.roster.session(replica.member).filter(|session| session.start.disk == replica.disk)?;
        self.known.holders.get(&replica.member).map(|holder| holder.last).filter(|last| *last >= start)
    }

    /// Whether the replicas that are up all lack an entry that is known to be committed.
    fn has_only_old_witnesses(&self) -> bool {
        let best = self.replicas().iter().filter_map(|replica| self.witnessed(replica)).max();
        best.zip(self.map.committed(self.record.id)).is_some_and(|(best, committed)| best < committed)
            && !self.replicas().iter().any(|replica| self.roster.has_stayed(replica))
    }

    /// The replicas that are away, and that no person has given up.
    fn awaited_replicas(&self) -> impl Iterator<Item = MemberId> {
        let members = self.replicas().iter().map(|replica| replica.member);
        members.filter(|member| !self.roster.is_up(*member) && !self.map.given_up.contains(member))
    }

    /// The replicas that are back on a disk that is empty, damaged or from before the epoch.
    fn spoilt_replicas(&self) -> impl Iterator<Item = MemberId> {
        let others = self.replicas().iter().filter(|replica| self.witnessed(replica).is_none());
        others.map(|replica| replica.member).filter(|member| self.roster.is_up(*member))
    }

    /// Members that are down, if the leader must hear some of them before rebooted replicas go on.
    pub fn awaited_for_the_map(&self) -> Vec<MemberId> {
        let is_stuck = matches!(self.known.attempt.obstacle, Some(Obstacle::NoWitness { .. }));
        if self.roster.has_heard_enough || !is_stuck {
            return Vec::new();
        }
        let is_awaited = |id: &MemberId| !self.roster.is_up(*id) && self.map.may_have_weight(*id);
        self.map.member_ids().filter(is_awaited).collect()
    }

    /// The replicas that a person gave up, if `epoch` opens with none beside them that stayed up.
    pub fn passed_over_by(&self, epoch: EpochNumber, activation: &Activation) -> Vec<PassedOver> {
        let is_proved = self.replicas().iter().any(|replica| self.roster.has_stayed(replica));
        let Some(inherited) = activation.inherited.filter(|_| !is_proved && self.decision.is_none()) else {
            return Vec::new();
        };
        let members = self.replicas().iter().map(|replica| replica.member);
        let unheard = members.filter(|it| self.map.given_up.contains(it) && !self.roster.is_up(*it));
        unheard.map(|member| PassedOver { member, reached: inherited.position, epoch }).collect()
    }

    /// Whether a learner's log will do, since the epoch took no writes and all its replicas can answer.
    fn needs_no_witness(&self) -> bool {
        self.active().is_some_and(|epoch| !epoch.takes_writes())
            && self.replicas().iter().all(|replica| self.roster.is_up(replica.member))
    }

    /// Why the proposed primary has too few witnesses. `None` if that is about to pass.
    fn want_of_witnesses(&self, silent: &[MemberId]) -> Option<String> {
        const LACKS: &str = "too few replicas can vouch for the latest writes";
        if self.has_only_old_witnesses() {
            let lacks = "the copies that are up are on old disks, and lack acknowledged writes";
            return Some(format!("{lacks}; {}", needs(silent)));
        }
        let spoilt = Vec::from_iter(self.spoilt_replicas());
        let witnesses = self.replicas().iter().filter_map(|replica| self.witnessed(replica)).count();
        if self.has_only_unproved_copies() {
            return Some(match witnesses {
                ..=1 => {
                    "one copy is left, and since its host rebooted nothing shows that its disk is current; \
                         going on from it loses nothing unless that disk is an old copy"
                        .into()
                }
                _ => format!(
                    "{} came back without its latest writes, and since the other two replicas' hosts rebooted nothing \
                     shows that their disks are current; going on from them loses nothing unless both are old copies",
                    list_members(&spoilt)
                ),
            });
        }
        let awaited = BTreeSet::from_iter(self.awaited_replicas().chain(self.awaited_for_the_map()));
        if awaited.is_empty() && spoilt.is_empty() && !self.roster.has_heard_enough {
            return None;
        }
        let has_enough = spoilt.is_empty() && witnesses > 0 || self.needs_no_witness();
        if awaited.is_empty() || !has_enough {
            return Some(format!("{LACKS}; {}", needs(silent)));
        }
        let hosts =
            BTreeSet::from_iter(awaited.iter().filter_map(|it| Some(&*self.map.members.get(it)?.spec.host)));
        let (them, their_hosts_are) =
            if awaited.len() == 1 { ("it", "its host is") } else { ("them", "their hosts are") };
        Some(format!(
            "{LACKS} after a reboot; waiting for {}. Bring {them} back if you can. If {their_hosts_are} gone for good, \
             `ebb forget {}` goes on without {them}, which loses the latest writes only if the other disks were put back \
             from snapshots",
            list_members(&Vec::from_iter(awaited.iter().copied())),
            Vec::from_iter(hosts).join(" ")
        ))
    }

    /// A full copy from before the recovery that goes further than the one that was chosen, if nothing was written since.
    pub fn better_copy(&self) -> Option<Decision> {
        let unwritten = self.map.unwritten.get(&self.record.id)?;
        self.active().filter(|epoch| epoch.number >= unwritten.from && self.roster.has_met_most)?;
        let copies = self.known.holders.iter().filter(|(member, holder)| {
            let is_better = holder.last > unwritten.position && holder.last.epoch < unwritten.from;
            // A later epoch may have dropped entries that reads have seen since. That is the lesser harm only where
            // its writes were never fenced.
            let only_adds = [0, holder.last.epoch].contains(&unwritten.position.epoch);
            is_better
                && (only_adds || unwritten.is_unfenced)
                && holder.full
                && self.has_files(**member)
                && self.map.may_vote(**member)
        });
        let (source, holder) = copies.max_by_key(|(_, holder)| holder.last)?;
        Some(Decision { source: Some(*source), position: holder.last })
    }

    /// A copy that is as good as the one in which keys were given up, if that one's disk has gone before anything was
    /// copied from it or written.
    pub fn copy_to_salvage_again(&self) -> Option<Decision> {
        let unwritten = self.map.unwritten.get(&self.record.id)?;
        let epoch = self.active().filter(|epoch| epoch.number >= unwritten.from)?;
        let (source, member) = (self.replica(epoch.primary)?, self.map.members.get(&epoch.primary)?);
        let has_gone = member.start.is_some_and(|start| start.disk != source.disk);
        let is_stuck = self.decision.is_none() && self.roster.has_met_most && self.impasse().is_some();
        self.map.given_up_ranks.get(&self.record.id).filter(|_| has_gone && is_stuck)?;
        let (source, _) = self.known.holders.iter().find(|(member, holder)| {
            holder.last == unwritten.position && self.has_tree(**member) && self.map.may_vote(**member)
        })?;
        Some(Decision { source: Some(*source), position: unwritten.position })
    }

    /// Why the shard can't start a new epoch safely with the members that are up.
    pub fn impasse(&self) -> Option<String> {
        if let Some(decision) = self.decision {
            let has_failed = self.known.faults(self.now).any(|(_, fault)| fault == Fault::Unfit);
            return match decision.source {
                Some(source) if !self.roster.is_up(source) => {
                    Some(format!("`ebb recover` chose the copy on {}, which is down", named(source)))
                }
                _ => (has_failed || self.best_primary().is_none()).then(|| {
                    "the copy that `ebb recover` chose is out of reach, or a better one has turned up".into()
                }),
            };
        }
        if let Some(rival) = self.map.rival.filter(|_| self.is_unrecovered()) {
            let theirs =
                self.known.holders.iter().filter(|(_, it)| lineage::count_of(it.last.epoch) == rival);
            let met =
                "two recoveries that knew nothing of each other have met, and only one's writes can stay";
            return Some(match &Vec::from_iter(theirs.map(|(member, _)| *member))[..] {
                [] => met.into(),
                theirs => format!(
                    "{met}. Those on {} are set aside, unless the other recovery's members are switched off and given up",
                    list_members(theirs)
                ),
            });
        }
        if self.is_unrecovered() {
            return Some("the coordinators came back on old disks or were restarted by force, and can't prove the latest state".into());
        }
        if let Some(unconfirmed) = &self.map.unconfirmed {
            return Some(format!(
                "the coordinators restarted after a power cut, and the disks of all zones but one must confirm their \
                 map; waiting for {}",
                list_members(&Vec::from_iter(unconfirmed.unheard.keys().copied()))
            ));
        }
        if self.record.active.is_none()
            || (self.is_serving() && self.record.proposed.is_none() && self.live_copies() > 0)
        {
            return None;
        }
        let holders =
            self.replicas().iter().map(|replica| replica.member).chain(self.record.former.iter().copied());
        let absent: Vec<_> = holders.filter(|member| !self.roster.is_up(*member)).collect();
        let lacks = match (self.best_primary(), &self.known.attempt.obstacle) {
            (None, _) => "no full copy is on a member that is up",
            (_, Some(Obstacle::NoWitness { silent })) if self.record.proposed.is_some() => {
                return self.want_of_witnesses(silent);
            }
            (Some(primary), _) if self.has(primary, Fault::Unfit) => {
                "no full copy connects to the latest log"
            }
            _ => return None,
        };
        Some(format!("{lacks}; {}", needs(&absent)))
    }
}

fn needs(members: &[MemberId]) -> String {
    match members {
        [] => "no member that is down has a copy to wait for".to_owned(),
        _ => format!("waiting for {}", list_members(members)),
    }
}

pub(crate) fn impasses(view: View) -> Result<Impasses, Refusal> {
    // A restarted quorum doesn't know whom to expect, and any member may hold the best copy.
    let misses_someone =
        view.map.has_unrecovered_shards() && view.roster.may_still_hear_from_someone(view.now);
    if misses_someone || view.roster.registration_deadline().is_some() {
        return Err(Refusal::Waiting("members are still registering; try again".into()));
    }
    let impasse = |situation: Situation| {
        let holders = view.map.members.iter().filter(|(_, it)| it.held.contains(&situation.record.id));
        let reason = situation.impasse();
        let is_damaged = situation.active().is_some_and(|epoch| situation.is_best_left(epoch.primary));
        Some(Impasse {
            is_only_damaged: reason.is_none(),
            has_rival: view.map.rival.is_some() && situation.is_unrecovered(),
            reason: reason.or(is_damaged.then(|| "every current copy is damaged".into()))?,
            record: situation.record.clone(),
            once_held: (view.map.epoch_floor == 0).then(|| holders.map(|(id, _)| *id).collect()),
        })
    };
    Ok(Impasses {
        sharding: view.map.sharding(),
        members: view.map.standings(),
        epoch_floor: view.map.epoch_floor,
        may_grow: (view.map.records().map(|record| view.situation(record.id)))
            .any(|situation| !situation.is_serving() && situation.impasse().is_none()),
        shards: view.map.records().filter_map(|record| impasse(view.situation(record.id))).collect(),
    })
}
