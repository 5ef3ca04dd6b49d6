//! Steers one shard at a time: takes in its record and its primary's news, and proposes its next step.

use std::time::Duration;

use ebb_protocol::control::{HUNG_DISK, Obstacle, ShardNews};
use ebb_protocol::copy::CopyStage;
use ebb_protocol::guard::Guard;
use ebb_protocol::map::Epoch;
use ebb_protocol::{COPIES, EpochNumber, MemberId, ShardId};

use super::Director;
use crate::ClusterMap;
use crate::command::{ShardStep, Step};
use crate::health::Stall;
use crate::knowledge::{Attempt, FINDING_LASTS, Fault, Harm};
use crate::publisher::mentioned;

/// The time in which a link with a round trip of 2 s is first timed and reported.
const TIME_TO_MEASURE: Duration = Duration::from_secs(3);

impl Director {
    /// Drops what was known about epochs that the record has moved on from.
    pub(super) fn absorb_record(&mut self, map: &ClusterMap, shard: ShardId) {
        let record = &map.shard(shard).record;
        mentioned(record).for_each(|member| self.facts.watch(member, shard));
        let known = &mut self.facts.shards[usize::from(shard.0)];
        let (active, proposed) = (record.active.as_ref(), record.proposed.as_ref());
        let epochs = (active.map(|it| it.epoch.number), proposed.map(|it| it.epoch.number));
        let before = std::mem::replace(&mut known.epochs, epochs);
        self.hearing.is_needed |= proposed.is_some();
        if epochs.1 != before.1 {
            known.attempt = Attempt { since: self.facts.now, ..Attempt::default() };
        }
        // Members that register now get no route for it.
        known.routed_to.take_if(|_| active.is_none());
        if let Some(active) = active.filter(|_| epochs.0 != before.0) {
            known.timeouts = 0;
            let needs_notes = !active.epoch.takes_writes() && Guard::ShortEpochsAreNoted.holds();
            known.version_to_note = if needs_notes { self.notes.need_for_an_epoch(map) } else { 0 };
            known.filled.clear();
            known.clear_faults(|member, fault| match fault {
                Fault::Unfit => true,
                // It has just synced the epoch's first entry.
                Fault::Stalled { .. } => active.epoch.replica(member).is_some(),
                Fault::Unconnected => false,
            });
            for replica in
                active.epoch.replicas.iter().filter(|replica| self.facts.roster.has_stayed(replica))
            {
                let holder = known.holders.entry(replica.member).or_default();
                (holder.full, holder.last) = (replica.full, active.activation.start);
            }
            let replaced = known.routed_to.replace(active.epoch.primary);
            if replaced != Some(active.epoch.primary) {
                // One that rests is about to be stopped, and must have lost its clients by then.
                let redirects = |member| {
                    self.facts.roster.is(member, |it| it.is_up() && !it.resting)
                        && !self.facts.health.is_suspect(member)
                };
                self.publisher.note_route(shard, !replaced.is_some_and(redirects));
            }
            self.proofs.on_new_epoch(shard);
        }
        known.filled.retain(|member| record.copies.iter().any(|copy| copy.to == *member));
        if let Some(epoch) = proposed.map(|it| &it.epoch).or(active.map(|it| &it.epoch)) {
            self.facts.count_leader(shard, epoch.primary);
        }
        self.publisher.note_record(shard);
        self.dirty.insert(shard);
    }

    pub(super) fn steer(&mut self, map: &ClusterMap, shard: ShardId) {
        if self.facts.known(shard).in_flight || self.give_way(map, shard) {
            return;
        }
        let situation = self.facts.view(map).situation(shard);
        let (step, at_rest, overdue) =
            (situation.epoch_step(), situation.is_at_rest(), situation.is_overdue());
        let is_waiting = situation.is_writable() && situation.record.proposed.is_none();
        let step = match (step, &situation.record.proposed) {
            (Some(ShardStep::Propose(_)), Some(stuck)) if overdue => {
                self.try_another_primary(map, shard, stuck.epoch.primary)
            }
            (Some(ShardStep::Propose(next)), None)
                if self.lull.lasts(self.facts.now) && situation.can_wait(&next)
                    || situation.is_planned_handover(&next)
                        && self.planning.awaits_next_leader(self.facts.view(map)) =>
            {
                self.copies.withdraw(shard);
                self.facts.unfinished.insert(shard);
                return;
            }
            (step, _) => step,
        };
        if step.is_none() && self.facts.view(map).situation(shard).is_paused() {
            // Its learners no longer follow the log.
            self.facts.known_mut(shard).filled.clear();
        }
        if let Some(ShardStep::Activate { epoch, activation, .. }) = &step {
            for replica in self.facts.view(map).situation(shard).passed_over_by(*epoch, activation) {
                self.proposer.push(Step::Lost(replica.member));
                self.proposer.push(Step::PassOver(vec![(shard, replica)]));
            }
        }
        if let Some(step) = step.or_else(|| self.copies.step(self.facts.view(map), shard)) {
            self.propose_for_shard(map, shard, step);
        } else if at_rest {
            self.facts.unfinished.remove(&shard);
            self.facts.known_mut(shard).clear_faults(|_, _| true);
        } else {
            self.facts.unfinished.insert(shard);
            self.facts.known_mut(shard).is_waiting = is_waiting;
        }
    }

