//! What all of an agent's tasks share.

use std::path::PathBuf;
use std::time::Duration;

use ebb_api::{Client, Home, Place, Upgrade};
use futures::future::join_all;
use tokio::sync::{Notify, Semaphore, watch};

use super::renewal::Renewal;
use super::reporter::Reporter;
use super::trash::Trash;
use crate::Settings;
use crate::host_dir::HostDir;
use crate::ports::Ports;
use crate::upgrade::News;

pub(super) const RECONNECT: Duration = Duration::from_millis(100);
/// A machine with no volumes stops asking for a name after this long. By then a dead holder counts as silent.
pub(super) const CONTEST_PATIENCE: Duration = Duration::from_secs(8);

/// What all of an agent's tasks share.
pub(super) struct Agent {
    pub settings: Settings,
    pub home: Home,
    pub dir: HostDir,
    pub place: Place,
    pub news: News,
    /// The latest whose programs this machine has.
    pub upgrade: watch::Receiver<Option<Upgrade>>,
    pub ports: Ports,
    /// Without it, as when the memory is full, pods go by the variables that they inherit.
    pub store_variables: Option<PathBuf>,
    pub client: Client,
    pub labelling: Semaphore,
    pub saving_pods: Semaphore,
    pub reporter: Reporter,
    pub renewal: Renewal,
    pub trash: Trash,
    /// Told whenever a member runs here, or a seal is asked for, which only a gateway can confirm.
    pub needs_gateway: Notify,
}

/// Closes when a task has ended.
#[derive(Clone)]
pub(super) struct Ended(watch::Receiver<()>);

impl Ended {
    pub fn spawn(task: impl Future<Output = ()> + Send + 'static) -> Ended {
        let (running, ended) = watch::channel(());
        tokio::spawn(async move {
            task.await;
            drop(running);
        });
        Ended(ended)
    }

    pub async fn wait(mut self) {
        let _ = self.0.changed().await;
    }

    pub async fn all(tasks: impl IntoIterator<Item = Ended>) {
        join_all(tasks.into_iter().map(Ended::wait)).await;
    }

    pub(super) fn has_ended(&self) -> bool {
        self.0.has_changed().is_err()
    }
}
