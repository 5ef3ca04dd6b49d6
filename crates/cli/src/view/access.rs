//! Tokens, users and the audit as tables.

use ebb_api::{AuditRow, TokenRow};

use super::table;
use super::units::{or_dash, time};

pub fn tokens(rows: &[TokenRow]) -> String {
    let rows = rows.iter().cloned().map(|TokenRow { grant, expires }| {
        [grant.name, grant.role.to_string(), or_dash(grant.selector), or_dash(expires.map(time))]
    });
    table(["NAME", "ROLE", "SELECTOR", "EXPIRES"], rows)
}

pub fn audit(rows: &[AuditRow]) -> String {
    let rows = rows.iter().cloned().map(|row| {
        [time(row.at), row.who, row.action, or_dash(row.cluster), row.outcome.to_string(), row.detail]
    });
    table(["TIME", "WHO", "ACTION", "CLUSTER", "OUTCOME", "DETAIL"], rows)
}
