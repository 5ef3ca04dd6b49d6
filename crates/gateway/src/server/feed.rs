//! A service's standing connections: one on which it follows the map, and one to each of its host's members, which
//! tell the cluster that this gateway is alive. Their number and their dials don't depend on the clients.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use ebb_net::NetError;
use ebb_protocol::MemberId;
use ebb_protocol::clients::{ClientNews, ClientTable, REPEAT_USAGE_EVERY, TableChanges, Usage};
use ebb_protocol::format::{Feature, Features};
use ebb_protocol::map::GatewayAddress;
use ebb_protocol::metrics::GatewayMetrics;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep, timeout, timeout_at};

use super::contacts::{Contacts, Line};
use super::probe::gap_if_unknown;
use super::strain::Readings;
use super::view::{CHECK_IN_EVERY, LONGEST_POLL, Latest, News, Question, View, ViewChanges, Welcome};
use super::{Members, Role, probe};

/// A source that overstays its poll by this long is dropped. It may be the member whose shards are about to move.
const SOURCE_GRACE: Duration = Duration::from_millis(500);
/// The grace of a punctual source falls to this, but not below that many times its recent lateness.
const LEAST_GRACE: Duration = Duration::from_millis(60);
const GRACE_PER_LATENESS: u32 = 20;
const FIRST_ANSWER_WITHIN: Duration = Duration::from_secs(4);
/// With no source for this long, clients who ask are told that the map may be stale.
const STALE_AFTER: Duration = Duration::from_secs(2);
const FIRST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// A member is also sidelined for a moment after a hiccup, which is no reason to move clients.
const SLOW_FOR: Duration = Duration::from_secs(5);
/// After a mass restart every gateway searches, and each dial of another host costs both a handshake.
const LONGEST_GAP_BETWEEN_OTHERS: Duration = Duration::from_secs(2);
const ASKED_AT_ONCE: usize = 8;
/// A gateway goes through every member at each change, so a large cluster's are asked for less often.
const VIEW_GAP_PER_MEMBER: Duration = Duration::from_micros(50);
/// A member drops what it is told while it has no session with the coordinators.
const REPEAT_UNPLACED_EVERY: Duration = Duration::from_millis(100);
/// A line for new addresses is closed once none has come for this long.
const UNPLACED_LINE_LASTS: Duration = Duration::from_secs(30);

pub async fn run(contacts: Arc<Contacts>) {
    let follower = Follower { contacts: &contacts, latest: Mutex::default(), member: Mutex::default() };
    tokio::join!(
        follower.run(),
        follower.report_unplaced(),
        probe::run(&contacts),
        check_in_with_local_members(&contacts)
    );
}

fn has_a_table(contacts: &Contacts) -> bool {
    Features::of_process().has(Feature::ClientTable)
        && matches!(contacts.role, Role::Host | Role::Endpoint | Role::Member(_))
}

/// A member's id, and where the map has it.
type Whereabouts = (MemberId, Option<SocketAddr>);

struct Source {
    member: Whereabouts,
    line: Line,
    /// As it has told them.
    view: View,
    clients: Arc<ClientTable>,
    is_cut_off: bool,
}

impl Source {
    async fn ask(&mut self, contacts: &Contacts) -> Result<News, NetError> {
        let (news, clients): (News<ViewChanges>, Option<TableChanges>) = match has_a_table(contacts) {
            true => self.line.ask(&Question::MapAndClients).await?,
            false => (self.line.ask(&Question::Map).await?, None),
        };
        clients.inspect(|changes| Arc::make_mut(&mut self.clients).apply(changes));
        Ok(self.view.follow(news))
    }
}

struct Follower<'a> {
    contacts: &'a Contacts,
    latest: Mutex<Latest>,
    /// The one that is being followed.
    member: Mutex<Option<Whereabouts>>,
}

