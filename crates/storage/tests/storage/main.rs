//! `DiskStore` on real files.

mod against_memory;
mod copies;
mod damage;
mod device;
mod failing_disk;
mod restarts;
mod space;
mod support;
