//! Changes on hosts whose volumes lie on small, unequal or failing file systems.

use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::full_disks::{Disk, await_status, in_namespace, run};
use crate::support::{self, Ebb, eventually, items, number, text};

const SIX: &str = "members: 6, coordinators: 3, shards: 32";

/// Zones a, b and c, each with hosts whose disks have these sizes.
fn hosts_with(mebibytes: &[u64]) -> Ebb {
    let ebb = Ebb::new();
    for zone in ["a", "b", "c"] {
        for (number, &size) in (1..).zip(mebibytes) {
            Disk::mount(&ebb, &format!("hosts/{zone}-{number}/volumes"), size);
        }
    }
    ebb.ok(&format!("up --hosts a={0},b={0},c={0}", mebibytes.len()));
    ebb
}

fn fill(ebb: &Ebb, cluster: &str, mebibytes: u64) {
    ebb.ok(&format!("bench {cluster} --data {mebibytes}MiB --value-size 32KiB --rate 10 --duration 100ms"));
    eventually("status to count the data", || {
        let held: u64 = items(&ebb.status(cluster)["members"]).iter().map(|it| number(&it["bytes"])).sum();
        (held >= ((3 * mebibytes) << 20) / 20 * 19).then_some(())
    });
}

fn hosts_of(ebb: &Ebb, cluster: &str) -> Vec<String> {
    let volumes = ebb.list("get volumes").into_iter().filter(|volume| volume["cluster"] == cluster);
    let mut hosts = Vec::from_iter(volumes.map(|volume| text(&volume["host"]).to_owned()));
    hosts.sort();
    hosts
}

#[test]
fn a_shrink_that_the_real_disks_cannot_hold_is_refused_with_one_that_they_can() {
    in_namespace(|| {
        let ebb = hosts_with(&[400, 400]);
        ebb.create("db", SIX);
        fill(&ebb, "db", 230);
        let refusal = ebb.fails(3, "scale db --members 3");
        assert!(refusal.contains("the disk space of a-"), "{refusal}");
        assert!(refusal.contains("--members 6 --zones a=2,b=2,c=2"), "{refusal}");
        assert!(ebb.fails(3, "retire a-1").contains("won't fit"));
        support::check(ebb.load("db", 1));
    });
}

#[test]
fn the_small_disks_are_left_and_their_folders_go_from_their_own_mounts() {
    in_namespace(|| {
        let ebb = hosts_with(&[300, 900]);
        ebb.create("db", SIX);
        fill(&ebb, "db", 100);
        let bytes_on = |status: &Value, host: &str| {
            number(&items(&status["members"]).iter().find(|it| it["host"] == host).unwrap()["bytes"])
        };
        let status = ebb.status("db");
        // Room past 512 MiB counts for nothing with so little data, so their shares are about three to one.
        assert!(bytes_on(&status, "a-2") > 2 * bytes_on(&status, "a-1"), "{status}");

        let preview = ebb.json("scale db --members 3 --dry-run");
        let fullest = &preview["clusters"][0]["hosts"][0];
        assert!((0.12..0.2).contains(&fullest["fullnessAfter"].as_f64().unwrap()), "{fullest}");
        assert!(ebb.ok("scale db --members 3 --dry-run").contains("FULLEST HOST"));
        let load = ebb.load("db", 1);
        ebb.ok("scale db --members 3");
        ebb.wait("db");
        assert_eq!(hosts_of(&ebb, "db"), ["a-2", "b-2", "c-2"]);
        let volumes = ebb.home().join("hosts/a-1/volumes");
        eventually("the space to be freed", || volumes.read_dir().unwrap().next().is_none().then_some(()));
        support::check(load);
    });
}

#[test]
fn a_read_only_disk_is_named_gets_no_member_and_holds_up_no_change() {
    in_namespace(|| {
        let ebb = Ebb::up_with("a=2,b=2,c=2");
        ebb.create("db", &format!("{SIX}, replaceAfter: 3s"));
        let load = ebb.load("db", 1);
        let volume = ebb.list("get volumes").into_iter().find(|volume| volume["host"] == "b-1").unwrap();
        let volumes = Path::new(text(&volume["path"])).parent().unwrap();
        run(Command::new("mount").args(["--bind", "-oro"]).args([volumes, volumes]));
        await_status(&ebb, "the disk of host b-1, which holds");
        assert!(ebb.ok("status db").contains("Read-only file system"));

        ebb.ok(&format!("chaos kill {}", text(&volume["member"])));
        eventually("a replacement", || {
            (hosts_of(&ebb, "db")[2..] == ["b-2", "b-2", "c-1", "c-2"]).then_some(())
        });
        ebb.ok("scale db --members 9");
        ebb.wait("db");
        assert!(!hosts_of(&ebb, "db").contains(&"b-1".into()));
        support::check(load);
    });
}
