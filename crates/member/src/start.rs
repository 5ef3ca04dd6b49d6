//! From a launch file to a running member.

use std::io;
use std::os::fd::AsFd;
use std::path::Path;
use std::process::ExitCode;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::{Context, ensure};
use ebb_coordinator::ControlPlane;
use ebb_protocol::format::Features;
use ebb_protocol::launch::{BAD_CONFIG_EXIT_CODE, LAUNCH_FORMAT, MemberLaunch};
use ebb_protocol::store::Store;
use ebb_protocol::{BootId, LogLevel};
use ebb_storage::{DiskStore, Options};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, LocalOptions};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tracing::{Level, error, info};

use crate::batching::Batching;
use crate::member::Member;
use crate::volume::Volume;
use crate::{control, huge_pages, map_feed, port};

/// Runs until the process is killed, or fails. The launch file says how much to log.
pub fn run(launch_file: &Path, start_logging: fn(Level)) -> ExitCode {
    let launch = match read_launch(launch_file) {
        Ok(launch) => launch,
        Err(error) => {
            eprintln!("cannot read {}: {error:#}", launch_file.display());
            return ExitCode::FAILURE;
        }
    };
    start_logging(log_level(launch.config.log_level));
    let (cache, memory) = (launch.config.cache_size, host_memory());
    if cache > memory {
        error!("cacheSize is {} MiB, and this host has only {} MiB of memory", cache >> 20, memory >> 20);
        return ExitCode::from(BAD_CONFIG_EXIT_CODE as u8);
    }
    let Err(error) = serve(launch);
    error!("{error:#}");
    ExitCode::FAILURE
}

fn read_launch(path: &Path) -> anyhow::Result<MemberLaunch> {
    let launch: MemberLaunch = serde_json::from_slice(&std::fs::read(path)?)?;
    ensure!(
        launch.format == LAUNCH_FORMAT,
        "it has format {}, and this build reads {LAUNCH_FORMAT}",
        launch.format
    );
    Ok(launch)
}

fn log_level(level: LogLevel) -> Level {
    match level {
        LogLevel::Error => Level::ERROR,
        LogLevel::Warn => Level::WARN,
        LogLevel::Info => Level::INFO,
        LogLevel::Debug => Level::DEBUG,
        LogLevel::Trace => Level::TRACE,
    }
}

fn host_memory() -> u64 {
    let system = rustix::system::sysinfo();
    system.totalram * u64::from(system.mem_unit)
}

fn serve(launch: MemberLaunch) -> anyhow::Result<std::convert::Infallible> {
    let keyring = ebb_tls::Keyring::of_host(&launch.host_folder)?;
    let volume = Volume::lock(&launch.volume, &launch.high_water_dir)?;
    let launch = MemberLaunch { volume: ".".into(), ..launch };
    huge_pages::suit_folder(&volume.data);
    let boot = BootId(rand::random());
    let (wake, batching) = (Arc::new(Notify::new()), Arc::new(Batching::default()));
    let mut store = open_store(&launch, &volume, boot, wake.clone(), batching.clone())
        .context("cannot open the volume's data")?;
    volume.keep(&store).context("cannot stamp the volume")?;
    store.read_in_background();
    info!(member = %launch.member, %boot, address = %launch.address, "started");
    let lingering = batching.clone();
    let mut runtime = Builder::new_current_thread();
    runtime.enable_all().on_thread_park(move || lingering.linger());
    runtime.build_local(LocalOptions::default())?.block_on(async {
        let listener = inherited_listener().context("standard input is not a listening socket")?;
        let (control, events) = ControlPlane::start(&launch, boot, store.disk_id(), &keyring);
        let member = Rc::new(Member::new(launch, boot, store, control, wake));
        crate::backup::resume_keeping(&member);
        spawn_local(control::converse(member.clone(), events));
        spawn_local(map_feed::watch_gateway(member.clone()));
        spawn_local(port::listen(member.clone(), listener));
        Ok(spawn_local(member.pump(batching)).await?)
    })
}

fn open_store(
    launch: &MemberLaunch,
    volume: &Volume,
    boot: BootId,
    wake: Arc<Notify>,
    batching: Arc<Batching>,
) -> io::Result<DiskStore> {
    DiskStore::open(Options {
        dir: launch.volume.join(ebb_protocol::launch::DATA),
        origin: volume.origin,
        high_water_dir: launch.high_water_dir.clone(),
        cluster: launch.cluster,
        member: launch.member,
        boot,
        features: Features::of_process().clone(),
        cache_bytes: launch.config.cache_size,
        wake: Arc::new(move || {
            batching.note_store_wake();
            wake.notify_one();
        }),
    })
}

fn inherited_listener() -> io::Result<TcpListener> {
    let listener = std::net::TcpListener::from(io::stdin().as_fd().try_clone_to_owned()?);
    listener.set_nonblocking(true)?;
    TcpListener::from_std(listener)
}
