//! Letting go of clients' sockets for a successor, and taking them from a predecessor.

use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::time::Duration;

use super::EventLoop;
use crate::connection::Socket;
use crate::forward::ClientId;
use crate::moves::{FREEZE, SocketState};
use crate::server::ServiceId;
use crate::server::spill::Spill;
use crate::server::succession::Step;
use crate::server::tcp::Stage;

/// After this long, a connection moves even in the middle of a pipeline or a hand-over.
const OVERDUE_AFTER: Duration = Duration::from_secs(5);
/// So does one that has neither read nor sent for this long, since other clients' barriers wait for the last to move.
const STOPPED_AFTER: Duration = Duration::from_millis(500);

impl EventLoop {
    pub(super) fn take_step(&mut self, id: ServiceId, step: Step) {
        let service = self.services.get_mut(&id).expect("it had the event");
        match step {
            Step::ShareListeners(asker) => {
                let _ = asker
                    .send(service.listeners.iter().map(|it| it.as_fd().try_clone_to_owned().ok()).collect());
            }
            Step::PassOn(courier) => {
                service.close_listeners(self.poll.registry());
                self.couriers.insert(id, (courier, self.sockets.now + OVERDUE_AFTER));
            }
            Step::Inherit(socket, placement, state) => {
                let (snapshot, session) = *state;
                // Release 0.6.0 doesn't give the address. Without it, a lost watch is still noted for its user.
                let source = socket.peer_addr().ok().map(|peer| peer.ip()).or(snapshot.source);
                let (key, source) =
                    (self.sockets.clients.vacant_key(), source.unwrap_or(Ipv4Addr::LOCALHOST.into()));
                // Either process may have stood still while it was on its way.
                let uptime = self.started.started_at() + self.sockets.now;
                let has_stood_still = snapshot.served_at.is_some_and(|at| uptime >= at + FREEZE);
                self.add_client(id, (socket, (source, 0).into()), placement, has_stood_still);
                if let Some(client) = self.sockets.clients.get_mut(key) {
                    if !snapshot.is_silent {
                        client.open(session);
                    }
                    let (connection, now) = (&mut client.connection, self.sockets.now);
                    connection.restore(snapshot, now);
                    // It is served before the poll has had its say.
                    let (sent_ago, state) =
                        (connection.socket.last_sent().unwrap_or_default(), connection.socket.state());
                    connection.note_transit(connection.socket.silence().unwrap_or_default(), sent_ago, now);
                    if state != SocketState::Open {
                        connection.note_hang_up(state == SocketState::Reset, now);
                    }
                    let post = &self.services[&id].contacts.post;
                    post.moves(|moves, now| client.connection.restore_watches(client.source, moves, now));
                    post.moves(|moves, _| client.connection.note_replica_reader(client.source, moves));
                    // One that isn't served for a minute would otherwise be closed as a stranger.
                    let has_logged_in = client.connection.awaits_admission();
                    self.sockets.review(key);
                    if has_logged_in {
                        self.admit(key);
                    }
                } else {
                    self.services[&id]
                        .contacts
                        .post
                        .moves(|moves, now| snapshot.lose_watches(source, moves, now));
                }
            }
        }
    }

    /// Due at the end of each turn.
    pub(super) fn pass_clients_on(&mut self) {
        if self.couriers.is_empty() {
            return;
        }
        for key in Vec::from_iter(self.sockets.clients.iter().map(|(key, _)| key)) {
            let (client, now) = (&mut self.sockets.clients[key], self.sockets.now);
            let Some((courier, overdue_at)) = self.couriers.get(&client.service).cloned() else { continue };
            // A handshake can't move. One that is stuck has sent no request that could be repeated.
            if matches!(client.connection.socket.stage, Stage::Handshake(_)) {
                if now >= overdue_at {
                    self.close_client(key, None);
                }
                continue;
            }
            let unread_for = if client.connection.is_writable {
                Duration::ZERO
            } else {
                now.saturating_sub(client.connection.last_heard())
            };
            // Nothing may be left to wait for a client that has stopped reading, or it would be closed in the end.
            if unread_for >= OVERDUE_AFTER {
                let service = self.services.get_mut(&client.service).expect("a service outlives its clients");
                service.give_up_parked(key as ClientId, now);
                client.connection.replies.write_refusals_out();
                client.spill.iter().for_each(Spill::recall);
            }
            let Some(turn) = courier.turn(client.connection.bytes_to_pass_on()) else {
                client.connection.stay();
                self.sockets.review(key);
                continue;
            };
            if !client.connection.prepare_to_move(now >= overdue_at || unread_for >= STOPPED_AFTER) {
                self.sockets.review(key);
                continue;
            }
            let post = &self.services[&client.service].contacts.post;
            let introductions = post.moves(|moves, now| {
                client.connection.pass_watches_on(client.source, moves, now);
                moves.predecessors.introductions(client.source..=client.source, now)
            });
            let client = self.remove_client(key);
            let (socket, mut snapshot) = client.connection.into_parts(now);
            (snapshot.introductions, snapshot.served_at) =
                (introductions, Some(self.started.started_at() + self.polled_at));
            snapshot.source = Some(client.source);
            socket.deregister(self.poll.registry());
            snapshot.is_silent = matches!(socket.stage, Stage::Silent);
            let (socket, session) = socket.inner.into_parts().expect("it has no spill and no handshake");
            snapshot.tls = session.map(ebb_tls::Session::save);
            courier.carry(socket, snapshot, client.placement, turn);
        }
    }
}
