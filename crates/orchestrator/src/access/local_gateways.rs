//! What a gateway on an application's machine is told, and what it is believed in, and what waits for it.

use std::collections::BTreeMap;
use std::sync::MutexGuard;
use std::time::{Duration, Instant};

use ebb_api::{
    Caller, Error, GatewayName, GatewayReport, Grant, LocalGatewayAnswer, LocalGatewayCall, Permit, Result,
    validate_name, words,
};
use ebb_protocol::format;
use ebb_protocol::guests::{GuestKeys, TokenId};
use ebb_protocol::users::{Users, Verifier};
use tokio::time::sleep;

use super::Access;
use super::roll::{LocalGateway, Roll};
use crate::{lookup, service::Service};

const ROLL_POLL: Duration = Duration::from_millis(50);

impl Service {
    fn roll(&self) -> MutexGuard<'_, Roll> {
        self.roll.lock().expect("a panic ends the process")
    }

    /// Of the chosen clusters, those that have tokens for gateways.
    fn users_with_tokens(&self, is_chosen: impl Fn(&str) -> bool) -> Vec<Users> {
        let secrets = &self.feed.read().objects.secrets;
        let chosen =
            secrets.iter().filter(|(name, it)| is_chosen(name) && !it.users.gateway_tokens.is_empty());
        chosen.map(|(_, it)| it.users.clone()).collect()
    }

    pub(super) fn local_gateways(&self, is_chosen: impl Fn(&str) -> bool) -> BTreeMap<String, LocalGateway> {
        let lists = self.users_with_tokens(is_chosen);
        lists.iter().flat_map(|users| self.roll().of(users, Instant::now())).collect()
    }

    fn is_roll_complete(&self, is_chosen: impl Fn(&str) -> bool) -> bool {
        self.users_with_tokens(is_chosen).iter().all(|users| self.roll().is_complete(users, Instant::now()))
    }

    pub(super) async fn until_roll_is_complete(&self, is_chosen: impl Fn(&str) -> bool) {
        while !self.is_roll_complete(&is_chosen) {
            sleep(ROLL_POLL).await;
        }
    }

    pub(super) fn note_new_gateway_token(&self, token: &str) {
        self.roll().note_new_token(TokenId::of(&Verifier::of(token)));
    }

    /// For a command that has changed the cluster's users. `status` has no such warning, since it would never end for a
    /// gateway that was stopped for good.
    pub(super) fn warning_of_silent_gateways(&self, cluster: &str) -> Option<String> {
        let users = self.users_with_tokens(|it| it == cluster).pop()?;
        let silent = self.roll().silent_behind(&users, Instant::now());
        (!silent.is_empty()).then(|| {
            format!(
                "silent local gateways keep the earlier users and passwords, if they still run: {}; revoke their \
                 tokens if that matters",
                words::list(silent)
            )
        })
    }

    /// In words, those that may trust other authorities than these.
    pub fn local_gateways_without(&self, authorities: &str) -> Vec<String> {
        let (wanted, mut gateways) = (Verifier::of(authorities), self.local_gateways(|_| true));
        gateways.retain(|_, it| it.authorities.as_ref().is_some_and(|own| *own != wanted));
        let unheard =
            (!self.is_roll_complete(|_| true)).then(|| "any local gateways that have yet to call".into());
        gateways.into_keys().chain(unheard).collect()
    }

    /// Before a finalize, which commits this program's newest format.
    pub(super) async fn check_local_gateways_can_follow(&self) -> Result<()> {
        let newest = *format::build().formats.end();
        if format::committed() == newest {
            return Ok(());
        }
        self.until_roll_is_complete(|_| true).await;
        let mut earlier = self.local_gateways(|_| true);
        earlier.retain(|_, it| it.newest_format.is_some_and(|own| own < newest));
        if earlier.is_empty() {
            return Ok(());
        }
        Err(Error::refused(format!(
            "that would cut off the local gateways {}, which run an earlier program; replace their files and send \
             them SIGUSR2, or revoke their tokens",
            words::list(earlier.keys())
        )))
    }
}

impl Access<'_> {
    /// For a caller whose token is valid. Its report counts only for that token and its cluster.
    pub fn answer_local_gateway(
        &self,
        grant: &Grant,
        LocalGatewayCall { cluster, machine, report, findings }: LocalGatewayCall,
    ) -> Result<(LocalGatewayAnswer, Option<GatewayReport>)> {
        validate_name("machine", &machine)?;
        let (service, permit) = (self.service, self.permit_for(&grant.name, &cluster)?);
        let (name, token) = (format!("{}@{machine}", grant.name), permit.token);
        let gateway = match &report {
            Some(it) => LocalGateway {
                token,
                users: it.users,
                authorities: it.authorities.clone(),
                newest_format: Some(it.newest_format),
            },
            // It is about to serve by this permit.
            None => {
                LocalGateway { token, users: permit.users.version, authorities: None, newest_format: None }
            }
        };
        service.roll().note(name.clone(), gateway, Instant::now());
        let from = GatewayName::Local(name);
        findings.into_iter().for_each(|(id, findings)| service.inquiries.answer(id, findings));
        // One that is only starting would take them from a predecessor, and not answer.
        let inquiries = if report.is_some() { service.inquiries.collect(&from) } else { Vec::new() };
        let inquiries = inquiries.into_iter().map(|(id, _, inquiry)| (id, inquiry)).collect();
        let report = report.map(|report| GatewayReport {
            from,
            clusters: [(cluster.clone(), report.metrics)].into(),
            traffic: [(cluster.clone(), report.traffic)].into(),
            users: [(cluster, report.users)].into(),
            closed: Default::default(),
            certificate_problem: report.certificate_problem,
            process: None,
            metrics_address: None,
        });
        let (now, credential_clock) = service.feed.clocks();
        Ok((LocalGatewayAnswer { permit, now, credential_clock, inquiries }, report))
    }

    fn permit_for(&self, name: &str, cluster: &str) -> Result<Permit> {
        let (issuer, objects) = (&self.service.issuer, &self.service.feed.read().objects);
        let Caller::Bearer(shown) = self.caller else { unreachable!("only a token has the role") };
        // It isn't told which other clusters there are.
        let listed =
            objects.secrets.get(cluster).and_then(|it| Some((it, it.users.gateway_tokens.get(name)?)));
        let Some((secret, token)) = listed.filter(|(_, token)| token.id == TokenId::of(shown)) else {
            return Err(Error::refused(match objects.scope_of(name) {
                Some(scope) => {
                    format!("the token {name} is for the cluster {}, and not for {cluster}", scope.cluster)
                }
                None => format!("the cluster of the token {name} has been deleted, or has yet to be adopted"),
            }));
        };
        let stored = lookup::whole_cluster(objects, cluster)?;
        Ok(Permit {
            token_name: name.into(),
            token: token.id,
            cluster: stored.id,
            key: GuestKeys::new(&secret.peer_key).key_of(token.id),
            users: secret.users.shown_to(token),
            members: objects.directory(cluster).members,
            authorities: issuer.shared().authority.trusted(),
            trust: issuer.trust(objects),
            format: format::committed(),
        })
    }
}
