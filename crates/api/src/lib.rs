//! Specs, orchestrator objects and the client that reaches them.
