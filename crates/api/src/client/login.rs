//! What a client shows to prove who it is.

use ebb_tls::rustls::ClientConfig;
use ebb_tls::{Keyring, installation_of};

use crate::{Credentials, Error, ErrorKind, Home, Result};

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
