//! Asks a server about many keys at once.

use std::time::{Duration, Instant};

use anyhow::Result;
use redis::{Connection, ConnectionLike};

use crate::Deadline;

/// Of the values that are asked for at once.
pub(crate) const MOST_BYTES: usize = 16 << 20;
/// In milliseconds. Any longer life could end after the last time that can be named, once it has been sent on.
const LONGEST_LIFE: u64 = (1 << 63) - (1 << 42);

pub(crate) fn ask(
    connection: &mut Connection,
    commands: &[&str],
    keys: &[Vec<u8>],
) -> Result<Vec<redis::Value>> {
    let mut pipeline = redis::pipe();
    for key in keys {
        commands.iter().for_each(|command| _ = pipeline.cmd(command).arg(key));
    }
    exchange(connection, &pipeline)
}

/// `life` is as `PTTL` gave it by `now`.
pub(crate) fn deadline(now: Instant, life: i64) -> Option<Deadline> {
    u64::try_from(life)
        .ok()
        .map(|life| Deadline::Monotonic(now + Duration::from_millis(life.min(LONGEST_LIFE))))
}

/// An error of one command is its reply.
pub(crate) fn exchange(connection: &mut Connection, pipeline: &redis::Pipeline) -> Result<Vec<redis::Value>> {
    if pipeline.is_empty() {
        return Ok(Vec::new());
    }
    Ok(connection.req_packed_commands(&pipeline.get_packed_pipeline(), 0, pipeline.len())?)
}

pub(crate) fn is_wrong_type(reply: &redis::Value) -> bool {
    matches!(reply, redis::Value::ServerError(error) if error.code() == "WRONGTYPE")
}
