//! A gateway's request as a shard runs it: once, in its lifetime, and after the request that it must follow.
//!
//! A write is judged after its run, by the entry that it would log. A full shard refuses it if that makes any value larger.
//! If the disk has no room for it just now, the run is dropped, and made again when there is.
//!
//! A full shard must not store a value that `GETDEL` takes out a second time, as a deduplication record. So there a
//! request with a long reply takes two steps. The first changes nothing and gives the gateway the reply, as a
//! *preview*. The second takes effect if the reply is still the same, and its dedup record has only a digest. Any shard
//! tries that once with a huge reply, or one for which the gateway may have no room, but stores one that has changed
//! meanwhile, which may never stop changing. One that has outgrown its preview, and so its room at the gateway, gets another.
//!
//! A reply that shows the time is never the same twice. So a full shard compares a run that has read the clock by its reply
//! and by its [`Footprint`] in turn. The shard gives up after a few mismatches, since both may show the time.

use std::cell::Cell;

use bytes::{Bytes, BytesMut};
use ebb_gateway::wire::Verdict;
use ebb_protocol::guard::Guard;
use ebb_protocol::operation::{
    DedupRecord, DedupRecords, Fenced, Keys, Operation, Outcome, Recall, SMALL_REPLY_BYTES, Stamp, Turn,
};
use ebb_protocol::store::ReadError;
use ebb_resp::{Reply, Spending};
use xxhash_rust::xxh3::xxh3_64;

use super::clock::Clock;
use super::footprint::{Digests, Footprint};
use super::room::SlotRoom;

/// More than any one value.
const HUGE_REPLY_BYTES: usize = ebb_protocol::slots::MAX_VALUE_BYTES + (1 << 20);
/// The low bits of a footprint's digest count the mismatches before it, so that the gateway brings the count back.
const MOST_MISMATCHES: u64 = 0b11;
/// The next bits stand for what the run has read. They only tell whether a mismatch is due to the time.
const READS_BITS: u64 = 0xfff << 2;

/// The low bits of any other preview's digest give its size, rounded up by an eighth at most.
const SIZE_BITS: u64 = 0xff;

/// What a member needs to know of a client's request, beyond what replication does.
pub trait Command: Operation {
    /// About how much memory it holds.
    fn bytes(&self) -> usize;
    /// Whether it writes what it carries without reading the old values. A full shard refuses it without a run.
    fn is_blind_write(&self) -> bool;
    /// Whether it keeps to the limits that its gateway should have checked. It may correct what that has only estimated.
    fn vet(&mut self) -> bool {
        true
    }
    /// Gives it the source of its random choices, which is the same for all its copies.
    fn seed(&mut self, _seed: u64) {}
    /// Whether its client has named it with `ONCE`, so that it may have run before through another gateway.
    fn has_token(&self) -> bool {
        false
    }
    /// Encodes a reply as the client is to get it.
    fn encode(&self, reply: Self::Reply) -> Bytes;
    /// About how long that will be, if it may be long.
    fn reply_bytes(_reply: &Self::Reply) -> usize {
        0
    }
    /// What its runs have used of its budget, if it has one.
    fn spending(&self) -> Option<&Cell<Spending>> {
        None
    }
    /// The error for a request that needs what no replica can read, if the client knows of one.
    fn damage_error(&self) -> Option<Bytes> {
        None
    }
}

impl Command for ebb_resp::Request {
    fn bytes(&self) -> usize {
        self.bytes()
    }

    fn is_blind_write(&self) -> bool {
        self.is_blind_write()
    }

    fn vet(&mut self) -> bool {
        self.vet()
    }

    fn seed(&mut self, seed: u64) {
        self.seed(seed);
    }

    fn has_token(&self) -> bool {
        self.has_token()
    }

    fn encode(&self, reply: Reply) -> Bytes {
        if reply == Reply::Status("OK") {
            return Bytes::from_static(b"+OK\r\n");
        }
        let mut encoded = BytesMut::new();
        ebb_resp::encode(&Outcome::Done(reply), self.protocol(), &mut encoded);
        encoded.freeze()
    }

    fn reply_bytes(reply: &Reply) -> usize {
        reply.value_bytes()
    }

