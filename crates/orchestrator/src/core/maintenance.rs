//! `ebb maintenance`.

use std::time::Duration;

use ebb_api::{Error, Maintenance, Outcome, Period, Result};

use super::commands::{clusters_on, said};
use super::{Transaction, specs::Asker};
use crate::lookup;

impl Transaction<'_> {
    pub(super) fn maintain(
        &mut self,
        hosts: &[String],
        duration: Duration,
        run: Option<String>,
        asker: Asker,
    ) -> Result<Outcome> {
        let (now, names) = (self.now.wall, hosts.join(", "));
        let too_long = |_| Error::invalid("that is too long for maintenance; retire the host instead");
        let own =
            Maintenance { by: asker.by.into(), run, until: now.checked_add(duration).map_err(too_long)? };
        let message = if duration.is_zero() {
            self.edit_hosts(hosts, |host| host.end_maintenance(asker.by, own.run.as_deref()))?;
            format!("maintenance has ended on {names}")
        } else {
            self.edit_hosts(hosts, |host| host.begin_maintenance(own.clone(), now))?;
            for name in clusters_on(self.objects(), hosts).iter().filter(|_| !asker.is_forced) {
                if let Ok(cluster) = lookup::running_cluster(self.objects(), name) {
                    let (snapshot, observed) = self.view(cluster.clone(), asker);
                    ebb_plan::check_maintenance(&snapshot, observed, now)?;
                }
            }
            format!("maintenance on {names} for {}, until {:.0}", Period(duration), own.until)
        };
        self.notice(None, "Maintenance", format!("{message}, by {}", asker.by));
        let mut outcome = said(message);
        for host in hosts {
            let known = &self.objects().hosts[host];
            let others = known.maintenances.iter().filter(|it| **it != own && it.until > now);
            outcome.warnings.extend(
                others.map(|it| format!("{} keeps {host} in maintenance until {:.0}", it.holder(), it.until)),
            );
            if let Some(seal) = known.gateway.seal.filter(|_| known.is_overdue(now)) {
                let overrun = known.maintenances.iter().filter(|it| seal.covers(it.until));
                outcome.warnings.extend(overrun.map(|it| {
                    format!(
                        "{host} stays sealed until it restarts, or {} ends a maintenance that has run out",
                        it.by
                    )
                }));
            }
        }
        Ok(outcome)
    }
}
