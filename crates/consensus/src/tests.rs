//! The interface, on the smallest machine. The coordinators' simulation puts it through faults.

use ebb_protocol::admin::Abstention;

use super::*;

#[derive(Default)]
pub struct Sum {
    total: u64,
    target: Option<BTreeSet<MemberId>>,
    resting: Option<MemberId>,
    given_up: BTreeSet<MemberId>,
}

impl Machine for Sum {
    type Command = (u64, Option<BTreeSet<MemberId>>);
    type Outcome = u64;

    fn apply(&mut self, (more, target): Self::Command) -> u64 {
        self.target = target.or(self.target.take());
        self.total += more;
        self.total
    }

    fn encode(&self) -> Vec<u8> {
        store::encode(&(self.total, &self.target, self.resting, &self.given_up))
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok().map(|(total, target, resting, given_up)| Self {
            total,
            target,
            resting,
            given_up,
        })
    }

    fn voter_target(&self) -> Option<&BTreeSet<MemberId>> {
        self.target.as_ref()
    }

    fn members(&self) -> BTreeSet<MemberId> {
        self.target.clone().unwrap_or_default()
    }

    fn rests(&self, member: MemberId) -> bool {
        self.resting == Some(member)
    }

    fn may_resume(&self, _: &BTreeMap<MemberId, Respondent>) -> bool {
        true
    }

    fn has_returned_since(&self, _: MemberId, forget: ForgetId) -> bool {
        forget == SPENT
    }

    fn resume(&mut self, _: Lineage, given_up: &BTreeMap<MemberId, ForgetId>) {
        self.given_up = given_up.keys().copied().collect();
    }

    fn is_given_up(&self, member: MemberId) -> bool {
        self.given_up.contains(&member)
    }
}

/// Nodes whose network never fails.
#[derive(Default)]
struct Group {
    now: Time,
    nodes: BTreeMap<MemberId, Quorum<Sum>>,
    outcomes: Vec<u64>,
    logs: BTreeMap<MemberId, Vec<u8>>,
    /// Its disk finishes no write once its rejoin is over.
    hung_once_confirmed: Option<MemberId>,
}

impl Group {
    /// Node 1 is the sole voter of four, and starts from a total of 40.
    fn new() -> Self {
        Self::with_resting(None)
    }

    fn with_resting(resting: Option<MemberId>) -> Self {
        let start =
            |id| Quorum::new(Time::ZERO, MemberId(id), id.into(), Recovered::read(&[], &[]).unwrap(), 100);
        let nodes = (1..=4).map(|id| (MemberId(id), start(id).unwrap())).collect();
        let mut group = Self { nodes, ..Self::default() };
        group.node(1).found(Time::ZERO, Sum { total: 40, resting, ..Sum::default() });
        group.run();
        group
    }

    fn node(&mut self, id: u32) -> &mut Quorum<Sum> {
        self.nodes.get_mut(&MemberId(id)).unwrap()
    }

    fn leader(&mut self) -> &mut Quorum<Sum> {
        self.nodes.values_mut().find(|node| node.serving_term().is_some()).unwrap()
    }

    fn ask_for(&mut self, voters: [u32; 3]) {
        let voters = BTreeSet::from(voters.map(MemberId));
        self.leader().propose((1, Some(voters.clone())));
        self.run();
        assert!(self.leader().is_settled() && self.leader().participants() == voters);
    }

    fn reboot(&mut self, id: u32) {
        let found = Recovered::read(&self.logs[&MemberId(id)], &[]).unwrap();
        let node = Quorum::new(self.now, MemberId(id), u64::from(id) + 30, found, 100).unwrap();
        self.nodes.insert(MemberId(id), node);
    }

    fn give_up(&mut self, id: u32) {
        self.give_up_by(id, ForgetId(2));
    }

