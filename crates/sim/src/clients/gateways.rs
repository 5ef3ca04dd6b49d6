//! Gateways: the shipped forwarding core, and stand-ins for its links and its copy of the map.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use ebb_gateway::forward::{ClientId, Forwarder, Reply, Shell, Tag};
use ebb_gateway::wire::{Answer, Forward};
use ebb_member::core::LinkId;
use ebb_protocol::guests::TokenId;
use ebb_protocol::operation::Session;
use ebb_protocol::{BootId, MemberId, ShardId, Time};
use rand::Rng;
use tracing::{debug, trace};

use crate::clients::Access;
use crate::environment::{HostId, Site};
use crate::member::{Input, LinkInput};
use crate::verdict::require;
use crate::world::{Event, World};

pub type GatewayId = u64;

#[derive(Debug)]
pub enum GatewayInput {
    Wake(Time),
    Dialled(MemberId),
    /// `None` closes the link.
    Answer(LinkId, Option<Answer>),
}

pub struct Gateway {
    pub host: HostId,
    pub core: Forwarder<Access>,
    /// The primary of each shard.
    pub routes: Routes,
    pub links: BTreeMap<MemberId, LinkId>,
    wake_at: Option<Time>,
}

#[derive(Clone, Copy)]
pub struct Link {
    gateway: GatewayId,
    member: (MemberId, BootId),
    /// Where the gateway is. Nothing cuts it off from a member on its own host.
    site: Site,
}

#[derive(Default)]
pub struct Gateways {
    pub running: BTreeMap<GatewayId, Gateway>,
    pub of_host: BTreeMap<HostId, GatewayId>,
    links: BTreeMap<LinkId, Link>,
    /// Each copy of a request holds a clone, until it is answered or lost.
    copies: Rc<()>,
    /// The replies that members have previewed, by their digests.
    pub previews: BTreeMap<u64, bytes::Bytes>,
    /// Those that have only a token, whatever their ids.
    pub crowd: BTreeSet<GatewayId>,
}

impl Gateways {
    /// That of a link's gateway, if that is a guest. One in four is.
    pub fn token_on(&self, link: LinkId) -> Option<TokenId> {
        let gateway = self.links[&link].gateway;
        (gateway.is_multiple_of(4) || self.crowd.contains(&gateway)).then_some(TokenId(gateway % 3))
    }

    pub fn have_copies_under_way(&self) -> bool {
        Rc::strong_count(&self.copies) > 1
    }
}

#[derive(Default, PartialEq)]
pub struct Routes {
    sharding: ebb_protocol::sharding::Sharding,
    primaries: Vec<Option<MemberId>>,
}

impl Routes {
    pub fn primary(&self, slot: u16) -> Option<MemberId> {
        self.primaries[usize::from(self.sharding.shard_of(slot)?.0)]
    }
}

enum Action {
    Dial(MemberId),
    HangUp(MemberId),
    Send(MemberId, Forward<Access>),
    Reply(ClientId, Tag, Reply),
}

struct Recorder<'a> {
    routes: &'a Routes,
    actions: Vec<Action>,
}

impl Shell<Access> for Recorder<'_> {
    fn primary(&self, slot: u16) -> Option<MemberId> {
        self.routes.primary(slot)
    }

    fn dial(&mut self, member: MemberId) {
        self.actions.push(Action::Dial(member));
    }

    fn hang_up(&mut self, member: MemberId) {
        self.actions.push(Action::HangUp(member));
    }

    fn send(
        &mut self,
        member: MemberId,
        &Forward { id, stamp, age_micros, sent, operation }: &Forward<&Access>,
    ) {
        self.actions.push(Action::Send(
            member,
            Forward { id, stamp, age_micros, sent, operation: operation.cloned() },
        ));
    }

    fn reply(&mut self, client: ClientId, tag: Tag, reply: Reply) {
        self.actions.push(Action::Reply(client, tag, reply));
    }
}

impl World {
    pub fn start_gateway(&mut self, host: HostId) -> GatewayId {
        let id = self.env.new_id();
        let session = Session { generation: self.env.now.as_millis() as u64, id: self.env.random.random() };
        let (core, routes) = (Forwarder::new(session), Routes::default());
        self.gateways
            .running
            .insert(id, Gateway { host, core, routes, links: BTreeMap::new(), wake_at: None });
        id
    }

    pub fn gateway_of(&mut self, host: HostId) -> GatewayId {
        let id = self.gateways.of_host.get(&host).copied().unwrap_or_else(|| self.start_gateway(host));
        self.gateways.of_host.insert(host, id);
        id
    }

    /// What it has sent still arrives.
    pub fn stop_gateway(&mut self, id: GatewayId) {
        let Some(gateway) = self.gateways.running.remove(&id) else { return };
        self.gateways.of_host.retain(|_, current| *current != id);
        gateway.links.into_values().for_each(|link| self.send_on(link, LinkInput::Closed));
        self.lose_connections_to(id);
    }

    /// The gateway, ready for a call that [`Self::flush_gateway`] is to follow.
    pub fn gateway(&mut self, id: GatewayId) -> Option<&mut Gateway> {
        let gateway = self.gateways.running.get_mut(&id)?;
        gateway.core.set_time(self.env.now);
        Some(gateway)
    }

    pub fn deliver_to_gateway(&mut self, id: GatewayId, input: GatewayInput) {
        let Some(gateway) = self.gateway(id) else { return };
        match input {
            GatewayInput::Wake(at) if gateway.wake_at == Some(at) => {
                gateway.wake_at = None;
                self.read_map(id);
                self.reset_old_links(id);
            }
            GatewayInput::Wake(_) => return,
            GatewayInput::Dialled(member) => self.finish_dial(id, member),
            GatewayInput::Answer(link, answer) => {
                let Some((&member, _)) = gateway.links.iter().find(|(_, it)| **it == link) else { return };
                trace!("from {member}: {answer:?}");
                match answer {
                    Some(answer) => gateway.core.receive(member, answer),
                    None => self.break_link(id, member),
                }
            }
        }
        self.flush_gateway(id);
    }

