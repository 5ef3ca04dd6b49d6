//! The Redis Cluster protocol and Ebb's commands.
