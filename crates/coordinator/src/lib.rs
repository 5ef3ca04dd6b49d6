//! The Raft quorum that keeps the cluster map.
