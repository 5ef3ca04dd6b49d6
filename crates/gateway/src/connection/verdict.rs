//! What becomes of a request at the gate.

use std::net::SocketAddr;

use bytes::Bytes;
use ebb_protocol::operation::Operation;
use ebb_resp::Request;

use super::Backend;

const NO_SUCCESSOR: &[u8] =
    b"-UNCERTAIN not run: this gateway's host is retired or in maintenance, or its network is failing; `ebb endpoint` names another\r\n";

pub enum Gate {
    Open,
    Wait,
    Refuse,
    Close,
    SendAway(Bytes),
}

pub fn redirect(request: &Request, to: Option<SocketAddr>, backend: &mut impl Backend) -> Gate {
    let Some(to) = to else {
        backend.metrics().cluster_down += 1;
        return Gate::SendAway(Bytes::from_static(NO_SUCCESSOR));
    };
    backend.metrics().moved += 1;
    Gate::SendAway(format!("-MOVED {} {}:{}\r\n", request.slot(), to.ip(), to.port()).into())
}
