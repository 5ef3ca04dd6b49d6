//! Tokens, users and the audit as tables.

use std::collections::BTreeSet;

use ebb_api::{AuditRow, TokenRow, UserRow};

use super::table;
use super::units::{or_dash, some_of, time, yes_no};

pub fn tokens(rows: &[TokenRow]) -> String {
    let rows = rows.iter().cloned().map(|TokenRow { grant, expires, scope }| {
        let scope = scope.map(|it| format!("{}: {}", it.cluster, Vec::from_iter(it.users).join(",")));
        [grant.name, grant.role.to_string(), or_dash(grant.selector.or(scope)), or_dash(expires.map(time))]
    });
    table(["NAME", "ROLE", "SELECTOR", "EXPIRES"], rows)
}

pub fn users(rows: &[UserRow]) -> String {
    let rows = rows.iter().cloned().map(|row| {
        let machines = BTreeSet::from_iter(row.old_password_clients.iter().map(|address| address.ip()));
        let used_by = row.old_password_until.map(|_| some_of(&Vec::from_iter(machines)));
        [
            row.name,
            yes_no(row.read_only),
            row.clients.to_string(),
            or_dash(row.old_password_until.map(time)),
            or_dash(used_by),
        ]
    });
    table(["NAME", "READ-ONLY", "CLIENTS", "OLD PASSWORD UNTIL", "STILL USED FROM"], rows)
}

pub fn audit(rows: &[AuditRow]) -> String {
    let rows = rows.iter().cloned().map(|row| {
        [time(row.at), row.who, row.action, or_dash(row.cluster), row.outcome.to_string(), row.detail]
    });
    table(["TIME", "WHO", "ACTION", "CLUSTER", "OUTCOME", "DETAIL"], rows)
}
