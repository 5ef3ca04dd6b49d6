//! Lets the issuer of certificates read and write the store.

use std::ops::Deref;

use ebb_api::{Objects, Request, Result};
use ebb_identity::Leader;
use ebb_tls::{Seconds, Trust};

use crate::service::Service;

impl Leader for Service {
    fn objects(&self) -> impl Deref<Target = Objects> {
        self.feed.objects()
    }

    fn clock(&self) -> Seconds {
        self.feed.now().as_second().max(0) as Seconds
    }

    fn is_current(&self) -> bool {
        self.currency.is_established()
    }

    fn local_laggards(&self, authorities: &str) -> Vec<String> {
        self.local_gateways_without(authorities)
    }

    async fn publish_trust(&self, authority: u64, trust: Trust) -> Result<()> {
        self.request(Request::PublishTrust { authority, trust }).await.map(drop)
    }
}
