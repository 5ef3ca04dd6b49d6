//! Puts an inquiry to all of a gateway's event loops, for the orchestrator or for a client's command.

use std::sync::Arc;

use ebb_protocol::traffic::{Findings, Grouping, Inquiry};
use ebb_resp::Inspection;

use super::Event;
use super::contacts::Contacts;
use super::loops::{LoopId, Loops};
use crate::forward::Tag;

/// Of one gateway's keys, tags or clients.
const MOST_SAMPLED_GROUPS: usize = 1000;

/// A client that awaits a reply. Its key may pass to another meanwhile, but not its number.
#[derive(Clone, Copy)]
pub struct Asker {
    pub key: usize,
    pub number: u64,
    pub tag: Tag,
}

/// `None` once the service is closed.
pub async fn inquire(loops: &Loops, inquiry: &Inquiry) -> Option<Findings> {
    let mut findings = Findings::default();
    let parts = loops.ask(loops.ever_used(), |asker| Event::Inquiry(inquiry.clone(), asker)).await?;
    parts.into_iter().for_each(|part| findings.add(part));
    if matches!(inquiry, Inquiry::Top(Grouping::Key | Grouping::Client | Grouping::Tag)) {
        let total = findings.top_total();
        findings.top = findings.busiest(MOST_SAMPLED_GROUPS).into_iter().collect();
        findings.top_rest = total - findings.top_total();
    }
    Some(findings)
}

/// Ends in [`Event::Inspected`].
pub fn inspect(contacts: &Contacts, in_loop: LoopId, asker: Asker, inspection: Inspection) {
    let loops = Arc::clone(&contacts.loops);
    contacts.runtime.spawn(async move {
        let mut findings = inquire(&loops, &inspection.inquiry()).await?;
        let mut is_last = false;
        if let Some(mut victims) = inspection.victims(&findings) {
            is_last = victims.remove(&inspection.asker);
            findings.clients.retain(|client| is_last && client.number == inspection.asker);
            findings.add(inquire(&loops, &Inquiry::Kill(victims)).await?);
        }
        loops.tell(in_loop, Event::Inspected { asker, reply: inspection.reply(findings), is_last });
        Some(())
    });
}
