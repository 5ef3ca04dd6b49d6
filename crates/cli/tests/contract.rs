//! The JSON shapes and exit codes that users' scripts rely on.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use ebb_check::Value as Reply;
use serde_json::{Value, json};

use crate::support::{BINARY, Ebb, Outcome, document, items, number, text};

const HOSTS: &str = "a=2,b=1,c=1,d=1,e=1";

/// `shape` is an example with a type's name in place of each value. Further keys are allowed.
#[track_caller]
fn assert_shape(value: &Value, shape: &Value) {
    match shape {
        Value::Object(keys) => keys.iter().for_each(|(key, shape)| {
            assert_shape(value.get(key).unwrap_or_else(|| panic!("{value} has no {key}")), shape);
        }),
        Value::Array(example) => {
            assert!(!items(value).is_empty(), "expected some of {shape}");
            items(value).iter().for_each(|item| assert_shape(item, &example[0]));
        }
        _ => {
            let kind = match value {
                Value::Null => "null",
                Value::Bool(_) => "bool",
                Value::Number(_) => "number",
                Value::String(_) => "text",
                Value::Array(_) => "list",
                Value::Object(_) => "object",
            };
            assert!(text(shape).split('|').any(|allowed| allowed == kind), "{value} is not {shape}");
        }
    }
}

#[test]
fn every_command_that_reads_prints_its_shape() {
    let ebb = Ebb::up_with(HOSTS);
    ebb.create("payments", "members: 6, shards: 16, config: {logLevel: warn, cacheSize: 32MiB}");
    ebb.ok("scale payments --members 5");
    ebb.wait("payments");

    let shapes = json!({
        "get hosts": [{"name": "text", "zone": "text", "pid": "number", "ready": "bool", "retiring": "bool"}],
        "get pods": [{
            "name": "text", "cluster": "text|null", "role": "text", "host": "text", "zone": "text",
            "pid": "number", "address": "text|null", "volume": "text|null",
        }],
        "get volumes": [
            {"name": "text", "cluster": "text", "member": "text", "host": "text", "zone": "text", "path": "text"},
        ],
        "get clusters": [{"name": "text", "generation": "number", "spec": {"members": "number"}}],
        "status": [{"name": "text", "converged": "bool"}],
        "status payments": {
            "name": "text", "converged": "bool", "waitingOn": "list", "coordinators": ["text"],
            "members": [{
                "name": "text", "host": "text", "zone": "text", "up": "bool", "bytes": "number",
                "stage": "null", "config": "object",
            }],
            "shards": {"total": "number", "writable": "number", "fullyReplicated": "number"},
            "drain": {"bytesMoved": "number", "bytesLeft": "number", "etaSeconds": "number|null"},
        },
        "shards payments": [{
            "id": "number", "slots": ["number"], "epoch": "number", "epochText": "text", "primary": "text",
            "replicas": [{"member": "text", "zone": "text", "full": "bool"}],
        }],
        "ledger payments": [{"operation": "number", "member": "text", "stage": "text", "at": "text"}],
        "events payments": [{"at": "text", "reason": "text", "message": "text"}],
        "logs ebb-operator": ["text"],
        "endpoint payments": {"url": "text"},
        "kubeconfig": {"clusters": [{"cluster": {"server": "text"}}]},
        "wait payments": {"converged": "bool"},
        "scale payments --members 6 --dry-run": {"dryRun": "bool", "clusters": [{"joining": "list"}]},
        "bench payments --duration 300ms --rate 100": {"counts": {"wrong": "number"}, "readBack": "object"},
    });
    for (line, shape) in shapes.as_object().unwrap() {
        assert_shape(&ebb.json(line), shape);
        assert!(!ebb.ok(line).contains('\x1b'), "`ebb {line}` is not plain in a pipe");
    }

    let status = ebb.status("payments");
    assert_eq!(status["members"][0]["config"], json!({"logLevel": "warn", "cacheSize": "32MiB"}));
    let disk = rustix::fs::statvfs(ebb.home()).unwrap();
    assert!(
        (1..=disk.f_blocks * disk.f_frsize).contains(&number(&status["freeBytes"])),
        "one disk counts once"
    );
    assert_eq!(ebb.list("get clusters")[0]["generation"], 2);
    let volumes = ebb.list("get volumes");
    assert!(
        volumes
            .iter()
            .map(|volume| Path::new(text(&volume["path"])))
            .all(|path| path.is_absolute() && path.is_dir())
    );
    let slots = ebb.list("shards payments").into_iter();
    assert_eq!(
        slots.map(|shard| number(&shard["slots"][1]) + 1 - number(&shard["slots"][0])).sum::<u64>(),
        16384
    );
    for record in ebb.list("ledger payments") {
        let at: jiff::Timestamp = text(&record["at"]).parse().unwrap();
        assert_eq!(record["at"], format!("{at:.3}"));
    }
}

