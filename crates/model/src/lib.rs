//! A cluster in one thread, for the director's tests and for `ebb-drain-sim`.
//!
//! A [`World`] runs the shipped director and the shipped core of each member on a simulated clock. Replicas hold a few
//! real keys, and are padded to gigabytes that exist only as numbers. The coordinators' log is a short delay, and there
//! is no operator: `ebb-sim` covers those, and checks the promises.
//!
//! How long things take, and what members measure, is up to the world's [`Hardware`].

mod client;
mod copies;
mod hardware;
mod leader;
mod member;
mod world;

pub use copies::{Flow, Stream};
pub use hardware::{Delays, Hardware};
pub use member::{Member, Process, Told};
pub use world::{Totals, World};
