//! What a gateway on an application's machine is told, and what it is believed in.

use ebb_api::{
    Caller, Error, GatewayName, GatewayReport, Grant, LocalGatewayAnswer, LocalGatewayCall, Permit, Result,
    validate_name,
};
use ebb_protocol::format;
use ebb_protocol::guests::{GuestKeys, TokenId};

use super::Access;
use crate::lookup;

impl Access<'_> {
    /// For a caller whose token is valid. Its report counts only for that token and its cluster.
    pub fn answer_local_gateway(
        &self,
        grant: &Grant,
        LocalGatewayCall { cluster, machine, report, findings }: LocalGatewayCall,
    ) -> Result<(LocalGatewayAnswer, Option<GatewayReport>)> {
        validate_name("machine", &machine)?;
        let (service, permit) = (self.service, self.permit_for(&grant.name, &cluster)?);
        let from = GatewayName::Local(format!("{}@{machine}", grant.name));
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
        Ok((LocalGatewayAnswer { permit, now: service.feed.now(), inquiries }, report))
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