#[test]
fn five_coordinators_over_four_zones_is_refused_by_name_and_changes_nothing() {
    let ebb = Ebb::up_with(HOSTS);
    ebb.create("payments", "members: 6, shards: 16");
    let everything = || ["get clusters", "get volumes", "ledger payments"].map(|line| ebb.json(line));
    let before = everything();

    let by_flags = ebb.fails(3, "scale payments --members 5 --zones a=2,b=1,c=1,d=1,e=0");
    let by_spec = ebb.try_apply("payments", "members: 5, shards: 16, zones: {a: 2, b: 1, c: 1, d: 1}");
    for reason in [by_flags, by_spec.exited(3, "apply").stderr] {
        assert!(reason.contains("a, b, c, d"), "{reason}");
    }
    assert_eq!(everything(), before);
    assert_eq!(ebb.status("payments")["converged"], true);
}

#[test]
fn each_way_of_ending_has_its_exit_code() {
    let ebb = Ebb::up_with(HOSTS);
    ebb.create("payments", "members: 6, shards: 16");

    assert!(ebb.ok("cancel payments").contains("nothing"));
    assert!(ebb.fails(1, "status paymnets").contains("did you mean payments"));
    assert!(ebb.try_apply("payments", "membres: 6").exited(2, "apply").stderr.contains("membres"));
    for line in
        ["scale payments", "scale payments --members 5 --zones a", "delete pods", "apply -f missing.yaml"]
    {
        ebb.fails(2, line);
    }
    let spec = document("payments", "members: 5, shards: 16");
    ebb.run_with_input("apply -f - --if-generation 7", spec).exited(3, "apply");
    ebb.fails(3, "recover payments --accept-data-loss other");

    ebb.ok("pause payments");
    ebb.ok("scale payments --members 5");
    assert_eq!(ebb.status("payments")["converged"], false);
    assert!(ebb.fails(4, "wait payments --timeout 1s").contains("ebb resume payments"));
    ebb.ok("resume payments");
    ebb.wait("payments");

    ebb.ok("chaos down c d e");
    assert_eq!(ebb.status("payments")["converged"], false);
    assert!(ebb.ok("status payments").contains("database down"));

    ebb.ok("down");
    assert!(ebb.fails(1, "get pods").contains("ebb up"));
    assert!(ebb.fails(4, "wait payments --timeout 200ms").contains("ebb up"));
}

#[test]
fn a_bad_spec_is_wrong_usage_even_with_no_orchestrator() {
    let stderr = Ebb::extra().try_apply("payments", "members: many").exited(2, "apply").stderr;
    assert!(stderr.contains("line 5"), "{stderr}");
}

#[test]
fn two_homes_run_side_by_side_and_home_may_come_anywhere_on_the_line() {
    let (first, second) = (Ebb::up_with(HOSTS), Ebb::extra());
    second.ok(&format!("up --hosts {HOSTS}"));
    first.create("payments", "members: 5, shards: 16");
    second.create("payments", "members: 6, shards: 16");
    assert_ne!(first.endpoint("payments"), second.endpoint("payments"));

    let other = format!("--home {}", second.home().display());
    for line in
        [format!("{other} get volumes"), format!("get {other} volumes"), format!("get volumes {other}")]
    {
        assert_eq!(first.list(&line).len(), 6);
    }
    let load = second.load("payments", 1);
    first.ok("down");
    assert!(first.processes().is_empty());
    assert_eq!(crate::support::check(load).counts.failed, 0);
}

