//! A home that a released build wrote opens whole in this one. `make-home` packed each; never pack one again
//! with a later build. Their tokens, keys and passwords open nothing else.

pub mod collections;
mod conversion;
mod fixture;
mod held;

use std::fs;
use std::process::Command;

use crate::support::{Ebb, eventually, items, log_in_as_proxy, text};
use fixture::Fixture;

/// What an archive has, and so what it takes to open it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Age {
    /// It has no stamps, and no `deletionProtection`.
    Before040,
    /// Release 0.4.0 ran last, so no record is signed.
    Unsigned,
    /// An upgrade led to 0.5.0. With its program in the home, a finalized one could also be upgraded live.
    Upgraded,
    /// Release 0.5.0 founded it, so it needs no conversion.
    Format2,
    /// It needs no finalize either.
    Format3,
}

macro_rules! homes {
    ($($module:ident: $archive:literal, $age:ident;)*) => {$(
        mod $module {
            use super::*;

            #[test]
            fn opens_and_finishes_its_shrink() {
                open_and_finish($archive, Age::$age, 7);
            }

            #[test]
            fn opens_with_a_lost_store() {
                open_with(Fixture::lose_store, $archive, Age::$age);
            }

            #[test]
            fn opens_with_an_old_store() {
                open_with(Fixture::put_back_old_store, $archive, Age::$age);
            }
        }
    )*};
}

homes! {
    second_release: "b02935d", Before040;
    third_release: "02cd9fd", Before040;
    fourth_release: "735e710f", Before040;
    release_0_4_0: "200e88c9", Unsigned;
    rolled_back_to_0_4_0: "7852ecfe-rolled-back", Unsigned;
    unfinalized_0_5_0: "7852ecfe-unfinalized", Upgraded;
    finalized_0_5_0: "7852ecfe-finalized", Upgraded;
    founded_by_0_5_0: "7852ecfe", Format2;
    founded_by_0_6_0: "724bd113", Format3;
}

/// Its archive has no old store.
mod first_release {
    use super::*;

    #[test]
    fn opens_and_finishes_its_shrink() {
        // One leaver was already destroyed, and the other's last shard was being copied.
        open_and_finish("0e30dd1", Age::Before040, 6);
    }

    #[test]
    fn opens_with_a_lost_store() {
        open_with(Fixture::lose_store, "0e30dd1", Age::Before040);
    }
}

fn open_and_finish(archive: &str, age: Age, members: usize) {
    let (ebb, is_protected) = (Fixture::unpack(archive), age > Age::Before040);
    assert_eq!(tables_without_parity(&ebb).is_empty(), age > Age::Before040);
    ebb.ok(if age >= Age::Format2 { "up" } else { "up --convert" });
    ebb.check_is_whole(is_protected);
    assert_eq!(items(&ebb.status("db")["members"]).len(), members);
    ebb.check_logs();
    assert!(!ebb.ok("events").contains("Adopted"), "the store passed for an old one");

    let warns =
        || ["status", "status db", "status -o json"].map(|line| ebb.ok(line).contains("is not finalized"));
    assert_eq!(warns(), [age == Age::Format2; 3]);
    if age == Age::Format2 {
        let create = "token create app --role gateway --cluster db --user default";
        for line in [create, "gateway db --listen 127.0.0.1:0"] {
            assert!(ebb.fails(3, line).contains("`ebb upgrade --finalize` first"), "{line}");
        }
        ebb.ok("upgrade --finalize");
        assert_eq!(warns(), [false; 3]);
        ebb.ok(create);
    }

    ebb.finish_shrink(is_protected);
    ebb.check_history();
    if archive == "02cd9fd" {
        // The wait is for a tick of the stores, and every earlier release has the same tables.
        eventually("every table to have parity", || tables_without_parity(&ebb).is_empty().then_some(()));
    }

    ebb.apply("db", "members: 5, shards: auto");
    ebb.wait("db");
    assert_eq!(ebb.list("shards db").len(), 64);
    ebb.ok("delete pods --all");
    ebb.check_data();
    ebb.check_logs();
}