    fn try_another_primary(
        &mut self,
        map: &ClusterMap,
        shard: ShardId,
        failed: MemberId,
    ) -> Option<ShardStep> {
        tracing::warn!(%shard, primary = %failed, "a proposed epoch makes no progress");
        let until = self.facts.now + FINDING_LASTS;
        self.facts.known_mut(shard).note_fault(failed, Fault::Unfit, until);
        let step = self.facts.view(map).situation(shard).epoch_step();
        self.facts.known_mut(shard).timeouts += 1;
        step
    }

    pub(super) fn propose_for_shard(&mut self, map: &ClusterMap, shard: ShardId, step: ShardStep) {
        if let ShardStep::SetCopies(orders) = &step {
            let situation = self.facts.view(map).situation(shard);
            let new = orders.iter().filter(|it| !situation.record.copies.contains(it));
            for order in new.filter(|it| !situation.is_returning(it.to)) {
                self.proposer.push(Step::Sourced(shard, *order));
            }
        }
        if let ShardStep::Propose(proposal) = &step {
            self.facts.count_leader(shard, proposal.epoch.primary);
        }
        let known = self.facts.known_mut(shard);
        (known.in_flight, known.is_waiting) = (true, false);
        self.facts.unfinished.insert(shard);
        self.copies.withdraw(shard);
        self.proposer.push(Step::Shard(shard, step));
    }