    fn spending(&self) -> Option<&Cell<Spending>> {
        Some(self.spending())
    }

    fn damage_error(&self) -> Option<Bytes> {
        Some(Bytes::from_static(
            b"-ERR this needs data that is damaged on every replica that is up; see `ebb status`\r\n",
        ))
    }
}

pub struct Forwarded<C> {
    pub(super) stamp: Stamp,
    pub(super) command: Option<C>,
    /// Only if the shard is full.
    pub(super) slot_room: Option<SlotRoom>,
    /// If it would log more than this, or more than the disk has room for, it is handed back like one with a long reply.
    pub(super) write_room: usize,
    /// What such a request would have logged.
    pub(super) wanted_disk: Cell<usize>,
    pub(super) clock: Clock,
    /// If the reply is longer than this, the request has no effect, and is handed back as if it needed the disk.
    pub(super) reply_room: usize,
    /// The length of such a reply.
    pub(super) wanted_room: Cell<usize>,
}

/// The result of one run.
struct Run {
    dedup_record: DedupRecord,
    /// What a preview may be compared by, besides the reply's bytes.
    footprint: Option<Digests>,
}

/// What becomes of a run whose reply is too long to store without a preview.
enum Comparison {
    Matches(u64),
    Preview(u64),
    Store,
    Refuse,
}

impl From<DedupRecord> for Run {
    fn from(dedup_record: DedupRecord) -> Self {
        Self { dedup_record, footprint: None }
    }
}

impl<C: Command> Operation for Forwarded<C> {
    type Reply = Verdict;

    fn slot(&self) -> u16 {
        self.stamp.slot
    }

    fn may_write(&self) -> bool {
        self.stamp.turn.is_some() || self.command.as_ref().is_some_and(C::may_write)
    }

    fn run(&self, keys: &mut dyn Keys) -> Result<Verdict, ReadError> {
        Ok(self.outcome(keys)?.map_or(Verdict::Done(Bytes::new()), |run| verdict(run.dedup_record)))
    }

    fn is_refusal(verdict: &Verdict) -> bool {
        matches!(verdict, Verdict::Early | Verdict::Late)
    }

    fn run_once(&self, shard: &mut dyn DedupRecords) -> Result<Verdict, ReadError> {
        self.settle_once(shard, |keys| self.outcome(keys))
    }

    fn give_up(&self, shard: &mut dyn DedupRecords) -> Option<Verdict> {
        let error = self.command.as_ref()?.damage_error()?;
        self.settle_once(shard, |_| Ok(Some(DedupRecord::Reply(error).into()))).ok()
    }
}

impl<C: Command> Forwarded<C> {
    fn settle_once(
        &self,
        shard: &mut dyn DedupRecords,
        outcome: impl FnOnce(&mut dyn Keys) -> Result<Option<Run>, ReadError>,
    ) -> Result<Verdict, ReadError> {
        let Stamp { after, turn, .. } = self.stamp;
        match if after == 0 && turn.is_none() { Recall::Due } else { shard.recall(&self.stamp)? } {
            Recall::Due => {}
            Recall::Ran(dedup_record) => return Ok(verdict(dedup_record)),
            Recall::Early => return Ok(Verdict::Early),
            Recall::Unknown => return Ok(Verdict::Uncertain),
            Recall::Forgotten { newest } => return Ok(Verdict::Forgotten { newest }),
        }
        if turn.is_some_and(|turn| turn.lifetime.expires <= self.clock.horizon()) && Guard::Lifetimes.holds()
        {
            return Ok(Verdict::Late);
        }
        // Not only writes: any late first copy would give its session a seat in a list that was restarted.
        if let Some(turn) = turn
            && Guard::WriteFences.holds()
            && let Err(fenced) = shard.pass_fence(&self.stamp, turn.serials, self.clock.next_serial())
        {
            return Ok(if fenced == Fenced::Waits { Verdict::Early } else { Verdict::Late });
        }
        let (mut dedup_record, footprint) =
            outcome(shard)?.map(|run| (run.dedup_record, run.footprint)).unzip();
        let growth = self.growth(shard)?;
        if self.slot_room.as_ref().is_some_and(|room| !room.holds(growth)) {
            shard.discard();
            dedup_record = Some(DedupRecord::NoRoom);
        }
        if let Some(turn) = turn
            && let Some(whole @ DedupRecord::Reply(reply)) = &dedup_record
            && (self.is_shard_full() && whole.is_bulky() || reply.len() > longest_without_a_preview(turn))
        {
            match self.compare(turn.previewed, reply, footprint.flatten()) {
                Comparison::Matches(digest) => dedup_record = Some(DedupRecord::AsPreviewed(digest)),
                Comparison::Preview(digest) => {
                    shard.discard();
                    return Ok(Verdict::Preview { reply: reply.clone(), digest });
                }
                Comparison::Store => {}
                Comparison::Refuse => {
                    shard.discard();
                    dedup_record = Some(DedupRecord::NoRoom);
                }
            }
        }
        if dedup_record == Some(DedupRecord::NoRoom) && !may_have_run(&self.stamp, self.command.as_ref()) {
            return Ok(Verdict::NoRoom);
        }
        if let Some(turn) = turn {
            self.charge(shard, dedup_record.as_ref())?;
            shard.keep(&self.stamp, turn, dedup_record.as_ref())?;
        }
        if let Some(room) = self.slot_room.as_ref().filter(|_| dedup_record != Some(DedupRecord::NoRoom)) {
            room.take(growth);
        }
        Ok(dedup_record.map_or(Verdict::Done(Bytes::new()), verdict))
    }