impl Follower<'_> {
    /// A member that is cut off will do until a better one is found: without a quorum they all are.
    async fn run(&self) {
        let mut source = self.find(false).await;
        loop {
            let is_cut_off = source.is_cut_off;
            tokio::select! {
                outcome = self.follow(&mut source) => if outcome.is_none() {
                    source = self.replace_source().await;
                },
                better = self.find(true), if is_cut_off => source = better,
            }
        }
    }

    async fn replace_source(&self) -> Source {
        let mut search = std::pin::pin!(self.find(false));
        if let Ok(source) = timeout(STALE_AFTER, &mut search).await {
            return source;
        }
        self.contacts.revise(|outlook| outlook.is_cut_off = true);
        search.await
    }

    /// Returns when the source gains or loses the coordinators, or with `None` when it fails.
    async fn follow(&self, source: &mut Source) -> Option<()> {
        let mut grace = SOURCE_GRACE;
        *self.member() = Some(source.member);
        loop {
            let due = Instant::now() + LONGEST_POLL;
            let news = timeout_at(due + grace, source.ask(self.contacts)).await.ok()?.ok()?;
            if let Some(late) = Instant::now().checked_duration_since(due) {
                grace = (grace * 7 / 8).max(late * GRACE_PER_LATENESS).clamp(LEAST_GRACE, SOURCE_GRACE);
            }
            let news = self.latest().take_in(news);
            let was_cut_off = std::mem::replace(&mut source.is_cut_off, news.is_cut_off);
            let members = news.view.as_ref().map(|view| view.members.len());
            if members.is_some() || was_cut_off != source.is_cut_off || self.has_a_later_table(source) {
                self.pass_on(news, source);
            }
            if was_cut_off != source.is_cut_off {
                return Some(());
            }
            if let Some(members) = members {
                let gap = FIRST_PAUSE + VIEW_GAP_PER_MEMBER * members as u32;
                self.contacts.rest(gap, gap_if_unknown(members)).await;
            }
        }
    }

    fn latest(&self) -> MutexGuard<'_, Latest> {
        self.latest.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn member(&self) -> MutexGuard<'_, Option<Whereabouts>> {
        self.member.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn has_a_later_table(&self, source: &Source) -> bool {
        source.clients.version > self.contacts.outlook.borrow().clients.version
    }

    fn pass_on(&self, news: News, source: &Source) {
        let has_a_later_table = self.has_a_later_table(source);
        self.contacts.revise(|outlook| {
            outlook.hear(news);
            if has_a_later_table {
                outlook.clients = source.clients.clone();
            }
        });
        if has_a_later_table && source.clients.places.values().any(|place| place.former.is_some()) {
            self.contacts.report_is_due.notify_one();
        }
    }

    /// It takes a line of its own, since the source's is waiting for news.
    async fn report_unplaced(&self) {
        let (contacts, mut open) = (self.contacts, None::<(Whereabouts, Line)>);
        loop {
            let table = contacts.outlook.borrow().clients.clone();
            let (waiting, member) = (contacts.unplaced.waiting(&table), *self.member());
            let Some(member) = member.filter(|_| !waiting.is_empty()) else {
                if open.is_none() {
                    contacts.unplaced.has_come.notified().await;
                } else if timeout(UNPLACED_LINE_LASTS, contacts.unplaced.has_come.notified()).await.is_err() {
                    open = None;
                }
                continue;
            };
            let report = async {
                let mut line = match open.take().filter(|(to, _)| *to == member) {
                    Some((_, line)) => line,
                    None => contacts.open_line(member.0, member.1).await?,
                };
                line.ask::<()>(&Question::Clients(ClientNews::Unplaced(waiting))).await.ok()?;
                Some((member, line))
            };
            open = timeout(SOURCE_GRACE, report).await.ok().flatten();
            sleep(FIRST_PAUSE).await;
            let _ = timeout(REPEAT_UNPLACED_EVERY, contacts.unplaced.has_come.notified()).await;
        }
    }

    /// Asks one member after another, ever more slowly, without waiting for those that are slow to answer.
    async fn find(&self, needs_coordinators: bool) -> Source {
        let (mut members, mut attempts) = (self.contacts.members.clone(), FuturesUnordered::new());
        let (mut untried, mut pause) = (Vec::new(), FIRST_PAUSE);
        let (mut next_other, mut gap) = (Instant::now(), FIRST_PAUSE);
        loop {
            if untried.is_empty() {
                members.mark_unchanged();
                untried = self.candidates();
            }
            // A source that is only cut off, or a member of this host, is likely to do as soon as any other.
            let local = members.borrow().local.iter().next().copied().filter(|_| !needs_coordinators);
            let local_address = |members: &Members| members.addresses.get(&local?).copied();
            let dialled = local_address(&members.borrow());
            if (needs_coordinators || local.is_some()) && Instant::now() < next_other {
                let local = local.filter(|_| attempts.is_empty());
                attempts.extend(local.map(|member| self.greet((member, None))));
            } else if attempts.len() < ASKED_AT_ONCE {
                attempts.extend(untried.pop().map(|candidate| self.greet(candidate)));
                (next_other, gap) = (Instant::now() + jittered(gap), LONGEST_GAP_BETWEEN_OTHERS.min(gap * 3));
            }
            let mut next = std::pin::pin!(self.contacts.rest(jittered(pause), jittered(2 * LONGEST_PAUSE)));
            pause = LONGEST_PAUSE.min(pause * 3 / 2);
            loop {
                tokio::select! {
                    Some(attempt) = attempts.next() => {
                        if let Some((mut source, news)) = attempt {
                            let news = self.latest().take_in(news);
                            source.is_cut_off = news.is_cut_off;
                            self.pass_on(news, &source);
                            if !(needs_coordinators && source.is_cut_off) {
                                return source;
                            }
                        }
                    }
                    Ok(()) = members.changed(), if local.is_some() || pause > 4 * FIRST_PAUSE => {
                        untried.clear();
                        // Others' new addresses are no reason to dial an old one again.
                        if local.is_none() || local_address(&members.borrow()) != dialled {
                            pause = FIRST_PAUSE;
                            break;
                        }
                    }
                    () = &mut next => break,
                }
            }
        }
    }

    /// The last is to be asked first. One local member comes before the rest, in case they are all in one trouble.
    fn candidates(&self) -> Vec<Whereabouts> {
        let members = self.contacts.members.borrow();
        let mut all: BTreeMap<_, _> = members.addresses.keys().map(|member| (*member, None)).collect();
        if !matches!(self.contacts.role, Role::Member(_)) {
            all.extend(self.latest().view.members.iter().map(|member| (member.id, member.address)));
        }
        let mut all = Vec::from_iter(all);
        all.shuffle(&mut rand::rng());
        if let Some(place) = all.iter().position(|(member, _)| members.local.contains(member)) {
            all[place..].rotate_left(1);
        }
        all
    }

    async fn greet(&self, (member, mapped): Whereabouts) -> Option<(Source, News)> {
        let line = self.contacts.open_line(member, mapped).await?;
        let (view, clients) = Default::default();
        let mut source = Source { member: (member, mapped), line, view, clients, is_cut_off: false };
        let news = timeout(FIRST_ANSWER_WITHIN, source.ask(self.contacts)).await.ok()?.ok()?;
        if !self.contacts.members.borrow().local.contains(&member) {
            self.contacts.sightings.note_member_of_another_host(member);
        }
        Some((source, news))
    }
}

