//! Backups to a folder, restores and exports, on real processes. The regression scripts add S3, and load.

use std::collections::BTreeMap;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use ebb_check::{Connection, Value};
use jiff::Timestamp;
use tempfile::TempDir;

use crate::support::{Ebb, eventually, log_in_as_proxy, noise, number, text};
use crate::upgrade::collections;

const SMALL: &str = "members: 3, coordinators: 3";

fn place() -> (TempDir, String) {
    let folder = tempfile::tempdir().unwrap();
    let url = format!("file://{}", folder.path().display());
    (folder, url)
}

fn client(ebb: &Ebb, name: &str) -> Connection {
    log_in_as_proxy(&ebb.endpoint(name))
}

fn set(client: &mut Connection, keys: Range<u64>, value: impl Fn(u64) -> String) {
    for key in keys {
        let reply = client.call(&["SET", &format!("key{key}"), &value(key)]).unwrap();
        assert!(!matches!(reply, Value::Error(_)), "{reply:?}");
    }
}

/// Each key's value, and what follows that in its command.
fn export(ebb: &Ebb, line: &str) -> BTreeMap<String, Vec<String>> {
    let command = |text: &str| {
        let mut words = text.lines().skip(1).step_by(2).map(String::from);
        let count = text.lines().take_while(|line| !line.starts_with('*') || line.len() > 2).count() / 2;
        (words.next().unwrap(), words.take(count - 1).collect())
    };
    ebb.ok(&format!("export {line}")).split("$3\r\nSET\r\n").skip(1).map(command).collect()
}

/// Returns an instant that can be restored, and that has every write so far.
fn backed_up(ebb: &Ebb) -> Timestamp {
    let now = Timestamp::now();
    eventually("a cut", || ebb.status("db")["backup"]["latest"].as_str()?.parse().ok().filter(|it| *it > now))
}

