//! Limits how many installations run at once. The turns are file locks, so they also hold between the
//! processes of a runner that gives each test its own.

use std::fs::File;
use std::path::Path;
use std::time::Duration;

const CORES_PER_INSTALLATION: usize = 3;

pub struct Slot(File);

pub fn take() -> Slot {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR"));
    std::fs::create_dir_all(folder).expect("make the folder for the locks");
    loop {
        for slot in 0..cores.div_ceil(CORES_PER_INSTALLATION) {
            let file = File::create(folder.join(format!("slot-{slot}.lock"))).expect("open a lock");
            if file.try_lock().is_ok() {
                return Slot(file);
            }
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}
