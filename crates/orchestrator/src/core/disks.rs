//! Keeps what agents report of their disks in the hosts' objects.

use ebb_api::Host;
use ebb_protocol::capacity::{DiskReport, Limit};

use super::Transaction;

/// Every change of a host wakes the operator, so figures are stored only once they have moved by one part in this
/// many of the disk's capacity.
const PRECISION: u64 = 200;
const LEAST_CHANGE_BYTES: u64 = 1 << 20;

fn is_news(old: &DiskReport, new: &DiskReport) -> bool {
    let step = (new.space.capacity() / PRECISION).max(LEAST_CHANGE_BYTES);
    let facts = |disk: &DiskReport| (disk.space.id, disk.space.has_reached(Limit::Move), disk.fault.clone());
    let held = |disk: &DiskReport| disk.held.iter().map(|(.., bytes)| bytes).sum::<u64>();
    facts(old) != facts(new)
        || old.space.capacity().abs_diff(new.space.capacity()) > step
        || old.space.usage.data.abs_diff(new.space.usage.data) > step
        || held(old).abs_diff(held(new)) > step
}

impl Transaction<'_> {
    pub(super) fn note_disk(&mut self, name: &str, mut disk: DiskReport) {
        let objects = self.objects();
        let Some(host) = objects.hosts.get(name) else { return };
        // An agent sees every member on its file system, other hosts' too.
        disk.held.retain(|&(id, member, _)| {
            let cluster = objects.clusters.values().find(|cluster| cluster.id == id);
            let volume = cluster.and_then(|it| objects.volumes.get(&ebb_api::member_name(it.name(), member)));
            volume.is_some_and(|volume| volume.host == name)
        });
        if host.disk.as_ref().is_some_and(|old| !is_news(old, &disk)) {
            return;
        }
        let (host, had_failed) = (host.clone(), host.disk.as_ref().is_some_and(|old| old.fault.is_some()));
        match &disk.fault {
            Some(fault) if !had_failed => {
                self.warn(
                    None,
                    "DiskFailed",
                    format!("the disk of host {name} can't be written to: {fault}"),
                );
            }
            None if had_failed => {
                self.notice(None, "DiskRecovered", format!("the disk of host {name} works again"))
            }
            _ => {}
        }
        self.put_host(Host { disk: Some(disk), ..host });
    }
}
