//! What a gateway's token and files open, tried with all that the gateway has.

use std::fs;
use std::net::SocketAddr;
use std::time::Duration;

use ebb_api::{Client, ErrorKind, Filter, Permit};
use ebb_check::{Connection, Value};
use ebb_gateway::server::view::{News, Question, ViewChanges};
use ebb_gateway::wire::{Answer, CopyId, Forward, Verdict};
use ebb_net::{Channel, Endpoint, FrameReader, FrameWriter, GATEWAY, NetError, OPERATOR, Stream};
use ebb_protocol::guests::TokenId;
use ebb_protocol::launch::MemberLaunch;
use ebb_protocol::operation::{Lifetime, Operation, Serials, Session, Stamp, Turn};
use ebb_protocol::users::Verifier;
use ebb_protocol::{BootId, MemberId};
use ebb_resp::Request;
use ebb_tls::Keyring;

use super::{Machine, call};
use crate::support::{Ebb, PATIENCE, eventually, gateways, log_in_as_proxy, shard_of, text};

/// A program that has a gateway's files, and none of its scruples.
struct Holder {
    permit: Permit,
    keyring: Keyring,
}

type Member = (MemberId, SocketAddr);

impl Holder {
    fn of(machine: &Machine) -> Holder {
        let folder = machine.file(&format!("gateways/db-{}", machine.address));
        let saved: serde_json::Value =
            serde_json::from_slice(&fs::read(folder.join("permit.json")).unwrap()).unwrap();
        let permit = serde_json::from_value(saved["permit"].clone()).unwrap();
        Holder { permit, keyring: Keyring::open(&folder, &folder).unwrap() }
    }

    fn posing_as(&self, who: MemberId, token: Option<TokenId>) -> Endpoint {
        Endpoint::new(self.permit.cluster, who, BootId(1), &self.permit.key, &self.keyring).as_guest(token)
    }

    async fn open(&self, (member, address): Member, channel: Channel) -> Result<Link, NetError> {
        let endpoint = self.posing_as(GATEWAY, Some(self.permit.token));
        let (reader, writer) = endpoint.framed(member, endpoint.dial(member, address, channel).await?.1);
        Ok(Link { reader, writer, last: None })
    }
}

struct Link {
    reader: FrameReader<Stream>,
    writer: FrameWriter<Stream>,
    last: Option<Answer>,
}

impl Link {
    /// As request 1 of session 1, until it gets a lasting answer.
    async fn set(&mut self, key: &str, value: &str) -> Result<Verdict, NetError> {
        for copy in 1.. {
            let request = Request::set(key.to_owned().into(), value.to_owned().into());
            let (sent, serials) =
                self.last.as_ref().map_or_else(Default::default, |it| (it.clock, it.serials));
            let (lifetime, serials) =
                (Lifetime { sent, expires: sent + PATIENCE }, Serials { arrived: 0, ..serials });
            let turn = Turn { number: 1, oldest_open: 1, lifetime, serials, ..Turn::default() };
            let stamp = Stamp {
                slot: request.slot(),
                session: Session { generation: 1, id: 1 },
                after: 0,
                turn: Some(turn),
            };
            let id = CopyId { request: 1, copy };
            self.writer
                .send(&Forward { id, stamp, age_micros: 0, sent: None, operation: Some(request) })
                .await?;
            match &self.last.insert(self.reader.next().await?).verdict {
                Verdict::Late | Verdict::Early | Verdict::Unavailable(_) => {
                    tokio::time::sleep(Duration::from_millis(10)).await
                }
                verdict => return Ok(verdict.clone()),
            }
        }
        unreachable!("copies don't run out")
    }
}

fn primary_of(ebb: &Ebb, key: &str) -> Member {
    let name = shard_of(&ebb.list("shards db"), key)["primary"].clone();
    (
        ebb_api::split_member_name(text(&name)).unwrap().1,
        text(&ebb.pod(text(&name))["address"]).parse().unwrap(),
    )
}

