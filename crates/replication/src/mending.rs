//! A primary fills the holes in its tree with rows from the shard's other holders.
//!
//! A replica with holes usually gives up the lead, and takes a copy from a sound one. It leads only if none is sound,
//! and then the others, whose holes are most likely elsewhere, have what it lacks. Once it is whole they copy from it.
//!
//! Former holders are asked too. Their rows are old, which will do if the bad run is older still. Otherwise they must
//! catch up first, and the primary's log may not reach back to them. So they take committed entries from any holder.
//!
//! The record doesn't name every copy: a learner keeps its own when its order is withdrawn. So each request also goes to a
//! few other members in turn, and one that has rows is asked from then on.
//!
//! Committed entries are one history only between two recoveries. So nobody gives rows or entries across an era.
//!
//! A holder whose log was cut by damage may need fragments, which don't say what was committed. It takes them only along a
//! *path* of logs that ends in the primary's, which proves that they are the primary's own entries.

mod log_layers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::log::{Entry, LogShape, Position};
use ebb_protocol::map::ShardRecord;
use ebb_protocol::recovery::{Held, better_log, catch_up_from, logs_of, next_era, readable_log, rebuild};
use ebb_protocol::store::{Layer, Place, ReadError, RowPage, Store, SyncId};
use ebb_protocol::{EpochNumber, MemberId, Time};

pub(crate) use self::log_layers::LogLayers;
use crate::leader::Leader;
use crate::local::{Local, Term};
use crate::message::{Answer, Ask, BATCH_BYTES, Hole, Testimony};
use crate::timing;

/// A mend writes the whole shard again, which is wasted if the error passes or a sound replica takes over.
const PATIENCE: Duration = Duration::from_secs(1);

/// After this, a request that falls in a hole gets an error, and is not sent again.
const LASTING: Duration = Duration::from_secs(3);

const OTHERS_AT_ONCE: usize = 4;

#[derive(Default)]
pub(crate) struct Mending {
    has_holes_since: Option<Time>,
    pub asking: Asking,
}

impl Mending {
    pub fn have_holes_lasted<S: Store, R>(&self, local: &Local<S, R>) -> bool {
        self.has_holes_since.is_some_and(|since| local.since(since) >= LASTING)
    }

    pub fn advance<S: Store, R>(&mut self, local: &mut Local<S, R>, leader: &Leader, record: &ShardRecord) {
        let shard = leader.term.shard;
        if !local.store.has_holes(shard) {
            *self = Self::default();
            return;
        }
        if local.since(*self.has_holes_since.get_or_insert(local.now)) >= PATIENCE
            && let Some(from) = local.store.mend(shard)
        {
            self.asking.ask(local, leader.term, record, &from, false);
        }
    }
}

#[derive(Default)]
pub(crate) struct Asking {
    /// The last request for rows.
    last: Option<(Place, Time)>,
    /// Whose turn it is, among the members that the record doesn't name.
    turn: usize,
    /// The members that have answered with rows.
    pub givers: BTreeSet<MemberId>,
}

impl Asking {
    pub fn ask<S: Store, R>(
        &mut self,
        local: &mut Local<S, R>,
        term: Term,
        record: &ShardRecord,
        from: &Place,
        is_salvage: bool,
    ) {
        if self.last.as_ref().is_some_and(|(asked, at)| asked == from && local.since(*at) <= timing::RESEND) {
            return;
        }
        self.last = Some((from.clone(), local.now));
        // A holder would wait for ever to catch up from entries that can't be read.
        let (log, committed) = (readable_log(&local.store, term.shard), local.committed(term.shard));
        let hole = Hole { from: from.clone(), log, committed, is_salvage };
        let mut members = &other_holders(local, record) | &self.givers;
        let peers = local.routing.peers().filter(|peer| peer.up).map(|peer| peer.id);
        let others = Vec::from_iter(peers.filter(|id| *id != local.me && !members.contains(id)));
        self.turn = (self.turn + OTHERS_AT_ONCE) % others.len().max(1);
        members.extend(others.iter().cycle().skip(self.turn).take(OTHERS_AT_ONCE));
        for member in members {
            local.ask(member, term, Ask::Rows(Box::new(hole.clone())));
        }
    }
}

