//! Letting go of clients' sockets for a successor, and taking them from a predecessor.

use std::os::fd::AsFd;
use std::time::Duration;

use super::EventLoop;
use crate::server::ServiceId;
use crate::server::succession::{Passed, Step};

/// After this long, a connection moves even in the middle of a pipeline or a hand-over.
const OVERDUE_AFTER: Duration = Duration::from_secs(5);

impl EventLoop {
    pub(super) fn take_step(&mut self, id: ServiceId, step: Step) {
        let service = self.services.get_mut(&id).expect("it had the event");
        match step {
            Step::ShareListeners(asker) => {
                let _ = asker
                    .send(service.listeners.iter().map(|it| it.as_fd().try_clone_to_owned().ok()).collect());
            }
            Step::PassOn(courier) => {
                // A socket that another process has too stays in the poll when it is closed.
                std::mem::take(&mut service.listeners)
                    .iter_mut()
                    .for_each(|it| _ = self.poll.registry().deregister(it));
                self.couriers.insert(id, (courier, self.sockets.now + OVERDUE_AFTER));
            }
            Step::Inherit(socket, placement, snapshot) => {
                let (key, Ok(peer)) = (self.sockets.clients.vacant_key(), socket.peer_addr()) else { return };
                self.add_client(id, socket, peer, placement);
                if let Some(client) = self.sockets.clients.get_mut(key) {
                    client.connection.restore(*snapshot, self.sockets.now);
                    // One that isn't served for a minute would otherwise be closed as a stranger.
                    let has_logged_in = client.connection.awaits_admission();
                    self.sockets.review(key);
                    if has_logged_in {
                        self.admit(key);
                    }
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
            // Only this gateway knows that another is still handing the client over.
            let post = &self.services[&client.service].contacts.post;
            let is_awaited = post.moves(|moves, now| moves.is_being_handed_over(client.source, now));
            if !client.connection.prepare_to_move(now >= overdue_at) || is_awaited && now < overdue_at {
                self.sockets.review(key);
                continue;
            }
            let client = self.remove_client(key);
            let (mut socket, snapshot) = client.connection.into_parts(now);
            let _ = self.poll.registry().deregister(&mut socket);
            courier(Passed { socket: socket.into(), state: snapshot.encode() });
        }
    }
}
