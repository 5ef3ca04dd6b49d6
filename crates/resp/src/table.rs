//! Every command that Ebb has, and what `COMMAND` says about it. Cluster clients route by these key positions.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::command::Unit;
use crate::reply::{Reply, excerpt};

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
}

impl Data {
    pub fn name(self) -> &'static str {
        COMMANDS.iter().find(|spec| spec.kind == Kind::Data(self)).map_or("", |spec| spec.name)
    }
}

/// Answered on the spot, and changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Query {
    Ping,
    Echo,
    Info,
    Command,
    Cluster,
    Config,
    Select,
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
enum KeyLayout {
    None,
    First,
    All,
    Pairs,
}

pub(crate) struct Spec {
    pub name: &'static str,
    pub kind: Kind,
    /// Counts the name. Negative means "at least".
    arity: i64,
    keys: KeyLayout,
    flags: &'static [&'static str],
}

const READ: &[&str] = &["readonly", "fast"];
const WRITE: &[&str] = &["write", "fast"];
const ANY_TIME: &[&str] = &["loading", "stale", "fast"];
const NO_AUTH: &[&str] = &["loading", "stale", "fast", "no_auth"];

const fn data(name: &'static str, data: Data, arity: i64, keys: KeyLayout, flags: &'static [&str]) -> Spec {
    Spec { name, kind: Kind::Data(data), arity, keys, flags }
}

const fn query(name: &'static str, query: Query, arity: i64) -> Spec {
    Spec { name, kind: Kind::Query(query), arity, keys: KeyLayout::None, flags: ANY_TIME }
}

const fn control(name: &'static str, control: Control, arity: i64, flags: &'static [&str]) -> Spec {
    Spec { name, kind: Kind::Control(control), arity, keys: KeyLayout::None, flags }
}

/// Searched from the top, so the busiest come first.
pub(crate) static COMMANDS: &[Spec] = &[
    data("set", Data::Set, -3, KeyLayout::First, WRITE),
    data("get", Data::Get, 2, KeyLayout::First, READ),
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
    query("select", Query::Select, 2),
    query("readonly", Query::Nothing, 1),
    query("readwrite", Query::Nothing, 1),
    query("asking", Query::Nothing, 1),
    Spec { name: "unwatch", kind: Kind::Unwatch, arity: 1, keys: KeyLayout::None, flags: ANY_TIME },
];

pub(crate) fn is(word: &[u8], name: &str) -> bool {
    word.eq_ignore_ascii_case(name.as_bytes())
}

pub(crate) fn find(name: &[u8]) -> Option<&'static Spec> {
    COMMANDS.iter().find(|spec| is(name, spec.name))
}

/// The command that a request names, if it exists and has a fitting number of arguments.
pub(crate) fn look_up(name: &[u8], arguments: &[Bytes]) -> Result<&'static Spec, Reply> {
    let spec = find(name).ok_or_else(|| {
        let name = excerpt(name);
        Reply::error(format!("ERR unknown command '{name}', which Ebb does not support (see COMMAND LIST)"))
    })?;
    let words = arguments.len() as i64 + 1;
    let fits = if spec.arity < 0 { words >= -spec.arity } else { words == spec.arity };
    if fits { Ok(spec) } else { Err(Reply::wrong_arity(spec.name)) }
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

    pub fn keys<'a>(&self, arguments: &'a [Bytes]) -> impl Iterator<Item = &'a Bytes> + use<'a> {
        let (count, step) = match self.keys {
            KeyLayout::None => (0, 1),
            KeyLayout::First => (1, 1),
            KeyLayout::All => (usize::MAX, 1),
            KeyLayout::Pairs => (usize::MAX, 2),
        };
        arguments.iter().step_by(step).take(count)
    }

    /// One element of the reply to `COMMAND`, in the shape of Redis 7.
    pub fn describe(&self) -> Reply {
        let (first, last, step) = match self.keys {
            KeyLayout::None => (0, 0, 0),
            KeyLayout::First => (1, 1, 1),
            KeyLayout::All => (1, -1, 1),
            KeyLayout::Pairs => (1, -1, 2),
        };
        let (category, access): (_, &[_]) = match self.flags[0] {
            "write" => ("@write", &["RW", "access", "update"]),
            "readonly" => ("@read", &["RO", "access"]),
            _ if self.keys != KeyLayout::None => ("@transaction", &["RO"]),
            _ => ("@connection", &[]),
        };
        let key_specs = (self.keys != KeyLayout::None).then(|| key_spec(access, last.min(0), step));
        Reply::Array(vec![
            Reply::bulk(self.name),
            Reply::Integer(self.arity),
            statuses(self.flags),
            Reply::Integer(first),
            Reply::Integer(last),
            Reply::Integer(step),
            statuses(&[category]),
            Reply::Set(Vec::new()),
            Reply::Set(key_specs.into_iter().collect()),
            Reply::Set(Vec::new()),
        ])
    }
}

fn statuses(words: &[&'static str]) -> Reply {
    Reply::Set(words.iter().copied().map(Reply::Status).collect())
}

fn key_spec(access: &[&'static str], last_key: i64, step: i64) -> Reply {
    let search = |kind: &'static str, spec: &[(&'static str, i64)]| {
        let spec = spec.iter().map(|&(name, number)| (name, Reply::Integer(number))).collect();
        Reply::Map(vec![("type", Reply::bulk(kind)), ("spec", Reply::Map(spec))])
    };
    Reply::Map(vec![
        ("flags", statuses(access)),
        ("begin_search", search("index", &[("index", 1)])),
        ("find_keys", search("range", &[("lastkey", last_key), ("keystep", step), ("limit", 0)])),
    ])
}
