//! Times in certificates.

/// Seconds since 1970.
pub type Seconds = u64;
pub(crate) const DAY: Seconds = 24 * 3600;

/// By this machine's clock.
pub fn now() -> Seconds {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
