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
use crate::files;
use crate::runtime::off_thread;
use crate::seal_file::saved_in;

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// When the first runs out, if all of the home's hosts are sealed for one.
fn maintenance_until(home: &Home) -> Option<jiff::Timestamp> {
    folders_of_hosts(home).map(|it| saved_in(&it)?.maintenance_until).min()?
}

fn try_lock(home: &Home) -> Result<Option<File>> {
    files::try_lock(&endpoint_folder(home).join("serving"))
}

/// Whether a host's seal isn't complete, because its machine's endpoint has yet to follow it.
pub(crate) async fn awaits_endpoint(home: Home) -> bool {
    // A lock that can't be opened, as on a machine with no endpoint, has no holder.
    off_thread(move || Ok(maintenance_until(&home).is_some() && try_lock(&home)?.is_none()))
        .await
        .unwrap_or(false)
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
        let until = {
            let home = home.clone();
            off_thread(move || Ok(has_peers.then(|| maintenance_until(&home)).flatten())).await
        };
        let until = until.unwrap_or(Some(jiff::Timestamp::MIN));
        let is_to_seal = until.is_some();
        meters.borrow_and_update().values().for_each(|meter| meter.set_sealing(is_to_seal));
        let is_sealed = is_to_seal && meters.borrow().values().all(Meter::is_sealed);
        // Any number of seals may outlast their maintenances, and some endpoint must stay open.
        if (is_sealed && until > Some(client.now())) != is_closed {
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
