//! A member that is being removed leaves its clients' connections to its agent, so that none of them breaks.

use std::cell::OnceCell;
use std::io;
use std::os::fd::AsFd;
use std::rc::Rc;

use ebb_net::bequest;
use tokio::io::Interest;
use tokio::net::{TcpStream, UnixStream};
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

/// Does nothing if standard output is no socket, or the agent dies first.
pub async fn await_removal(member: Rc<Member>) -> io::Result<()> {
    let output = io::stdout().as_fd().try_clone_to_owned()?;
    rustix::net::sockopt::socket_type(&output)?;
    let agent = std::os::unix::net::UnixStream::from(output);
    agent.set_nonblocking(true)?;
    let agent = UnixStream::from_std(agent)?;
    let (parting, mut asked) = (&member.parting, [0]);
    agent.async_io(Interest::READABLE, || Ok(rustix::io::read(&agent, &mut asked)?)).await?;
    if asked == [bequest::VERSION] {
        let agent = parting.agent.get_or_init(|| agent);
        parting.has_begun.send_replace(true);
        parting.has_begun.closed().await;
        rustix::net::shutdown(agent, rustix::net::Shutdown::Write)?;
    }
    Ok(())
}
