//! A file of numbered frames, one for each sync, in which no write goes to a block that holds the only copy of one.
//!
//! A loss of power may leave anything in a block that was being written. So a frame begins a fresh block, or else the
//! *open block*, with the small frames before it, is written to whichever of two neighbouring places doesn't have it.
//! Either way a sync writes one run of blocks. Frames may thus be out of order or there twice, and their numbers order them.
//!
//! After each sync, the block that the next will most likely write gets a *trailer*, an empty frame with the same number.
//! It shows that the frame was once whole, so that damage doesn't pass for a torn write. It gets no sync of its own.
//!
//! ```text
//!            block 0       block 1       block 2
//! sync 1     1             trailer 1
//! sync 2     trailer 2     1 2
//! sync 3     1 2 3         trailer 3
//! sync 4     1 2 3         4             trailer 4
//! ```

mod frame;
mod scan;
#[cfg(test)]
mod tests;
mod writer;

pub use self::frame::{Frame, HEADER_BYTES, Header, Salt};
pub use self::scan::Scan;
pub use self::writer::{Tail, Writer, file_of};
