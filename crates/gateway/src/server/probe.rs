//! Asks other gateways whether they are fit for clients, where no member can say.
//!
//! A member that is down may have crashed beside a sound gateway, whose clients must stay, or have lost power with it.
//! Without the coordinators, nothing says even that much. Nor does a member know whether its gateway's port can be
//! reached from elsewhere. An idle and healthy cluster is never probed.
//!
//! Members go down together when machines are short of processor time, and a dial takes more of it. So the dials of a
//! round don't grow with the cluster, and only the gateways that clients know keep their verdicts fresh.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use ebb_protocol::MemberId;
use ebb_resp::Readiness;
use futures::{FutureExt, StreamExt};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use super::Role;
use super::contacts::Contacts;
use super::isolation::{Answer, Evidence};
use super::view::{CLIENT_GATEWAYS, MemberView, Outlook, View};

/// The same for a gateway that no client knows. Each view costs it and its member work for every member, so with this gap
/// a second of change costs them the same at any size.
pub(super) const UNKNOWN_GAP_PER_MEMBER: Duration = Duration::from_millis(3);
pub(super) const LONGEST_UNKNOWN_GAP: Duration = Duration::from_secs(6);
const PAUSE: Duration = Duration::from_millis(500);
const ANSWER_WITHIN: Duration = Duration::from_millis(1500);
const PROBED_AT_ONCE: usize = 32;
const LONGEST_ANSWER: u64 = 256;
/// After an outage, gateways don't all find the coordinators at the same moment. And one that restarts has no port.
const GRACE: Duration = Duration::from_secs(2);
const ISOLATED_AFTER: Duration = Duration::from_secs(4);
/// A verdict on which no client's map rests yet is kept for this long.
const VERDICT_LASTS: Duration = Duration::from_secs(10);

/// What the rest of a service has seen since the last round.
#[derive(Default)]
pub struct Sightings {
    named: Mutex<BTreeSet<SocketAddr>>,
    /// Members of other hosts.
    reached: Mutex<BTreeSet<MemberId>>,
    slow: Mutex<BTreeSet<SocketAddr>>,
}

impl Sightings {
    /// A client was sent to this gateway.
    pub fn note_named(&self, gateway: SocketAddr) {
        self.named().insert(gateway);
    }

    pub fn note_member_of_another_host(&self, member: MemberId) {
        self.reached().insert(member);
    }

    /// The gateways that are in no map because their hosts answer late. Only the endpoint knows any.
    pub fn slow(&self) -> MutexGuard<'_, BTreeSet<SocketAddr>> {
        self.slow.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn reached(&self) -> MutexGuard<'_, BTreeSet<MemberId>> {
        self.reached.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn named(&self) -> MutexGuard<'_, BTreeSet<SocketAddr>> {
        self.named.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Whose maps a service's verdicts go into.
#[derive(Clone, Copy, PartialEq)]
enum Audience {
    /// It has had no client, and none is sent to it.
    Nobody,
    Clients,
    /// The endpoint, which also lists every gateway.
    NewClients,
}

/// The doubtful gateways' last answers, with when they came.
#[derive(Default)]
struct Verdicts(BTreeMap<SocketAddr, (Option<Readiness>, Instant)>);

impl Verdicts {
    /// Forgets those that are no longer in doubt, and returns whom to ask now.
    fn due(&mut self, doubts: &Doubts, audience: Audience, now: Instant) -> BTreeSet<SocketAddr> {
        let Doubts { doubtful, ranked } = doubts;
        self.0.retain(|address, _| doubtful.contains(address));
        let (mut due, unhurried, turns) = match audience {
            Audience::Nobody => (BTreeSet::new(), doubtful & ranked, 1),
            Audience::Clients => (doubtful & ranked, doubtful - ranked, 1),
            Audience::NewClients => (doubtful & ranked, doubtful - ranked, PROBED_AT_ONCE),
        };
        let asked_at = |address| (self.0.get(&address).map(|(_, at)| *at), address);
        let is_old = |(at, _): &(Option<Instant>, _)| at.is_none_or(|at| now >= at + VERDICT_LASTS);
        let oldest_first = BTreeSet::from_iter(unhurried.into_iter().map(asked_at).filter(is_old));
        due.extend(oldest_first.into_iter().take(turns).map(|(_, address)| address));
        due
    }

