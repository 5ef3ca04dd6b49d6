//! Every command that Ebb has, and what `COMMAND` says about it. Cluster clients route by these key positions.

use std::iter::{Chain, StepBy};
use std::slice::Iter;

use bytes::Bytes;
use ebb_protocol::format::{Feature, Features};
use serde::{Deserialize, Serialize};

use crate::collection::{self, Verb};
use crate::command::Unit;
use crate::parser::parse_integer;
use crate::reply::{Reply, excerpt};
use crate::script::Form;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Data(Data),
    /// Names the command that follows it, or its transaction.
    Once,
    /// Needs the connection outside a transaction, and does nothing inside one.
    Unwatch,
    Query(Query),
    Control(Control),
}

impl Kind {
    /// What it waits for, if the release before lacks it.
    fn feature(self) -> Option<Feature> {
        match self {
            Self::Data(Data::Collection(_)) => Some(Feature::Collections),
            Self::Data(Data::Eval(_)) | Self::Query(Query::Script) => Some(Feature::Scripts),
            _ => None,
        }
    }
}

/// Runs on the shard of its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Data {
    Get,
    Set,
    SetNx,
    GetDel,
    Del,
    Exists,
    StrLen,
    Incr,
    IncrBy,
    Decr,
    DecrBy,
    MGet,
    MSet,
    MSetNx,
    SetEx(Unit),
    GetEx,
    GetSet,
    GetRange,
    SetRange,
    Append,
    IncrByFloat,
    DelIfEq,
    Type,
    Expire(Unit),
    Ttl(Unit),
    Persist,
    Collection(Verb),
    Eval(Form),
}

impl Data {
    pub fn name(self) -> &'static str {
        all().find(|spec| spec.kind == Kind::Data(self)).map_or("", |spec| spec.name)
    }
}

/// Answered on the spot, and changes no key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Query {
    Ping,
    Echo,
    Info,
    Command,
    Cluster,
    Config,
    Select,
    Script,
    /// Asks for something that always holds in Ebb.
    Nothing,
}

/// Needs the connection's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Control {
    Auth,
    Hello,
    Quit,
    Reset,
    Client,
    Multi,
    Exec,
    Discard,
    Watch,
    Scan,
    DbSize,
    Slowlog,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum KeyLayout {
    None,
    First,
    FirstTwo,
    All,
    Pairs,
    /// The argument at this place says how many follow it.
    Counted(usize),
    /// The first, and as many as the second argument says.
    FirstAndCounted,
}

pub(crate) type Keys<'a> = Chain<Iter<'a, Bytes>, StepBy<Iter<'a, Bytes>>>;

/// One word in every `step`.
pub(crate) fn keys_of(words: &[Bytes], step: usize) -> Keys<'_> {
    [].iter().chain(words.iter().step_by(step))
}

pub(crate) struct Spec {
    pub name: &'static str,
    pub kind: Kind,
    /// Counts the name. Negative means "at least".
    arity: i64,
    keys: KeyLayout,
    flags: &'static [&'static str],
}

pub(crate) const READ: &[&str] = &["readonly", "fast"];
pub(crate) const WRITE: &[&str] = &["write", "fast"];
const ANY_TIME: &[&str] = &["loading", "stale", "fast"];
const NO_AUTH: &[&str] = &["loading", "stale", "fast", "no_auth"];

pub(crate) const fn data(
    name: &'static str,
    data: Data,
    arity: i64,
    keys: KeyLayout,
    flags: &'static [&str],
) -> Spec {
    Spec { name, kind: Kind::Data(data), arity, keys, flags }
}

/// It has no flag `write`, since that depends on the script.
const fn eval(name: &'static str, is_by_hash: bool, is_read_only: bool) -> Spec {
    let flags: &[_] =
        if is_read_only { &["readonly", "no_mandatory_keys"] } else { &["noscript", "no_mandatory_keys"] };
    data(name, Data::Eval(Form { is_by_hash, is_read_only }), -3, KeyLayout::Counted(1), flags)
}

