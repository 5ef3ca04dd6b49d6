//! The links to members, and what the forwarders send over them.

use bytes::Bytes;
use ebb_protocol::MemberId;
use ebb_protocol::metrics::{GatewayMetrics, RequestTimes};
use rustc_hash::FxHashMap;

use super::inquiries::record;
use super::sockets::Sockets;
use super::{EventLoop, LINK, token};
use crate::connection::ALLOWANCE;
use crate::forward::{ClientId, Forwarder, LongReply, REPLY_DROPPED, Reply, Shell, Tag};
use crate::server::ServiceId;
use crate::server::answers::{LONG_FRAME_BYTES, Receiver};
use crate::server::carried::Carried;
use crate::server::contacts::{Connection, Contacts};
use crate::server::detours;
use crate::server::link::Link;
use crate::server::loops::LoopId;
use crate::server::service::{self, Service};
use crate::server::slot_map::SlotMap;
use crate::traffic::Recorder;
use crate::wire::{Answer, CopyId, Forward};

impl EventLoop {
    pub(super) fn add_link(&mut self, id: ServiceId, member: MemberId, connection: Connection) {
        let (now, Some(service)) = (self.sockets.now, self.services.get_mut(&id)) else { return };
        let link = Link::new(connection, id, member, now);
        if link.register(self.poll.registry(), token(LINK, self.sockets.links.vacant_key())).is_err() {
            return service.feed(now).link_closed(member);
        }
        service.links.insert(member, self.sockets.links.insert(link));
        service.feed(now).link_opened(member);
        self.redial_stray_links(id);
    }

    /// Two processes can answer as one member after a take-over, and only the one in the map serves. A link to
    /// another address stays until that one answers, since the map may be stale.
    pub(super) fn redial_stray_links(&mut self, id: ServiceId) {
        let Some(service) = self.services.get_mut(&id) else { return };
        for (&member, &key) in &service.links {
            if let Some(address) = service.map.better_address(member, self.sockets.links[key].address)
                && service.redialling.insert(member)
            {
                service.contacts.reopen_link(self.id, member, address);
            }
        }
    }

    /// Returns whether it has more.
    pub(super) fn read_link(&mut self, key: usize, most_bytes: usize) -> bool {
        let Some(link) = self.sockets.links.get_mut(key).filter(|link| link.is_readable) else {
            return false;
        };
        let service = self.services.get_mut(&link.service).expect("a service outlives its links");
        if link.end_wait(self.sockets.now) >= detours::LATE && !service.map.is_local(link.member) {
            service.contacts.note_late_answer(link.member, service.map.address(link.member));
        }
        let (member, forwarder) = (link.member, service.feed(self.sockets.now));
        forwarder.set_unread_limit(self.sockets.budget.unread_limit());
        if let Ok(count) = link.read(&mut self.scratch[..most_bytes], &mut Inlet { member, forwarder }) {
            if count > 0 {
                forwarder.link_heard(member);
            }
            return link.is_readable;
        }
        self.close_link(key);
        false
    }

    pub(super) fn write_link(&mut self, key: usize) {
        let Some(link) = self.sockets.links.get_mut(key) else { return };
        if link.write(self.poll.registry(), token(LINK, key)).is_err() {
            return self.close_link(key);
        }
        let charge = link.current_charge();
        self.sockets.budget.recharge(link.service, std::mem::replace(&mut link.charge, charge), charge);
    }

    pub(super) fn close_link(&mut self, key: usize) {
        let link = self.sockets.remove_link(key);
        let service = self.services.get_mut(&link.service).expect("a service outlives its links");
        service.links.remove(&link.member);
        service.feed(self.sockets.now).link_closed(link.member);
    }

    pub(super) fn flush_forwarder(&mut self, id: ServiceId) {
        self.read_clock();
        let now = self.sockets.now;
        if let Some(service) =
            self.services.get_mut(&id).filter(|service| service.due.is_some_and(|due| due <= now))
        {
            let Service { contacts, map, forwarder, links, metrics, recorder, due, .. } = service;
            forwarder.set_time(now);
            *due = forwarder.flush(&mut Outlet {
                in_loop: self.id,
                contacts,
                map,
                links,
                metrics,
                recorder,
                sockets: &mut self.sockets,
            });
            service.publish_metrics();
        }
    }
}

/// Brings one member's answers to a forwarder.
struct Inlet<'a> {
    member: MemberId,
    forwarder: &'a mut Forwarder<Carried>,
}

impl Receiver for Inlet<'_> {
    fn announce(&mut self, id: CopyId, is_preview: bool, bytes: usize) -> LongReply {
        self.forwarder.announce(id, is_preview, bytes)
    }

    fn receive(&mut self, answer: Answer, long: Option<LongReply>) {
        self.forwarder.receive_long(self.member, answer, long);
    }
}

/// Carries out what one service's forwarder decides.
struct Outlet<'a> {
    in_loop: LoopId,
    contacts: &'a std::sync::Arc<Contacts>,
    map: &'a SlotMap,
    links: &'a mut FxHashMap<MemberId, usize>,
    metrics: &'a mut GatewayMetrics,
    recorder: &'a mut Recorder,
    sockets: &'a mut Sockets,
}

impl Shell<Carried> for Outlet<'_> {
    fn primary(&self, slot: u16) -> Option<MemberId> {
        self.map.primary(slot)
    }

    fn dial(&mut self, member: MemberId) {
        self.contacts.open_link(self.in_loop, member, self.map.address(member));
    }

    fn hang_up(&mut self, member: MemberId) {
        self.links.remove(&member).map(|key| self.sockets.remove_link(key));
        self.contacts.note_silence(member);
    }

    fn send(&mut self, member: MemberId, forward: &Forward<&Carried>) {
        let key = self.links[&member];
        self.metrics.sent_away += u64::from(!self.map.is_local(member));
        if self.sockets.links[key].push(forward, self.sockets.now) {
            self.sockets.unsent_links.push(key);
        }
    }

    fn note_finished(&mut self, client: ClientId, request: &Carried, reply: &Reply, times: RequestTimes) {
        let asker = &self.sockets.clients[client as usize];
        record((self.recorder, self.map), (asker, request), (reply, times), self.sockets.now);
    }

    fn reply(&mut self, client: ClientId, tag: Tag, reply: Reply) {
        let asker = &mut self.sockets.clients[client as usize];
        if matches!(reply, Reply::Dropped(_) | Reply::Overloaded | Reply::Uncertain) {
            asker.connection.note_given_up();
        }
        if matches!(reply, Reply::Moved { .. }) {
            self.contacts.sightings.note_named(self.map.redirect_for(asker.source));
        }
        let mut reply = service::encode(reply, asker.source, self.map, self.metrics);
        // A longer one has room reserved.
        if (ALLOWANCE + 1..LONG_FRAME_BYTES).contains(&reply.len())
            && self.sockets.budget.reply_room().free() == 0
            && asker.connection.replies.may_drop(tag)
        {
            reply = Bytes::from_static(REPLY_DROPPED);
        }
        // The parts of an `MGET` are copied into one reply. The room is held until that is charged.
        let copied_bytes = asker.connection.replies.bytes_to_join(tag, reply.len());
        let room =
            (copied_bytes > ALLOWANCE).then(|| self.sockets.budget.reply_room().try_reserve(copied_bytes));
        if matches!(room, Some(None)) {
            reply = Bytes::from_static(REPLY_DROPPED);
        }
        self.metrics.uncertain += u64::from(reply == REPLY_DROPPED);
        self.sockets.reply(client, tag, reply);
    }
}
