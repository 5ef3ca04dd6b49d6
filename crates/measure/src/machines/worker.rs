//! A worker sends its share of the load, or on a storage host takes part in the plain copy.

use std::io::{BufRead, BufReader, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use ebb::output::note;
use ebb_check::{Bench, Dialler};

use super::crowd::{LocalGateway, RunningGateway};
use super::messages::{Greeting, Reply, Request, Results, VERSION};
use super::plain_copy::{self, Source};
use super::reading::Reading;

#[derive(Args)]
pub struct Options {
    /// The driver's --listen. The worker serves one run after another, until it is stopped
    #[arg(long, value_name = "IP:PORT")]
    driver: SocketAddr,
    /// Send no load, but gauge this host, and take its part in the plain copy
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
    /// The first of this machine's consecutive addresses that load may come from [default: only its usual one]
    #[arg(long, value_name = "IP")]
    sources: Option<Ipv4Addr>,
    /// A folder on the host's data disk
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    /// The port that the plain copy is sent from [default: any]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    port: u16,
}

/// What a worker keeps during one run.
struct Run<'a> {
    options: &'a Options,
    own_address: SocketAddr,
    bulk: Vec<Bench>,
    /// One for each address.
    load: Vec<Bench>,
    gateway: Option<RunningGateway>,
    source: Option<Source>,
}

pub fn run(options: &Options) -> ! {
    let _ = rlimit::increase_nofile_limit(u64::MAX);
    loop {
        if let Ok(stream) = TcpStream::connect(options.driver)
            && let Err(error) = serve(options, &stream)
        {
            note(&format!("the run ended: {error:#}"));
        }
        std::thread::sleep(Duration::from_secs(1));
    }
}

fn serve(options: &Options, mut stream: &TcpStream) -> Result<()> {
    let own_address = SocketAddr::new(stream.local_addr()?.ip(), options.port);
    let mut run =
        Run { options, own_address, bulk: Vec::new(), load: Vec::new(), gateway: None, source: None };
    writeln!(
        stream,
        "{}",
        serde_json::to_string(&Greeting { version: VERSION, host: options.host.clone() })?
    )?;
    for line in BufReader::new(stream).lines() {
        if let Some(reply) = run.obey(serde_json::from_str(&line?)?).transpose() {
            writeln!(stream, "{}", serde_json::to_string(&reply.map_err(|error| format!("{error:#}")))?)?;
        }
    }
    Ok(())
}

impl Run<'_> {
    fn obey(&mut self, request: Request) -> Result<Option<Reply>> {
        Ok(match request {
            Request::Preload { url, gateway, bulk, load } => {
                self.gateway = gateway.as_ref().map(LocalGateway::start).transpose()?;
                let mut dialler = Dialler::plain(&url)?;
                if let Some(gateway) = &self.gateway {
                    dialler.endpoint.address = gateway.address;
                }
                let preloaded = |workload| {
                    let bench = Bench::connect_with(dialler.clone(), workload)?;
                    bench.preload().map(|()| bench)
                };
                self.bulk = bulk.into_iter().map(preloaded).collect::<Result<_>>()?;
                self.load = vec![preloaded(*load)?];
                Some(Reply::Loaded)
            }
            Request::Connect(crowd) => {
                (self.load, self.gateway) = crowd.connect(self.options.sources)?;
                Some(Reply::Loaded)
            }
            Request::Gauge => Some(Reply::Gauged(Reading::take(self.options.driver.ip())?)),
            Request::Start(phase) => {
                self.load.iter().for_each(|load| load.start(&phase));
                None
            }
            Request::Phase(name) => {
                self.load.iter().for_each(|load| load.begin_phase(&name));
                None
            }
            Request::Finish => {
                self.load.iter().for_each(Bench::stop_sending);
                let mut results = |load: Bench| {
                    Ok(Results {
                        load: load.finish()?,
                        distributions: load.distributions(),
                        bulk: self.bulk.drain(..).map(|bulk| bulk.finish()).collect::<Result<_>>()?,
                    })
                };
                let results = self.load.drain(..).map(&mut results).collect::<Result<_>>()?;
                self.gateway = None;
                Some(Reply::Finished(results))
            }
            Request::Offer { pieces } => {
                let source = self.source.insert(Source::start(&self.options.dir, self.own_address, pieces)?);
                Some(Reply::Offering(source.address))
            }
            Request::Fetch { from } => {
                Some(Reply::Fetched { seconds: plain_copy::fetch(&self.options.dir, &from)? })
            }
        })
    }
}
