//! Control planes on real sockets, threads and files. Each stands in a member that only keeps a session.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use ebb_coordinator::{ControlPlane, LinkEvent};
use ebb_net::admin::{AdminClient, AdminError, DirectCall, DirectReply};
use ebb_net::cuts::{Cuts, Partition};
use ebb_net::leader::Greeting;
use ebb_net::search::Whereabouts;
use ebb_net::{Channel, Endpoint, FrameReader, Handshake, OPERATOR, Socket, Stream};
use ebb_protocol::admin::{AdminReply, AdminRequest, Change, Inventory, MemberSpec, Observation};
use ebb_protocol::control::{HEARTBEAT_INTERVAL, Heartbeat, Registration, Report};
use ebb_protocol::launch::{Directory, LAUNCH_FORMAT, MemberLaunch};
use ebb_protocol::{BootId, ClusterId, DiskId, MemberConfig, MemberId};
use ebb_tls::{Authority, Keyring};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

static KEYRING: LazyLock<Keyring> = LazyLock::new(|| Authority::new(1, ebb_tls::now()).keyring("a"));
const CLUSTER: ClusterId = ClusterId(7);
const KEY: &str = "a key";
const MEMBERS: u32 = 11;

fn ids(members: impl IntoIterator<Item = u32>) -> BTreeSet<MemberId> {
    members.into_iter().map(MemberId).collect()
}

fn spec(id: MemberId) -> MemberSpec {
    MemberSpec { id, zone: format!("zone-{id}"), host: format!("host-{id}"), capacity_bytes: 1 << 30 }
}

fn launch(folder: &Path, member: MemberId, address: SocketAddr) -> MemberLaunch {
    let launch = MemberLaunch {
        format: LAUNCH_FORMAT,
        cluster: CLUSTER,
        member,
        address,
        volume: folder.join(format!("volume-{member}")),
        high_water_dir: folder.join(format!("marks-{member}")),
        directory: folder.join("directory.json"),
        config: MemberConfig::default(),
        host_folder: folder.into(),
        peer_key: KEY.into(),
    };
    [&launch.volume, &launch.high_water_dir]
        .iter()
        .for_each(|folder| std::fs::create_dir_all(folder).unwrap());
    launch
}

async fn run_member(launch: MemberLaunch, listener: std::net::TcpListener, has_map: Arc<AtomicBool>) {
    let (boot, listener) = (BootId(rand::random()), TcpListener::from_std(listener).unwrap());
    let (control, mut events) = ControlPlane::start(&launch, boot, DiskId(1), &KEYRING);
    let (endpoint, mut heartbeats) =
        (Endpoint::for_member(&launch, boot, &KEYRING), tokio::time::interval(HEARTBEAT_INTERVAL));
    let MemberLaunch { member, address, config, .. } = launch;
    let registration = Registration {
        sharding: Default::default(),
        member,
        boot,
        disk: DiskId(1),
        address,
        config,
        holdings: Vec::new(),
        sidelined: None,
        map_version: 0,
        commits_lag: false,
        commits: Vec::new(),
    };
    loop {
        tokio::select! {
            Ok((stream, _)) = listener.accept() => {
                let (endpoint, control) = (endpoint.clone(), control.clone());
                tokio::spawn(async move { endpoint.accept(stream).await.map(|(peer, stream)| control.accept(peer, stream)) });
            }
            Some(event) = events.recv() => match event {
                LinkEvent::SessionOpened => control.report(Report::Register(registration.clone())),
                LinkEvent::Order(_) => has_map.store(true, Ordering::SeqCst),
                LinkEvent::SessionLost => has_map.store(false, Ordering::SeqCst),
                LinkEvent::Pulse | LinkEvent::Lineage(_) => {}
            },
            _ = heartbeats.tick() => control.report(Report::Heartbeat(Heartbeat::default())),
        }
    }
}

