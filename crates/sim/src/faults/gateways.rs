//! What goes wrong between clients and members.

use std::time::Duration;

use ebb_gateway::forward::PATIENCE;
use ebb_protocol::MemberId;
use ebb_protocol::control::{Order, Room};
use ebb_protocol::store::Taker;
use ebb_replication::SESSIONS;

use super::Reach;
use crate::clients::Kind;
use crate::environment::millis;
use crate::member::Input;
use crate::world::{Event, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GatewayFault {
    Restart,
    /// Its clients hang up.
    Impatience,
    /// Its links hold requests or answers back, and then break. The requests still arrive, long after their repeats.
    LateLinks,
    /// A write is held back until after its gateway has given it up. Every member may be suspended meanwhile.
    StuckWrite,
    /// A write's answer is held back while more new gateways write to its slot than a slot remembers.
    Crowd,
    /// Slots leave gateways and come back, between the pieces of a pipeline.
    Flapping,
    /// A member's shards take no more data for a while.
    NoRoom,
}

impl World {
    pub(super) fn strike_gateway(&mut self, fault: GatewayFault, member: MemberId, length: Duration) {
        let host = self.env.hosts[&member];
        let id = self.gateway_of(host);
        let links = Vec::from_iter(self.gateways.running[&id].links.values().copied());
        match fault {
            GatewayFault::Restart => self.stop_gateway(id),
            GatewayFault::Impatience => self.lose_connections_to(id),
            GatewayFault::LateLinks => {
                for link in links {
                    let holds_requests = self.env.chance(0.5);
                    self.env.congest((link, holds_requests), length);
                    let after = self.env.up_to(length);
                    self.env.after(
                        after,
                        Event::Gateway(id, crate::clients::gateways::GatewayInput::Answer(link, None)),
                    );
                }
            }
            GatewayFault::StuckWrite => {
                let key = self.env.pick(&self.clients.keys).expect("there are keys").clone();
                let is_suspended = self.env.chance(0.5);
                let around_the_end = PATIENCE - millis(500) + self.env.up_to(millis(1500));
                let delay = if is_suspended { around_the_end } else { PATIENCE + length };
                links.into_iter().for_each(|link| self.env.congest((link, true), delay));
                self.send_through(id, key, Kind::Write);
                // Other clients go on through its successor.
                self.gateways.of_host.remove(&host);
                if is_suspended {
                    // They could tell the members how much time has passed.
                    Vec::from_iter(self.gateways.of_host.values().copied())
                        .into_iter()
                        .for_each(|other| self.stop_gateway(other));
                    self.within(Reach::Everything, member)
                        .into_iter()
                        .for_each(|it| self.pause(it, PATIENCE));
                }
            }
            GatewayFault::Crowd => {
                let key = self.env.pick(&self.clients.keys).expect("there are keys").clone();
                for link in links {
                    self.env.congest((link, false), length);
                    let after = millis(1000).min(length);
                    self.env.after(
                        after,
                        Event::Gateway(id, crate::clients::gateways::GatewayInput::Answer(link, None)),
                    );
                }
                self.send_through(id, key.clone(), Kind::Write);
                for _ in 0..SESSIONS {
                    let newcomer = self.start_gateway(host);
                    self.send_through(newcomer, key.clone(), Kind::Write);
                }
            }
            GatewayFault::Flapping => self.clients.flap_until = self.env.now + length,
            GatewayFault::NoRoom => {
                let full = self.clients.keys.iter().map(|(shard, _)| (*shard, Room::None)).collect();
                let Some(process) = self.process(member) else { return };
                process.node.obey(Order::Room(full));
                process.node.store_mut().lacks_room_for = vec![Taker::Follower];
                let process = process.id;
                self.env.remind(process, length, Input::RoomAgain);
            }
        }
    }
}
