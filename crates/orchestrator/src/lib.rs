//! The API process and its durable store.