struct Cluster {
    running: BTreeMap<MemberId, (Runtime, Arc<AtomicBool>)>,
    directory: Directory,
    admin: AdminClient,
    runtime: Runtime,
    folder: tempfile::TempDir,
}

impl Cluster {
    /// Members 1 to 5 are the coordinators. The directory keeps saying so, whatever happens later.
    fn new() -> Self {
        let directory =
            Directory { format: 1, coordinators: (1..=5).map(MemberId).collect(), ..Directory::default() };
        let mut cluster = Self {
            running: BTreeMap::new(),
            admin: AdminClient::new(CLUSTER, KEY, &KEYRING, directory.clone()),
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap(),
            folder: tempfile::tempdir().unwrap(),
            directory,
        };
        cluster.admin.set_timeout(Duration::from_secs(30));
        cluster.start(ids(1..=MEMBERS));
        cluster.change(Change::Bootstrap { seed: spec(MemberId(1)) });
        cluster.change(Change::Admit(ids(1..=MEMBERS).into_iter().map(spec).collect()));
        cluster.wait_for_sessions();
        cluster.move_voters(ids(1..=5));
        cluster
    }

    /// Each start is on a new address.
    fn start(&mut self, members: BTreeSet<MemberId>) {
        for member in members {
            let listener = std::net::TcpListener::bind(ebb_loopback::any_port()).unwrap();
            listener.set_nonblocking(true).unwrap();
            let launch = launch(self.folder.path(), member, listener.local_addr().unwrap());
            self.directory.members.insert(member, launch.address);
            self.publish(&launch.directory, serde_json::to_vec(&self.directory).unwrap());
            let runtime =
                tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
            let has_map = Arc::new(AtomicBool::new(false));
            runtime.spawn(run_member(launch, listener, has_map.clone()));
            self.running.insert(member, (runtime, has_map));
        }
        self.admin.set_directory(self.directory.clone());
    }

    fn publish(&self, path: &Path, json: Vec<u8>) {
        std::fs::write(self.folder.path().join("draft"), json).unwrap();
        std::fs::rename(self.folder.path().join("draft"), path).unwrap();
    }

    fn stop(&mut self, members: &BTreeSet<MemberId>) {
        self.running.retain(|member, _| !members.contains(member));
    }

    fn remove(&self, kind: &str, members: &BTreeSet<MemberId>) {
        for member in members {
            std::fs::remove_dir_all(self.folder.path().join(format!("{kind}-{member}"))).unwrap();
        }
    }

    fn request(&mut self, request: &AdminRequest) -> Result<AdminReply, AdminError> {
        self.runtime.block_on(self.admin.request(request))
    }

    fn change(&mut self, change: Change) {
        assert_eq!(self.request(&AdminRequest::Change { fence: 1, change }).unwrap(), AdminReply::Done);
    }