#[tokio::test]
async fn members_enforce_a_tokens_rights_and_its_revocation_and_keep_its_dedup_records_apart() {
    let ebb = Ebb::with_three_members(4);
    let (url, readers_url) = (ebb.endpoint("db"), ebb.ok("user add db reports --read-only"));
    let mut machines = [("one", "default"), ("other", "default"), ("reader", "reports")]
        .map(|(token, users)| Machine::serving(&ebb, token, users));
    let ([one, other, reader], primary) = (machines.each_ref().map(Holder::of), primary_of(&ebb, "k"));
    let mut direct = log_in_as_proxy(&url);
    let mut links = Vec::new();
    // All three claim the same session and number.
    for (holder, value, stored) in
        [(&one, "1", "1"), (&one, "repeat", "1"), (&other, "2", "2"), (&reader, "3", "2")]
    {
        let mut link = holder.open(primary, Channel::Gateway).await.unwrap();
        let Verdict::Done(reply) = link.set("k", value).await.unwrap() else { panic!("{:?}", link.last) };
        assert_eq!(reply.starts_with(b"-NOPERM"), value == "3");
        assert_eq!(call(&mut direct, "GET k"), Value::Bulk(stored.into()));
        links.push(link);
    }
    assert_eq!(
        call(&mut machines[2].log_in("reports", &readers_url).unwrap(), "GET k"),
        Value::Bulk("2".into())
    );
    assert!(links[1].set(&format!("{{k}}{}", "x".repeat(20_000)), "1").await.is_err(), "a key has a limit");

    ebb.ok("token revoke one");
    assert!(links[0].set("k", "4").await.is_err() && one.open(primary, Channel::Map).await.is_err());
    assert_eq!(eventually("it to end", || machines[0].process().try_wait().unwrap()).code(), Some(3));
    assert!(machines[0].log().contains("the token one was revoked"));
    ebb.ok("token create one --role gateway --cluster db --user default");
    assert!(one.open(primary, Channel::Gateway).await.is_err(), "its name is another token's now");
    assert!(links[2].set("k", "2").await.is_ok());

    let mut connection = machines[2].log_in("reports", &readers_url).unwrap();
    ebb.ok("user remove db reports");
    assert!(connection.call(&["PING"]).is_err());
    let new_url = ebb.ok("user add db reports");
    assert!(
        machines[2].log_in("reports", &new_url).is_none()
            && reader.open(primary, Channel::Gateway).await.is_err()
    );
}

#[tokio::test]
async fn members_end_a_token_on_time_without_the_orchestrator() {
    let ebb = Ebb::with_three_members(4);
    let (primary, machine) = (primary_of(&ebb, "k"), Machine::serving(&ebb, "brief --ttl 20s", "default"));
    let holder = Holder::of(&machine);
    let mut link = holder.open(primary, Channel::Gateway).await.unwrap();
    ebb.ok("chaos kill orchestrator");
    assert!(tokio::time::timeout(PATIENCE, link.reader.next::<Answer>()).await.unwrap().is_err());
    assert!(holder.open(primary, Channel::Gateway).await.is_err());
}

