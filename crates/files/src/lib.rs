//! Files that are replaced whole, and blocks that show their own damage.

mod replace;
pub mod seal;
mod unproved;

pub use replace::{open_private, replace, replace_unsynced, sync_folder_of};
pub use seal::{Broken, Seal};
pub use unproved::{read_from_device, rewrite};
