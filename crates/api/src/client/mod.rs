//! The async client of the orchestrator. It finds the leading controller, and waits through an election. If no
//! controller can be reached, that is an error at once. A request that may have taken effect is never sent again.

mod access;
mod clock;
mod exchange;
mod identity;
mod leader;
mod link;
mod login;
mod programs;
mod transport;
mod watch;

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    path::{Path, PathBuf},
    time::Duration,
};

use ebb_protocol::ClusterId;
use ebb_protocol::traffic::{Findings, Grouping, Inquiry};
pub use link::Link;
use link::Location;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use transport::{Repeat, Transport};
pub use watch::{Touched, Watch};

pub use self::login::Login;
use crate::*;

const TIMEOUT: Duration = LONG_POLL.saturating_mul(2);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(90);

/// Cheap to clone; clones share their connections.
#[derive(Clone)]
pub struct Client {
    transport: Transport,
    clock: clock::Clock,
}

/// Unwraps the one kind of reply that a request gets.
macro_rules! expect {
    ($variant:path, $reply:expr) => {
        match $reply {
            $variant(value) => Ok(value),
            _ => Err(Error::failed(
                "the orchestrator gave the wrong kind of reply; is it the same version of ebb?",
            )),
        }
    };
}

impl Client {
    /// A client of this home's orchestrator. It connects on first use.
    pub fn for_home(home: &Home) -> Result<Client> {
        if let Ok(url) = std::fs::read_to_string(home.remote_file()) {
            let login = Login::Token(Credentials::read(&home.token_file())?);
            return Client::for_url_with(url.trim(), login, Some(home.controller_list()));
        }
        let root = home.root().display();
        if home.hosts_dir().exists() && !home.orchestrator_dir().exists() {
            let message = format!("{root} has only hosts; run `ebb connect` to give commands from here");
            return Err(Error::new(ErrorKind::Unreachable, message));
        }
        if !home.token_file().try_exists().unwrap_or(true) {
            let message = format!(
                "nothing is set up in {root}; run `ebb up`, or `ebb connect` to use one on another machine"
            );
            return Err(Error::new(ErrorKind::Unreachable, message));
        }
        Client::for_home_with(home, Login::of_home(home)?)
    }

    /// For a home that has an orchestrator of its own. While that is stopped, a trial copy may answer at its address. So
    /// this client saves nothing that it hears of the controllers, which the home's own would believe.
    pub fn for_home_with(home: &Home, login: Login) -> Result<Client> {
        Client::in_home(home, login, home.controller_list().read_only())
    }

    /// For a process that starts and stops with such a home. It keeps the home's list of controllers up to date.
    pub fn for_daemon(home: &Home, login: Login) -> Result<Client> {
        Client::in_home(home, login, home.controller_list())
    }

    fn in_home(home: &Home, login: Login, list: ControllerList) -> Result<Client> {
        let given = vec![Location::File(home.address_file())];
        Ok(Client { transport: Transport::new(given, login, Some(list))?, clock: Default::default() })
    }

    /// The time by the orchestrator's clock, once a watch has shown it. Every time in an object is by that clock, so
    /// that no two machines' clocks are ever compared.
    pub fn now(&self) -> jiff::Timestamp {
        self.clock.now().unwrap_or_else(jiff::Timestamp::now)
    }

    /// The time by which tokens and old passwords end, once the orchestrator has shown it.
    pub fn credential_time(&self) -> Option<jiff::Timestamp> {
        self.clock.for_credentials()
    }

    /// The same client with another login. Both show the same time.
    pub fn with_login(&self, login: Login) -> Result<Client> {
        Ok(Client { transport: self.transport.with_login(login)?, clock: self.clock.clone() })
    }

    /// A client of the orchestrator at `https://HOST:PORT`, or just `HOST:PORT`, or at several with commas between.
    pub fn for_url(url: &str, token_file: &Path) -> Result<Client> {
        Client::for_url_with(url, Login::Token(Credentials::read(token_file)?), None)
    }

    /// It also tries the controllers in `list`, and keeps that up to date.
    pub fn for_url_with(urls: &str, login: Login, list: Option<ControllerList>) -> Result<Client> {
        let locate = |url: &str| {
            let address = url.trim().trim_start_matches("https://").trim_end_matches('/');
            let has_port = address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
            (has_port && !address.contains('/')).then(|| Location::HostAndPort(address.into())).ok_or_else(
                || Error::invalid(format!("{url:?} is not an orchestrator's URL; write https://HOST:PORT")),
            )
        };
        let given = urls.split(',').map(locate).collect::<Result<_>>()?;
        Ok(Client { transport: Transport::new(given, login, list)?, clock: Default::default() })
    }

    /// `https://HOST:PORT`, of the first controller that the client was given.
    pub fn url(&self) -> Result<String> {
        url_of(&self.transport.finder.given[0])
    }

