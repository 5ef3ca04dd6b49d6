//! Passes Lua scripts on to the cluster's other gateways.
//!
//! A client that loads a script on every primary of its map has reached only one gateway. A delivery that fails leaves a
//! client with `NOSCRIPT`, and some libraries then send the source behind their later calls. So a hand-over waits for its own.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ebb_net::NetError;
use futures::{FutureExt, StreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::server::Role;
use crate::server::contacts::{Contacts, log_in};

const AT_ONCE: usize = 16;
const SEND_WITHIN: Duration = Duration::from_secs(2);

/// Gives each script that a client loads here to all others. A local gateway knows none.
pub async fn keep_sharing(contacts: Arc<Contacts>) {
    while contacts.role.token().is_none() {
        contacts.script_was_loaded.notified().await;
        // The endpoint sends each client on to a gateway, which may have started since the script was last loaded.
        let sources = contacts.scripts.take_loaded(contacts.role == Role::Endpoint);
        let gateways = contacts.outlook.borrow().gateways(contacts.address);
        send(contacts.clone(), gateways.into_iter().collect(), [sources, Vec::new()]).await;
    }
}

/// For gateways that are about to get clients from this one.
pub fn send_all(contacts: &Arc<Contacts>, gateways: Vec<SocketAddr>) -> Option<JoinHandle<()>> {
    (!gateways.is_empty()).then(|| tokio::spawn(send(contacts.clone(), gateways, contacts.scripts.sources())))
}

async fn send(contacts: Arc<Contacts>, gateways: Vec<SocketAddr>, [loaded, run]: [Vec<Bytes>; 2]) {
    if loaded.is_empty() && run.is_empty() {
        return;
    }
    // The last empty word divides the two kinds. Release 0.6.0 keeps them all as loaded ones.
    let sources = loaded.into_iter().chain([Bytes::new()]).chain(run.into_iter().filter(|it| !it.is_empty()));
    let words = [Bytes::from("SCRIPT"), "KEEP".into()].into_iter().chain(sources);
    let (requests, contacts) =
        (&[ebb_resp::command(&Vec::from_iter(words)), "QUIT\r\n".into()].concat(), &contacts);
    let deliver = async |to| {
        let mut socket = log_in(contacts, to).await?;
        socket.write_all(requests).await?;
        Ok::<_, NetError>(socket.take(1024).read_to_end(&mut Vec::new()).await?)
    };
    let others = futures::stream::iter(gateways.into_iter().filter(|to| *to != contacts.address));
    others.for_each_concurrent(AT_ONCE, |to| timeout(SEND_WITHIN, deliver(to)).map(drop)).await;
}
