//! Stock Redis clients and a real Redis server, against a cluster of real processes.

mod bad_input;
mod comparison;
mod counting;
mod crowds;
mod dead_machine;
mod enduring;
mod gateways;
mod giving_up;
mod pipelining;
mod proxy;
mod redis_py;
mod scanning;
mod scripts;
mod stock;
mod tools;

/// The smallest cluster, for tests of the protocol alone.
fn small_cluster() -> (crate::support::Ebb, String) {
    let ebb = crate::support::Ebb::with_three_members(6);
    let url = ebb.endpoint("db");
    (ebb, url)
}