    /// Those that it was given, then those of the other controllers that it knows.
    pub fn urls(&self) -> Result<Vec<String>> {
        let mut urls: Vec<_> = self.transport.finder.given.iter().map(url_of).collect::<Result<_>>()?;
        let learnt = self.known_controllers().into_iter().map(|address| format!("https://{address}"));
        urls.extend(Vec::from_iter(learnt.filter(|url| !urls.contains(url))));
        Ok(urls)
    }

    /// Empty unless the orchestrator is known to be replicated.
    pub fn known_controllers(&self) -> Vec<SocketAddr> {
        self.transport.finder.controllers()
    }

    /// Joins a connection to the leader's port, until either end closes it or another controller leads.
    pub async fn splice_to_leader(&self, caller: &mut TcpStream) -> Result<()> {
        self.ping().await?;
        let leader = self.transport.finder.leader().await?;
        let splice = async {
            let mut stream = TcpStream::connect(leader.link.location.host_and_port()?).await?;
            caller.set_nodelay(true).and_then(|()| stream.set_nodelay(true))?;
            tokio::io::copy_bidirectional(caller, &mut stream).await
        };
        tokio::select! {
            // Either end sees its connection break, and says so itself.
            _ = splice => Ok(()),
            () = self.transport.finder.until_replaced(&leader) => Ok(()),
        }
    }

    pub async fn request(&self, request: Request) -> Result<Reply> {
        let is_dry_run = matches!(request, Request::User { dry_run: true, .. });
        let repeat = if is_dry_run { Repeat::Harmless } else { Repeat::Never };
        self.transport.post(REQUEST_PATH, &request, TIMEOUT, repeat).await
    }

    async fn query<T: DeserializeOwned>(&self, query: Query) -> Result<T> {
        let (limit, repeat) = match query {
            Query::Recover { .. } => (RECOVERY_TIMEOUT, Repeat::Never),
            _ => (TIMEOUT, Repeat::Harmless),
        };
        self.transport.post(QUERY_PATH, &query, limit, repeat).await
    }

    pub fn watch(&self, filter: Filter) -> Watch {
        Watch::new(self.clone(), filter)
    }

    /// One copy of every object.
    pub async fn objects(&self) -> Result<Objects> {
        let mut watch = self.watch(Filter::All);
        watch.refresh().await?;
        Ok(watch.objects().clone())
    }

    /// The orchestrator's pid.
    pub async fn ping(&self) -> Result<u32> {
        self.query(Query::Ping).await
    }
}

/// For people.
impl Client {
    pub async fn command(&self, command: Command, dry_run: bool) -> Result<Outcome> {
        expect!(Reply::Outcome, self.request(Request::User { by: String::new(), dry_run, command }).await?)
    }

    /// Without forgotten ones.
    pub async fn hosts(&self) -> Result<Vec<HostRow>> {
        self.query(Query::Hosts).await
    }

    pub async fn pods(&self) -> Result<Vec<PodRow>> {
        self.query(Query::Pods).await
    }

    pub async fn volumes(&self) -> Result<Vec<VolumeRow>> {
        self.query(Query::Volumes).await
    }

    /// Without deleted ones.
    pub async fn clusters(&self) -> Result<Vec<ClusterRow>> {
        self.query(Query::Clusters).await
    }

    /// Oldest first, with the last few that have ended.
    pub async fn rollouts(&self) -> Result<Vec<RolloutRow>> {
        self.query(Query::Rollouts).await
    }

    /// The names of the selected clusters.
    pub async fn select(&self, clusters: Selection) -> Result<Vec<String>> {
        self.query(Query::Select(clusters)).await
    }

    /// Computed now, from the objects and a fresh observation. Succeeds while the database is down.
    pub async fn status(&self, cluster: &str) -> Result<Status> {
        self.query(Query::Status { cluster: cluster.into() }).await
    }

    /// The status once the operator has recorded progress since `last`, or once `patience` has passed.
    pub async fn next_status(&self, last: &Status, patience: Duration) -> Result<Status> {
        self.query(Query::NextStatus { cluster: last.name.clone(), after: last.version, patience }).await
    }

    /// The status of every cluster.
    pub async fn fleet(&self) -> Result<Vec<Status>> {
        self.query(Query::Fleet).await
    }

    /// Fails while the database is down.
    pub async fn compare(&self, cluster: &str) -> Result<i64> {
        self.query(Query::Compare { cluster: cluster.into() }).await
    }

    pub async fn shards(&self, cluster: &str) -> Result<Vec<ShardRow>> {
        self.query(Query::Shards { cluster: cluster.into() }).await
    }