#[tokio::test]
async fn a_gateway_has_no_other_secret_and_passes_for_nobody_at_any_port() {
    let ebb = Ebb::with_three_members(4);
    let (url, own_url) = (ebb.endpoint("db"), ebb.ok("user add db app"));
    let (machine, other) = (Machine::serving(&ebb, "app", "app"), Machine::serving(&ebb, "other", "default"));
    assert!(machine.log_in("app", &own_url).is_some());
    assert!(["default", "proxy"].iter().all(|user| machine.log_in(user, &url).is_none()));

    let (holder, member @ (id, address)) = (Holder::of(&machine), primary_of(&ebb, "k"));
    let line = fs::read_to_string(format!("/proc/{}/cmdline", ebb.member_pods()[0]["pid"])).unwrap();
    let launch: MemberLaunch =
        serde_json::from_slice(&fs::read(line.split('\0').nth(3).unwrap()).unwrap()).unwrap();
    let password = ebb_check::Endpoint::parse(&url).unwrap().password;
    for file in fs::read_dir(machine.file(&format!("gateways/db-{}", machine.address))).unwrap() {
        let saved = fs::read_to_string(file.unwrap().path()).unwrap_or_default();
        for secret in
            [&launch.peer_key, &password, Verifier::of(&password).as_str(), &Holder::of(&other).permit.key]
        {
            assert!(!saved.contains(secret));
        }
    }

    // At a member's port, by every channel, under every name, and by either handshake.
    let (own, others) = (Some(holder.permit.token), Some(Holder::of(&other).permit.token));
    let channels =
        Vec::from_iter((0..).map_while(|number: u8| postcard::from_bytes::<Channel>(&[number]).ok()));
    assert!(channels.contains(&Channel::AcknowledgedRaft));
    for channel in channels {
        for (who, token) in [GATEWAY, OPERATOR, MemberId(id.0 % 3 + 1)]
            .into_iter()
            .flat_map(|who| [(who, own), (who, others), (who, None)])
        {
            let is_allowed =
                (who, token) == (GATEWAY, own) && matches!(channel, Channel::Gateway | Channel::Map);
            let dialled = holder.posing_as(who, token).dial(id, address, channel).await;
            assert_eq!(dialled.is_ok(), is_allowed, "{channel:?} as {who} with {token:?}");
        }
    }
    let address_of_a_host =
        ebb_protocol::map::GatewayAddress { main: machine.address, has_side_ports: false };
    let check_in =
        Question::CheckIn { address: address_of_a_host, metrics: Default::default(), is_leaving: false };
    for question in [check_in, Question::Unreachable([id].into())] {
        let mut link = holder.open(member, Channel::Map).await.unwrap();
        link.writer.send(&Question::Map).await.unwrap();
        link.reader.next::<News<ViewChanges>>().await.unwrap();
        link.writer.send(&question).await.unwrap();
        assert!(link.reader.next_length().await.is_err(), "{question:?}");
    }

    // At the ports for clients, where gateways deliver their letters.
    let as_a_gateway = Verifier::of(format!("login 1 {}", holder.permit.key));
    for port in gateways(&url).into_iter().chain([
        address,
        ebb_check::Endpoint::parse(&url).unwrap().address,
        other.address,
    ]) {
        let reply =
            Connection::open(port, PATIENCE).unwrap().call(&["AUTH", "gateway", as_a_gateway.as_str()]);
        assert!(format!("{reply:?}").contains("WRONGPASS"), "{reply:?}");
        if let Ok(mut stream) = holder.posing_as(GATEWAY, None).dial_gateway(port).await {
            let _ = tokio::io::AsyncWriteExt::write_all(&mut stream, b"PING\r\n").await;
            assert!(
                tokio::io::AsyncReadExt::read_u8(&mut stream).await.is_err(),
                "its certificate is refused"
            );
        }
    }

    // At the orchestrator, with its token and with its certificate.
    let client = Client::for_url(&machine.orchestrator, &machine.file("token")).unwrap();
    let (_, application) = ebb_tls::Key::generate(machine.address.ip());
    let report = ebb_api::GatewayReport {
        from: ebb_api::GatewayName::Local("other@machine".into()),
        clusters: Default::default(),
        traffic: Default::default(),
        users: Default::default(),
        closed: Default::default(),
        certificate_problem: None,
        process: None,
        metrics_address: None,
    };
    let revoke = ebb_api::Command::Token(ebb_api::TokenCommand::Revoke { name: "other".into() });
    let mut refusals = vec![
        client.endpoint("db").await.err(),
        client.status("db").await.err(),
        client.clients("db").await.err(),
        client.begin_export("db", None).await.err(),
        client.enrol("new", application.clone()).await.err(),
        client.renew("a-1", application).await.err(),
        client.shared_identity().await.err(),
        client.ui_link().await.err(),
        client.report_gateway(report).await.err(),
        client.command(revoke, false).await.err(),
    ];
    for filter in [Filter::All, Filter::Endpoints, Filter::Upgrade, Filter::Host("a-1".into())] {
        refusals.push(client.watch(filter).refresh().await.err());
    }
    assert!(
        refusals.iter().all(|it| it.as_ref().is_some_and(|it| it.kind == ErrorKind::Refused)),
        "{refusals:?}"
    );
    let certified =
        Client::for_url_with(&machine.orchestrator, ebb_api::Login::Identity(holder.keyring), None);
    assert!(certified.unwrap().ping().await.is_err());
}
