//! A home whose files are a copy, such as a backup that was put back. It starts only on `ebb up --from-copy`.
//!
//! Safety doesn't rest on that refusal. A copied volume never passes for the original, so a cluster that has only
//! copies waits for a recovery in any case. This says so before anything starts, and then makes that recovery.

use std::collections::BTreeSet;
use std::io;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use ebb_api::words::count;
use ebb_api::{Client, Cluster, Copied, Error, Filter, Login, Objects, RecoveryRequest, Shown};
use ebb_files::stamp::{Origin, Progress, Stamp};
use ebb_host::Setup;
use ebb_host::host_dir::{HostDir, children};
use ebb_protocol::COPIES;
use tokio::time::{sleep, timeout};

use super::Installation;
use super::controllers::read_address;
use crate::awaited::{PATIENCE, POLL};

const ANSWER_WITHIN: Duration = Duration::from_secs(2);
const MAY_BE_MISSING: &str = "whatever was written or asked for after the copy was made is missing from it";

/// What the stamps said before any process had started.
#[derive(Default)]
pub(super) struct Stamps {
    is_home_copied: bool,
    /// The folders of volumes.
    copies: BTreeSet<PathBuf>,
    originals: BTreeSet<PathBuf>,
    /// Copies that an earlier `--from-copy` may have left, since no member ran on them.
    dormant: usize,
}

impl Stamps {
    /// A snapshot of blocks keeps its stamps, so then only the person's word tells.
    pub(super) fn copied(&self) -> Copied {
        if self.is_home_copied { Copied::Files } else { Copied::Anything }
    }

    /// A copied store or volume beside originals catches up from them, and they must not wait for it.
    pub(super) fn show_a_copy(&self) -> bool {
        self.originals.is_empty() && (self.is_home_copied || self.copies.len() - self.dormant >= COPIES)
    }
}

impl Installation {
    /// Refuses a copy that nobody has asked for. No member of this home may be running.
    pub(super) fn check_stamps(&self, from_copy: bool) -> Result<Stamps> {
        let root = self.home.root();
        let home =
            Stamp::read(root).with_context(|| format!("cannot read the stamp in {}", root.display()))?;
        let mut stamps = Stamps { is_home_copied: home.origin() == Origin::Copy, ..Stamps::default() };
        let is_home_original = matches!(home.origin(), Origin::Original(_));
        for host in self.hosts() {
            for (volume, origin) in host.origins() {
                match origin {
                    Origin::Copy => {
                        let pod = host.pod(&volume.file_stem().unwrap_or_default().to_string_lossy());
                        stamps.dormant += usize::from(is_home_original && !pod.record().exists());
                        stamps.copies.insert(volume)
                    }
                    Origin::Original(_) => stamps.originals.insert(volume),
                    Origin::Unstamped => continue,
                };
            }
        }
        self.refuse_a_copy(&stamps, from_copy)?;
        if stamps.is_home_copied {
            // Each member sees to its own volume, and the home's lock is in use.
            let skipped = self.hosts().map(|host| host.volumes()).chain([root.join("lock")]).collect();
            unshare(root, &skipped).context("cannot part the copy's files from the original's")?;
        }
        Ok(stamps)
    }

    /// For a copy whose agent runs already, and sees to its own files.
    pub(super) fn unshare_store(&self, stamps: &Stamps) -> Result<()> {
        let store = self.home.store_file();
        let folder = store.parent().filter(|_| stamps.is_home_copied);
        folder
            .map_or(Ok(()), |it| unshare(it, &BTreeSet::new()))
            .context("cannot part the store from the original's")
    }

    pub(super) fn refuse_a_copy(&self, stamps: &Stamps, from_copy: bool) -> Result<()> {
        if stamps.show_a_copy() && !from_copy {
            bail!(Error::refused(format!(
                "the files in {} are a copy, such as a backup or a move to another file system, and {MAY_BE_MISSING}. \
                 If the original still exists, start that. To go on from this copy, make sure that the original \
                 is stopped, and run `ebb up --from-copy`",
                self.home.root().display()
            )));
        }
        Ok(())
    }

    /// All that can be read while the home runs, as it may after a start that was interrupted.
    pub(super) fn home_stamp(&self) -> Stamps {
        Stamps { is_home_copied: is_copied(self.home.root()), ..Stamps::default() }
    }

    /// A home and its copy have the same keys and addresses, so each would take the other's processes for its own.
    /// None of this home's may be running.
    pub(super) fn check_twin_is_stopped(&self) -> Result<()> {
        let Ok(address) = read_address(&self.home) else { return Ok(()) };
        if TcpStream::connect_timeout(&address, ANSWER_WITHIN).is_ok()
            && let Ok(login) = Login::of_home(&self.home)
            && let Ok(client) = Client::for_url_with(&address.to_string(), login, None)
            && ebb_host::block_on(async { Ok(timeout(ANSWER_WITHIN, client.controller_log()).await??) })
                .is_ok()
        {
            bail!(Error::refused(format!(
                "this home's original, or a copy of it, is running at {address}; stop that first, with `ebb down`"
            )));
        }
        Ok(())
    }

    /// Whether every controller is in this home, and most of their logs may be copies, which elect no leader. A log is
    /// stamped anew as soon as it is opened, so after an interrupted start only the home's stamp still tells.
    pub(super) fn may_controllers_be_copied(&self, setup: &Setup) -> bool {
        let is_copy = |log: PathBuf| {
            log.exists() && (is_copied(self.home.root()) || log.parent().is_some_and(is_copied))
        };
        let copies = self.controller_homes(setup).iter().filter(|home| is_copy(home.raft_log())).count();
        self.has_all_controllers(setup) && 2 * copies > setup.controllers
    }