fn restore(ebb: &Ebb, name: &str, flags: &str) {
    ebb.ok(&format!("restore {name} --from {flags}"));
    ebb.wait(name);
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

fn size(folder: &Path) -> u64 {
    files(folder).iter().flat_map(|file| file.metadata()).map(|file| file.len()).sum()
}

#[test]
fn a_backup_goes_through_a_split_a_growth_and_a_restart_and_restores_each_instant_elsewhere() {
    let (ebb, (_folder, url)) = (Ebb::up_with("a=2,b=2,c=2"), place());
    let spec = |rest| format!("coordinators: 3, backup: {{to: '{url}'}}, {rest}");
    ebb.create("db", &spec("members: 3, shards: 3"));
    let mut db = client(&ebb, "db");
    set(&mut db, 0..200, |key| format!("first{key}"));
    db.call(&["SET", "lasting", "1", "PXAT", "4102444800000"]).unwrap();
    assert_eq!(db.call(&["ONCE", "count", "paid", "INCR", "count"]).unwrap(), Value::Integer(1));
    let early = export(&ebb, "db");
    assert_eq!((early.len(), early["lasting"].join(" ")), (202, "1 PXAT 4102444800000".into()));
    db.call(&["SET", "brief", "1", "EX", "5"]).unwrap();
    let early_snapshot = backed_up(&ebb);

    ebb.apply("db", &spec("members: 6, shards: 24"));
    set(&mut db, 100..300, |key| format!("second{key}"));
    ebb.ok("delete pods --all");
    (0..50).for_each(|key| _ = db.call(&["DEL", &format!("key{key}")]).unwrap());
    ebb.wait("db");
    eventually("an expiry", || (db.call(&["EXISTS", "brief"]).unwrap() == Value::Integer(0)).then_some(()));
    let late = export(&ebb, "db");
    assert_eq!((late.len(), export(&ebb, "db --match key1??").len()), (252, 100));
    backed_up(&ebb);
    ebb.ok("delete cluster db --destroy-data db");
    ebb.ok("down");

    let other = Ebb::extra();
    assert_eq!(other.list(&format!("backup list {url}")).len(), 1);
    other.ok(&format!("backup verify {url}"));
    other.ok("up --hosts x=1,y=1,z=1");
    other.fails(3, &format!("restore none --from {url} --at 2001-01-01T00:00:00Z"));
    restore(&other, "early", &format!("{url} --at {early_snapshot} --members 4"));
    restore(&other, "late", &url);
    assert_eq!([export(&other, "early"), export(&other, "late")], [early, late]);
    let repeat = client(&other, "late").call(&["ONCE", "count", "paid", "INCR", "count"]).unwrap();
    assert_eq!(repeat, Value::Integer(1));
    assert!(other.fails(3, &format!("restore late --from {url}")).contains("never overwrites"));
}

#[test]
fn every_missing_or_damaged_object_is_named_and_no_client_meets_a_part_of_a_restore() {
    let (ebb, (folder, url)) = (Ebb::with_three_members(4), place());
    set(&mut client(&ebb, "db"), 0..100, |key| noise(key, 1000));
    ebb.fails(3, "backup create db");
    ebb.fails(2, "backup create db --to /no/scheme");
    ebb.ok(&format!("backup create db --to {url}"));
    let verify = format!("backup verify {url}");
    assert_eq!(folder.path().join("tables").metadata().unwrap().mode() & 0o777, 0o700);
    for file in files(folder.path()) {
        let (sound, name) = (std::fs::read(&file).unwrap(), file.to_str().unwrap());
        let mut flipped = sound.clone();
        flipped[sound.len() / 2] ^= 1;
        for damaged in [Some(&flipped[..]), Some(&sound[..sound.len() / 2]), Some(&[]), None] {
            damaged.map_or_else(|| std::fs::remove_file(&file), |it| std::fs::write(&file, it)).unwrap();
            let error = ebb.fails(1, &verify);
            assert!(error.contains(name), "{name}: {error}");
        }
        std::fs::write(&file, sound).unwrap();
    }
    ebb.ok(&verify);

    let largest = files(folder.path()).into_iter().max_by_key(|file| file.metadata().unwrap().len()).unwrap();
    std::fs::rename(&largest, folder.path().join("aside")).unwrap();
    ebb.ok(&format!("restore copy --from {url}"));
    assert!(ebb.fails(1, "wait copy --timeout 2m").contains(largest.to_str().unwrap()));
    ["endpoint copy", "export copy"].into_iter().for_each(|line| _ = ebb.fails(3, line));
    ebb.kill_everything();
    std::fs::rename(folder.path().join("aside"), &largest).unwrap();
    ebb.ok("up");
    ebb.wait("copy");
    assert_eq!(export(&ebb, "copy"), export(&ebb, "db"));
    assert!(ebb.fails(1, &format!("backup create copy --to {url}")).contains("another cluster"));
    ebb.ok(&verify);

    std::fs::write(folder.path().join("head"), "").unwrap();
    ebb.ok(&format!("backup create db --to {url}"));
    ebb.ok(&verify);
    assert_eq!(ebb.list(&format!("backup list {url}")).len(), 2, "the earlier backup is kept");
}

#[test]
fn only_new_tables_are_uploaded_and_a_restore_outlasts_crashes_and_splits() {
    let (ebb, (folder, url)) = (Ebb::with_three_members(2), place());
    let mut db = client(&ebb, "db");
    let value = |key| noise(key, 100_000);
    set(&mut db, 0..900, value);
    let grows_by = || {
        let before = size(folder.path());
        ebb.ok(&format!("backup create db --to {url}"));
        size(folder.path()) - before
    };
    let whole = grows_by();
    set(&mut db, 0..1, |_| "changed".into());
    eventually("a small backup", || (grows_by() < whole / 10).then_some(()));

    ebb.ok(&format!("restore copy --from {url}"));
    let percent = || ebb.status("copy")["restore"]["percent"].as_u64().unwrap_or(100);
    eventually("a start", || (percent() > 0).then_some(()));
    ebb.ok("delete pods --all");
    ebb.apply("copy", &format!("{SMALL}, shards: 64"));
    ebb.wait("copy");
    let mut copy = client(&ebb, "copy");
    for key in 0..900 {
        let expected = if key == 0 { "changed".into() } else { value(key) };
        assert!(
            copy.call(&["GET", &format!("key{key}")]).unwrap() == Value::Bulk(expected.into()),
            "key{key}"
        );
    }
}

#[test]
fn old_backups_go_and_an_emptied_place_is_filled_again_on_an_admins_word() {
    let (ebb, (folder, url)) = (Ebb::up_with("a=1,b=1,c=1"), place());
    ebb.create("db", &format!("{SMALL}, shards: 2, backup: {{to: '{url}', every: 1s, keep: 3s}}"));
    let mut db = client(&ebb, "db");
    set(&mut db, 0..50, |key| key.to_string());
    let first = backed_up(&ebb);
    let mut old = files(&folder.path().join("steps"));
    old.extend(files(&folder.path().join("log")));
    eventually("their removal", || old.iter().all(|file| !file.exists()).then_some(()));
    let span = &ebb.list(&format!("backup list {url}"))[0];
    let [earliest, latest] = ["earliest", "latest"].map(|end| text(&span[end]).parse::<Timestamp>().unwrap());
    assert!(earliest > first && latest.duration_since(earliest).as_secs() >= 3 && number(&span["bytes"]) > 0);
    ebb.ok(&format!("backup verify {url}"));

    let elsewhere = tempfile::tempdir().unwrap();
    std::fs::rename(folder.path(), elsewhere.path().join("taken")).unwrap();
    set(&mut db, 50..60, |key| key.to_string());
    eventually("a warning", || {
        ebb.status("db")["warnings"].to_string().contains("--take-over").then_some(())
    });
    // A step that was under way at the rename makes the folder again, but must not complete.
    if folder.path().exists() {
        assert!(!folder.path().join("head").exists());
        std::fs::remove_dir_all(folder.path()).unwrap();
    }
    let refusal = ebb.fails(1, "backup create db");
    assert!(refusal.contains("--take-over"), "{refusal}");
    assert!(!folder.path().exists());
    ebb.ok("backup create db --take-over");
    backed_up(&ebb);
    ebb.create("db", &format!("{SMALL}, shards: 2"));
    restore(&ebb, "copy", &url);
    assert_eq!((export(&ebb, "copy").len(), &ebb.status("db")["backup"]), (60, &serde_json::Value::Null));
}

#[test]
fn a_restore_holds_its_snapshot_until_it_ends_or_is_destroyed() {
    let (ebb, (folder, url)) = (Ebb::with_three_members(2), place());
    set(&mut client(&ebb, "db"), 0..100, |key| noise(key, 1000));
    ebb.ok(&format!("backup create db --to {url}"));
    let holds = || files(&folder.path().join("holds")).len();
    let largest = files(folder.path()).into_iter().max_by_key(|file| file.metadata().unwrap().len()).unwrap();
    std::fs::rename(&largest, folder.path().join("aside")).unwrap();
    ["ended", "destroyed"].iter().for_each(|name| _ = ebb.ok(&format!("restore {name} --from {url}")));
    ebb.fails(3, &format!("restore ended --from {url}"));
    ebb.fails(1, "wait destroyed --timeout 2m");
    assert_eq!(holds(), 2);
    ebb.ok("delete cluster destroyed --destroy-data destroyed");
    eventually("one release", || (holds() == 1).then_some(()));
    std::fs::rename(folder.path().join("aside"), &largest).unwrap();
    eventually("the other", || (holds() == 0).then_some(()));
}

#[test]
fn a_later_operator_ends_the_hold_of_a_restore_that_was_destroyed() {
    let (ebb, (folder, url)) = (Ebb::with_three_members(2), place());
    set(&mut client(&ebb, "db"), 0..100, |key| noise(key, 1000));
    ebb.ok(&format!("backup create db --to {url}"));
    let [holds, aside] = ["holds", "aside"].map(|name| folder.path().join(name));
    let largest = files(folder.path()).into_iter().max_by_key(|file| file.metadata().unwrap().len()).unwrap();
    std::fs::remove_file(largest).unwrap();
    ebb.ok(&format!("restore copy --from {url}"));
    // The first operator's try has no effect.
    std::fs::rename(&holds, &aside).unwrap();
    ebb.ok("delete cluster copy --destroy-data copy");
    ebb.ok("down");
    std::fs::rename(&aside, &holds).unwrap();
    assert_eq!(files(&holds).len(), 1);
    ebb.ok("up");
    eventually("the release", || files(&holds).is_empty().then_some(()));
}

#[test]
fn a_restore_has_the_spec_of_its_instant() {
    let (ebb, (_folder, url)) = (Ebb::up_with("a=1,b=1,c=1"), place());
    let instants = ["1GiB", "2GiB"].map(|size| {
        ebb.create("db", &format!("{SMALL}, shards: 2, volumeSize: {size}, backup: {{to: '{url}'}}"));
        // A step that was under way has the spec before.
        backed_up(&ebb);
        (size, backed_up(&ebb))
    });
    for (size, at) in instants {
        let plan = ebb.ok(&format!("restore copy --from {url} --at {at} --dry-run"));
        assert!(plan.contains(&format!("volumeSize: {size}")), "{plan}");
    }
}

#[test]
fn a_restore_brings_the_latest_users_if_asked_and_says_what_it_leaves_behind() {
    let (ebb, (_folder, url)) = (Ebb::up_with("a=1,b=1,c=1"), place());
    ebb.create("db", &format!("{SMALL}, shards: 2, deletionProtection: true, backup: {{to: '{url}'}}"));
    let url_of =
        |line: &str| ebb.ok(line).split_whitespace().find(|it| it.contains("://")).unwrap().to_owned();
    let (leaked, _) = (url_of("user add db reports --read-only"), url_of("user add db departed"));
    set(&mut client(&ebb, "db"), 0..1, |_| "value".into());
    // A step that was under way has the users before.
    let (_, at) = (backed_up(&ebb), backed_up(&ebb));
    ebb.ok("user remove db departed");
    let current = url_of("user rotate db reports");
    let _ = (backed_up(&ebb), backed_up(&ebb));

    let plan = ebb.ok(&format!("restore copy --from {url} --at {at} --dry-run"));
    assert!(plan.contains("backup, deletionProtection, shards; the users reports ("), "{plan}");
    let plan = ebb.json(&format!("restore copy --from {url} --dry-run"));
    assert!(plan["clusters"][0]["etaSeconds"].as_f64().unwrap() > 0.0, "{plan}");

    restore(&ebb, "copy", &format!("{url} --at {at} --with-users"));
    let users = ebb.ok("user list copy");
    assert!(users.contains("reports") && !users.contains("departed"), "{users}");
    let mut connection = client(&ebb, "copy");
    let mut log_in = |url: &str| {
        let password = url.rsplit_once('@').unwrap().0.rsplit_once(':').unwrap().1;
        connection.call(&["AUTH", "proxy", password]).unwrap()
    };
    assert!(matches!(log_in(&leaked), Value::Error(_)));
    assert!(!matches!(log_in(&current), Value::Error(_)));
    assert!(!matches!(connection.call(&["GET", "key0"]).unwrap(), Value::Error(_)));
    assert!(format!("{:?}", connection.call(&["SET", "key0", "other"]).unwrap()).contains("NOPERM"));
}

#[test]
fn log_that_a_backup_missed_shows_as_a_gap() {
    let (ebb, (folder, url)) = (Ebb::up_with("a=1,b=1,c=1"), place());
    ebb.create("db", &format!("{SMALL}, shards: 1, backup: {{to: '{url}'}}"));
    let mut db = client(&ebb, "db");
    backed_up(&ebb);
    // No member can upload its log, which outgrows what they keep.
    let logs = folder.path().join("log");
    assert!(files(&logs).is_empty());
    std::fs::write(&logs, "in the way").unwrap();
    let value = noise(1, 1 << 20);
    (0..20).for_each(|_| set(&mut db, 0..10, |_| value.clone()));
    set(&mut db, 0..10, |_| "last".into());
    std::fs::remove_file(&logs).unwrap();
    backed_up(&ebb);
    assert!(ebb.list(&format!("backup list {url}")).len() > 1);
    eventually("an event", || ebb.ok("events db").contains("BackupGap").then_some(()));
    restore(&ebb, "after", &url);
    assert!(export(&ebb, "after").into_values().eq(vec![vec!["last"]; 10]));
}

#[test]
fn an_export_is_one_instant_of_all_shards() {
    let ebb = Ebb::with_three_members(16);
    let (mut db, is_over) = (client(&ebb, "db"), AtomicBool::new(false));
    let exports = std::thread::scope(|scope| {
        scope.spawn(|| {
            for turn in (0..20_000).take_while(|_| !is_over.load(Ordering::Relaxed)) {
                set(&mut db, turn % 64..turn % 64 + 1, |_| turn.to_string());
            }
        });
        eventually("all keys", || (export(&ebb, "db").len() == 64).then_some(()));
        let exports = [(); 30].map(|()| export(&ebb, "db"));
        is_over.store(true, Ordering::Relaxed);
        exports
    });
    for export in exports {
        let mut turns = Vec::from_iter(export.values().map(|words| words[0].parse::<u64>().unwrap()));
        turns.sort_unstable();
        assert!(turns.iter().copied().eq(turns[0]..turns[0] + 64), "{turns:?}");
    }
}

/// `released_backups/make-backup` packed them. Never pack one again with a later build.
fn unpack(release: &str, folder: &Path) {
    let archive = format!("{}/tests/released_backups/{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let mut unpack = Command::new("tar");
    unpack.args(["--extract", "--gzip", "--file", &archive]).current_dir(folder);
    assert!(unpack.status().unwrap().success());
}

#[test]
fn the_backups_and_exports_of_earlier_releases_load_whole() {
    const DEADLINE: u64 = 4_102_444_800_000;
    let expected = |deadline: u64| {
        let round = |is_second| if is_second { "second" } else { "first" };
        let plain = (0..100).filter(|key| key % 3 != 1);
        let plain = plain.map(|key| (format!("key{key}"), vec![format!("{}{key}", round(key % 3 == 0))]));
        let lasting = (0..20).map(|key| {
            let words = vec![format!("{}{key}", round(key >= 10)), "PXAT".into(), deadline.to_string()];
            (format!("lasting{key}"), words)
        });
        BTreeMap::from_iter(plain.chain(lasting).chain([("count".into(), vec!["1".into()])]))
    };
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    // A consistent snapshot of format 1 doesn't say how far its shards' clocks lagged.
    let strings = |name: &str| export(&ebb, &format!("{name} --match [^{{]*"));
    for (release, added) in
        [("200e88c9", 1500), ("7852ecfe-unfinalized", 1500), ("7852ecfe", 0), ("724bd113", 0)]
    {
        let has_collections = release == "724bd113";
        let exported = |name: &str| if has_collections { strings(name) } else { export(&ebb, name) };
        let (folder, url) = place();
        unpack(release, folder.path());
        let name = format!("of-{release}");
        ebb.ok(&format!("backup verify {url}/backup"));
        restore(&ebb, &name, &format!("{url}/backup"));
        assert_eq!(exported(&name), expected(DEADLINE + added), "the backup of {release}");
        let mut restored = client(&ebb, &name);
        assert_eq!(restored.call(&["ONCE", "count", "paid", "INCR", "count"]).unwrap(), Value::Integer(1));
        if has_collections {
            collections::check_tokens(&mut restored);
            collections::check(&mut restored);
            collections::KEYS.iter().for_each(|key| _ = restored.call(&["DEL", key]).unwrap());
        }

        expected(DEADLINE).keys().for_each(|key| _ = restored.call(&["DEL", key]).unwrap());
        assert!(export(&ebb, &name).is_empty());
        ebb.ok(&format!("import {name} -f {}/export", folder.path().display()));
        assert_eq!(exported(&name), expected(DEADLINE), "the export of {release}");
        if has_collections {
            collections::check(&mut restored);
        }
        ebb.ok(&format!("delete cluster {name} --destroy-data {name}"));
    }
}
