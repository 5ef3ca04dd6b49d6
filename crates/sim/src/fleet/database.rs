//! A toy database that keeps the coordinators' side of the admin protocol. Data is a count of replicas a member.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::admin::*;
use ebb_protocol::{COPIES, MemberConfig, MemberId};

const REPLICA_BYTES: u64 = 1 << 20;
const REPAIR_AFTER_MILLIS: u64 = 5000;

/// What a rollout's gate must notice.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Trouble {
    Unreachable,
    RefusesWrites,
    LacksCopies,
    Slow,
    /// A member is down, and data has no room to move.
    Blocked,
}

impl Trouble {
    pub const ALL: [Trouble; 5] =
        [Trouble::Unreachable, Trouble::RefusesWrites, Trouble::LacksCopies, Trouble::Blocked, Trouble::Slow];
}

#[derive(Default)]
pub struct ToyDatabase {
    pub(super) trouble: Option<Trouble>,
    pub seen: Observation,
    pub bootstrapped: BTreeSet<MemberId>,
    pub voter_changes: usize,
    /// The choices among differing replicas that it was sent. None ends a dispute here.
    pub rulings: Vec<Change>,
    /// The leavers whose exclusions were renewed, once for each time.
    pub renewed: Vec<MemberId>,
    /// Members that are up, but never sync the coordinators' log.
    pub hung: BTreeSet<MemberId>,
    /// One copy of all the data, in place of a fixed size for each replica.
    pub data_bytes: Option<u64>,
    /// The processes that are running and can be heard.
    running: BTreeMap<MemberId, MemberConfig>,
    admitted: BTreeSet<MemberId>,
    nonce: u64,
}

impl ToyDatabase {
    pub fn member(&self, id: MemberId) -> Option<&MemberView> {
        self.seen.members.iter().find(|view| view.spec.id == id)
    }

    pub fn observe(&self) -> Option<Observation> {
        let voters = &self.seen.quorum.voters;
        let up = voters.iter().filter(|id| self.running.contains_key(id)).count();
        let mut seen = (2 * up > voters.len()).then(|| self.seen.clone())?;
        match self.trouble {
            Some(Trouble::Unreachable) => return None,
            Some(Trouble::RefusesWrites) => seen.shards.writable -= 1,
            Some(Trouble::LacksCopies) => {
                seen.shards.fully_replicated = seen.shards.fully_replicated.saturating_sub(1)
            }
            Some(Trouble::Slow) => seen.mean_request_micros *= 50,
            Some(Trouble::Blocked) => {
                let last = seen.members.last_mut().expect("there are members");
                (last.up, last.steady_millis) = (false, 10_000);
                let (text, shards, members) = Default::default();
                seen.blocked.push(Blockage { kind: Hindrance::NoRoom, text, shards, members });
            }
            None => {}
        }
        for (shard, odd) in seen.comparisons.mismatches.iter().filter(|(_, odd)| odd.len() == COPIES) {
            let (text, shards, members) = (String::new(), vec![*shard], odd.clone());
            seen.blocked.push(Blockage { kind: Hindrance::Disputed, text, shards, members });
        }
        Some(seen)
    }

    pub(super) fn inspect(&self, id: MemberId) -> Inspection {
        let quorum = &self.seen.quorum;
        Inspection {
            lineage: quorum.lineage,
            voters: if quorum.voters.contains(&id) { quorum.voters.clone() } else { BTreeSet::new() },
            has_shards: self.member(id).is_some_and(|view| view.replicas > 0),
            ..Inspection::default()
        }
    }

    pub(super) fn serve_clients(&mut self) {
        (self.seen.requests_per_second, self.seen.mean_request_micros) = (1000, 1000);
    }

    pub fn answer(&mut self, request: AdminRequest) -> Option<AdminReply> {
        let reply = match request {
            AdminRequest::Change { change: Change::Bootstrap { seed }, .. } => {
                self.running.get(&seed.id)?;
                if self.bootstrapped.insert(seed.id) {
                    self.seen.quorum.voters.insert(seed.id);
                    self.seen.quorum.leader = seed.id;
                    self.admit(seed);
                }
                AdminReply::Done
            }
            AdminRequest::Change { change: Change::FoundAgain { seed, lineage }, fence } => {
                self.running.get(&seed.id)?;
                if lineage > self.seen.quorum.lineage {
                    assert_eq!(self.seen.shards.total, 0, "a cluster with shards is founded again");
                    (self.seen, self.bootstrapped, self.admitted) = Default::default();
                    self.seen.quorum.lineage = lineage;
                }
                return self.answer(AdminRequest::Change { fence, change: Change::Bootstrap { seed } });
            }
            AdminRequest::Change { fence, change } => {
                self.observe()?;
                self.change(fence, change).unwrap_or_else(AdminReply::Refused)
            }
            AdminRequest::Prove { fence, leavers } => {
                self.observe()?;
                let proof = self.pass_fence(fence).and_then(|()| self.prove(&leavers));
                proof.map_or_else(AdminReply::Refused, AdminReply::Proved)
            }
            _ => AdminReply::Observation(Box::new(self.observe()?)),
        };
        self.summarise();
        Some(reply)
    }

