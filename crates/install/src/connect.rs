//! `ebb connect`: sends a home's commands to an orchestrator on another machine.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use ebb_api::{Client, Credentials, Error};
use ebb_host::{Setup, files};

use super::Installation;

#[derive(Clone, Debug, clap::Args)]
pub struct ConnectOptions {
    /// The orchestrator, as https://HOST:PORT
    pub url: String,
    /// What `ebb token create` printed, or a copy of the file `token` in the orchestrator's home
    #[arg(long, value_name = "FILE")]
    pub token_file: PathBuf,
}

impl Installation {
    /// Saves nothing unless the orchestrator accepts the token. Returns its URL.
    pub fn connect(&self, options: &ConnectOptions) -> Result<String> {
        let root = self.home.root();
        if Setup::read(&self.home)?.is_some() {
            let message = format!(
                "{} has an orchestrator of its own, whose token would be replaced; choose another home with \
                 --home or EBB_HOME",
                root.display()
            );
            bail!(Error::refused(message));
        }
        let client = Client::for_url(&options.url, &options.token_file)?;
        // The file's may be from before a rotation.
        let ca_pem = ebb_host::block_on(async { Ok(client.authority().await?) })?;

        let (url, credentials) =
            (client.url()?, Credentials { ca_pem, ..Credentials::read(&options.token_file)? });
        files::create_private_dir(root)?;
        // In this order, a crash can't leave a token that `ebb up` would take for its own.
        ebb_files::replace(&self.home.remote_file(), url.as_bytes())
            // The lineage that it has seen may be a trial copy's.
            .and_then(|()| self.home.controller_list().write(&[]))
            .and_then(|()| self.home.controller_list().write(&client.known_controllers()))
            .and_then(|()| credentials.write(&self.home.token_file()))
            .with_context(|| format!("cannot write in {}", root.display()))?;
        Ok(url)
    }

    pub(super) fn ensure_local(&self) -> Result<()> {
        if let Ok(url) = std::fs::read_to_string(self.home.remote_file()) {
            let controllers = self.home.controller_list().read();
            let message = format!(
                "{} is connected to {}; run `ebb up` on the machine that is to be started, or choose another home \
                 with --home or EBB_HOME",
                self.home.root().display(),
                if controllers.is_empty() {
                    url.trim().into()
                } else {
                    ebb_api::ControllerList::format(&controllers)
                }
            );
            bail!(Error::refused(message));
        }
        Ok(())
    }
}
