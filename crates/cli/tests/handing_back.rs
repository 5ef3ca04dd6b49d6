//! Emptying hosts, knowing when they can be switched off, and filling them again, on real processes.

use serde_json::Value;

use crate::support::{Ebb, eventually, items, number, text};

fn hosts_where(ebb: &Ebb, test: impl Fn(&Value) -> bool) -> String {
    let hosts = ebb.list("get hosts");
    Vec::from_iter(hosts.iter().filter(|host| test(host)).map(|host| text(&host["name"]))).join(" ")
}

fn safe_hosts(ebb: &Ebb) -> String {
    hosts_where(ebb, |host| host["safeToStop"] == true)
}

#[test]
fn a_shrinks_hosts_are_safe_to_stop_only_once_empty_and_only_while_they_report() {
    let ebb = Ebb::up_with("a=2,b=2,c=2");
    for name in ["db", "two"] {
        ebb.create(name, "members: 6, coordinators: 3, shards: 8");
    }
    ebb.ok("pause two");
    let outcome = ebb.json("scale --all --members 3 --retire auto");
    let freed = Vec::from_iter(items(&outcome["freedHosts"]).iter().map(text)).join(" ");
    assert_eq!((freed.split(' ').count(), &freed), (3, &hosts_where(&ebb, |host| host["retiring"] == true)));
    ebb.wait("db");
    assert!(ebb.fails(4, &format!("wait --hosts {freed} --timeout 0s")).contains("volumes of two-"));
    assert!(ebb.fails(1, "wait --hosts z-1").contains("no host"));
    ebb.fails(2, "wait db --hosts a-1");

    ebb.ok("resume two");
    let rows = ebb.list(&format!("wait --hosts {freed}"));
    assert!(
        rows.iter().all(|it| it["members"] == 0 && number(&it["diskBytes"]) > 0 && it["version"].is_string())
    );
    assert_eq!(safe_hosts(&ebb), freed);
    ebb.ok(&format!("chaos down {freed}"));
    eventually("their silence", || safe_hosts(&ebb).is_empty().then_some(()));
    ebb.fails(3, &format!("forget {freed} {}", hosts_where(&ebb, |host| host["ready"] == true)));
    ebb.ok(&format!("forget {freed}"));
    assert_eq!(ebb.list("get hosts").len(), 3);
}

#[test]
fn a_host_in_maintenance_is_safe_to_stop_only_while_all_such_hosts_can_be_spared() {
    let ebb = Ebb::up_with("a=1,b=1,c=1,d=1,e=1");
    ebb.create("db", "members: 5, shards: 8");
    ebb.ok("maintenance a-1 b-1 --for 10m");
    ebb.ok("wait --hosts a-1 b-1");
    let status = ebb.status("db");
    assert!(items(&status["members"])[..2].iter().all(|member| member["primaries"] == 0));
    ebb.ok("maintenance c-1 --for 10m --force");
    assert_eq!(safe_hosts(&ebb), "");
    ebb.ok("maintenance c-1 --for 0s");
    ebb.ok("wait --hosts a-1 b-1");
    ebb.ok("chaos down e-1");
    assert_eq!(safe_hosts(&ebb), "");
}

#[test]
fn a_host_that_never_had_a_member_can_be_retired_and_rebooted() {
    let ebb = Ebb::up_with("a=2,b=2,c=1");
    ebb.create("db", "members: 3, coordinators: 3, shards: 8");
    assert_eq!(hosts_where(&ebb, |host| host["members"] == 0), "a-2 b-2");
    ebb.ok("retire a-2");
    ebb.ok("wait --hosts a-2 --timeout 1m");
    ebb.ok(&format!("maintenance b-2 --for 1m --rolling --reboots -- {}", rebooting(&ebb, "true", "b-2")));
}

#[test]
fn maintenance_does_not_make_a_retired_host_safe_to_stop_while_it_has_volumes() {
    let ebb = Ebb::up_with("a=2,b=1,c=1");
    ebb.create("db", "members: 4, coordinators: 3, shards: 8");
    ebb.ok("maintenance a-2 --for 10m");
    ebb.ok("wait --hosts a-2");
    ebb.ok("pause db");
    ebb.ok("retire a-2");
    assert!(ebb.fails(4, "wait --hosts a-2 --timeout 2s").contains("volumes of db-"));
    ebb.ok("resume db");
    assert_eq!(ebb.list("wait --hosts a-2")[0]["members"], 0);
}

#[test]
fn a_host_stays_safe_to_stop_after_its_maintenance_runs_out_until_it_restarts() {
    let ebb = Ebb::up_with("a=1,b=1,c=1,d=1,e=1");
    ebb.create("db", "members: 5, shards: 16");
    ebb.ok("maintenance a-1 b-1 --for 2s");
    eventually("its end", || ebb.ok("status db").contains("has run out").then_some(()));
    ebb.ok("wait --hosts a-1 b-1 --timeout 20s");

    // Those two may go down at any time, so a third can't be spared.
    assert!(ebb.fails(3, "maintenance c-1 --rolling --no-late-reboots -- true").contains("a-1 b-1 --for 0s"));
    ebb.ok("maintenance c-1 --for 10m");
    assert!(ebb.fails(4, "wait --hosts c-1 --timeout 8s").contains("zones a, b, c"));
    ebb.ok("maintenance c-1 --for 0s");
    ebb.ok("wait --hosts a-1 b-1 --timeout 20s");

    ebb.ok("chaos down a-1");
    ebb.ok("chaos revive a-1");
    eventually("its primaries", || {
        (ebb.status("db")["members"][0]["primaries"].as_u64() > Some(0)).then_some(())
    });
    eventually("one safe host", || (safe_hosts(&ebb) == "b-1").then_some(()));
    // The time that was asked for still limits how long repairs are held back.
    ebb.ok("chaos down db-2");
    eventually("the repair", || (!ebb.ok("shards db").contains("db-2")).then_some(()));
}

