//! Keeps the entries that backups have yet to get. A note on the volume has a restart keep them too.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use ebb_backup::wire::Keep;
use ebb_protocol::capacity::DiskSpace;
use ebb_protocol::store::Store;
use ebb_protocol::{ShardId, Time};
use tokio::task::{spawn_blocking, spawn_local};
use tokio::time::sleep;

use super::Backups;
use crate::member::{Core, Member};
use crate::note;

const LOOK_EVERY: Duration = Duration::from_secs(5);
/// The member may have missed the backup's end.
const FORGOTTEN_AFTER: Duration = Duration::from_hours(6);

#[derive(Default)]
pub struct Keeping {
    by_url: BTreeMap<String, Need>,
    /// Their logs would take the room that clients' writes need.
    without_room: BTreeSet<ShardId>,
    is_tended: bool,
}

#[derive(Default)]
struct Need {
    backed_up: BTreeMap<ShardId, u64>,
    heard_at: Time,
}

/// Due before the first map, which lets logs go.
pub fn resume_keeping(member: &Rc<Member>) {
    for to in note::backups(&member.launch).read() {
        keep(member, Keep { to, backed_up: BTreeMap::new() });
    }
}

pub fn keep(member: &Rc<Member>, Keep { to, backed_up }: Keep) {
    let mut keeping = member.backups.keeping.borrow_mut();
    keeping.by_url.insert(to, Need { backed_up, heard_at: member.now() });
    keeping.apply(&mut member.feed());
    if !std::mem::replace(&mut keeping.is_tended, true) {
        spawn_local(tend(member.clone()));
    }
}

pub fn stop(member: &Member, url: &str) {
    let mut keeping = member.backups.keeping.borrow_mut();
    keeping.by_url.remove(url);
    keeping.apply(&mut member.feed());
    member.backups.archives.borrow_mut().remove(url);
}

impl Backups {
    /// Due at each heartbeat.
    pub fn note_disk(&self, core: &mut Core, disk: DiskSpace) {
        self.disk.set(Some(disk));
        let mut keeping = self.keeping.borrow_mut();
        if keeping.by_url.is_empty() || !core.is_survey_due() {
            return;
        }
        let logs = core.store().shards().into_iter().map(|it| (core.store().usage(it).backlog_bytes, it));
        let without_room = BTreeSet::from_iter(disk.logs_without_room(logs));
        if without_room != keeping.without_room {
            keeping.without_room = without_room;
            keeping.apply(core);
        }
    }
}

impl Keeping {
    fn apply(&mut self, core: &mut Core) {
        self.by_url.retain(|_, need| core.now() < need.heard_at + FORGOTTEN_AFTER);
        let least = |shard| {
            let ends = self
                .by_url
                .values()
                .filter(|_| !self.without_room.contains(&shard))
                .map(|need| need.backed_up.get(&shard).copied().unwrap_or(0));
            (shard, ends.min().unwrap_or(u64::MAX))
        };
        let backed_up =
            (!self.by_url.is_empty()).then(|| core.store().shards().into_iter().map(least).collect());
        core.keep_for_backup(backed_up);
    }
}

async fn tend(member: Rc<Member>) {
    let mut noted = None;
    loop {
        let urls = {
            let mut keeping = member.backups.keeping.borrow_mut();
            keeping.apply(&mut member.feed());
            BTreeSet::from_iter(keeping.by_url.keys().cloned())
        };
        if noted.as_ref() != Some(&urls) {
            let mut note = note::backups(&member.launch);
            noted = spawn_blocking(move || note.write_durably(&urls).then_some(urls)).await.ok().flatten();
        } else if urls.is_empty() {
            member.backups.keeping.borrow_mut().is_tended = false;
            return;
        }
        sleep(LOOK_EVERY).await;
    }
}
