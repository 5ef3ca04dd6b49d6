//! Write-all shard replication, free of I/O.
