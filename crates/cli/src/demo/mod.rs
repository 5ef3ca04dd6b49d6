//! `ebb demo`: the main job from start to end. Its JSON is the benchmark that versions are compared by, so
//! flags and fields are only ever added.

mod checks;
mod costs;
mod evidence;
mod options;
pub mod plot;
mod report;
mod steps;
mod story;

use anyhow::{Context, Result, ensure};

pub use self::checks::left_on_proof;
pub use self::evidence::NAME;
pub use self::options::Options;
pub use self::report::Report;
pub use self::story::tell;
use crate::lab::{Lab, until_interrupted};
use crate::output::Format;

pub async fn run(options: Options, format: Format) -> Result<()> {
    options.validate()?;
    let parent = options.dir.clone().unwrap_or_else(std::env::temp_dir);
    let start = || Lab::start(&std::env::current_exe()?, &parent, options.keep);
    let report = until_interrupted(async { tell(&start()?, &options).await }).await?;
    let printed = format.print(&report, report::text);
    if let Some(file) = &options.plot {
        std::fs::write(file, plot::svg(&report)?)
            .with_context(|| format!("cannot write {}", file.display()))?;
    }
    ensure!(report.passed, "{}", report.failures());
    printed
}
