//! A member that is being removed leaves its clients' connections to its agent, so that none of them breaks.

use std::cell::OnceCell;
use std::io;
use std::os::fd::AsFd;
use std::rc::Rc;

use ebb_net::bequest;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpStream, UnixListener, UnixStream};
use tokio::sync::watch;

use crate::member::Member;

#[derive(Default)]
pub struct Parting {
    has_begun: watch::Sender<bool>,
    agent: OnceCell<UnixStream>,
}

/// The agent is kept waiting for as long as one of these exists.
pub struct Notice(watch::Receiver<bool>);

impl Parting {
    pub fn notice(&self) -> Notice {
        Notice(self.has_begun.subscribe())
    }

    pub async fn hand_over(&self, stream: TcpStream, login: u8) {
        if let Some(agent) = self.agent.get() {
            let _ = bequest::send(agent, stream, login).await;
        }
    }
}

impl Notice {
    pub async fn given(&mut self) {
        let _ = self.0.wait_for(|has_begun| *has_begun).await;
    }
}

/// Does nothing if standard output is no socket.
pub async fn await_removal(member: Rc<Member>) -> io::Result<()> {
    let output = io::stdout().as_fd().try_clone_to_owned()?;
    rustix::net::sockopt::socket_type(&output)?;
    let agent = std::os::unix::net::UnixStream::from(output);
    agent.set_nonblocking(true)?;
    let mut agent = UnixStream::from_std(agent)?;

    let path = member.launch.marks.join(bequest::SOCKET);
    let _ = std::fs::remove_file(&path);
    let later_agents = UnixListener::bind(path);
    while agent.read_u8().await.ok() != Some(bequest::VERSION) {
        let Ok(later_agents) = &later_agents else { return Ok(()) };
        (agent, _) = later_agents.accept().await?;
        let _ = bequest::send(&agent, io::stdin(), 0).await;
    }

    let parting = &member.parting;
    let agent = parting.agent.get_or_init(|| agent);
    parting.has_begun.send_replace(true);
    parting.has_begun.closed().await;
    Ok(rustix::net::shutdown(agent, rustix::net::Shutdown::Write)?)
}
