//! When hosts' gateways hand their clients over.
//!
//! A gateway is sealed for as long as its host is retired or in maintenance. Whoever was told that a host is safe to
//! stop may act on that late, so a maintenance that merely runs out lifts no seal until the host has restarted.

use std::collections::BTreeSet;
use std::net::IpAddr;

use ebb_api::{GatewayStatus, Host, Outcome, Result, Seal, Selection, Spread};

use super::{Transaction, not_joined, select};

impl Transaction<'_> {
    pub(super) fn note_gateway(&mut self, name: &str, ip: IpAddr, status: GatewayStatus) -> Result<()> {
        // A copy of the machine has the name too.
        let known = self.objects().hosts.get(name).filter(|host| host.ip == ip);
        let mut host = known.ok_or_else(|| not_joined(name))?.clone();
        let before = host.gateway.clone();
        // The store may have lost it. If its reason has ended, this same transaction lifts it.
        if status.seal != before.obeyed() {
            host.gateway.seal = before.seal.or(status.seal);
        }
        host.gateway.status = Some(status);
        if host.gateway.is_sealed() && !before.is_sealed() && before.seal.is_some() {
            self.notice(None, "GatewaySealed", format!("the gateway of {name} has handed its clients over"));
        }
        if host.gateway != before {
            self.put_host(host);
        }
        Ok(())
    }

    /// Due at the end of every transaction.
    pub(super) fn review_seals(&mut self) {
        let now = self.now.wall;
        let is_asked = |host: &Host| host.is_leaving() || host.in_maintenance(now);
        let concerned =
            self.hosts_concerned().into_iter().filter(|it| is_asked(it) || it.gateway.seal.is_some());
        let mut changes = Vec::new();
        for host in concerned {
            let boot = host.gateway.boot();
            let maintenance_until = host.maintenance_until.filter(|_| host.in_maintenance(now));
            let wanted = match host.gateway.seal {
                None => Some(Seal { id: Default::default(), since: now, maintenance_until, boot }),
                Some(seal) if maintenance_until.is_some() && maintenance_until != seal.maintenance_until => {
                    // A restart stays on record when the longest of several maintenances is ended.
                    let boot = seal.boot.filter(|_| maintenance_until < seal.maintenance_until).or(boot);
                    Some(Seal { maintenance_until, boot, ..seal })
                }
                Some(seal) if host.is_overdue(now) => {
                    Some(Seal { maintenance_until: host.maintenance_until, boot, ..seal })
                }
                Some(seal) => {
                    let stays = is_asked(host) || self.check_ready_for_requests().is_err();
                    stays.then_some(Seal { boot: seal.boot.or(boot), ..seal })
                }
            };
            if wanted != host.gateway.seal {
                changes.push((host.clone(), wanted));
            }
        }
        for (mut host, wanted) in changes {
            let id = host.gateway.seal.map_or_else(|| self.new_uid(), |seal| seal.id);
            host.gateway.seal = wanted.map(|seal| Seal { id, ..seal });
            self.put_host(host);
        }
    }

    /// Has each gateway hand over the clients whose map would now name another.
    pub(super) fn spread_clients(&mut self, clusters: &Selection, dry_run: bool) -> Result<Outcome> {
        let selected = select(self.objects(), clusters)?;
        let open = self.objects().hosts.values().filter(|host| host.gateway.seal.is_none());
        for mut host in Vec::from_iter(open.cloned()) {
            let served = selected.iter().filter(|cluster| host.gateway.clients_of(cluster).is_some());
            let clusters = BTreeSet::from_iter(served.cloned());
            if !clusters.is_empty() {
                host.gateway.spread = Some(Spread { id: self.new_uid(), clusters });
                self.put_host(host);
            }
        }
        let verb = if dry_run { "would spread" } else { "spreading" };
        let messages = selected.iter().map(|name| format!("{name}: {verb} its clients over its gateways"));
        Ok(Outcome { messages: messages.collect(), ..Outcome::default() })
    }
}
