//! A local gateway's lines to its [post offices](crate::moves::Office). It sends each letter on both, so that either may fail.
//!
//! A member of release 0.6.0 is no office, and its first view says so. With only such members, the gateway keeps its notes
//! to itself. It never concludes that from silence.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use ebb_protocol::MemberId;
use tokio::sync::mpsc::{self, Receiver, Sender};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

use crate::moves::{Letter, Mail, Message};
use crate::ranking::{Candidate, Ranking};
use crate::server::contacts::{Contacts, Line};
use crate::server::view::{News, Question, ViewChanges};

pub(super) const MOST_QUEUED: usize = 1024;
pub(super) const BEAT_EVERY: Duration = Duration::from_secs(5);
const FIRST_ANSWER_WITHIN: Duration = Duration::from_secs(4);
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

/// A member's id, and where the map has it.
type Whereabouts = (MemberId, Option<SocketAddr>);

/// What a member has said on its present line.
enum Heard {
    Nothing,
    IsNoOffice,
    Ranking { candidates: Vec<Candidate>, is_cut_off: bool },
}

struct Way {
    office: Whereabouts,
    queue: Sender<Mail>,
    heard: Heard,
    task: AbortHandle,
}

/// In the order of the offices.
#[derive(Default)]
pub struct Lines(Mutex<Vec<Way>>);

impl Lines {
    fn ways(&self) -> MutexGuard<'_, Vec<Way>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// A letter may be lost.
    pub(super) fn send(&self, Letter { to, message, .. }: Letter) {
        let Message::Notes(message) = message else { return };
        self.ways().iter().for_each(|way| _ = way.queue.try_send(Mail::Letter(to, message.clone())));
    }
}

pub async fn keep_open(contacts: Arc<Contacts>) {
    let (mut outlook, mut tasks) = (contacts.outlook.subscribe(), JoinSet::new());
    while contacts.role.token().is_some() {
        let offices = outlook.borrow_and_update().view.post_offices();
        {
            let mut ways = contacts.post.lines.ways();
            let mut old = std::mem::take(&mut *ways);
            for office in offices {
                let kept = old.iter().position(|way| way.office == office).map(|place| old.remove(place));
                ways.push(kept.unwrap_or_else(|| {
                    let (queue, mail) = mpsc::channel(MOST_QUEUED);
                    let task = tasks.spawn(keep_one_open(contacts.clone(), office, mail));
                    Way { office, queue, heard: Heard::Nothing, task }
                }));
            }
            old.into_iter().for_each(|way| way.task.abort());
            choose_holders(&contacts, &ways);
        }
        while tasks.try_join_next().is_some() {}
        let _ = outlook.changed().await;
    }
}

fn choose_holders(contacts: &Contacts, ways: &[Way]) {
    let rankings = ways.iter().filter_map(|way| match &way.heard {
        Heard::Ranking { candidates, is_cut_off } => Some((candidates, is_cut_off)),
        Heard::Nothing | Heard::IsNoOffice => None,
    });
    let best = rankings.min_by_key(|(_, is_cut_off)| **is_cut_off);
    let ranking = best.map(|(candidates, _)| Ranking { candidates: candidates.clone(), endpoint: None });
    if ranking.is_some() || ways.iter().any(|way| matches!(way.heard, Heard::IsNoOffice)) {
        contacts.post.moves(|moves, now| moves.set_holders(ranking, now));
    }
}

fn hear(contacts: &Contacts, office: Whereabouts, heard: Heard) {
    let mut ways = contacts.post.lines.ways();
    if let Some(way) = ways.iter_mut().find(|way| way.office == office) {
        let is_a_new_line = matches!(std::mem::replace(&mut way.heard, heard), Heard::Nothing);
        let is_open = matches!(way.heard, Heard::Ranking { .. });
        choose_holders(contacts, &ways);
        if is_a_new_line && is_open {
            contacts.post.moves(|moves, now| moves.notes.resend(now));
        }
    }
}

async fn keep_one_open(contacts: Arc<Contacts>, office: Whereabouts, mut mail: Receiver<Mail>) {
    let mut pause = FIRST_PAUSE;
    loop {
        match timeout(FIRST_ANSWER_WITHIN, greet(&contacts, office)).await {
            Ok(Some((line, true))) => {
                pause = FIRST_PAUSE;
                carry(&contacts, office, line, &mut mail).await;
            }
            Ok(Some((mut line, false))) => {
                hear(&contacts, office, Heard::IsNoOffice);
                // Its upgrade closes the line.
                let _ = line.reader.next::<u8>().await;
            }
            Ok(None) | Err(_) => {}
        }
        hear(&contacts, office, Heard::Nothing);
        while mail.try_recv().is_ok() {}
        sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
        pause = LONGEST_PAUSE.min(pause * 2);
    }
}

/// With whether the member is an office.
async fn greet(contacts: &Contacts, (member, mapped): Whereabouts) -> Option<(Line, bool)> {
    let mut line = contacts.open_line(member, mapped).await?;
    loop {
        if let Some(view) = line.ask::<News<ViewChanges>>(&Question::Map).await.ok()?.view {
            return Some((line, view.offers_post()));
        }
    }
}

/// Returns once the line has failed.
async fn carry(
    contacts: &Contacts,
    office: Whereabouts,
    line: Line,
    mail: &mut Receiver<Mail>,
) -> Option<()> {
    let (Line { mut reader, mut writer }, me) = (line, contacts.post.moves(|moves, _| moves.notes.me));
    writer.send(&Question::Post { process: me.process }).await.ok()?;
    let read = async {
        loop {
            match reader.next().await.ok()? {
                Mail::Letter(from, message) => {
                    contacts.post.take(Letter { from, to: me.gateway, message: Message::Notes(message) })
                }
                Mail::Ranking { candidates, is_cut_off } => {
                    hear(contacts, office, Heard::Ranking { candidates, is_cut_off })
                }
                Mail::Beat => {}
            }
        }
    };
    let write = async {
        loop {
            writer.send(&timeout(BEAT_EVERY, mail.recv()).await.unwrap_or(Some(Mail::Beat))?).await.ok()?;
        }
    };
    tokio::select! {
        ended = read => ended,
        ended = write => ended,
    }
}