    fn is_shard_full(&self) -> bool {
        self.slot_room.is_some()
    }

    /// What its run has added to a full shard.
    fn growth(&self, shard: &mut dyn DedupRecords) -> Result<usize, ReadError> {
        match &self.command {
            Some(command) if self.is_shard_full() && command.is_blind_write() => Ok(command.bytes()),
            Some(_) if self.is_shard_full() => shard.growth(ebb_resp::deadline_bytes),
            _ => Ok(0),
        }
    }

    /// Holds the entry that its run has made to the room on the disk, and counts it as under way.
    fn charge(
        &self,
        shard: &mut dyn DedupRecords,
        dedup_record: Option<&DedupRecord>,
    ) -> Result<(), ReadError> {
        let kept_bytes = match dedup_record {
            Some(whole @ DedupRecord::Reply(reply)) if whole.is_bulky() => reply.len(),
            _ => 0,
        };
        let written = shard.written_bytes();
        let bytes = written + kept_bytes;
        if bytes > self.write_room || bytes > 0 && !shard.has_room(bytes) {
            self.wanted_disk.set(bytes);
            return Err(ReadError::Pending);
        }
        shard.note_made(written.saturating_sub(self.command.as_ref().map_or(0, C::bytes)));
        Ok(())
    }

    fn compare(&self, previewed: Option<u64>, reply: &[u8], footprint: Option<Digests>) -> Comparison {
        let Some(footprint) = footprint else {
            let size = (0..SIZE_BITS).find(|size| reply.len() <= previewed_bytes(*size)).unwrap_or(SIZE_BITS);
            let digest = xxh3_64(reply) & !SIZE_BITS | size;
            return match previewed {
                Some(previewed) if previewed == digest => Comparison::Matches(digest),
                Some(previewed) if !self.is_shard_full() && reply.len() <= previewed_bytes(previewed) => {
                    Comparison::Store
                }
                _ => Comparison::Preview(digest),
            };
        };
        let digest_after = |mismatches: u64| {
            let compared = if mismatches.is_multiple_of(2) { xxh3_64(reply) } else { footprint.whole };
            compared & !(READS_BITS | MOST_MISMATCHES) | footprint.reads & READS_BITS | mismatches
        };
        let Some(previewed) = previewed else { return Comparison::Preview(digest_after(0)) };
        let (mismatches, is_small) = (previewed & MOST_MISMATCHES, reply.len() <= SMALL_REPLY_BYTES);
        let digest = digest_after(mismatches);
        match mismatches {
            _ if (digest ^ previewed) & !READS_BITS == 0 => Comparison::Matches(previewed),
            // Another request came between the two runs, as when many clients pop one list.
            _ if digest & READS_BITS != previewed & READS_BITS && !is_small => Comparison::Preview(digest),
            MOST_MISMATCHES if is_small => Comparison::Store,
            MOST_MISMATCHES => Comparison::Refuse,
            _ => Comparison::Preview(digest_after(mismatches + 1)),
        }
    }

