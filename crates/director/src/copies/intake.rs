//! How fast a receiver can take copies, by what it has taken lately.

/// The speed is an average over this part of the time that the drain has left. So a long drain ignores a passing dip.
const MEMORY_OF_TIME_LEFT: f64 = 0.1;
/// The least memory spans a few of the syncs by which receivers count their bytes.
const MEMORY_SECONDS: (f64, f64) = (1.5, 30.0);
/// With fewer streams than this, a low speed is likely to be theirs and not the receiver's.
const ENOUGH_STREAMS: f64 = 3.0;

/// Bytes over seconds, both fading.
#[derive(Clone, Copy, Default)]
struct Average {
    bytes: f64,
    seconds: f64,
}

impl Average {
    fn add(&mut self, bytes: f64, seconds: f64, memory: f64) {
        let kept = (-seconds / memory).exp();
        (self.bytes, self.seconds) = (self.bytes * kept + bytes, self.seconds * kept + seconds);
    }

    fn rate(self) -> f64 {
        self.bytes / self.seconds.max(f64::MIN_POSITIVE)
    }
}

#[derive(Default)]
pub(super) struct Intake {
    lately: Average,
    /// Time counts here as far as the receiver had enough streams to keep it busy.
    when_busy: Average,
}

impl Intake {
    /// `streams` counts those whose sources kept up. `seconds_left` is the drain's.
    pub fn add(&mut self, bytes: f64, seconds: f64, streams: usize, seconds_left: f64) {
        let memory = (seconds_left * MEMORY_OF_TIME_LEFT).clamp(MEMORY_SECONDS.0, MEMORY_SECONDS.1);
        let weight = (streams as f64 / ENOUGH_STREAMS).min(1.0).powi(2);
        self.lately.add(bytes, seconds, memory);
        self.when_busy.add(bytes * weight, seconds * weight, memory);
    }

    pub fn bytes_per_second(&self) -> f64 {
        self.lately.rate().max(self.when_busy.rate()).max(1.0)
    }
}
