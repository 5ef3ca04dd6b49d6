//! `SCRIPT`, which a gateway answers from its own cache.

use bytes::Bytes;
use ebb_lua::MAX_SOURCE_BYTES;

use super::{NO_SCRIPT, flags};
use crate::Server;
use crate::reply::{OK, Reply};
use crate::table::{is, unknown_subcommand};

pub(crate) fn manage(subcommand: &[u8], arguments: &[Bytes], server: &dyn Server) -> Reply {
    let scripts = server.scripts();
    match arguments {
        [source] if is(subcommand, "load") => {
            let mistake =
                flags::says_no_writes(source).err().or_else(|| ebb_lua::check(source).map(Reply::error));
            mistake.unwrap_or_else(|| {
                let hash = scripts.load(source);
                server.share_scripts();
                Reply::bulk(hash)
            })
        }
        // From another gateway, which has compiled them.
        sources if is(subcommand, "keep") && sources.iter().all(|it| it.len() <= MAX_SOURCE_BYTES) => {
            scripts.inherit(divide(sources));
            OK
        }
        [_, ..] if is(subcommand, "exists") => Reply::Array(
            arguments.iter().map(|hash| Reply::Integer(scripts.get(hash).is_some().into())).collect(),
        ),
        [hash] if is(subcommand, "show") => scripts.get(hash).map_or(Reply::error(NO_SCRIPT), Reply::Bulk),
        [mode] if is(subcommand, "flush") && !is(mode, "sync") && !is(mode, "async") => {
            Reply::error("ERR SCRIPT FLUSH only support SYNC|ASYNC option")
        }
        [] | [_] if is(subcommand, "flush") => {
            scripts.flush();
            OK
        }
        // None runs for long enough.
        [] if is(subcommand, "kill") => Reply::error("NOTBUSY No scripts in execution right now."),
        _ => unknown_subcommand("SCRIPT", subcommand),
    }
}

/// Into those that were loaded, and those after the last empty word, which were only run.
fn divide(sources: &[Bytes]) -> [Vec<Bytes>; 2] {
    let end = sources.iter().rposition(Bytes::is_empty).unwrap_or(sources.len());
    [sources[..end].into(), sources.get(end + 1..).unwrap_or_default().into()]
}

#[cfg(test)]
#[test]
fn a_gateway_keeps_the_scripts_that_another_has_run_apart_from_the_loaded_ones() {
    assert_eq!(divide(&["", "a", "", "b"].map(Bytes::from)), [vec!["", "a"], vec!["b"]]);
    assert_eq!(divide(&["a".into()]), [vec!["a"], vec![]]);
}
