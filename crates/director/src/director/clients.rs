//! What gateways say of their clients, and the table that members are sent for them.

use ebb_protocol::MemberId;
use ebb_protocol::clients::{ClientNews, ClientTable, TableChanges};
use ebb_protocol::control::Order;

use super::Director;
use crate::{Action, ClusterMap};

impl Director {
    pub(super) fn on_client_news(&mut self, member: MemberId, news: ClientNews) {
        let now = self.facts.now;
        match news {
            ClientNews::Unplaced(addresses) => self.clients.note_unplaced(addresses, now),
            ClientNews::Usage(usage) => {
                let host = self.facts.roster.members[&member].host;
                self.facts.gateways.note_usage(host, usage, &self.facts.starvation, now);
                self.clients.note_usage(host, &self.facts.gateways, now)
            }
            ClientNews::Rebalance => self.clients.note_rebalance(now),
        }
    }

    /// Due ahead of the member's first map, so that no gateway has a map and lacks the table.
    pub(super) fn send_client_table(&mut self, map: &ClusterMap, member: MemberId) {
        if let Some(session) = self.facts.roster.session(member).filter(|_| map.clients.is_open()) {
            // Gateways may have a later table that a forced restart of the quorum has lost.
            let whole =
                TableChanges { version: map.version(), ..map.clients.changes_since(&ClientTable::default()) };
            self.actions.push(Action::Send { session: session.id, order: Order::Clients(whole) });
        }
    }

    pub(super) fn send_client_changes(&mut self, changes: TableChanges) {
        let sessions = self.facts.roster.up_from(0).filter_map(|member| self.facts.roster.session(member));
        let send = |it: &crate::roster::Session| Action::Send {
            session: it.id,
            order: Order::Clients(changes.clone()),
        };
        self.actions.extend(sessions.map(send));
    }
}
