//! The gateway's forwarding, links and limits.

mod forwarding;
mod links;
mod overload;
