//! Drives a service's [`HandOver`] and its [`Moves`](crate::moves::Moves), and carries their letters to other gateways.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ebb_net::NetError;
use futures::FutureExt;
use futures::future::{join, join_all, join5};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tracing::info;

use super::Event;
use super::contacts::{Contacts, log_in};
use super::post::{division, lines, notes, scripts};
use crate::hand_over::{HandOver, Plan, Purpose};
use crate::moves::{DELIVER_WITHIN, Errands, Letter, Message};

const STEP: Duration = Duration::from_millis(10);
/// Once it is sealed, only latecomers wait for a step.
const SEALED_STEP: Duration = Duration::from_millis(50);
/// A hand-over waits no longer for a gateway to take its first introductions.
const INTRODUCE_WITHIN: Duration = Duration::from_millis(300);
/// Nor any longer, in all, for its clients' next gateways to take its scripts. That is part of the time that a seal may take.
const SCRIPTS_WITHIN: Duration = Duration::from_secs(1);
const MOST_REPLY_BYTES: u64 = 1 << 20;

pub fn start(contacts: &Arc<Contacts>, is_sealed: bool) -> impl Future<Output = ()> + use<> {
    contacts.asked.send_modify(|asked| asked.is_to_seal = is_sealed);
    notes::load(contacts);
    let first = is_sealed.then(|| HandOver::sealed(number(), contacts.address, Duration::ZERO));
    let errands = join5(
        run_errands(contacts.clone()),
        notes::keep_ageing(contacts.clone()),
        division::keep_exchanging(contacts.clone()),
        lines::keep_open(contacts.clone()),
        scripts::keep_sharing(contacts.clone()),
    );
    join(run(contacts.clone(), first), errands).map(drop)
}

struct ClosesQueues<'a>(&'a Contacts);

impl Drop for ClosesQueues<'_> {
    fn drop(&mut self) {
        self.0.post.queues.close();
    }
}

async fn run_errands(contacts: Arc<Contacts>) {
    let _closes = ClosesQueues(&contacts);
    loop {
        let Errands { letters, barriers, must_spread } = contacts.post.next_errands().await;
        if must_spread {
            // A spread that isn't yet counted as ended may have chosen its clients long ago, so it won't do.
            contacts.asked.send_modify(|it| it.spreads += 1);
        }
        if !barriers.is_empty() {
            contacts.loops.in_use().for_each(|id| contacts.loops.tell(id, Event::Barriers(barriers.clone())));
        }
        let (notes, others): (Vec<_>, _) =
            letters.into_iter().partition(|it| matches!(it.message, Message::Notes(_)));
        notes.into_iter().for_each(|letter| contacts.post.queues.send(&contacts, letter));
        post(&contacts, others);
    }
}

