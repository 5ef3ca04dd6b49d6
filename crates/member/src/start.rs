//! From a launch file to a running member.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::path::Path;
use std::process::ExitCode;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use ebb_coordinator::ControlPlane;
use ebb_net::{Channel, MAGIC};
use ebb_protocol::launch::{BAD_CONFIG_EXIT_CODE, LAUNCH_FORMAT, MemberLaunch};
use ebb_protocol::{BootId, LogLevel};
use ebb_storage::{DiskStore, Options};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, LocalOptions};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tracing::{Level, debug, error, info, warn};

use crate::cadence::Cadence;
use crate::member::Member;
use crate::parting::Notice;
use crate::{clients, control, copies, gateways, huge_pages, metrics, parting, peers};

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
    let volume =
        File::open(&launch.volume).with_context(|| format!("cannot open {}", launch.volume.display()))?;
    volume.lock().context("cannot lock the volume")?;
    huge_pages::suit_folder(&launch.volume.join("data"));
    let boot = BootId(rand::random());
    let (wake, cadence) = (Arc::new(Notify::new()), Arc::new(Cadence::default()));
    let store =
        open_store(&launch, boot, wake.clone(), cadence.clone()).context("cannot open the volume's data")?;
    info!(member = %launch.member, %boot, address = %launch.address, "started");
    let napping = cadence.clone();
    let mut runtime = Builder::new_current_thread();
    runtime.enable_all().on_thread_park(move || napping.nap());
    runtime.build_local(LocalOptions::default())?.block_on(async {
        let listener = inherited_listener().context("standard input is not a listening socket")?;
        let (control, events) = ControlPlane::start(&launch, boot);
        let member = Rc::new(Member::new(launch, boot, store, control, wake));
        spawn_local(control::converse(member.clone(), events));
        spawn_local(parting::await_removal(member.clone()));
        spawn_local(listen(member.clone(), listener));
        Ok(spawn_local(member.pump(cadence)).await?)
    })
}

fn open_store(
    launch: &MemberLaunch,
    boot: BootId,
    wake: Arc<Notify>,
    cadence: Arc<Cadence>,
) -> io::Result<DiskStore> {
    DiskStore::open(Options {
        dir: launch.volume.join("data"),
        marks_dir: launch.marks.clone(),
        cluster: launch.cluster,
        member: launch.member,
        boot,
        cache_bytes: launch.config.cache_size,
        wake: Arc::new(move || {
            cadence.note_store_wake();
            wake.notify_one();
        }),
    })
}

fn inherited_listener() -> io::Result<TcpListener> {
    let listener = std::net::TcpListener::from(io::stdin().as_fd().try_clone_to_owned()?);
    listener.set_nonblocking(true)?;
    TcpListener::from_std(listener)
}

async fn listen(member: Rc<Member>, listener: TcpListener) {
    let mut removal = member.parting.notice();
    loop {
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            () = removal.given() => return,
        };
        match accepted {
            Ok((stream, _)) => drop(spawn_local(greet(member.clone(), stream, member.parting.notice()))),
            Err(error) => {
                warn!("cannot accept a connection: {error}; check the limit on open files (ulimit -n)");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

/// Clients and peers share the port. The first byte tells them apart.
async fn greet(member: Rc<Member>, stream: TcpStream, mut removal: Notice) {
    // A machine that loses power never closes its connections.
    let _ = rustix::net::sockopt::set_socket_keepalive(&stream, true);
    let _ = rustix::net::sockopt::set_tcp_keepidle(&stream, Duration::from_secs(300));
    let mut first = [0];
    let peek = tokio::time::timeout(clients::TIME_TO_AUTHENTICATE, stream.peek(&mut first));
    let peeked = tokio::select! {
        peeked = peek => peeked,
        () = removal.given() => return member.parting.hand_over(stream, 0).await,
    };
    let Ok(Ok(1)) = peeked else { return };
    if first[0] != MAGIC {
        return clients::serve(member, stream, removal).await;
    }
    drop(removal);
    match member.endpoint.accept(stream).await {
        Ok((peer, stream)) if peer.channel == Channel::Shard => peers::serve(member, peer, stream).await,
        Ok((peer, stream)) if peer.channel == Channel::Copy => copies::serve(member, peer, stream).await,
        Ok((peer, stream)) if peer.channel == Channel::Metrics => metrics::serve(&member, peer, stream).await,
        Ok((peer, stream)) if peer.channel == Channel::Gateway => gateways::serve(member, stream).await,
        Ok((peer, stream)) => member.control.accept(peer, stream),
        Err(error) => debug!("refused a peer: {error}"),
    }
}
