//! A cluster's users: their passwords, their connections, and which gateways have heard of them.

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_api::{Error, GatewayName, Gathered, Result, RootKey, UserRow, words};
use ebb_protocol::users::{DEFAULT_USER, PROXY_USER};
use futures::future::join_all;
use jiff::Timestamp;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{lookup, service::Service};

const ENDPOINT_PATIENCE: Duration = Duration::from_secs(10);
/// Two gaps between a gateway's reports.
const GATEWAY_PATIENCE: Duration = Duration::from_millis(4500);
const GATEWAY_POLL: Duration = Duration::from_millis(20);

impl Service {
    pub async fn endpoint(&self, name: &str, key: &RootKey) -> Result<String> {
        let known = self.feed.until(|view| {
            let url = |cluster: &ebb_api::Cluster| {
                let secret = &view.objects.secrets[name];
                let password = secret.default_password(key).ok_or_else(|| {
                    Error::failed(match secret.users.by_name.contains_key(DEFAULT_USER) {
                        true => format!(
                            "another installation set the password of {name}; `ebb user rotate {name} default` makes a \
                             new one"
                        ),
                        false => format!("{name} has no user default, and Ebb keeps no other user's password"),
                    })
                })?;
                Ok(cluster.url(DEFAULT_USER, &password))
            };
            lookup::whole_cluster(&view.objects, name).and_then(url).transpose()
        });
        timeout(ENDPOINT_PATIENCE, known).await.unwrap_or_else(|_| Err(lookup::no_endpoint(name)))
    }

    /// Returns once every port that takes the cluster's clients has its latest users, or else with a warning.
    pub async fn await_users(&self, cluster: &str) -> Option<String> {
        let (users, version, hosts) = {
            let objects = &self.feed.read().objects;
            lookup::running_cluster(objects, cluster).ok()?;
            let hosts =
                BTreeSet::from_iter(objects.volumes_of(cluster).map(|(_, volume)| volume.host.clone()));
            (
                objects.secrets[cluster].users.version,
                objects.clusters[cluster].metadata.resource_version,
                hosts,
            )
        };
        let deadline = Instant::now() + GATEWAY_PATIENCE;
        let mut behind = BTreeSet::from_iter(hosts.iter().cloned().map(GatewayName::Host));
        loop {
            for (gateway, version) in self.collector.users_versions(cluster) {
                if version < users {
                    behind.insert(gateway)
                } else {
                    behind.remove(&gateway)
                };
            }
            if behind.is_empty() || Instant::now() >= deadline {
                break;
            }
            sleep(GATEWAY_POLL).await;
        }
        // Members hear from their agents.
        let agent = async |host: &String| {
            let applied = timeout_at(deadline, self.relay.until_applied(host, version)).await;
            applied.is_err().then(|| GatewayName::Host(host.clone()))
        };
        behind.extend(join_all(hosts.iter().map(agent)).await.into_iter().flatten());
        (!behind.is_empty()).then(|| {
            format!("{} may keep the earlier users and passwords until back in touch", words::list(&behind))
        })
    }

    pub async fn users(&self, cluster: &str) -> Result<Gathered<UserRow>> {
        let Gathered { rows: clients, silent } = self.clients(cluster).await?;
        let users =
            self.feed.read().objects.secrets.get(cluster).map(|it| it.users.clone()).unwrap_or_default();
        let rows = users.by_name.iter().map(|(name, user)| {
            let own = clients
                .iter()
                .map(|row| &row.info)
                .filter(|client| client.user == *name || name == DEFAULT_USER && client.user == PROXY_USER);
            UserRow {
                name: name.clone(),
                read_only: user.read_only,
                clients: own.clone().count(),
                old_password_until: user
                    .overlapping
                    .values()
                    .max()
                    .and_then(|end| Timestamp::from_second(*end).ok()),
                old_password_clients: own.filter(|it| it.old_password).map(|it| it.address).collect(),
            }
        });
        Ok(Gathered { rows: rows.collect(), silent })
    }
}