const fn query(name: &'static str, query: Query, arity: i64) -> Spec {
    Spec { name, kind: Kind::Query(query), arity, keys: KeyLayout::None, flags: ANY_TIME }
}

const fn control(name: &'static str, control: Control, arity: i64, flags: &'static [&str]) -> Spec {
    Spec { name, kind: Kind::Control(control), arity, keys: KeyLayout::None, flags }
}

/// Searched from the top, so the busiest come first.
static COMMANDS: &[Spec] = &[
    data("set", Data::Set, -3, KeyLayout::First, WRITE),
    data("get", Data::Get, 2, KeyLayout::First, READ),
    eval("evalsha", true, false),
    eval("eval", false, false),
    data("incr", Data::Incr, 2, KeyLayout::First, WRITE),
    data("incrby", Data::IncrBy, 3, KeyLayout::First, WRITE),
    data("del", Data::Del, -2, KeyLayout::All, WRITE),
    data("mget", Data::MGet, -2, KeyLayout::All, READ),
    data("mset", Data::MSet, -3, KeyLayout::Pairs, WRITE),
    data("msetnx", Data::MSetNx, -3, KeyLayout::Pairs, WRITE),
    data("setnx", Data::SetNx, 3, KeyLayout::First, WRITE),
    data("getdel", Data::GetDel, 2, KeyLayout::First, WRITE),
    data("exists", Data::Exists, -2, KeyLayout::All, READ),
    data("strlen", Data::StrLen, 2, KeyLayout::First, READ),
    data("decr", Data::Decr, 2, KeyLayout::First, WRITE),
    data("decrby", Data::DecrBy, 3, KeyLayout::First, WRITE),
    data("setex", Data::SetEx(Unit::Seconds), 4, KeyLayout::First, WRITE),
    data("psetex", Data::SetEx(Unit::Millis), 4, KeyLayout::First, WRITE),
    data("getex", Data::GetEx, -2, KeyLayout::First, WRITE),
    data("getset", Data::GetSet, 3, KeyLayout::First, WRITE),
    data("getrange", Data::GetRange, 4, KeyLayout::First, READ),
    data("setrange", Data::SetRange, 4, KeyLayout::First, WRITE),
    data("append", Data::Append, 3, KeyLayout::First, WRITE),
    data("incrbyfloat", Data::IncrByFloat, 3, KeyLayout::First, WRITE),
    data("delifeq", Data::DelIfEq, 3, KeyLayout::First, WRITE),
    data("unlink", Data::Del, -2, KeyLayout::All, WRITE),
    data("touch", Data::Exists, -2, KeyLayout::All, READ),
    data("type", Data::Type, 2, KeyLayout::First, READ),
    data("expire", Data::Expire(Unit::Seconds), -3, KeyLayout::First, WRITE),
    data("pexpire", Data::Expire(Unit::Millis), -3, KeyLayout::First, WRITE),
    data("expireat", Data::Expire(Unit::UnixSeconds), -3, KeyLayout::First, WRITE),
    data("pexpireat", Data::Expire(Unit::UnixMillis), -3, KeyLayout::First, WRITE),
    data("ttl", Data::Ttl(Unit::Seconds), 2, KeyLayout::First, READ),
    data("pttl", Data::Ttl(Unit::Millis), 2, KeyLayout::First, READ),
    data("expiretime", Data::Ttl(Unit::UnixSeconds), 2, KeyLayout::First, READ),
    data("pexpiretime", Data::Ttl(Unit::UnixMillis), 2, KeyLayout::First, READ),
    data("persist", Data::Persist, 2, KeyLayout::First, WRITE),
    eval("evalsha_ro", true, true),
    eval("eval_ro", false, true),
    Spec { name: "once", kind: Kind::Once, arity: -3, keys: KeyLayout::First, flags: WRITE },
    control("multi", Control::Multi, 1, ANY_TIME),
    control("exec", Control::Exec, 1, ANY_TIME),
    control("discard", Control::Discard, 1, ANY_TIME),
    Spec { keys: KeyLayout::All, ..control("watch", Control::Watch, -2, ANY_TIME) },
    control("scan", Control::Scan, -2, READ),
    control("auth", Control::Auth, -2, NO_AUTH),
    control("hello", Control::Hello, -1, NO_AUTH),
    control("quit", Control::Quit, -1, NO_AUTH),
    control("reset", Control::Reset, 1, NO_AUTH),
    control("client", Control::Client, -2, ANY_TIME),
    query("ping", Query::Ping, -1),
    query("echo", Query::Echo, 2),
    query("info", Query::Info, -1),
    query("command", Query::Command, -1),
    query("cluster", Query::Cluster, -2),
    query("config", Query::Config, -2),
    control("dbsize", Control::DbSize, 1, ANY_TIME),
    control("slowlog", Control::Slowlog, -2, ANY_TIME),
    query("script", Query::Script, -2),
    query("select", Query::Select, 2),
    query("readonly", Query::Nothing, 1),
    query("readwrite", Query::Nothing, 1),
    query("asking", Query::Nothing, 1),
    Spec { name: "unwatch", kind: Kind::Unwatch, arity: 1, keys: KeyLayout::None, flags: ANY_TIME },
];

