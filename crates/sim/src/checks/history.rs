//! Promise 3: every answer fits one order of each key's writes that respects real time and each pipeline.
//! No write counts twice, none that was refused counts at all, and none that was given up follows a later one.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ebb_gateway::forward::Reply;
use ebb_replication::Cookie;

use crate::clients::gateways::GatewayId;
use crate::clients::pipelines::PipelineId;
use crate::clients::{Access, Parted, Seen};
use crate::verdict::{Promise, fail, require};

#[derive(Default)]
pub struct History {
    /// For each key, the writer of each count that any answer has shown.
    writers: BTreeMap<Bytes, BTreeMap<u64, Cookie>>,
    counts: BTreeMap<Cookie, u64>,
    /// Requests that were told that they had no effect.
    without_effect: BTreeSet<Cookie>,
    open: BTreeMap<Cookie, Open>,
    finished: BTreeSet<Cookie>,
    places: BTreeMap<Cookie, Place>,
    /// For each request that its gateway has left in doubt, the last that had been sent by then.
    given_up: BTreeMap<Cookie, Cookie>,
    /// Those of them that had not run by then.
    strays: BTreeSet<Cookie>,
    /// A stray may run then, though never after a later write of its key.
    pub has_clock_stood_still: bool,
    /// What is known of the runs of each pipeline's requests on a key, by their places.
    pipelines: BTreeMap<(PipelineId, Bytes), BTreeMap<usize, Run>>,
    pub acknowledged: u64,
    /// Each key's count on the best copies that `ebb recover` had to go on from.
    pub left: BTreeMap<Bytes, u64>,
    /// Each key's count as it was shown, if the recovery must lose nothing that it doesn't announce.
    pub kept: BTreeMap<Bytes, u64>,
    /// Keys that no copy could read, and that a person gave up.
    lost: BTreeMap<Bytes, Lost>,
    pub parted: Parted,
    last_sent: Cookie,
    /// The history that a recovery ended. It judges the answers that were on their way then.
    before: Option<Box<History>>,
}

/// Such a key is absent, or written anew, or as new as it was ever shown. It has no older value unannounced.
#[derive(Clone, Copy)]
struct Lost {
    count: u64,
    first_new_writer: Cookie,
}

type Place = (PipelineId, usize, GatewayId);

#[derive(Clone)]
struct Open {
    key: Bytes,
    /// The latest count that had been shown when it was sent.
    floor: u64,
    /// What members have answered, though its client may not know yet.
    answers: Vec<Seen>,
    /// Its write was in a log before a recovery, so its deduplication record may show an older value than was left then.
    ran_before_recovery: bool,
}

#[derive(Clone, Copy)]
struct Run {
    cookie: Cookie,
    found: u64,
    wrote: bool,
    /// Otherwise its client may have been left in doubt, and then only later writes through its gateway must follow it.
    is_answered: bool,
}

impl History {
    /// The count and its writer.
    pub fn latest(&self, key: &Bytes) -> (u64, Cookie) {
        let last = self.writers.get(key).and_then(BTreeMap::last_key_value);
        last.map_or((0, 0), |(&count, &writer)| (count, writer))
    }

    /// No answer so far binds a later one.
    pub fn start_over(&mut self, has_run: impl Fn(Cookie) -> bool) {
        let before = std::mem::take(self);
        let carry_over = |(&cookie, open): (&Cookie, &Open)| {
            let (key, answers) = (open.key.clone(), Vec::new());
            (cookie, Open { key, floor: 0, answers, ran_before_recovery: has_run(cookie) })
        };
        self.open = before.open.iter().map(carry_over).collect();
        self.places = before.open.keys().map(|cookie| (*cookie, before.places[cookie])).collect();
        (self.left, self.acknowledged) = (before.left.clone(), before.acknowledged);
        (self.kept, self.lost, self.last_sent) = (before.kept.clone(), before.lost.clone(), before.last_sent);
        // One that was written anew counts from 1 again, and is like any other from now on.
        for (key, _) in self.lost.extract_if(.., |key, lost| before.latest(key).1 >= lost.first_new_writer) {
            self.left.remove(&key);
            self.kept.remove(&key);
        }
        self.has_clock_stood_still = before.has_clock_stood_still;
        self.parted = before.parted.clone();
        self.before = Some(Box::new(before));
    }

    pub fn has_started_over(&self) -> bool {
        self.before.is_some()
    }

    pub fn raise_floors(&mut self, shown: &[(Bytes, u64)]) {
        for (key, count) in shown {
            self.left.entry(key.clone()).and_modify(|floor| *floor = (*count).max(*floor));
        }
    }

