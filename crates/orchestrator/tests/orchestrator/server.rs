//! The orchestrator over real TLS, with the client that agents and people use.

use std::{os::unix::fs::PermissionsExt, time::Duration};

use ebb_api::*;
use ebb_orchestrator::Settings;
use ebb_protocol::MemberId;
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

struct Running {
    home: Home,
    client: Client,
    folder: TempDir,
}

impl Running {
    async fn start() -> Running {
        let folder = TempDir::new().unwrap();
        let home = Home::new(folder.path()).unwrap();
        tokio::spawn(ebb_orchestrator::start(&home, Settings::default()).await.unwrap());
        Running { client: Client::for_home(&home).unwrap(), home, folder }
    }

    /// Hosts `a` to `e`, and the cluster `db` with a pod on `a` and one on `b`.
    async fn with_pods() -> Running {
        let running = Running::start().await;
        let client = &running.client;
        for name in ["e", "d", "c", "b", "a"] {
            client.join(Join::new(name, name)).await.unwrap();
        }
        ["c", "d", "e"].into_iter().for_each(|host| drop(tokio::spawn(keep_records(client.clone(), host))));
        let manifests = vec![Manifest::new("db", ClusterSpec::new(5))];
        let outcome = client.command(Command::Apply { manifests, if_generation: None }, false).await.unwrap();
        assert_eq!(outcome.unsaved, None);
        let cluster = &client.objects().await.unwrap().clusters["db"];
        let writes = [(MemberId(1), "a"), (MemberId(2), "b")].into_iter().flat_map(|(member, host)| {
            [
                Write::CreateVolume { member, host: host.into() },
                Write::CreatePod { member, config: Config::default() },
            ]
        });
        let lease = client.acquire_lease(None, 0).await.unwrap().number;
        let (cluster_id, if_version) = (cluster.id, Some(cluster.metadata.resource_version));
        client
            .operate(Batch { lease, cluster: "db".into(), cluster_id, if_version, writes: writes.collect() })
            .await
            .unwrap();
        let mut watch = client.watch(Filter::All);
        while watch.objects().volumes.get("db-1").is_none_or(|volume| volume.is_pending) {
            watch.next().await.unwrap();
        }
        running
    }

    /// The status code of a request without TLS.
    async fn plain(&self, request: &str) -> String {
        let mut stream =
            TcpStream::connect(self.client.url().unwrap().trim_start_matches("https://")).await.unwrap();
        stream
            .write_all(format!("{request} HTTP/1.1\r\nConnection: close\r\n\r\n").as_bytes())
            .await
            .unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        response.split(' ').nth(1).unwrap().into()
    }
}

/// The part of an agent that has requests acknowledged.
async fn keep_records(client: Client, host: &str) -> Result<()> {
    let mut watch = client.watch(Filter::Host(host.into()));
    loop {
        watch.next().await?;
        let saved = highest_serial(watch.objects().records_for(host));
        client.report(Report { host: host.into(), saved, ..Default::default() }).await?;
    }
}

#[tokio::test]
async fn only_keepers_are_sent_the_records_of_other_hosts_and_clusters() {
    let Running { client, folder: _folder, .. } = Running::with_pods().await;
    for name in ["e2", "e3", "e4"] {
        client.join(Join::new(name, "e")).await.unwrap();
        tokio::spawn(keep_records(client.clone(), name));
    }
    // The change of keepers is over once a request is saved.
    client.command(Command::Pause { cluster: "db".into(), paused: false }, false).await.unwrap();
    client.command(Command::Retire { hosts: vec!["e2".into()], undo: true }, false).await.unwrap();
    let mut watch = client.watch(Filter::Host("e4".into()));
    watch.refresh().await.unwrap();
    client.command(Command::Pause { cluster: "db".into(), paused: true }, false).await.unwrap();
    assert!(!watch.refresh().await.unwrap().records);
    let own = [RecordKey::Term, RecordKey::Machine("e4".into()), RecordKey::Keepers];
    assert!(watch.objects().records.keys().eq(&own));

    client.command(Command::Retire { hosts: vec!["e3".into()], undo: true }, false).await.unwrap();
    assert_eq!(watch.refresh().await.unwrap(), Touched::default());

    client.command(Command::Retire { hosts: vec!["e2".into()], undo: false }, false).await.unwrap();
    let mut keeper = client.watch(Filter::Host("c".into()));
    tokio::try_join!(watch.refresh(), keeper.refresh()).unwrap();
    assert!(watch.objects().records.keys().eq(keeper.objects().records.keys()));
}

