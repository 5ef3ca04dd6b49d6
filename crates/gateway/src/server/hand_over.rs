//! Drives a service's [`HandOver`], and carries its introductions to other gateways.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ebb_resp::Introduction;
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};
use tracing::info;

use super::contacts::Contacts;
use super::introductions::signature;
use crate::hand_over::{HandOver, Letter, Plan, Purpose};

const STEP: Duration = Duration::from_millis(10);
/// Once it is sealed, only latecomers wait for a step.
const SEALED_STEP: Duration = Duration::from_millis(50);
const INTRODUCE_WITHIN: Duration = Duration::from_millis(300);
const MOST_REPLY_BYTES: u64 = 1 << 20;

pub fn start(contacts: &Arc<Contacts>, is_sealed: bool) -> impl Future<Output = ()> + use<> {
    contacts.asked.send_modify(|asked| asked.is_to_seal = is_sealed);
    run(contacts.clone(), is_sealed.then(|| HandOver::sealed(number(), contacts.address, Duration::ZERO)))
}

async fn run(contacts: Arc<Contacts>, first: Option<HandOver>) {
    contacts.set_leaving(first.is_some());
    let (started, mut requests, mut spreads) = (Instant::now(), contacts.asked.subscribe(), 0);
    let mut current = first.map(|first| (Purpose::Seal, first));
    loop {
        let asked = *requests.borrow_and_update();
        let is_spreading = current
            .as_ref()
            .is_some_and(|(it, work)| *it == Purpose::Spread && !work.may_end(started.elapsed()));
        let is_to_spread =
            current.is_none() && std::mem::replace(&mut spreads, asked.spreads) < asked.spreads;
        let purpose = match asked.is_to_seal {
            true => Some(Purpose::Seal),
            false => (is_spreading || is_to_spread).then_some(Purpose::Spread),
        };
        if purpose != current.as_ref().map(|(purpose, _)| *purpose) {
            let from = contacts.address;
            info!("hand-over at {from}: {purpose:?}");
            contacts.set_leaving(asked.is_to_seal);
            current = purpose.map(|it| (it, HandOver::new(it, number(), from, started.elapsed())));
        }
        let Some((purpose, work)) = &mut current else {
            contacts.census(Plan::default()).await;
            let _ = requests.wait_for(|asked| asked.is_to_seal || asked.spreads > spreads).await;
            continue;
        };
        let Some(census) = contacts.census(work.plan()).await else { return };
        let letters = work.advance(census, started.elapsed());
        let is_sealed = *purpose == Purpose::Seal && work.is_complete();
        if is_sealed {
            contacts.asked.send_if_modified(|it| it.sealed.replace(asked.seals) != Some(asked.seals));
        }
        post(&contacts, letters).await;
        let _ = timeout(if is_sealed { SEALED_STEP } else { STEP }, requests.changed()).await;
    }
}

/// Some clients read it as a signed number.
fn number() -> u32 {
    rand::random::<u32>() >> 1
}

async fn post(contacts: &Arc<Contacts>, letters: Vec<Letter>) {
    let mut by_gateway = BTreeMap::<SocketAddr, (Vec<Introduction>, bool)>::new();
    for Letter { to, introduction, is_first } in letters {
        if to == contacts.address {
            contacts.introductions.note_own(introduction);
            continue;
        }
        let (introductions, is_awaited) = by_gateway.entry(to).or_default();
        introductions.push(introduction);
        *is_awaited |= is_first;
    }
    let awaited = by_gateway.into_iter().filter_map(|(to, (introductions, is_awaited))| {
        let task = tokio::spawn(timeout(INTRODUCE_WITHIN, introduce(contacts.clone(), to, introductions)));
        is_awaited.then_some(task)
    });
    join_all(awaited).await;
}

async fn introduce(
    contacts: Arc<Contacts>,
    to: SocketAddr,
    introductions: Vec<Introduction>,
) -> io::Result<()> {
    let mut requests = ebb_resp::command(&["AUTH", &contacts.access.password]).to_vec();
    for introduction in introductions {
        let ([client, from, is_busy], signature) =
            (introduction.words(), signature(&contacts.access.peer_key, introduction));
        requests.extend(ebb_resp::command(&["CLIENT", "INTRODUCE", &client, &from, &is_busy, &signature]));
    }
    requests.extend(ebb_resp::command(&["QUIT"]));
    let mut socket = TcpStream::connect(to).await?;
    socket.write_all(&requests).await?;
    socket.take(MOST_REPLY_BYTES).read_to_end(&mut Vec::new()).await.map(drop)
}
