//! Runs a backup's slow work away from the member's event loop.

use std::sync::LazyLock;
use std::time::Duration;

use ebb_backup::{Archive, Error, Result};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

use crate::member::Member;

const NICENESS: i32 = 5;
pub(super) const POLL: Duration = Duration::from_millis(1);

pub(super) fn threads() -> Result<&'static Runtime> {
    static THREADS: LazyLock<std::io::Result<Runtime>> = LazyLock::new(|| {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).thread_name("ebb-backup").enable_all();
        builder.on_thread_start(|| _ = rustix::process::setpriority_process(None, NICENESS)).build()
    });
    THREADS.as_ref().map_err(failed)
}

/// Dropping the future ends the work.
pub(super) async fn in_background<T: Send + 'static>(
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    let mut task = JoinSet::new();
    task.spawn_on(work, threads()?.handle());
    task.join_next().await.expect("it has a task").map_err(failed)?
}

pub(super) fn failed(why: impl ToString) -> Error {
    Error::Cluster(why.to_string())
}

pub(super) async fn archive(member: &Member, url: &str) -> Result<Archive> {
    if let Some(archive) = member.backups.archives.borrow().get(url) {
        return Ok(archive.clone());
    }
    let own = url.to_owned();
    let archive = in_background(async move { Archive::open(&own).await }).await?;
    member.backups.archives.borrow_mut().insert(url.into(), archive.clone());
    Ok(archive)
}
