//! A shard's replicas, driven by hand.

mod bounds;
mod copied_primary;
mod cuts;
mod damage;
mod fragments;
mod old_disks;
mod old_receipts;
mod stories;
mod support;
mod tokens;
