//! Frames, handshakes and links, and the search for a leader.

mod frames;
mod handshake;
mod links;
mod search;
