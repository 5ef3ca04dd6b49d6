//! Asks other gateways whether they are fit for clients, where no member can say.
//!
//! A member that is down may have crashed beside a sound gateway, whose clients must stay, or have lost power with it.
//! Without the coordinators, nothing says even that much. Nor does a member know whether its gateway's port can be
//! reached from elsewhere. An idle and healthy cluster is never probed.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use ebb_resp::Readiness;
use futures::{FutureExt, StreamExt};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use super::Role;
use super::contacts::Contacts;
use super::view::{CLIENT_GATEWAYS, MemberView, Presence, View};

const PAUSE: Duration = Duration::from_millis(500);
const ANSWER_WITHIN: Duration = Duration::from_millis(1500);
const PROBED_AT_ONCE: usize = 32;
const LONGEST_ANSWER: u64 = 256;
/// After an outage, gateways don't all find the coordinators at the same moment. And one that restarts has no port.
const GRACE: Duration = Duration::from_secs(2);
const ISOLATED_AFTER: Duration = Duration::from_secs(4);

/// What the rest of a service has seen since the last round.
#[derive(Default)]
pub struct Sightings {
    named: Mutex<BTreeSet<SocketAddr>>,
    has_reached_another_host: AtomicBool,
}

impl Sightings {
    /// A client was sent to this gateway.
    pub fn note_named(&self, gateway: SocketAddr) {
        self.named().insert(gateway);
    }

    pub fn note_member_of_another_host(&self) {
        self.has_reached_another_host.store(true, Relaxed);
    }

    fn named(&self) -> MutexGuard<'_, BTreeSet<SocketAddr>> {
        self.named.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub async fn run(contacts: &Contacts) {
    let (mut suspects, mut alone_since) = (BTreeMap::<SocketAddr, Instant>::new(), None);
    loop {
        sleep(PAUSE).await;
        let (doubtful, vouched, is_cut_off) = {
            let outlook = contacts.outlook.borrow();
            (doubtful(&outlook.view, outlook.is_cut_off), gateways(&outlook.view, true), outlook.is_cut_off)
        };
        let mut named = std::mem::take(&mut *contacts.sightings.named());
        named.extend(suspects.keys());
        named.retain(|it| vouched.contains(it) && !doubtful.contains(it) && *it != contacts.address);
        let reach = async |address| TcpStream::connect(address).await.ok().map(drop);
        let (answers, reached) = tokio::join!(try_each(doubtful, ask), try_each(named, reach));

        let lagging = answers.iter().filter(|(_, answer)| *answer == Some(Readiness::CutOff) && !is_cut_off);
        let blocked = reached.iter().filter(|(_, reached)| reached.is_none());
        let since = |address| (address, suspects.get(&address).copied().unwrap_or_else(Instant::now));
        suspects = lagging.map(|it| it.0).chain(blocked.map(|it| it.0)).map(since).collect();

        // The others may all be dead instead, but then its clients lose nothing by looking for them.
        let mut others = answers.iter().filter(|(address, _)| *address != contacts.address).peekable();
        let is_alone = !contacts.sightings.has_reached_another_host.swap(false, Relaxed)
            && is_cut_off
            && contacts.role == Role::Host
            && others.peek().is_some()
            && others.all(|(_, answer)| *answer != Some(Readiness::CutOff));
        alone_since = is_alone.then(|| alone_since.unwrap_or_else(Instant::now));
        let is_isolated = alone_since.is_some_and(|since| since.elapsed() >= ISOLATED_AFTER);

        let gone = answers.iter().filter(|(_, answer)| matches!(answer, None | Some(Readiness::Leaving)));
        let lasting = suspects.iter().filter(|(_, since)| since.elapsed() >= GRACE);
        let unfit =
            BTreeSet::from_iter(gone.map(|it| it.0).chain(lasting.map(|it| *it.0)).filter(|_| !is_isolated));
        if unfit != contacts.outlook.borrow().unfit {
            contacts.revise(|outlook| outlook.unfit = unfit);
        }
        contacts
            .asked
            .send_if_modified(|it| std::mem::replace(&mut it.is_isolated, is_isolated) != is_isolated);
    }
}

async fn try_each<T, F: Future<Output = Option<T>>>(
    gateways: BTreeSet<SocketAddr>,
    attempt: impl Fn(SocketAddr) -> F,
) -> Vec<(SocketAddr, Option<T>)> {
    let one = |address| timeout(ANSWER_WITHIN, attempt(address)).map(move |it| (address, it.ok().flatten()));
    futures::stream::iter(gateways).map(one).buffer_unordered(PROBED_AT_ONCE).collect().await
}

fn gateway(member: &MemberView) -> Option<SocketAddr> {
    if let Presence::At(gateway) = member.gateway { Some(gateway) } else { None }
}

fn gateways(view: &View, is_up: bool) -> BTreeSet<SocketAddr> {
    view.members.iter().filter(|it| it.is_up == is_up).filter_map(gateway).collect()
}

/// The gateways for which no member vouches. A stale view doesn't vouch for those that have clients.
fn doubtful(view: &View, is_stale: bool) -> BTreeSet<SocketAddr> {
    let chosen = is_stale.then(|| view.by_seniority()).into_iter().flatten().take(CLIENT_GATEWAYS);
    (&gateways(view, false) - &gateways(view, true)).into_iter().chain(chosen.filter_map(gateway)).collect()
}

/// It doesn't log in, since the port may have passed to another program.
async fn ask(address: SocketAddr) -> Option<Readiness> {
    let (mut stream, mut refusal) = (TcpStream::connect(address).await.ok()?, String::new());
    stream.write_all(b"PING\r\n").await.ok()?;
    BufReader::new(stream.take(LONGEST_ANSWER)).read_line(&mut refusal).await.ok()?;
    Readiness::of_refusal(refusal.strip_prefix('-')?.trim_end())
}