/// The kinds of commands that Ebb lacks.
const LACKED: [(&str, &str); 3] = [
    ("blocking commands", "blpop brpop blmove blmpop brpoplpush bzpopmin bzpopmax bzmpop"),
    (
        "streams",
        "xadd xread xreadgroup xrange xrevrange xlen xack xdel xtrim xgroup xinfo xpending xclaim xautoclaim xsetid",
    ),
    (
        "publish and subscribe",
        "publish subscribe unsubscribe psubscribe punsubscribe spublish ssubscribe sunsubscribe pubsub",
    ),
];

pub(crate) fn all() -> impl Iterator<Item = &'static Spec> {
    COMMANDS.iter().chain(collection::COMMANDS)
}

pub(crate) fn is(word: &[u8], name: &str) -> bool {
    word.eq_ignore_ascii_case(name.as_bytes())
}

pub(crate) fn find(name: &[u8]) -> Option<&'static Spec> {
    all().find(|spec| is(name, spec.name))
}

/// The command that a request names, if it exists and has a fitting number of arguments.
pub(crate) fn look_up(name: &[u8], arguments: &[Bytes]) -> Result<&'static Spec, Reply> {
    let spec = find(name).ok_or_else(|| unknown(name))?;
    if spec.takes(arguments.len()) { Ok(spec) } else { Err(Reply::wrong_arity(spec.name)) }
}

fn unknown(name: &[u8]) -> Reply {
    let lacked = LACKED.iter().find(|(_, names)| names.split(' ').any(|lacked| is(name, lacked)));
    let name = excerpt(name);
    Reply::error(match lacked {
        Some((kind, _)) => format!("ERR unknown command '{name}': Ebb does not support {kind}"),
        None => format!("ERR unknown command '{name}', which Ebb does not support (see COMMAND LIST)"),
    })
}

pub(crate) fn unknown_subcommand(command: &str, subcommand: &[u8]) -> Reply {
    Reply::error(format!(
        "ERR unknown subcommand '{}' or wrong number of arguments: Ebb does not support this form of {command}",
        excerpt(subcommand)
    ))
}

impl Spec {
    pub fn needs_auth(&self) -> bool {
        !self.flags.contains(&"no_auth")
    }

    pub fn writes(&self) -> bool {
        self.flags.contains(&"write")
    }

    pub fn may_lack_keys(&self) -> bool {
        self.flags.contains(&"no_mandatory_keys")
    }

    pub fn takes(&self, arguments: usize) -> bool {
        let words = arguments as i64 + 1;
        if self.arity < 0 { words >= -self.arity } else { words == self.arity }
    }

    pub fn check_is_on(&self, features: &Features) -> Result<(), Reply> {
        match self.kind.feature() {
            Some(feature) if !features.has(feature) => {
                let name = self.name;
                Err(Reply::error(format!(
                    "ERR '{name}' is new in this release, and waits for `ebb upgrade --finalize`"
                )))
            }
            _ => Ok(()),
        }
    }

