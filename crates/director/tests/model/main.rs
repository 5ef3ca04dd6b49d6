//! The director's behaviour, in the seeded model world. All times are simulated.

mod clients;
mod congestion;
mod copies;
mod damage;
mod failover;
mod full_disks;
mod leases;
mod moves;
mod proofs;
mod random;
mod reach;
mod rebalancing;
mod reboots;
mod recovery;
mod removal;
mod repairs;
mod scale;
mod settling;
mod slow;
mod soundness;
mod sources;
mod starvation;
mod support;
mod throttle;
mod whole_sets;
