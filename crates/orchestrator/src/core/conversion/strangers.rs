//! Machines that have only the shared token of a release before 0.4.0, and whose names the store lacks.
//!
//! Every machine that ever joined has that token. So a stranger becomes a host only if a person confirms a list that names it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ebb_api::{Error, ErrorKind, Host, Join, Result, validate_name, words};

use super::Converting;
use crate::core::Transaction;

pub const ADDS_NO_HOST: &str =
    "the token from before the upgrade adds no host; make one with `ebb token create NAME --role join`";

/// The address that each advertises, and the one that it calls from.
pub(super) type Places = BTreeMap<String, (IpAddr, IpAddr)>;

#[derive(Default)]
pub(in crate::core) struct Strangers {
    /// Whence each called last.
    sources: BTreeMap<String, IpAddr>,
    /// Those that a person has confirmed. A later leader knows only the addresses that they advertise.
    admitted: Places,
    /// The lists that a person has been shown. One stays good when a further stranger comes, who is then left out.
    listed: BTreeSet<Places>,
}

impl Strangers {
    pub(super) fn places(&self, present: &[Join]) -> Places {
        present.iter().map(|it| (it.host.clone(), (it.ip, self.sources[&it.host]))).collect()
    }

    pub(super) fn among(&self, joins: &[&Join]) -> Vec<Join> {
        joins.iter().filter(|it| self.sources.contains_key(&it.host)).map(|it| Join::clone(it)).collect()
    }

    pub(super) fn confirmed(
        &self,
        present: &[Join],
        is_confirmed: impl Fn(&Places) -> bool,
    ) -> Option<Places> {
        [&self.places(present)].into_iter().chain(&self.listed).find(|it| is_confirmed(it)).cloned()
    }

    /// The lines for a person.
    pub(super) fn list(&mut self, present: &[Join]) -> Vec<String> {
        self.listed.insert(self.places(present));
        let line = |Join { host, ip, .. }: &Join| {
            let source = self.sources[host];
            let from = if source == *ip { String::new() } else { format!(", which calls from {source},") };
            format!("  host {host} at {ip}{from} has only the token from before the upgrade")
        };
        present.iter().map(line).collect()
    }
}

impl Transaction<'_> {
    /// Succeeds only for a machine that a person has confirmed.
    pub(in crate::core) fn judge_stranger(&mut self, join: &Join, source: IpAddr) -> Result<()> {
        let source = source.to_canonical();
        if !self.objects().hosts.contains_key(&join.host) {
            validate_name("host", &join.host)?;
            validate_name("zone", &join.zone)?;
            self.check_identity(join)?;
            if matches!(self.core.converting, Converting::Reading(..)) {
                self.core.strangers.sources.insert(join.host.clone(), source);
            }
            self.hold_for_conversion(join)?;
        } else if self.core.strangers.admitted.get(&join.host) == Some(&(join.ip, source)) {
            return Ok(());
        }
        // An error of this kind makes the agent try the token that it has now.
        Err(Error::new(ErrorKind::Unauthorized, ADDS_NO_HOST))
    }

    /// The shared token counts from the address of a host that the store knows. Returns a warning of those left out.
    pub(super) fn list_strangers(&mut self, present: &[Join], confirmed: &Places) -> Option<String> {
        let (mut late, mut admitted) = (Vec::new(), self.core.strangers.places(present));
        admitted.retain(|name, place| confirmed.get(name) == Some(place));
        for join in present {
            if self.objects().hosts.contains_key(&join.host) {
                continue;
            }
            if !admitted.contains_key(&join.host) {
                late.push(format!("{} at {}", join.host, join.ip));
                continue;
            }
            let (volume_root, fingerprint) = (join.volume_root.clone(), join.fingerprint.clone());
            let host =
                Host { ip: join.ip, volume_root, fingerprint, ..self.new_host(&join.host, &join.zone) };
            self.put_host(host);
        }
        self.core.strangers.admitted = admitted;
        (!late.is_empty()).then(|| {
            format!("the list that you confirmed didn't name {}, and {ADDS_NO_HOST}", words::list(late))
        })
    }
}
