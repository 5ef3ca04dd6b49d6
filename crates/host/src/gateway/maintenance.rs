//! The endpoint of a controller whose machine is also a host, and enters maintenance.
//!
//! That machine is about to stop, so its endpoint is sealed too, if there are others. The two processes share a home, and
//! meet in its files: the endpoint follows the hosts' saved seals, and holds a lock for as long as a write may run in it.

use std::collections::BTreeMap;
use std::fs::File;
use std::time::Duration;

use anyhow::Result;
use ebb_api::{Client, Home};
use ebb_gateway::server::Meter;
use tokio::sync::watch;
use tokio::time::sleep;

use super::folder::{endpoint_folder, folders_of_hosts};
use crate::runtime::off_thread;
use crate::{files, seal};

const LOOK_EVERY: Duration = Duration::from_millis(500);

fn is_in_maintenance(home: &Home) -> bool {
    let mut folders = folders_of_hosts(home).peekable();
    folders.peek().is_some()
        && folders.all(|it| seal::saved_in(&it).is_some_and(|it| it.maintenance_until.is_some()))
}

fn try_lock(home: &Home) -> Result<Option<File>> {
    files::try_lock(&endpoint_folder(home).join("serving"))
}

/// Whether a host's seal isn't complete, because its machine's endpoint has yet to follow it.
pub(crate) async fn awaits_endpoint(home: Home) -> bool {
    // A lock that can't be opened, as on a machine with no endpoint, has no holder.
    off_thread(move || Ok(is_in_maintenance(&home) && try_lock(&home)?.is_none())).await.unwrap_or(false)
}

/// Returns once the ports are to be closed, or opened again. Clients try a name's next address only if this one refuses them.
pub(super) async fn follow_hosts(
    is_closed: bool,
    home: Home,
    client: &Client,
    mut meters: watch::Receiver<BTreeMap<String, Meter>>,
) {
    let mut lock = None;
    loop {
        let (home, has_peers) = (home.clone(), client.known_controllers().len() > 1);
        let is_to_seal = has_peers && {
            let home = home.clone();
            off_thread(move || Ok(is_in_maintenance(&home))).await.unwrap_or(true)
        };
        meters.borrow_and_update().values().for_each(|meter| meter.set_sealing(is_to_seal));
        let is_sealed = is_to_seal && meters.borrow().values().all(Meter::is_sealed);
        if is_sealed != is_closed {
            return;
        } else if !has_peers || is_sealed {
            lock = None;
        } else if lock.is_none() {
            lock = off_thread(move || try_lock(&home)).await.unwrap_or_default();
        }
        tokio::select! {
            () = sleep(LOOK_EVERY) => {}
            _ = meters.changed() => {}
        }
    }
}
