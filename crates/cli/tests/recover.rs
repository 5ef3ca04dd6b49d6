//! `ebb recover` when the coordinators' disks are lost, on real processes.

mod support;

use std::collections::BTreeSet;

use ebb_check::{Client, Value};
use support::{Ebb, PATIENCE, eventually, items, shard_of, text};

#[test]
fn with_every_coordinators_log_lost_the_map_is_rebuilt_from_what_members_hold() {
    let ebb = Ebb::up_with("a=2,b=2,c=2");
    ebb.create("db", "members: 9, coordinators: 3, shards: 16");
    let connect =
        || eventually("a connection", || Client::connect(&ebb.endpoint("db")).ok()).with_patience(PATIENCE);
    let (mut client, keys) = (connect(), Vec::from_iter((0..200).map(|number| format!("key{number}"))));
    keys.iter().for_each(|key| drop(client.call(&["SET", key, key]).unwrap()));
    let (status, shards) = (ebb.status("db"), ebb.list("shards db"));
    let lost = BTreeSet::from_iter(items(&status["coordinators"]).iter().map(text));
    let survives = |key: &str| {
        let shard = shard_of(&shards, key);
        items(&shard["replicas"]).iter().any(|replica| !lost.contains(text(&replica["member"])))
    };
    assert!(keys.iter().filter(|key| survives(key)).count() > 100);
    let targets = Vec::from_iter(lost.iter().copied()).join(" ");

    ebb.ok(&format!("chaos down {targets}"));
    let refusal = ebb.fails(3, "recover db --accept-data-loss db");
    assert!(lost.iter().all(|member| refusal.contains(member)), "{refusal}");

    ebb.ok(&format!("chaos wipe {targets}"));
    ebb.ok(&format!("chaos revive {targets}"));
    eventually("every member to answer", || {
        let said = ebb.run("recover db --dry-run").stdout;
        (said.contains("no running member has their log") && !said.contains("no answer")).then_some(())
    });
    ebb.ok("recover db --accept-data-loss db");
    ebb.wait("db");
    let mut client = connect();
    for key in &keys {
        let expected = if survives(key) { Value::Bulk(key.clone().into()) } else { Value::Null };
        assert_eq!(client.call(&["GET", key]), Ok(expected));
    }

    ebb.ok("replace db db-9");
    ebb.wait("db");
    assert!(
        ebb.ok("get volumes").contains("db-10010"),
        "numbers that the lost logs may have used are skipped"
    );
}
