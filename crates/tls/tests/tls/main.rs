//! Certificates and sessions.

mod certificates;
mod sessions;
