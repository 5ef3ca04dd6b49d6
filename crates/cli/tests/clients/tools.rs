//! `redis-cli`'s reports on a whole database.

use std::process::Command;

use crate::support::{eventually, log_in_as_proxy};

#[test]
fn redis_cli_finds_the_biggest_key_and_every_figure_that_it_shows() {
    let (_ebb, url) = super::small_cluster();
    let mut client = log_in_as_proxy(&url);
    for (key, value, life) in
        [("small", "1", "9000000"), ("big", "12345", "9000000"), ("gone", "123456789", "1")]
    {
        client.call(&["SET", key, value, "PX", life]).unwrap();
    }
    client.call(&["PERSIST", "small"]).unwrap();
    // `expires` goes by whole seconds, so it can follow `DBSIZE`.
    eventually("the expired key to leave both counts", || {
        (client.call(&["DBSIZE"]).unwrap() == ebb_check::Value::Integer(2)).then_some(())?;
        let keyspace = client.call(&["INFO", "keyspace"]).unwrap();
        assert!(keyspace.text().unwrap().contains("db0:keys=2,"), "{keyspace:?}");
        keyspace.text().unwrap().contains("db0:keys=2,expires=1,").then_some(())
    });

    let proxy = url.replace("//:", "//proxy:");
    let report = Command::new("redis-cli").args(["-u", &proxy, "--bigkeys"]).output().unwrap().stdout;
    let report = String::from_utf8(report).unwrap();
    assert!(report.contains("has 5 bytes") && report.contains("2 strings with 6 bytes"), "{report}");
    let info = client.call(&["INFO"]).unwrap();
    for field in [
        "used_memory",
        "connected_clients",
        "blocked_clients",
        "total_commands_processed",
        "total_connections_received",
    ] {
        assert!(info.text().unwrap().contains(&format!("\n{field}:")), "`--stat` reads {field}");
    }
}
