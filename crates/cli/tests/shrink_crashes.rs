//! A shrink that moves a coordinator ends the same way, whatever dies at whichever step of it.

#![cfg(debug_assertions)]

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use serde_json::Value;

use crate::support::{Ebb, STAGES, check, eventually, items, number, text};

const NAME: &str = "payments";

/// Seven members under load, about to become five. The host of the coordinators' leader is to retire.
struct Shrink {
    ebb: Ebb,
    load: ebb_check::Bench,
    leader: Value,
    volumes: BTreeMap<String, Value>,
}

impl Shrink {
    fn prepare(more_spec: &str) -> Shrink {
        let ebb = Ebb::up_with("a=2,b=2,c=1,d=1,e=1");
        ebb.create(
            NAME,
            &format!("members: 7, zones: {{a: 2, b: 2, c: 1, d: 1, e: 1}}, shards: 32, {more_spec}"),
        );
        let load = ebb.load(NAME, 1);
        let status = ebb.status(NAME);
        let leads = |member: &&Value| member["name"] == status["coordinatorHealth"]["leader"];
        let leader = items(&status["members"]).iter().find(leads).expect("a leader").clone();
        Shrink { volumes: volumes(&ebb), ebb, load, leader }
    }

    fn request(&self) {
        self.ebb.ok(&format!("pause {NAME}"));
        self.ebb.ok(&format!("retire {}", text(&self.leader["host"])));
        self.ebb.ok(&format!("scale {NAME} --members 5"));
        self.ebb.ok(&format!("resume {NAME}"));
    }

    fn ends_as_if_undisturbed(self) {
        let Shrink { ebb, load, leader, volumes: before } = self;
        ebb.wait(NAME);
        let (stages, after) = (ebb.stages(NAME), volumes(&ebb));
        assert!(stages.len() == 2 && stages.contains_key(text(&leader["name"])), "{stages:?}");
        for (member, volume) in &before {
            match stages.get(member) {
                Some(recorded) => assert_eq!(recorded, &STAGES, "{member}"),
                None => assert_eq!(after.get(member), Some(volume)),
            }
            assert_eq!(Path::new(text(&volume["path"])).exists(), after.contains_key(member), "{member}");
        }
        assert_eq!((after.len(), ebb.list("get pods").len()), (5, 6), "five members, and the operator");
        let coordinators = items(&ebb.status(NAME)["coordinators"]).to_vec();
        let zones: BTreeSet<_> =
            coordinators.iter().map(|member| text(&after[text(member)]["zone"])).collect();
        assert_eq!(zones.len(), 5);
        check(load);
    }
}

fn volumes(ebb: &Ebb) -> BTreeMap<String, Value> {
    ebb.list("get volumes").into_iter().map(|volume| (text(&volume["member"]).to_owned(), volume)).collect()
}

/// Whoever reaches the step is killed there alone; in a second shrink, every process is.
fn crash_at(step: &str) {
    for everything in [false, true] {
        let shrink = Shrink::prepare("");
        shrink.ebb.break_at(step);
        shrink.request();
        let stopped = shrink.ebb.await_break();
        if everything {
            shrink.ebb.kill_everything();
            shrink.ebb.ok("up");
        } else {
            crate::support::signal(stopped, rustix::process::Signal::KILL);
        }
        shrink.ends_as_if_undisturbed();
    }
}

macro_rules! crashes {
    ($($test:ident: $step:literal,)*) => {
        $(#[test] fn $test() { crash_at($step); })*
    };
}

crashes! {
    a_crash_once_leavers_are_marked: "marked",
    a_crash_after_an_exclusion_that_the_ledger_never_saw: "exclusion-committed",
    a_crash_once_leavers_are_excluded: "excluded",
    a_crash_once_new_coordinators_are_asked_for: "voters-requested",
    a_crash_before_a_learner_is_added: "add-learner",
    a_crash_before_the_joint_change: "enter-joint",
    a_crash_before_the_old_leader_transfers_the_lead: "lead-transfer",
    a_crash_within_the_joint_change: "leave-joint",
    a_crash_before_the_old_coordinator_is_dropped: "remove-learner",
    a_crash_once_a_leaver_is_drained: "drained",
    a_crash_after_a_proof_that_the_ledger_never_saw: "proved",
    a_crash_once_a_leaver_is_verified: "verified",
    a_crash_with_a_ticket_in_hand: "ticket-taken",
    a_crash_between_the_last_proof_and_the_deletion: "proved-again",
    a_crash_once_a_volume_is_destroyed: "destroyed",
}

#[test]
fn marked_and_half_drained_members_come_back_on_their_own_volumes_and_finish() {
    // The cap holds the drain open for as long as the test needs.
    let shrink = Shrink::prepare("drainRate: 8KiB");
    let ebb = &shrink.ebb;
    ebb.break_at("marked");
    shrink.request();
    ebb.await_break();
    let addresses = || -> BTreeMap<_, _> {
        let members = ebb.member_pods().into_iter();
        members.map(|pod| (text(&pod["name"]).to_owned(), pod["address"].clone())).collect()
    };
    let all_up =
        || items(&ebb.status(NAME)["members"]).iter().filter(|member| member["up"] == true).count() == 7;

    let before = addresses();
    ebb.ok("delete pods --all");
    eventually("the marked members to return", || (all_up() && addresses() == before).then_some(()));

    eventually("some data to move", || (number(&ebb.status(NAME)["drain"]["bytesMoved"]) > 0).then_some(()));
    ebb.ok("delete pods --all --new-addresses");
    eventually("the excluded members to return", || all_up().then_some(()));
    assert!(addresses().iter().all(|(member, address)| before[member] != *address));
    assert_eq!(volumes(ebb), shrink.volumes);
    assert!(number(&ebb.status(NAME)["drain"]["bytesLeft"]) > 0);

    ebb.apply(NAME, "members: 5, shards: 32");
    shrink.ends_as_if_undisturbed();
}
