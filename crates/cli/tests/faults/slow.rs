//! One member that answers, but late.

use super::trial::{TEN_MEMBERS, Trial};
use crate::support::{eventually, items, number, text};

fn await_event(trial: &Trial, reason: &str, parts: [&str; 2]) {
    eventually(&format!("an event {reason}"), || {
        let events = trial.ebb.ok("events db");
        let is_it = |line: &str| line.contains(reason) && parts.iter().all(|part| line.contains(part));
        events.lines().any(is_it).then_some(())
    });
}

/// Returns the member, once every shard is whole without it.
fn sideline_one(trial: &Trial, slowdown: &str, cause: &str) -> String {
    let slow = trial.a_primary();
    trial.chaos(&format!("slow {slow} {slowdown}"));
    eventually("its shards to be rebuilt elsewhere", || {
        let emptied = trial.members(|member| member["sidelined"] == true && number(&member["replicas"]) == 0);
        emptied.contains(&slow).then_some(())
    });
    trial
        .await_status("every shard to be whole", |status| number(&status["shards"]["fullyReplicated"]) == 20);
    assert!(trial.ebb.ok("status db").contains(&format!("{slow} is sidelined")));
    await_event(trial, "Sidelined", [&format!("{slow} "), cause]);
    slow
}

#[test]
fn a_slow_disk_is_sidelined_and_let_back_in_once_a_restart_has_cured_it() {
    let trial = Trial::start(TEN_MEMBERS);
    let slow = sideline_one(&trial, "--disk 400ms", "syncs took");
    trial.chaos("heal");
    trial.chaos(&format!("kill {slow}"));
    await_event(&trial, "Reinstated", [&format!("{slow} "), "no longer"]);
    eventually("it to lead again", || {
        trial.members(|member| number(&member["primaries"]) > 0).contains(&slow).then_some(())
    });
    trial.finish(10);
}

#[test]
fn a_member_behind_a_150_ms_link_is_sidelined_and_comes_back_with_no_copy() {
    let trial = Trial::start(TEN_MEMBERS);
    let slow = trial.a_primary();
    trial.chaos(&format!("slow {slow} --link 150ms"));
    eventually("others to lead its shards", || {
        let out = trial.members(|member| member["sidelined"] == true && number(&member["primaries"]) == 0);
        out.contains(&slow).then_some(())
    });
    trial.chaos("heal");
    eventually("it to lead again", || {
        trial.members(|member| number(&member["primaries"]) > 0).contains(&slow).then_some(())
    });
    trial.await_status("every shard to be whole, with nothing moved", |status| {
        number(&status["shards"]["fullyReplicated"]) == 20 && number(&status["drain"]["bytesMoved"]) == 0
    });
    trial.finish(10);
}

#[test]
fn a_shard_whose_followers_both_hang_goes_on_with_its_primary() {
    let trial = Trial::start(TEN_MEMBERS);
    let shard = &trial.ebb.list("shards db")[0];
    let replicas = items(&shard["replicas"]).iter().map(|replica| text(&replica["member"]));
    let followers = Vec::from_iter(replicas.filter(|member| shard["primary"] != *member));
    trial.chaos(&format!("slow {} --disk 1h", followers.join(" ")));
    trial.await_status("them to be missed", |status| number(&status["shards"]["fullyReplicated"]) < 20);
    trial.serves();
    assert_eq!(trial.ebb.list("shards db")[0]["primary"], shard["primary"]);
    trial.await_status("their shards to be rebuilt", |status| {
        number(&status["shards"]["fullyReplicated"]) == 20
    });
    trial.chaos("heal");
    trial.chaos(&format!("kill {}", followers.join(" ")));
    trial.finish(10);
}

#[test]
fn a_member_on_a_lossy_link_is_sidelined_and_is_the_first_to_leave() {
    let trial = Trial::start(TEN_MEMBERS);
    let slow = sideline_one(&trial, "--loss 30", "answers to other members took");
    trial.ebb.ok("scale db --members 5");
    trial.ebb.wait("db");
    assert!(!trial.members(|_| true).contains(&slow));
    trial.finish(5);
}
