//! The runtime on which a host's processes run.

use crate::limits;

pub fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    // Idle threads take tasks in turn, so by default two tasks a second would keep twenty alive.
    builder.thread_keep_alive(std::time::Duration::from_millis(750));
    let runtime = builder.enable_all().max_blocking_threads(32).build().map_err(limits::explain)?;
    let outcome = runtime.block_on(work);
    runtime.shutdown_background();
    outcome
}

/// Keeps a slow disk from holding up heartbeats and other pods.
pub(crate) async fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    tokio::task::spawn_blocking(work).await?
}
