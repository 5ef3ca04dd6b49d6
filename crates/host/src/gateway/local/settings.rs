//! What `ebb gateway` is started with.

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use ebb_api::{Error, Home, validate_name};
use ebb_tls::SUPPLIED;
use rustix::net::listen;

pub struct Settings {
    pub home: Home,
    pub cluster: String,
    pub listen: SocketAddr,
    /// The orchestrator's, unless it is the home's.
    pub url: Option<String>,
    pub token_file: PathBuf,
    pub threads: usize,
}

impl Settings {
    pub(super) fn check(&self) -> Result<()> {
        validate_name("cluster", &self.cluster)?;
        let (ip, file) = (self.listen.ip(), self.home.root().join(SUPPLIED));
        ebb_tls::keep_supplied(self.home.root()).with_context(|| format!("cannot use {}", file.display()))?;
        self.need_tls_if(!ip.is_loopback(), &format!("{ip} is not a loopback address"))?;
        if ip.is_unspecified() {
            bail!(Error::invalid(format!(
                "clients' maps name the gateway's address, so --listen needs one, and not {ip}"
            )));
        }
        Ok(())
    }

    pub(super) fn need_tls_if(&self, is_needed: bool, why: &str) -> Result<()> {
        let file = self.home.root().join(SUPPLIED);
        if is_needed && !file.exists() {
            let advice =
                format!("put a certificate for {} and its key in {}", self.listen.ip(), file.display());
            bail!(Error::refused(format!("{why}, so clients must use TLS; {advice}")));
        }
        Ok(())
    }

    pub(super) fn bind(&self) -> Result<TcpListener> {
        let listener = match TcpListener::bind(self.listen) {
            Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {
                bail!("another program listens on {}; stop it, or choose another --listen", self.listen)
            }
            bound => bound.with_context(|| format!("cannot listen on {}", self.listen))?,
        };
        // The longest queue that the system allows, for a pool that connects all at once.
        listen(&listener, i32::MAX)?;
        Ok(listener)
    }

    pub(super) fn folder(&self) -> PathBuf {
        self.home.root().join("gateways").join(format!("{}-{}", self.cluster, self.listen))
    }
}
