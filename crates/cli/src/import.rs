//! `ebb import`.

use std::fs::File;
use std::io::{self, BufReader};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use ebb_api::Client;
use ebb_api::words::count;
use ebb_import::{Item, Loader, Report, Skipped, read_export, read_server};

use crate::output::{self, Format, Progress};

#[derive(Args)]
pub struct Options {
    name: String,
    /// An export, or - for standard input
    #[arg(short, long, required_unless_present = "from", conflicts_with = "from")]
    file: Option<PathBuf>,
    /// A Redis or Valkey server, or any node of a cluster, as redis://[USER:PASSWORD@]HOST[:PORT][/DATABASE]
    #[arg(long, value_name = "URL")]
    from: Option<String>,
    /// Leave the keys that exist as they are
    #[arg(long)]
    only_missing: bool,
    /// Read and count the keys, and write none
    #[arg(long)]
    dry_run: bool,
}

pub async fn run(client: &Client, options: Options, format: Format) -> Result<()> {
    let (url, authority) = (client.endpoint(&options.name).await?, client.authority().await?);
    let on_skip = |it: &Skipped| output::note(&format!("skipped \"{}\": {}", it.key, it.reason));
    let mode = match (options.dry_run, options.only_missing) {
        (true, _) => ebb_import::Mode::DryRun,
        (_, true) => ebb_import::Mode::OnlyMissing,
        _ => ebb_import::Mode::Overwrite,
    };
    let mut loader = Loader::new(&url, &authority, mode, on_skip)?;
    let verb = if options.dry_run { "would load" } else { "loaded" };
    let (read, (report, loaded)) = tokio::task::spawn_blocking(move || {
        let mut progress = Progress::new();
        let read = read(options, |item| {
            let line = || format!("{} so far", count(loader.keys_done() as usize, "key"));
            progress.show(line, line);
            loader.take(item)
        });
        (read, loader.finish())
    })
    .await?;
    format.print(&report, |report| text(report, verb))?;
    loaded.and(read)?;
    ensure!(report.skipped == 0, "{} could not be taken", count(report.skipped as usize, "key"));
    Ok(())
}

fn read(options: Options, take: impl FnMut(Item) -> Result<()>) -> Result<()> {
    match options.file {
        None => {
            for database in read_server(&options.from.unwrap_or_default(), take)? {
                output::note(&format!(
                    "warning: the server also has keys in database {database}; to import those, end the URL with /{database}"
                ));
            }
            Ok(())
        }
        Some(path) if path.as_os_str() == "-" => read_export(io::stdin().lock(), take),
        Some(path) => {
            let file = File::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
            read_export(BufReader::with_capacity(1 << 20, file), take)
        }
    }
}

fn text(report: &Report, verb: &str) -> String {
    let loaded = count(report.loaded as usize, "key");
    match report.already_there {
        0 => format!("{verb} {loaded}\n"),
        there => format!("{verb} {loaded}, and left {there} that existed\n"),
    }
}