    pub(super) fn on_news(
        &mut self,
        map: &ClusterMap,
        from: MemberId,
        shard: ShardId,
        number: EpochNumber,
        news: ShardNews,
    ) {
        let (now, record) = (self.facts.now, &map.shard(shard).record);
        // Reads wait for the proposal, so a replica that has no room for its log is given no more time.
        if news == ShardNews::Stalled(from)
            && let Some(of) = self.facts.view(map).situation(shard).turned_away_by(from, number)
        {
            return self.facts.known_mut(shard).note_fault(from, Fault::Stalled { of }, now + HUNG_DISK);
        }
        let leads = |epoch: &&Epoch| {
            let is_that_process =
                epoch.replica(from).is_some_and(|replica| self.facts.roster.has_stayed(replica));
            epoch.number == number && epoch.primary == from && is_that_process
        };
        let active = record.active.as_ref().map(|active| &active.epoch).filter(leads);
        let proposed = record.proposed.as_ref().map(|proposal| &proposal.epoch).filter(leads);
        // Once a change is proposed, the old primary's replicas are sealed, and of course stall.
        let latest = proposed.or(active.filter(|_| record.proposed.is_none()));
        let known = &mut self.facts.shards[usize::from(shard.0)];
        match news {
            ShardNews::Prepared { activation, full } if proposed.is_some() => {
                // Only a full replica gets this far. Once it leads, nobody else can report it filled.
                if known.damaged.get(&from) == Some(&Harm::NoTree) {
                    known.damaged.remove(&from);
                }
                known.attempt.prepared = Some((activation, full));
            }
            ShardNews::Rebuilding if proposed.is_some() => {
                (known.attempt.since, known.attempt.obstacle) = (now, None);
                known.clear_faults(|member, fault| (member, fault) == (from, Fault::Unfit));
            }
            ShardNews::Stuck(obstacle) if proposed.is_some() => {
                match obstacle {
                    Obstacle::PrimaryUnfit => known.note_fault(from, Fault::Unfit, now + FINDING_LASTS),
                    Obstacle::Unconnected(member) => {
                        known.note_fault(member, Fault::Unconnected, now + FINDING_LASTS)
                    }
                    Obstacle::NoWitness { .. } => {}
                }
                known.attempt.obstacle = Some(obstacle);
            }
            ShardNews::Stalled(member) if latest.is_some_and(|epoch| epoch.replica(member).is_some()) => {
                known.attempt.note_stall(now);
                self.facts
                    .health
                    .note_stall(now, Stall { shard, epoch: number, primary: from, late: member });
            }
            ShardNews::Filled { member, boot } if active.is_some() => {
                let is_that_process =
                    self.facts.roster.session(member).is_some_and(|it| it.start.boot == boot);
                if is_that_process && record.copies.iter().any(|copy| copy.to == member) {
                    known.filled.insert(member);
                    known.damaged.remove(&member);
                    known.holders.entry(member).or_default().full = true;
                    known.clear_faults(|found, fault| {
                        found == member && !matches!(fault, Fault::Stalled { .. })
                    });
                }
            }
            ShardNews::Damaged | ShardNews::HasHoles | ShardNews::Unreadable => {
                let harm = match news {
                    ShardNews::HasHoles => Harm::Holes,
                    ShardNews::Unreadable => Harm::Unreadable,
                    _ => Harm::NoTree,
                };
                known.damaged.insert(from, harm);
                known.filled.remove(&from);
                let holder = known.holders.entry(from).or_default();
                (holder.full, holder.has_installed) = (false, false);
            }
            ShardNews::Installed { last } if known.watchers.contains(&from) => {
                known.damaged.remove(&from);
                let holder = known.holders.entry(from).or_default();
                (holder.has_installed, holder.last) = (true, last);
                if let Some(order) = record.copies.iter().find(|it| it.to == from) {
                    // A former replica may have needed the files after all.
                    if record.former.contains(&from) {
                        self.proposer.push(Step::Sourced(shard, *order));
                    }
                    let is_odd = |member| map.odd_holders(shard).any(|odd| odd == member);
                    if is_odd(from) && !is_odd(order.from) {
                        self.proposer.push(Step::Refilled(shard, from));
                        self.end_choices(map, shard, |member| member == from);
                    }
                }
            }
            ShardNews::Compared { round, odd } if active.is_some() => {
                let mut odd = self.facts.view(map).situation(shard).doubted(odd);
                if self.facts.view(map).situation(shard).is_settled_by(&odd) {
                    self.end_choices(map, shard, |_| true);
                }
                let situation = self.facts.view(map).situation(shard);
                let wrong = Vec::from_iter(situation.copies_of_sources().filter(|it| odd.contains(&it.from)));
                // These were in doubt only as their sources were, for want of a third opinion.
                let is_decided = situation.awaits_a_verdict() && !odd.is_empty();
                let right = situation.copies_of_sources().filter(|it| is_decided && !odd.contains(&it.from));
                let right = Vec::from_iter(right.filter(|it| situation.is_odd(it.from)).map(|it| it.to));
                // Or a round would end the alarm, and the move would wait in silence.
                let learners = record.copies.iter().map(|it| it.to).filter(|it| !right.contains(it));
                odd.extend(learners.filter(|it| situation.is_odd_learner(*it)));
                right.into_iter().for_each(|member| self.proposer.push(Step::Refilled(shard, member)));
                self.facts.known_mut(shard).equal_in = odd.is_empty().then_some(number);
                self.proposer.push(Step::Compared { round, shard, odd });
                // So that they share their sources' verdict.
                wrong.into_iter().for_each(|copy| self.proposer.push(Step::Sourced(shard, copy)));
            }
            ShardNews::PairAgrees(pair) if active.is_some() => {
                let situation = self.facts.view(map).situation(shard);
                let has_begun = |copy| self.copies.transfers().stage(situation, copy) >= CopyStage::Shipping;
                let sound =
                    situation.copies_of_sources().filter(|it| pair.contains(&it.from) && has_begun(*it));
                let sound = Vec::from_iter(sound);
                if !sound.is_empty() && map.origin(shard, pair[0]) != map.origin(shard, pair[1]) {
                    self.proposer.push(Step::SourcesAgree(shard, sound));
                }
            }
            ShardNews::Proved { nonce } => {
                active.into_iter().for_each(|epoch| self.proofs.on_proved(shard, epoch, nonce));
            }
            _ => {}
        }
    }

