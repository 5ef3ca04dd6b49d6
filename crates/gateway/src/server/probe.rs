//! Asks other gateways whether they are fit for clients, while no member can say.
//!
//! A member that is down may have crashed beside a sound gateway, whose clients must stay, or have lost power with it.
//! Without the coordinators, nothing says even that much. A healthy cluster is never probed.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use ebb_resp::Readiness;
use futures::StreamExt;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use super::contacts::Contacts;
use super::view::{CLIENT_GATEWAYS, MemberView, Presence, View};

const PAUSE: Duration = Duration::from_millis(500);
const ANSWER_WITHIN: Duration = Duration::from_millis(1500);
const PROBED_AT_ONCE: usize = 32;
const LONGEST_ANSWER: u64 = 256;
/// After an outage, gateways don't all find the coordinators at the same moment.
const CUT_OFF_GRACE: Duration = Duration::from_secs(2);

pub async fn run(contacts: &Contacts) {
    let mut cut_off_since = BTreeMap::new();
    loop {
        sleep(PAUSE).await;
        let (doubtful, is_cut_off) = {
            let outlook = contacts.outlook.borrow();
            (doubtful(&outlook.view, outlook.is_cut_off), outlook.is_cut_off)
        };
        let probe = |address| async move { (address, timeout(ANSWER_WITHIN, ask(address)).await) };
        let mut answers = futures::stream::iter(doubtful).map(probe).buffer_unordered(PROBED_AT_ONCE);
        let (mut found, earlier) = (BTreeSet::new(), std::mem::take(&mut cut_off_since));
        while let Some((address, answer)) = answers.next().await {
            let is_fit = match answer.ok().flatten() {
                Some(Readiness::CutOff) if !is_cut_off => {
                    let since = earlier.get(&address).copied().unwrap_or_else(Instant::now);
                    cut_off_since.insert(address, since);
                    since.elapsed() < CUT_OFF_GRACE
                }
                Some(Readiness::Ready | Readiness::CutOff) => true,
                Some(Readiness::Leaving) | None => false,
            };
            found.extend((!is_fit).then_some(address));
        }
        if found != contacts.outlook.borrow().unfit {
            contacts.revise(|outlook| outlook.unfit = found);
        }
    }
}

/// The gateways for which no member vouches. A stale view doesn't vouch for those that have clients.
fn doubtful(view: &View, is_stale: bool) -> BTreeSet<SocketAddr> {
    let gateway = |member: &MemberView| match member.gateway {
        Presence::At(gateway) => Some(gateway),
        _ => None,
    };
    let of =
        |is_up| BTreeSet::from_iter(view.members.iter().filter(|it| it.is_up == is_up).filter_map(gateway));
    let chosen = is_stale.then(|| view.by_seniority()).into_iter().flatten().take(CLIENT_GATEWAYS);
    (&of(false) - &of(true)).into_iter().chain(chosen.filter_map(gateway)).collect()
}

/// It doesn't log in, since the port may have passed to another program.
async fn ask(address: SocketAddr) -> Option<Readiness> {
    let (mut stream, mut refusal) = (TcpStream::connect(address).await.ok()?, String::new());
    stream.write_all(b"PING\r\n").await.ok()?;
    BufReader::new(stream.take(LONGEST_ANSWER)).read_line(&mut refusal).await.ok()?;
    Readiness::of_refusal(refusal.strip_prefix('-')?.trim_end())
}
