//! `ebb export`.

use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::Args;
use ebb_api::Client;
use ebb_api::words::{count, list};
use ebb_protocol::backup::LoggedTime;
use ebb_protocol::launch::DATA;
use ebb_protocol::log::Effect;
use ebb_protocol::recovery::SET_ASIDE;
use ebb_protocol::value::Value;

use crate::output::{self, Progress, ReaderLeft};

#[derive(Args)]
pub struct Options {
    #[arg(required_unless_present = "from")]
    name: Option<String>,
    /// Read a volume or data folder that no member runs on, such as one that was set aside
    #[arg(long, value_name = "FOLDER", conflicts_with = "name")]
    pub from: Option<PathBuf>,
    /// Only the keys that match, as in SCAN
    #[arg(long = "match", value_name = "PATTERN")]
    pub pattern: Option<String>,
}

pub async fn run(client: &Client, Options { name, pattern, .. }: Options) -> Result<()> {
    let name = name.unwrap_or_default();
    let id = client.begin_export(&name, pattern).await?;
    let (mut out, mut progress, mut keys) =
        (BufWriter::with_capacity(1 << 20, io::stdout()), Progress::new(), 0);
    for page in 0.. {
        let cut_short = || format!("the export is cut short after {}", count(keys, "key"));
        let Some(page) = client.export_page(&name, id, page).await.with_context(cut_short)? else { break };
        let rows = ebb_backup::rows::decode(&BASE64_STANDARD.decode(page)?.into()).with_context(cut_short)?;
        keys += rows.len();
        let mut values = rows.iter().filter_map(|row| Some((&row.key, row.value.as_ref()?)));
        values.try_for_each(|(key, value)| write_key(&mut out, key, value)).map_err(unwritten)?;
        let line = || format!("exported {}", count(keys, "key"));
        progress.show(line, line);
    }
    out.flush().map_err(unwritten)
}

pub fn from_folder(folder: &Path, pattern: Option<String>) -> Result<()> {
    let mut out = BufWriter::with_capacity(1 << 20, io::stdout());
    let is_wanted = |key: &[u8]| {
        !ebb_resp::is_old_receipt(key)
            && pattern.as_ref().is_none_or(|it| ebb_resp::matches(it.as_bytes(), key))
    };
    let read = ebb_storage::read_folder(&data_folder(folder)?, |Effect { key, value }, clock| {
        let value = value.filter(|_| is_wanted(&key)).and_then(|it| LoggedTime::of(clock).in_unix_time(it));
        value.map_or(Ok(()), |value| write_key(&mut out, &key, &value))
    });
    out.flush().map_err(unwritten)?;
    Ok(read?)
}

/// A whole volume stands for its data. Copies that were set aside differ in age, so they are named, and never merged.
fn data_folder(folder: &Path) -> Result<PathBuf> {
    let inside = |folder: &Path| -> io::Result<Vec<String>> {
        folder.read_dir()?.map(|entry| Ok(entry?.path().display().to_string())).collect()
    };
    let all = inside(folder).with_context(|| format!("cannot read {}", folder.display()))?;
    ensure!(!folder.ends_with(SET_ASIDE) || all.is_empty(), "name one copy at a time, of {}", list(&all));
    if let Some(copies) = inside(&folder.join(SET_ASIDE)).ok().filter(|it| !it.is_empty()) {
        output::note(&format!("warning: this leaves out what was set aside in {}", list(&copies)));
    }
    Ok(Some(folder.join(DATA)).filter(|it| it.is_dir()).unwrap_or_else(|| folder.into()))
}

/// Its deadline is in Unix time.
fn write_key(out: &mut impl Write, key: &[u8], value: &Value) -> io::Result<()> {
    let deadline = value.header.deadline.map(|deadline| deadline.to_string());
    let expiry = deadline.iter().flat_map(|deadline| [&b"PXAT"[..], deadline.as_bytes()]);
    out.write_all(&ebb_resp::command(&Vec::from_iter([b"SET", key, &value.bytes].into_iter().chain(expiry))))
}

fn unwritten(error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::BrokenPipe => ReaderLeft.into(),
        _ => anyhow::Error::from(error).context("cannot write to standard output"),
    }
}