#[tokio::test]
async fn an_agent_sees_its_own_pods_and_the_addresses_of_all() {
    let Running { client, folder: _folder, .. } = Running::with_pods().await;
    assert_eq!(client.watch(Filter::Host("z".into())).next().await.unwrap_err().kind, ErrorKind::NotJoined);
    let mut watch = client.watch(Filter::Host("b".into()));
    watch.next().await.unwrap();
    assert_eq!(Vec::from_iter(watch.objects().pods.keys()), ["db-2"]);

    let uid = client.objects().await.unwrap().pods["db-1"].metadata.uid;
    let status = PodStatus { address: Some(([127, 0, 0, 1], 7).into()), ..Default::default() };
    let report = Report {
        host: "a".into(),
        pods: vec![PodReport { name: "db-1".into(), uid, status }],
        ..Default::default()
    };
    let (touched, _) = tokio::try_join!(watch.next(), client.report(report)).unwrap();
    assert!(touched.clusters.contains("db"));
    assert_eq!(watch.objects().directory("db").members[&MemberId(1)].port(), 7);
    assert!(!watch.objects().volumes.contains_key("db-1"));
}

#[tokio::test]
async fn a_host_follows_a_cluster_only_once_it_has_a_volume_or_a_gateway_of_it() {
    let Running { client, folder: _folder, .. } = Running::with_pods().await;
    client.join(Join::new("e2", "e")).await.unwrap();
    let mut watch = client.watch(Filter::Host("e2".into()));
    watch.refresh().await.unwrap();
    let uid = client.objects().await.unwrap().pods["db-1"].metadata.uid;
    let move_to = async |port| {
        let status = PodStatus { address: Some(([127, 0, 0, 1], port).into()), ..Default::default() };
        let pods = vec![PodReport { name: "db-1".into(), uid, status }];
        client.report(Report { host: "a".into(), pods, ..Default::default() }).await.unwrap();
        while client.objects().await.unwrap().volumes["db-1"].address.is_none_or(|it| it.port() != port) {}
    };
    move_to(7).await;
    assert!(watch.refresh().await.unwrap().clusters.is_empty());
    let Objects { clusters, secrets, addresses, .. } = watch.objects();
    assert!(clusters.contains_key("db") && secrets.is_empty() && addresses.is_empty());

    let ip = watch.objects().hosts["e2"].ip;
    let key = client.objects().await.unwrap().secrets["db"].peer_key.clone();
    let claim = async |proof_of: Option<&str>| {
        let held =
            proof_of.map(|host| ("db".into(), Held { proof: Held::proof(host, &key), ..Held::default() }));
        let status = GatewayStatus {
            clients: [("db".into(), 0)].into(),
            held: held.into_iter().collect(),
            ..Default::default()
        };
        client
            .request(Request::GatewayStatus { host: "e2".into(), ip, status: status.clone() })
            .await
            .unwrap();
        while client.objects().await.unwrap().hosts["e2"].gateway.status.as_ref() != Some(&status) {}
    };
    for proof_of in [None, Some("a")] {
        claim(proof_of).await;
        watch.refresh().await.unwrap();
        assert!(watch.objects().secrets.is_empty());
    }
    claim(Some("e2")).await;
    for port in [7, 8] {
        move_to(port).await;
        let mut anew = client.watch(Filter::Host("e2".into()));
        tokio::try_join!(watch.refresh(), anew.refresh()).unwrap();
        for objects in [watch.objects(), anew.objects()] {
            assert!(objects.secrets.contains_key("db"));
            assert_eq!(objects.directory("db").members[&MemberId(1)].port(), port);
        }
    }
}

#[tokio::test]
async fn deleting_a_pod_returns_only_once_its_agent_has_killed_it() {
    let Running { client, folder: _folder, .. } = Running::with_pods().await;
    let mut watch = client.watch(Filter::Host("b".into()));
    watch.next().await.unwrap();
    let (asker, pods) = (client.clone(), PodSelection::Named(vec!["db-2".into()]));
    let mut deletion = tokio::spawn(async move {
        asker.command(Command::DeletePods { pods, new_addresses: false }, false).await
    });
    while watch.objects().pods.contains_key("db-2") {
        watch.next().await.unwrap();
    }
    assert!(timeout(Duration::from_millis(100), &mut deletion).await.is_err());
    client.report(Report { host: "b".into(), applied: watch.cursor(), ..Default::default() }).await.unwrap();
    assert_eq!(deletion.await.unwrap().unwrap().warnings, [""; 0]);
}

