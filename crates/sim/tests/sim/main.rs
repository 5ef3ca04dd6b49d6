//! Runs of the simulator, by kind of fault.

mod connections;
mod control;
mod controllers;
mod creation;
mod crowd;
mod damage;
mod dead_machine;
mod expiry;
mod guards;
mod health;
mod large_replies;
mod lineage;
mod quick;
mod recovery;
mod reports;
mod rollouts;
mod scripts;
mod snapshots;
mod stores;
mod tokens;
mod voters;
