//! The table of these commands.

use ebb_protocol::value::ValueType;
use serde::{Deserialize, Serialize};

use self::Effect::*;
use super::algebra::Operation::{Difference, Intersection, Union};
use super::algebra::Use::{self, Listed, Stored};
use super::ranges::By;
use super::replies::number;
use super::words::End;
use super::{
    Outcome, Word, algebra, field_deadlines, hash, list, picks, ranges, rename, scan, set, sorted_set,
};
use crate::command::{Draft, Unit};
use crate::table::KeyLayout::{All, Counted, First, FirstAndCounted, FirstTwo};
use crate::table::{self, Data, READ, Spec, WRITE};

/// What gateways and members must know of a command before it runs.
#[derive(Clone, Copy)]
enum Effect {
    /// It reads, and its reply is about as short as it.
    Counts,
    /// It reads elements.
    Fetches,
    Grows,
    /// It may grow a value, and replies with an element.
    Moves,
    Shrinks,
    /// It shrinks a value, and replies with elements.
    Pops,
}

/// A line has a verb, its name, its arity, its keys, its effect, and the function that runs it with any last arguments.
macro_rules! verbs {
    ($($verb:ident $name:literal $arity:literal, $keys:expr, $effect:ident => $($run:ident)::+($($more:expr),*);)*) => {
        /// Messages name one by its place, so new ones go last.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        pub(crate) enum Verb {
            $($verb),*
        }

        pub(crate) static COMMANDS: &[Spec] = &[$({
            let flags = if $effect.writes() { WRITE } else { READ };
            table::data($name, Data::Collection(Verb::$verb), $arity, $keys, flags)
        }),*];

        impl Verb {
            fn effect(self) -> Effect {
                match self {
                    $(Self::$verb => $effect),*
                }
            }

            /// It has as many words as its arity asks for.
            pub(super) fn run<'a>(self, keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
                match self {
                    $(Self::$verb => $($run)::+(keys, words $(, $more)*)),*
                }
            }
        }
    };
}

