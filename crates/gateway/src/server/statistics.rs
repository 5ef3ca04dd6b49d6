//! The figures in `INFO`, under the names that Redis's tools look for.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use ebb_protocol::metrics::GatewayMetrics;

use super::view::KeyCount;

/// Counting asks every member, and many clients send `INFO` as they connect.
const RECOUNT_SECONDS: u64 = 10;

pub struct Statistics {
    started: Instant,
    accepted: AtomicU64,
    /// In seconds since the start.
    next_count: AtomicU64,
}

impl Default for Statistics {
    fn default() -> Self {
        Self { started: Instant::now(), accepted: 0.into(), next_count: 0.into() }
    }
}

impl Statistics {
    pub fn note_connection(&self) {
        self.accepted.fetch_add(1, Relaxed);
    }

    pub fn take_turn_to_count(&self) -> bool {
        let now = self.started.elapsed().as_secs();
        self.next_count
            .fetch_update(Relaxed, Relaxed, |due| (due <= now).then_some(now + RECOUNT_SECONDS))
            .is_ok()
    }

    /// The keys and their bytes are the whole cluster's, and the rest this gateway's.
    pub fn sections(&self, metrics: GatewayMetrics, count: Option<KeyCount>) -> Vec<(&'static str, String)> {
        let lines = |fields: &[(&str, u64)]| {
            Vec::from_iter(fields.iter().map(|(name, value)| format!("{name}:{value}"))).join("\r\n")
        };
        let clients = [
            ("connected_clients", metrics.connections),
            ("maxclients", metrics.most_connections),
            ("blocked_clients", 0),
        ];
        let memory = [
            ("used_memory", count.unwrap_or_default().bytes),
            ("mem_clients_normal", metrics.buffered_bytes),
            ("maxmemory", 0),
        ];
        let stats = [
            ("uptime_in_seconds", self.started.elapsed().as_secs()),
            ("total_connections_received", self.accepted.load(Relaxed)),
            ("total_commands_processed", metrics.requests),
            ("rejected_connections", metrics.refused),
            ("evicted_keys", 0),
            ("evicted_clients", metrics.displaced),
            ("client_output_buffer_limit_disconnections", metrics.over_budget),
        ];
        let keys =
            |it: KeyCount| format!("db0:keys={},expires={},avg_ttl=0", it.keys, it.expiring.min(it.keys));
        let own = [
            ("Clients", lines(&clients)),
            ("Memory", lines(&memory) + "\r\nmaxmemory_policy:noeviction"),
            ("Stats", lines(&stats)),
        ];
        own.into_iter().chain(count.map(|count| ("Keyspace", keys(count)))).collect()
    }
}