    /// Takes the word of any member on its host that believes it leads, and otherwise some member's map.
    pub fn read_map(&mut self, id: GatewayId) {
        let host = self.gateways.running[&id].host;
        let awake = || self.members.values().filter_map(|member| Some((member.host, member.awake()?)));
        let local = || awake().filter(|(at, _)| *at == host).map(|(_, process)| process);
        let has_map = awake().map(|(_, it)| it).filter(|it| it.node.routing().sharding().count() > 0);
        let Some(source) = self.env.pick(has_map) else { return };
        let route = |shard| {
            let believer = local().find(|process| process.node.may_serve(shard)).map(|process| process.id.0);
            believer.or_else(|| Some(source.node.routing().primary(shard)?.id))
        };
        let sharding = source.node.routing().sharding();
        let routes =
            Routes { sharding, primaries: (0..sharding.count() as u16).map(ShardId).map(route).collect() };
        let gateway = self.gateway(id).expect("it runs");
        if gateway.routes != routes {
            gateway.routes = routes;
            gateway.core.routes_changed();
        }
    }

    /// A machine that lost power resets its old connections once it is back.
    fn reset_old_links(&mut self, id: GatewayId) {
        for link in self.gateways.running[&id].links.clone().into_values() {
            let (member, boot) = self.gateways.links[&link].member;
            if self.process(member).is_some_and(|process| process.id.1 != boot) {
                self.break_link(id, member);
            }
        }
    }

    fn finish_dial(&mut self, id: GatewayId, member: MemberId) {
        let host = self.gateways.running[&id].host;
        let site = if self.env.hosts[&member] == host { Site::Member(member) } else { Site::Agent(host) };
        let process = self.members.get(&member).and_then(|member| member.awake());
        let reached = process.map(|it| it.id).filter(|_| self.env.connects(site, Site::Member(member)));
        let link = self.env.new_id();
        self.gateways.links.extend(reached.map(|member| (link, Link { gateway: id, member, site })));
        let gateway = self.gateway(id).expect("it runs");
        if reached.is_none() {
            return gateway.core.link_closed(member);
        }
        gateway.links.insert(member, link);
        gateway.core.link_opened(member);
    }

    /// As the gateway sees it. What it has sent still arrives.
    pub fn break_link(&mut self, id: GatewayId, member: MemberId) {
        let gateway = self.gateway(id).expect("it runs");
        if let Some(link) = gateway.links.remove(&member) {
            debug!("gateway {id} loses its link to member {member}");
            gateway.core.link_closed(member);
            self.send_on(link, LinkInput::Closed);
        }
    }

    pub fn flush_gateway(&mut self, id: GatewayId) {
        let now = self.env.now;
        let Some(gateway) = self.gateway(id) else { return };
        let mut recorder = Recorder { routes: &gateway.routes, actions: Vec::new() };
        let (due, actions) = (gateway.core.flush(&mut recorder), recorder.actions);
        if let Some(due) = due.filter(|due| gateway.wake_at.is_none_or(|at| *due < at)) {
            gateway.wake_at = Some(due);
            self.env.after(due.saturating_sub(now), Event::Gateway(id, GatewayInput::Wake(due)));
        }
        for action in actions {
            let Some(gateway) = self.gateways.running.get_mut(&id) else { return };
            match action {
                Action::Dial(member) => {
                    let length = self.env.latency();
                    self.env.after(length, Event::Gateway(id, GatewayInput::Dialled(member)));
                }
                Action::HangUp(member) => {
                    let link = gateway.links.remove(&member).expect("only a link that is up is closed");
                    self.send_on(link, LinkInput::Closed);
                }
                Action::Send(member, forward) => {
                    let link = gateway.links[&member];
                    trace!("gateway {id} sends member {member} {forward:?}");
                    self.send_on(link, LinkInput::Request(Box::new(forward), self.gateways.copies.clone()));
                }
                Action::Reply(client, tag, reply) => {
                    let may_fail = !self.gateways.crowd.contains(&id);
                    require!(
                        Convergence,
                        may_fail || matches!(reply, Reply::Done(_)),
                        "one of a crowd got {reply:?}"
                    );
                    if reply == Reply::Uncertain {
                        self.checks.history.note_given_up(tag, self.checks.logs.has_run(tag));
                    }
                    self.take_reply(client, tag, reply);
                }
            }
        }
    }

    fn send_on(&mut self, link: LinkId, input: LinkInput) {
        let Link { member: (member, boot), site, .. } = self.gateways.links[&link];
        let event = Event::Member(member, Some(boot), Input::Gateway(link, input));
        self.env.send_in_order(site, Site::Member(member), (link, true), event);
    }

    /// From the member's end. `None` closes the link.
    pub fn answer_on(&mut self, link: LinkId, answer: Option<Answer>) {
        let Link { gateway, member: (member, _), site } = self.gateways.links[&link];
        let event = Event::Gateway(gateway, GatewayInput::Answer(link, answer));
        self.env.send_in_order(Site::Member(member), site, (link, false), event);
    }

    pub fn close_links_to(&mut self, member: MemberId) {
        let links = self.gateways.running.values().filter_map(|gateway| gateway.links.get(&member).copied());
        Vec::from_iter(links).into_iter().for_each(|link| self.answer_on(link, None));
    }
}