    fn give_up_by(&mut self, id: u32, forget: ForgetId) {
        for node in self.nodes.values_mut() {
            node.handle(self.now, Input::GivenUp([(MemberId(id), forget)].into()));
        }
    }

    fn is_led(&self) -> bool {
        self.nodes.values().any(|node| node.serving_term().is_some())
    }

    fn run(&mut self) {
        self.run_until(500, |_| false);
    }

    fn run_until(&mut self, most_steps: usize, is_done: impl Fn(&Self) -> bool) {
        for _ in 0..most_steps {
            if is_done(self) {
                return;
            }
            self.now += Duration::from_millis(10);
            for from in Vec::from_iter(self.nodes.keys().copied()) {
                let node = self.nodes.get_mut(&from).unwrap();
                for output in node.poll(self.now, |_, total| self.outcomes.push(total)) {
                    let (to, input) = match output {
                        Output::Send { to, message } => (to, Input::Peer { from, message }),
                        Output::Write(_)
                            if !self.nodes[&from].is_rejoining()
                                && self.hung_once_confirmed == Some(from) =>
                        {
                            continue;
                        }
                        Output::Write(write) => {
                            let log = self.logs.entry(from).or_default();
                            log.truncate(if write.replaces_log { 0 } else { log.len() });
                            log.extend(write.bytes);
                            (from, Input::Written(write.id))
                        }
                    };
                    if let Some(node) = self.nodes.get_mut(&to) {
                        node.handle(self.now, input);
                    }
                }
            }
        }
    }
}

#[test]
fn a_sole_voter_grows_to_three_and_a_dead_one_is_replaced() {
    let mut group = Group::new();
    group.ask_for([1, 2, 3]);
    let first_term = group.leader().serving_term();
    group.nodes.remove(&MemberId(1));
    group.run();
    assert!(group.leader().serving_term() > first_term);
    group.ask_for([2, 3, 4]);
    assert_eq!((group.node(4).machine().total, group.outcomes), (42, vec![41, 42]));
}

#[test]
fn a_former_voters_log_of_an_earlier_releases_lineage_deposes_nobody() {
    let mut group = Group::new();
    let now = group.now;
    // As the released versions numbered them: the later restart was from no log, and so has the lower lineage.
    let mut found = |member, count: u64, voter| {
        let node = group.node(member);
        let (id, at) = (membership::node_id(MemberId(member), 7), LogPosition { term: 1, index: 1 });
        let membership = Membership::sole(membership::node_id(MemberId(voter), 7));
        let state = Sum { total: count, ..Sum::default() }.encode().into();
        let promises = log::Promises { node: id, lineage: count << 32, term: 1, vote: 0, last: at };
        let checkpoint = Some(log::Checkpoint { at, membership, state });
        node.start_over(now, log::Record { promises, commit: 1, checkpoint, ..Default::default() });
    };
    found(2, 3, 4);
    found(1, 1, 1);
    group.run();
    assert!(group.node(2).has_idle_lineage() && !group.node(1).has_idle_lineage());
    group.ask_for([1, 2, 3]);
    assert_eq!((group.node(2).lineage(), group.node(2).machine().total), (1 << 32, 2));
}

#[test]
fn a_leader_without_a_majority_confirms_no_round() {
    let mut group = Group::new();
    group.ask_for([1, 2, 3]);
    let round = group.node(1).confirm();
    assert!(group.node(1).has_work() && group.node(1).confirmed() < round);
    group.run();
    assert_eq!(group.node(1).confirmed(), round);

    group.nodes.retain(|member, _| *member == MemberId(1));
    let (round, now) = (group.node(1).confirm(), group.now);
    group.node(1).poll(now, |_, _| {});
    assert!(group.node(1).serving_term().is_some() && group.node(1).confirmed() < round);
}

