//! The database process.