#[derive(Clone, Default)]
struct Pulse {
    metrics: GatewayMetrics,
    usage: Option<Arc<Usage>>,
}

/// The figures come from the event loops, so a gateway with one that is stuck falls silent.
async fn check_in_with_local_members(contacts: &Arc<Contacts>) {
    if contacts.role != Role::Host {
        return;
    }
    let (mut members, pulse) = (contacts.members.clone(), watch::Sender::new(Pulse::default()));
    let (mut measured_at, mut readings) = (Instant::now(), Readings::default());
    let (mut tasks, mut checked_in, mut beat) = (JoinSet::new(), BTreeMap::new(), interval(CHECK_IN_EVERY));
    beat.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let slow_spells = watch::Sender::new(BTreeMap::<MemberId, Range<Instant>>::new());
    members.mark_changed();
    loop {
        let is_slow = |member| {
            slow_spells.borrow().get(member).is_some_and(|spell| spell.end >= spell.start + SLOW_FOR)
        };
        let is_slow = !checked_in.is_empty() && checked_in.keys().all(is_slow);
        contacts.asked.send_if_modified(|asked| std::mem::replace(&mut asked.is_slow, is_slow) != is_slow);
        tokio::select! {
            Ok(()) = members.changed() => {
                let local = members.borrow().local.clone();
                for &member in &local {
                    let start = || tasks.spawn(check_in(contacts.clone(), member, pulse.subscribe(), slow_spells.clone()));
                    checked_in.entry(member).or_insert_with(start);
                }
                checked_in.extract_if(.., |member, _| !local.contains(member)).for_each(|(_, task)| task.abort());
            }
            Some(_) = tasks.join_next() => {}
            () = contacts.report_is_due.notified() => beat.reset_immediately(),
            _ = beat.tick(), if !(checked_in.is_empty() && contacts.rates.is_empty()) => {
                if let Some(totals) = contacts.loops.totals().await {
                    let (metrics, strain) = (contacts.loops.metrics(), readings.advance(totals));
                    let span = std::mem::replace(&mut measured_at, Instant::now()).elapsed();
                    let table = contacts.outlook.borrow().clients.clone();
                    let usage = contacts.rates.measure(span, &table, contacts.access.cluster, &contacts.dials.rates);
                    let usage = Usage { min_members: members.borrow().min_members, strain, ..usage };
                    pulse.send_replace(Pulse { metrics, usage: has_a_table(contacts).then(|| usage.into()) });
                }
            }
        }
    }
}

