//! The coordinators: their sockets, their log and their quorum.

mod control_plane;
mod log;
mod simulation;
