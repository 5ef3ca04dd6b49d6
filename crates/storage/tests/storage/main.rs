//! `DiskStore` on real files.

mod against_memory;
mod support;
