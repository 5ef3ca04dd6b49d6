//! The one calculation behind `ebb recover`, its dry run, and what `status` says of it. It has no I/O.
//!
//! Each shard goes on from the best copy among the members that answered. That is the best that exists only if nobody
//! else may hold a better one, so the plan is refused until each such member has answered or a person has given it up.
//! The command is also refused if it would lose more than its dry run showed.

mod fence;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ebb_api::words::{count, list};
use ebb_api::{
    Error, RecoveryRequest, Result, ShardAtRisk, Shown, ShownShard, Snapshot, Stage, Volume,
    split_member_name,
};
use ebb_net::admin::{LastMap, Survivor};
use ebb_protocol::admin::{AdminRequest, Inventory, MemberSpec, Standing};
use ebb_protocol::guard::Guard;
use ebb_protocol::log::Position;
use ebb_protocol::map::{Replica, ShardRecord};
use ebb_protocol::recovery::{BestCopy, Decision, Held, Impasse, Impasses, Ruling, Survey, best_copy};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::slots::{SLOTS, slot_of_rank};
use ebb_protocol::store::Ranks;
use ebb_protocol::token::Token;
use ebb_protocol::{COPIES, EpochNumber, MemberId, ShardId};

/// In `--give-up`, the members that a lost or old store can't name.
const UNKNOWN: &str = "unknown";

/// What a member said when it was asked directly.
#[derive(Clone, Debug)]
pub struct Answer {
    pub survey: Survey,
    /// The coordinator's log that it holds. It is asked for only when there is no leader.
    pub log: Option<Survivor>,
    /// Only of the best log.
    pub map: Option<LastMap>,
}

pub type Answers = BTreeMap<MemberId, Answer>;

/// Whom a person has agreed to go on without. One that answers all the same still counts.
#[derive(Clone, Debug, Default)]
pub struct GivenUp {
    pub members: BTreeSet<MemberId>,
    pub unknown: bool,
    /// The person states that the machines of all these are off.
    pub are_switched_off: bool,
}

impl GivenUp {
    pub fn parse(cluster: &str, request: &RecoveryRequest) -> Result<Self> {
        let (names, are_switched_off) = (&request.give_up, request.switched_off);
        let member = |name: &String| match split_member_name(name) {
            Some((owner, member)) if owner == cluster => Ok(member),
            _ => Err(Error::refused(format!(
                "--give-up takes members of {cluster}, such as {cluster}-1, not {name:?}"
            ))),
        };
        let members = names.iter().filter(|name| *name != UNKNOWN).map(member).collect::<Result<_>>()?;
        Ok(Self { members, unknown: names.iter().any(|name| name == UNKNOWN), are_switched_off })
    }
}

pub struct Plan<'a> {
    snapshot: &'a Snapshot,
    answers: &'a Answers,
    /// Everyone who may have a folder.
    roster: BTreeMap<MemberId, MemberSpec>,
    sharding: Sharding,
    pub shards: Vec<ShardPlan>,
    /// How many shards with no sound copy are left out, since no key is known to be unreadable on all.
    pub mending: usize,
    /// They gave no answer, and may hold something newer.
    silent: BTreeSet<MemberId>,
    /// So may members that aren't on the roster.
    pub lacks_names: bool,
    /// Such members may also be serving, and no lease is known to stop them.
    has_strangers: bool,
    /// Hosts that may have such members, whatever the coordinators' logs say.
    unheard: Vec<&'a str>,
    has_leader: bool,
    epoch_floor: EpochNumber,
}

pub struct ShardPlan {
    pub id: ShardId,
    pub best: BestCopy,
    /// Where it gives up the keys that no copy can read.
    pub lost: Ranks,
    /// Those whose values stand in for such keys, though nothing shows that they are the last.
    pub doubtful: BTreeSet<MemberId>,
    /// If the best copy has holes, the others that may fill them.
    helpers: Vec<MemberId>,
    impasse: Option<Impasse>,
    /// The end of each copy that was found.
    found: Vec<(MemberId, Position)>,
    /// With no leader: the best copy has every acknowledged write, unless a disk is an old copy.
    is_whole: bool,
}

