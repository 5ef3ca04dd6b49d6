//! A local gateway becomes the program that is now in its file, and keeps its connections and its process id. So
//! whatever started it needs to know nothing of that.
//!
//! That takes two [successions](super::super::succession). It starts the new program as a *stand-in*, and passes its
//! clients there. If the stand-in doesn't get that far, nothing has changed. It then executes the new program itself, and
//! takes them back.

use std::env;
use std::fs::File;
use std::io::{stdin, stdout};
use std::net::TcpListener;
use std::ops::ControlFlow;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use rustix::process::{WaitOptions, getppid, wait};
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::super::STOPS_WITHIN;
use super::super::channel::Channel;
use super::super::succession::{READY_WITHIN, pass_clients, take_clients};
use super::Local;
use super::signals::Signals;
use crate::runtime::off_thread;

/// Set for both. Each gets its clients on its standard input, and the stand-in gives them back on its standard output.
const PART_VARIABLE: &str = "EBB_GATEWAY_PART";
const STAND_IN: &str = "stand-in";
const SUCCESSOR: &str = "successor";
/// A connection moves once it has read its replies. Only the upgrade waits for that, so a slow reader gets this long.
const PASSED_WITHIN: Duration = Duration::from_secs(600);
const PARENT_POLL: Duration = Duration::from_millis(100);

pub struct Predecessor {
    channel: Channel,
    /// The listener, and the folder's lock.
    pub port: Option<(TcpListener, File)>,
    pub first_connection: u64,
    introductions: Vec<u8>,
}

impl Predecessor {
    pub fn find() -> Result<Option<Predecessor>> {
        if env::var_os(PART_VARIABLE).is_none() {
            return Ok(None);
        }
        let channel = Channel::from(stdin().as_fd().try_clone_to_owned()?);
        let receive = || channel.receive()?.context("the gateway before has ended");
        let ((lock, _, first_connection), (listener, _, introductions)) = (receive()?, receive()?);
        let (port, first_connection) =
            (Some((listener.into(), lock.into())), serde_json::from_slice(&first_connection)?);
        Ok(Some(Predecessor { channel, port, first_connection, introductions }))
    }
}

/// As this process was started, since its own file may be gone, or a link may point elsewhere now.
fn command(part: &str, channel: OwnedFd) -> Result<Command> {
    let mut words = env::args_os();
    let mut command = Command::new(words.next().context("this process has no name")?);
    command.args(words).env(PART_VARIABLE, part).stdin(channel);
    Ok(command)
}

/// Returns once a stop can't wait for the upgrade any longer.
async fn stop_is_overdue(signals: &Signals) {
    signals.until_stopped().await;
    sleep(STOPS_WITHIN).await;
}

impl Local {
    /// Takes the clients. A stand-in then gives them back, and is to end.
    pub(super) async fn succeed(
        &self,
        predecessor: Predecessor,
        signals: &Signals,
    ) -> Result<ControlFlow<()>> {
        let parent = getppid();
        self.service().inherit_introductions(&predecessor.introductions)?;
        if env::var_os(PART_VARIABLE).is_some_and(|part| part == SUCCESSOR) {
            tokio::select! {
                () = take_clients(&self.services, predecessor.channel) => {}
                () = stop_is_overdue(signals) => return Ok(ControlFlow::Continue(())),
            }
            // The stand-in is its only child.
            tokio::task::spawn_blocking(|| wait(WaitOptions::empty()));
            info!("the upgrade is done");
            return Ok(ControlFlow::Continue(()));
        }
        take_clients(&self.services, predecessor.channel).await;
        let (channel, _) = self.offer_port(stdout().as_fd().try_clone_to_owned()?.into()).await?;
        // An orphan must not keep the folder's lock from the next gateway.
        let is_orphaned = async {
            while getppid() == parent {
                sleep(PARENT_POLL).await;
            }
        };
        self.pass_on(channel, is_orphaned).await.map(ControlFlow::Break)
    }

    async fn pass_on(&self, channel: Channel, is_cut_short: impl Future<Output = ()>) -> Result<()> {
        let patience = async { drop(timeout(PASSED_WITHIN, is_cut_short).await) };
        pass_clients(&self.services, &self.lock, channel, patience).await
    }

    /// Returns why the new program has failed, if this one can go on serving.
    pub(super) async fn upgrade(&self, signals: &Signals) -> Result<anyhow::Error> {
        info!("starting the new program");
        let start = async {
            let ((channel, its_input), (its_output, way_back)) = (Channel::pair()?, Channel::pair()?);
            let mut stand_in =
                command(STAND_IN, its_input)?.stdout(way_back).spawn().context("cannot start it")?;
            let failure = match timeout(READY_WITHIN, self.offer_port(channel)).await {
                Ok(Ok(ready)) => return Ok((ready, its_output)),
                Ok(Err(_)) => anyhow!("the new one has ended"),
                Err(_) => anyhow!("the new one wasn't ready within {READY_WITHIN:?}"),
            };
            stand_in.kill()?;
            off_thread(move || Ok(stand_in.wait()?)).await.and(Err(failure))
        };
        let ((channel, takes_blocked_signals), way_back) = match start.await {
            Ok(channels) => channels,
            Err(error) => {
                self.service().set_divided(false);
                return Ok(error);
            }
        };
        self.pass_on(channel, stop_is_overdue(signals)).await.context("the new program failed")?;
        if !takes_blocked_signals && signals.unblock()? {
            warn!("the earlier program can't be given the signal that came meanwhile; send it again");
        }
        Err(command(SUCCESSOR, way_back.into())?.exec()).context("cannot run the new program")
    }

    /// Returns once the other process serves beside this one, and is ready for its clients. It also says whether it
    /// takes blocked signals.
    async fn offer_port(&self, channel: Channel) -> Result<(Channel, bool)> {
        let service = self.service();
        service.set_divided(true);
        let listener =
            service.share_listeners().await.and_then(|mut all| all.pop()).context("it has no port")?;
        let (lock, introductions) = (OwnedFd::from(self.lock.try_clone()?), service.introductions());
        let first_connection = serde_json::to_vec(&self.gateway.unreached_connection_number())?;
        off_thread(move || {
            channel.send(&lock, "", &first_connection)?;
            channel.send(&listener, "", &introductions)?;
            channel.await_ready().map(|said| (channel, said))
        })
        .await
    }
}
