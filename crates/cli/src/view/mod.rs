//! Results as text for people. Nothing here does I/O.

pub mod access;
pub mod addresses;
pub mod advice;
pub mod change;
pub mod database;
pub mod diagnosis;
pub mod history;
pub mod ledger;
pub mod lists;
pub mod load;
pub mod rollout;
pub mod status;
mod title;
pub mod traffic;
pub mod units;

use std::io::Write;

/// Aligns cells in columns. An empty `header` is left out.
pub fn table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let header = Some(header.map(String::from)).filter(|cells| cells.iter().any(|cell| !cell.is_empty()));
    let mut writer = tabwriter::TabWriter::new(Vec::new()).minwidth(0);
    for row in header.into_iter().chain(rows) {
        let cells = row.map(|cell| cell.replace(['\t', '\n'], " "));
        writeln!(writer, "{}", cells.join("\t")).expect("writing to memory");
    }
    let aligned = writer.into_inner().expect("writing to memory");
    String::from_utf8_lossy(&aligned).lines().map(|line| format!("{}\n", line.trim_end())).collect()
}

/// Labelled lines, of which only the first under each label shows it.
#[derive(Default)]
pub struct Facts(Vec<[String; 2]>);

impl Facts {
    pub fn add(&mut self, label: &str, text: impl Into<String>) {
        self.0.push([label.into(), text.into()]);
    }

    pub fn add_all(&mut self, label: &str, texts: impl IntoIterator<Item = String>) {
        for (index, text) in texts.into_iter().enumerate() {
            self.add(if index == 0 { label } else { "" }, text);
        }
    }

    pub fn indented(self) -> String {
        indent(&table(["", ""], self.0))
    }
}

pub fn indent(text: &str) -> String {
    text.lines().map(|line| format!("  {line}\n")).collect()
}