/// How a lost quorum is to be started again.
pub struct QuorumRestart {
    pub founder: MemberId,
    pub inventory: Inventory,
    pub earlier: BTreeSet<ebb_protocol::Lineage>,
    /// What was found, for people.
    pub found: String,
}

impl<'a> Plan<'a> {
    /// With no `impasses` the coordinators have no leader, and every shard is at one.
    pub fn new(snapshot: &'a Snapshot, answers: &'a Answers, impasses: Option<Impasses>) -> Self {
        let cluster = &snapshot.cluster;
        let folders = snapshot.tombstones.iter().chain(snapshot.volumes.values());
        let mut roster = BTreeMap::from_iter(folders.map(|volume| (volume.member, spec_of(volume))));
        let is_adopted = cluster.requests.adopted || cluster.state.coordinators.is_empty();
        let has_leader = impasses.is_some();
        let epoch_floor = impasses.as_ref().map_or(0, |it| it.epoch_floor);
        let last_map = answers.values().find_map(|answer| answer.map.as_ref());
        let named = impasses.as_ref().map(|it| &it.members).or(last_map.map(|it| &it.members));
        // An old log brings back members that have left since. One whose folder remains has a tombstone.
        let named = || named.into_iter().flatten().filter(|(spec, _)| !snapshot.destroyed.contains(&spec.id));
        let on_map = BTreeSet::from_iter(named().map(|(spec, _)| spec.id));
        // A retired member with no volume has just lost its folder, unless it is the store that was lost.
        let members = named().filter(|(_, it)| is_adopted || *it != Standing::Retired);
        roster.extend(members.map(|(spec, _)| (spec.id, spec.clone())));
        let (sharding, stuck) = match impasses {
            Some(Impasses { sharding, shards, .. }) => {
                (sharding, Vec::from_iter(shards.into_iter().map(|it| (it.record.id, Some(it)))))
            }
            None => {
                let split = answers.values().map(|it| it.survey.sharding).filter(|it| it.has_split());
                let sharding = split.max_by_key(|it| it.count());
                let sharding = sharding.unwrap_or(Sharding::even(cluster.layout.shards as usize));
                (sharding, Vec::from_iter((0..sharding.count() as u16).map(|id| (ShardId(id), None))))
            }
        };
        let latest =
            last_map.filter(|map| map.records.len() == sharding.count() && has_every_commit(answers));
        let copies_of = |id| {
            let copy = |(member, answer): (&MemberId, &Answer)| -> Option<(MemberId, Held)> {
                Some((*member, answer.survey.copy_of(id, sharding)?))
            };
            Vec::from_iter(answers.iter().filter_map(copy))
        };
        let mut shards = Vec::from_iter(stuck.into_iter().map(|(id, impasse)| {
            let copies = copies_of(id);
            let copies = Vec::from_iter(copies.iter().map(|(member, copy)| (*member, copy)));
            let found = copies.iter().map(|(member, copy)| (*member, copy.log.last())).collect();
            let best = best_copy(&copies);
            let lost = best.unreadable(&copies, sharding.ranks(id));
            let may_help = |copy: &Held| if copy.full { best.has_holes } else { !lost.is_empty() };
            let helpers = copies.iter().filter(|(_, copy)| may_help(copy)).map(|it| it.0).collect();
            let is_doubtful = |(member, copy): &&(MemberId, &Held)| {
                !lost.is_empty()
                    && (best.has_left_behind(copy) || answers[member].survey.undated.contains(&id))
            };
            let doubtful = copies.iter().filter(is_doubtful).map(|it| it.0).collect();
            let plan = ShardPlan { id, best, lost, doubtful, helpers, impasse, found, is_whole: false };
            let record = latest.and_then(|map| map.records.get(usize::from(id.0)));
            ShardPlan { is_whole: record.is_some_and(|record| plan.has_witness(record, answers)), ..plan }
        }));
        // Its primary asks only those that the record names. A recovery adds any other holder to them.
        let can_mend = |shard: &mut ShardPlan| {
            let Some(Impasse { record, is_only_damaged: true, .. }) = &shard.impasse else { return false };
            let copies = copies_of(shard.id);
            let mut copies = Vec::from_iter(copies.iter().map(|(member, copy)| (*member, copy)));
            copies.retain(|(member, _)| record.names(*member) || record.former.contains(member));
            let best = best_copy(&copies);
            best.source.is_some() && best.unreadable(&copies, sharding.ranks(shard.id)).is_empty()
        };
        let mending = shards.extract_if(.., can_mend).count();
        let matters = |member: &MemberId| {
            shards.iter().any(|shard| shard.may_be_newer_on(*member, on_map.contains(member)))
        };
        let silent: BTreeSet<_> =
            roster.keys().copied().filter(|it| !answers.contains_key(it)).filter(matters).collect();
        // A leader names every member.
        let lacks_names = !has_leader && !shows_most_logs(answers);
        Self {
            snapshot,
            answers,
            roster,
            sharding,
            shards,
            mending,
            silent,
            lacks_names,
            has_strangers: lacks_names,
            unheard: Vec::new(),
            has_leader,
            epoch_floor,
        }
    }

