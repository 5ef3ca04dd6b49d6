//! Turns what processes have counted into what people and Prometheus see. Nothing here does I/O, and nothing that Ebb
//! does depends on it.

mod diagnosis;
pub mod families;
pub mod rates;
pub mod serving;
mod sheet;

pub use diagnosis::diagnose;
pub use prometheus_client::encoding::prometheus_text::CONTENT_TYPE;
pub use sheet::{Buckets, Sheet};
