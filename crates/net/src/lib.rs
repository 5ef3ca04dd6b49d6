//! Authenticated, framed connections between a cluster's processes.
