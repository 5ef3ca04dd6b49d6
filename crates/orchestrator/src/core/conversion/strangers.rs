//! Machines that have only the shared token of a release before 0.4.0, and whose names the store lacks.
//!
//! Every machine that ever joined has that token. So a stranger becomes a host only if a person confirms a list that names it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ebb_api::{Error, Host, Join, validate_name, words};

use super::Converting;
use crate::core::Transaction;

pub const ADDS_NO_HOST: &str =
    "the token from before the upgrade adds no host; make one with `ebb token create NAME --role join`";

pub(super) type Places = BTreeMap<String, IpAddr>;

#[derive(Default)]
pub(in crate::core) struct Strangers {
    names: BTreeSet<String>,
    /// The lists that a person has been shown. One stays good when a further stranger comes, who is then left out.
    listed: BTreeSet<Places>,
}

pub(super) fn places(strangers: &[Join]) -> Places {
    strangers.iter().map(|it| (it.host.clone(), it.ip)).collect()
}

impl Strangers {
    pub(super) fn among(&self, joins: &[&Join]) -> Vec<Join> {
        joins.iter().filter(|it| self.names.contains(&it.host)).map(|it| Join::clone(it)).collect()
    }

    pub(super) fn confirmed(
        &self,
        present: &[Join],
        is_confirmed: impl Fn(&Places) -> bool,
    ) -> Option<Places> {
        [&places(present)].into_iter().chain(&self.listed).find(|it| is_confirmed(it)).cloned()
    }

    /// The lines for a person.
    pub(super) fn list(&mut self, present: &[Join]) -> Vec<String> {
        self.listed.insert(places(present));
        let line =
            |it: &Join| format!("  host {} at {} has only the token from before the upgrade", it.host, it.ip);
        present.iter().map(line).collect()
    }
}

impl Transaction<'_> {
    pub(in crate::core) fn turn_stranger_away(&mut self, join: &Join) -> Error {
        let mut hold = || {
            validate_name("host", &join.host)?;
            validate_name("zone", &join.zone)?;
            self.check_identity(join)?;
            if matches!(self.core.converting, Converting::Reading(..)) {
                self.core.strangers.names.insert(join.host.clone());
            }
            self.hold_for_conversion(join)
        };
        match hold() {
            Err(error) => error,
            // It was confirmed just after the server had looked.
            Ok(()) if self.objects().hosts.contains_key(&join.host) => Error::conflict("join again"),
            Ok(()) => Error::refused(ADDS_NO_HOST),
        }
    }

    /// The shared token counts from the address of a host that the store knows. Returns a warning of those left out.
    pub(super) fn list_strangers(&mut self, present: &[Join], confirmed: &Places) -> Option<String> {
        let mut late = Vec::new();
        for join in present {
            if self.objects().hosts.contains_key(&join.host) {
                continue;
            }
            if confirmed.get(&join.host) != Some(&join.ip) {
                late.push(format!("{} at {}", join.host, join.ip));
                continue;
            }
            let (volume_root, fingerprint) = (join.volume_root.clone(), join.fingerprint.clone());
            let host =
                Host { ip: join.ip, volume_root, fingerprint, ..self.new_host(&join.host, &join.zone) };
            self.put_host(host);
        }
        (!late.is_empty()).then(|| {
            format!("the list that you confirmed didn't name {}, and {ADDS_NO_HOST}", words::list(late))
        })
    }
}