#[tokio::test]
async fn a_log_comes_from_the_agent_of_its_host() {
    let Running { client, folder, .. } = Running::with_pods().await;
    let (agent, logs) = (client.clone(), folder.path().to_owned());
    std::fs::write(logs.join("db-2"), "one\ntwo\nthree\n").unwrap();
    tokio::spawn(async move { agent.serve_logs("b", |pod| logs.join(pod)).await });
    let tail = client.log("db-2", LogPosition::LastLines(2)).await.unwrap();
    assert_eq!(tail.text, "two\nthree\n");
    assert_eq!(client.log("db-2", LogPosition::Offset(tail.next)).await.unwrap().text, "");
    assert_eq!(client.log("../token", LogPosition::Offset(0)).await.unwrap_err().kind, ErrorKind::NotFound);
}

#[tokio::test]
async fn status_answers_while_the_database_is_down() {
    let Running { client, folder: _folder, .. } = Running::with_pods().await;
    let status = client.status("db").await.unwrap();
    assert!(!status.database_up && !status.converged && !status.waiting_on.is_empty());
    assert!(client.status("dbb").await.unwrap_err().message.contains("did you mean db?"));
}

#[tokio::test]
async fn only_the_token_opens_the_api() {
    let (running, other) = (Running::start().await, Running::start().await);
    let (url, forged) = (running.client.url().unwrap(), running.folder.path().join("forged"));
    let viewer_key = std::fs::read_to_string(running.home.viewer_key_file()).unwrap();
    for token in ["wrong", "", &viewer_key] {
        Credentials { token: token.into(), ..Credentials::read(&running.home.token_file()).unwrap() }
            .write(&forged)
            .unwrap();
        assert_eq!(
            Client::for_url(&url, &forged).unwrap().hosts().await.unwrap_err().kind,
            ErrorKind::Unauthorized
        );
    }
    let stranger = Client::for_url(&url, &other.home.token_file()).unwrap();
    assert_eq!(stranger.hosts().await.unwrap_err().kind, ErrorKind::Unauthorized);
}

#[tokio::test]
async fn unknown_tokens_are_audited_but_once_a_minute() {
    let (running, began) = (Running::start().await, std::time::Instant::now());
    for guess in 0..20 {
        assert_eq!(running.plain(&format!("GET /metrics?key=guess-{guess}")).await, "401");
    }
    let rows = running.client.audit(None).await.unwrap();
    let unknown = rows.iter().filter(|it| it.who == "(unknown)" && it.outcome == AuditOutcome::Denied);
    assert!((1..=1 + began.elapsed().as_secs() / 60).contains(&(unknown.count() as u64)), "{rows:?}");
    assert!(!format!("{rows:?}").contains("guess"));
}

#[tokio::test]
async fn without_tls_there_is_only_the_page_and_only_with_its_key() {
    let running = Running::start().await;
    let key = std::fs::read_to_string(running.home.viewer_key_file()).unwrap();
    for path in ["/", "/metrics", "/ui/v1/fleet"] {
        assert_eq!(running.plain(&format!("GET {path}?key={key}")).await, "200");
        assert_eq!(running.plain(&format!("GET {path}?key=wrong")).await, "401");
        assert_eq!(running.plain(&format!("GET {path}")).await, "401");
    }
    assert_eq!(running.plain(&format!("POST {QUERY_PATH}?key={key}")).await, "404");
    assert_eq!(running.plain(&format!("GET /api/v1/pods?key={key}")).await, "404");
}

#[tokio::test]
async fn a_host_joins_however_large_the_labels_on_its_disk_are() {
    let Running { client, folder: _folder, .. } = Running::with_pods().await;
    let objects = client.objects().await.unwrap();
    let mut cluster = ClusterRecord::of(&objects.clusters["db"], &objects.secrets["db"]);
    cluster.metadata.annotations.insert("runbook".into(), "x".repeat(17 << 20));
    let volume = objects.volumes["db-1"].clone();
    let label = VolumeLabel { volume, serial: Serial::default(), cluster, signed: None, hosts: Vec::new() };
    let reply = client.join(Join { volumes: vec![label], ..Join::new("a", "a") }).await.unwrap();
    assert!(matches!(reply, Reply::Version(_)), "{reply:?}");
}

