//! Replies on their way into a script and out of it.

use ebb_lua::Reply as Lua;

use crate::double;
use crate::reply::Reply;

pub(super) fn from_script(reply: Lua) -> Reply {
    let all = |items: Vec<Lua>| items.into_iter().map(from_script).collect();
    match reply {
        Lua::Null => Reply::Null,
        Lua::Boolean(truth) => Reply::Boolean(truth),
        Lua::Integer(number) => Reply::Integer(number),
        Lua::Double(number) => Reply::double(number),
        Lua::Bulk(bytes) => Reply::Bulk(bytes),
        Lua::Status(status) => Reply::Line(status),
        Lua::Error(error) => Reply::error(error),
        Lua::BigNumber(digits) => Reply::BigNumber(digits),
        Lua::Verbatim(text) => Reply::Verbatim(text),
        Lua::Array(items) => Reply::Array(all(items)),
        Lua::Set(items) => Reply::Set(all(items)),
        Lua::Map(items) => Reply::Pairs(all(items)),
    }
}

/// In the version that the script has chosen, whatever its client speaks.
pub(super) fn for_script(reply: Reply, resp3: bool) -> Lua {
    let all = |items: Vec<Reply>| items.into_iter().map(|item| for_script(item, resp3)).collect();
    match reply {
        Reply::Null | Reply::NullArray => Lua::Null,
        Reply::Integer(number) => Lua::Integer(number),
        Reply::Double(shown) if resp3 && let Some(number) = double::nearest(&shown) => Lua::Double(number),
        Reply::Bulk(bytes) | Reply::Double(bytes) => Lua::Bulk(bytes),
        Reply::Status(status) => Lua::Status(status.into()),
        Reply::Error(error) => Lua::Error(error.into()),
        Reply::Set(items) if resp3 => Lua::Set(all(items)),
        Reply::Pairs(items) if resp3 => Lua::Map(all(items)),
        Reply::Couples(items) if resp3 => {
            Lua::Array(items.chunks(2).map(|couple| Lua::Array(all(couple.into()))).collect())
        }
        Reply::Array(items) | Reply::Set(items) | Reply::Pairs(items) | Reply::Couples(items) => {
            Lua::Array(all(items))
        }
        // A command on keys gives nothing else but the encoded error for a mistake in its words.
        other => {
            let line = other.to_bytes(Default::default());
            Lua::Error(String::from_utf8_lossy(&line[1..]).trim_end().into())
        }
    }
}
