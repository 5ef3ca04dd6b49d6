//! Reconfiguration on real processes, under checked load. The operator's own tests cover many more orders of
//! events, on a model.

mod chains;
mod config;
mod coordinators;
mod loaded;
mod planning;
mod sizes;
mod splits;
