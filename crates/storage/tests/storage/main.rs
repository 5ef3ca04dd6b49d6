//! `DiskStore` on real files.

mod against_memory;
mod aside;
mod bad_memory;
mod bad_sectors;
mod copies;
mod damage;
mod dedup;
mod device;
mod expiry;
mod failing_disk;
mod floor;
mod gaps;
mod holes;
mod labels;
mod mirrors;
mod parity;
mod pending_reads;
mod read_back;
mod restarts;
mod space;
mod splits;
mod support;
mod three_disks;
