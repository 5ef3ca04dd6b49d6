//! What a lone controller checks before it takes a second. There is no way back from being replicated, and a sole
//! replica needs a person after each reboot.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use ebb_api::{Error, Result};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpSocket;
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(3);
const PIECE_BYTES: usize = 4 << 10;
/// Far more than the call's own buffer holds, and less than a socket takes before anybody has accepted it.
const PIECES: usize = 10;

/// A path may carry a handshake and lose every full packet. So the newcomer's machine must acknowledge some of those.
pub async fn call_back(newcomer: SocketAddr) -> Result<()> {
    let sent = timeout(PATIENCE, send_full_packets(newcomer)).await;
    match sent.unwrap_or_else(|elapsed| Err(elapsed.into())) {
        // A controller that is running already has read them, and hung up.
        Err(error) if !matches!(error.kind(), ErrorKind::ConnectionReset | ErrorKind::BrokenPipe) => {
            Err(Error::refused(format!(
                "the controller cannot reach {newcomer} ({error}); open that port to packets of any size, and join again"
            )))
        }
        _ => Ok(()),
    }
}

async fn send_full_packets(to: SocketAddr) -> io::Result<()> {
    let socket = if to.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_send_buffer_size(PIECE_BYTES as u32)?;
    socket.set_nodelay(true)?;
    let mut stream = socket.connect(to).await?;
    for _ in 0..PIECES {
        stream.write_all(&[0; PIECE_BYTES]).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_newcomer_need_only_listen_but_must_take_data() {
    let is_reached_with = async |buffer: Option<u32>| {
        let socket = TcpSocket::new_v4().unwrap();
        buffer.into_iter().for_each(|bytes| socket.set_recv_buffer_size(bytes).unwrap());
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listener = socket.listen(1).unwrap();
        call_back(listener.local_addr().unwrap()).await.is_ok()
    };
    assert!(is_reached_with(None).await);
    assert!(!is_reached_with(Some(1)).await);
}
