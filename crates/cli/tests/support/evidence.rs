//! What a failed test prints before its home is removed. Nothing here may panic.

use std::path::{Path, PathBuf};

use serde_json::Value;

use super::Ebb;

const LINES_PER_LOG: usize = 15;

pub fn print(ebb: &Ebb) {
    eprintln!("--- home: {}", ebb.home().display());
    let clusters: Vec<Value> =
        serde_json::from_str(&ebb.run("get clusters -o json").stdout).unwrap_or_default();
    for name in clusters.iter().filter_map(|cluster| cluster["name"].as_str()) {
        for command in ["status", "ledger", "events"] {
            let outcome = ebb.run(&format!("{command} {name}"));
            eprintln!("--- ebb {command} {name}\n{}{}", outcome.stdout, outcome.stderr);
        }
    }
    for log in logs_under(ebb.home()) {
        let bytes = std::fs::read(&log).unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<_> = text.lines().collect();
        if !lines.is_empty() {
            let tail = &lines[lines.len().saturating_sub(LINES_PER_LOG)..];
            eprintln!("--- {}\n{}", log.display(), tail.join("\n"));
        }
    }
}

/// Leaves volumes out: their logs are data, not text.
fn logs_under(folder: &Path) -> Vec<PathBuf> {
    let mut logs = Vec::new();
    for path in std::fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()) {
        if path.is_dir() && !path.is_symlink() && !path.ends_with("volumes") {
            logs.extend(logs_under(&path));
        } else if path.ends_with("log") || path.extension().is_some_and(|extension| extension == "log") {
            logs.push(path);
        }
    }
    logs.sort();
    logs
}
