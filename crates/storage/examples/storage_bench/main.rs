//! Measures the store without the rest of a cluster: `cargo run --release -p ebb-storage --example
//! storage_bench -- --help`.

mod cold;
mod drain;
mod measure;
mod member;
mod rows;

use std::path::PathBuf;

use clap::{Parser, Subcommand};

#[derive(Parser)]
struct Arguments {
    /// A folder on the disk to measure. The files go in a temporary folder inside it.
    #[arg(long, default_value = "/tmp")]
    dir: PathBuf,
    #[command(subcommand)]
    work: Work,
}

#[derive(Subcommand)]
enum Work {
    /// Reads from a store that has just started, with none of its tables in the kernel's cache.
    Cold(cold::Settings),
    /// Many stores on one disk take writes, while some send all their shards to the others.
    Drain(drain::Settings),
    /// The processor time that one row costs in a write, a flush, a compaction and each kind of read.
    Rows(rows::Settings),
}

fn main() {
    let arguments = Arguments::parse();
    let folder = tempfile::tempdir_in(arguments.dir).expect("the folder takes files");
    let high_water_dir = tempfile::tempdir_in("/dev/shm").expect("/dev/shm takes files");
    let place = member::Place { volumes: folder.path(), high_water_dir: high_water_dir.path() };
    match arguments.work {
        Work::Cold(settings) => cold::run(place, &settings),
        Work::Drain(settings) => drain::run(place, &settings),
        Work::Rows(settings) => rows::run(place, &settings),
    }
}