    fn has_all_controllers(&self, setup: &Setup) -> bool {
        self.home.controller_list().read().len() <= setup.controllers
    }

    /// Outdates every backup of the home. A full disk may refuse that, and then the volumes' stamps still tell.
    pub(super) fn renew_stamp(&self, accepts_a_copy: bool) {
        if let Ok(mut stamp) = Stamp::read(self.home.root())
            && (accepts_a_copy || matches!(stamp.origin(), Origin::Original(_)))
        {
            let _ = stamp.advance(Progress { history: rand::random(), count: 0 }).and_then(|()| stamp.sync());
        }
    }

    /// Recovers each cluster that has nothing but copies, which gives it a new lineage. Returns what a person should know.
    pub(super) async fn go_on_from_copies(&self, stamps: &Stamps) -> Result<Vec<String>> {
        let deadline = Instant::now() + PATIENCE / 3;
        while self.home.noted_copy().is_some() {
            ensure!(
                Instant::now() < deadline,
                "this home runs, but no leader has recorded yet that it is a copy"
            );
            sleep(POLL).await;
        }
        let client = Client::for_home(&self.home)?;
        let mut watch = client.watch(Filter::All);
        watch.refresh().await?;
        let objects = watch.objects();
        let mut notes =
            Vec::from_iter(objects.clusters.values().filter_map(|it| note_on_backup(objects, it)));
        if !stamps.is_home_copied && stamps.copies.is_empty() {
            notes.insert(0, "nothing here shows a copy that has yet to be started; see `ebb status`".into());
            return Ok(notes);
        }
        notes.insert(0, format!("this home is a copy, and {MAY_BE_MISSING}"));
        let each = objects.clusters.values().map(|cluster| self.go_on(&client, objects, cluster, stamps));
        notes.into_iter().map(Ok).chain(futures::future::join_all(each).await).collect()
    }

    async fn go_on(
        &self,
        client: &Client,
        objects: &Objects,
        cluster: &Cluster,
        stamps: &Stamps,
    ) -> Result<String> {
        let name = cluster.name();
        let (mut has_copies, mut has_others) = (false, false);
        for (_, volume) in objects.volumes_of(name) {
            let host = HostDir(self.home.host_dir(&volume.host));
            let folder = host.volumes().join(volume.folder_name());
            has_copies |= stamps.copies.contains(&folder);
            has_others |= stamps.originals.contains(&folder) || !host.0.exists();
        }
        if has_others || !has_copies {
            return Ok(format!(
                "{name} goes on from its volumes that aren't part of this copy; if those are copies too, run \
                 `ebb recover {name}`"
            ));
        }
        if cluster.requests.deleted {
            return Ok(format!("{name} is stopped; after you apply its spec, run `ebb recover {name}`"));
        }
        if !cluster.state.initialised {
            return Ok(format!(
                "{name} was still being created, and has no data; if `ebb status {name}` goes on saying so, \
                 destroy it and apply its spec again"
            ));
        }
        // It is refused until every member answers, and one with much data takes a while to start.
        let deadline = Instant::now() + PATIENCE;
        loop {
            match recover_if_whole(client, cluster).await {
                Ok(0) => return Ok(format!("{name} goes on from the copy's data, in a new lineage")),
                Ok(lacking) => bail!(
                    "this home runs, but {name} waits for `ebb recover {name}`, which would start empty, or delete \
                     keys of, {} that the copy lacks or can't read; see `ebb recover {name} --dry-run`",
                    count(lacking, "shard")
                ),
                Err(error) => ensure!(
                    Instant::now() < deadline,
                    "this home runs, but {name} waits for `ebb recover {name}`: {error}"
                ),
            }
            sleep(50 * POLL).await;
        }
    }
}

fn note_on_backup(objects: &Objects, cluster: &Cluster) -> Option<String> {
    let backup = cluster.spec.backup.as_ref()?;
    let why = backup.why_a_copy_lacks_it(cluster.name());
    if objects.is_inherited(cluster) {
        return Some(format!("unless one of its members has run since before the copy was made, {why}"));
    }
    cluster.requests.backup_places.lineages(backup.to.trim_end_matches('/'))?.is_empty().then_some(why)
}

/// Returns how many shards the copy lacks, in whole or in part. Nobody has agreed to lose those.
async fn recover_if_whole(client: &Client, cluster: &Cluster) -> ebb_api::Result<usize> {
    // The person has vouched that the original is stopped, whatever members it came to have.
    let request =
        RecoveryRequest { give_up: vec!["unknown".into()], switched_off: true, ..Default::default() };
    let found =
        client.recover(cluster.name(), RecoveryRequest { dry_run: true, ..request.clone() }, drop).await?;
    let shown = found.shown.unwrap_or(Shown { cluster: cluster.id, shards: Vec::new(), is_partial: false });
    let lacking = shown.shards.iter().filter(|it| it.position.index == 0 || !it.lost.is_empty()).count();
    if lacking == 0 {
        client.recover(cluster.name(), RecoveryRequest { shown: Some(shown), ..request }, drop).await?;
    }
    Ok(lacking)
}

fn is_copied(folder: &Path) -> bool {
    Stamp::read(folder).is_ok_and(|it| it.origin() == Origin::Copy)
}

fn unshare(folder: &Path, skipped: &BTreeSet<PathBuf>) -> io::Result<()> {
    children(folder)
        .filter(|path| !skipped.contains(path) && !path.is_symlink())
        .try_for_each(|path| if path.is_dir() { unshare(&path, skipped) } else { ebb_files::unshare(&path) })
}
