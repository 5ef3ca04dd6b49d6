//! A member's part in backups, restores and exports. The archive is used only from threads of its own, which start with
//! the first call that needs them.

mod background;
mod keeping;
mod restore;
mod trees;
mod upload;

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;
use std::time::Duration;

use ebb_backup::wire::{Answer, Ask, Pin};
use ebb_backup::{Archive, Result};
use ebb_net::{Handshake, NetError, Stream};
use ebb_protocol::backup::{Hold, ShardSnapshot};
use ebb_protocol::capacity::DiskSpace;
use ebb_storage::Export;
use tokio::time::{sleep, timeout};

use self::background::{POLL, failed};
pub use self::keeping::resume_keeping;
use crate::member::Member;

const PAGE_WITHIN: Duration = Duration::from_millis(100);
const ABANDONED_AFTER: Duration = Duration::from_mins(10);

#[derive(Default)]
pub struct Backups {
    archives: RefCell<HashMap<String, Archive>>,
    keeping: RefCell<keeping::Keeping>,
    restores: RefCell<restore::Restores>,
    pins: RefCell<HashMap<u64, (Pin, trees::Tree)>>,
    /// The disk's space, as of the last heartbeat.
    disk: Cell<Option<DiskSpace>>,
}

pub async fn serve(member: Rc<Member>, peer: Handshake, stream: Stream) -> Result<(), NetError> {
    let (mut reader, mut writer) = member.endpoint.framed(peer.member, stream);
    let mut session = Session { member, snapshot: None, held_trees: Vec::new(), rows: None };
    loop {
        let ask = timeout(ABANDONED_AFTER, reader.next()).await.map_err(|_| NetError::TimedOut)??;
        let answer = tokio::select! {
            biased;
            answer = session.answer(ask) => answer,
            _hung_up = reader.next::<Ask>() => return Ok(()),
        };
        writer.send(&answer).await?;
    }
}

struct Session {
    member: Rc<Member>,
    snapshot: Option<u64>,
    /// The trees that are held for an export.
    held_trees: Vec<(ShardSnapshot, Export)>,
    rows: Option<upload::Batches>,
}

impl Drop for Session {
    fn drop(&mut self) {
        self.release();
    }
}

impl Session {
    async fn answer(&mut self, ask: Ask) -> Result<Answer> {
        let member = &self.member;
        Ok(match ask {
            Ask::Ping => Answer::Done,
            Ask::Logs(keep) => {
                keep.into_iter().for_each(|keep| keeping::keep(member, keep));
                Answer::Logs(member.feed().kept_logs())
            }
            Ask::StopKeeping(url) => {
                keeping::stop(member, &url);
                Answer::Done
            }
            Ask::Hold(hold) => self.hold(hold)?,
            Ask::Release => self.confirm().await,
            Ask::Ship { to, step, logs } => Answer::Shipped(upload::logs(member, &to, step, logs).await?),
            Ask::Upload(_) => return Err(failed("it uploads only tables that are pinned")),
            Ask::Pin(pin) => trees::pin(member, pin).await?,
            Ask::UploadPinned(pinned, order) => Answer::Uploaded(upload::piece(member, order, pinned).await?),
            Ask::Digest(pinned, entry) => Answer::Digest(trees::digest_through(member, pinned, entry).await?),
            Ask::Clock => Answer::Clock(member.machine_clock(member.now()).unix),
            Ask::PauseRestore => {
                member.backups.restores.borrow_mut().is_paused = true;
                Answer::Done
            }
            Ask::Restore(source) => Answer::Restoring(restore::go_on(member, source)),
            Ask::Rows { pattern } => {
                if self.rows.is_none() {
                    self.rows = Some(upload::live_keys(std::mem::take(&mut self.held_trees), pattern)?);
                }
                match timeout(PAGE_WITHIN, self.rows.as_mut().expect("it was just set").recv()).await {
                    Ok(Some(batch)) => Answer::Rows(batch?.1.encoded.into()),
                    Ok(None) => Answer::Done,
                    Err(_none_match_so_far) => Answer::Rows(Default::default()),
                }
            }
        })
    }

    fn hold(&mut self, hold: Hold) -> Result<Answer> {
        self.release();
        self.snapshot = Some(hold.snapshot);
        let mut core = self.member.feed();
        let held = core.hold(hold);
        let with_tree = |snapshot: &ShardSnapshot| {
            Ok((
                snapshot.clone(),
                core.store_mut().export_through(snapshot.shard, snapshot.entry.position).map_err(failed)?,
            ))
        };
        self.held_trees = held.iter().filter(|_| hold.is_for_export).map(with_tree).collect::<Result<_>>()?;
        Ok(Answer::Held(held.into_iter().map(|snapshot| snapshot.slots).collect()))
    }

    fn release(&mut self) -> Option<u64> {
        self.snapshot.take().inspect(|snapshot| self.member.feed().release(*snapshot))
    }

    async fn confirm(&mut self) -> Answer {
        let (mut open, mut confirmed) = (self.release(), Vec::new());
        while let Some(snapshot) = open {
            sleep(2 * POLL).await;
            let (more, is_open) = self.member.node.borrow_mut().take_confirmed(snapshot);
            confirmed.extend(more);
            open = is_open.then_some(snapshot);
        }
        self.held_trees.retain(|(snapshot, _)| confirmed.contains(snapshot));
        Answer::Confirmed(confirmed)
    }
}