    fn pass_fence(&mut self, fence: u64) -> Result<(), Refusal> {
        if fence < self.seen.fence {
            return Err(Refusal::Fenced { fence: self.seen.fence });
        }
        self.seen.fence = fence;
        Ok(())
    }

    fn change(&mut self, fence: u64, change: Change) -> Result<AdminReply, Refusal> {
        self.pass_fence(fence)?;
        match change {
            Change::Admit(specs) => specs.into_iter().for_each(|spec| self.admit(spec)),
            Change::CreateShards { count } if self.seen.shards.total == 0 => {
                self.seen.shards.total = count as usize;
                (0..count as usize * COPIES)
                    .for_each(|_| self.emptiest().expect("a member is up").replicas += 1);
            }
            Change::SplitShards { count } => {
                for _ in self.seen.shards.total * COPIES..count as usize * COPIES {
                    self.emptiest().expect("a member is up").replicas += 1;
                }
                self.seen.shards.total = self.seen.shards.total.max(count as usize);
            }
            Change::Exclude { if_version, .. } if if_version != self.seen.exclusion_version => {
                return Err(Refusal::Conflict);
            }
            Change::Exclude { members, .. } => {
                self.seen.exclusion_version += 1;
                for view in self.seen.members.iter_mut().filter(|view| view.standing != Standing::Retired) {
                    view.standing =
                        if members.contains(&view.spec.id) { Standing::Excluded } else { Standing::Active };
                }
            }
            Change::SetVoters { voters, zones } => {
                let spanned: BTreeSet<_> =
                    voters.iter().map(|&id| &self.member(id).unwrap().spec.zone).collect();
                assert!(spanned.len() >= zones, "{voters:?} span too few zones");
                self.seen.quorum.target = (voters != self.seen.quorum.voters).then_some(voters);
            }
            Change::NoteRequest(number) => self.seen.request = self.seen.request.max(number),
            Change::RenewExclusions(members) => self.renewed.extend(members),
            Change::SetPolicy(policy) => self.seen.policy = policy,
            Change::Compare(round) => self.seen.comparisons.begin(round),
            Change::Overrule(_) | Change::OverruleIn(_) => self.rulings.push(change),
            Change::SetOnceWindow(window) => self.seen.once_window = Some(window),
            Change::LimitRests(limits) => self.seen.rest_limits = limits,
            Change::AwaitWitnesses(members) => self.seen.awaited_witnesses = members,
            Change::GiveUp(members) => self.seen.given_up = members,
            Change::GiveUpUntilBack(members) => self.seen.given_up = members.into_keys().collect(),
            Change::ProveAndRetire(members) => {
                let proof = self.prove(&members)?;
                for view in self.seen.members.iter_mut().filter(|view| members.contains(&view.spec.id)) {
                    view.standing = Standing::Retired;
                }
                return Ok(AdminReply::Proved(proof));
            }
            Change::Forget(ids) => self.seen.members.retain(|view| !ids.contains(&view.spec.id)),
            Change::CreateShards { .. }
            | Change::MarkProved(_)
            | Change::Bootstrap { .. }
            | Change::FoundAgain { .. } => {}
        }
        Ok(AdminReply::Done)
    }

    fn admit(&mut self, spec: MemberSpec) {
        if let Some(known) = self.seen.members.iter_mut().find(|view| view.spec.id == spec.id) {
            assert_eq!(known.spec.host, spec.host, "an id was used twice");
            known.spec = spec;
            return;
        }
        assert!(self.admitted.insert(spec.id), "id {} was used before", spec.id);
        self.seen.last_member = self.seen.last_member.max(spec.id);
        self.seen.members.push(MemberView {
            spec,
            standing: Standing::Active,
            address: None,
            up: false,
            steady_millis: 0,
            config: None,
            bytes: 0,
            largest_shard: 0,
            disk: None,
            replicas: 0,
            primaries: 0,
            drained: false,
        });
    }

    fn prove(&mut self, members: &BTreeSet<MemberId>) -> Result<Proof, Refusal> {
        let whole = self.seen.shards.fully_replicated == self.seen.shards.total;
        if !whole || members.iter().any(|&id| self.member(id).is_some_and(|view| !view.drained)) {
            return Err(Refusal::Waiting("not yet".into()));
        }
        self.nonce += 1;
        let holders =
            self.seen.members.iter().filter(|view| view.replicas > 0 && view.standing == Standing::Active);
        let replicas: BTreeSet<_> = holders.map(|view| view.spec.id).collect();
        let leavers = members.iter().map(|&id| (id, self.seen.shards.total)).collect();
        Ok(Proof {
            nonce: self.nonce,
            map_version: self.seen.quorum.lineage,
            leavers,
            replicas,
            ..Proof::default()
        })
    }

