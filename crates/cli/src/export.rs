//! `ebb export`.

use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::Args;
use ebb_api::Client;
use ebb_api::words::{count, list};
use ebb_import::{FIRST_MARK, last_mark};
use ebb_protocol::backup::LoggedTime;
use ebb_protocol::launch::DATA;
use ebb_protocol::log::Effect;
use ebb_protocol::recovery::SET_ASIDE;
use ebb_protocol::value::{Value, ValueType};
use ebb_resp::command;
use jiff::Timestamp;

use crate::output::{self, Progress};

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
    let (name, mut out) = (name.unwrap_or_default(), Output::begin()?);
    let id = client.begin_export(&name, pattern).await?;
    let mut progress = Progress::new();
    for page in 0.. {
        let page = client.export_page(&name, id, page).await;
        let Some(page) = page.with_context(|| out.cut_short())? else { break };
        let rows = ebb_backup::rows::decode(&BASE64_STANDARD.decode(page)?.into());
        let rows = rows.with_context(|| out.cut_short())?;
        let mut values = rows.iter().filter_map(|row| Some((&row.key, row.value.as_ref()?)));
        values.try_for_each(|(key, value)| out.key(key, value)).with_context(|| out.cut_short())?;
        let line = || format!("exported {}", count(out.keys, "key"));
        progress.show(line, line);
    }
    out.mark(&last_mark(out.keys))
}

pub fn from_folder(folder: &Path, pattern: Option<String>) -> Result<()> {
    let (mut out, now) = (Output::begin()?, Timestamp::now().as_millisecond());
    let is_wanted = |key: &[u8]| {
        !ebb_resp::is_old_dedup_record(key)
            && pattern.as_ref().is_none_or(|it| ebb_resp::matches(it.as_bytes(), key))
    };
    ebb_storage::read_folder(&data_folder(folder)?, |Effect { key, value }, clock| {
        // A record may not say how far the time of day had jumped, so then its keys' lives go on from now.
        let jump = clock.filter(|it| it.jump_began().is_some());
        let jump = jump.map_or(0, |it| now - it.unix_offset_millis - it.time / 1000);
        let time = LoggedTime::of(clock).after_jump(jump);
        let value = value.filter(|_| is_wanted(&key)).and_then(|it| ebb_resp::in_unix_time(time, it));
        value.map_or(Ok(()), |value| out.key(&key, &value))
    })?;
    out.mark(&last_mark(out.keys))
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

struct Output {
    out: BufWriter<io::Stdout>,
    keys: usize,
}

impl Output {
    /// Before anything can fail, so that a reader can tell a failure from a cluster with no keys.
    fn begin() -> Result<Self> {
        let mut output = Self { out: BufWriter::with_capacity(1 << 20, io::stdout()), keys: 0 };
        output.mark(FIRST_MARK)?;
        Ok(output)
    }

    fn mark(&mut self, mark: &str) -> Result<()> {
        let written = self.out.write_all(&command(&[b"ECHO", mark.as_bytes()]));
        written.and_then(|()| self.out.flush()).with_context(|| self.cut_short())
    }

    /// Its deadline is in Unix time.
    fn key(&mut self, key: &[u8], value: &Value) -> io::Result<()> {
        if value.header.value_type == ValueType::String {
            let deadline = value.header.deadline.map(|deadline| deadline.to_string());
            let expiry = deadline.iter().flat_map(|deadline| [&b"PXAT"[..], deadline.as_bytes()]);
            let words = Vec::from_iter([b"SET", key, &value.bytes].into_iter().chain(expiry));
            return self.out.write_all(&command(&words)).map(|()| self.keys += 1);
        }
        let unreadable = || io::Error::other(format!("this release cannot read {}", key.escape_ascii()));
        let making = ebb_resp::commands_for(key, value).ok_or_else(unreadable)?;
        // A transaction, so that a cut export leaves no key without its deadline.
        let commands = [vec![command(&["MULTI"]), command(&[b"DEL", key])], making, vec![command(&["EXEC"])]];
        commands.iter().flatten().try_for_each(|command| self.out.write_all(command)).map(|()| self.keys += 1)
    }

    fn cut_short(&self) -> String {
        format!("the export is cut short after {}", count(self.keys, "key"))
    }
}