#[test]
fn following_commands_print_what_happens_later_and_end_quietly_when_their_reader_leaves() {
    let ebb = Ebb::up_with(HOSTS);
    ebb.create("payments", "members: 6, shards: 16");
    let followers = [
        ("status payments --watch", "generation 2"),
        ("status --watch -o json", "\"generation\":2"),
        ("events --follow", "scale to 5 members"),
        ("logs ebb-operator --follow", "is marked"),
    ];
    let mut followers = followers.map(|(line, awaited)| {
        let mut child = ebb.command(line).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        lines.next().expect("a first line").unwrap();
        (child, Some(lines), awaited)
    });
    ebb.ok("scale payments --members 5");
    for (_, lines, awaited) in &mut followers {
        assert!(lines.take().unwrap().any(|line| line.unwrap().contains(*awaited)), "{awaited:?} never came");
    }
    // Each finds that its reader has left once it has more to say.
    ebb.ok("scale payments --members 6");
    ebb.wait("payments");
    for (mut child, ..) in followers {
        assert!(crate::support::eventually("a follower to end", || child.try_wait().unwrap()).success());
    }
}

#[test]
fn bench_fails_when_an_acknowledged_write_is_taken_away_behind_its_back() {
    let ebb = Ebb::up_with(HOSTS);
    ebb.create("payments", "members: 5, shards: 1");
    let mut bench = ebb.command("bench payments --data 1MiB --mix get=1 --rate 50 --duration 10m");
    let mut bench = bench.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(bench.stderr.take().unwrap()).lines();
    assert!(progress.any(|line| line.unwrap().contains("reads, 0 wrong")), "the load never started");
    let mut vandal = crate::support::log_in_as_proxy(&ebb.endpoint("payments"));
    let Ok(Reply::Array(page)) = vandal.call(&["SCAN", "0"]) else { panic!("SCAN failed") };
    let Reply::Array(keys) = &page[1] else { panic!("{page:?} is no page of keys") };
    assert_eq!(vandal.call(&["DEL", keys[0].text().unwrap()]).unwrap(), Reply::Integer(1));

    crate::support::signal(bench.id() as i32, rustix::process::Signal::INT);
    let outcome = Outcome::from(bench.wait_with_output().unwrap()).exited(1, "bench");
    assert!(outcome.stdout.contains("keys: 1 wrong"), "{outcome:?}");
    assert!(progress.any(|line| line.unwrap().contains("the check failed")));
}

#[test]
fn a_closed_pipe_is_no_error() {
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let outcome = Outcome::from(Command::new(BINARY).arg("schema").stdout(writer).output().unwrap());
    assert_eq!(outcome.exited(0, "schema").stderr, "");
}

#[test]
fn bash_accepts_the_completions() {
    let script = Ebb::extra().ok("completions bash")
        + r#"
        COMP_WORDS=(ebb scale --dry) COMP_CWORD=2; _ebb ebb --dry scale; echo "${COMPREPLY[@]}""#;
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("script"), script).unwrap();
    let outcome = Outcome::from(Command::new("bash").arg(folder.path().join("script")).output().unwrap());
    assert_eq!(outcome.exited(0, "completions").stdout.trim(), "--dry-run");
}

#[test]
fn the_debian_package_has_a_program_that_runs_its_units_and_its_manual() {
    let folder = tempfile::tempdir().unwrap();
    let run = |command: &mut Command| Outcome::from(command.output().unwrap()).exited(0, "packaging").stdout;
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/build-deb");
    let package = run(Command::new(script).arg(env!("CARGO_BIN_EXE_ebb")).arg(folder.path()));
    run(Command::new("dpkg-deb").args(["--extract", package.trim()]).arg(folder.path()));
    for file in ["man/man1/ebb.1.gz", "man/man1/ebb-scale.1.gz", "bash-completion/completions/ebb"] {
        assert!(folder.path().join("usr/share").join(file).exists(), "{file}");
    }
    let flags = std::fs::read_to_string(folder.path().join("etc/default/ebb")).unwrap();
    for service in ["control", "agent", "gateway"] {
        let unit = folder.path().join(format!("lib/systemd/system/ebb-{service}.service"));
        let unit = std::fs::read_to_string(unit).unwrap();
        let line = unit.lines().find_map(|it| it.strip_prefix("ExecStart=/usr/bin/ebb ")).unwrap();
        let (command, variable) = line.split_once(" $").unwrap();
        let example = flags.lines().find_map(|it| it.strip_prefix(&format!("#{variable}="))).unwrap();
        let words = command.split(' ').chain(example.trim_matches('"').split(' '));
        run(Command::new(folder.path().join("usr/bin/ebb")).args(words).arg("--help"));
    }
}