fn other_holders<S, R>(local: &Local<S, R>, record: &ShardRecord) -> BTreeSet<MemberId> {
    let epochs = record.active.iter().map(|it| &it.epoch).chain(record.proposed.iter().map(|it| &it.epoch));
    let replicas = epochs.flat_map(|epoch| &epoch.replicas).map(|replica| replica.member);
    let is_up = |member: &MemberId| local.routing.peer(*member).is_some_and(|peer| peer.up);
    // A leaver keeps its copies until its volume goes, which a hole holds up.
    let leavers = local.routing.peers().filter(|peer| peer.leaving).map(|peer| peer.id);
    replicas
        .chain(record.former.iter().copied())
        .chain(leavers)
        .filter(|member| *member != local.me)
        .filter(is_up)
        .collect()
}

/// The other holders' part.
#[derive(Default)]
pub(crate) struct Helping {
    /// This member has taken entries, and asks for more once they are synced.
    syncing: Option<(SyncId, MemberId, Term, EpochNumber)>,
    /// What the other holders have said of their logs since the primary last asked.
    heard: BTreeMap<MemberId, Held>,
    /// A log that is known to be that primary's history, as far as the index.
    path: Option<(Term, LogShape, u64)>,
    /// For a salvage: the entries that the primary's log confirms, and all that its own log has.
    pub logged: [Option<Box<LogLayers>>; 2],
}

impl Helping {
    pub fn give_rows<S: Store, R>(
        &mut self,
        local: &mut Local<S, R>,
        record: &ShardRecord,
        (primary, term): (MemberId, Term),
        hole: &Hole,
    ) {
        let (shard, era) = (term.shard, next_era(hole.log.last().epoch));
        let (committed, last) = (local.committed(shard), local.log(shard).last());
        let has_tree = local.is_full(shard) && last != Position::default();
        let is_behind = has_tree && committed < hole.committed;
        let connects = catch_up_from(local.log(shard), committed, &hole.log).is_some();
        // A stand-in gives only what it knows to be committed, and may have left before it heard of its last entries.
        let has_open_tail = committed < last.index.min(hole.committed);
        if (is_behind || has_open_tail) && self.syncing.is_none() {
            let sources = if connects { [primary].into() } else { other_holders(local, record) };
            sources.into_iter().for_each(|source| ask_for_entries(local, source, term, era));
        }
        if is_behind && !connects {
            self.follow_path(local, term, &hole.log);
            for holder in other_holders(local, record) {
                local.seal(holder, term, None);
            }
        }
        let mut rest = None;
        if has_tree && (connects || next_era(last.epoch) == era) {
            let page = local.store.rows(shard, &hole.from, BATCH_BYTES);
            if matches!(page, Err(ReadError::Pending)) {
                return;
            } else if let Ok(page) = page {
                rest = (is_behind && hole.is_salvage).then(|| page.clone());
                local.answer(primary, term, Answer::Rows(page));
                if !is_behind {
                    return;
                }
            } else {
                let layers = local.store.layers(shard, &hole.from, BATCH_BYTES);
                let in_hole =
                    hole.is_salvage.then(|| local.store.rows_in_hole(shard, &hole.from, BATCH_BYTES));
                let (Ok(layers), Ok(in_hole)) = (layers, in_hole.transpose()) else { return };
                // Those that were read before it caught up aren't all that it has to give.
                let are_old = layers.iter().any(|layer| layer.page.index < committed);
                for layer in layers {
                    local.answer(primary, term, Answer::Layer(Box::new(layer)));
                }
                if are_old {
                    return;
                }
                rest = in_hole.flatten();
            }
        }
        // One that is about to catch up may have more to give.
        if hole.is_salvage && !(is_behind && connects) {
            // It may have left before it heard that its last entries were committed.
            if let Some(page) = rest.as_mut().filter(|_| is_behind && has_open_tail) {
                let own = local.log(shard).clone();
                let logged = LogLayers::read(&mut self.logged[1], local, (term, &own), &hole.from);
                let Ok(layers) = logged else { return };
                layers.into_iter().filter(|it| it.through > committed).for_each(|it| lay_over(page, it));
            }
            let logged = LogLayers::read(&mut self.logged[0], local, (term, &hole.log), &hole.from);
            let Ok(layers) = logged else { return };
            for layer in layers {
                local.answer(primary, term, Answer::Layer(Box::new(layer)));
            }
            local.answer(primary, term, Answer::Rest { from: hole.from.clone(), page: rest });
        }
    }

    pub fn hear(&mut self, member: MemberId, theirs: &Testimony) {
        let (log, fragments) = (theirs.log.clone(), theirs.fragments.clone());
        self.heard.insert(member, Held { log, fragments, ..Held::default() });
    }