    /// Takes the members that a leader last named to this very process. If the store knows of those, it knows of all:
    /// later ones were made through it, and it can't go back while it is open.
    ///
    /// Otherwise the coordinators' logs may have gone back with the store, and only a host that has yet to rejoin can
    /// tell. One with a silent member is given up with that member.
    pub fn having_heard(mut self, named: Option<BTreeSet<MemberId>>) -> Self {
        let is_known = |id| self.roster.contains_key(&id) || self.snapshot.destroyed.contains(&id);
        if named.is_some_and(|named| named.into_iter().all(is_known)) {
            self.has_strangers = false;
        } else if !self.has_leader && !self.lacks_names {
            let is_awaited = |host: &str| self.silent.iter().any(|member| self.roster[member].host == host);
            self.unheard = self.snapshot.unheard_hosts().into_iter().filter(|it| !is_awaited(it)).collect();
            self.lacks_names = !self.unheard.is_empty();
            self.has_strangers = self.lacks_names;
        }
        self
    }

    /// A forgotten host leaves the store with its last member, and only its tombstones stay.
    fn is_forgotten(&self, member: MemberId) -> bool {
        match self.snapshot.hosts.get(&self.roster[&member].host) {
            Some(host) => self.snapshot.cluster.state.forget_covering(member, host).is_some(),
            None => self.snapshot.tombstones.iter().any(|gone| gone.member == member),
        }
    }

    /// Its removal was proved, so nothing keeps it running.
    fn is_retired(&self, member: MemberId) -> bool {
        let is_tombstone = self.snapshot.tombstones.iter().any(|gone| gone.member == member);
        self.snapshot.stage(member) == Some(Stage::Verified)
            || (is_tombstone && !self.snapshot.volumes.contains_key(&member))
    }

    fn awaited(&self, given_up: &GivenUp) -> impl Iterator<Item = MemberId> {
        let is_given_up = |member: &MemberId| given_up.members.contains(member) || self.is_forgotten(*member);
        self.silent.iter().copied().filter(move |member| !is_given_up(member))
    }

    /// Retired members that give no answer only because they were stopped. The command starts them again.
    pub fn stopped(&self, given_up: &GivenUp) -> BTreeSet<MemberId> {
        let can_start = |member: &MemberId| {
            self.is_retired(*member)
                && self.snapshot.hosts.get(&self.roster[member].host).is_some_and(|it| it.ready)
        };
        self.awaited(given_up).filter(can_start).collect()
    }

    /// Those that a person has to bring back or give up.
    pub fn away(&self, given_up: &GivenUp) -> BTreeSet<MemberId> {
        &self.awaited(given_up).collect() - &self.stopped(given_up)
    }

