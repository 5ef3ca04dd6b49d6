//! Turns an error into its message and exit code.

use std::process::ExitCode;

use crate::{output, wait};

pub fn report(error: &anyhow::Error) -> ExitCode {
    if error.is::<output::ReaderLeft>() {
        return ExitCode::SUCCESS;
    }
    let code = match error.downcast_ref::<ebb_api::Error>() {
        Some(error) => error.exit_code(),
        None if error.is::<wait::TimedOut>() => 4,
        None => 1,
    };
    output::note(&format!("{}: {error:#}", if code == 3 { "refused" } else { "error" }));
    ExitCode::from(code)
}
