//! What a shard costs as a whole `lsm_tree::Tree`, with its own manifest files, against one of its tables
//! alone. Count the syncs with `strace -fc -e fsync`.

use std::path::Path;
use std::time::Instant;

use lsm_tree::{AbstractTree, Config, InternalValue, SequenceNumberCounter, ValueType};

const SHARDS: u32 = 64;
const ROWS: u64 = 4000;

fn main() {
    let folder = tempfile::tempdir().unwrap();
    let shard: fn(&Path) = match std::env::args().nth(1).as_deref() {
        Some("create") => |path| drop(tree(path)),
        Some("flush") => flush_tree,
        Some("table") => write_table,
        _ => return eprintln!("usage: library_tree create|flush|table"),
    };
    let start = Instant::now();
    (0..SHARDS).for_each(|number| shard(&folder.path().join(number.to_string())));
    println!("{:.2?} for each of {SHARDS} shards", start.elapsed() / SHARDS);
}

fn tree(path: &Path) -> lsm_tree::AnyTree {
    Config::new(path, SequenceNumberCounter::default(), SequenceNumberCounter::default()).open().unwrap()
}

fn flush_tree(path: &Path) {
    let tree = tree(path);
    for row in 0..ROWS {
        tree.insert(row.to_be_bytes(), [1; 256], row);
    }
    tree.flush_active_memtable(0).unwrap();
}

fn write_table(path: &Path) {
    let mut writer = lsm_tree::table::Writer::new(path.into(), 0, 0).unwrap();
    for row in 0..ROWS {
        writer
            .write(InternalValue::from_components(row.to_be_bytes(), [1; 256], 0, ValueType::Value))
            .unwrap();
    }
    writer.finish().unwrap();
}
