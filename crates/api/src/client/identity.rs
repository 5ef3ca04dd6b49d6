//! What a client shows to the orchestrator, and the calls that concern certificates.

use ebb_tls::rustls::ClientConfig;
use ebb_tls::{Application, Keyring, installation_of};

use super::transport::{Repeat, decode, exchange};
use super::{Client, Link, TIMEOUT};
use crate::{
    CONTROLLER_PATH, ControllerCall, Credentials, Error, ErrorKind, Home, IDENTITY_PATH, IdentityCall,
    Issued, Outcome, Result, SharedIdentity,
};

#[derive(Clone)]
pub enum Login {
    /// A person's, or that of a machine which has yet to join.
    Token(Credentials),
    /// A host's or a controller's.
    Identity(Keyring),
}

impl Login {
    /// A control machine needs no token, so no revocation and no lost store locks it out.
    pub fn of_home(home: &Home) -> Result<Login> {
        match Keyring::of_controller(home.root()) {
            Ok(keyring) => Ok(Login::Identity(keyring)),
            Err(_) => Credentials::read(&home.token_file()).map(Login::Token),
        }
    }

    pub fn installation(&self) -> u64 {
        match self {
            Login::Token(credentials) => credentials.installation(),
            Login::Identity(keyring) => {
                installation_of(&keyring.last().identity.certificates.authorities).unwrap_or(0)
            }
        }
    }

    /// Changes when the certificates do.
    pub(super) fn edition(&self) -> u64 {
        let Login::Identity(keyring) = self else { return 0 };
        xxhash_rust::xxh3::xxh3_64(keyring.current().identity.certificates.for_peers.as_bytes())
    }

    pub(super) fn server_name(&self) -> &'static str {
        if let Login::Token(credentials) = self { credentials.server_name() } else { crate::SERVER_NAME }
    }

    pub(super) fn config(&self) -> Result<ClientConfig> {
        match self {
            Login::Identity(keyring) => Ok(keyring.last().to_api()),
            Login::Token(credentials) => ebb_tls::config_for_api(&credentials.ca_pem).map_err(|error| {
                let message = format!("the token file's certificate is damaged ({error}); copy it again");
                Error::new(ErrorKind::Unauthorized, message)
            }),
        }
    }
}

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

    /// Its certificate, in PEM.
    pub async fn authority(&self) -> Result<String> {
        self.transport.post(IDENTITY_PATH, &IdentityCall::Authority, TIMEOUT, Repeat::Harmless).await
    }

    pub async fn rotate_authority(&self, dry_run: bool) -> Result<Outcome> {
        self.transport.post(IDENTITY_PATH, &IdentityCall::Rotate { dry_run }, TIMEOUT, Repeat::Never).await
    }
}

impl Link {
    /// For a controller, which keeps up with the others whether or not any leads.
    pub async fn share(&self) -> Result<SharedIdentity> {
        decode(&exchange(self, &[], CONTROLLER_PATH, &ControllerCall::Share, TIMEOUT).await.body?)
    }
}
