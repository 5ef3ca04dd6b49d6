//! How a scan of every node gets each key, and gets it once, by a map of any age.
//!
//! A cluster client scans each node in its map, and nothing in a `SCAN` tells how old that map is. So the map itself
//! says who answers. A gateway's *main* port always answers with the whole cluster's keys, and its *quiet* port never
//! does. Every map names the main port of one gateway, the *scanner*, and the quiet ports of the others. Gateways
//! needn't agree on the scanner, and remember nothing about it. If the scanner of a map has died, the scan fails.
//!
//! A pattern within one slot is different, because a client may send it only to the node that its map has for the
//! slot. That request looks just like one of a scan of every node, so any gateway at which the slot may ever have been
//! shown must answer. The others rule that out by asking the primary: see [`ebb_resp::Duty::AnswerIfMoved`].

use std::net::SocketAddr;

use ebb_protocol::map::GatewayAddress;

use super::view::MemberView;

/// One of the gateways that have slots, each given with the primary that it is shown for. It seldom changes.
/// One that lacks a quiet port goes first, since it answers in any case.
pub fn scanner<'a>(
    shown: impl Iterator<Item = (&'a MemberView, GatewayAddress)>,
    preferred: Option<GatewayAddress>,
) -> Option<GatewayAddress> {
    shown
        .min_by_key(|(primary, gateway)| {
            (gateway.quiet_port.is_some(), primary.is_leaving, Some(*gateway) != preferred, primary.id)
        })
        .map(|(_, gateway)| gateway)
}

/// The address by which a map names a gateway.
pub fn node(gateway: GatewayAddress, scanner: Option<GatewayAddress>) -> SocketAddr {
    gateway.quiet().filter(|_| scanner != Some(gateway)).unwrap_or(gateway.main)
}
