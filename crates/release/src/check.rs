//! Whether a file is a release that can run here. Nothing is run that doesn't look like one.

use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use ebb_api::{Error, Release};
use tokio::process::Command;

use crate::hash::{own, own_file};

/// A description begins with it, so every release has it among its bytes.
const MARK: &str = "This is a release of Ebb: ";
const ANSWER_WITHIN: Duration = Duration::from_secs(15);
const ELF_HEADER_BYTES: usize = 64;

/// What `ebb internal describe` prints.
pub fn describe() -> String {
    format!("{MARK}{}", serde_json::json!(own()))
}

pub(crate) fn check_bytes(program: &[u8]) -> Result<()> {
    let mut own = [0; ELF_HEADER_BYTES];
    File::open(own_file())?.read_exact(&mut own)?;
    let Some(header) = program.first_chunk().filter(|it| it.starts_with(b"\x7fELF")) else {
        bail!(Error::refused("the file is not a Linux program"));
    };
    // Its word size, its byte order and its instruction set.
    let processor = |header: &[u8; ELF_HEADER_BYTES]| [4, 5, 18, 19].map(|at| header[at]);
    if processor(header) != processor(&own) {
        let here = std::env::consts::ARCH;
        bail!(Error::refused(format!("the file is for another processor; this installation runs on {here}")));
    }
    // The table of sections comes last.
    let sections_at = u64::from_ne_bytes(header[40..48].try_into()?);
    let [each, count] = [58, 60].map(|at| u64::from(u16::from_ne_bytes([header[at], header[at + 1]])));
    if sections_at.saturating_add(each * count) > program.len() as u64 {
        bail!(Error::refused("the file is cut short; copy it again"));
    }
    if memchr::memmem::find(program, MARK.as_bytes()).is_none() {
        bail!(Error::refused("the file is not Ebb, or is a release from before 0.4.0"));
    }
    Ok(())
}

pub(crate) async fn identify(program: &Path) -> Result<Release> {
    let said = ask(program, "describe", Path::new("/")).await?;
    let said = said.map_err(|why| Error::refused(format!("the program doesn't run here: {why}")))?;
    let release = said.strip_prefix(MARK).and_then(|json| serde_json::from_str(json).ok());
    Ok(release.ok_or(Error::refused("the program doesn't say which release of Ebb it is"))?)
}

/// Runs `PROGRAM internal QUESTION PATH`, and returns what it prints or why it failed. The outer error is the machine's.
pub async fn ask(program: &Path, question: &str, path: &Path) -> Result<Result<String, String>> {
    let mut command = Command::new(program);
    command.arg0("ebb").args(["internal", question]).arg(path).stdin(Stdio::null()).kill_on_drop(true);
    let Ok(output) = tokio::time::timeout(ANSWER_WITHIN, command.output()).await else {
        return Ok(Err(format!("it gave no answer in {ANSWER_WITHIN:?}")));
    };
    let output = output.with_context(|| format!("cannot run {}", program.display()))?;
    if output.status.success() {
        return Ok(Ok(String::from_utf8_lossy(&output.stdout).into()));
    }
    let errors = String::from_utf8_lossy(&output.stderr);
    let last_words = errors.lines().rfind(|line| !line.trim().is_empty() && !line.starts_with("note: "));
    Ok(Err(last_words.map_or(output.status.to_string(), |line| line.replace(char::is_control, ""))))
}