    /// Believes the primary, unless the accused seems well, and the primary has the slower links or more that are late.
    pub(super) fn on_overdue_stall(&mut self, map: &ClusterMap, stall: Stall, lasted: Duration) {
        let (now, Stall { shard, epoch, primary, late: accused }) = (self.facts.now, stall);
        let (active, proposed) = self.facts.known(shard).epochs;
        if proposed.or(active) != Some(epoch) {
            return;
        }
        self.facts.known_mut(shard).attempt.abandoned |= accused == primary;
        let situation = self.facts.view(map).situation(shard);
        let is_well =
            |it| self.facts.roster.is(it, |it| it.is_heard(now)) && !self.facts.health.waits_for_its_disk(it);

        let late_partners = |it| self.facts.health.late_partners(it).into_iter().filter(|it| is_well(*it));

        // With no quicker member to stand in, giving up on a slow link turns slow writes into none.
        let silence = situation.known.attempt.stalled_for();
        let is_slow_link = accused != primary
            && is_well(accused)
            && silence < HUNG_DISK
            && !situation.has_a_zone_to_spare()
            && [primary, accused].iter().any(|end| self.facts.health.is_usual_for(*end, silence));
        let culprit = if is_slow_link {
            let (health, roster) = (&self.facts.health, &self.facts.roster);
            let [end, other] = health.slow_end_first(now, primary, accused);
            let is_quick = |successor| roster.is(other, |other| !health.is_slow_to(successor, other.zone));
            if !situation.heirs_of(end).any(is_quick) {
                return;
            }
            end
        } else {
            let blamed_another = situation.known.accused_by(primary).any(|it| it != accused && is_well(it));
            let is_worse =
                || (late_partners(primary).count(), blamed_another) > (late_partners(accused).count(), false);
            // One that is cut off from only some members is quick to the rest, so that clears it only for a while.
            let is_quick = |end| self.facts.health.has_just_been_quick(now, end);
            let is_cleared = is_quick(primary)
                && !is_quick(accused)
                && (lasted < HUNG_DISK || self.facts.health.is_behind_a_slow_link(accused));
            let is_slow =
                !is_quick(primary) && (is_quick(accused) || self.facts.health.is_behind_a_slow_link(primary));
            if is_well(accused) && (is_slow || is_worse() && !is_cleared) { primary } else { accused }
        };

        // A member that is only late must not cost the shard its second full copy.
        let is_cleared = |it| culprit == primary && situation.has(it, Fault::Stalled { of: primary });
        // One that has just been left out for a slow link would be no better.
        let is_out = |it| situation.record.proposed.iter().any(|next| next.epoch.replica(it).is_none());
        let others = situation.sources().chain(situation.known.filled.iter().copied());
        let others = others.filter(|&it| !(is_out(it) && self.facts.health.is_behind_a_slow_link(it)));
        let others =
            others.filter(|&it| it != culprit && (!situation.has_stalled(it) || is_cleared(it))).count();
        let is_needed = situation.sources().any(|it| it == culprit) && others < COPIES - 1;
        // If writes would cross a slow link anyway, an epoch change over that link only adds to the wait.
        let health = &self.facts.health;
        let stays = |it: &MemberId| is_needed || (*it != culprit && health.is_behind_a_slow_link(*it));
        let delay = situation.sources().filter(stays).map(|it| health.delay(it)).max().unwrap_or_default();
        if accused != primary && is_well(accused) && silence < 3 * delay {
            return;
        }
        let is_only_slow = health.is_behind_a_slow_link(culprit) && health.is_usual_for(culprit, silence);
        if is_needed
            && (lasted < HUNG_DISK || is_only_slow)
            && self.facts.roster.is(culprit, |it| it.is_heard(now))
        {
            return;
        }
        // A link that has just slowed is silent until its first round trip ends. One cut link leaves the others quick.
        let may_have_slowed = health.is_quick_no_more(now, culprit) || late_partners(culprit).count() > 1;
        let is_irreplaceable =
            !situation.has_a_zone_to_spare() && situation.heirs_of(culprit).next().is_none();
        if accused != primary
            && is_well(accused)
            && lasted < TIME_TO_MEASURE
            && may_have_slowed
            && is_irreplaceable
        {
            return;
        }
        let until = self.facts.health.blame(now, culprit);
        let known = self.facts.known_mut(shard);
        if culprit == primary {
            known.clear_faults(|_, fault| fault == Fault::Stalled { of: primary });
        }
        known.filled.remove(&culprit);
        known.note_fault(culprit, Fault::Stalled { of: primary }, until);
    }
}
