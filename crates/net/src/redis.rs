//! Asking a member as a Redis client does.

use std::io;

use bytes::Bytes;
use ebb_resp::Replies;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// Sends an encoded command on a connection that awaits no other reply, and returns the encoded reply.
pub async fn ask(stream: &mut TcpStream, command: &[u8]) -> io::Result<Bytes> {
    stream.write_all(command).await?;
    next_reply(stream, &mut Replies::default()).await
}

pub async fn next_reply(source: &mut (impl AsyncRead + Unpin), input: &mut Replies) -> io::Result<Bytes> {
    loop {
        if let Some(reply) = input.take() {
            return Ok(reply);
        }
        if source.read_buf(input.room()).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
}