    fn outcome(&self, keys: &mut dyn Keys) -> Result<Option<Run>, ReadError> {
        Ok(match &self.command {
            None => None,
            Some(command) => {
                let (reply, footprint) = if self.is_shard_full() && self.stamp.turn.is_some() {
                    let mut footprint = Footprint::of(keys);
                    (command.run(&mut footprint)?, footprint.digests_if_timed())
                } else {
                    (command.run(keys)?, None)
                };
                if C::reply_bytes(&reply) > self.reply_room {
                    self.wanted_room.set(C::reply_bytes(&reply));
                    return Err(ReadError::Pending);
                }
                Some(Run { dedup_record: DedupRecord::Reply(command.encode(reply)), footprint })
            }
        })
    }
}

/// Another copy may have run before the shard was full, or may yet. Only then is a refusal for want of room put in a
/// dedup record, since a full disk shouldn't have to log each one.
pub(super) fn may_have_run<C: Command>(stamp: &Stamp, command: Option<&C>) -> bool {
    stamp.turn.is_some_and(|turn| turn.is_repeat) || command.is_some_and(C::has_token)
}

fn previewed_bytes(digest: u64) -> usize {
    let size = (digest & SIZE_BITS) as usize;
    (8 + size % 8) << (size / 8)
}

fn longest_without_a_preview(turn: Turn) -> usize {
    match turn.previewed {
        _ if turn.wants_preview => SMALL_REPLY_BYTES,
        Some(digest) => previewed_bytes(digest).clamp(SMALL_REPLY_BYTES, HUGE_REPLY_BYTES),
        None => HUGE_REPLY_BYTES,
    }
}

