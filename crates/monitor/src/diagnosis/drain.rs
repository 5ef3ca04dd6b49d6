//! Copies that take disks and links from clients.

use ebb_api::words::bytes;
use ebb_api::{Cause, Finding, Symptoms};

use super::findings::{Weight, finding, is_strained};
use super::time;

/// Less than this slows no sound disk or link. It is for all members together.
const HEAVY_BYTES_PER_SECOND: u64 = 16 << 20;

pub(super) fn find(symptoms: &Symptoms) -> Option<(Weight, Finding)> {
    let (status, drain) = (&symptoms.status, &symptoms.status.drain);
    let (now, before) = (status.serving.p99_micros?, status.serving.p99_before_change_micros);
    let is_running =
        drain.bytes_left + drain.bytes_to_read_back > 0 && !status.paused && drain.held_until.is_none();
    if !is_running || !is_strained(symptoms) || before.is_some_and(|before| now < 2 * before) {
        return None;
    }
    let change = status.operation.as_ref().filter(|it| it.finished_at.is_none());
    let mut evidence = vec![match drain.bytes_left {
        0 => format!("members have {} left to read back for the proof", bytes(drain.bytes_to_read_back)),
        left => format!("members copy {}/s, with {} left", bytes(drain.bytes_per_second), bytes(left)),
    }];
    evidence.extend(
        before.map(|before| format!("p99 was {} before the change, and is {} now", time(before), time(now))),
    );
    let name = &status.name;
    let (summary, remedy) = match change {
        Some(change) => (
            format!("a drain competes with clients ({})", change.what),
            format!(
                "`ebb pause {name}` holds it, which also tests this; `ebb scale {name} --drain-rate RATE` caps it"
            ),
        ),
        None => (
            "copies for a repair or a rebalancing compete with clients".into(),
            "let them finish, since a repair restores the third replica".into(),
        ),
    };
    // Without a change, copies are more likely Ebb's answer to a slow member than the cause.
    let is_heavy =
        change.is_some() && (drain.bytes_per_second >= HEAVY_BYTES_PER_SECOND || drain.bytes_left == 0);
    let weight = if is_heavy { Weight::Source } else { Weight::Delay(0) };
    Some((weight, finding(Cause::Drain, summary, evidence, vec![remedy])))
}