    pub fn keep_unless_announced(&mut self, shown: &[(Bytes, u64)]) {
        for (key, count) in shown {
            let floor = self.kept.entry(key.clone()).or_default();
            *floor = (*count).max(*floor);
        }
    }

    pub fn first_new_writer(&self) -> Cookie {
        self.open.keys().next().copied().unwrap_or(self.last_sent + 1)
    }

    pub fn give_up(&mut self, key: &Bytes) {
        let histories = std::iter::successors(Some(&*self), |it| it.before.as_deref());
        let count = histories.map(|it| it.latest(key).0).find(|count| *count > 0).unwrap_or(0);
        let first_new_writer = self.first_new_writer();
        self.lost.entry(key.clone()).or_insert(Lost { count, first_new_writer });
    }

    /// The person was told that an older copy's value may stand in. It must still be the best that was left.
    pub fn allow_older_value(&mut self, key: &Bytes) {
        self.lost.entry(key.clone()).and_modify(|lost| lost.count = 0);
        self.kept.remove(key);
    }

    pub fn sent(&mut self, access: &Access, place: Place) {
        self.last_sent = self.last_sent.max(access.cookie);
        let (key, floor) = (access.key.clone(), self.latest(&access.key).0);
        self.places.insert(access.cookie, place);
        self.open.insert(access.cookie, Open { key, floor, answers: Vec::new(), ran_before_recovery: false });
    }

    /// Its client is told that it may or may not have run, and goes on.
    pub fn note_given_up(&mut self, cookie: Cookie, has_run: bool) {
        self.strays.extend((!has_run).then_some(cookie));
        let last = self.places.last_key_value();
        self.given_up.extend(last.map(|(last, _)| (cookie, *last)));
    }

    pub fn note_answer(&mut self, seen: Seen) {
        self.open.entry(seen.cookie).and_modify(|open| open.answers.push(seen));
    }

    fn has_given(&self, seen: Seen) -> bool {
        self.open.get(&seen.cookie).is_some_and(|open| open.answers.contains(&seen))
            || self.before.as_ref().is_some_and(|before| before.has_given(seen))
    }

    pub fn unanswered(&self) -> Vec<Cookie> {
        self.open.keys().copied().collect()
    }

    pub fn is_finished(&self, cookie: Cookie) -> bool {
        self.finished.contains(&cookie)
    }

    pub fn answered(&mut self, cookie: Cookie, reply: &Reply) {
        let Some(Open { key, floor, ran_before_recovery, .. }) = self.open.remove(&cookie) else {
            fail(Promise::Invariant, format!("request {cookie} was answered twice"))
        };
        let seen = if let Reply::Done(reply) = reply { Seen::decode(reply) } else { None };
        if let Some(before) = self.before.as_mut().filter(|before| before.open.contains_key(&cookie)) {
            match seen {
                Some(seen) if before.has_given(seen) => return before.answered(cookie, reply),
                Some(_) => {}
                None => before.answered(cookie, reply),
            }
        }
        if let Some(seen) = seen {
            require!(
                Linearizable,
                seen.cookie == cookie,
                "request {cookie} got the reply to {}",
                seen.cookie
            );
            let best = match self.lost.get(&key) {
                Some(lost) if seen.found.count == 0 || seen.found.writer >= lost.first_new_writer => None,
                lost => self.left.get(&key).max(self.kept.get(&key)).copied().max(lost.map(|it| it.count)),
            };
            let best = best.filter(|_| !(ran_before_recovery && seen.wrote));
            self.judge(&key, floor, best.unwrap_or(0), seen);
        }
        if *reply != Reply::Uncertain && !seen.is_some_and(|seen| seen.wrote) {
            require!(Linearizable, !self.counts.contains_key(&cookie), "refused request {cookie} was read");
            self.without_effect.insert(cookie);
        }
    }

    fn judge(&mut self, key: &Bytes, floor: u64, best: u64, Seen { cookie, found, wrote, .. }: Seen) {
        require!(
            Linearizable,
            found.count >= floor,
            "request {cookie} found {key:?} at count {}, but {floor} was shown before it began",
            found.count
        );
        require!(
            Saved,
            found.count >= best,
            "{key:?} is at count {}, but a copy with {best} was left",
            found.count
        );
        self.show(key, found.count, found.writer);
        if wrote {
            self.acknowledged += 1;
            self.show(key, found.count + 1, cookie);
        }
        self.finished.insert(cookie);
        self.check_order(key, Run { cookie, found: found.count, wrote, is_answered: true });
    }

