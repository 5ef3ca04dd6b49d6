//! The web page in a real browser, and the metrics and alert rules under Prometheus and `promtool`.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{Read, Write},
    net::TcpStream,
    process::{Command, Stdio},
};

use tokio_rustls::rustls::{ClientConnection, StreamOwned};

use crate::support::{Ebb, Outcome, Tool, eventually, number};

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

/// It fails on any error in the page.
fn browser(arguments: &[&str]) -> String {
    succeeds(
        Command::new("node").arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/browser.js")).args(arguments),
    )
}

/// What the page shows once its script has run.
fn browse(url: &str) -> String {
    browser(&["show", url])
}

#[track_caller]
fn browse_until(url: &str, words: &[&str]) -> String {
    eventually(&format!("a page with {words:?}"), || {
        Some(browse(url)).filter(|page| words.iter().all(|word| page.contains(word)))
    })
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
    assert!(page.contains(r#"<polyline class="main""#), "{page}");
    assert!(page.contains(r#"aria-label="Data moved""#) && page.contains("2 excluded"), "{page}");
    assert!(page.contains("1 member,") && !page.contains("1 members"), "{page}");
    browse_until(&format!("{link}#db"), &["p99 unknown", "Idle"]);

    assert!(browse(&format!("{link}#nope")).contains("there is no cluster named"));
    let denied = browse(&format!("{link}x"));
    assert!(denied.contains("Run `ebb ui` for a new link") && !denied.contains("fleet"), "{denied}");
}

#[test]
fn the_page_plots_p50_and_p99_under_load_and_keeps_a_persons_place_at_any_width() {
    let ebb = Ebb::with_three_members(4);
    let (load, link) = (ebb.load("db", 1), link(&ebb));
    let serving = eventually("a window with requests", || {
        Some(ebb.status("db")["serving"].clone()).filter(|serving| !serving["p50Micros"].is_null())
    });
    assert!((1..=number(&serving["p99Micros"])).contains(&number(&serving["p50Micros"])), "{serving}");
    let page = browse_until(&format!("{link}#db"), &[r#"<polyline class="tail""#, ">p99 "]);
    assert!(!page.contains("p50 unknown"), "{page}");
    for width in ["1280", "375"] {
        browser(&["use", &link, width]);
    }
    crate::support::check(load);
}

#[test]
fn the_page_gives_a_hot_keys_load_to_its_primary_and_not_to_the_host_of_its_gateway() {
    let ebb = Ebb::with_three_members(4);
    let mut connection = crate::support::log_in_as_proxy(&ebb.endpoint("db"));
    eventually("the primary alone to have load", || {
        connection.call(&["INCR", "hot"]).unwrap();
        let answer: serde_json::Value = serde_json::from_str(&get(&ebb, "/ui/v1/clusters/db")).unwrap();
        let busy =
            answer["members"].as_array()?.iter().filter(|it| it["requestsPerSecond"].as_f64() > Some(0.0));
        let primary = crate::support::shard_of(&ebb.list("shards db"), "hot")["primary"].clone();
        (Vec::from_iter(busy.map(|it| &it["name"])) == [&primary]).then_some(())
    });
    browse_until(&format!("{}#db", link(&ebb)), &[r#"<tr data-key="db-1">"#]);
}

#[test]
fn the_page_counts_a_hold_down_in_local_time_and_cuts_off_no_reason() {
    let (ebb, name) = (Ebb::up_with("a=2,b=1,c=1"), "sessions-eu-west-production");
    ebb.create(name, "members: 4, coordinators: 3, shards: 4");
    ebb.ok(&format!("scale {name} --members 3 --hold 10h"));
    let link = link(&ebb);
    let page = browse_until(&format!("{link}#{name}"), &["held until"]);
    assert!(page.contains("Time left: 10.0 h"), "{page}");
    let until = ebb.status(name)["drain"]["heldUntil"].as_str().unwrap()[..13].to_owned();
    assert!(!page.contains(&until), "{page}");
    for width in ["1280", "375"] {
        browser(&["reasons", &link, width]);
    }
}

#[test]
fn no_view_stays_green_without_gateways_or_shows_a_cluster_that_is_down_as_empty() {
    let ebb = Ebb::with_three_members(4);
    let link = link(&ebb);
    ebb.ok("chaos freeze a-1/gateway b-1/gateway c-1/gateway");
    eventually("the fleet's table to say so", || ebb.ok("status").contains("UNREACHABLE").then_some(()));
    let fleet = browse_until(&link, &[r#"<span class="bad">Unreachable<"#, "gateway silent"]);
    assert!(!fleet.contains(r#"<span class="good">Converged"#), "{fleet}");
    assert_eq!(sum(&get(&ebb, "/metrics"), "ebb_cluster_flagged", "unreachable"), 1.0);

    ebb.ok("chaos heal");
    ebb.ok("chaos down a b");
    let page = browse_until(&format!("{link}#db"), &["Database down", "on the machine of a-1, b-1"]);
    assert!(!page.contains(" 0 B") && !page.contains("Running change"), "{page}");
    assert!(!browse(&link).contains(">0 B<"));
}

fn address_and_key(ebb: &Ebb) -> (String, String) {
    let link = link(ebb);
    let (address, key) = link.trim_start_matches("http://").split_once("/?key=").unwrap();
    (address.into(), key.into())
}

fn get(ebb: &Ebb, path: &str) -> String {
    let (address, key) = address_and_key(ebb);
    let mut stream = TcpStream::connect(address).unwrap();
    write!(stream, "GET {path} HTTP/1.1\r\nAuthorization: Bearer {key}\r\nConnection: close\r\n\r\n")
        .unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response.split_once("\r\n\r\n").unwrap().1.to_owned()
}

/// A scrape in which so many members answered, and the operator has made a pass.
fn scrape(ebb: &Ebb, members: u32) -> String {
    eventually("every process's metrics", || {
        let metrics = get(ebb, "/metrics");
        let is_whole = sum(&metrics, "ebb_member_scraped", "") == f64::from(members);
        (is_whole && sum(&metrics, "ebb_operator_passes_total", "") > 0.0).then_some(metrics)
    })
}

/// Over the series that have this text in their labels.
fn sum(metrics: &str, name: &str, label: &str) -> f64 {
    let series =
        metrics.lines().filter_map(|line| line.strip_prefix(name)?.strip_prefix('{')?.split_once("} "));
    series.filter(|(labels, _)| labels.contains(label)).map(|(_, value)| value.parse::<f64>().unwrap()).sum()
}

#[test]
fn members_count_requests_syncs_and_copies() {
    let ebb = Ebb::with_three_members(4);
    let client = redis::cluster::ClusterClient::new([ebb.endpoint("db")]).unwrap();
    let mut connection = client.get_connection().unwrap();
    for key in 0..30 {
        redis::cmd("SET").arg(key).arg("x".repeat(1000)).exec(&mut connection).unwrap();
    }
    for key in 0..20 {
        redis::cmd("GET").arg(key).exec(&mut connection).unwrap();
    }
    let metrics = scrape(&ebb, 3);
    let total = |name: &str, label| sum(&metrics, &format!("ebb_member_{name}"), label);
    assert_eq!(total("requests_total", "done"), 50.0);
    assert_eq!(total("request_duration_seconds_count", "write"), 30.0);
    assert_eq!(total("request_duration_seconds_bucket", "+Inf"), 50.0);
    assert!(total("request_duration_seconds_sum", "write") > 0.0);
    assert!(total("sync_duration_seconds_count", "") >= 30.0);
    assert!(total("client_received_bytes_total", "") > 30_000.0);
    assert!(total("client_sent_bytes_total", "") > 20_000.0);
    assert!(total("cache_lookups_total", "hit") >= 20.0 && total("resident_memory_bytes", "") > 3e6);
    assert!(
        metrics.contains("ebb_member_cpu_seconds_total{") && metrics.contains("ebb_member_compactions_owed{")
    );
    ebb.ok("chaos slow a --link 20ms");
    eventually("the round trips to show it", || {
        let between = sum(&get(&ebb, "/metrics"), "ebb_zone_round_trip_seconds", r#"zone="a",peer_zone="b""#);
        (between >= 0.04).then_some(())
    });
    ebb.ok("chaos heal");

    ebb.ok("replace db db-1");
    ebb.wait("db");
    let metrics = scrape(&ebb, 3);
    assert!(sum(&metrics, "ebb_member_copies_total", "finished") >= 4.0, "{metrics}");
    assert!(sum(&metrics, "ebb_member_copy_received_bytes_total", "") > 30_000.0, "{metrics}");
}

#[test]
fn without_coordinators_a_member_still_answers_and_the_operator_counts_its_errors() {
    let ebb = Ebb::with_three_members(4);
    ebb.ok("chaos freeze db-1 db-2");
    let metrics = eventually("a pass to fail", || {
        let metrics = scrape(&ebb, 1);
        let has_failed = sum(&metrics, "ebb_operator_errors_total", r#"cause="database""#) > 0.0;
        (has_failed && metrics.contains(r#"ebb_cluster_up{cluster="db"} 0.0"#)).then_some(metrics)
    });
    assert_eq!(sum(&metrics, "ebb_member_scraped", "db-3"), 1.0);
    assert!(metrics.contains("ebb_member_requests_total{") && !metrics.contains("ebb_member_up{"));
}

#[test]
fn metrics_count_a_gateways_requests_and_name_one_that_is_silent() {
    let ebb = Ebb::with_three_members(4);
    let url = ebb.endpoint("db");
    let mut connection = crate::support::log_in(crate::support::gateways(&url)[0], &url);
    connection.send_bytes(b"INCR a\r\nINCR b\r\n").unwrap();
    let shows = |name, labels, value| (sum(&scrape(&ebb, 3), name, labels) == value).then_some(());
    eventually("the requests to be counted", || shows("ebb_gateway_requests_total", "db", 2.0));
    eventually("three gateways", || shows("ebb_gateway_up", "db", 3.0));

    ebb.ok("chaos freeze b-1/gateway");
    eventually("its silence to show", || shows("ebb_gateway_up", "b-1", 0.0));
}

#[test]
fn metrics_count_the_endpoints_requests_and_say_when_it_is_silent() {
    let ebb = Ebb::with_three_members(4);
    let url = ebb.endpoint("db");
    let mut connection = crate::support::log_in(ebb_check::Endpoint::parse(&url).unwrap().address, &url);
    connection.send_bytes(b"INCR a\r\n").unwrap();
    let shows = |name, labels, value| (sum(&scrape(&ebb, 3), name, labels) == value).then_some(());
    eventually("the request to be counted", || shows("ebb_gateway_requests_total", "endpoint", 1.0));
    assert!(shows("ebb_endpoint_up", "db", 1.0).is_some());

    ebb.ok("chaos freeze endpoint");
    eventually("its silence to show", || shows("ebb_endpoint_up", "db", 0.0));
    assert!(ebb.ok("status db").contains("the endpoint at"));
}

#[test]
fn prometheus_scrapes_only_with_the_viewer_key_and_has_data_for_each_query_of_the_dashboard() {
    let ebb = Ebb::with_three_members(4);
    let load = ebb.load("db", 1);
    let (target, folder) = (address_and_key(&ebb).0, ebb.home());
    let token = fs::read_to_string(folder.join("token")).unwrap();
    fs::write(folder.join("ca.pem"), token.split_once('\n').unwrap().1).unwrap();
    let key = "authorization: {type: Bearer, credentials_file: viewer-key}";
    let tls = "scheme: https, tls_config: {ca_file: ca.pem, server_name: orchestrator.ebb}";
    let jobs = [format!("plain, {key}"), format!("tls, {key}, {tls}"), "keyless".into()]
        .map(|job| format!("{{job_name: {job}, static_configs: [targets: ['{target}']]}}"));
    let discovery =
        format!("http_sd_configs: [{{url: 'http://{target}/metrics/hosts', refresh_interval: 2s, {key}}}]");
    let hosts =
        format!("{{job_name: hosts, {key}, scheme: https, tls_config: {{ca_file: ca.pem}}, {discovery}}}");
    let config = format!("global: {{scrape_interval: 2s}}\nscrape_configs: [{}, {hosts}]", jobs.join(", "));
    fs::write(folder.join("prometheus.yml"), config).unwrap();

    let address = ebb_loopback::address().to_string();
    let mut server = Command::new("prometheus");
    server.args([
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=series",
        "--web.listen-address",
        &address,
    ]);
    let _server = Tool(server.current_dir(folder).stderr(Stdio::null()).spawn().expect("run prometheus"));
    let dashboard = fs::read_to_string(format!("{RULES}/dashboard.json")).unwrap();
    let dashboard: serde_json::Value = serde_json::from_str(&dashboard).unwrap();
    let targets =
        dashboard["panels"].as_array().unwrap().iter().filter_map(|panel| panel["targets"].as_array());
    let filled = |query: &str| query.replace("$cluster", "db").replace("$__rate_interval", "1m");
    let panels = Vec::from_iter(targets.flatten().map(|target| filled(target["expr"].as_str().unwrap())));
    assert!(!panels.is_empty());
    let checks = [
        r#"up{job="keyless"} == 0"#,
        r#"sum(ebb_member_scraped{job="hosts"}) == 3"#,
        r#"ebb_operator_passes_total{job="tls", result="converged"} > 0"#,
        r#"histogram_quantile(0.99, sum by (le) (rate(ebb_member_request_duration_seconds_bucket{job="plain"}[1m]))) > 0"#,
    ];
    for expression in checks.into_iter().chain(panels.iter().map(String::as_str)) {
        let mut query = Command::new("promtool");
        query.args(["query", "instant", &format!("http://{address}"), expression]);
        eventually(expression, || Outcome::from(query.output().unwrap()).stdout.contains("=>").then_some(()));
    }
    crate::support::check(load);
}

/// The text of a host's answer, or its status if that is an error.
fn scrape_host(ebb: &Ebb, address: &str, token: &str) -> Result<String, String> {
    let address: std::net::SocketAddr = address.parse().unwrap();
    let config = ebb_tls::config_for_api(&fs::read_to_string(ebb.home().join("ca.pem")).unwrap()).unwrap();
    let mut response = String::new();
    let answered = TcpStream::connect(address).and_then(|socket| {
        let mut stream =
            StreamOwned::new(ClientConnection::new(config.into(), address.ip().into()).unwrap(), socket);
        write!(stream, "GET /metrics HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n")?;
        stream.read_to_string(&mut response)
    });
    let (head, text) =
        answered.map(|_| response.split_once("\r\n\r\n").unwrap()).map_err(|error| error.to_string())?;
    if head[9..12] == *"200" { Ok(text.into()) } else { Err(head[9..12].into()) }
}

#[test]
fn a_host_serves_its_metrics_only_to_viewers_and_goes_on_without_the_orchestrator_as_status_does() {
    let ebb = Ebb::with_three_members(4);
    fs::write(ebb.home().join("ca.pem"), ebb.ok("ca")).unwrap();
    let address = eventually("the hosts to be listed", || {
        let hosts: serde_json::Value = serde_json::from_str(&get(&ebb, "/metrics/hosts")).ok()?;
        (hosts.as_array()?.len() == 3).then(|| crate::support::text(&hosts[0]["targets"][0]).to_owned())
    });
    let create = |name: &str, flags: &str| {
        let file = ebb.home().join(name);
        fs::write(&file, ebb.ok(&format!("token create {name} {flags}"))).unwrap();
        ebb_api::Credentials::read(&file).unwrap().token
    };
    let others =
        [create("some", "--role viewer -l tier=gold"), create("joiner", "--role join"), "wrong".into()];
    let (revoked, key) = (create("ana", "--role viewer"), address_and_key(&ebb).1);
    let is_denied = |token: &str| scrape_host(&ebb, &address, token) == Err("401".into());
    eventually("a viewer to be let in", || scrape_host(&ebb, &address, &revoked).ok());
    assert!(others.iter().all(|token| is_denied(token)));
    ebb.ok("token revoke ana");
    eventually("the revocation to count", || is_denied(&revoked).then_some(()));

    let control = get(&ebb, "/metrics/control");
    assert!(
        control.contains("ebb_member_up{") && !control.contains("ebb_member_requests_total"),
        "{control}"
    );
    assert!(!control.contains(r#"ebb_gateway_requests_total{cluster="db",host="a-1""#), "{control}");

    ebb.ok("chaos kill orchestrator");
    ebb.ok("chaos kill a-1/gateway");
    let metrics = eventually("a new gateway to serve them", || {
        scrape_host(&ebb, &address, &key).ok().filter(|it| it.contains("ebb_member_round_trip_seconds{"))
    });
    assert_eq!(sum(&metrics, "ebb_member_scraped", r#"host="a-1""#), sum(&metrics, "ebb_member_scraped", ""));
    assert!(
        metrics.contains("ebb_gateway_requests_total{") && metrics.contains("ebb_member_cpu_seconds_total{")
    );
    fs::write(ebb.home().join("metrics"), &metrics).unwrap();
    succeeds(
        Command::new("promtool")
            .args(["check", "metrics"])
            .stdin(File::open(ebb.home().join("metrics")).unwrap()),
    );
    assert!(is_denied(&revoked));

    for line in ["status db", "status"] {
        eventually("the coordinators' own word", || {
            let text = ebb.run(line).exited(1, line).stdout;
            text.contains("all 4 shards have 3 copies in 3 zones; 4 of 4 take writes").then_some(())
        });
    }
}

#[test]
fn metrics_pass_promtool_and_cover_every_alert() {
    let ebb = shrinking_cluster();
    let metrics = scrape(&ebb, 7);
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
    let backup = format!("backup: {{to: 'file://{}/backups'}}", ebb.home().display());
    ebb.create("saved", &format!("members: 3, coordinators: 3, {backup}"));
    let metrics = metrics + &get(&ebb, "/metrics");
    let used = names(&fs::read_to_string(format!("{RULES}/alerts.yml")).unwrap());
    assert_eq!(Vec::from_iter(used.difference(&names(&metrics))), [""; 0]);
}

#[test]
fn the_alert_rules_fire_when_they_should() {
    succeeds(Command::new("promtool").args(["check", "rules", "alerts.yml"]).current_dir(RULES));
    succeeds(Command::new("promtool").args(["test", "rules", "alerts.test.yml"]).current_dir(RULES));
}

#[test]
fn every_alert_has_an_entry_in_the_manual_and_links_to_it() {
    let rules: serde_json::Value =
        serde_saphyr::from_str(&fs::read_to_string(format!("{RULES}/alerts.yml")).unwrap()).unwrap();
    let manual = fs::read_to_string(format!("{RULES}/../docs/alerts.md")).unwrap();
    let entries = manual.split("\n### ").skip(1).map(|entry| entry.split_once("\n\n").unwrap());
    let mut entries =
        BTreeSet::from_iter(entries.filter(|(_, text)| !text.trim().is_empty()).map(|(name, _)| name));
    for rule in
        rules["groups"].as_array().unwrap().iter().flat_map(|group| group["rules"].as_array().unwrap())
    {
        let name = rule["alert"].as_str().unwrap();
        assert_eq!(rule["annotations"]["runbook_url"], format!("docs/alerts.md#{}", name.to_lowercase()));
        assert!(entries.remove(name), "docs/alerts.md has no entry for {name}");
    }
    assert_eq!(Vec::from_iter(entries), [""; 0], "these entries have no alert");
}

#[test]
fn the_page_and_the_metrics_show_a_rollout_with_its_time_left() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    ["c1", "c2"].into_iter().for_each(|name| ebb.create(name, "members: 4, coordinators: 3, shards: 4"));
    ebb.ok("scale --all --members 3 --at-once 1 --soak 5h");
    ebb.wait("c1");
    for page in [link(&ebb), link(&ebb) + "#c2"].map(|link| browse(&link)) {
        assert!(["rollout-1", "0 of 2", "5.0 h"].iter().all(|words| page.contains(words)), "{page}");
    }
    let metrics = get(&ebb, "/metrics");
    assert_eq!(sum(&metrics, "ebb_rollouts", "running"), 1.0);
    assert!((17_800.0..18_200.0).contains(&sum(&metrics, "ebb_rollout_left_seconds", "")), "{metrics}");
}
