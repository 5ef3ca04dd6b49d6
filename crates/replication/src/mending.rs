//! A primary fills the holes in its tree with rows from the other replicas.
//!
//! A replica with holes usually gives up the lead, and takes a copy from a sound one. It leads only if none is sound,
//! and then the others, whose holes are most likely elsewhere, have what it lacks. Once it is whole they copy from it.

use std::time::Duration;

use ebb_protocol::store::{Place, Store};
use ebb_protocol::{MemberId, Time};

use crate::leader::Leader;
use crate::local::{Local, Term};
use crate::message::{Answer, Ask, BATCH_BYTES};
use crate::timing;

/// A mend writes the whole shard again, which is wasted if the error passes or a sound replica takes over.
const PATIENCE: Duration = Duration::from_secs(1);

/// After this, a request that falls in a hole gets an error, and is not sent again.
const LASTING: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Mending {
    has_holes_since: Option<Time>,
    asked: Option<(Place, Time)>,
}

impl Mending {
    pub fn have_holes_lasted<S: Store, R>(&self, local: &Local<S, R>) -> bool {
        self.has_holes_since.is_some_and(|since| local.since(since) >= LASTING)
    }

    pub fn advance<S: Store, R>(&mut self, local: &mut Local<S, R>, leader: &Leader) {
        let (term, me) = (leader.term, local.me);
        if !local.store.has_holes(term.shard) {
            *self = Self::default();
            return;
        }
        if local.since(*self.has_holes_since.get_or_insert(local.now)) < PATIENCE {
            return;
        }
        let Some(from) = local.store.mend(term.shard) else { return };
        if self.asked.as_ref().is_none_or(|(asked, at)| *asked != from || local.since(*at) > timing::RESEND) {
            for replica in leader.epoch.replicas.iter().filter(|replica| replica.member != me) {
                local.ask(replica.member, term, Ask::Rows { from: from.clone() });
            }
            self.asked = Some((from, local.now));
        }
    }
}

pub(crate) fn give_rows<S: Store, R>(local: &mut Local<S, R>, to: MemberId, term: Term, from: &Place) {
    if let Ok(page) = local.store.rows(term.shard, from, BATCH_BYTES) {
        return local.answer(to, term, Answer::Rows(page));
    }
    for layer in local.store.layers(term.shard, from, BATCH_BYTES) {
        local.answer(to, term, Answer::Layer(Box::new(layer)));
    }
}
