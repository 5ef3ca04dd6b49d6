//! `ebb clients --by-address`: where each address belongs, and where its requests go.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use ebb_api::ClientRow;
use serde::Serialize;

use super::table;

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct AddressRow {
    address: IpAddr,
    connections: usize,
    requests_per_second: u64,
    belongs_at: Option<SocketAddr>,
    standby: Option<SocketAddr>,
    served_at: Vec<SocketAddr>,
    /// The hosts of those gateways.
    hosts: Vec<String>,
}

/// The busiest first. Clients that follow no map are left out.
pub fn of(connections: Vec<ClientRow>) -> Vec<AddressRow> {
    let mut rows = BTreeMap::new();
    for ClientRow { host, info, .. } in connections {
        let (Some(placement), address) = (info.placement, info.address.ip()) else { continue };
        let row = rows.entry(address).or_insert_with(|| AddressRow {
            address,
            connections: 0,
            requests_per_second: 0,
            belongs_at: placement.belongs_at,
            standby: placement.standby,
            served_at: Vec::new(),
            hosts: Vec::new(),
        });
        row.connections += 1;
        if let Some(gateway) = placement.served_at.filter(|it| !row.served_at.contains(it)) {
            row.requests_per_second += u64::from(placement.requests_per_second);
            row.served_at.push(gateway);
            row.hosts.push(host);
        }
    }
    let mut rows = Vec::from_iter(rows.into_values());
    rows.sort_by_key(|row| std::cmp::Reverse(row.requests_per_second));
    rows
}

pub fn text(rows: &[AddressRow]) -> String {
    let shown = |gateway: Option<SocketAddr>| gateway.map_or("-".into(), |it| it.to_string());
    let rows = rows.iter().map(|row| {
        let served =
            Vec::from_iter(row.served_at.iter().zip(&row.hosts).map(|(at, host)| format!("{at} ({host})")));
        [
            row.address.to_string(),
            row.connections.to_string(),
            row.requests_per_second.to_string(),
            shown(row.belongs_at),
            shown(row.standby),
            if served.is_empty() { "-".into() } else { served.join(", ") },
        ]
    });
    table(["ADDRESS", "CONNECTIONS", "REQUESTS/S", "BELONGS AT", "STANDBY", "SERVED AT"], rows)
}
