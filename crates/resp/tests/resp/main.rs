//! The Redis protocol, as a client sees it.

mod bad_input;
mod budget;
mod collections;
mod commands;
mod expiry;
mod once;
mod scripts;
mod support;
