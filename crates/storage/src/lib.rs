//! One log for each process and one tree for each shard.