    pub fn check(&self, given_up: &GivenUp) -> Result<()> {
        let (name, away) = (self.snapshot.cluster.name(), self.away(given_up));
        if !self.has_leader && self.answers.values().any(|answer| answer.survey.has_leader) {
            return Err(Error::refused(format!(
                "the coordinators have a leader, so their quorum isn't lost, but the orchestrator can't reach it; \
                 see `ebb status {name}`"
            )));
        }
        if !self.has_leader && !self.snapshot.cluster.state.initialised {
            return Err(Error::refused(format!(
                "{name} is still being created, so there is nothing to recover"
            )));
        }
        let mut causes = Vec::new();
        if !away.is_empty() {
            let what = if self.has_leader { "a shard" } else { "a shard or of the coordinators' log" };
            causes.push(format!("{} gave no answer, and may hold a newer copy of {what}", self.list(&away)));
        }
        if self.lacks_names && !given_up.unknown {
            let why = match self.unheard.is_empty() {
                true => "too few coordinators show their logs".into(),
                false => format!("hosts ({}) have yet to rejoin", list(&self.unheard)),
            };
            causes.push(format!(
                "the store may be an old copy, and {why} to rule that out, so {name} may have members with newer \
                 copies that the store can't name"
            ));
        }
        if !Guard::RecoveryWaitsForHolders.holds() {
            return Ok(());
        }
        if causes.is_empty() {
            return self.check_fence(given_up);
        }
        Err(Error::refused(format!(
            "{}. Bring them back, and run this again. To go on without them and lose what only they hold, add \
             `--give-up {}`{}",
            causes.join("; "),
            self.give_up_argument(&(&given_up.members | &away)),
            match self.lacks_names && self.unheard.is_empty() {
                true => "",
                false => ", or run `ebb forget HOST` for hosts that are gone for good",
            }
        )))
    }

    fn give_up_argument(&self, members: &BTreeSet<MemberId>) -> String {
        let names = members.iter().map(|member| self.snapshot.member_name(*member));
        Vec::from_iter(names.chain(self.lacks_names.then(|| UNKNOWN.into()))).join(",")
    }

    pub fn shown(&self) -> Shown {
        let shown = |shard: &ShardPlan| ShownShard {
            slots: self.slots(shard),
            active: shard.active(),
            position: shard.best.log.last(),
            has_holes: shard.best.has_holes,
            lost: shard.lost.clone(),
            doubtful: shard.doubtful.clone(),
        };
        let shards = self.shards.iter().map(shown).collect();
        Shown { cluster: self.snapshot.cluster.id, shards, is_partial: false }
    }

    /// What was shown of an earlier cluster of this name binds nothing.
    pub fn check_shown(&self, shown: &Shown) -> Result<()> {
        let by_slots = BTreeMap::from_iter(shown.shards.iter().map(|shard| (shard.slots, shard)));
        let is_covered = |shard: &&ShardPlan| {
            by_slots.get(&self.slots(shard)).map_or(shown.is_partial, |then| {
                (shown.is_partial || then.active == shard.active())
                    && (shard.lost.is_empty() || then.doubtful == shard.doubtful)
                    && Decision { source: None, position: then.position }.is_reached_by(&shard.best.log)
                    && (then.has_holes || !shard.best.has_holes)
                    && shard.lost.ranges().iter().all(|ranks| then.lost.cover(ranks))
            })
        };
        let worse = self.shards.iter().filter(|shard| !is_covered(shard)).count();
        if worse == 0 || shown.cluster != self.snapshot.cluster.id {
            return Ok(());
        }
        let (source, again) =
            if shown.is_partial { ("`ebb status`", "") } else { ("the last dry run", " again") };
        Err(Error::refused(format!(
            "{} may now lose more than {source} showed; run `ebb recover {} --dry-run`{again}",
            count(worse, "shard"),
            self.snapshot.cluster.name()
        )))
    }

    /// Whether, after a lost quorum, it is proved that every acknowledged write is found unless a disk is an old copy.
    pub fn loses_nothing(&self) -> bool {
        self.silent.iter().all(|member| self.is_retired(*member))
            && !self.lacks_names
            && self.shards.iter().all(|shard| shard.is_whole)
    }

