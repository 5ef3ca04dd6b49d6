//! Lua scripts through a local gateway.

use ebb_check::Value;
use rustix::process::Signal;

use super::Machine;
use crate::support::{Ebb, signal};

#[test]
fn a_readers_script_only_reads_and_an_upgrade_keeps_the_scripts() {
    let ebb = Ebb::with_three_members(4);
    let (url, readers_url) = (ebb.endpoint("db"), ebb.ok("user add db reports --read-only"));
    let (mut app, reports) =
        (Machine::serving(&ebb, "app", "default"), Machine::serving(&ebb, "bi", "reports"));
    let (mut writer, mut reader) =
        (app.log_in("default", &url).unwrap(), reports.log_in("reports", &readers_url).unwrap());
    let script = "return redis.call(ARGV[1], KEYS[1])";
    let Value::Bulk(hash) = writer.call(&["SCRIPT", "LOAD", script]).unwrap() else { panic!("no hash") };

    signal(app.process().id() as i32, Signal::USR2);
    app.await_log("the upgrade is done", 1);
    let hash = str::from_utf8(&hash).unwrap();
    assert_eq!(writer.call(&["EVALSHA", hash, "1", "k", "incr"]).unwrap(), Value::Integer(1));

    for command in [
        &["EVAL", script, "1", "k", "incr"][..],
        &["ONCE", "k", "t", "EVAL", script, "1", "k", "incr"],
        &["SCRIPT", "FLUSH"],
    ] {
        let reply = reader.call(command).unwrap();
        assert!(
            matches!(&reply, Value::Error(it) if it.contains("read-only") || it.starts_with("NOPERM")),
            "{reply:?}"
        );
    }
    assert_eq!(reader.call(&["EVALSHA", hash, "1", "k", "get"]).unwrap(), Value::Bulk("1".into()));
}