    /// Fetches one batch, if there is a path. The primary says what is committed once the logs connect.
    fn follow_path<S: Store, R>(&mut self, local: &mut Local<S, R>, term: Term, primarys: &LogShape) {
        let (log, committed) = (local.log(term.shard).clone(), local.committed(term.shard));
        let own =
            Held { log, committed, fragments: local.store.fragments().logs(term.shard), ..Held::default() };
        let heard = std::mem::take(&mut self.heard);
        let copies = Vec::from_iter(heard.iter().map(|(id, it)| (*id, it)).chain([(local.me, &own)]));
        let logs = logs_of(&copies);
        let path = rebuild(None, &own, &logs).log;
        // The primary may have written more since the others spoke.
        let Some(end) = catch_up_from(&path, committed, primarys) else { return };
        let Some((source, log, after)) = better_log(&own.log, committed, logs.into_iter()) else { return };
        let is_fragment = heard.get(&source).unwrap_or(&own).fragments.contains(log);
        let fragment = is_fragment.then(|| log.last());
        self.path = Some((term, path, end.index));
        if source != local.me {
            local.ask(source, term, Ask::Fetch { after, fragment });
        } else if let Some(Answer::Fetched { previous, entries }) = local.fetched(term.shard, after, fragment)
        {
            self.take_fetched(local, term, previous, entries);
        }
    }

    pub fn take_fetched<S: Store, R>(
        &self,
        local: &mut Local<S, R>,
        term: Term,
        previous: Position,
        mut entries: Vec<Entry>,
    ) {
        let Some((_, path, end)) = self.path.as_ref().filter(|(of, ..)| *of == term) else { return };
        entries.retain(|entry| entry.position.index <= *end && path.contains(entry.position));
        local.adopt(term, previous, &entries);
    }

    pub fn take_entries<S: Store, R>(
        &mut self,
        local: &mut Local<S, R>,
        (source, term): (MemberId, Term),
        (previous, era): (Position, EpochNumber),
        entries: &[Entry],
    ) {
        let end = previous.index + entries.len() as u64;
        if end > local.committed(term.shard) && local.adopt(term, previous, entries) {
            local.store.commit(term.shard, end);
            self.syncing = Some((local.store.pending_sync(), source, term, era));
            // Only to be woken. No role has this epoch.
            local.await_sync(Term { epoch: 0, ..term }, 0);
        }
    }

    pub fn flush<S: Store, R>(&mut self, local: &mut Local<S, R>) {
        if let Some((_, source, term, era)) = self.syncing.take_if(|(sync, ..)| *sync <= local.store.synced())
            && local.is_full(term.shard)
        {
            ask_for_entries(local, source, term, era);
        }
    }
}

/// The page keeps its index, so that it passes for no newer than it is known to be.
fn lay_over(page: &mut RowPage, layer: Layer) {
    page.next = page.next.take().into_iter().chain(layer.page.next).min();
    let mut rows = BTreeMap::from_iter(page.rows.drain(..));
    layer.deleted.iter().for_each(|place| _ = rows.remove(place));
    rows.extend(layer.page.rows);
    page.rows
        .extend(rows.into_iter().filter(|(place, _)| page.next.as_ref().is_none_or(|next| place < next)));
}

fn ask_for_entries<S: Store, R>(local: &mut Local<S, R>, source: MemberId, term: Term, era: EpochNumber) {
    let (log, committed) = (local.log(term.shard).clone(), local.committed(term.shard));
    local.ask(source, term, Ask::Committed { log, committed, era });
}

pub(crate) fn give_entries<S: Store, R>(
    local: &mut Local<S, R>,
    (to, term): (MemberId, Term),
    (their_log, their_committed): (&LogShape, u64),
    era: EpochNumber,
) {
    let (log, committed) = (local.log(term.shard), local.committed(term.shard));
    // Two that a recovery left out share a history too, which may be all that leads to the primary's log.
    let eras = [era, next_era(their_log.last().epoch)];
    let has_more = eras.contains(&next_era(log.last().epoch)) && committed > their_committed;
    let Some(meeting) = catch_up_from(their_log, their_committed, log).filter(|_| has_more) else { return };
    let previous = log.position_at(meeting.index.min(committed)).expect("a log holds its commit point");
    if let Ok(mut entries) = local.store.entries(term.shard, previous.index + 1, 8 * BATCH_BYTES) {
        entries.retain(|entry| entry.position.index <= committed);
        local.answer(to, term, Answer::Committed { previous, era, entries });
    }
}