fn open_with(harm: fn(&Fixture), archive: &str, age: Age) {
    let (ebb, is_protected) = (Fixture::unpack(archive), age > Age::Before040);
    harm(&ebb);
    match age {
        Age::Format2 | Age::Format3 => ebb.ok("up"),
        Age::Upgraded => ebb.ok("up --convert"),
        Age::Before040 | Age::Unsigned => {
            let (list, confirm) = ebb.listed_by("up --convert");
            assert!(list.contains("cluster db"), "{list}");
            assert_eq!(list.contains("spec.deletionProtection true"), is_protected, "{list}");
            ebb.ok(&format!("up --convert {confirm}"))
        }
    };
    ebb.check_is_whole(is_protected);

    // The keepers have saved it all again, signed.
    ebb.ok("down");
    ebb.lose_store();
    ebb.ok("up");
    ebb.check_is_whole(is_protected);
    ebb.finish_shrink(is_protected);
}

#[test]
fn the_old_token_gives_the_old_commands_until_it_is_revoked_and_no_host_keeps_the_password() {
    let (ebb, laptop) = (Fixture::unpack("735e710f"), Ebb::extra());
    let old = laptop.home().join("old");
    fs::copy(ebb.home().join("token"), &old).unwrap();
    ebb.ok("up --convert");
    let address = text(&ebb.list("get controllers")[0]["address"]).to_owned();
    laptop.ok(&format!("connect {address} --token-file {}", old.display()));
    laptop.apply("db", "members: 5, shards: 4");
    laptop.wait("db");
    let password = ebb_check::Endpoint::parse(&laptop.endpoint("db")).unwrap().password;
    let upgrade = format!("upgrade --to {}", crate::support::BINARY);
    for line in
        ["token create x --role join", "user add db x", "user rotate db default", "ca --rotate", &upgrade]
    {
        assert!(laptop.fails(3, line).contains("an admin's token"), "{line}");
    }
    let urges = || ["status", "status db"].map(|line| ebb.ok(line).contains("ebb token revoke shared"));
    assert_eq!(urges(), [true; 2]);
    ebb.ok("token revoke shared");
    assert_eq!(urges(), [false; 2]);

    ebb.ok("down");
    let mut search = Command::new("grep");
    let found =
        search.args(["-rlF", &password, "hosts", "endpoint"]).current_dir(ebb.home()).output().unwrap();
    assert_eq!(found.status.code(), Some(1), "{found:?}");
    ebb.lose_store();
    ebb.ok("up");
    assert!(laptop.fails(3, "status db").contains("was revoked"));
}

#[test]
fn no_client_and_no_restore_writes_a_collection_before_the_finalize() {
    use ebb_check::Value::{Error, Integer};
    let (ebb, newer, folder) = (Fixture::unpack("7852ecfe"), Ebb::extra(), tempfile::tempdir().unwrap());
    let write =
        |ebb: &Ebb, name| log_in_as_proxy(&ebb.endpoint(name)).call(&["HINCRBY", "hash", "f", "1"]).unwrap();
    let url = format!("file://{}", folder.path().display());
    newer.ok("up --hosts a=1,b=1,c=1");
    newer.create("db", "members: 3, coordinators: 3, shards: 1");
    assert_eq!(write(&newer, "db"), Integer(1));
    newer.ok(&format!("backup create db --to {url}"));
    newer.ok("down");

    ebb.ok("up");
    ebb.check_is_whole(true);
    assert!(matches!(write(&ebb, "db"), Error(error) if error.contains("`ebb upgrade --finalize`")));
    ebb.ok(&format!("restore copy --from {url}"));
    eventually("the restore to wait", || {
        ebb.ok("status copy").contains("the backup has a hash").then_some(())
    });
    ebb.ok("upgrade --finalize");
    eventually("the restore", || (ebb.status("copy")["converged"] == true).then_some(()));
    // Each process learns of the finalize in its own time, and refuses the command until then.
    let is_early = |reply: &ebb_check::Value| matches!(reply, Error(error) if error.contains("`ebb upgrade --finalize`"));
    let first_write = |name| eventually("a write", || Some(write(&ebb, name)).filter(|it| !is_early(it)));
    assert_eq!((first_write("copy"), first_write("db")), (Integer(2), Integer(1)));
}

fn tables_without_parity(ebb: &Ebb) -> Vec<u8> {
    let mut search = Command::new("grep");
    search.args(["--recursive", "--files-without-match", "--include=*.table", "ebbtbl"]).arg(ebb.home());
    search.output().unwrap().stdout
}
