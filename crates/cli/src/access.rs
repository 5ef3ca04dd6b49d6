//! `ebb token`, `ebb user`, `ebb ca` and `ebb audit`.

use anyhow::Result;
use clap::{Subcommand, ValueEnum};
use ebb_api::{
    CallerRole, Client, Command, Credentials, Error, GatewayScope, Grant, Home, Outcome, Period,
    TokenCommand, UserChange,
};
use serde_json::json;

use crate::flags::DryRun;
use crate::output::{self, Format};
use crate::{outcome, view};

/// Commands about who may do what.
#[derive(Subcommand)]
pub enum Access {
    /// Make or end a token, for a person, a program, a new host or a gateway
    #[command(subcommand)]
    Token(Token),
    /// Print the certificate of the authority, which TLS clients must trust
    Ca {
        /// Give the authority a new key instead. No connection is closed
        #[arg(long)]
        rotate: bool,
        #[command(flatten)]
        mode: DryRun,
    },
    /// Manage the logins for a cluster's data
    #[command(subcommand)]
    User(User),
    /// Show who changed what, read a secret or was denied, oldest first
    Audit {
        /// Only this far back, such as 12h or 90d [default: all]
        #[arg(long, value_name = "TIME")]
        since: Option<Period>,
    },
}

#[derive(Subcommand)]
pub enum Token {
    /// Print a new token file, for `ebb connect`, `ebb agent` or `ebb gateway`
    Create {
        /// What the ledger, events and the audit will call its holder
        name: String,
        #[arg(long)]
        role: Role,
        /// Only for clusters with these labels, such as tier=silver
        #[arg(short = 'l', long)]
        selector: Option<String>,
        /// With the role gateway: the cluster that it serves
        #[arg(long, required_if_eq("role", "gateway"), conflicts_with = "selector")]
        cluster: Option<String>,
        /// With the role gateway: the users who may log in there
        #[arg(long = "user", value_name = "USER", value_delimiter = ',', required_if_eq("role", "gateway"))]
        users: Vec<String>,
        /// How long it lasts, such as 12h or 30d [default: until it is revoked]
        #[arg(long, value_name = "TIME")]
        ttl: Option<Period>,
        #[command(flatten)]
        mode: DryRun,
    },
    /// End a token at once
    Revoke {
        name: String,
        #[command(flatten)]
        mode: DryRun,
    },
}

#[derive(Subcommand)]
pub enum User {
    /// Add a login, and print its URL, which can't be shown again
    Add {
        #[command(flatten)]
        login: Login,
        /// Refuse its writes
        #[arg(long)]
        read_only: bool,
    },
    /// Remove a login, and close its connections
    Remove(Login),
    /// Print a URL with a new password
    Rotate {
        #[command(flatten)]
        login: Login,
        /// How long the old password goes on working
        #[arg(long, value_name = "TIME", default_value = "24h")]
        overlap: Period,
        /// Instead, end the overlap now, and close the connections that used an old password
        #[arg(long, conflicts_with = "overlap")]
        finish: bool,
    },
    /// List the logins, and the clients that still use an old password
    List { cluster: String },
}

#[derive(clap::Args)]
pub struct Login {
    cluster: String,
    user: String,
    #[command(flatten)]
    mode: DryRun,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Role {
    /// Reads all but secrets and data
    Viewer,
    /// Also resizes, retires, pauses and backs up
    Operator,
    /// May do anything
    Admin,
    /// Only makes a machine a host
    Join,
    /// Only runs `ebb gateway`, for some users of one cluster
    Gateway,
}

pub async fn run(home: &Home, action: Access, format: Format) -> Result<()> {
    let client = Client::for_home(home)?;
    let change_user = async |Login { cluster, user, mode }, change| {
        show_secret(
            client.command(Command::User { cluster, user, change }, mode.dry_run).await?,
            "url",
            format,
        )
    };
    match action {
        Access::Ca { rotate: true, mode } => {
            outcome::show(client.rotate_authority(mode.dry_run).await?, format)
        }
        Access::Ca { rotate: false, .. } => {
            let certificate = client.authority().await?;
            format.print(&json!({ "certificate": certificate }), |_| certificate.clone())
        }
        Access::User(User::Add { login, read_only }) => {
            change_user(login, UserChange::Add { read_only }).await
        }
        Access::User(User::Remove(login)) => change_user(login, UserChange::Remove).await,
        Access::User(User::Rotate { login, finish: true, .. }) => {
            change_user(login, UserChange::EndOverlap).await
        }
        Access::User(User::Rotate { login, overlap, .. }) => {
            change_user(login, UserChange::Rotate { overlap: overlap.0 }).await
        }
        Access::User(User::List { cluster }) => format.print(
            &crate::diagnose::first_rows(client.users(&cluster).await?, usize::MAX)[..],
            view::access::users,
        ),
        Access::Audit { since } => {
            format.print(&client.audit(since.map(|it| it.0)).await?[..], view::access::audit)
        }
        Access::Token(Token::Revoke { name, mode }) => outcome::show(
            client.command(Command::Token(TokenCommand::Revoke { name }), mode.dry_run).await?,
            format,
        ),
        Access::Token(Token::Create { name, role, selector, cluster, users, ttl, mode }) => {
            let role = match role {
                Role::Viewer => CallerRole::Viewer,
                Role::Operator => CallerRole::Operator,
                Role::Admin => CallerRole::Admin,
                Role::Join => CallerRole::Join,
                Role::Gateway => CallerRole::Gateway,
            };
            let ttl = ttl.map(|it| it.0);
            let create = match (role, cluster) {
                (CallerRole::Gateway, Some(cluster)) => {
                    let scope = GatewayScope { cluster, users: users.into_iter().collect() };
                    TokenCommand::CreateForGateways { name, scope, ttl }
                }
                (_, None) if users.is_empty() => {
                    TokenCommand::Create { grant: Grant { name, role, selector }, ttl }
                }
                _ => return Err(Error::invalid("--cluster and --user go only with --role gateway").into()),
            };
            let ca_pem = client.authority().await?;
            let mut outcome = client.command(Command::Token(create), mode.dry_run).await?;
            outcome.secret = outcome.secret.map(|token| Credentials { token, ca_pem }.text());
            show_secret(outcome, "tokenFile", format)
        }
    }
}

/// The text has nothing but the secret, so that it can go to a file. JSON has it as `field`.
fn show_secret(mut outcome: Outcome, field: &str, format: Format) -> Result<()> {
    let Some(secret) = outcome.secret.take() else { return outcome::show(outcome, format) };
    outcome.warnings.iter().for_each(|warning| output::note(&format!("warning: {warning}")));
    outcome.messages.iter().filter(|_| format == Format::Text).for_each(|message| output::note(message));
    let mut shown = json!(outcome);
    shown[field] = json!(secret);
    format.print(&shown, |_| format!("{}\n", secret.trim_end()))?;
    outcome.unsaved.map_or(Ok(()), |why| Err(Error::failed(why).into()))
}
