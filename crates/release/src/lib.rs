//! Programs: which release a file is, whether it is fit to run here, and those that a home keeps.

mod check;
mod conversion;
mod first;
mod hash;
mod programs;

pub use check::{ask, describe};
pub use conversion::{check_format, is_converting};
pub use first::replaced_path;
pub use hash::{HASHES_VARIABLE, hash_of_file, known_hashes, own, own_file};
pub use programs::Programs;
