//! How fast files are to be read back. The store sets it, and the reading threads go by it.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use super::seats::{Reader, Seats};
use crate::disk::direct::{BLOCK_BYTES, READ_BYTES};
use crate::disk::governor::GOVERNOR;
use crate::disk::rate_limiter::BULK_READS;

/// No pause is longer, so that a change of pace takes effect soon.
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
/// What a reader has in front of the logs' syncs, at its full pace.
const LARGEST_PIECE_BYTES: f64 = (1 << 20) as f64;
/// A scrub begins with this much at full speed, since only that shows what a capped disk gives.
const TIMED_SCRUB_BYTES: usize = 16 << 20;

/// What one thread's reading waits for.
pub trait Pacer {
    fn piece_bytes(&self) -> usize {
        READ_BYTES
    }

    /// Due before each piece, with what is left of its file.
    fn wait_for_disk(&mut self, _bytes_left: u64) {}

    fn leave_disk(&mut self) {}

    fn pause_after(&mut self, bytes: usize, took: Duration);
}

/// For the scrub, which has no deadline.
#[derive(Default)]
pub struct Governed {
    bytes: usize,
}

impl Pacer for Governed {
    fn pause_after(&mut self, bytes: usize, _took: Duration) {
        self.bytes += bytes;
        if self.bytes > TIMED_SCRUB_BYTES {
            GOVERNOR.wait_for_turn();
        }
    }
}

struct Throttled<'a, 'b> {
    throttle: &'a Throttle,
    reader: Reader,
    /// The store then waits for the thread.
    closing: &'b AtomicBool,
}

impl Pacer for Throttled<'_, '_> {
    fn piece_bytes(&self) -> usize {
        self.throttle.piece_bytes()
    }

    /// With less to read, a seat would mostly be held while its thread waits for a core.
    fn wait_for_disk(&mut self, bytes_left: u64) {
        if bytes_left > READ_BYTES as u64 {
            self.reader.wait_for_seat();
        }
    }

    fn leave_disk(&mut self) {
        self.reader.leave_seat();
    }

    fn pause_after(&mut self, bytes: usize, took: Duration) {
        BULK_READS.note(bytes, took);
        let pause = self.throttle.pause_after(bytes, took).max(BULK_READS.take_turn(bytes, Instant::now()));
        if !pause.is_zero() && !self.closing.load(Ordering::Relaxed) {
            self.leave_disk();
            std::thread::sleep(pause);
        }
    }
}

pub struct Throttle {
    setting: Mutex<Setting>,
    seats: Seats,
}

#[derive(Clone, Copy)]
struct Setting {
    pace: f64,
    seconds_per_byte: f64,
}

impl Throttle {
    pub fn new(seats: Seats) -> Self {
        Self { setting: Mutex::new(Setting { pace: 1.0, seconds_per_byte: 0.0 }), seats }
    }

    /// It reads this share of the largest piece at once, and no faster than it takes to read `bytes` in `time`.
    pub fn set(&self, pace: f64, bytes: u64, time: Duration) {
        *self.setting.lock().expect("a panic ends the process") =
            Setting { pace, seconds_per_byte: time.as_secs_f64() / bytes.max(1) as f64 };
    }

    fn setting(&self) -> Setting {
        *self.setting.lock().expect("a panic ends the process")
    }

    pub fn pacer(&self, closing: &AtomicBool) -> impl Pacer {
        Throttled { throttle: self, reader: self.seats.reader(), closing }
    }

    fn piece_bytes(&self) -> usize {
        ((self.setting().pace * LARGEST_PIECE_BYTES) as usize).next_multiple_of(BLOCK_BYTES)
    }

    fn pause_after(&self, bytes: usize, took: Duration) -> Duration {
        let pause = bytes as f64 * self.setting().seconds_per_byte - took.as_secs_f64();
        Duration::from_secs_f64(pause.clamp(0.0, LONGEST_PAUSE.as_secs_f64()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pace_sets_the_piece_and_the_time_left_the_pause() {
        let throttle = Throttle::new(Seats::of("".as_ref(), "".as_ref()));
        let setting = |(pace, seconds)| {
            throttle.set(pace, 100 << 20, Duration::from_secs(seconds));
            let pause = throttle.pause_after(throttle.piece_bytes(), Duration::from_millis(4));
            (throttle.piece_bytes() >> 10, (pause.as_secs_f64() * 1e3).round())
        };
        assert_eq!(
            [(1.0, 0), (0.5, 0), (1.0, 1), (0.5, 3)].map(setting),
            [(1024, 0.0), (512, 0.0), (1024, 6.0), (512, 11.0)]
        );
    }
}
