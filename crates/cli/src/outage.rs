//! Lets a long-running command outlast a restart of the orchestrator, and says so once.

use anyhow::Result;
use ebb_api::ErrorKind;

use crate::output;

#[derive(Default)]
pub struct Outage {
    reported: bool,
}

impl Outage {
    pub fn ride_out<T>(&mut self, answer: ebb_api::Result<T>) -> Result<Option<T>> {
        match answer {
            Err(error) if error.kind == ErrorKind::Unreachable => {
                if !std::mem::replace(&mut self.reported, true) {
                    output::note(&format!("still trying: {error}"));
                }
                Ok(None)
            }
            answer => {
                self.reported = false;
                Ok(Some(answer?))
            }
        }
    }
}
