//! The API's documents and files.

mod controller_list;
mod recovery_file;
mod spec;
