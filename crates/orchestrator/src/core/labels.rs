//! Hosts' labels, which clusters select their hosts by.

use std::collections::BTreeMap;

use ebb_api::{Cluster, Error, Host, MOST_HOST_LABELS, Outcome, Result, validate_label, words};
use ebb_protocol::format::Feature;

use super::{Transaction, commands::stays_stopped, specs::Asker};

impl Transaction<'_> {
    /// A cluster that no longer selects a host leaves it, so that is judged like a retirement.
    pub(super) fn label(
        &mut self,
        hosts: &[String],
        labels: &BTreeMap<String, Option<String>>,
        asker: Asker,
    ) -> Result<Outcome> {
        self.check_has_feature(Feature::Planning, "a host's labels")?;
        labels
            .iter()
            .try_for_each(|(key, value)| validate_label(key, value.as_deref().unwrap_or_default()))?;
        let before = self.objects().hosts.clone();
        self.edit_hosts(hosts, |host| {
            host.metadata.labels.retain(|key, _| !labels.contains_key(key));
            host.metadata
                .labels
                .extend(labels.iter().filter_map(|(key, value)| Some((key.clone(), value.clone()?))));
        })?;
        let after = Vec::from_iter(hosts.iter().map(|name| self.objects().hosts[name].clone()));
        let mut outcome = Outcome::default();
        for Host { metadata, .. } in &after {
            if metadata.labels.len() > MOST_HOST_LABELS {
                return Err(Error::invalid(format!(
                    "{} would have over {MOST_HOST_LABELS} labels",
                    metadata.name
                )));
            }
            let message = format!("the labels of {}: {}", metadata.name, words::labels(&metadata.labels));
            self.notice(None, "Labelled", format!("{message}, by {}", asker.by));
            outcome.messages.push(message);
        }
        for mut cluster in Vec::from_iter(self.objects().clusters.values().cloned()) {
            // A cancel may have kept the cluster on a host that it doesn't select, until somebody asks again.
            let is_asked_again = |host: &&Host| {
                !host.retiring
                    && cluster.requests.stays_on.contains(&host.metadata.name)
                    && labels.keys().any(|key| cluster.spec.host_selector.contains_key(key))
            };
            let asked_again = Vec::from_iter(after.iter().filter(is_asked_again).map(|it| &it.metadata.name));
            if !asked_again.is_empty() {
                cluster.requests.stays_on.retain(|host| !asked_again.contains(&host));
                self.put_cluster(cluster.clone());
            }
            let differs = |host: &&Host| {
                cluster.spec.selects(host) != cluster.spec.selects(&before[&host.metadata.name])
                    || asked_again.contains(&&host.metadata.name)
            };
            self.follow_labels(&cluster, &Vec::from_iter(after.iter().filter(differs)), asker, &mut outcome)?;
        }
        Ok(outcome)
    }

    /// `hosts` have come into the cluster's selection, or dropped out of it.
    fn follow_labels(
        &mut self,
        cluster: &Cluster,
        hosts: &[&Host],
        asker: Asker,
        outcome: &mut Outcome,
    ) -> Result<()> {
        let is_used = |host: &&&Host| {
            self.objects().volumes_of(cluster.name()).any(|(_, it)| it.host == host.metadata.name)
        };
        let used = Vec::from_iter(hosts.iter().filter(is_used).map(|host| &host.metadata.name));
        if hosts.is_empty() || cluster.requests.deleted {
            outcome.warnings.extend(used.first().map(|_| stays_stopped(cluster.name())));
            return Ok(());
        }
        let loses_any = hosts.iter().any(|host| !cluster.spec.selects(host));
        let (snapshot, observed) = self.view(cluster.clone(), asker);
        let judged =
            match ebb_plan::check_hosts(&snapshot, observed, loses_any && !used.is_empty(), self.now.wall) {
                // More hosts only add choices.
                Err(_) if !loses_any => Default::default(),
                judged => judged?,
            };
        if !used.is_empty() {
            outcome.clusters.push(self.begin_move(
                snapshot.cluster,
                judged,
                &format!("label {}", words::list(used)),
                asker,
            ));
        }
        Ok(())
    }
}
