//! Counts a cluster's keys. A count stands only if every slot is in exactly one primary's answer.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ebb_protocol::MemberId;
use ebb_protocol::slots::SLOTS;
use futures::StreamExt;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Event;
use super::contacts::Contacts;
use super::loops::LoopId;
use super::view::{KeyCount, Question, ShardCount};

const ANSWER_WITHIN: Duration = Duration::from_secs(1);
const COUNT_WITHIN: Duration = Duration::from_millis(1250);
/// A `DBSIZE` may wait for two counts, and its client must not time out.
const REPLY_WITHIN: Duration = Duration::from_millis(1600);
const ASKED_AT_ONCE: usize = 32;
/// For a shard that is changing its primary.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// Each count dials its members, so a client that keeps asking is held to this pace.
const GAP_PER_MEMBER: Duration = Duration::from_millis(5);

#[derive(Default)]
struct Tally(BTreeMap<u16, ShardCount>);

impl Tally {
    /// Two members may answer for a slot while its shard moves or splits.
    fn add(&mut self, shard: ShardCount) {
        let before = self.0.range(..=shard.last_slot).next_back();
        if before.is_none_or(|(_, it)| it.last_slot < shard.first_slot) {
            self.0.insert(shard.first_slot, shard);
        }
    }

    fn missing_slots(&self) -> impl Iterator<Item = u16> {
        (0..SLOTS as u16)
            .filter(|slot| self.0.range(..=slot).next_back().is_none_or(|(_, it)| it.last_slot < *slot))
    }

    fn total(&self) -> Option<KeyCount> {
        self.missing_slots().next().is_none().then(|| self.0.values().map(|shard| shard.count).sum())
    }
}

/// Ends in [`Event::Counted`], in time for an asker that has waited since then.
pub fn start(contacts: &Arc<Contacts>, asker: Option<(LoopId, Instant)>) {
    let (contacts, began) = (contacts.clone(), Instant::now());
    contacts.runtime.clone().spawn(async move {
        let end = began + COUNT_WITHIN;
        let mut latest = contacts.key_count.subscribe();
        // A count that is late still serves the next `DBSIZE`.
        tokio::spawn(count_in_turn(contacts.clone(), end));
        let Some((asker, since)) = asker else { return };
        let _ = timeout_at(end.min(since + REPLY_WITHIN), latest.changed()).await;
        let count = latest.borrow().filter(|(_, next_due)| began <= *next_due).map(|(count, _)| count);
        contacts.loops.tell(asker, Event::Counted(count));
    });
}

async fn count_in_turn(contacts: Arc<Contacts>, end: Instant) {
    let Ok(_turn) = timeout_at(end, contacts.count_turn.lock()).await else { return };
    let mut tally = Tally::default();
    while Instant::now() < end {
        let primaries = {
            let view = &contacts.outlook.borrow().view;
            let primary = |slot| *view.primaries.get(usize::from(view.sharding.shard_of(slot)?.0))?;
            let ids = BTreeSet::from_iter(tally.missing_slots().filter_map(primary));
            Vec::from_iter(ids.into_iter().map(|id| (id, view.member(id).and_then(|it| it.address))))
        };
        let ask = |(member, mapped)| timeout(ANSWER_WITHIN, ask(&contacts, member, mapped));
        let mut answers = futures::stream::iter(primaries).map(ask).buffer_unordered(ASKED_AT_ONCE);
        while let Some(answer) = answers.next().await {
            answer.ok().flatten().into_iter().flatten().for_each(|shard| tally.add(shard));
        }
        if let Some(total) = tally.total() {
            let gap = GAP_PER_MEMBER * contacts.outlook.borrow().view.leaders().len() as u32;
            contacts.key_count.send_replace(Some((total, Instant::now() + gap)));
            return sleep(gap).await;
        }
        sleep(ASK_AGAIN_AFTER).await;
    }
}

async fn ask(contacts: &Contacts, member: MemberId, mapped: Option<SocketAddr>) -> Option<Vec<ShardCount>> {
    let mut line = contacts.in_turn(contacts.open_line(member, mapped)).await?;
    line.ask(&Question::KeysByShard).await.ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_total_has_every_slot_once() {
        let mut tally = Tally::default();
        let mut add = |first_slot, last_slot, keys| {
            tally.add(ShardCount { first_slot, last_slot, count: KeyCount { keys, ..KeyCount::default() } });
            tally.total().map(|it| it.keys)
        };
        assert_eq!([add(0, 8191, 10), add(0, 8191, 10), add(4096, 8191, 5)], [None; 3]);
        assert_eq!([add(12_288, 16_383, 2), add(8192, 16_383, 3)], [None; 2]);
        assert_eq!(add(8192, 12_287, 1), Some(13));
    }
}
