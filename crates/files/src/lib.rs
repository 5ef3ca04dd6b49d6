//! Files that are replaced whole, and blocks that show their own damage.

pub mod block;
mod replace;
mod unproved;

pub use block::{BlockFormat, Broken};
pub use replace::{open_private, replace, replace_unsynced, sync_folder_of};
pub use unproved::{read_from_device, rewrite};
