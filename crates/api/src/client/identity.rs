//! What a client shows to the orchestrator, and the calls that concern certificates.

use ebb_tls::{Application, Keyring};

use super::exchange::{decode, exchange};
use super::login::Login;
use super::transport::Repeat;
use super::{Client, Link, TIMEOUT};
use crate::{
    CONTROLLER_PATH, ControllerCall, IDENTITY_PATH, IdentityCall, Issued, Outcome, Result, SharedIdentity,
};

impl Client {
    /// `None` if it has only a token.
    pub fn keyring(&self) -> Option<&Keyring> {
        if let Login::Identity(keyring) = &*self.transport.login { Some(keyring) } else { None }
    }

    pub async fn enrol(&self, host: &str, application: Application) -> Result<Issued> {
        let call = IdentityCall::Enrol { host: host.into(), application };
        self.transport.post(IDENTITY_PATH, &call, TIMEOUT, Repeat::Harmless).await
    }

    pub async fn renew(&self, host: &str, application: Application) -> Result<Issued> {
        let call = IdentityCall::Renew { host: host.into(), application };
        self.transport.post(IDENTITY_PATH, &call, TIMEOUT, Repeat::Harmless).await
    }

    /// The authority's certificate, in PEM.
    pub async fn authority(&self) -> Result<String> {
        self.transport.post(IDENTITY_PATH, &IdentityCall::Authority, TIMEOUT, Repeat::Harmless).await
    }

    pub async fn rotate_authority(&self, dry_run: bool) -> Result<Outcome> {
        self.transport.post(IDENTITY_PATH, &IdentityCall::Rotate { dry_run }, TIMEOUT, Repeat::Never).await
    }
}

impl Link {
    pub async fn log(&self) -> Result<crate::ControllerLog> {
        decode(&exchange(self, &[], CONTROLLER_PATH, &ControllerCall::Inspect, TIMEOUT).await.body?)
    }

    pub async fn salvage(&self) -> Result<crate::Salvage> {
        decode(&exchange(self, &[], crate::SALVAGE_PATH, &(), TIMEOUT).await.body?)
    }

    /// For a controller, which keeps up with the others whether or not any leads.
    pub async fn share(&self) -> Result<SharedIdentity> {
        decode(&exchange(self, &[], CONTROLLER_PATH, &ControllerCall::Share, TIMEOUT).await.body?)
    }
}
