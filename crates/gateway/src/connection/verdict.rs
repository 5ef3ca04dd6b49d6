//! What becomes of a request at the gate.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;

use super::Backend;
use super::departure::Departure;
use super::orders::LONGEST_WITHDRAWAL;
use super::redirecting::Target;
use crate::moves::DELIVER_WITHIN;

const NO_SUCCESSOR: &[u8] =
    b"-UNCERTAIN not run: this gateway's host is retired or in maintenance, or its network is failing; `ebb endpoint` names another\r\n";

/// Maps change ahead of an order, and the successor counts back from when it gets a letter.
pub(super) const BEFORE_AN_ORDER: Duration = LONGEST_WITHDRAWAL.saturating_add(DELIVER_WITHIN);

pub enum Gate {
    Open,
    Wait,
    Refuse,
    Close,
    SendAway(Bytes),
    Redirect(Target),
}

/// `to` is the order's detour, or a port of its successor.
pub(super) fn redirect(departure: &Departure, to: Option<SocketAddr>, backend: &mut impl Backend) -> Gate {
    let Departure { order, ordered_at, .. } = *departure;
    let Some((node, gateway)) = to.zip(if to == order.detour { to } else { order.to }) else {
        backend.metrics().cluster_down += 1;
        return Gate::SendAway(Bytes::from_static(NO_SUCCESSOR));
    };
    Gate::Redirect(Target { gateway, node, since: ordered_at.saturating_sub(BEFORE_AN_ORDER) })
}
