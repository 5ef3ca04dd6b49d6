//! The API's documents and files.

mod controller_list;
mod key_bundle;
mod spec;