#[test]
fn a_rolling_maintenance_restarts_every_host_copies_nothing_and_stops_at_a_failure() {
    let ebb = Ebb::up_with("a=2,b=2,c=2");
    ebb.create("db", "members: 6, coordinators: 3, shards: 8");
    ebb.ok("bench db --data 1MiB --rate 100 --duration 1s");
    let (script, log) = (ebb.home().join("patch"), ebb.home().join("patched"));
    let chaos = format!("'{}' --home '{}' chaos", env!("CARGO_BIN_EXE_ebb"), ebb.home().display());
    let steps = format!(
        "{chaos} down $EBB_HOST && {chaos} revive $EBB_HOST && echo $EBB_HOST >> '{}'",
        log.display()
    );
    std::fs::write(&script, format!("[ $EBB_HOST != $1 ] && {steps}")).unwrap();
    let roll = format!("maintenance --all --rolling --no-late-reboots -- sh {}", script.display());

    ebb.ok(&format!("{roll} none"));
    assert_eq!(std::fs::read_to_string(&log).unwrap(), "a-1\na-2\nb-1\nb-2\nc-1\nc-2\n");
    assert_eq!(number(&ebb.status("db")["drain"]["bytesMoved"]), 0);
    std::fs::remove_file(&log).unwrap();
    assert!(ebb.fails(1, &format!("{roll} a-2")).contains("failed for a-2"));
    assert_eq!(std::fs::read_to_string(&log).unwrap(), "a-1\n");
    assert_eq!(hosts_where(&ebb, |host| !host["maintenanceUntil"].is_null()), "a-2");
}

#[test]
fn a_rolling_maintenance_does_not_take_a_host_for_done_that_is_about_to_go_down() {
    let ebb = Ebb::up_with("a=2,b=1,c=1");
    ebb.create("db", "members: 4, coordinators: 3, shards: 8");
    let (script, home) = (ebb.home().join("reboot"), ebb.home().display());
    let down = format!("'{}' --home '{home}' chaos down $EBB_HOST", env!("CARGO_BIN_EXE_ebb"));
    std::fs::write(&script, format!("(sleep 1; {down}) > /dev/null 2>&1 &")).unwrap();
    let said = ebb.fails(
        1,
        &format!("maintenance a-1 a-2 --for 10s --rolling --no-late-reboots -- sh {}", script.display()),
    );
    assert!(said.contains("a-1 isn't ready") && said.contains("their turn: a-2"), "{said}");
}

#[test]
fn a_rolling_reboot_waits_for_each_host_to_have_restarted() {
    let ebb = Ebb::up_with("a=2,b=1,c=1");
    ebb.create("db", "members: 4, coordinators: 3, shards: 8");
    let said = ebb.fails(1, "maintenance a-1 a-2 --for 12s --rolling --reboots -- true");
    assert!(said.contains("a-1 has yet to restart") && said.contains("their turn: a-2"), "{said}");
    ebb.ok("wait --hosts a-1 --timeout 20s");
    ebb.ok(&format!("maintenance a-1 a-2 --rolling --reboots -- {}", rebooting(&ebb, "true", "$EBB_HOST")));
}

#[test]
fn a_rolling_maintenance_stops_if_a_host_restarts_after_its_turn() {
    let ebb = Ebb::up_with("a=1,b=1,c=1,d=1,e=1");
    ebb.create("db", "members: 5, shards: 8");
    let late = rebooting(&ebb, "[ $EBB_HOST = b-1 ]", "a-1 b-1");
    let said = ebb.fails(1, &format!("maintenance a-1 b-1 c-1 --rolling --no-late-reboots -- {late}"));
    assert!(said.contains("a-1 restarted after its turn") && said.contains("their turn: c-1"), "{said}");
}

/// A command that restarts the hosts if the shell's condition holds.
fn rebooting(ebb: &Ebb, condition: &str, hosts: &str) -> String {
    let chaos = format!("'{}' --home '{}' chaos", env!("CARGO_BIN_EXE_ebb"), ebb.home().display());
    let script = ebb.home().join("reboot");
    std::fs::write(
        &script,
        format!("if {condition}; then {chaos} down {hosts} && {chaos} revive {hosts}; fi"),
    )
    .unwrap();
    format!("sh {}", script.display())
}

#[test]
fn a_rebalance_fills_a_new_host() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    ebb.create("db", "members: 4, coordinators: 3, shards: 8");
    ebb.ok("up --hosts a=2,b=1,c=1");
    assert!(ebb.ok("status db").contains("`ebb rebalance db` would move 1 member to a-2"));
    ebb.ok("rebalance --all --at-once 1");
    ebb.ok("wait --all");
    assert_eq!(hosts_where(&ebb, |host| host["members"] == 1), "a-1 a-2 b-1 c-1");
}
