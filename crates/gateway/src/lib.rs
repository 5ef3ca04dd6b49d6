//! Where clients' connections end, and their requests are carried to the members.

pub mod forward;
pub mod server;
pub mod wire;