    /// Every record, oldest first.
    pub async fn ledger(&self, cluster: &str) -> Result<Vec<Record>> {
        self.query(Query::Ledger { cluster: cluster.into() }).await
    }

    /// Those of these clusters that a person has destroyed. One that a lost store merely doesn't list isn't among them.
    pub async fn destroyed(&self, clusters: BTreeSet<ClusterId>) -> Result<BTreeSet<ClusterId>> {
        self.query(Query::Destroyed(clusters)).await
    }

    /// Oldest first.
    pub async fn history(&self, cluster: Option<String>) -> Result<Vec<crate::ChangeRow>> {
        self.query(Query::History { cluster }).await
    }

    pub async fn plan(&self, clusters: Selection) -> Result<Vec<crate::Advice>> {
        self.query(Query::Plan(clusters)).await
    }

    /// Events with a sequence number above `after`, oldest first.
    pub async fn events(&self, cluster: Option<&str>, after: u64) -> Result<Vec<Event>> {
        self.query(Query::Events { cluster: cluster.map(Into::into), after }).await
    }

    /// `redis://:PASSWORD@HOST:PORT`. Waits a few seconds for a new cluster's front to start.
    pub async fn endpoint(&self, cluster: &str) -> Result<String> {
        self.query(Query::Endpoint { cluster: cluster.into() }).await
    }

    pub async fn begin_export(&self, cluster: &str, pattern: Option<String>) -> Result<u64> {
        self.query(Query::Export { cluster: cluster.into(), pattern }).await
    }

    /// A backup's rows, in base64. `None` after the last.
    pub async fn export_page(&self, cluster: &str, id: u64, page: u64) -> Result<Option<String>> {
        self.query(Query::ExportPage { cluster: cluster.into(), id, page }).await
    }

    /// Lists the shards that too few disks survive for, and unless `dry_run` goes on from their best copies.
    /// While it waits out a lease, `progress` is told each second how many are left.
    pub async fn recover(
        &self,
        cluster: &str,
        request: RecoveryRequest,
        mut progress: impl FnMut(u64),
    ) -> Result<Recovery> {
        let mut done = Vec::new();
        loop {
            let query = Query::Recover { cluster: cluster.into(), request: request.clone() };
            let but = |error: Error| {
                Error::new(error.kind, [&done[..], &[error.to_string()]].concat().join(". But "))
            };
            let mut recovery: Recovery = self.query(query).await.map_err(but)?;
            done.append(&mut recovery.messages);
            let Some(seconds) = recovery.lease_seconds_left else {
                return Ok(Recovery { messages: done, ..recovery });
            };
            for left in (1..=seconds).rev() {
                progress(left);
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        }
    }

    /// A piece of a pod's log, from whichever host it is on. To follow, ask again from `next`.
    pub async fn log(&self, pod: &str, from: LogPosition) -> Result<LogChunk> {
        self.query(Query::Log { pod: pod.into(), from }).await
    }

    /// The URL of the read-only web page, with the key that opens it.
    pub async fn ui_link(&self) -> Result<String> {
        let link: String = self.query(Query::UiLink).await?;
        // A browser is served only by a controller on its own machine, which may not be the leader.
        let is_here = matches!(*self.transport.finder.given[0].location, Location::File(_));
        Ok(match link.rsplit_once('/') {
            Some((_, key)) if is_here => format!("{}/{key}", self.url()?.replacen("https", "http", 1)),
            _ => link,
        })
    }
}

/// For those who start and replace controllers.
impl Client {
    async fn call<T: DeserializeOwned>(&self, call: ControllerCall) -> Result<T> {
        self.transport.post(CONTROLLER_PATH, &call, TIMEOUT, Repeat::Harmless).await
    }

    pub async fn controllers(&self) -> Result<Vec<ControllerRow>> {
        self.call(ControllerCall::List).await
    }

    pub async fn shared_identity(&self) -> Result<SharedIdentity> {
        self.call(ControllerCall::Identity).await
    }

    pub async fn add_controller(&self, place: ControllerPlace) -> Result<()> {
        self.call(ControllerCall::Add(place)).await
    }

    pub async fn forget_controller(&self, name: &str) -> Result<()> {
        self.call(ControllerCall::Forget(name.into())).await
    }

    /// The state of the log of the controller at [`url`](Self::url).
    pub async fn controller_log(&self) -> Result<ControllerLog> {
        self.transport.post_here(CONTROLLER_PATH, &ControllerCall::Inspect, TIMEOUT).await
    }

    /// Has the controller at [`url`](Self::url) go on alone, in a lineage above `highest`.
    pub async fn recover_controllers(&self, highest: ebb_protocol::Lineage) -> Result<()> {
        self.transport.post_here(CONTROLLER_PATH, &ControllerCall::Recover { highest }, TIMEOUT).await
    }
}

/// For agents and the front process.
impl Client {
    /// Until an agent has joined the running orchestrator, its reports and its host's watch fail with
    /// [`ErrorKind::NotJoined`]. So it never acts on a store that hasn't heard of its volumes.
    pub async fn join(&self, join: Join) -> Result<Reply> {
        self.request(Request::Join(join)).await
    }

