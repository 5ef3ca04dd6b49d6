//! The cluster map, and the leader's decisions about failover, placement and proofs.
