//! How fast tables are to be read back. The store sets it, and the reading thread pauses by it.

use std::sync::Mutex;
use std::time::Duration;

/// So that a change takes effect soon.
const LONGEST_PAUSE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Throttle(Mutex<Setting>);

#[derive(Clone, Copy, Default)]
struct Setting {
    pause_per_second_read: f64,
    seconds_per_byte: f64,
}

impl Throttle {
    /// It reads for at most the share `pace` of the time, and no faster than it takes to read `bytes` in `time`.
    pub fn set(&self, pace: f64, bytes: u64, time: Duration) {
        *self.0.lock().expect("a panic ends the process") = Setting {
            pause_per_second_read: 1.0 / pace - 1.0,
            seconds_per_byte: time.as_secs_f64() / bytes.max(1) as f64,
        };
    }

    pub fn pause_after(&self, bytes: usize, took: Duration) -> Duration {
        let (setting, took) = (*self.0.lock().expect("a panic ends the process"), took.as_secs_f64());
        let pause =
            (took * setting.pause_per_second_read).max(bytes as f64 * setting.seconds_per_byte - took);
        Duration::from_secs_f64(pause.clamp(0.0, LONGEST_PAUSE.as_secs_f64()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pace_or_the_time_left_sets_the_pause_whichever_asks_for_more() {
        let pause = |(pace, seconds)| {
            let throttle = Throttle::default();
            throttle.set(pace, 100 << 20, Duration::from_secs(seconds));
            (throttle.pause_after(1 << 20, Duration::from_millis(4)).as_secs_f64() * 1e3).round()
        };
        assert_eq!(
            [(1.0, 0), (0.25, 0), (1.0, 1), (0.25, 1), (0.25, 3)].map(pause),
            [0.0, 12.0, 6.0, 12.0, 26.0]
        );
    }
}