/// Node 3's disk is copied and started while the original is cut off. Then node 1 can reach only the original, and node 2
/// only the copy. Returns the totals of nodes 1 and 2, once each has tried to add to its own.
fn split_between_a_voter_and_its_copy(is_told: bool) -> [u64; 2] {
    let mut group = Group::new();
    group.ask_for([1, 2, 3]);
    let found = Recovered { is_copy: is_told, ..Recovered::read(&group.logs[&MemberId(3)], &[]).unwrap() };
    let copy = Quorum::new(group.now, MemberId(3), 33, found, 100).unwrap();
    let original = std::mem::replace(group.node(3), copy);
    group.run();
    assert!(group.node(1).is_settled() && !group.node(3).is_rejoining());

    let nodes = BTreeMap::from([group.nodes.remove_entry(&MemberId(1)).unwrap(), (MemberId(3), original)]);
    let other_side = Group { now: group.now, nodes, ..Group::default() };
    [(other_side, 1, 100), (group, 2, 1000)].map(|(mut side, id, more)| {
        side.run();
        let leader = side.nodes.values_mut().find(|node| node.serving_term().is_some());
        leader.into_iter().for_each(|leader| leader.propose((more, None)));
        side.run();
        side.node(id).machine().total
    })
}

#[test]
fn a_voter_and_a_copy_of_it_never_both_vote() {
    assert_eq!(split_between_a_voter_and_its_copy(true), [41, 1041]);
}

#[test]
fn a_copy_that_passes_for_its_original_splits_the_history() {
    assert_eq!(split_between_a_voter_and_its_copy(false), [141, 1041]);
}

#[test]
fn a_log_is_confirmed_only_once_the_disk_says_so() {
    let mut group = Group::new();
    group.ask_for([1, 2, 3]);
    let found = Recovered::read(&group.logs[&MemberId(3)], &[]).unwrap();
    group.nodes.insert(MemberId(3), Quorum::new(group.now, MemberId(3), 33, found, 100).unwrap());
    group.hung_once_confirmed = Some(MemberId(3));
    group.run();
    assert!(!group.node(3).is_rejoining() && !group.node(3).is_confirmed());
    let (now, last) = (group.now, group.node(3).node.last_write());
    group.node(3).handle(now, Input::Written(last));
    assert!(group.node(3).is_confirmed());
}

#[test]
fn once_a_dead_voter_is_given_up_the_best_log_resumes_with_the_same_seats() {
    for rebooted in [&[1][..], &[2], &[1, 2]] {
        let mut group = Group::new();
        group.ask_for([1, 2, 3]);
        let laggard = group.nodes.remove_entry(&MemberId(2));
        group.nodes.remove(&MemberId(3));
        group.leader().propose((100, None));
        group.run();
        group.nodes.extend(laggard);
        rebooted.iter().for_each(|id| group.reboot(*id));
        group.run_until(6000, Group::is_led);
        assert!(!group.is_led());
        group.give_up(3);
        group.run();
        assert!(group.leader().lineage() > 0);
        assert_eq!(members_of(&group.leader().membership().voters), [1, 2, 3].map(MemberId).into());
        assert_eq!(group.leader().machine().total, 141);
    }
}

#[test]
fn a_power_cut_at_any_step_of_seating_a_wiped_voter_needs_no_person_once_it_has_a_log() {
    let mut restarts = 0;
    for steps in 0..40 {
        let mut group = Group::new();
        group.ask_for([1, 2, 3]);
        group.logs.insert(MemberId(3), Vec::new());
        group.reboot(3);
        group.run_until(500, |group| !group.nodes[&MemberId(1)].membership().learners.is_empty());
        group.run_until(steps, |_| false);
        (1..=3).for_each(|id| group.reboot(id));
        let is_empty = !group.node(3).has_log();
        group.run_until(1500, |_| false);
        assert_eq!(group.is_led(), !is_empty, "after {steps} steps");
        if is_empty {
            continue;
        }
        assert!(group.leader().is_settled() && group.leader().machine().total == 41);
        restarts += usize::from(group.leader().lineage() > 0);
    }
    assert!(restarts > 0, "no cut met the joint change");
}

