//! A cluster's users: their passwords and their connections.

use std::time::Duration;

use ebb_api::{Error, Gathered, Result, RootKey, UserRow};
use ebb_protocol::users::{DEFAULT_USER, PROXY_USER};
use jiff::Timestamp;
use tokio::time::timeout;

use crate::{lookup, service::Service};

const ENDPOINT_PATIENCE: Duration = Duration::from_secs(10);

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

    pub async fn users(&self, cluster: &str) -> Result<Gathered<UserRow>> {
        let Gathered { rows: clients, silent } = self.clients(cluster).await?;
        let mut clients = Vec::from_iter(clients.into_iter().map(|row| row.info));
        clients.extend(self.collector.clients_of_members(cluster).await);
        let users =
            self.feed.read().objects.secrets.get(cluster).map(|it| it.users.clone()).unwrap_or_default();
        let rows = users.by_name.iter().map(|(name, user)| {
            let own = clients
                .iter()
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
