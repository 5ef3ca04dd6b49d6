//! Carries `ebb up --from-copy` from the controllers' homes into the store.
//!
//! The command leaves a note in the home, since it may end before there is a leader. A new leader hears no host and no
//! operator until it has counted the notes. Each controller drops its own once a leader has done so.

use std::{convert::Infallible, sync::Arc, time::Duration};

use ebb_api::{Copied, Request};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{sleep, timeout};

use super::Controller;
use crate::service::Service;

const ANSWER_WITHIN: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_millis(100);

impl Controller {
    pub(super) fn copied(&self) -> Option<Copied> {
        *self.copied.borrow()
    }

    pub(super) async fn count_copies(self: Arc<Self>, service: &Service) -> ! {
        loop {
            let is_counted = match self.ask_whether_copied().await {
                Some(true) => {
                    let begin = Request::BeginCopy(self.copied().unwrap_or(Copied::Anything));
                    service.request(begin).await.is_ok()
                }
                verdict => verdict.is_some(),
            };
            if is_counted {
                service.are_copies_counted.send_replace(true);
                std::future::pending::<()>().await;
            }
            sleep(RETRY).await;
        }
    }

    async fn ask_whether_copied(&self) -> Option<bool> {
        let ask = async |other| timeout(ANSWER_WITHIN, self.link_to(other).ok()?.log()).await.ok()?.ok();
        let mut others = FuturesUnordered::from_iter(self.standing().addresses.into_iter().skip(1).map(ask));
        let (all, mut notes) = (1 + others.len(), vec![self.copied().is_some()]);
        while is_copy(all, all, &notes) != Some(false)
            && let Some(answer) = others.next().await
        {
            notes.extend(answer.map(|log| log.is_copy));
        }
        is_copy(all, self.standing().rows.iter().filter(|row| row.pid.is_some()).count(), &notes)
    }

    pub(super) async fn drop_counted_notes(&self) -> Infallible {
        loop {
            let _ = self.copied.subscribe().wait_for(Option::is_some).await;
            let leaders_log = async {
                match self.standing().other_leader {
                    Some(leader) => self.link_to(leader)?.log().await,
                    None => self.log().await,
                }
            };
            if let Ok(Ok(log)) = timeout(ANSWER_WITHIN, leaders_log).await
                && log.has_counted_copies
                && self.home.note_copy(None).is_ok()
            {
                self.copied.send_replace(None);
            }
            sleep(RETRY).await;
        }
    }
}

/// Whether an installation with so many controllers is a copy, given which of those that answered have a note. A copy
/// among mostly originals only catches up from them, but a silent controller counts as no original.
///
/// A leader needs only most of the voters, so with no note it is enough that as many have answered as it `hears`.
fn is_copy(controllers: usize, hears: usize, notes: &[bool]) -> Option<bool> {
    let originals = notes.iter().filter(|has_note| !**has_note).count();
    match notes.contains(&true) {
        _ if 2 * originals > controllers => Some(false),
        true => Some(true),
        false => (originals >= hears).then_some(false),
    }
}

#[test]
fn a_note_counts_unless_most_controllers_deny_it() {
    assert_eq!([is_copy(1, 1, &[false]), is_copy(3, 3, &[true, false, false])], [Some(false); 2]);
    assert_eq!([is_copy(1, 1, &[true]), is_copy(3, 2, &[false, true])], [Some(true); 2]);
    assert_eq!(is_copy(3, 2, &[false]), None);
    assert_eq!(is_copy(2, 1, &[false]), Some(false), "the second was added, but never started");
}
