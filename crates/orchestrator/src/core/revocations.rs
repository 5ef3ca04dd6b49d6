//! Which certificates count. That is a part of the record of requests which every host keeps, so it outlives the store.

use ebb_api::{AuthorityRecord, Error, ErrorKind, Host, Join, RequestRecord, Result, Subject};
use ebb_tls::{Refusal, Trust};

use super::Transaction;

impl Transaction<'_> {
    pub(super) fn end_identity(&mut self, host: &str) {
        self.set_record(Subject::Revocation(host.into(), self.objects().generation_of(host) + 1));
    }

    /// The server has checked this too, but the join just ahead of this one may have brought the revocation.
    pub(super) fn check_identity(&self, join: &Join) -> Result<()> {
        if join.generation.is_some_and(|it| it < self.objects().generation_of(&join.host)) {
            return Err(Error::new(
                ErrorKind::Unauthorized,
                Refusal::Forgotten(join.host.clone()).to_string(),
            ));
        }
        Ok(())
    }

    /// A forgotten host may be the first to join a lost store. It must not then pass for a new host of that name.
    pub(super) fn drop_joins_revoked_by(&mut self, records: &[RequestRecord]) {
        for record in records {
            if let Subject::Revocation(name, generation) = &record.subject
                && self.core.generations.get(name).is_some_and(|shown| shown < generation)
                && self.core.heard.remove(name).is_some()
                && let Some(host) = self.objects().hosts.get(name).cloned()
            {
                self.put_host(Host { ready: false, ..host });
            }
        }
    }

    /// It takes nothing back.
    pub(super) fn publish_trust(&mut self, id: u64, trust: Trust) {
        let known = self.objects().authority();
        let wanted = AuthorityRecord { id, time: trust.time.max(known.time) };
        if wanted != known {
            self.set_record(Subject::Authority(wanted));
        }
        for (host, generation) in trust.generations {
            if generation > self.objects().generation_of(&host) {
                self.set_record(Subject::Revocation(host, generation));
            }
        }
    }
}
