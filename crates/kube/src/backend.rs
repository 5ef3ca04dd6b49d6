//! What the handlers need of the orchestrator.

use std::ops::Deref;

use ebb_api::{
    Advice, Command, HostRow, LogChunk, LogPosition, Need, Objects, Outcome, Result, Selection, Status,
};

use crate::render::{Event, Kind};

/// The orchestrator, as one caller may use it. A handler finds it among its request's extensions.
pub trait Backend: Clone + Send + Sync + 'static {
    /// The stored objects, whoever may see them. The result holds a lock, so drop it before any wait.
    fn objects(&self) -> impl Deref<Target = Objects>;

    /// Waits for changes after `version` that give events of this kind, and moves `version` past all that it has read.
    /// Returns `None` if some of those changes are no longer kept.
    fn next_events(&self, kind: Kind, version: &mut u64) -> impl Future<Output = Option<Vec<Event>>> + Send;

    fn hosts(&self) -> impl Future<Output = Vec<HostRow>> + Send;

    fn status(&self, cluster: &str) -> impl Future<Output = Result<Status>> + Send;

    fn plan(&self, clusters: &Selection) -> impl Future<Output = Result<Vec<Advice>>> + Send;

    fn log(&self, pod: &str, from: LogPosition) -> impl Future<Output = Result<LogChunk>> + Send;

    /// Whether the caller's token covers only some clusters.
    fn has_selector(&self) -> bool;

    /// Leaves out the rows that concern a cluster which the caller's selector doesn't cover.
    fn covered<T>(&self, rows: Vec<T>, clusters_of: impl Fn(&T) -> Vec<&str>) -> Vec<T>;

    /// Fails unless the caller meets this need.
    fn permit(&self, need: &Need) -> impl Future<Output = Result<()>> + Send;

    /// Fails if a request that is made now is unlikely to be saved, or an earlier one is still unsaved.
    fn check_can_save(&self) -> impl Future<Output = Result<()>> + Send;

    /// Runs the command if the caller may.
    fn command(&self, command: Command, dry_run: bool) -> impl Future<Output = Result<Outcome>> + Send;
}
