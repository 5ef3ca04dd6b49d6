//! What a hand-over or another gateway asks of this event loop's connections.

use super::EventLoop;
use crate::connection::Stage;
use crate::forward::ClientId;
use crate::hand_over::{Census, Plan};
use crate::moves::Barrier;
use crate::server::ServiceId;

impl EventLoop {
    pub(super) fn put_up(&mut self, id: ServiceId, barriers: &[Barrier]) {
        let clients = self.sockets.clients.iter_mut().filter(|(_, client)| client.service == id);
        let concerned = clients.filter_map(|(key, client)| {
            let kept = barriers.iter().filter(|barrier| client.connection.put_behind(barrier, client.source));
            (kept.count() > 0).then_some(key)
        });
        Vec::from_iter(concerned).into_iter().for_each(|key| self.sockets.review(key));
    }

    pub(super) fn take_census(&mut self, id: ServiceId, plan: Plan) -> Census {
        let (now, service) = (self.sockets.now, self.services.get_mut(&id).expect("it had the event"));
        let (is_in_maps, is_needed) = (!service.map.is_withdrawn(), service.is_the_last_gateway());
        let mut census = Census { is_in_maps, is_needed, ..Census::default() };
        let keys = self.sockets.clients.iter().filter(|(_, client)| client.service == id).map(|(key, _)| key);
        for key in Vec::from_iter(keys) {
            let client = &mut self.sockets.clients[key];
            let source = client.source;
            census.count(&plan, source, &mut client.connection, || service.map.next_map(source), now);
            if client.connection.stage() == Some(Stage::CutOff) {
                service.feed(now).drop_unsent(key as ClientId, "the gateway was sealed");
            }
            self.sockets.review(key);
        }
        if !service.is_stopping {
            service.feed(now).close_within(plan.time_for_requests());
        }
        service.plan = plan;
        self.close_clients(|client| client.service == id && client.connection.has_departed(now), None);
        census
    }
}