    /// Each member that must give up its replicas hands over one.
    pub fn tick(&mut self, millis: u64, running: BTreeMap<MemberId, MemberConfig>) {
        self.running = running;
        for (member, left) in &mut self.seen.rest_limits {
            *left = left.saturating_sub(std::time::Duration::from_millis(millis));
            self.seen.policy.resting.retain(|resting| resting != member || !left.is_zero());
        }
        let resting = self.seen.policy.resting.clone();
        for view in &mut self.seen.members {
            let before = std::mem::replace(&mut view.config, self.running.get(&view.spec.id).copied());
            view.steady_millis = if before == view.config { view.steady_millis + millis } else { 0 };
            view.up = view.config.is_some();
            view.address = view.address.or(view.up.then(|| ([127, 0, 0, 1], view.spec.id.0 as u16).into()));
            view.primaries = usize::from(!resting.contains(&view.spec.id));
        }
        if self.observe().is_some() && self.trouble != Some(Trouble::Blocked) {
            self.change_voters(Duration::from_millis(millis));
            let givers: Vec<_> = (0..self.seen.members.len()).filter(|&at| self.must_give(at)).collect();
            givers.into_iter().for_each(|at| self.hand_over(at));
        }
        self.summarise();
    }

    fn change_voters(&mut self, passed: Duration) {
        let Quorum { voters, target, stalls, .. } = &mut self.seen.quorum;
        let is_seated = |id: &&MemberId| voters.contains(id) || target.iter().any(|new| new.contains(id));
        self.hung.iter().filter(is_seated).for_each(|&id| *stalls.entry(id).or_default() += passed);
        stalls.retain(|id, _| self.hung.contains(id));
        if let Some(new) = target.take_if(|new| {
            new.difference(voters).all(|id| self.running.contains_key(id) && !self.hung.contains(id))
        }) {
            *voters = new;
            self.voter_changes += 1;
        }
    }

    fn must_give(&self, at: usize) -> bool {
        let (view, policy) = (&self.seen.members[at], &self.seen.policy);
        let lost =
            !view.up && view.steady_millis > REPAIR_AFTER_MILLIS && !policy.resting.contains(&view.spec.id);
        let free = !policy.paused && policy.awaited.is_empty();
        view.replicas > 0 && (lost || (free && (view.standing != Standing::Active || self.is_overfull(view))))
    }

    fn is_overfull(&self, view: &MemberView) -> bool {
        view.up
            && self.seen.members.iter().any(|other| takes_data(other) && other.replicas + 1 < view.replicas)
    }

    fn hand_over(&mut self, from: usize) {
        let takers = self.seen.members.iter().filter(|view| takes_data(view));
        if takers.map(|view| &view.spec.zone).collect::<BTreeSet<_>>().len() >= COPIES {
            self.seen.members[from].replicas -= 1;
            self.emptiest().expect("just counted").replicas += 1;
            self.seen.copied_bytes += REPLICA_BYTES;
        }
    }

    fn emptiest(&mut self) -> Option<&mut MemberView> {
        self.seen.members.iter_mut().filter(|view| takes_data(view)).min_by_key(|view| view.replicas)
    }

    fn summarise(&mut self) {
        let is_draining = |view: &MemberView| view.standing != Standing::Active && view.replicas > 0;
        self.seen.balanced =
            !self.seen.members.iter().any(|view| self.is_overfull(view) || is_draining(view));
        let has_weight = |view: &&MemberView| {
            view.standing == Standing::Active && !self.seen.given_up.contains(&view.spec.id)
        };
        self.seen.weighed = self.seen.members.iter().filter(has_weight).map(|view| view.spec.id).collect();
        let Observation { members, quorum, shards, .. } = &mut self.seen;
        for view in members.iter_mut() {
            let votes =
                quorum.voters.iter().chain(quorum.target.iter().flatten()).any(|&id| id == view.spec.id);
            view.bytes = view.replicas as u64
                * self.data_bytes.map_or(REPLICA_BYTES, |all| all / shards.total.max(1) as u64);
            view.drained = view.standing != Standing::Active && view.replicas == 0 && !votes;
        }
        let missing: usize = members.iter().filter(|view| !view.up).map(|view| view.replicas).sum();
        shards.writable = shards.total;
        shards.fully_replicated = shards.total.saturating_sub(missing);
        shards.by_copies = [0, 0, shards.total - shards.fully_replicated, shards.fully_replicated];
        // Only a story leaves an epoch change unfinished, and that is a slow one.
        shards.fully_replicated = shards.fully_replicated.saturating_sub(shards.changing);
        self.seen.bytes_left =
            members.iter().filter(|view| view.standing != Standing::Active).map(|view| view.bytes).sum();
    }
}

fn takes_data(view: &MemberView) -> bool {
    view.up && view.standing == Standing::Active
}