async fn run(contacts: Arc<Contacts>, first: Option<HandOver>) {
    contacts.set_leaving(first.is_some());
    let (started, mut requests, mut spreads) = (Instant::now(), contacts.asked.subscribe(), 0);
    let (mut current, mut has_had_clients) = (first.map(|first| (Purpose::Seal, first)), false);
    let (mut given_scripts, mut scripts_due) = (BTreeSet::new(), None);
    loop {
        let asked = *requests.borrow_and_update();
        contacts.post.moves(|moves, _| moves.is_cut_off = asked.is_isolated || asked.is_slow);
        let spread = current.as_ref().filter(|(it, _)| *it == Purpose::Spread).map(|(_, work)| work);
        // One that has found nobody to move mustn't hold up the next.
        let has_spread = spread
            .is_some_and(|work| work.may_end(started.elapsed()) || work.is_complete() && !has_had_clients);
        let is_spreading =
            spread.is_some_and(|work| !has_spread || work.awaits_a_pool() && asked.spreads == spreads);
        if has_spread && is_spreading && asked.spread != spreads {
            contacts.post.moves(|moves, now| moves.set_handing_over(false, now));
            contacts.asked.send_modify(|it| it.spread = spreads);
        }
        let is_to_spread =
            current.is_none() && std::mem::replace(&mut spreads, asked.spreads) < asked.spreads;
        // A client that was called back halfway would overtake its calls at the successor.
        let is_sealing = matches!(&current, Some((Purpose::Seal, work)) if work.is_under_way());
        let purpose = match asked.must_lose_its_clients() || is_sealing {
            true => Some(Purpose::Seal),
            false => (is_spreading || is_to_spread).then_some(Purpose::Spread),
        };
        if purpose != current.as_ref().map(|(purpose, _)| *purpose) {
            let from = contacts.address;
            info!("hand-over at {from}: {purpose:?}");
            contacts.post.moves(|moves, now| moves.set_handing_over(purpose.is_some(), now));
            contacts.set_leaving(purpose == Some(Purpose::Seal));
            (has_had_clients, given_scripts, scripts_due) = Default::default();
            current = purpose.map(|it| (it, HandOver::new(it, number(), from, started.elapsed())));
        }
        let Some((purpose, work)) = &mut current else {
            contacts.census(Plan::default()).await;
            contacts.asked.send_if_modified(|it| std::mem::replace(&mut it.spread, spreads) != spreads);
            let _ = requests.wait_for(|asked| asked.must_lose_its_clients() || asked.spreads > spreads).await;
            continue;
        };
        let plan = work.plan();
        has_had_clients |= !plan.has_no_clients();
        let Some(census) = contacts.census(plan.clone()).await else { return };
        contacts.post.moves(|moves, _| work.note_acknowledgements(moves));
        let letters = work.advance(census, started.elapsed());
        let is_sealed = *purpose == Purpose::Seal && work.is_complete();
        if is_sealed && asked.is_to_seal {
            contacts.asked.send_if_modified(|it| it.sealed.replace(asked.seals) != Some(asked.seals));
        }
        let is_awaited = letters.iter().any(|introduction| introduction.is_first);
        let letters = Vec::from_iter(letters.into_iter().map(|introduction| introduction.letter));
        let to_give = letters.iter().map(|it| it.to).filter(|to| given_scripts.insert(*to));
        let (successors, others) =
            to_give.partition(|to| letters.iter().any(|it| successor(it) == Some(*to)));
        scripts::send_all(&contacts, others);
        if let Some(delivery) = scripts::send_all(&contacts, successors) {
            let _ = timeout_at(*scripts_due.get_or_insert_with(|| Instant::now() + SCRIPTS_WITHIN), delivery)
                .await;
        }
        // Some of those gateways may be long gone, so nothing waits for them.
        post(&contacts, contacts.post.moves(|moves, _| moves.copies(&letters)));
        let deliveries = post(&contacts, contacts.post.moves(|moves, now| moves.prepare(letters, now)));
        if is_awaited {
            let _ = timeout(INTRODUCE_WITHIN, join_all(deliveries)).await;
        }
        // A step wakes every loop, a host has a service for each cluster, and a seal may last for days.
        let is_idle = is_sealed && plan == work.plan() && plan.has_no_clients();
        let next_step = async {
            sleep(if is_sealed || has_spread { SEALED_STEP } else { STEP }).await;
            if is_idle {
                contacts.loops.any_connection().await;
            }
        };
        tokio::select! {
            () = next_step => {}
            _ = requests.changed() => {}
        }
    }
}

fn successor(introduction: &Letter) -> Option<SocketAddr> {
    if let Message::Introduction { successor, .. } = introduction.message { successor } else { None }
}

/// Some clients read it as a signed number.
fn number() -> u32 {
    rand::random::<u32>() >> 1
}

fn post(contacts: &Arc<Contacts>, letters: impl IntoIterator<Item = Letter>) -> Vec<JoinHandle<()>> {
    let mut by_gateway = BTreeMap::<SocketAddr, Vec<Letter>>::new();
    letters.into_iter().for_each(|letter| by_gateway.entry(letter.to).or_default().push(letter));
    for letter in by_gateway.remove(&contacts.address).unwrap_or_default() {
        contacts.post.moves(|moves, now| moves.receive(letter, now));
    }
    let send = |(to, letters)| {
        let contacts = contacts.clone();
        tokio::spawn(async move { drop(timeout(DELIVER_WITHIN, deliver(&contacts, to, letters)).await) })
    };
    by_gateway.into_iter().map(send).collect()
}

async fn deliver(contacts: &Contacts, to: SocketAddr, letters: Vec<Letter>) -> Result<(), NetError> {
    let mut requests = Vec::new();
    letters.iter().for_each(|letter| requests.extend(contacts.post.sign(letter)));
    requests.extend(ebb_resp::command(&["QUIT"]));
    let mut socket = log_in(contacts, to).await?;
    socket.write_all(&requests).await?;
    Ok(socket.take(MOST_REPLY_BYTES).read_to_end(&mut Vec::new()).await.map(drop)?)
}
