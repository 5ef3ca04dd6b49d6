//! The driver's connections to its workers.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ebb::output::note;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use super::messages::{Greeting, Reply, Request, VERSION};

/// Workers dial every second, so after this long without a new one all have.
const QUIET: Duration = Duration::from_secs(3);

pub struct Workers {
    clients: Vec<Worker>,
    hosts: BTreeMap<String, Worker>,
}

pub struct Worker(BufReader<TcpStream>);

impl Workers {
    pub async fn gather(address: SocketAddr, clients: u32) -> Result<Workers> {
        let listener =
            TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
        note(&format!("Waiting for {clients} workers that send load"));
        let mut workers = Workers { clients: Vec::new(), hosts: BTreeMap::new() };
        loop {
            let Ok(accepted) = timeout(QUIET, listener.accept()).await else {
                if workers.clients.len() < clients as usize {
                    continue;
                }
                workers.clients.truncate(clients as usize);
                return Ok(workers);
            };
            let stream = accepted?.0;
            stream.set_nodelay(true)?;
            let mut worker = Worker(BufReader::new(stream));
            let Greeting { version, host } = serde_json::from_str(&worker.line().await?)?;
            ensure!(version == VERSION, "a worker is of another version");
            match host {
                Some(host) => drop(workers.hosts.insert(host, worker)),
                None => workers.clients.push(worker),
            }
        }
    }

    /// For a request that has no reply.
    pub async fn tell_clients(&mut self, request: Request) -> Result<()> {
        for client in &mut self.clients {
            client.send(&request).await?;
        }
        Ok(())
    }

    /// `request` is given each client's number.
    pub async fn ask_clients(&mut self, request: impl Fn(u64) -> Request) -> Result<Vec<Reply>> {
        let asks = (0..).zip(&mut self.clients).map(|(number, client)| client.ask(request(number)));
        futures::future::try_join_all(asks).await
    }

    pub fn client_addresses(&self) -> Result<Vec<IpAddr>> {
        self.clients.iter().map(|client| Ok(client.0.get_ref().peer_addr()?.ip())).collect()
    }

    pub fn host_names(&self) -> Vec<String> {
        self.hosts.keys().cloned().collect()
    }

    /// `request` is given each host's number. The replies come in the order of the names.
    pub async fn ask_hosts(
        &mut self,
        names: &[String],
        request: impl Fn(usize) -> Request,
    ) -> Result<Vec<Reply>> {
        if let Some(name) = names.iter().find(|name| !self.hosts.contains_key(*name)) {
            bail!("no worker runs with --host {name}");
        }
        let chosen = self.hosts.iter_mut().filter(|(name, _)| names.contains(name));
        let asks = chosen.enumerate().map(|(number, (_, host))| host.ask(request(number)));
        futures::future::try_join_all(asks).await
    }
}

impl Worker {
    async fn send(&mut self, request: &Request) -> Result<()> {
        Ok(self.0.write_all((serde_json::to_string(request)? + "\n").as_bytes()).await?)
    }

    async fn ask(&mut self, request: Request) -> Result<Reply> {
        self.send(&request).await?;
        let reply: Result<Reply, String> = serde_json::from_str(&self.line().await?)?;
        reply.or_else(|error| bail!("the worker at {} failed: {error}", self.0.get_ref().peer_addr()?))
    }

    async fn line(&mut self) -> Result<String> {
        let mut line = String::new();
        ensure!(self.0.read_line(&mut line).await? > 0, "a worker has gone");
        Ok(line)
    }
}