    fn gone(&self) -> impl Iterator<Item = SocketAddr> {
        let gone = self
            .0
            .iter()
            .filter(|(_, (answer, _))| matches!(answer, None | Some(Readiness::Leaving | Readiness::Slow)));
        gone.map(|(address, _)| *address)
    }
}

#[derive(Default)]
struct Doubts {
    /// The gateways for which no member vouches. A stale view doesn't vouch for those that have clients.
    doubtful: BTreeSet<SocketAddr>,
    /// Those to which clients are sent, if they are fit.
    ranked: BTreeSet<SocketAddr>,
}

impl Doubts {
    fn of(outlook: &Outlook, myself: SocketAddr, is_the_endpoint: bool) -> Doubts {
        let view = &outlook.view;
        if !outlook.is_cut_off && view.members.iter().all(|member| member.is_up) {
            return Doubts::default();
        }
        let seniors = view.by_seniority().into_iter().take(CLIENT_GATEWAYS).filter_map(gateway);
        let (mut ranked, mut doubtful) =
            (BTreeSet::from_iter(seniors), BTreeSet::from_iter(gateways(view, false)));
        // A client asks only the endpoint and the nodes of its maps for its next map, and any senior may be one of those.
        let is_in_all_maps = is_the_endpoint || ranked.contains(&myself);
        for place in outlook.clients.places.values() {
            let pair = [place.gateway, place.standby].map(|member| gateway(view.member(member?)?));
            if is_in_all_maps || pair.contains(&Some(myself)) {
                ranked.extend(pair.into_iter().flatten());
            }
        }
        gateways(view, true).for_each(|vouched| _ = doubtful.remove(&vouched));
        doubtful.extend(ranked.iter().filter(|_| outlook.is_cut_off));
        ranked.extend(outlook.ranking(myself).candidates.iter().map(|it| it.gateway));
        Doubts { doubtful, ranked }
    }
}

pub async fn run(contacts: &Contacts) {
    tokio::join!(judge_doubtful_gateways(contacts), find_slow_gateways(contacts));
}

/// A member says only that its gateway takes no clients. One that is merely slow is still worth listing, since the list
/// goes into clients' settings, which outlast that.
async fn find_slow_gateways(contacts: &Contacts) {
    if contacts.role != Role::Endpoint {
        return;
    }
    let (mut last_seen, mut sealed) = (BTreeMap::new(), BTreeMap::new());
    loop {
        sleep(PAUSE).await;
        let mut absent: BTreeSet<_> = {
            let view = &contacts.outlook.borrow().view;
            last_seen.extend(view.members.iter().filter_map(|it| Some((it.id, gateway(it)?))));
            last_seen.retain(|id, _| view.member(*id).is_some_and(|it| !it.is_leaving));
            let absent = view.members.iter().filter(|it| it.is_up && gateway(it).is_none());
            absent.filter_map(|it| last_seen.get(&it.id).copied()).collect()
        };
        // A seal may last for days, and each question wakes all of that gateway's loops.
        sealed.retain(|address, at: &mut Instant| at.elapsed() < VERDICT_LASTS && absent.remove(address));
        let answers = ask_each(absent).await.into_iter().map(|(address, it)| (address, it.readiness()));
        let leaving = answers.clone().filter(|it| it.1 == Some(Readiness::Leaving));
        sealed.extend(leaving.map(|it| (it.0, Instant::now())));
        *contacts.sightings.slow() =
            answers.filter(|it| it.1 == Some(Readiness::Slow)).map(|it| it.0).collect();
    }
}

async fn judge_doubtful_gateways(contacts: &Contacts) {
    let (mut suspects, mut alone_since) = (BTreeMap::<SocketAddr, Instant>::new(), None::<Instant>);
    let (mut verdicts, mut has_had_clients) = (Verdicts::default(), false);
    loop {
        let members = contacts.outlook.borrow().view.members.len();
        contacts.rest(PAUSE, gap_if_unknown(members)).await;
        let mut named = std::mem::take(&mut *contacts.sightings.named());
        has_had_clients = has_had_clients || !named.is_empty() || contacts.loops.metrics().requests > 0;
        named.extend(suspects.keys());
        let (doubts, is_cut_off) = {
            let outlook = contacts.outlook.borrow();
            let mut doubts = Doubts::of(&outlook, contacts.address, contacts.role == Role::Endpoint);
            doubts.ranked.extend(&named & &doubts.doubtful);
            named.retain(|it| gateways(&outlook.view, true).any(|vouched| vouched == *it));
            (doubts, outlook.is_cut_off)
        };
        named.retain(|it| !doubts.doubtful.contains(it) && *it != contacts.address);
        let is_known = has_had_clients || doubts.ranked.contains(&contacts.address) || alone_since.is_some();
        let audience = match contacts.role {
            Role::Endpoint => Audience::NewClients,
            _ if is_known => Audience::Clients,
            _ => Audience::Nobody,
        };
        let mut due = verdicts.due(&doubts, audience, Instant::now());
        due.extend(suspects.keys().filter(|it| doubts.doubtful.contains(it)));
        let reach = async |address| TcpStream::connect(address).await.ok().map(drop);
        let (answers, reached) = tokio::join!(ask_each(due), try_each(named, reach));
        verdicts.0.extend(answers.iter().map(|&(address, it)| (address, (it.readiness(), Instant::now()))));

        let lagging =
            answers.iter().filter(|(_, answer)| *answer == Answer::Is(Readiness::CutOff) && !is_cut_off);
        let blocked = reached.iter().filter(|(_, reached)| reached.is_none());
        let since = |address| (address, suspects.get(&address).copied().unwrap_or_else(Instant::now));
        suspects = lagging.map(|it| it.0).chain(blocked.map(|it| it.0)).map(since).collect();

        let evidence = Evidence {
            local: contacts.members.borrow().local.clone(),
            reached: std::mem::take(&mut *contacts.sightings.reached()),
            answers: answers.into_iter().filter(|(address, _)| *address != contacts.address).collect(),
        };
        let is_outside =
            is_cut_off && evidence.is_on_a_side_that_cannot_write(&contacts.outlook.borrow().view);
        let is_alone =
            contacts.role == Role::Host && is_known && (is_outside || is_cut_off && evidence.is_alone());
        alone_since = is_alone.then(|| alone_since.unwrap_or_else(Instant::now));
        let is_isolated = alone_since.is_some_and(|since| since.elapsed() >= ISOLATED_AFTER);

        // Clients may reach the gateways that it can't. The endpoint would otherwise take new clients itself.
        let unfit = if is_isolated || is_outside && contacts.role == Role::Endpoint {
            evidence.unready().collect()
        } else {
            let lasting = suspects.iter().filter(|(_, since)| since.elapsed() >= GRACE);
            BTreeSet::from_iter(verdicts.gone().chain(lasting.map(|it| *it.0)))
        };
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
    member.gateway.address()
}

fn gateways(view: &View, is_up: bool) -> impl Iterator<Item = SocketAddr> {
    view.members.iter().filter(move |it| it.is_up == is_up).filter_map(gateway)
}

async fn ask_each(gateways: BTreeSet<SocketAddr>) -> Vec<(SocketAddr, Answer)> {
    let connect_and_ask = async |address| match TcpStream::connect(address).await {
        Ok(stream) => Some(ask(stream).await.map_or(Answer::Absent, Answer::Is)),
        Err(error) => (error.kind() == ErrorKind::ConnectionRefused).then_some(Answer::Absent),
    };
    let answers = try_each(gateways, connect_and_ask).await.into_iter();
    answers.map(|(address, answer)| (address, answer.unwrap_or(Answer::Silent))).collect()
}

/// It doesn't log in, since the port may have passed to another program.
async fn ask(mut stream: TcpStream) -> Option<Readiness> {
    let mut refusal = String::new();
    stream.write_all(b"PING\r\n").await.ok()?;
    BufReader::new(stream.take(LONGEST_ANSWER)).read_line(&mut refusal).await.ok()?;
    Readiness::of_refusal(refusal.strip_prefix('-')?.trim_end())
}

pub(super) fn gap_if_unknown(members: usize) -> Duration {
    LONGEST_UNKNOWN_GAP.min(UNKNOWN_GAP_PER_MEMBER * members as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn address(member: u16) -> SocketAddr {
        ([10, 0, 0, 1], member).into()
    }

    /// Whom each of 20 rounds asks, while one zone of five is down.
    fn rounds(members: u16, audience: Audience) -> (Vec<BTreeSet<SocketAddr>>, Verdicts) {
        let member = |id: u16| MemberView {
            id: MemberId(id.into()),
            address: None,
            zone: Some((id % 5).into()),
            is_up: id % 5 != 1,
            is_leaving: false,
            gateway: crate::server::view::Presence::At(address(id).into()),
        };
        let view = View { members: (1..=members).map(member).collect(), ..View::default() };
        let doubts = Doubts::of(&Outlook { view, ..Outlook::default() }, address(2), false);
        let (mut verdicts, start) = (Verdicts::default(), Instant::now());
        let round = |number| {
            let due = verdicts.due(&doubts, audience, start + PAUSE * number);
            verdicts.0.extend(due.iter().map(|it| (*it, (None, start + PAUSE * number))));
            due
        };
        ((0..20).map(round).collect(), verdicts)
    }

    #[test]
    fn every_gateway_finds_the_dead_ones_in_its_maps_with_dials_that_do_not_grow_with_the_cluster() {
        let in_maps = BTreeSet::from([1, 6, 11].map(address));
        for (audience, most) in [(Audience::Nobody, 3), (Audience::Clients, 80)] {
            for members in [90, 1000] {
                let (rounds, verdicts) = rounds(members, audience);
                assert!(rounds.iter().map(BTreeSet::len).sum::<usize>() <= most);
                assert!(BTreeSet::from_iter(verdicts.gone()).is_superset(&in_maps));
                assert!(audience == Audience::Nobody || rounds.iter().all(|it| it.is_superset(&in_maps)));
            }
        }
        assert_eq!(rounds(1000, Audience::NewClients).1.gone().count(), 200);
    }
}