#[test]
fn a_voter_is_waited_for_however_late_it_boots() {
    let mut group = Group::new();
    group.ask_for([1, 2, 3]);
    group.nodes.remove(&MemberId(2));
    let snapshot = group.logs[&MemberId(1)].clone();
    group.leader().propose((100, None));
    group.run();
    group.nodes.remove(&MemberId(3));
    group.logs.insert(MemberId(1), snapshot);
    (1..=2).for_each(|id| group.reboot(id));
    group.run_until(60_000, Group::is_led);
    assert_eq!(group.node(1).abstention(), Some(Abstention::Awaits([MemberId(3)].into())));
    group.reboot(3);
    group.run();
    assert_eq!((group.leader().lineage(), group.leader().machine().total), (0, 141));
}

/// Every member has been back since.
const SPENT: ForgetId = ForgetId(1);

#[test]
fn a_voter_that_has_been_back_must_be_given_up_again() {
    let mut group = Group::new();
    group.ask_for([1, 2, 3]);
    group.nodes.remove(&MemberId(3));
    (1..=2).for_each(|id| group.reboot(id));
    group.give_up_by(3, SPENT);
    group.run_until(6000, Group::is_led);
    assert!(!group.is_led());
    group.give_up(3);
    group.run();
    assert!(group.is_led());
}

#[test]
fn a_voter_that_returns_empty_does_not_end_the_wait() {
    let mut group = Group::new();
    group.ask_for([1, 2, 3]);
    group.logs.insert(MemberId(3), Vec::new());
    (1..=3).for_each(|id| group.reboot(id));
    group.run_until(6000, Group::is_led);
    assert!(!group.is_led());
}

/// Node 1 is cut off as it resumes without node 3, which then returns. Gives node 1's side, and the other.
fn cut_off_as_it_resumes() -> [Group; 2] {
    let mut group = Group::new();
    group.ask_for([1, 2, 3]);
    let late = group.nodes.remove_entry(&MemberId(3));
    group.reboot(1);
    group.give_up(3);
    group.run_until(500, |group| group.nodes[&MemberId(1)].lineage() > 0);
    let nodes = group.nodes.remove_entry(&MemberId(1)).into_iter().collect();
    group.nodes.extend(late);
    [Group { now: group.now, nodes, ..Group::default() }, group].map(|mut side| {
        side.run();
        side
    })
}

#[test]
fn the_old_lineage_elects_nobody_behind_the_back_of_one_that_has_resumed() {
    let [cut_off, mut group] = cut_off_as_it_resumes();
    assert!(cut_off.is_led() && !group.is_led() && group.node(2).lineage() == 0);
    group.nodes.extend(cut_off.nodes);
    group.run();
    assert!(group.leader().is_settled() && group.node(3).machine().total == 41);

    Guard::switch_off(Some(Guard::LineagesAreClaimed));
    assert!(cut_off_as_it_resumes().iter().all(Group::is_led));
}

#[test]
fn two_resumed_quorums_never_number_their_versions_alike() {
    let [mut cut_off, mut group] = cut_off_as_it_resumes();
    group.reboot(3);
    group.give_up(1);
    group.run();
    let count = |side: &mut Group| ebb_protocol::lineage::count_of(side.leader().lineage());
    assert!(count(&mut group) > count(&mut cut_off));
}

#[test]
fn a_slow_leader_passes_over_a_voter_that_rests() {
    for (resting, other) in [(2, 3), (3, 2)] {
        let mut group = Group::with_resting(Some(MemberId(resting)));
        group.ask_for([1, 2, 3]);
        let term = group.node(1).serving_term().unwrap();
        group.hung_once_confirmed = Some(MemberId(1));
        group.node(1).set_load(true, None);
        group.node(1).propose((1, None));
        group.run();
        assert_eq!(group.node(other).serving_term(), Some(term + 1));
    }
}
