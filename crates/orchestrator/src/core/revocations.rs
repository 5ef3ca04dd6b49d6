//! Which certificates count. That is a part of the record of requests which every host keeps, so it outlives the store.

use ebb_api::{AuthorityRecord, Subject};
use ebb_tls::Trust;

use super::Transaction;

impl Transaction<'_> {
    pub(super) fn end_identity(&mut self, host: &str) {
        self.set_record(Subject::Revocation(host.into(), self.objects().generation_of(host) + 1));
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
