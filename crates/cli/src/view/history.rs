//! Past changes, and which of them can be undone.

use ebb_api::ChangeRow;
use ebb_api::words::time;

use super::table;
use super::units::{seconds, some_of, yes_no};

pub fn list(changes: &[ChangeRow]) -> String {
    if changes.is_empty() {
        return "No change has been recorded.\n".into();
    }
    let rows = changes.iter().map(|it| {
        let took =
            it.finished_at.map(|end| seconds(end.duration_since(it.started_at).as_secs_f64().max(0.0)));
        let retired = Vec::from_iter(&it.retired_hosts);
        let retired = (!retired.is_empty()).then(|| format!("retired {}", some_of(&retired)));
        let effects = Vec::from_iter(it.changes.iter().cloned().chain(retired));
        [
            it.cluster.clone(),
            it.number.to_string(),
            time(it.started_at),
            took.unwrap_or("running".into()),
            it.by.clone(),
            yes_no(it.not_undoable.is_none()),
            if effects.is_empty() {
                it.what.clone()
            } else {
                format!("{} ({})", it.what, effects.join("; "))
            },
        ]
    });
    table(["CLUSTER", "CHANGE", "STARTED", "TOOK", "BY", "UNDOABLE", "WHAT"], rows)
}