fn verdict(dedup_record: DedupRecord) -> Verdict {
    match dedup_record {
        DedupRecord::Reply(reply) => Verdict::Done(reply),
        DedupRecord::AsPreviewed(digest) => Verdict::AsPreviewed(digest),
        DedupRecord::NoRoom => Verdict::NoRoom,
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ebb_protocol::expiry::Now;
    use ebb_protocol::operation::{Lifetime, Serials, Session};
    use ebb_protocol::store::KeyPage;
    use ebb_protocol::token::Token;
    use ebb_protocol::value::{Part, Value};

    use super::*;

    /// With one key, and no memory of requests.
    #[derive(Default)]
    struct Shard {
        value: Option<Bytes>,
        is_deleted: bool,
        kept: Option<DedupRecord>,
        /// Each reading of the clock adds one.
        millis: u64,
    }

    impl Keys for Shard {
        fn value(&mut self, _: &[u8]) -> Result<Option<Value>, ReadError> {
            Ok(self.value.clone().map(Into::into))
        }

        fn put(&mut self, _: Bytes, _: Option<Value>) {
            self.is_deleted = true;
        }

        fn now(&mut self) -> Result<Now, ReadError> {
            self.millis += 1;
            Ok(Now { millis: self.millis, unix_offset_millis: 0 })
        }

        fn watch(&mut self, _: &[u8]) -> u64 {
            unreachable!("nothing is watched")
        }

        fn token(&mut self, _: &Token) -> Result<Option<Bytes>, ReadError> {
            unreachable!("nothing has a token")
        }

        fn keep_token(&mut self, _: &Token, _: Bytes) -> Result<(), ReadError> {
            unreachable!("nothing has a token")
        }

        fn scan(&mut self, _: u64, _: usize) -> Result<KeyPage, ReadError> {
            unreachable!("nothing scans")
        }
    }

    impl DedupRecords for Shard {
        fn recall(&mut self, _: &Stamp) -> Result<Recall, ReadError> {
            Ok(Recall::Due)
        }

        fn keep(&mut self, _: &Stamp, _: Turn, dedup_record: Option<&DedupRecord>) -> Result<(), ReadError> {
            self.kept = dedup_record.cloned();
            Ok(())
        }

        fn pass_fence(&mut self, _: &Stamp, _: Serials, _: u64) -> Result<(), Fenced> {
            Ok(())
        }

        fn written_bytes(&self) -> usize {
            0
        }

        fn growth(&mut self, _: fn(&Part) -> usize) -> Result<usize, ReadError> {
            Ok(0)
        }

        fn has_room(&self, _: usize) -> bool {
            true
        }

        fn discard(&mut self) {
            self.is_deleted = false;
        }
    }

    struct GetDel;

    impl Operation for GetDel {
        type Reply = Bytes;

        fn slot(&self) -> u16 {
            0
        }

        fn may_write(&self) -> bool {
            true
        }

        fn run(&self, keys: &mut dyn Keys) -> Result<Bytes, ReadError> {
            let value = keys.get(b"k")?;
            keys.set("k".into(), None);
            Ok(value.unwrap_or_default())
        }
    }

    impl Command for GetDel {
        fn bytes(&self) -> usize {
            1
        }

        fn is_blind_write(&self) -> bool {
            false
        }

        fn encode(&self, reply: Bytes) -> Bytes {
            reply
        }

        fn reply_bytes(reply: &Bytes) -> usize {
            reply.len()
        }
    }

    const EXPIRES: Duration = Duration::from_secs(4);

    fn on_a_full_shard(previewed: Option<u64>) -> Forwarded<GetDel> {
        forward(GetDel, previewed)
    }

    fn forward<C>(command: C, previewed: Option<u64>) -> Forwarded<C> {
        let turn = Turn {
            previewed,
            lifetime: Lifetime { expires: EXPIRES, ..Lifetime::default() },
            ..Turn::default()
        };
        let stamp = Stamp { slot: 0, session: Session { generation: 0, id: 0 }, after: 0, turn: Some(turn) };
        Forwarded {
            stamp,
            command: Some(command),
            slot_room: Some(SlotRoom::default()),
            write_room: usize::MAX,
            wanted_disk: Cell::new(0),
            clock: Clock::default(),
            reply_room: usize::MAX,
            wanted_room: Cell::new(0),
        }
    }

    #[test]
    fn a_full_shard_stores_no_value_again_and_deletes_only_the_one_that_the_gateway_holds() {
        let (mut shard, mut previewed) = (Shard::default(), None);
        for value in [1, 2].map(|byte| Bytes::from(vec![byte; 1000])) {
            shard.value = Some(value.clone());
            let verdict = on_a_full_shard(previewed).run_once(&mut shard).unwrap();
            let Verdict::Preview { reply, digest } = verdict else { panic!("{verdict:?}") };
            assert!(reply == value && !shard.is_deleted && shard.kept.is_none());
            previewed = Some(digest);
        }
        let verdict = on_a_full_shard(previewed).run_once(&mut shard).unwrap();
        assert_eq!(Some(verdict), previewed.map(Verdict::AsPreviewed));
        assert!(shard.is_deleted && shard.kept == previewed.map(DedupRecord::AsPreviewed));
    }

    /// Runs a script's next copy as its gateway would send it.
    fn eval(shard: &mut Shard, source: &'static str, previewed: &mut Option<u64>) -> Verdict {
        let script = ebb_resp::Request::eval(source.into(), vec!["k".into()], Vec::new());
        let verdict = forward(script, *previewed).run_once(shard).unwrap();
        if let Verdict::Preview { digest, .. } = verdict {
            assert!(!shard.is_deleted && shard.kept.is_none());
            *previewed = Some(digest);
        }
        verdict
    }

    #[test]
    fn a_full_shard_runs_a_script_that_shows_the_time_once_it_finds_the_same_values() {
        let source = "return {redis.call('time'), redis.call('getdel', 'k')}";
        let (mut shard, mut previewed) = (Shard::default(), None);
        for byte in [1, 2] {
            shard.value = Some(vec![byte; 1000].into());
            assert!(matches!(eval(&mut shard, source, &mut previewed), Verdict::Preview { .. }));
        }
        assert_eq!(Some(eval(&mut shard, source, &mut previewed)), previewed.map(Verdict::AsPreviewed));
        assert!(shard.is_deleted);
    }

    #[test]
    fn a_script_whose_writes_and_reply_show_the_time_ends_after_a_few_previews() {
        let source = "local now = redis.call('time')[2] return {now, redis.call('set', 'k', now, 'get')}";
        for (length, is_stored) in [(1000, true), (SMALL_REPLY_BYTES, false)] {
            let mut shard = Shard { value: Some(vec![1; length].into()), ..Shard::default() };
            let mut previewed = None;
            let mut verdicts = (0..5).map(|_| eval(&mut shard, source, &mut previewed));
            let last = verdicts.find(|verdict| !matches!(verdict, Verdict::Preview { .. }));
            assert!(if is_stored {
                matches!(last, Some(Verdict::Done(_)))
            } else {
                last == Some(Verdict::NoRoom)
            });
            assert_eq!((shard.is_deleted, shard.kept.is_some()), (is_stored, is_stored));
        }
    }

    #[test]
    fn a_pop_that_reads_the_clock_is_not_refused_however_many_others_come_first() {
        for source in [
            "redis.call('time') return redis.call('getdel', 'k')",
            "return {redis.call('time'), redis.call('getdel', 'k')}",
            "return redis.call('set', 'k', redis.call('time')[2], 'get')",
        ] {
            let (mut shard, mut previewed) = (Shard::default(), None);
            for byte in 0..20 {
                shard.value = Some(vec![byte; 5000].into());
                assert!(
                    matches!(eval(&mut shard, source, &mut previewed), Verdict::Preview { .. }),
                    "{source}"
                );
            }
            let mut verdicts = (0..2).map(|_| eval(&mut shard, source, &mut previewed));
            let last = verdicts.find(|verdict| !matches!(verdict, Verdict::Preview { .. }));
            assert!(last == previewed.map(Verdict::AsPreviewed) && shard.is_deleted, "{source}");
        }
    }

    #[test]
    fn a_request_whose_reply_has_no_room_leaves_no_dedup_record() {
        let mut shard = Shard { value: Some(vec![1; 1000].into()), ..Shard::default() };
        let request = Forwarded { slot_room: None, reply_room: 999, ..on_a_full_shard(None) };
        assert_eq!(request.run_once(&mut shard), Err(ReadError::Pending));
        assert_eq!((request.wanted_room.get(), shard.kept), (1000, None));
    }

    #[test]
    fn a_huge_reply_is_stored_only_if_it_changes_after_its_preview() {
        let mut shard = Shard { value: Some(vec![1; HUGE_REPLY_BYTES + 1].into()), ..Shard::default() };
        let mut run =
            |previewed| Forwarded { slot_room: None, ..on_a_full_shard(previewed) }.run_once(&mut shard);
        let Ok(Verdict::Preview { digest, .. }) = run(None) else { panic!("it is previewed") };
        assert!(run(Some(digest)) == Ok(Verdict::AsPreviewed(digest)));
        assert!(matches!(run(Some(digest ^ !SIZE_BITS)), Ok(Verdict::Done(_))));
    }

    #[test]
    fn a_reply_that_has_outgrown_its_preview_is_previewed_again_and_any_other_is_stored() {
        let (mut shard, mut previewed) = (Shard::default(), None);
        let mut is_stored = |length| {
            shard.value = Some(vec![1; length].into());
            let mut request = Forwarded { slot_room: None, ..on_a_full_shard(previewed) };
            request.stamp.turn.as_mut().unwrap().wants_preview = previewed.is_none();
            if let Verdict::Preview { digest, .. } = request.run_once(&mut shard).unwrap() {
                previewed = Some(digest);
            }
            shard.is_deleted
        };
        assert_eq!([5000, 6000, 8_000_000, 8_000_001].map(&mut is_stored), [false, false, false, true]);
    }

    #[test]
    fn a_copy_expires_while_it_waits_even_if_only_a_gateway_has_seen_the_time_pass() {
        let passings: [fn(&Clock); 2] = [|clock| clock.set(EXPIRES), |clock| clock.catch_up(EXPIRES)];
        for pass in passings {
            let (mut shard, request) = (Shard::default(), on_a_full_shard(None));
            pass(&request.clock.clone());
            assert_eq!(request.run_once(&mut shard), Ok(Verdict::Late));
            assert!(!shard.is_deleted);
        }
    }
}
