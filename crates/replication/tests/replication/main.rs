//! A shard's replicas, driven by hand.

mod bounds;
mod copied_primary;
mod damage;
mod fragments;
mod old_dedup;
mod old_disks;
mod snapshots;
mod stories;
mod support;
mod tokens;