    fn slots(&self, shard: &ShardPlan) -> [u16; 2] {
        self.sharding.slots(shard.id).into_inner().into()
    }

    pub fn quorum_restart(&self) -> Result<QuorumRestart> {
        let Self { snapshot, answers, .. } = self;
        let logs = || answers.values().filter_map(|answer| answer.log.as_ref());
        let (founder, found) = match logs().max() {
            Some(best) => {
                let (name, logs) = (snapshot.member_name(best.member), logs().count());
                (best.member, format!("{name} has the best log of those left ({logs})"))
            }
            None => {
                let name = snapshot.cluster.name();
                let members = answers.keys().copied().filter(|member| snapshot.volumes.contains_key(member));
                let founder = members.min_by_key(|member| snapshot.stage(*member).is_some());
                let nobody =
                    || Error::failed(format!("no member of {name} answers; see `ebb status {name}`"));
                (founder.ok_or_else(nobody)?, "no running member has their log".into())
            }
        };
        let inventory = inventory(snapshot);
        Ok(QuorumRestart {
            earlier: self.snapshot.cluster.state.recovered_lineages.clone(),
            founder,
            inventory,
            found: format!("the coordinators have no quorum, and {found}"),
        })
    }

    fn needed(&self) -> BTreeSet<MemberId> {
        self.shards
            .iter()
            .flat_map(|shard| shard.best.source.iter().chain(&shard.best.via).chain(&shard.helpers))
            .copied()
            .collect()
    }

    /// Retired members whose copies are used. Their folders must stay, and their pods run.
    pub fn recalled(&self) -> BTreeSet<MemberId> {
        self.needed().into_iter().filter(|member| self.is_retired(*member)).collect()
    }

    /// Those that hold, or may hold, entries that the shards go on without.
    pub fn passed_over(&self) -> BTreeSet<MemberId> {
        let found = self.shards.iter().flat_map(|shard| {
            shard.found.iter().filter(|(_, last)| !shard.best.log.contains(*last)).map(|(member, _)| member)
        });
        found.chain(&self.silent).copied().collect()
    }

    pub fn request(&self) -> AdminRequest {
        let ruling = |shard: &ShardPlan| Ruling {
            shard: shard.id,
            active: shard.active(),
            decision: shard.best.decision(),
            via: shard.best.via.clone(),
            lost: shard.lost.clone(),
        };
        let needed = self.needed().iter().filter_map(|member| self.roster.get(member).cloned()).collect();
        AdminRequest::Recover { rulings: self.shards.iter().map(ruling).collect(), needed }
    }

    pub fn rows(&self) -> Vec<ShardAtRisk> {
        let row = |shard: &ShardPlan| {
            let (entry, logs) = (shard.best.log.last().index, self.list(&shard.best.via));
            let mut outcome = match (shard.best.source.map(|it| self.snapshot.member_name(it)), logs.as_str())
            {
                (None, "") => "starts again empty".into(),
                (None, _) => format!("is rebuilt from the logs on {logs}, up to entry {entry}"),
                (Some(source), "") => format!("goes on from the copy on {source}, at entry {entry}"),
                (Some(source), _) => {
                    format!("goes on from the copy on {source} and the logs on {logs}, at entry {entry}")
                }
            };
            if !shard.lost.is_empty() {
                outcome += &format!(
                    "; the keys that no replica can read, in slots {}, are deleted, and the damaged copies set aside",
                    slots_in(&shard.lost)
                );
            } else if shard.best.has_holes {
                outcome += "; that copy is damaged, and keys that no replica can read get an error";
            }
            if !shard.doubtful.is_empty() {
                outcome += &format!(
                    "; but any that is in the older files on {} keeps its value from there, which may not be \
                     its last acknowledged write",
                    self.list(&shard.doubtful)
                );
            }
            let newer = Vec::from_iter(shard.newer());
            if !newer.is_empty() {
                outcome +=
                    &format!("; later writes on {} connect to no full copy, and are lost", self.list(&newer));
            }
            let reason = ebb_plan::name_members(self.snapshot.cluster.name(), &shard.reason());
            ShardAtRisk {
                id: shard.id.0.into(),
                slots: self.slots(shard),
                detail: format!("{reason}; {outcome}"),
            }
        };
        self.shards.iter().map(row).collect()
    }

