//! Metrics that other processes keep. Members are asked when somebody looks, and need no coordinators to
//! answer. The operator has no port, and a gateway may have no member beside it, so they report by themselves.

use std::{
    collections::BTreeMap,
    future::ready,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use ebb_api::{GatewayName, GatewayReport, OperatorMetrics};
use ebb_net::{Channel, Endpoint, FrameReader, OPERATOR, Stream, open_file_limit};
use ebb_protocol::{
    BootId, MemberId,
    metrics::GatewayMetrics,
    metrics::vitals::{ProcessUsage, Reading},
    traffic::ClientInfo,
};
use ebb_tls::Keyring;
use futures::{StreamExt, stream};
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

use crate::feed::Feed;

/// For each cluster, so that one whose members are silent holds up no other.
const ASKED_AT_ONCE: usize = 64;
const MEMBER_PATIENCE: Duration = Duration::from_secs(1);
/// Well inside Prometheus's default timeout of 10 s.
const CLUSTER_PATIENCE: Duration = Duration::from_secs(5);

/// A gateway that has been silent for this long has missed several reports.
const GATEWAY_SILENCE: Duration = Duration::from_secs(10);
const MOST_GATEWAYS: usize = 100_000;

/// Of the members that answered.
pub type Answers<T = Reading> = BTreeMap<MemberId, Answer<T>>;

pub struct Answer<T> {
    pub boot: BootId,
    pub at: Instant,
    pub value: T,
}

pub struct Collector {
    keyring: Keyring,
    feed: Arc<Feed>,
    /// One for each connection to a member, over all clusters and callers.
    descriptors: Semaphore,
    operator: Mutex<Option<(Instant, OperatorMetrics)>>,
    gateways: Mutex<BTreeMap<GatewayName, (Instant, GatewayReport)>>,
    /// By host. One stays while its gateway is silent, so that Prometheus sees it fail.
    metrics_addresses: Mutex<BTreeMap<String, std::net::SocketAddr>>,
    started: Instant,
}

impl Collector {
    pub fn new(feed: Arc<Feed>, keyring: Keyring) -> Self {
        let descriptors = Semaphore::new((open_file_limit() / 8).min(Semaphore::MAX_PERMITS));
        let (operator, gateways, metrics_addresses) = Default::default();
        Collector {
            feed,
            keyring,
            descriptors,
            operator,
            gateways,
            metrics_addresses,
            started: Instant::now(),
        }
    }

    pub async fn members(&self, cluster: &str) -> Answers {
        self.ask_members(cluster, Channel::Metrics, ebb_net::usage::receive_reading).await
    }

    /// Those at members' own ports.
    pub async fn clients_of_members(&self, cluster: &str) -> Vec<ClientInfo> {
        let listed = |stream| async { FrameReader::new(stream).next::<String>().await.ok() };
        let answers = self.ask_members(cluster, Channel::Clients, listed).await.into_values();
        answers.flat_map(|it| serde_json::from_str::<Vec<_>>(&it.value).unwrap_or_default()).collect()
    }

    async fn ask_members<T, Read: Future<Output = Option<T>>>(
        &self,
        cluster: &str,
        channel: Channel,
        read: fn(Stream) -> Read,
    ) -> Answers<T> {
        let Some((endpoint, running)) = self.running_members(cluster) else { return BTreeMap::new() };
        let ask = |(member, address)| {
            let endpoint = endpoint.clone();
            let exchange = async move {
                let (peer, stream) = endpoint.dial(member, address, channel).await.ok()?;
                let value = read(stream).await?;
                Some((member, Answer { boot: peer.boot, at: Instant::now(), value }))
            };
            async move {
                let _descriptor = self.descriptors.acquire().await;
                timeout(MEMBER_PATIENCE, exchange).await
            }
        };
        let answers = stream::iter(running).map(ask).buffer_unordered(ASKED_AT_ONCE);
        answers
            .take_until(sleep(CLUSTER_PATIENCE))
            .filter_map(|answer| ready(answer.ok().flatten()))
            .collect()
            .await
    }

    /// Those on silent hosts come last, so that they keep no others waiting.
    fn running_members(&self, cluster: &str) -> Option<(Endpoint, Vec<(MemberId, std::net::SocketAddr)>)> {
        let objects = &self.feed.read().objects;
        let (id, secret) = (objects.clusters.get(cluster)?.id, objects.secrets.get(cluster)?);
        let mut pods: Vec<_> = objects.pods_of(cluster).collect();
        pods.sort_by_key(|(_, pod)| !objects.hosts.get(&pod.host).is_some_and(|host| host.ready));
        let running = pods
            .into_iter()
            .filter_map(|(member, pod)| Some((member, pod.status.pid.and(pod.status.address)?)));
        Some((
            Endpoint::new(id, OPERATOR, BootId(rand::random()), &secret.peer_key, &self.keyring),
            running.collect(),
        ))
    }

    /// An operator that has lost the lease is not listened to.
    pub fn note_operator(&self, mut metrics: OperatorMetrics) {
        let objects = &self.feed.read().objects;
        if metrics.lease == objects.lease.number {
            let mut last = lock(&self.operator);
            if let Some((at, earlier)) = &*last {
                let place = |name: &str| Some(objects.clusters.get(name)?.spec.backup.as_ref()?.to.clone());
                crate::backups::carry_lags(earlier, at.elapsed(), &mut metrics, place);
            }
            *last = Some((Instant::now(), metrics));
        }
    }

    pub fn metrics_addresses(&self) -> BTreeMap<String, std::net::SocketAddr> {
        lock(&self.metrics_addresses).clone()
    }

    pub fn note_gateway(&self, report: GatewayReport) {
        if let (GatewayName::Host(host), Some(address)) = (&report.from, report.metrics_address) {
            lock(&self.metrics_addresses).insert(host.clone(), address);
        }
        lock(&self.gateways).insert(report.from.clone(), (Instant::now(), report));
    }

    /// Gateways on applications' machines name themselves, so there could be any number.
    pub fn has_room_for(&self, gateway: &GatewayName) -> bool {
        let mut gateways = lock(&self.gateways);
        if gateways.len() >= MOST_GATEWAYS {
            gateways.retain(|_, (at, _)| at.elapsed() < GATEWAY_SILENCE);
        }
        gateways.len() < MOST_GATEWAYS || gateways.contains_key(gateway)
    }

    /// Those that serve the cluster, and are not silent.
    pub fn gateways(&self, cluster: &str) -> Vec<(GatewayName, GatewayMetrics)> {
        let mut gateways = lock(&self.gateways);
        gateways.retain(|_, (at, _)| at.elapsed() < GATEWAY_SILENCE);
        gateways
            .iter()
            .filter_map(|(name, (_, it))| Some((name.clone(), *it.clusters.get(cluster)?)))
            .collect()
    }

    /// The version of the cluster's users at each gateway that has reported lately.
    pub fn users_versions(&self, cluster: &str) -> Vec<(GatewayName, u64)> {
        let gateways = lock(&self.gateways);
        let heard = gateways.iter().filter(|(_, (at, _))| at.elapsed() < GATEWAY_SILENCE);
        heard.filter_map(|(name, (_, it))| Some((name.clone(), *it.users.get(cluster)?))).collect()
    }

    pub fn certificate_warning(&self, cluster: &str) -> Option<String> {
        let gateways = lock(&self.gateways);
        let serving = gateways
            .values()
            .filter(|(at, it)| at.elapsed() < GATEWAY_SILENCE && it.clusters.contains_key(cluster));
        let (names, problems): (Vec<_>, Vec<_>) =
            serving.filter_map(|(_, it)| Some((&it.from, it.certificate_problem.as_ref()?))).unzip();
        let (problem, names) = (problems.first()?, ebb_api::words::list(names));
        Some(format!(
            "clients.pem can't be used or copied at {names}: {problem}; the last good one stays in use"
        ))
    }

    /// Some gateways that run may not have reported yet.
    pub fn is_new(&self) -> bool {
        self.started.elapsed() < GATEWAY_SILENCE
    }

    /// Whether each endpoint that has reported lately has the cluster's port open, or can't. One that has yet to try is left out.
    pub fn endpoints(&self, cluster: &str) -> BTreeMap<std::net::IpAddr, bool> {
        let gateways = lock(&self.gateways);
        let heard = gateways.iter().filter(|(_, (at, _))| at.elapsed() < GATEWAY_SILENCE);
        BTreeMap::from_iter(heard.filter_map(|(name, (_, report))| {
            let (GatewayName::Endpoint(ip), serves) = (name, report.clusters.contains_key(cluster)) else {
                return None;
            };
            (serves || report.closed.contains(cluster)).then_some((*ip, serves))
        }))
    }

    /// False while it is too early to tell.
    pub fn is_silent(&self, gateway: &GatewayName) -> bool {
        !self.is_new()
            && lock(&self.gateways).get(gateway).is_none_or(|(at, _)| at.elapsed() >= GATEWAY_SILENCE)
    }

    pub fn gateway_processes(&self) -> Vec<(GatewayName, ProcessUsage)> {
        let gateways = lock(&self.gateways);
        let heard = gateways.iter().filter(|(_, (at, _))| at.elapsed() < GATEWAY_SILENCE);
        heard.filter_map(|(name, (_, it))| Some((name.clone(), it.process.clone()?))).collect()
    }

    /// `None` while it is too early to tell.
    pub fn endpoint_is_up(&self, address: std::net::SocketAddr) -> Option<bool> {
        let heard_at = lock(&self.gateways).get(&GatewayName::Endpoint(address.ip())).map(|(at, _)| *at);
        let is_up = heard_at.is_some_and(|at| at.elapsed() < GATEWAY_SILENCE);
        (is_up || !self.is_new()).then_some(is_up)
    }

    pub fn operator_on(&self, cluster: &str) -> Option<(Duration, ebb_api::Passes)> {
        let report = lock(&self.operator);
        report.as_ref().and_then(|(at, metrics)| Some((at.elapsed(), metrics.clusters.get(cluster)?.clone())))
    }

    /// The last report, and its age.
    pub fn operator(&self) -> Option<(Duration, OperatorMetrics)> {
        lock(&self.operator).clone().map(|(at, metrics)| (at.elapsed(), metrics))
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}