    fn wait_for(&mut self, goal: &str, is_met: impl Fn(&Self, &Observation) -> bool) -> Observation {
        for _ in 0..3000 {
            let Ok(AdminReply::Observation(seen)) = self.request(&AdminRequest::Observe) else {
                panic!("no leader")
            };
            if is_met(self, &seen) {
                return *seen;
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        panic!("gave up waiting until {goal}");
    }

    fn wait_for_sessions(&mut self) -> Observation {
        self.wait_for("every running member has a session", |cluster, seen| {
            let up = seen.members.iter().filter(|member| member.up).map(|member| &member.spec.id);
            up.eq(cluster.running.keys())
                && cluster.running.values().all(|(_, has_map)| has_map.load(Ordering::SeqCst))
        })
    }

    fn move_voters(&mut self, voters: BTreeSet<MemberId>) {
        self.change(Change::SetVoters { voters: voters.clone(), zones: 3 });
        self.wait_for("the voters have moved", |_, Observation { quorum, .. }| {
            // A wiped voter keeps its name until the leader hears of that, but its old log falls behind.
            let keep_up = voters.iter().all(|voter| !quorum.stalls.contains_key(voter));
            quorum.voters == voters && quorum.learners.is_empty() && quorum.target.is_none() && keep_up
        });
    }
}

#[test]
fn sessions_follow_the_lead_from_a_stopped_coordinator() {
    let mut cluster = Cluster::new();
    let leader = cluster.wait_for_sessions().quorum.leader;
    cluster.stop(&[leader].into());
    assert_ne!(cluster.wait_for_sessions().quorum.leader, leader);
}

#[test]
fn sessions_and_requests_leave_a_leader_that_has_gone_quiet() {
    let mut cluster = Cluster::new();
    let leader = cluster.wait_for_sessions().quorum.leader;
    let cuts =
        Cuts { cuts: vec![Partition { from: [leader].into(), to: ids(0..=MEMBERS) }], ..Cuts::default() };
    let path = Cuts::path_beside(&cluster.folder.path().join("directory.json"));
    cluster.publish(&path, serde_json::to_vec(&cuts).unwrap());
    cluster.wait_for("all others are with a new leader", |_, seen| {
        seen.quorum.leader != leader
            && seen.members.iter().all(|member| member.up == (member.spec.id != leader))
    });
    std::fs::remove_file(path).unwrap();
    cluster.wait_for_sessions();
}

#[test]
fn members_that_are_cut_from_the_leader_alone_have_sessions_while_their_zones_are_needed() {
    let mut cluster = Cluster::new();
    cluster.move_voters(ids(1..=3));
    let leader = cluster.wait_for_sessions().quorum.leader;
    // Each member has a zone of its own, so the leader now reaches two.
    let (apart, others) = (ids([leader.0 % 3 + 1, MEMBERS]), ids(4..MEMBERS));
    cluster.stop(&others);
    let cuts = Cuts { cuts: vec![Partition { from: apart.clone(), to: [leader].into() }], ..Cuts::default() };
    let path = Cuts::path_beside(&cluster.folder.path().join("directory.json"));
    cluster.stop(&apart);
    cluster.publish(&path, serde_json::to_vec(&cuts).unwrap());
    cluster.start(apart.clone());
    cluster.wait_for_sessions();
    cluster.start(others);
    cluster.wait_for("only those that can't reach the leader are down", |_, seen| {
        let is_apart = |member: &MemberId| apart.contains(member) && seen.quorum.leader == leader;
        seen.members.iter().all(|member| member.up != is_apart(&member.spec.id))
    });
    std::fs::remove_file(path).unwrap();
    cluster.move_voters(ids(1..=5));
    cluster.wait_for_sessions();
}

#[test]
fn a_leader_hangs_up_on_a_session_that_brings_nothing() {
    let mut cluster = Cluster::new();
    let leader = cluster.wait_for_sessions().quorum.leader;
    let endpoint = Endpoint::new(CLUSTER, MemberId(MEMBERS), BootId(1), KEY, &KEYRING);
    cluster.runtime.block_on(async {
        let (_, mut stream) =
            endpoint.dial(leader, cluster.directory.members[&leader], Channel::Session).await.unwrap();
        assert!(
            tokio::time::timeout(Duration::from_secs(30), stream.read_to_end(&mut Vec::new())).await.is_ok()
        );
    });
}

/// The leader and its follower are mocks. Only the follower reads what it is sent.
#[tokio::test]
async fn a_member_registers_through_another_if_it_is_greeted_and_never_heard() {
    let (folder, leader, follower) = (tempfile::tempdir().unwrap(), MemberId(1), MemberId(2));
    let mut directory =
        Directory { format: 1, coordinators: [leader, follower].into(), ..Directory::default() };
    let (relayed, mut reports) = tokio::sync::mpsc::unbounded_channel();
    for mock in [leader, follower] {
        let listener = TcpListener::bind(ebb_loopback::any_port()).await.unwrap();
        directory.members.insert(mock, listener.local_addr().unwrap());
        let known =
            Whereabouts { leader: Some((leader, directory.members[&leader])), ..Whereabouts::default() };
        let (endpoint, relayed) = (Endpoint::new(CLUSTER, mock, BootId(1), KEY, &KEYRING), relayed.clone());
        tokio::spawn(async move {
            let mut held = Vec::new();
            while let Ok((stream, _)) = listener.accept().await {
                let Ok((peer, stream)) = endpoint.accept(stream).await else { continue };
                let (mut reader, mut writer) = endpoint.framed(peer.member, stream);
                let _ = match peer.channel {
                    Channel::Direct => Ok(()),
                    Channel::Session if mock == follower => {
                        writer.send(&Greeting::Elsewhere(known.clone())).await
                    }
                    _ => writer.send(&Greeting::Leading { term: 1, known: known.clone() }).await,
                };
                if peer.channel == Channel::SessionRelay
                    && let Ok(report) = reader.next().await
                {
                    relayed.send(report).unwrap();
                }
                held.push(writer);
            }
        });
    }
    let listener = TcpListener::bind(ebb_loopback::any_port()).await.unwrap().into_std().unwrap();
    let launch = launch(folder.path(), MemberId(3), listener.local_addr().unwrap());
    std::fs::write(&launch.directory, serde_json::to_vec(&directory).unwrap()).unwrap();
    tokio::spawn(run_member(launch, listener, Arc::default()));
    let report = tokio::time::timeout(Duration::from_secs(30), reports.recv()).await;
    assert!(matches!(report, Ok(Some(Report::Register(_)))));
}

/// A stand-in for a voter keeps talking to the leader, and takes the leader's bytes as a proxy that drops them would.
#[test]
fn a_coordinator_replaces_a_connection_that_leads_nowhere_though_the_other_direction_works() {
    let mut cluster = Cluster::new();
    let leader = cluster.wait_for_sessions().quorum.leader;
    let voter = MemberId(leader.0 % 5 + 1);
    cluster.stop(&[voter].into());
    let endpoint = Endpoint::new(CLUSTER, voter, BootId(1), KEY, &KEYRING);
    cluster.runtime.block_on(async {
        let listener = TcpListener::bind(ebb_loopback::any_port()).await.unwrap();
        let dialled =
            endpoint.dial(leader, cluster.directory.members[&leader], Channel::AcknowledgedRaft).await;
        let (_, mut writer) = endpoint.framed(leader, dialled.unwrap().1);
        writer.send(&listener.local_addr().unwrap()).await.unwrap();
        let keep_asking = async {
            // Lineage 0, and `WhoAreYou`.
            while writer.send(&[0u8, 2]).await.is_ok() {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        let take_two_connections =
            async {
                let mut held = Vec::new();
                while held.len() < 2 {
                    let accepted = endpoint.accept(listener.accept().await.unwrap().0).await;
                    held.extend(accepted.ok().filter(|(peer, _)| {
                        peer.member == leader && peer.channel == Channel::AcknowledgedRaft
                    }));
                }
            };
        tokio::select! {
            () = keep_asking => panic!("the sound connection was closed"),
            taken = tokio::time::timeout(Duration::from_secs(30), take_two_connections) => taken.unwrap(),
        }
    });
}

#[test]
fn no_member_names_a_leader_once_the_quorum_is_lost() {
    let mut cluster = Cluster::new();
    let leader = cluster.wait_for_sessions().quorum.leader;
    cluster.stop(&ids(1..=5).into_iter().filter(|voter| *voter != leader).take(3).collect());
    let endpoint = Endpoint::new(CLUSTER, OPERATOR, BootId(1), KEY, &KEYRING);
    let names_none = async |member: MemberId| {
        let dialled = endpoint.dial(member, cluster.directory.members[&member], Channel::Admin).await;
        let greeting = FrameReader::new(dialled.unwrap().1).next().await;
        matches!(greeting, Ok(Greeting::Elsewhere(known)) if known.leader.is_none())
    };
    let deadline = Instant::now() + Duration::from_secs(30);
    for &member in cluster.running.keys() {
        while !cluster.runtime.block_on(names_none(member)) {
            assert!(Instant::now() < deadline, "member {member} still names a leader");
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}

#[test]
fn everyone_finds_the_quorum_again_on_new_addresses_with_or_without_high_water_marks() {
    let (mut cluster, all) = (Cluster::new(), ids(1..=MEMBERS));
    for high_water_is_lost in [false, true] {
        cluster.stop(&all);
        if high_water_is_lost {
            cluster.remove("marks", &all);
        }
        cluster.start(all.clone());
        assert_eq!(cluster.wait_for_sessions().quorum.voters, ids(1..=5));
    }
}

#[test]
fn a_request_made_with_dead_addresses_goes_on_with_new_ones() {
    let (mut cluster, all) = (Cluster::new(), ids(1..=MEMBERS));
    let mut admin = AdminClient::new(CLUSTER, KEY, &KEYRING, cluster.directory.clone());
    admin.set_timeout(Duration::from_secs(30));
    cluster.stop(&all);
    cluster.start(all);
    let request = admin.request_following(&AdminRequest::Observe, || Some(cluster.directory.clone()));
    assert!(matches!(cluster.runtime.block_on(request), Ok(AdminReply::Observation(_))));
}

#[test]
fn a_member_that_slept_through_a_move_of_all_five_finds_the_new_set() {
    let mut cluster = Cluster::new();
    cluster.stop(&ids([MEMBERS]));
    cluster.move_voters(ids(6..=10));
    cluster.stop(&ids(1..=5));
    cluster.start(ids([MEMBERS]));
    assert!(ids(6..=10).contains(&cluster.wait_for_sessions().quorum.leader));
}

#[test]
fn a_second_bootstrap_changes_nothing_even_on_an_empty_disk() {
    let (mut cluster, seed) = (Cluster::new(), ids([1]));
    cluster.change(Change::Bootstrap { seed: spec(MemberId(1)) });
    cluster.stop(&seed);
    cluster.remove("volume", &seed);
    cluster.start(seed);
    cluster.wait_for_sessions();
    cluster.change(Change::Bootstrap { seed: spec(MemberId(1)) });
    cluster.move_voters(ids(1..=5));
    cluster.stop(&ids([2, 3]));
    assert_eq!(cluster.wait_for_sessions().members.len(), MEMBERS as usize);
}

#[test]
fn a_quorum_is_restarted_by_force_only_once_it_is_lost() {
    let (mut cluster, lost) = (Cluster::new(), ids(1..=3));
    let refusal = cluster
        .runtime
        .block_on(cluster.admin.force_quorum(MemberId(5), Default::default(), [].into()))
        .unwrap();
    assert!(matches!(refusal, AdminReply::Refused(_)));

    cluster.stop(&ids(1..=MEMBERS));
    cluster.remove("volume", &lost);
    cluster.start(ids(1..=MEMBERS));
    let survivors = Vec::from_iter(cluster.runtime.block_on(cluster.admin.inspect()).into_values().flatten());
    assert_eq!(survivors.iter().map(|survivor| survivor.member).collect::<BTreeSet<_>>(), ids(4..=5));
    let best = survivors.iter().max().unwrap().member;
    let reply = cluster.runtime.block_on(cluster.admin.force_quorum(best, Default::default(), [].into()));
    assert_eq!(reply.unwrap(), AdminReply::Done);
    cluster.move_voters(ids(1..=5));
    cluster.wait_for_sessions();
}

#[test]
fn coordinators_that_were_only_cut_off_give_way_to_a_restarted_quorum_and_keep_their_logs() {
    let (mut cluster, old, rest) = (Cluster::new(), ids(1..=5), ids(6..=MEMBERS));
    let cut = |from: &BTreeSet<_>, to: &BTreeSet<_>| Partition { from: from.clone(), to: to.clone() };
    let outside = ids([0]).union(&rest).copied().collect();
    let cuts = Cuts { cuts: vec![cut(&old, &outside), cut(&outside, &old)], ..Cuts::default() };
    let path = Cuts::path_beside(&cluster.folder.path().join("directory.json"));
    cluster.stop(&rest);
    cluster.publish(&path, serde_json::to_vec(&cuts).unwrap());
    cluster.start(rest);
    let inventory =
        Inventory { members: ids(1..=MEMBERS).into_iter().map(spec).collect(), ..Default::default() };
    let reply = cluster.runtime.block_on(cluster.admin.force_quorum(MemberId(6), inventory, [].into()));
    assert_eq!(reply.unwrap(), AdminReply::Done);
    let lineage = cluster.wait_for("the new quorum answers", |_, _| true).quorum.lineage;

    std::fs::remove_file(path).unwrap();
    assert_eq!(cluster.wait_for_sessions().quorum.voters, ids([6]));
    cluster.wait_for("each old log is set aside", |cluster, _| {
        let kept = |member| format!("volume-{member}/coordinator/log.before-{lineage:016x}");
        old.iter().all(|member| cluster.folder.path().join(kept(member)).exists())
    });

    cluster.stop(&ids(1..=MEMBERS));
    cluster.start(ids([7]));
    let (endpoint, address) =
        (Endpoint::new(CLUSTER, OPERATOR, BootId(1), KEY, &KEYRING), cluster.directory.members[&MemberId(7)]);
    let reply = cluster.runtime.block_on(endpoint.call(MemberId(7), address, &DirectCall::Inspect));
    assert_eq!(reply.unwrap(), DirectReply::Inspected(None, lineage));
}

#[tokio::test]
async fn a_call_that_comes_just_as_an_idle_coordinator_ends_is_answered() {
    let (folder, listener) =
        (tempfile::tempdir().unwrap(), TcpListener::bind(ebb_loopback::any_port()).await.unwrap());
    let (member, address) = (MemberId(1), listener.local_addr().unwrap());
    let (control, _events) =
        ControlPlane::start(&launch(folder.path(), member, address), BootId(1), DiskId(1), &KEYRING);
    let plain = |stream: TcpStream| Stream::new(Socket::plain(stream.into_std().unwrap())).unwrap();
    let connect = async || {
        (plain(TcpStream::connect(address).await.unwrap()), plain(listener.accept().await.unwrap().0))
    };
    let peer = Handshake { member: OPERATOR, boot: BootId(2), channel: Channel::Direct };
    let (near, far) = connect().await;
    let (mut reader, mut writer) =
        Endpoint::new(CLUSTER, OPERATOR, peer.boot, KEY, &KEYRING).framed(member, near);
    writer.send(&DirectCall::Inspect).await.unwrap();

    // These say nothing, and are closed when it ends. So many make that take a while.
    let mut idle = JoinSet::new();
    for _ in 0..200 {
        let (mut near, far) = connect().await;
        control.accept(peer, far);
        idle.spawn(async move { near.read_u8().await });
    }
    idle.join_next().await;
    control.accept(peer, far);
    assert_eq!(reader.next::<DirectReply>().await.unwrap(), DirectReply::Inspected(None, 0));
}

#[test]
fn a_wrong_key_or_cluster_finds_no_leader() {
    let cluster = Cluster::new();
    for (id, key) in [(CLUSTER, "another key"), (ClusterId(8), KEY)] {
        let mut admin = AdminClient::new(id, key, &KEYRING, cluster.directory.clone());
        admin.set_timeout(Duration::from_millis(500));
        let reply = cluster.runtime.block_on(admin.request(&AdminRequest::Observe));
        assert!(matches!(reply, Err(AdminError::NoLeader(_))));
        assert!(cluster.runtime.block_on(admin.inspect()).is_empty());
    }
}