    fn lost(&self) -> Ranks {
        self.shards.iter().flat_map(|shard| shard.lost.ranges()).cloned().collect()
    }

    pub fn lost_tokens(&self) -> Ranks {
        self.lost().shared_with(&(0..SLOTS as u16).map(Token::ranks).collect())
    }

    /// What a person should know besides the rows.
    pub fn remarks(&self, given_up: &GivenUp) -> Vec<String> {
        let (stopped, recalled) = (self.stopped(given_up), self.recalled());
        let (left_out, passed_over) = (&self.silent - &stopped, &self.passed_over() - &stopped);
        let about = |members: &BTreeSet<MemberId>, text: &dyn Fn(String) -> String| {
            (!members.is_empty()).then(|| text(self.list(members)))
        };
        let (lost, tokens) = (self.lost(), self.lost_tokens());
        let unless_back = match lost.is_empty() {
            true => "",
            false => "; one that is back before the keys are deleted may give them its older values",
        };
        let remarks = [
            about(&left_out, &|names| format!("no copy counts on {names}, which gave no answer{unless_back}")),
            (!tokens.is_empty()).then(|| {
                format!("in slots {}, ONCE may lose tokens, and then refuses all unknown ones for a onceWindow", slots_in(&tokens))
            }),
            self.remark_on_unknown(),
            self.remark_on_mending(),
            about(&stopped, &|names| {
                format!("retired and stopped: {names}; the command starts them, and uses any better copy there")
            }),
            about(&recalled, &|names| format!("retired, and called back until their copies are spare: {names}")),
            (!passed_over.is_empty()).then(|| {
                "no copy that is passed over is deleted: a member moves it to the folder set-aside in its volume \
                 (`ebb get volumes` has the paths), and a volume that is removed goes to volumes/set-aside on its host"
                    .into()
            }),
        ];
        remarks.into_iter().flatten().collect()
    }

    pub fn remark_on_mending(&self) -> Option<String> {
        let text = "with damage that can still be mended, or that may pass; run this again if `ebb status` goes on showing it";
        (self.mending > 0).then(|| format!("left alone: {} {text}", count(self.mending, "shard")))
    }

    pub fn remark_on_unknown(&self) -> Option<String> {
        let text = "no copy counts on a member that the store can't name; if its volume turns up, it goes to \
                    volumes/set-aside on its host";
        self.lacks_names.then(|| text.into())
    }

    fn list<'m>(&self, members: impl IntoIterator<Item = &'m MemberId>) -> String {
        list(members.into_iter().map(|member| self.snapshot.member_name(*member)))
    }
}

impl ShardPlan {
    fn active(&self) -> Option<EpochNumber> {
        Some(self.impasse.as_ref()?.record.active.as_ref()?.epoch.number)
    }

    /// Every replica of the latest active epoch has synced every acknowledged write, so one that still has its disk
    /// shows how far they go.
    fn has_witness(&self, latest: &ShardRecord, answers: &Answers) -> bool {
        let Some(active) = &latest.active else { return false };
        let is_witness = |replica: &Replica| {
            answers.get(&replica.member).is_some_and(|answer| answer.survey.disk == replica.disk)
                && self
                    .found
                    .iter()
                    .any(|(it, last)| *it == replica.member && *last >= active.activation.start)
        };
        active.epoch.replicas.iter().any(is_witness)
            && latest.proposed.as_ref().is_none_or(|proposal| proposal.decision().is_none())
            && self.newer().next().is_none()
            && !self.best.has_holes
    }

