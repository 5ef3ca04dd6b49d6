//! The web page in a real browser, and the metrics and alert rules under `promtool`.

mod support;

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{Read, Write},
    net::TcpStream,
    process::Command,
};

use support::{Ebb, Outcome, eventually};

const RULES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../monitoring");

/// The cluster `db`, with two leavers whose drain is too slow to finish.
fn shrinking_cluster() -> Ebb {
    let ebb = Ebb::up_with("a=1,b=1,c=1,d=1,e=1");
    ebb.create("db", "members: 7, shards: 8, drainRate: 1KiB");
    ebb.ok("bench db --data 8MiB --value-size 16KiB --rate 10 --duration 1s");
    ebb.ok("scale db --members 5");
    eventually("two exclusions", || {
        ebb.stages("db").values().filter(|stages| stages.len() >= 2).nth(1).map(drop)
    });
    ebb
}

fn link(ebb: &Ebb) -> String {
    ebb.ok("ui --no-open").trim().to_owned()
}

#[track_caller]
fn succeeds(command: &mut Command) -> String {
    let outcome = Outcome::from(command.output().expect("run the tool; scripts/test installs it"));
    outcome.exited(0, &format!("{command:?}")).stdout
}

/// What the page shows once its script has run.
fn browse(url: &str) -> String {
    let profile = tempfile::tempdir().unwrap();
    let mut chromium = Command::new("chromium");
    chromium
        .args([
            "--headless",
            "--disable-gpu",
            "--no-first-run",
            "--disable-background-networking",
            "--disable-quic",
        ])
        .args([
            "--disable-component-update",
            "--disable-sync",
            "--virtual-time-budget=2500",
            "--dump-dom",
            url,
        ])
        .arg(format!("--user-data-dir={}", profile.path().display()))
        .args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
    succeeds(&mut chromium).split("<style>").next().unwrap().to_owned()
}

#[test]
fn the_page_shows_the_fleet_and_a_cluster_with_its_leavers() {
    let ebb = shrinking_cluster();
    let link = link(&ebb);
    let fleet = browse(&link);
    assert!(
        fleet.contains(r##"<a href="#db">db</a>"##) && fleet.contains("Converging") && fleet.contains("e-1"),
        "{fleet}"
    );

    let page = browse(&format!("{link}#db"));
    let tiles: Vec<_> = page
        .split("<span class=\"member ")
        .skip(1)
        .filter_map(|tile| tile.split_once("\" title=\"db-"))
        .collect();
    let styled =
        |style| tiles.iter().filter(|(styles, _)| !styles.contains('>') && styles.contains(style)).count();
    assert_eq!((styled("staying"), styled("excluded"), styled("coordinator")), (5, 2, 5), "{page}");
    assert!(page.contains("Can lose 2 zones") && page.contains("scale to 5 members"), "{page}");
    assert_eq!(page.matches("<polyline").count(), 2);

    assert!(browse(&format!("{link}#nope")).contains("there is no cluster named"));
    assert!(!browse(&format!("{link}x")).contains("fleet"));
}

fn scrape(ebb: &Ebb) -> String {
    let link = link(ebb);
    let (address, key) = link.trim_start_matches("http://").split_once("/?key=").unwrap();
    let mut stream = TcpStream::connect(address).unwrap();
    write!(stream, "GET /metrics HTTP/1.1\r\nAuthorization: Bearer {key}\r\nConnection: close\r\n\r\n")
        .unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response.split_once("\r\n\r\n").unwrap().1.to_owned()
}

#[test]
fn metrics_pass_promtool_and_cover_every_alert() {
    let ebb = shrinking_cluster();
    let metrics = scrape(&ebb);
    for line in [
        "ebb_operator_up 1.0",
        r#"ebb_removals{cluster="db",stage="excluded"} 2.0"#,
        r#"ebb_shards{cluster="db"} 8.0"#,
    ] {
        assert!(metrics.lines().any(|found| found == line), "{line} is not in:\n{metrics}");
    }
    assert_eq!(metrics.lines().filter(|line| line.starts_with("ebb_member_up{")).count(), 7);
    let saved = ebb.home().join("metrics");
    fs::write(&saved, &metrics).unwrap();
    succeeds(Command::new("promtool").args(["check", "metrics"]).stdin(File::open(saved).unwrap()));

    let names = |text: &str| -> BTreeSet<String> {
        let words = text.split(|c: char| !c.is_ascii_lowercase() && c != '_');
        words.filter(|word| word.starts_with("ebb_")).map(Into::into).collect()
    };
    let used = names(&fs::read_to_string(format!("{RULES}/alerts.yml")).unwrap());
    assert_eq!(Vec::from_iter(used.difference(&names(&metrics))), [""; 0]);
}

#[test]
fn the_alert_rules_fire_when_they_should() {
    succeeds(Command::new("promtool").args(["check", "rules", "alerts.yml"]).current_dir(RULES));
    succeeds(Command::new("promtool").args(["test", "rules", "alerts.test.yml"]).current_dir(RULES));
}