    fn check_order(&mut self, key: &Bytes, run: Run) {
        let Some(&(pipeline, place, _)) = self.places.get(&run.cookie) else { return };
        let runs = self.pipelines.entry((pipeline, key.clone())).or_default();
        if run.is_answered || !runs.contains_key(&place) {
            runs.insert(place, run);
        }
        let earlier = runs.range(..place).map(|(_, earlier)| (*earlier, run));
        for (first, second) in earlier.chain(runs.range(place + 1..).map(|(_, later)| (run, *later))) {
            let is_in_order = first.found + u64::from(first.wrote) <= second.found;
            let share_gateway = self.places[&first.cookie].2 == self.places[&second.cookie].2;
            require!(
                Linearizable,
                is_in_order || !(first.is_answered || (second.wrote && share_gateway)),
                "request {} overtook {} in a pipeline",
                second.cookie,
                first.cookie
            );
        }
    }

    fn check_given_up(&self, key: &Bytes, count: u64, writer: Cookie) {
        let earlier = self.writers[key].range(..count).take_while(|_| self.given_up.contains_key(&writer));
        let later = self.writers[key].range(count + 1..).map(|(_, later)| (writer, *later));
        for (first, second) in earlier.map(|(_, earlier)| (*earlier, writer)).chain(later) {
            require!(
                Linearizable,
                self.given_up.get(&second).is_none_or(|last| first <= *last),
                "request {second} ran after {first}, which was sent after it was given up"
            );
        }
    }

    fn show(&mut self, key: &Bytes, count: u64, writer: Cookie) {
        if count == 0 {
            return;
        }
        let known = *self.writers.entry(key.clone()).or_default().entry(count).or_insert(writer);
        require!(
            Linearizable,
            known == writer,
            "{key:?} had count {count} from request {known} and from {writer}"
        );
        let first = *self.counts.entry(writer).or_insert(count);
        require!(Linearizable, first == count, "request {writer} took effect twice");
        require!(
            Linearizable,
            !self.without_effect.contains(&writer),
            "refused request {writer} took effect"
        );
        self.check_given_up(key, count, writer);
        require!(
            Linearizable,
            self.has_clock_stood_still || !self.strays.contains(&writer),
            "request {writer} ran after it was given up"
        );
        self.check_order(key, Run { cookie: writer, found: count - 1, wrote: true, is_answered: false });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clients::{Kind, Version};

    const KEY: Bytes = Bytes::from_static(b"key");

    /// The count has reached 5 when a read is sent, and a recovery leaves a copy with 3.
    fn accepts_read(count: u64, is_answered_before: bool) -> bool {
        let mut history = History::default();
        history.show(&KEY, 5, 5);
        history.sent(
            &Access {
                cookie: 9,
                key: KEY,
                kind: Kind::Read,
                value_bytes: 0,
                token: None,
                uses_lock: false,
                runs_a_script: false,
                parted: Parted::default(),
            },
            Default::default(),
        );
        let seen = Seen {
            cookie: 9,
            found: Version { count, writer: count, has_twin: true },
            wrote: false,
            counted: None,
            lock: None,
        };
        if is_answered_before {
            history.note_answer(seen);
        }
        history.start_over(|_| false);
        history.left.insert(KEY, 3);
        let reply = Reply::Done(postcard::to_stdvec(&seen).unwrap().into());
        crate::verdict::catch(|| history.answered(9, &reply)).is_ok()
    }

    #[test]
    fn a_key_that_is_given_up_is_absent_or_new_and_never_has_an_older_value() {
        let accepts = |(count, writer)| {
            let mut history = History { last_sent: 5, ..History::default() };
            history.show(&KEY, 5, 5);
            history.start_over(|_| false);
            history.give_up(&KEY);
            history.start_over(|_| false);
            let access = Access {
                cookie: 9,
                key: KEY,
                kind: Kind::Read,
                value_bytes: 0,
                token: None,
                uses_lock: false,
                runs_a_script: false,
                parted: Parted::default(),
            };
            history.sent(&access, Default::default());
            let seen = Seen {
                cookie: 9,
                found: Version { count, writer, has_twin: true },
                wrote: false,
                counted: None,
                lock: None,
            };
            let reply = Reply::Done(postcard::to_stdvec(&seen).unwrap().into());
            crate::verdict::catch(|| history.answered(9, &reply)).is_ok()
        };
        assert_eq!([(0, 0), (1, 6), (5, 5), (4, 4)].map(accepts), [true, true, true, false]);
    }

    #[test]
    fn a_request_that_is_open_across_a_recovery_is_judged_as_of_when_it_was_answered() {
        assert_eq!([4, 5].map(|count| accepts_read(count, true)), [false, true]);
        assert_eq!([2, 3].map(|count| accepts_read(count, false)), [false, true]);
    }
}
