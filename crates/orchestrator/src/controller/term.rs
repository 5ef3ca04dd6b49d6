//! What a controller runs for as long as it leads. Each term has a core of its own, restored from what is stored, so
//! nothing that one term kept in memory, such as a ticket, counts in another.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Result, anyhow};
use ebb_api::Request;
use tokio::sync::watch;

use super::{Controller, Standing};
use crate::{
    Core, Entry,
    feed::Feed,
    replica::{Rows, entries_of},
    service::Service,
    writer::{Clock, Save, Writer},
};

const ENDPOINT_CHECKS: Duration = Duration::from_millis(250);

pub struct Term {
    /// `None` for a lone controller.
    pub(super) number: Option<u64>,
    pub service: Arc<Service>,
    has_ended: watch::Sender<bool>,
}

impl Term {
    /// The future does the leader's own work, and returns only if something could not be saved.
    pub(super) fn begin(
        controller: &Arc<Controller>,
        number: Option<u64>,
        rows: &Rows,
        is_failover: bool,
        save: Save,
    ) -> Result<(Arc<Term>, impl Future<Output = anyhow::Error> + use<>)> {
        let (saved, settings) = (entries_of(rows)?, controller.settings.clone());
        let (clock, boot) = (Clock::start(controller.clock.clone()), rand::random_range(1..u64::MAX));
        let history = saved.iter().filter(|entry| {
            matches!(entry, Entry::Event(_) | Entry::Audit(_) | Entry::Page(_) | Entry::Grave(_))
        });
        let (history, operator_timeout) = (history.cloned().collect(), settings.operator_timeout);
        let core = Core::restore(saved, settings, rand::random(), clock.now())
            .after_failover(is_failover)
            .converting(ebb_release::is_converting(&controller.home))
            .having_had_hosts(controller.issuer.shared().has_had_hosts);
        let feed = Arc::new(Feed::new(core.objects().clone(), history, boot, controller.clock.clone()));
        let (writer, failure) = Writer::spawn(core, save, feed.clone(), clock);
        let service = Arc::new(Service::new(feed, writer, controller.issuer.clone()));
        let term = Arc::new(Term { number, service: service.clone(), has_ended: watch::Sender::new(false) });
        let (standing, own_ip) = (controller.standing.subscribe(), controller.place.endpoint_ip);
        let (controllers, controller) = (standing.clone(), controller.clone());
        let duties = async move {
            tokio::select! {
                never = service.move_stalled_operators(operator_timeout) => never,
                never = controller.clone().count_copies(&service) => never,
                never = controller.gather_salvage(&service), if number.is_some() => never,
                never = service.record_state_changes() => never,
                never = service.establish_currency(|| controllers.borrow().rows.iter().any(|it| !it.ready)) => never,
                never = list_endpoints(&service, &controllers) => never,
                never = service.follow_ports() => never,
                never = service.drive_rollouts() => never,
                never = service.review_clusters() => never,
                never = service.drive_upgrades(|| controllers.borrow().rows.clone()) => never,
                never = take_over_endpoints(&service, standing, own_ip), if number.is_some() => never,
                error = failure => error.unwrap_or_else(|_| anyhow!("the store's thread ended")),
            }
        };
        Ok((term, duties))
    }

    pub(super) fn end(&self) {
        self.has_ended.send_replace(true);
    }

    pub fn ended(&self) -> impl Future<Output = ()> + use<> {
        let mut news = self.has_ended.subscribe();
        async move { drop(news.wait_for(|has_ended| *has_ended).await) }
    }
}

/// Every controller's machine serves each endpoint on the same port. The address that is given out moves only when
/// its controller is gone, or its machine doesn't serve that port. It moves to one that does, if there is any.
async fn take_over_endpoints(
    service: &Service,
    standing: watch::Receiver<Standing>,
    own_ip: std::net::IpAddr,
) -> ! {
    loop {
        tokio::time::sleep(ENDPOINT_CHECKS).await;
        let served = standing.borrow().endpoint_ips.clone();
        let moves =
            Vec::from_iter(service.feed.read().objects.clusters.iter().filter_map(|(name, cluster)| {
                let (old, endpoints) = (cluster.endpoint?, service.collector.endpoints(name));
                let is_present = |ip: &std::net::IpAddr| *ip == own_ip || served.contains(ip);
                let serving = endpoints.iter().filter(|(ip, serves)| **serves && is_present(ip));
                let serving = serving.map(|(ip, _)| *ip).max_by_key(|ip| *ip == own_ip);
                let ip = match is_present(&old.ip()) {
                    true => serving.filter(|_| endpoints.get(&old.ip()) == Some(&false))?,
                    false => serving.unwrap_or(own_ip),
                };
                Some(Request::SetEndpoint {
                    replaces: Some(old),
                    cluster: name.clone(),
                    address: SocketAddr::new(ip, old.port()),
                })
            }));
        futures::future::join_all(moves.into_iter().map(|request| service.request(request))).await;
    }
}

async fn list_endpoints(service: &Service, standing: &watch::Receiver<Standing>) -> ! {
    loop {
        let ips = {
            let Standing { rows, endpoint_ips, .. } = &*standing.borrow();
            rows.iter().filter(|it| !it.ready).map(|it| it.address.ip()).chain(endpoint_ips.clone()).collect()
        };
        service.relay.endpoint_ips.send_replace(ips);
        tokio::time::sleep(ENDPOINT_CHECKS).await;
    }
}
