//! Starting the orchestrator in a home.

use std::{fs::File, io, path::Path, process::ExitCode, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use ebb_api::{Home, Period};

use crate::{
    Core, Entry, Settings,
    feed::Feed,
    server,
    service::Service,
    store::Store,
    writer::{Clock, Writer},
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
        let advice = if is_full { "; its disk is full; free some space and run `ebb up`" } else { "" };
        tracing::error!("{error:#}{advice}");
    }
    ExitCode::FAILURE
}

fn settings_from_environment() -> Result<Settings> {
    let mut settings = Settings::default();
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
    home.create().with_context(|| format!("cannot create {}", home.root().display()))?;
    let lock = lock(home).await?;
    ebb_files::replace(&home.orchestrator_pid(), format!("{}\n", std::process::id()).as_bytes())?;
    let (store, saved) = Store::open(&home.store_file())?;
    let events = saved
        .iter()
        .filter_map(|entry| if let Entry::Event(event) = entry { Some(event.clone()) } else { None });
    let (events, clock) = (events.collect(), Clock::start());
    let operator_timeout = settings.operator_timeout;
    let core = Core::restore(saved, settings, rand::random(), clock.now());
    let feed = Arc::new(Feed::new(core.objects().clone(), events, rand::random_range(1..u64::MAX)));
    let (writer, failure) = Writer::spawn(core, store, feed.clone(), clock);
    let service = Arc::new(Service::new(feed, writer));
    let serving = server::bind(home, service.clone())?;
    Ok(async move {
        let _lock = lock;
        tokio::select! {
            () = serving => Ok(()),
            never = service.restart_hung_operators(operator_timeout) => never,
            never = service.drive_rollouts() => never,
            error = failure => Err(error.unwrap_or_else(|_| anyhow!("the store's thread ended"))),
        }
    })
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