    /// That of the argument that says how many keys follow it.
    pub fn place_of_count(&self) -> Option<usize> {
        match self.keys {
            KeyLayout::Counted(place) => Some(place),
            KeyLayout::FirstAndCounted => Some(1),
            _ => None,
        }
    }

    /// With a wrong count of keys there are none.
    pub fn keys<'a>(&self, arguments: &'a [Bytes]) -> Keys<'a> {
        let first = |count| arguments.get(..count).unwrap_or_default();
        let counted = |place: usize| {
            let count = usize::try_from(parse_integer(arguments.get(place)?)?).ok()?;
            arguments[place + 1..].get(..count).filter(|keys| !keys.is_empty())
        };
        match self.keys {
            KeyLayout::None => keys_of(&[], 1),
            KeyLayout::First => keys_of(first(1), 1),
            KeyLayout::FirstTwo => keys_of(first(2), 1),
            KeyLayout::All => keys_of(arguments, 1),
            KeyLayout::Pairs => keys_of(arguments, 2),
            KeyLayout::Counted(place) => keys_of(counted(place).unwrap_or_default(), 1),
            KeyLayout::FirstAndCounted => {
                counted(1).map_or(keys_of(&[], 1), |keys| first(1).iter().chain(keys.iter().step_by(1)))
            }
        }
    }

    /// One element of the reply to `COMMAND`, in the shape of Redis 7.
    pub fn describe(&self) -> Reply {
        let (first, last, step) = match self.keys {
            KeyLayout::None | KeyLayout::Counted(_) => (0, 0, 0),
            KeyLayout::First | KeyLayout::FirstAndCounted => (1, 1, 1),
            KeyLayout::FirstTwo => (1, 2, 1),
            KeyLayout::All => (1, -1, 1),
            KeyLayout::Pairs => (1, -1, 2),
        };
        let (category, access): (_, &[_]) = match self.flags[0] {
            "write" => ("@write", &["RW", "access", "update"]),
            "readonly" => ("@read", &["RO", "access"]),
            "noscript" => ("@scripting", &["RW", "access", "update"]),
            _ if self.keys != KeyLayout::None => ("@transaction", &["RO"]),
            _ => ("@connection", &[]),
        };
        let range =
            [("lastkey", if last < 0 { last } else { last - first }), ("keystep", step), ("limit", 0)];
        let count = [("keynumidx", 0), ("firstkey", 1), ("keystep", 1)];
        let ranged = (first > 0).then(|| key_spec(access, first, ("range", &range)));
        let counted =
            self.place_of_count().map(|place| key_spec(access, place as i64 + 1, ("keynum", &count)));
        // Clients then ask for the keys with `COMMAND GETKEYS`.
        let flags = [self.flags, if counted.is_some() { &["movablekeys"] } else { &[] }].concat();
        Reply::Array(vec![
            Reply::bulk(self.name),
            Reply::Integer(self.arity),
            statuses(&flags),
            Reply::Integer(first),
            Reply::Integer(last),
            Reply::Integer(step),
            statuses(&[category]),
            Reply::Set(Vec::new()),
            Reply::Set(ranged.into_iter().chain(counted).collect()),
            Reply::Set(Vec::new()),
        ])
    }
}

fn statuses(words: &[&'static str]) -> Reply {
    Reply::Set(words.iter().copied().map(Reply::Status).collect())
}

fn key_spec(
    access: &[&'static str],
    first: i64,
    (kind, rest): (&'static str, &[(&'static str, i64)]),
) -> Reply {
    let search = |kind: &'static str, spec: &[(&'static str, i64)]| {
        let spec = spec.iter().map(|&(name, number)| (name, Reply::Integer(number))).collect();
        Reply::Map(vec![("type", Reply::bulk(kind)), ("spec", Reply::Map(spec))])
    };
    Reply::Map(vec![
        ("flags", statuses(access)),
        ("begin_search", search("index", &[("index", first)])),
        ("find_keys", search(kind, rest)),
    ])
}
