//! How machines get their identities, and how those end.

use ebb_tls::{Application, Certificates, Seconds, Trust};
use serde::{Deserialize, Serialize};

use crate::{Need, Objects, RecordKey, Right, Subject};

/// Where an [`IdentityCall`] is posted.
pub const IDENTITY_PATH: &str = "/rpc/v1/identity";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum IdentityCall {
    /// Trades a token for a host's first certificates. Answered with [`Issued`].
    Enrol { host: String, application: Application },
    /// The same, in trade for the host's last ones.
    Renew { host: String, application: Application },
    /// Answered with the authority's certificate, in PEM.
    Authority,
    /// Gives the authority a new key. Answered with an [`Outcome`](crate::Outcome).
    Rotate { dry_run: bool },
}

impl IdentityCall {
    pub fn need(&self) -> Need {
        match self {
            IdentityCall::Enrol { host, .. } => Need::new(Right::Join, "agent --join").of(host).audited(),
            IdentityCall::Renew { host, .. } => Need::new(Right::Host(host.clone()), "renew"),
            IdentityCall::Authority => Need::new(Right::Connect, "ca").filtered(),
            IdentityCall::Rotate { dry_run } => {
                Need { is_audited: !dry_run, ..Need::new(Right::Entrust, "ca --rotate") }
            }
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Issued {
    pub certificates: Certificates,
    pub trust: Trust,
}

/// What every host is told of the authority.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AuthorityRecord {
    /// A host whose certificates have another issuer renews them.
    pub id: u64,
    /// As in [`Trust`].
    pub time: Seconds,
}

impl Objects {
    pub fn authority(&self) -> AuthorityRecord {
        if let Some(Subject::Authority(it)) = self.subject(&RecordKey::Authority) {
            *it
        } else {
            Default::default()
        }
    }

    /// How often a host of this name has been forgotten.
    pub fn generation_of(&self, host: &str) -> u64 {
        if let Some(Subject::Revocation(_, it)) = self.subject(&RecordKey::Revocation(host.into())) {
            *it
        } else {
            0
        }
    }

    pub fn trust(&self) -> Trust {
        let records = self.records.range(RecordKey::Revocation(String::new())..);
        let generations = records.map_while(|(_, record)| match &record.subject {
            Subject::Revocation(host, generation) => Some((host.clone(), *generation)),
            _ => None,
        });
        Trust { time: self.authority().time, generations: generations.collect() }
    }
}
