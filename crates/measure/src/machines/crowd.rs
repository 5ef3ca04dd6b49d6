//! One worker's clients, each at an address of its own.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::process::{Child, Command};

use anyhow::{Context, Result, ensure};
use ebb_check::{Bench, Dialler, Workload};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use super::command::{Ebb, NAME};

#[derive(Serialize, Deserialize)]
pub struct Crowd {
    pub url: String,
    pub addresses: u32,
    /// All its clients share this one, if there is any.
    pub gateway: Option<LocalGateway>,
    /// Of each address.
    pub load: Workload,
}

/// How to run `ebb gateway` on a worker's machine.
#[derive(Clone, Serialize, Deserialize)]
pub struct LocalGateway {
    pub program: PathBuf,
    pub orchestrator: String,
    pub token: String,
}

/// It is stopped when this is dropped.
pub struct RunningGateway {
    pub address: SocketAddr,
    process: Child,
    _home: TempDir,
}

impl LocalGateway {
    /// With a new token.
    pub async fn of(ebb: &Ebb) -> Result<LocalGateway> {
        let home = ebb.home.clone().or_else(|| std::env::var_os("EBB_HOME").map(Into::into));
        let file = home.context("--local needs the route's home, or EBB_HOME")?.join("orchestrator/address");
        let address =
            std::fs::read_to_string(&file).with_context(|| format!("cannot read {}", file.display()))?;
        let name = format!("{NAME}-{:08x}", rand::random::<u32>());
        let line = format!("token create {name} --role gateway --cluster {NAME} --user default");
        Ok(LocalGateway {
            program: ebb.program.clone(),
            orchestrator: format!("https://{}", address.trim()),
            token: ebb.run(&line).await?,
        })
    }

    pub fn start(&self) -> Result<RunningGateway> {
        let (home, address) = (tempfile::tempdir()?, TcpListener::bind("127.0.0.1:0")?.local_addr()?);
        let token_file = home.path().join("gateway.token");
        std::fs::write(&token_file, &self.token)?;
        let mut command = Command::new(&self.program);
        command.args(["gateway", NAME, "--listen", &address.to_string(), "--connect", &self.orchestrator]);
        command.arg("--token-file").arg(token_file).env("EBB_HOME", home.path());
        Ok(RunningGateway {
            address,
            process: command.spawn().context("cannot run ebb gateway")?,
            _home: home,
        })
    }
}

impl Drop for RunningGateway {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

impl Crowd {
    /// `sources` is the first of the machine's addresses for clients, if it has several.
    pub fn connect(&self, sources: Option<Ipv4Addr>) -> Result<(Vec<Bench>, Option<RunningGateway>)> {
        let gateway =
            self.gateway.as_ref().filter(|_| self.addresses > 0).map(LocalGateway::start).transpose()?;
        let (mut dialler, sources) = (Dialler::plain(&self.url)?, sources.filter(|_| gateway.is_none()));
        match &gateway {
            Some(gateway) => dialler.endpoint.address = gateway.address,
            None => ensure!(
                self.addresses <= 1 || sources.is_some(),
                "{} addresses need --sources",
                self.addresses
            ),
        }
        let connect = |number: u32| {
            let source = sources.map(|first| Ipv4Addr::from_bits(first.to_bits() + number).into());
            let load = Workload { seed: self.load.seed + u64::from(number), ..self.load.clone() };
            Bench::connect_with(dialler.clone().with_source(source), load)
        };
        Ok(((0..self.addresses).map(connect).collect::<Result<_>>()?, gateway))
    }
}
