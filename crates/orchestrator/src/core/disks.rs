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
        || (old.caches_reads, &old.broken_ends) != (new.caches_reads, &new.broken_ends)
        || old.space.capacity().abs_diff(new.space.capacity()) > step
        || old.space.usage.data.abs_diff(new.space.usage.data) > step
        || held(old).abs_diff(held(new)) > step
}

impl Transaction<'_> {
    pub(super) fn note_disk(&mut self, name: &str, mut disk: DiskReport) {
        let objects = self.objects();
        let Some(host) = objects.hosts.get(name) else { return };
        // An agent sees every member on its file system, other hosts' too.
        let volume_of = |id, member| {
            let cluster = objects.clusters.values().find(|cluster| cluster.id == id)?;
            objects.volumes.get(&ebb_api::member_name(cluster.name(), member)).filter(|it| it.host == name)
        };
        disk.held.retain(|&(id, member, _)| volume_of(id, member).is_some());
        let is_new = |it: &&_| host.disk.as_ref().is_none_or(|old| !old.broken_ends.contains(it));
        let broken = disk.broken_ends.iter().filter(is_new).filter_map(|&(id, member)| volume_of(id, member));
        let broken = Vec::from_iter(broken.cloned());
        if host.disk.as_ref().is_some_and(|old| !is_news(old, &disk)) {
            return;
        }
        let (host, had_failed) = (host.clone(), host.disk.as_ref().is_some_and(|old| old.fault.is_some()));
        for volume in broken {
            let message = format!(
                "the last write in the log of {} was broken after a reboot, as a power cut can leave it. It was never \
                 acknowledged, unless the disk damaged it later. Then it is lost if that is so on all three replicas",
                volume.metadata.name
            );
            self.warn(Some(&volume.cluster), "LastWriteBroken", message);
        }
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