verbs! {
    HSet "hset" -4, First, Grows => hash::set();
    HGet "hget" 3, First, Fetches => hash::get();
    HGetAll "hgetall" 2, First, Fetches => hash::get_all();
    HMGet "hmget" -3, First, Fetches => hash::get_many();
    HIncrBy "hincrby" 4, First, Grows => hash::add();
    HDel "hdel" -3, First, Shrinks => hash::delete();
    HMSet "hmset" -4, First, Grows => hash::set_many();
    HSetNx "hsetnx" 4, First, Grows => hash::set_if_absent();
    HExists "hexists" 3, First, Counts => hash::has();
    HLen "hlen" 2, First, Counts => length(ValueType::Hash);
    HStrLen "hstrlen" 3, First, Counts => hash::value_length();
    HKeys "hkeys" 2, First, Fetches => hash::fields();
    HVals "hvals" 2, First, Fetches => hash::values();
    HIncrByFloat "hincrbyfloat" 4, First, Grows => hash::add_float();
    HGetDel "hgetdel" -5, First, Pops => hash::get_and_delete();
    HRandField "hrandfield" -2, First, Fetches => picks::field();
    HScan "hscan" -3, First, Fetches => scan::hash();

    SAdd "sadd" -3, First, Grows => set::add();
    SRem "srem" -3, First, Shrinks => set::remove();
    SIsMember "sismember" 3, First, Counts => set::has();
    SMIsMember "smismember" -3, First, Counts => set::has_many();
    SMembers "smembers" 2, First, Fetches => set::members();
    SCard "scard" 2, First, Counts => length(ValueType::Set);
    SPop "spop" -2, First, Pops => set::pop();
    SRandMember "srandmember" -2, First, Fetches => picks::member();
    SMove "smove" 4, FirstTwo, Grows => set::move_member();
    SScan "sscan" -3, First, Fetches => scan::set();
    SUnion "sunion" -2, All, Fetches => algebra::of_sets(Union, Listed);
    SUnionStore "sunionstore" -3, All, Grows => algebra::of_sets(Union, Stored);
    SInter "sinter" -2, All, Fetches => algebra::of_sets(Intersection, Listed);
    SInterStore "sinterstore" -3, All, Grows => algebra::of_sets(Intersection, Stored);
    SInterCard "sintercard" -3, Counted(0), Counts => algebra::of_sets(Intersection, Use::Counted);
    SDiff "sdiff" -2, All, Fetches => algebra::of_sets(Difference, Listed);
    SDiffStore "sdiffstore" -3, All, Grows => algebra::of_sets(Difference, Stored);

    ZAdd "zadd" -4, First, Grows => sorted_set::add();
    ZIncrBy "zincrby" 4, First, Grows => sorted_set::increment();
    ZRem "zrem" -3, First, Shrinks => sorted_set::remove();
    ZCard "zcard" 2, First, Counts => length(ValueType::SortedSet);
    ZScore "zscore" 3, First, Counts => sorted_set::score();
    ZMScore "zmscore" -3, First, Fetches => sorted_set::scores();
    ZRank "zrank" -3, First, Counts => sorted_set::rank(End::First);
    ZRevRank "zrevrank" -3, First, Counts => sorted_set::rank(End::Last);
    ZPopMin "zpopmin" -2, First, Pops => sorted_set::pop(End::First);
    ZPopMax "zpopmax" -2, First, Pops => sorted_set::pop(End::Last);
    ZMPop "zmpop" -4, Counted(0), Pops => sorted_set::pop_from_any();
    ZRandMember "zrandmember" -2, First, Fetches => picks::scored_member();
    ZScan "zscan" -3, First, Fetches => scan::sorted_set();
    ZRange "zrange" -4, First, Fetches => ranges::list(None);
    ZRevRange "zrevrange" -4, First, Fetches => ranges::list(Some((By::Rank, End::Last)));
    ZRangeByScore "zrangebyscore" -4, First, Fetches => ranges::list(Some((By::Score, End::First)));
    ZRevRangeByScore "zrevrangebyscore" -4, First, Fetches => ranges::list(Some((By::Score, End::Last)));
    ZRangeByLex "zrangebylex" -4, First, Fetches => ranges::list(Some((By::Member, End::First)));
    ZRevRangeByLex "zrevrangebylex" -4, First, Fetches => ranges::list(Some((By::Member, End::Last)));
    ZRangeStore "zrangestore" -5, FirstTwo, Grows => ranges::store();
    ZCount "zcount" 4, First, Counts => ranges::count(By::Score);
    ZLexCount "zlexcount" 4, First, Counts => ranges::count(By::Member);
    ZRemRangeByRank "zremrangebyrank" 4, First, Shrinks => ranges::remove(By::Rank);
    ZRemRangeByScore "zremrangebyscore" 4, First, Shrinks => ranges::remove(By::Score);
    ZRemRangeByLex "zremrangebylex" 4, First, Shrinks => ranges::remove(By::Member);
    ZUnion "zunion" -3, Counted(0), Fetches => algebra::of_sorted_sets(Union, Listed);
    ZUnionStore "zunionstore" -4, FirstAndCounted, Grows => algebra::of_sorted_sets(Union, Stored);
    ZInter "zinter" -3, Counted(0), Fetches => algebra::of_sorted_sets(Intersection, Listed);
    ZInterStore "zinterstore" -4, FirstAndCounted, Grows => algebra::of_sorted_sets(Intersection, Stored);
    ZInterCard "zintercard" -3, Counted(0), Counts => algebra::of_sorted_sets(Intersection, Use::Counted);
    ZDiff "zdiff" -3, Counted(0), Fetches => algebra::of_sorted_sets(Difference, Listed);
    ZDiffStore "zdiffstore" -4, FirstAndCounted, Grows => algebra::of_sorted_sets(Difference, Stored);

    LPush "lpush" -3, First, Grows => list::push(End::First);
    RPush "rpush" -3, First, Grows => list::push(End::Last);
    LPushX "lpushx" -3, First, Grows => list::push_if_present(End::First);
    RPushX "rpushx" -3, First, Grows => list::push_if_present(End::Last);
    LPop "lpop" -2, First, Pops => list::pop(End::First);
    RPop "rpop" -2, First, Pops => list::pop(End::Last);
    LMPop "lmpop" -4, Counted(0), Pops => list::pop_from_any();
    LLen "llen" 2, First, Counts => length(ValueType::List);
    LIndex "lindex" 3, First, Fetches => list::get();
    LRange "lrange" 4, First, Fetches => list::range();
    LPos "lpos" -3, First, Fetches => list::position();
    LSet "lset" 4, First, Grows => list::set();
    LInsert "linsert" 5, First, Grows => list::insert();
    LRem "lrem" 4, First, Shrinks => list::remove();
    LTrim "ltrim" 4, First, Shrinks => list::trim();
    LMove "lmove" 5, FirstTwo, Moves => list::move_element();
    RPopLPush "rpoplpush" 3, FirstTwo, Moves => list::move_element();

    Rename "rename" 3, FirstTwo, Grows => rename::rename();
    RenameNx "renamenx" 3, FirstTwo, Grows => rename::rename_if_absent();
    Copy "copy" -3, FirstTwo, Grows => rename::copy();

    HExpire "hexpire" -6, First, Grows => field_deadlines::expire(Verb::HExpire, Unit::Seconds);
    HPExpire "hpexpire" -6, First, Grows => field_deadlines::expire(Verb::HPExpire, Unit::Millis);
    HExpireAt "hexpireat" -6, First, Grows => field_deadlines::expire(Verb::HExpireAt, Unit::UnixSeconds);
    HPExpireAt "hpexpireat" -6, First, Grows => field_deadlines::expire(Verb::HPExpireAt, Unit::UnixMillis);
    HTtl "httl" -5, First, Counts => field_deadlines::time_to_live(Unit::Seconds);
    HPTtl "hpttl" -5, First, Counts => field_deadlines::time_to_live(Unit::Millis);
    HExpireTime "hexpiretime" -5, First, Counts => field_deadlines::time_to_live(Unit::UnixSeconds);
    HPExpireTime "hpexpiretime" -5, First, Counts => field_deadlines::time_to_live(Unit::UnixMillis);
    HPersist "hpersist" -5, First, Shrinks => field_deadlines::persist();
    HGetEx "hgetex" -5, First, Moves => field_deadlines::get();
    HSetEx "hsetex" -6, First, Grows => field_deadlines::set();
}

impl Effect {
    const fn writes(self) -> bool {
        !matches!(self, Counts | Fetches)
    }
}

impl Verb {
    pub fn spec(self) -> &'static Spec {
        &COMMANDS[self as usize]
    }

    pub fn may_write(self) -> bool {
        self.effect().writes()
    }

    pub fn may_add_data(self) -> bool {
        matches!(self.effect(), Grows | Moves)
    }

    pub fn may_return_values(self) -> bool {
        matches!(self.effect(), Fetches | Moves | Pops)
    }
}

fn length<'a>(keys: &mut Draft<'a>, words: &[Word<'a>], value_type: ValueType) -> Outcome {
    keys.length(words[0], value_type).map(number)
}
