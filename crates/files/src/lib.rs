//! Files that are replaced whole, blocks that show their own damage, and folders that know when they are copies.

pub mod block;
mod replace;
pub mod stamp;
mod unproved;

pub use block::{BlockFormat, Broken};
pub use replace::{open_private, replace, replace_unsynced, sync_folder_of, unshare};
pub use unproved::{read_from_device, rewrite};
