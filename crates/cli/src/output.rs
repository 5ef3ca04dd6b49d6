//! Everything that reaches the terminal goes through here. Results go to standard output; progress,
//! warnings and errors go to standard error.

use std::fmt;
use std::io::{self, IsTerminal, Write};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::ValueEnum;
use console::Style;
use indicatif::{MultiProgress, ProgressBar, ProgressStyle};
use serde::Serialize;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Format {
    Text,
    Json,
    Yaml,
}

impl Format {
    pub fn print<T: Serialize + ?Sized>(self, value: &T, as_text: impl FnOnce(&T) -> String) -> Result<()> {
        match self {
            Format::Text => write(&highlight(&printable(&as_text(value)), Style::new())),
            Format::Json => write(&(serde_json::to_string_pretty(value)? + "\n")),
            Format::Yaml => write(&format!("---\n{}", serde_saphyr::to_string(&value)?)),
        }
    }

    /// For one of many values in a stream, whose JSON takes one line each.
    pub fn print_next<T: Serialize>(self, value: &T, as_text: impl FnOnce(&T) -> String) -> Result<()> {
        match self {
            Format::Text | Format::Yaml => self.print(value, as_text),
            Format::Json => write(&(serde_json::to_string(value)? + "\n")),
        }
    }
}

/// Standard output was closed, as `head` does once it has read enough.
#[derive(Debug)]
pub struct ReaderLeft;

impl fmt::Display for ReaderLeft {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("standard output was closed")
    }
}

impl std::error::Error for ReaderLeft {}

pub fn write(text: &str) -> Result<()> {
    let mut stdout = io::stdout().lock();
    match stdout.write_all(text.as_bytes()).and_then(|()| stdout.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Err(ReaderLeft.into()),
        other => other.context("cannot write to standard output"),
    }
}

/// Whatever is being redrawn on standard error, which must make way for a note.
static REDRAWN: LazyLock<MultiProgress> = LazyLock::new(MultiProgress::new);

/// A line on standard error, if anyone is there to read it.
pub fn note(line: &str) {
    let line = highlight(&printable(line), Style::new().for_stderr());
    let _ = REDRAWN.suspend(|| writeln!(io::stderr(), "{line}"));
}

/// Names, reasons and logs come from elsewhere, and must not be able to drive the terminal.
pub fn printable(text: &str) -> String {
    let mut safe = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() && !matches!(character, '\n' | '\t') {
            safe.extend(character.escape_default());
        } else {
            safe.push(character);
        }
    }
    safe
}

/// Views write what must not be missed in capitals, which stand out in a pipe too. A terminal adds colour.
fn highlight(text: &str, plain: Style) -> String {
    let (good, worrying, bad) = (plain.clone().green(), plain.clone().yellow(), plain.red().bold());
    let words = [
        ("SAFE", &good),
        ("HELD", &good),
        ("DEGRADED", &worrying),
        ("PAUSED", &worrying),
        ("BLOCKED", &worrying),
        ("MISSED", &worrying),
        ("AT RISK", &bad),
        ("HALTED", &bad),
        ("REFUSING WRITES", &bad),
        ("UNREACHABLE", &bad),
        ("UNAVAILABLE", &bad),
        ("ROLLED BACK", &bad),
        ("FAILED", &bad),
    ];
    words.iter().fold(text.into(), |text: String, (word, style)| {
        text.replace(word, &style.apply_to(word).to_string())
    })
}

/// Progress on standard error: a block that is redrawn on a terminal, and otherwise a line now and then.
pub struct Progress {
    block: Option<ProgressBar>,
    last_line: String,
    last_printed: Instant,
}

impl Progress {
    const LINE_INTERVAL: Duration = Duration::from_secs(2);

    pub fn new() -> Self {
        let style = ProgressStyle::with_template("{msg}").expect("the template is valid");
        let block =
            io::stderr().is_terminal().then(|| REDRAWN.add(ProgressBar::no_length().with_style(style)));
        Progress { block, last_line: String::new(), last_printed: Instant::now() }
    }

    pub fn show(&mut self, line: impl FnOnce() -> String, block: impl FnOnce() -> String) {
        if let Some(bar) = &self.block {
            bar.set_message(highlight(&printable(block().trim_end()), Style::new().for_stderr()));
        } else if self.last_printed.elapsed() >= Self::LINE_INTERVAL {
            let line = line();
            if line != self.last_line {
                note(&line);
                (self.last_line, self.last_printed) = (line, Instant::now());
            }
        }
    }
}

impl Default for Progress {
    fn default() -> Self {
        Self::new()
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if let Some(bar) = &self.block {
            bar.finish_and_clear();
            REDRAWN.remove(bar);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::printable;

    #[test]
    fn escape_sequences_are_shown_and_not_obeyed() {
        assert_eq!(printable("a\x1b[2Jb\r\n\té"), "a\\u{1b}[2Jb\\r\n\té");
    }
}