async fn check_in(
    contacts: Arc<Contacts>,
    member: MemberId,
    mut pulse: watch::Receiver<Pulse>,
    slow_spells: watch::Sender<BTreeMap<MemberId, Range<Instant>>>,
) {
    let (mut members, mut pause) = (contacts.members.clone(), FIRST_PAUSE);
    let (mut leaving, mut rebalances) = (contacts.is_leaving.subscribe(), contacts.asked.borrow().rebalances);
    loop {
        let address = members.borrow_and_update().addresses.get(&member).copied();
        if let Some(mut line) = contacts.open_line(member, None).await {
            let mut reported = None::<(Arc<Usage>, Instant)>;
            loop {
                let (Pulse { metrics, usage }, is_leaving) =
                    (pulse.borrow_and_update().clone(), *leaving.borrow_and_update());
                let address =
                    GatewayAddress { main: contacts.address, has_side_ports: contacts.has_side_ports };
                let question = Question::CheckIn { address, metrics, is_leaving };
                let Ok(Welcome { is_slow, .. }) = line.ask(&question).await else { break };
                let now = Instant::now();
                slow_spells.send_modify(|spells| match is_slow {
                    true => spells.entry(member).or_insert(now..now).end = now,
                    false => _ = spells.remove(&member),
                });
                let unreachable = contacts.unreachable.borrow().clone();
                let mut reports =
                    Vec::from_iter((!unreachable.is_empty()).then_some(Question::Unreachable(unreachable)));
                if let Some(usage) = usage {
                    // The leader counts the measurements that show a strain, so an equal one is news too.
                    let is_news = |it| !Arc::ptr_eq(it, &usage) && (*it != usage || usage.strain.is_some());
                    if reported.as_ref().is_none_or(|(it, at)| is_news(it) || now >= *at + REPEAT_USAGE_EVERY)
                    {
                        reports.push(Question::Clients(ClientNews::Usage(Usage::clone(&usage))));
                        reported = Some((usage, now));
                    }
                    let asked = contacts.asked.borrow().rebalances;
                    if std::mem::replace(&mut rebalances, asked) < asked {
                        reports.push(Question::Clients(ClientNews::Rebalance));
                    }
                }
                if tell(&mut line, reports).await.is_err() {
                    break;
                }
                pause = FIRST_PAUSE;
                tokio::select! {
                    Ok(()) = pulse.changed() => {}
                    Ok(()) = leaving.changed() => {}
                    _ = line.reader.next::<u64>() => break,
                }
            }
        }
        let moved = members.wait_for(|members| members.addresses.get(&member).copied() != address);
        let has_moved = tokio::select! {
            moved = moved => moved.is_ok(),
            () = contacts.rest(jittered(pause), jittered(LONGEST_PAUSE)) => false,
        };
        pause = if has_moved { FIRST_PAUSE } else { LONGEST_PAUSE.min(pause * 3 / 2) };
    }
}

async fn tell(line: &mut Line, reports: Vec<Question>) -> Result<(), NetError> {
    for report in reports {
        line.ask::<()>(&report).await?;
    }
    Ok(())
}

fn jittered(pause: Duration) -> Duration {
    pause.mul_f64(rand::random_range(0.5..1.0))
}
