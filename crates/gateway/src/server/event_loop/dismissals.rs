//! Why and how a gateway gets rid of clients that have done nothing wrong.

use super::EventLoop;
use super::clients::NEEDS_TLS;
use crate::connection::Dismissal;
use crate::forward::ClientId;
use crate::hand_over::GIVE_UP_AFTER;
use crate::server::ServiceId;
use crate::server::client::Client;

pub const REVOKED: Dismissal = Dismissal {
    refusal: "UNCERTAIN not run: this connection's password has been revoked",
    farewell: None,
    may_return: false,
};
pub const LACKS_TLS: Dismissal = Dismissal {
    refusal: "UNCERTAIN not run: this cluster now requires TLS",
    farewell: Some(NEEDS_TLS),
    may_return: false,
};
pub const KILLED: Dismissal = Dismissal {
    refusal: "UNCERTAIN not run: this connection has been killed",
    farewell: None,
    may_return: true,
};
const STOPPING: Dismissal =
    Dismissal { refusal: "UNCERTAIN not run: the gateway is stopping", farewell: None, may_return: false };

impl EventLoop {
    pub(super) fn dismiss_clients(&mut self, is_chosen: impl Fn(&Client) -> bool, dismissal: Dismissal) {
        let chosen = self.sockets.clients.iter().filter(|(_, client)| is_chosen(client)).map(|(key, _)| key);
        Vec::from_iter(chosen).into_iter().for_each(|key| self.dismiss_client(key, dismissal));
    }

    pub(super) fn dismiss_client(&mut self, key: usize, dismissal: Dismissal) {
        if !self.sockets.clients[key].connection.must_be_answered() {
            return self.close_client(key, dismissal.farewell);
        }
        let (client, now) = (&mut self.sockets.clients[key], self.sockets.now);
        let service = self.services.get_mut(&client.service).expect("a service outlives its clients");
        service.give_up_parked(key as ClientId, now);
        client.connection.dismiss(dismissal, now);
        match client.connection.is_finished() {
            true => self.close_client(key, None),
            false => self.sockets.review(key),
        }
    }

    pub(super) fn stop(&mut self, id: ServiceId) {
        let service = self.services.get_mut(&id).expect("it had the event");
        service.close_listeners(self.poll.registry());
        service.is_stopping = true;
        service.feed(self.sockets.now).close_within(Some(GIVE_UP_AFTER));
        self.dismiss_clients(|client| client.service == id, STOPPING);
    }
}
