//! Old copies of disks, on real processes.

mod support;

use std::fs;

use support::{Ebb, eventually};

#[test]
fn an_old_disk_is_noticed_after_its_home_was_missing_and_then_moved() {
    let (first, second) = (Ebb::with_three_members(4), Ebb::extra());
    first.ok("chaos snapshot db-1");
    first.ok("delete pods db-1");
    first.wait("db");
    first.ok("chaos down db-1");
    first.ok("chaos restore db-1");
    first.ok("down");

    fs::rename(first.home(), second.home()).unwrap();
    first.ok("down");
    second.ok("up");
    eventually("the member to be started", || {
        (second.run("chaos revive db-1").code == Some(0)).then_some(())
    });
    second.wait("db");
    let is_noticed = |pod| second.ok(&format!("logs {pod}")).contains("synced writes are missing");
    assert_eq!(["db-1", "db-2", "db-3"].map(is_noticed), [true, false, false]);
}
