//! Where clients' connections end, and their requests are carried to the members.
//!
//! A gateway outlives pods, so a client sees a member's death or removal only as a delay. Each write takes effect
//! once, however often the gateway has to send it, and a connection's requests on one slot keep their order.
//!
//! [`connection`] and [`forward`] are the cores that keep those two promises. [`server`] is the shell: it owns
//! the sockets, and follows the slot map at one member. [`wire`] is what a gateway and
//! a member say to each other. Any gateway can serve any slot, so a stale map costs a hop and never a wrong answer.
//!
//! Imports go one way. [`forward`] carries requests to members, and knows nothing of clients that move. [`moves`] keeps
//! such clients' requests in order. [`connection`] applies both to one client, [`hand_over`] sends all clients away, and
//! [`server`] runs them all. They share a crate because every request passes through the first three.

pub mod block;
pub mod connection;
mod digest;
pub mod forward;
pub mod hand_over;
pub mod moves;
pub mod ranking;
pub mod server;
mod traffic;
pub mod wire;

#[cfg(test)]
ebb_pins::pin! {
    postcard: wire::Forward<ebb_resp::Request>, wire::Answer, server::view::Question,
        server::view::News<server::view::ViewChanges>, server::view::Welcome, server::view::ShardCount;
    json: connection::Snapshot;
}
