//! What the operator does over time, on a model that runs minutes in milliseconds.

mod admission;
mod advice;
mod any_request;
mod autoscale;
mod choices;
mod config;
mod coordinators;
mod crashes;
mod fleets;
mod guards;
mod headroom;
mod holds;
mod hosts;
mod limits;
mod load;
mod once_window;
mod pools;
mod requests;
mod rollouts;
mod sizes;
mod status;
mod two_people;
mod undo;

use ebb_sim::fleet as model;
