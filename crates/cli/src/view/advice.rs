//! What size each cluster needs, and for how long its present one will do.

use ebb_api::Advice;
use jiff::Timestamp;

use super::table;
use super::units::{bytes, or_dash};

pub fn list(plans: &[Advice]) -> String {
    if plans.is_empty() {
        return "No clusters yet. `ebb apply -f FILE` creates one.\n".into();
    }
    let percent = |share: Option<f64>| or_dash(share.map(|it| format!("{:.0}%", it * 100.0)));
    let date = |at: Option<Timestamp>| or_dash(at.map(|it| it.strftime("%FT%RZ")));
    let signed =
        |growth: i64| format!("{}{}", if growth < 0 { "-" } else { "+" }, bytes(growth.unsigned_abs()));
    let rows = plans.iter().map(|it| {
        [
            it.name.clone(),
            it.members.to_string(),
            or_dash(it.least_safe_members),
            or_dash(it.limited_by),
            or_dash(it.data_bytes.map(bytes)),
            percent(it.fullness),
            or_dash(it.growth_bytes_per_day.map(signed)),
            date(it.full_at),
            percent(it.load),
            percent(it.peak_load),
            date(it.overloaded_at),
        ]
    });
    let header = [
        "NAME",
        "MEMBERS",
        "LEAST SAFE",
        "LIMITED BY",
        "DATA",
        "FULL",
        "A DAY",
        "FULL AT",
        "LOAD",
        "PEAK",
        "OVERLOADED AT",
    ];
    let notes = plans.iter().flat_map(|it| it.notes.iter().map(|note| format!("{}: {note}\n", it.name)));
    table(header, rows) + &String::from_iter(notes)
}
