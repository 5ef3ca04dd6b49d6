//! Clients' TLS handshakes. Each costs as much as a hundred requests, so they have threads of their own, and a crowd that
//! connects at once holds up nobody who is connected.

use std::io;
use std::sync::{Mutex, PoisonError};

use ebb_net::{Socket, Stream};
use ebb_tls::{Keyring, Session};
use tokio::runtime::{Builder, Runtime};
use tokio::task::AbortHandle;

pub struct Handshakes {
    pub keyring: Keyring,
    threads: usize,
    /// From the first handshake on.
    runtime: Mutex<Option<Runtime>>,
}

/// Dropping it ends the handshake. Its event loop does so with any stranger that takes too long.
pub struct Handshake(AbortHandle);

impl Handshakes {
    pub fn new(keyring: Keyring, threads: usize) -> Self {
        Self { keyring, threads, runtime: Mutex::default() }
    }

    /// It has let go of the socket by the time that it calls `done`.
    pub fn start(
        &self,
        socket: Socket,
        done: impl FnOnce(io::Result<Session>) + Send + 'static,
    ) -> io::Result<Handshake> {
        let (mut runtime, keyring) =
            (self.runtime.lock().unwrap_or_else(PoisonError::into_inner), self.keyring.clone());
        let runtime = match &mut *runtime {
            Some(runtime) => runtime,
            none => none.insert(
                Builder::new_multi_thread()
                    .worker_threads(self.threads)
                    .thread_name("handshakes")
                    .enable_all()
                    .build()?,
            ),
        };
        let handshake = async move {
            let mut stream = Stream::new(socket)?;
            let established = ebb_tls::accept_client(&mut stream, &keyring.current()).await?;
            ebb_net::acknowledge_now(&stream);
            Ok(established.session)
        };
        let task = runtime.spawn(async { done(handshake.await) });
        Ok(Handshake(task.abort_handle()))
    }
}

impl Drop for Handshakes {
    fn drop(&mut self) {
        self.runtime.get_mut().ok().and_then(Option::take).into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Drop for Handshake {
    fn drop(&mut self) {
        self.0.abort();
    }
}