    pub async fn report(&self, report: Report) -> Result<()> {
        self.request(Request::Report(report)).await.map(drop)
    }

    pub async fn set_endpoint(&self, cluster: &Cluster, address: SocketAddr) -> Result<()> {
        let (cluster, replaces) = (cluster.name().into(), cluster.endpoint);
        self.request(Request::SetEndpoint { cluster, address, replaces }).await.map(drop)
    }

    /// Answers requests for this host's logs for ever. `log_file` gives the file of a pod, by name.
    pub async fn serve_logs(&self, host: &str, log_file: impl Fn(&str) -> PathBuf) {
        loop {
            let requests = self.query::<Vec<LogRequest>>(Query::LogRequests { host: host.into() }).await;
            let Ok(requests) = requests else {
                tokio::time::sleep(Duration::from_millis(500)).await;
                continue;
            };
            for LogRequest { id, pod, from } in requests {
                let chunk = LogChunk::read(&log_file(&pod), from).map_err(|error| error.to_string());
                // Whoever asked times out if this is lost.
                let _ = self.query::<()>(Query::LogAnswer { id, chunk }).await;
            }
        }
    }
}

/// For the operator. Once a newer one holds the lease, these fail with [`ErrorKind::Fenced`].
impl Client {
    pub async fn acquire_lease(&self, pod: Option<Uid>, floor: u64) -> Result<OperatorLease> {
        expect!(Reply::Lease, self.request(Request::AcquireLease { pod, floor }).await?)
    }

    pub async fn raise_lease(&self, lease: u64, floor: u64) -> Result<OperatorLease> {
        expect!(Reply::Lease, self.request(Request::RaiseLease { lease, floor }).await?)
    }

    /// Returns the store's version afterwards: a watch whose objects have reached it shows the writes.
    pub async fn operate(&self, batch: Batch) -> Result<u64> {
        expect!(Reply::Version, self.request(Request::Operate(batch)).await?)
    }

    /// Ignored, without an error, once a newer operator holds the lease.
    pub async fn endpoint_ips(&self) -> Result<Vec<std::net::IpAddr>> {
        self.query(Query::EndpointIps).await
    }

    pub async fn report_metrics(&self, metrics: OperatorMetrics) -> Result<()> {
        self.query(Query::Metrics(metrics)).await
    }

    /// Returns the inquiries that await the gateway, each after its id and its cluster.
    pub async fn report_gateway(&self, report: crate::GatewayReport) -> Result<Vec<(u64, String, Inquiry)>> {
        self.query(Query::GatewayMetrics(report)).await
    }

    pub async fn call_as_local_gateway(&self, call: LocalGatewayCall) -> Result<LocalGatewayAnswer> {
        let answer: LocalGatewayAnswer = self.query(Query::LocalGateway(call.into())).await?;
        self.clock.set(answer.now, answer.credential_clock);
        Ok(answer)
    }

    pub async fn report_findings(&self, id: u64, findings: Findings) -> Result<()> {
        self.query(Query::Findings { id, findings }).await
    }

    pub async fn top(&self, cluster: &str, by: Grouping) -> Result<Gathered<TopRow>> {
        self.query(Query::Top { cluster: cluster.into(), by }).await
    }

    pub async fn clients(&self, cluster: &str) -> Result<Gathered<ClientRow>> {
        self.query(Query::Clients { cluster: cluster.into() }).await
    }

    pub async fn kill_client(&self, cluster: &str, id: &str) -> Result<ClientRow> {
        self.query(Query::KillClient { cluster: cluster.into(), id: id.into() }).await
    }

    pub async fn slowlog(&self, cluster: &str, since: Option<Duration>) -> Result<Gathered<SlowRow>> {
        self.query(Query::Slowlog { cluster: cluster.into(), since }).await
    }

    pub async fn viewers(&self) -> Result<Vec<crate::Viewer>> {
        self.query(Query::Viewers).await
    }

    pub async fn diagnose(&self, cluster: &str, names_tags: bool) -> Result<crate::Diagnosis> {
        self.query(Query::Diagnose { cluster: cluster.into(), names_tags }).await
    }
}

fn url_of(link: &Link) -> Result<String> {
    let never_started = |error| {
        let advice = "run `ebb up`, or `ebb connect` if it is on another machine";
        Error::new(ErrorKind::Unreachable, format!("the orchestrator has no address ({error}); {advice}"))
    };
    Ok(format!("https://{}", link.location.host_and_port().map_err(never_started)?))
}
