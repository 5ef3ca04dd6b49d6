//! `ebb export`.

use std::io::{self, BufWriter, Write};

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::Args;
use ebb_api::Client;
use ebb_api::words::count;
use ebb_protocol::value::Value;

use crate::output::{Progress, ReaderLeft};

#[derive(Args)]
pub struct Options {
    name: String,
    /// Only the keys that match, as in SCAN
    #[arg(long = "match", value_name = "PATTERN")]
    pattern: Option<String>,
}

pub async fn run(client: &Client, Options { name, pattern }: Options) -> Result<()> {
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
