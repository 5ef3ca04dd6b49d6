//! Tokens, users and the audit, as people meet them. `keys.rs` tries the HTTP routes.

mod tokens;
mod users;

use std::path::PathBuf;

use crate::support::Ebb;

const SMALL: &str = "members: 3, coordinators: 3, shards: 4";

fn store(ebb: &Ebb) -> PathBuf {
    ebb_api::Home::new(ebb.home()).unwrap().store_file()
}

/// Taken while nothing runs.
fn copy_of_store(ebb: &Ebb) -> Vec<u8> {
    ebb.ok("down");
    let copy = std::fs::read(store(ebb)).unwrap();
    ebb.ok("up");
    copy
}
