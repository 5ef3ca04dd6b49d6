//! A local gateway's signals. They are blocked, and watched through descriptors. So one that comes during an upgrade
//! stays pending through the `exec`, and the new program obeys it.

use std::io;

use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

const STOP: [Signal; 2] = [Signal::SIGTERM, Signal::SIGINT];
const UPGRADE: [Signal; 1] = [Signal::SIGUSR2];

fn all() -> SigSet {
    STOP.into_iter().chain(UPGRADE).collect()
}

/// Due before the first thread starts, since each inherits the mask.
pub fn block() -> io::Result<()> {
    Ok(all().thread_block()?)
}

pub struct Signals {
    stop: AsyncFd<SignalFd>,
    upgrade: AsyncFd<SignalFd>,
}

impl Signals {
    #[allow(unsafe_code)]
    pub fn watch() -> io::Result<Signals> {
        let watch = |signals: &[Signal]| {
            let (set, flags) =
                (signals.iter().copied().collect(), SfdFlags::SFD_NONBLOCK | SfdFlags::SFD_CLOEXEC);
            let descriptor = SignalFd::with_flags(&set, flags)?;
            // SAFETY: the descriptor stays open, and the same, until it is dropped.
            io::Result::Ok(unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?)
        };
        Ok(Signals { stop: watch(&STOP)?, upgrade: watch(&UPGRADE)? })
    }

    /// The signal stays pending, so every later call returns at once.
    pub async fn until_stopped(&self) {
        drop(self.stop.readable().await);
    }

    pub async fn next_upgrade(&self) -> io::Result<()> {
        let take = |it: &SignalFd| it.read_signal()?.map(drop).ok_or(io::ErrorKind::WouldBlock.into());
        self.upgrade.async_io(Interest::READABLE, take).await
    }

    /// Before the `exec` of a program that has handlers instead, which a pending signal would kill. Returns whether a
    /// signal was dropped.
    pub fn unblock(&self) -> io::Result<bool> {
        let mut has_dropped = false;
        for signals in [&self.stop, &self.upgrade] {
            while signals.get_ref().read_signal()?.is_some() {
                has_dropped = true;
            }
        }
        all().thread_unblock()?;
        Ok(has_dropped)
    }
}
