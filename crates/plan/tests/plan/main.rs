//! The choice of coordinators, and the stages of a removal.

mod coordinators;
mod removal;
