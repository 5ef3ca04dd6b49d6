//! One event loop's part in an inquiry about a cluster's clients, and the notes from which it answers.

use std::time::SystemTime;

use bytes::Bytes;
use ebb_protocol::metrics::RequestTimes;
use ebb_protocol::operation::Operation;
use ebb_protocol::slots::hash_tag;
use ebb_protocol::traffic::{
    ClientInfo, Findings, Grouping, Inquiry, LONG_WAIT, Placement, SlowRequest, Traffic, escaped, shown_name,
};
use ebb_protocol::users::Users;
use ebb_protocol::{ShardId, Time};
use ebb_resp::Request;

use super::EventLoop;
use super::dismissals::KILLED;
use crate::forward::{ClientId, Reply};
use crate::server::ServiceId;
use crate::server::client::Client;
use crate::server::inquiries::Asker;
use crate::server::slot_map::SlotMap;
use crate::traffic::{Recorder, Sample, Slowest};

impl EventLoop {
    pub(super) fn inquire(&mut self, id: ServiceId, inquiry: &Inquiry) -> Findings {
        let (now, service) = (self.sockets.now, self.services.get_mut(&id).expect("it had the event"));
        let (recorder, map) = (&mut service.recorder, &service.map);
        let mut findings = Findings { top_span: recorder.top.forget_old(now), ..Findings::default() };
        let placement = |client: &Client| {
            let (choice, rate) = (map.next_map(client.source), service.contacts.rates.of(client.source));
            client.follows_maps().then(|| Placement {
                belongs_at: choice.gateway,
                standby: choice.standby,
                served_at: rate.map(|_| service.contacts.address),
                requests_per_second: rate.unwrap_or(0),
            })
        };
        let primary = |shard: ShardId| map.primary(*map.sharding().slots(shard).start());
        let list = |is_chosen: &dyn Fn(&Client) -> bool| {
            let chosen = self.sockets.clients.iter().filter(|(_, client)| is_chosen(client));
            chosen
                .filter_map(|(_, client)| describe(client, &service.users, placement(client), now))
                .collect()
        };
        match inquiry {
            Inquiry::Traffic => {
                service.forwarder.set_time(now);
                findings.traffic = Traffic {
                    commands: recorder.commands(),
                    overloaded_by_reads: service.forwarder.overloaded_members(false),
                    overloaded_by_writes: service.forwarder.overloaded_members(true),
                    waiting: service.forwarder.count_older_than(LONG_WAIT),
                }
            }
            Inquiry::Top(grouping) => {
                findings.top = match grouping {
                    Grouping::Member => {
                        recorder.top.count_shards(|shard| Some(primary(shard)?.0.to_string()))
                    }
                    Grouping::Shard => recorder.top.count_shards(|shard| Some(shard.0.to_string())),
                    Grouping::Key => recorder.top.count_samples(|sample| sample.key.clone()),
                    Grouping::Tag => recorder.top.count_samples(|sample| {
                        let primary = map.primary(sample.slot).map_or("-".into(), |it| it.0.to_string());
                        Some(format!("{primary} {}", sample.tag.as_ref().or(sample.key.as_ref())?))
                    }),
                    Grouping::Client => recorder.top.count_samples(|sample| Some(sample.client.clone())),
                }
            }
            Inquiry::Clients => findings.clients = list(&|client| client.service == id),
            Inquiry::Kill(numbers) => {
                let is_chosen = |client: &Client| {
                    client.service == id && numbers.contains(&client.connection.session().id())
                };
                findings.clients = list(&is_chosen);
                self.dismiss_clients(is_chosen, KILLED);
            }
            Inquiry::Slowlog => findings.slowlog = recorder.slowest.list(now),
            Inquiry::ResetSlowlog => recorder.slowest = Slowest::default(),
        }
        findings
    }

    pub(super) fn answer_asker(&mut self, Asker { key, number, tag }: Asker, reply: Bytes, is_last: bool) {
        if let Some(client) =
            self.sockets.clients.get_mut(key).filter(|it| it.connection.session().id() == number)
        {
            if is_last {
                client.connection.end();
            }
            self.sockets.reply(key as ClientId, tag, reply);
        }
    }
}

/// `None` once its connection has broken.
fn describe(
    Client { connection, charge, .. }: &Client,
    users: &Users,
    placement: Option<Placement>,
    now: Time,
) -> Option<ClientInfo> {
    let session = connection.session();
    Some(ClientInfo {
        number: session.id(),
        address: connection.socket.peer_addr().ok()?,
        gateway: connection.socket.local_addr().ok()?,
        user: session.user().into(),
        old_password: session.login().is_some_and(|login| login.has_old_password(users)),
        name: session.name().map(shown_name),
        library: session.library().filter(|name| !name.is_empty()).map(shown_name),
        resp: if session.speaks_resp3() { 3 } else { 2 },
        age_seconds: now.saturating_sub(connection.opened).as_secs(),
        idle_seconds: now.saturating_sub(connection.last_heard()).as_secs(),
        last_command: session.last_command().map(Into::into),
        open_requests: charge.requests as u64,
        unread_bytes: connection.replies.unread().sendable as u64,
        buffered_bytes: (charge.total - charge.under_way) as u64,
        placement,
    })
}

pub(super) fn record(
    (recorder, map): (&mut Recorder, &SlotMap),
    (client, request): (&Client, &Request),
    (reply, times): (&Reply, RequestTimes),
    now: Time,
) {
    let key = || request.first_key().map(|key| escaped(key));
    let address = || {
        client.connection.socket.peer_addr().map_or_else(|_| client.source.to_string(), |it| it.to_string())
    };
    let sample = || {
        let tag =
            request.first_key().and_then(|key| hash_tag(key)).map(|tag| format!("{{{}}}", escaped(tag)));
        Sample { key: key(), tag, slot: request.slot(), client: address() }
    };
    recorder.top.note(map.sharding().shard_of(request.slot()), now, sample);
    if matches!(reply, Reply::Overloaded) {
        return;
    }
    let took = times.total();
    recorder.note_command(request.name(), took);
    recorder.slowest.note(took, now, || SlowRequest {
        unix_micros: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64,
        command: request.name().to_uppercase(),
        key: key(),
        client: address(),
        client_name: client.connection.session().name().map(shown_name),
        primary: map.primary(request.slot()),
        is_served: matches!(reply, Reply::Done(_)),
        times,
    });
}
