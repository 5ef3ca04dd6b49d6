//! Starting the orchestrator in a home.

use std::{fs::File, io, path::Path, process::ExitCode, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use ebb_api::{Home, Period, RootKey};
use ebb_identity::Issuer;
use ebb_protocol::format::Features;

use crate::{
    Entry, Settings,
    controller::{Controller, is_replicated},
    replica::{Rows, edits_of},
    server::Port,
    store::Store,
};

/// The whole process. It has no shutdown but a signal, since all that it has promised is already on disk.
pub fn run(home: &Path) -> ExitCode {
    let threads = std::thread::available_parallelism().map_or(2, usize::from).clamp(2, 8);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build();
    let runtime =
        runtime.context("cannot start threads; check the limit on processes (`ulimit -u`, TasksMax)");
    let result = runtime.and_then(|runtime| {
        runtime.block_on(async { start(&Home::new(home)?, settings_from_environment()?).await?.await })
    });
    if let Err(error) = result {
        let is_full =
            error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::StorageFull);
        let advice = if is_full { "; the disk is full; free some space and run `ebb up`" } else { "" };
        tracing::error!("{error:#}{advice}");
    }
    ExitCode::FAILURE
}

fn settings_from_environment() -> Result<Settings> {
    let (release, features) = (ebb_release::own().clone(), Features::of_process().clone());
    let mut settings = Settings { release, features, ..Settings::default() };
    for (variable, setting) in [
        ("EBB_TICKET_LIFETIME", &mut settings.ticket_lifetime),
        ("EBB_OPERATOR_TIMEOUT", &mut settings.operator_timeout),
    ] {
        if let Ok(text) = std::env::var(variable) {
            *setting = text.parse::<Period>().map_err(|why| anyhow!("{variable}: {why}"))?.0;
        }
    }
    ensure!(settings.operator_timeout.as_secs() >= 1, "EBB_OPERATOR_TIMEOUT must be 1s or more");
    Ok(settings)
}

/// Opens the store and the port. The future that it returns serves until the store fails.
pub async fn start(home: &Home, settings: Settings) -> Result<impl Future<Output = Result<()>> + use<>> {
    if !ebb_release::is_converting(home) {
        ebb_release::check_format(home)?;
    }
    home.create().with_context(|| format!("cannot create {}", home.root().display()))?;
    let lock = lock(home).await?;
    home.sync_found(Some(&home.orchestrator_dir()))?;
    ebb_files::replace(&home.orchestrator_pid(), format!("{}\n", std::process::id()).as_bytes())?;
    let alone = (!is_replicated(home)).then(|| open_store(home)).transpose()?;
    let port = Port::bind(home)?;
    let issuer = Issuer::start(home, port.place(home)).await?;
    let root_key = RootKey(issuer.shared().authority.root_key);
    let settings = Settings { root_key, ..settings };
    let (controller, running) = Controller::start(home, port.place(home), issuer.into(), settings, alone);
    Ok(async move {
        let _lock = lock;
        tokio::select! {
            () = port.serve(controller.clone()) => Ok(()),
            never = controller.keep_certificates_current() => match never {},
            outcome = running => outcome,
        }
    })
}

/// A new installation writes to its store before it makes its keys. So an empty store beside a key was lost.
fn open_store(home: &Home) -> Result<(Store, Rows)> {
    let (store, rows) = Store::open(&home.store_file())?;
    let has_key = home.token_file().try_exists()? || home.key_bundle().try_exists()?;
    if has_key && !rows.is_empty() {
        return Ok((store, rows));
    }
    let version = rows.is_empty().then_some(Entry::Version(0));
    let edits = edits_of([Entry::ReplacesLostStore(has_key)].iter().chain(&version));
    store.write(edits).map_err(|error| Store::explain(&home.store_file(), error))?;
    let rows = store.read()?;
    Ok((store, rows))
}

/// Waits a little, because a process that was just killed, or one that is only checking, may still hold the lock.
async fn lock(home: &Home) -> Result<File> {
    let file = File::options().create(true).append(true).open(home.orchestrator_lock())?;
    for _ in 0..100 {
        if file.try_lock().is_ok() {
            return Ok(file);
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    Err(anyhow!("an orchestrator is already running in {}", home.root().display()))
}
