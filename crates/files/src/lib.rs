//! Files that are replaced whole, blocks that show their own damage, and folders that know when they are copies.

mod bad_sectors;
pub mod block;
pub mod checked;
mod found;
pub mod log;
mod readers;
mod replace;
mod room;
pub mod stamp;
mod unproved;

pub use bad_sectors::{SECOND_TRY_AFTER, is_device_error, read_past_bad_sectors};
pub use block::{BlockFormat, Broken};
pub use found::{sync_found, sync_found_or_disk};
pub use readers::Readers;
pub use replace::{open_private, replace, replace_even_if_full, replace_unsynced, sync_folder_of, unshare};
pub use room::{replace_using_room, set_room_aside};
pub use unproved::read_from_device;

/// What the kernel reads and writes as one, and a loss of power may spoil as one.
pub const BLOCK_BYTES: usize = 4096;

pub fn is_full(error: &std::io::Error) -> bool {
    matches!(error.kind(), std::io::ErrorKind::StorageFull | std::io::ErrorKind::QuotaExceeded)
}

#[cfg(test)]
ebb_pins::pin! { "a block": BlockFormat { tag: *b"Pin1", seed: 7 }.encode(&"body"); }