#[tokio::test]
async fn an_oversized_request_is_refused_and_the_next_is_served() {
    let Running { client, folder: _folder, .. } = Running::start().await;
    let error = client.status(&"x".repeat(17 << 20)).await.unwrap_err();
    // The refusal may come as a closed connection, while the rest is still being sent.
    assert!(matches!(error.kind, ErrorKind::Invalid | ErrorKind::Unreachable), "{error:?}");
    client.ping().await.unwrap();
}

#[tokio::test]
async fn secrets_are_for_their_owner_and_a_home_has_one_orchestrator() {
    let Running { home, folder: _folder, .. } = Running::start().await;
    for file in [
        home.token_file(),
        home.viewer_key_file(),
        home.key_bundle(),
        home.root().join("identity.json"),
        home.store_file(),
    ] {
        assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600, "{file:?}");
    }
    let second = ebb_orchestrator::start(&home, Settings::default()).await;
    assert!(second.err().unwrap().to_string().contains("already running"));
}

#[tokio::test]
async fn a_damaged_store_stops_the_start_and_is_left_as_it_is() {
    let folder = TempDir::new().unwrap();
    let (home, garbage) = (Home::new(folder.path()).unwrap(), "not a store".repeat(1000));
    home.create().unwrap();
    std::fs::write(home.store_file(), &garbage).unwrap();
    let error = ebb_orchestrator::start(&home, Settings::default()).await.err().unwrap();
    assert!(error.to_string().contains("move it aside"), "{error}");
    assert_eq!(std::fs::read_to_string(home.store_file()).unwrap(), garbage);
}

#[tokio::test]
async fn the_ledger_gives_every_record_in_order_while_and_after_they_are_archived() {
    let Running { client, folder: _folder, .. } = Running::with_pods().await;
    let record = |operation: u64| {
        let stage = if operation.is_multiple_of(2) { Stage::Marked } else { Stage::Cancelled };
        Write::Record {
            member: MemberId(1),
            stage,
            operation,
            by: "ana".into(),
            reason: String::new(),
            proof: None,
        }
    };
    let objects = client.objects().await.unwrap();
    let (lease, cluster) = (objects.lease.number, &objects.clusters["db"]);
    let (cluster_id, if_version) = (cluster.id, Some(cluster.metadata.resource_version));
    let writes = (0..3000).map(record).collect();
    let written = client.operate(Batch { lease, cluster: "db".into(), cluster_id, if_version, writes }).await;
    // Two ticks pack them, and each makes a version.
    let last_version = written.unwrap() + 2;
    loop {
        let is_archived = client.objects().await.unwrap().version >= last_version;
        assert!(client.ledger("db").await.unwrap().iter().map(|record| record.operation).eq(0..3000));
        if is_archived {
            return;
        }
    }
}

#[tokio::test]
async fn an_upgrade_is_called_finalized_only_once_the_key_bundle_says_so() {
    let (folder, mut settings) = (TempDir::new().unwrap(), Settings::default());
    // A release with a format to rise to, on hosts that are never missed.
    settings.release.formats = 1..=settings.release.formats.end() + 1;
    settings.host_timeout = Duration::from_secs(3600);
    let (home, runs) = (Home::new(folder.path()).unwrap(), settings.release.clone());
    tokio::spawn(ebb_orchestrator::start(&home, settings).await.unwrap());
    let client = Client::for_home(&home).unwrap();
    client.join(Join { version: runs.to_string(), ..Join::new("a", "a") }).await.unwrap();
    tokio::spawn(keep_records(client.clone(), "a"));
    client.command(Command::Upgrade(UpgradeCommand::Finalize), false).await.unwrap();

    let controller = Daemon::Controller(client.controllers().await.unwrap()[0].address);
    let mut watch = client.watch(Filter::Upgrade);
    watch.refresh().await.unwrap();
    let record = watch.objects().records[&RecordKey::Upgrade].clone();
    for daemon in [controller, Daemon::Agent("a".into())] {
        let (runs, record) = (runs.clone(), record.clone());
        let report = DaemonReport { daemon, runs, record, state: DaemonState::Ready, has_gateway: false };
        client.request(Request::Daemon(report.into())).await.unwrap();
    }
    while client.upgrade().await.unwrap().unwrap().stage != UpgradeStage::Finalized {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(ebb_tls::Authority::read(&home.key_bundle()).unwrap().first_format, *runs.formats.end());
}
