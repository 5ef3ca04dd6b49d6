//! Fetches the pages of a client's scan from whichever members lead their shards, this one included.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use ebb_net::redis::ask;
use ebb_resp::Server;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::member::Member;

const PATIENCE: Duration = Duration::from_secs(10);
/// A primary that is silent for this long may be frozen, and replaced by now.
const ATTEMPT: Duration = Duration::from_secs(4);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
const NO_PAGE: &[u8] = b"-TRYAGAIN the primary of the next shard to scan does not answer\r\n";

/// Keeps its connection to the last primary, which has the next page too until the shard ends.
#[derive(Default)]
pub struct Pages(Option<(SocketAddr, TcpStream)>);

impl Pages {
    /// Returns the encoded reply for the client. A page is only read, so it is safe to ask again.
    pub async fn fetch(&mut self, member: &Member, slot: u16, command: &[u8]) -> Bytes {
        let ask_until_answered = async {
            let mut redirected = None;
            loop {
                let is_second_try = redirected.is_some();
                let to = redirected.take().or(member.redirect(slot)).unwrap_or(member.launch.address);
                if let Ok(Ok(reply)) = timeout(ATTEMPT, self.attempt(to, member.password(), command)).await {
                    match ebb_resp::moved_to(&reply) {
                        Some(to) => redirected = Some(to),
                        None => return reply,
                    }
                }
                if is_second_try || redirected.is_none() {
                    sleep(RETRY_PAUSE).await;
                }
            }
        };
        timeout(PATIENCE, ask_until_answered).await.unwrap_or(Bytes::from_static(NO_PAGE))
    }

    async fn attempt(&mut self, to: SocketAddr, password: &str, command: &[u8]) -> io::Result<Bytes> {
        let mut stream = match self.0.take() {
            Some((address, stream)) if address == to => stream,
            _ => {
                let mut stream = TcpStream::connect(to).await?;
                stream.set_nodelay(true)?;
                if ask(&mut stream, &ebb_resp::command(&["AUTH", password])).await?.starts_with(b"-") {
                    return Err(io::ErrorKind::PermissionDenied.into());
                }
                stream
            }
        };
        let reply = ask(&mut stream, command).await?;
        self.0 = Some((to, stream));
        Ok(reply)
    }
}