    /// Those whose logs go further than the best copy, and don't connect to it.
    fn newer(&self) -> impl Iterator<Item = MemberId> {
        self.found.iter().filter(|(_, last)| *last > self.best.log.last()).map(|(member, _)| *member)
    }

    fn logs_of_newest_epoch(&self) -> usize {
        let newest = self.found.iter().map(|(_, last)| last.epoch).max();
        self.found.iter().filter(|(_, last)| Some(last.epoch) == newest).count()
    }

    /// Anyone who ever held the shard may do better, or have the keys that would be given up. The record is no guide: it
    /// forgets a learner whose copy was called off, however far that had got.
    fn may_be_newer_on(&self, member: MemberId, is_on_map: bool) -> bool {
        let Some(Impasse { once_held, .. }) = &self.impasse else { return true };
        !is_on_map || once_held.as_ref().is_none_or(|holders| holders.contains(&member))
    }

    /// Why acknowledged writes may be missing from the best copy.
    ///
    /// After a lost quorum every shard is at risk. Former replicas keep logs that agree, and the members that went on
    /// without them may have lost their disks. Only the latest map rules that out.
    fn reason(&self) -> String {
        if let Some(impasse) = self.impasse.as_ref().filter(|it| it.record.active.is_some() || it.has_rival) {
            return impasse.reason.clone();
        }
        match self.logs_of_newest_epoch() {
            _ if self.is_whole => "it loses nothing unless a disk is an old copy".into(),
            _ if self.best.source.is_none() => "no full copy is on a member that is up".into(),
            logs @ ..COPIES => {
                format!("only {logs} of the {COPIES} copies from its newest known epoch can be reached")
            }
            logs => format!(
                "{logs} logs reach its newest known epoch, but a disk that is lost may have later writes"
            ),
        }
    }
}

/// Whether the best log that was found has all that the coordinators ever committed, unless a disk is an old copy.
/// Then enough of its voters have their logs to meet every majority, and one of them has found those logs sound.
fn has_every_commit(answers: &Answers) -> bool {
    let logs = || answers.values().filter_map(|answer| answer.log.as_ref());
    logs().max().is_some_and(|best| {
        let voters = || logs().filter(|log| log.lineage == best.lineage && best.voters.contains(&log.member));
        voters().count() >= best.voters.len().div_ceil(2) && voters().any(|log| log.suspects_old_disk)
    })
}

/// Voters can't change without most of the old ones knowing. So if most of the best log's voters show theirs, the
/// coordinators haven't moved on to members that nobody at hand can name.
fn shows_most_logs(answers: &Answers) -> bool {
    let logs = || answers.values().filter_map(|answer| answer.log.as_ref());
    logs().max().is_some_and(|best| {
        let is_whole_vote = |log: &&Survivor| {
            log.lineage == best.lineage && best.voters.contains(&log.member) && !log.has_lost_writes
        };
        logs().filter(is_whole_vote).count() > best.voters.len() / 2
    })
}

fn slots_in(ranks: &Ranks) -> String {
    let slot = |rank| u64::from(slot_of_rank(rank).expect("it is a shard's"));
    let slots = Ranks::from_iter(ranks.ranges().iter().map(|it| slot(it.start)..slot(it.end - 1) + 1));
    let name = |slots: &Range<u64>| match slots.end - 1 {
        last if last == slots.start => last.to_string(),
        last => format!("{}-{last}", slots.start),
    };
    Vec::from_iter(slots.ranges().iter().map(name)).join(",")
}

pub fn inventory(snapshot: &Snapshot) -> Inventory {
    Inventory {
        members: snapshot.volumes.values().map(spec_of).collect(),
        last_member: MemberId(snapshot.cluster.state.next_member.0.saturating_sub(1)),
        shards: snapshot.cluster.layout.shards,
        lineage: snapshot.cluster.state.lineage,
    }
}

fn spec_of(volume: &Volume) -> MemberSpec {
    let Volume { member, zone, host, size, .. } = volume;
    MemberSpec { id: *member, zone: zone.clone(), host: host.clone(), capacity_bytes: *size }
}
