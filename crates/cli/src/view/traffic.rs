//! Clients and their requests as tables.

use ebb_api::{ClientRow, SlowRow, TopRow};

use super::table;
use super::units::{bytes, or_dash, percent, seconds, time, yes_no};

pub fn top(rows: &[TopRow]) -> String {
    let cells = |row: &TopRow| {
        let member = row.member.clone().unwrap_or_default();
        [row.name.clone(), format!("{:.1}", row.requests_per_second), percent(row.share), member]
    };
    let member = if rows.iter().any(|row| row.member.is_some()) { "MEMBER" } else { "" };
    table(["NAME", "REQUESTS/S", "SHARE", member], rows.iter().map(cells))
}

pub fn clients(rows: &[ClientRow]) -> String {
    let rows = rows.iter().cloned().map(|ClientRow { id, host, info }| {
        [
            id,
            info.address.to_string(),
            host,
            info.user + if info.old_password { " (old password)" } else { "" },
            or_dash(info.library),
            or_dash(info.name),
            format!("{} s", info.age_seconds),
            format!("{} s", info.idle_seconds),
            info.open_requests.to_string(),
            bytes(info.unread_bytes),
        ]
    });
    table(["ID", "ADDRESS", "HOST", "USER", "LIBRARY", "NAME", "AGE", "IDLE", "OPEN", "UNREAD"], rows)
}

pub fn slowlog(rows: &[SlowRow]) -> String {
    let rows = rows.iter().cloned().map(|row| {
        let took = seconds(row.micros as f64 / 1e6);
        [
            time(row.at),
            took,
            row.waited,
            yes_no(row.served),
            or_dash(row.member),
            row.host,
            row.client,
            row.command,
            or_dash(row.key),
        ]
    });
    table(["AT", "TOOK", "WAITED IN", "SERVED", "MEMBER", "HOST", "CLIENT", "COMMAND", "KEY"], rows)
}
