//! Lets only a few of a disk's members read back at once, whichever clusters they are of.
//!
//! A few readers fill a disk. More only lengthen the queue in front of every log's sync, and the kernel serves reads
//! first. So a reader needs a *seat*: an entry in a file in the machine's memory, which says when it was taken. Nobody
//! locks the file and a seat lapses by itself, so a frozen or killed reader holds nothing up. Two may take the same seat,
//! which costs only a little latency.

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use ebb_protocol::Time;

use super::now;
use crate::{DISK_USAGE_FILE, pools};

const SEATS: usize = 8;
/// After this a reader waits with the others.
const TURN: Duration = Duration::from_millis(200);
const LAPSES_AFTER: Duration = Duration::from_secs(1);
/// A long wait means that many wait, and one of them will find a free seat soon enough. So it grows between these.
const LOOK_INTERVAL: (Duration, Duration) = (Duration::from_millis(15), Duration::from_millis(100));

/// Those of one disk.
#[derive(Clone)]
pub struct Seats(PathBuf);

impl Seats {
    /// All the hosts of a machine link to one file of their disks' usage, and the seats lie beside that.
    pub fn of(folder: &Path, high_water_dir: &Path) -> Self {
        let usage = std::fs::read_link(high_water_dir.with_file_name(DISK_USAGE_FILE));
        let name = format!("disk-readers-{}", pools::device_of(folder).unwrap_or(0));
        Self(usage.map_or_else(|_| high_water_dir.join(&name), |usage| usage.with_file_name(&name)))
    }

    /// Without the file, it never waits.
    pub fn reader(&self) -> Reader {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(&self.0);
        Reader { file: file.ok(), seat: None }
    }
}

pub struct Reader {
    file: Option<File>,
    /// With when it was taken.
    seat: Option<(usize, Time)>,
}

impl Reader {
    /// Due before each piece.
    pub fn wait_for_seat(&mut self) {
        let began = now();
        while !self.has_seat(now()) {
            let interval = ((now() - began) / 10).clamp(LOOK_INTERVAL.0, LOOK_INTERVAL.1);
            std::thread::sleep(interval.mul_f64(rand::random_range(0.5..1.5)));
        }
    }

    fn has_seat(&mut self, now: Time) -> bool {
        if self.seat.is_some_and(|(_, taken)| now < taken + TURN) {
            return true;
        }
        // Its own isn't among them, so on a crowded disk that goes to another.
        let free = self.read().iter().position(|taken| taken.abs_diff(now) >= LAPSES_AFTER);
        self.leave_seat();
        self.seat = free.map(|seat| (seat, now));
        free.inspect(|seat| self.write(*seat, now)).is_some()
    }

    pub fn leave_seat(&mut self) {
        if let Some((seat, _)) = self.seat.take().filter(|(seat, taken)| self.read()[*seat] == *taken) {
            self.write(seat, Time::ZERO);
        }
    }

    fn read(&self) -> [Time; SEATS] {
        let mut seats = [[0; 8]; SEATS];
        let _ = self.file.as_ref().map(|file| file.read_at(seats.as_flattened_mut(), 0));
        seats.map(|nanos| Time::from_nanos(u64::from_le_bytes(nanos)))
    }

    fn write(&self, seat: usize, taken: Time) {
        let nanos = (taken.as_nanos() as u64).to_le_bytes();
        let _ = self.file.as_ref().map(|file| file.write_at(&nanos, (seat * nanos.len()) as u64));
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.leave_seat();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seat_is_passed_on_when_its_reader_ends_has_had_its_turn_or_is_frozen() {
        let folder = tempfile::tempdir().unwrap();
        let (seats, start) = (Seats::of(folder.path(), folder.path()), Time::from_secs(100));
        let mut seated = Vec::from_iter((0..SEATS).map(|_| seats.reader()));
        assert!(seated.iter_mut().all(|reader| reader.has_seat(start)));
        let [mut first, mut second, mut third] = [(); 3].map(|()| seats.reader());
        assert!(!first.has_seat(start));
        seated.pop();
        assert!(first.has_seat(start));

        assert!(seated[0].has_seat(start + TURN / 2) && !second.has_seat(start + TURN));
        assert!(!seated[0].has_seat(start + TURN) && second.has_seat(start + TURN));

        assert!(!third.has_seat(start + TURN) && third.has_seat(start + LAPSES_AFTER));
        drop(seated);
        assert_eq!(
            third.read().iter().filter(|taken| !taken.is_zero()).count(),
            3,
            "one that thaws frees only its own"
        );
    }
}
